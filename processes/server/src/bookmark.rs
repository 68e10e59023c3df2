//! How far this server has seen the map's history, so that it never starts on another.
//!
//! Coordinators that were all set back give out ids and terms again, and then nothing in their map
//! shows it. The file has two slots, a page apart, and they are never both unsynced. They are
//! overwritten in place, so that a full disk can still hear of the deletion that frees it.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::Path;

use onecopy_cluster::{DataDir, DataDirError};
use onecopy_map_rules::ancestry::Found;
use onecopy_os::flush;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::{VolumeId, crc32c};

pub const NAME: &str = "map.seen";
/// Where the slot for every mark begins, and the one for durable marks.
const SLOTS: [usize; 2] = [0, 4096];
const SLOT: usize = 52;
const SIZE: usize = SLOTS[1] + SLOT;

pub fn read(dir: &Path) -> io::Result<Found> {
    match fs::read(dir.join(NAME)) {
        Ok(bytes) => Ok(parse(&bytes).map_or(Found::Damaged, Found::Mark)),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(Found::Nothing),
        Err(cause) => Err(cause),
    }
}

/// The label that the store had when the mark was written, for when `identity.toml` is lost.
pub fn start_in(dir: &Path) -> Option<i64> {
    let (_, start) = slots(&fs::read(dir.join(NAME)).ok()?).next()?;
    Some(start).filter(|&start| start != 0)
}

fn start_of(dir: &DataDir) -> i64 {
    dir.identity().starts.pop().unwrap_or_default()
}

/// Durably marks `mark`, whatever was marked before.
pub fn replace(dir: &DataDir, mark: MapMark) -> Result<(), DataDirError> {
    dir.replace(NAME, &whole(mark, start_of(dir)))
}

pub struct Bookmark {
    file: File,
    pub mark: MapMark,
    start: i64,
}

impl Bookmark {
    /// Durably marks the map that the server starts on.
    pub fn open(dir: &DataDir, mark: MapMark) -> Result<Self, DataDirError> {
        let path = dir.path().join(NAME);
        // With one slot torn, a second tear must not find the other being written.
        let is_whole = |bytes: Vec<u8>| bytes.len() == SIZE && slots(&bytes).count() == SLOTS.len();
        if !fs::read(&path).is_ok_and(is_whole) {
            replace(dir, mark)?;
        }
        dir.hold(NAME)?;
        let file = File::options().write(true).open(&path);
        dir.check()?;
        let opened = file.map(|file| Self { file, mark, start: start_of(dir) });
        let written = opened.and_then(|mut it| it.advance(mark, true).map(|()| it));
        written.map_err(|cause| DataDirError::File { path, cause })
    }

    /// An earlier mark changes nothing, except that the latest is synced.
    pub fn advance(&mut self, mark: MapMark, durably: bool) -> io::Result<()> {
        self.mark = self.mark.max(mark);
        let [any, durable] = SLOTS.map(|offset| offset as u64);
        self.file.write_all_at(&encode(self.mark, self.start), any)?;
        if durably {
            flush::data(&self.file)?;
            self.file.write_all_at(&encode(self.mark, self.start), durable)?;
            flush::data(&self.file)?;
        }
        Ok(())
    }
}

fn whole(mark: MapMark, start: i64) -> Vec<u8> {
    let mut bytes = encode(mark, start);
    bytes.resize(SLOTS[1], 0);
    [bytes, encode(mark, start)].concat()
}

fn parse(bytes: &[u8]) -> Option<MapMark> {
    slots(bytes).map(|(mark, _)| mark).max().or_else(|| {
        // The whole file of release 0.2.0.
        let [position, author] = numbers(bytes)?;
        Some(MapMark { position, author, ..MapMark::start_of(HistoryId::UNNAMED) })
    })
}

fn slots(bytes: &[u8]) -> impl Iterator<Item = (MapMark, i64)> {
    SLOTS.into_iter().filter_map(|at| {
        let [position, author, history, id, last_volume, start] =
            numbers(bytes.get(at..at + SLOT)?)?;
        let epoch = Epoch { id, last_volume: VolumeId(last_volume.try_into().ok()?) };
        Some((
            MapMark { position, author, history: HistoryId(history), epoch },
            start.cast_signed(),
        ))
    })
}

fn encode(MapMark { position, author, history, epoch }: MapMark, start: i64) -> Vec<u8> {
    let numbers =
        [position, author, history.0, epoch.id, epoch.last_volume.0.into(), start.cast_unsigned()];
    let mut bytes = numbers.map(u64::to_le_bytes).concat();
    bytes.extend(crc32c(&bytes).to_le_bytes());
    bytes
}

/// `bytes` must be exactly that many, and their checksum.
fn numbers<const N: usize>(bytes: &[u8]) -> Option<[u64; N]> {
    let (body, sum) = bytes.split_last_chunk()?;
    let (numbers, []) = body.as_chunks() else { return None };
    let numbers = <[_; N]>::try_from(numbers).ok()?;
    (crc32c(body) == u32::from_le_bytes(*sum)).then(|| numbers.map(u64::from_le_bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: MapMark = MapMark {
        position: 7,
        author: u64::MAX - 1,
        history: HistoryId(3),
        epoch: Epoch { id: 4, last_volume: VolumeId(5) },
    };
    const NEW: MapMark = MapMark { position: 8, author: 9, ..OLD };

    #[test]
    fn a_tear_in_either_slot_leaves_the_other() {
        let mut bytes = whole(OLD, 1);
        bytes[..SLOT].copy_from_slice(&encode(NEW, 1));
        assert_eq!(parse(&bytes), Some(NEW));
        for at in 0..SLOT {
            let flipped = |offsets: &[usize]| {
                let mut bytes = bytes.clone();
                offsets.iter().for_each(|offset| bytes[offset + at] ^= 1);
                parse(&bytes)
            };
            assert_eq!([flipped(&SLOTS[..1]), flipped(&SLOTS[1..])], [Some(OLD), Some(NEW)]);
            assert_eq!([flipped(&SLOTS), parse(&bytes[..at])], [None, None]);
        }
    }

    #[test]
    fn the_earlier_format_is_read_and_any_damage_to_it_is_noticed() {
        let mut bytes = [7, 8].map(u64::to_le_bytes).concat();
        bytes.extend(crc32c(&bytes).to_le_bytes());
        assert_eq!(parse(&bytes), Some(MapMark { position: 7, author: 8, ..MapMark::default() }));
        for at in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[at] ^= 1;
            assert_eq!([parse(&flipped), parse(&bytes[..at])], [None, None]);
        }
    }
}
