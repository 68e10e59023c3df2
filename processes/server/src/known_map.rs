//! The file that holds what this server last knew of the map.
//!
//! Its two halves hold the same record, and they are never both unsynced. They have room to spare
//! and are overwritten in place, so that a full disk can still hear of a deletion or a revocation.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use onecopy_cluster::{DataDir, DataDirError};
use onecopy_map_rules::last_known::LastKnown;
use onecopy_map_rules::stored::Snapshots;
use onecopy_os::flush;

use crate::record;

pub const NAME: &str = "map.known";
/// Each half is a multiple of this, and at least this much longer than its first record.
const SPARE: usize = 16 << 10;

/// That of a record which has snapshots or clones, as only version 7 can.
const WITH_SNAPSHOTS: u32 = 2;

/// `None` if the file is missing or destroyed.
pub fn read(dir: &Path) -> io::Result<Option<LastKnown>> {
    match fs::read(dir.join(NAME)) {
        Ok(bytes) => Ok(newest(&bytes).map(|(_, known)| known)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(None),
        Err(cause) => Err(cause),
    }
}

/// Writes the record.
pub struct KnownFile {
    /// `None` until the disk has had room for it.
    file: Option<File>,
    half: usize,
    /// Counts the records.
    number: u64,
    /// The half that may be torn. The other is on the disk.
    unsynced: usize,
}

impl KnownFile {
    pub fn open(dir: &DataDir) -> Result<Self, DataDirError> {
        let mut it = Self { file: None, half: 0, number: 0, unsynced: 0 };
        let bytes = fs::read(dir.path().join(NAME)).unwrap_or_default();
        if let Some((number, _)) = newest(&bytes) {
            dir.hold(NAME)?;
            (it.half, it.number) = (bytes.len() / 2, number);
            let first = parse(&bytes[..it.half]);
            it.unsynced = usize::from(first.is_some_and(|it| it.0 == number));
            it.attach(dir)?;
        }
        Ok(it)
    }

    /// If the record has outgrown the file and the disk is full, the revocations are kept first.
    pub fn write(
        &mut self,
        dir: &DataDir,
        known: &LastKnown,
        durably: bool,
    ) -> Result<(), DataDirError> {
        self.number += 1;
        let mut record = encode(self.number, known);
        if record.len() > self.half {
            if !durably {
                return Ok(());
            }
            match self.grow(dir, &record) {
                Err(error) if error.is_full() => {
                    let _ = fs::remove_file(dir.path().join(NAME).with_added_extension("new"));
                    tracing::warn!("{NAME} lacks part of the map, as the disk is full");
                }
                grown => return grown,
            }
            let mut part = known.lasting();
            record = encode(self.number, &part);
            while record.len() > self.half && part.revoked.pop_last().is_some() {
                record = encode(self.number, &part);
            }
        }
        dir.with_reserve(|| self.overwrite(&record, durably)).map_err(|cause| failed(dir, cause))
    }

    fn overwrite(&mut self, record: &[u8], durably: bool) -> io::Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| record.len() <= self.half) else {
            return Ok(());
        };
        file.write_all_at(record, (self.unsynced * self.half) as u64)?;
        if durably {
            flush::data(file)?;
            self.unsynced ^= 1;
            // Damage to one half must not bring an older record back.
            file.write_all_at(record, (self.unsynced * self.half) as u64)?;
        }
        Ok(())
    }

    fn grow(&mut self, dir: &DataDir, record: &[u8]) -> Result<(), DataDirError> {
        let mut half = record.to_vec();
        half.resize((record.len() * 2 + SPARE).next_multiple_of(SPARE), 0);
        dir.replace(NAME, &half.repeat(2))?;
        self.half = half.len();
        self.attach(dir)
    }

    fn attach(&mut self, dir: &DataDir) -> Result<(), DataDirError> {
        let file = File::options().write(true).open(dir.path().join(NAME));
        dir.check()?;
        // A process that was killed may have left its last record unsynced.
        let synced = file.and_then(|file| flush::data(&file).map(|()| file));
        self.file = Some(synced.map_err(|cause| failed(dir, cause))?);
        Ok(())
    }
}

fn failed(dir: &DataDir, cause: io::Error) -> DataDirError {
    DataDirError::File { path: dir.path().join(NAME), cause }
}

fn encode(number: u64, known: &LastKnown) -> Vec<u8> {
    match Snapshots::of(known.volumes.as_ref()) {
        none if none == Snapshots::default() => record::encode(&(number, known)),
        snapshots => record::encode_as(WITH_SNAPSHOTS, &(number, known, snapshots)),
    }
}

fn parse(half: &[u8]) -> Option<(u64, LastKnown)> {
    record::parse(half).or_else(|| {
        let (number, mut known, snapshots): (u64, LastKnown, Snapshots) =
            record::parse_as(WITH_SNAPSHOTS, half)?;
        snapshots.join(known.volumes.as_mut()?);
        Some((number, known))
    })
}

fn newest(bytes: &[u8]) -> Option<(u64, LastKnown)> {
    let (first, second) = bytes.split_at(bytes.len() / 2);
    [first, second].into_iter().filter_map(parse).max_by_key(|(number, _)| *number)
}

#[cfg(test)]
mod tests {
    use onecopy_cluster::Role;
    use onecopy_wire::{ClusterId, Serial, ServerId};

    use super::*;

    #[test]
    fn the_last_synced_record_outlasts_growth_restarts_and_damage_to_either_half() {
        let temporary = tempfile::tempdir().unwrap();
        let dir = DataDir::open(&temporary, ClusterId(1), Role::Server(ServerId(0))).unwrap();
        for count in [3, 5, 20_000, 7] {
            let known =
                LastKnown { revoked: (0..count).map(Serial).collect(), ..Default::default() };
            KnownFile::open(&dir).unwrap().write(&dir, &known, true).unwrap();
            assert_eq!(read(dir.path()).unwrap().as_ref(), Some(&known));
            let mut bytes = fs::read(dir.path().join(NAME)).unwrap();
            let [first, second] = [10, bytes.len() / 2 + 10];
            for (at, is_whole) in [(first, true), (second, false), (first, true)] {
                bytes[at] ^= 1;
                assert_eq!(newest(&bytes).map(|it| it.1).as_ref(), is_whole.then_some(&known));
            }
        }
    }
}
