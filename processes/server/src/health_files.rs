//! Keeps the disk's health across restarts: its count of failed reads, and its passes' places.
//!
//! One thread writes them and watches the free space, so that no lane waits for a file.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{DataDir, replace_file};
use onecopy_os::{durable, flush};
use onecopy_server_rules::disk::{SUSPECT_AFTER, ScrubPlace};
use onecopy_store::{Health, Tiers};
use onecopy_wire::block::REGIONS;
use onecopy_wire::{BlockAddr, ShardId};
use parking_lot::Mutex;

use crate::directories::Directories;
use crate::{ServerError, orderly_stop, record, reread_file};

/// In each tier's directory, so that replacing one tier does not clear the other.
const FAILURES: &str = "blocks.failures";
const SCRUB: &str = "blocks.scrub";
/// With a period of a week, a crash sets the scrub back by a minute.
const SAVES_PER_PERIOD: u32 = 10_000;

/// Shard, region, address, and milliseconds waited.
type StoredPlace = (u32, u16, u64, u64);

pub struct HealthFiles {
    directories: Arc<Directories>,
    health: Arc<Health>,
    survey_space: Box<dyn Fn() -> io::Result<()> + Send + Sync>,
    scrub_period: Duration,
    saved: Mutex<Saved>,
}

struct Saved {
    /// The lowest count in any tier. `None` while one lacks its file, and so the room for a count.
    failed_reads: Option<u32>,
    has_warned: bool,
    places_at: Instant,
    reread_record: Vec<u8>,
    is_closed: bool,
}

impl HealthFiles {
    /// Fills in `health`, and saves it from now on.
    pub fn open(
        directories: Arc<Directories>,
        store: &Tiers,
        scrub_period: Duration,
        closed_files: Option<String>,
    ) -> io::Result<Arc<Self>> {
        let (health, survey_space) = (store.health(), Box::new(store.surveyor()));
        survey_space()?;
        let counts = Vec::from_iter(directories.each().map(|dir| read_failures(dir.path())));
        health.set_failed_reads(counts.iter().flatten().copied().fold(0, u32::max));
        health.scrub_places().extend(read_places(directories.data.path()));
        reread_file::read_into(&health, directories.data.path(), closed_files);
        let failed_reads = counts.into_iter().min().flatten();
        let saved = Saved {
            failed_reads,
            has_warned: false,
            places_at: Instant::now(),
            reread_record: Vec::new(),
            is_closed: false,
        };
        let files =
            Arc::new(Self { directories, health, survey_space, scrub_period, saved: saved.into() });
        // Now, while there is most likely room for the files.
        files.save_count(&mut files.saved.lock());
        let weak = Arc::downgrade(&files);
        let saver = thread::Builder::new().name("disk-health".into()).spawn(move || {
            while weak.upgrade().map(|files| files.tend()).is_some() {
                thread::park_timeout(DataDir::CHECK_GAP);
            }
        })?;
        files.health.wake_on_change(saver.thread().clone());
        Ok(files)
    }

    /// Saves it for the last time, with the note of an orderly stop. A stop that forgets failed reads
    /// gets no such note, so the next start reads every block and meets them again.
    pub fn close(&self) -> Result<(), ServerError> {
        let is_counted = {
            let mut saved = self.saved.lock();
            self.save_count(&mut saved);
            saved.failed_reads.unwrap_or(0) >= self.health.failed_reads()
        };
        self.save(true, is_counted.then(|| orderly_stop::note(&self.directories)).flatten());
        let forgets = || ServerError::FailedReadsNotSaved(self.directories.data.path().into());
        is_counted.then_some(()).ok_or_else(forgets)
    }

    fn tend(&self) {
        self.save(false, None);
        if let Err(cause) = (self.survey_space)() {
            tracing::debug!("cannot tell how much space is left: {cause}");
        }
    }

    fn save(&self, is_last: bool, closed_files: Option<String>) {
        let (mut saved, count) = (self.saved.lock(), self.health.failed_reads());
        let are_places_due = !self.scrub_period.is_zero()
            && (is_last || saved.places_at.elapsed() >= self.scrub_period / SAVES_PER_PERIOD);
        let reread = reread_file::encode(&self.health, closed_files);
        let reread = reread.filter(|record| *record != saved.reread_record);
        let has_news = are_places_due || reread.is_some() || Some(count) != saved.failed_reads;
        let is_due = !saved.is_closed && has_news;
        saved.is_closed |= is_last;
        // By now the paths may lead to another process's files.
        if !is_due || self.directories.check().is_err() {
            return;
        }
        self.save_count(&mut saved);
        if are_places_due {
            saved.places_at = Instant::now();
            self.write_places(SCRUB, &self.scrub_record());
        }
        if let Some(record) = reread {
            self.write_places(reread_file::NAME, &record);
            saved.reread_record = record;
        }
    }

    fn save_count(&self, saved: &mut Saved) {
        let count = self.health.failed_reads();
        if Some(count) == saved.failed_reads {
            return;
        }
        // One tier may take it though the other does not.
        let writes = self.directories.each().map(|dir| write_failures(dir, count));
        match writes.filter_map(Result::err).last() {
            None => saved.failed_reads = Some(count),
            Some(_) if std::mem::replace(&mut saved.has_warned, true) => {}
            Some(cause) => tracing::warn!("cannot write {FAILURES}, and will try on: {cause}"),
        }
    }

    fn scrub_record(&self) -> Vec<u8> {
        let stored = |(shard, it): (&ShardId, &ScrubPlace)| -> StoredPlace {
            (shard.0, it.region as u16, it.from.0, it.waited.as_millis() as u64)
        };
        record::encode(&Vec::from_iter(self.health.scrub_places().iter().map(stored)))
    }

    /// In place and with no sync. The start after a crash reads every block anyway.
    fn write_places(&self, name: &str, record: &[u8]) {
        let (dir, mut options) = (&self.directories.data, File::options());
        options.write(true).create(true).truncate(false).mode(0o600);
        let write = || options.open(dir.path().join(name))?.write_all_at(record, 0);
        if let Err(cause) = dir.with_reserve(write) {
            tracing::debug!("cannot write {name}: {cause}");
        }
    }
}

/// A disk that cannot give its count back is suspect.
fn read_failures(dir: &Path) -> Option<u32> {
    match fs::read(dir.join(FAILURES)) {
        Err(cause) if cause.kind() == ErrorKind::NotFound => None,
        read => Some(read.ok().and_then(|bytes| record::parse(&bytes)).unwrap_or(SUSPECT_AFTER)),
    }
}

/// In place, which takes no space, and within a sector. Some file systems need space even for that.
fn write_failures(dir: &DataDir, count: u32) -> io::Result<()> {
    let (path, record) = (dir.path().join(FAILURES), record::encode(&count));
    let overwrite = || {
        let file = File::options().write(true).open(&path)?;
        file.write_all_at(&record, 0)?;
        flush::data(&file)
    };
    // An empty file takes no space anywhere, and reads as suspect.
    let empty = || flush::all(&File::create(&path)?).and_then(|()| durable::sync_parent(&path));
    overwrite()
        .or_else(|_| dir.with_reserve(|| replace_file(&path, &record)))
        .or_else(|cause| if count >= SUSPECT_AFTER { empty() } else { Err(cause) })
}

fn read_places(dir: &Path) -> impl Iterator<Item = (ShardId, ScrubPlace)> + use<> {
    let bytes = fs::read(dir.join(SCRUB)).unwrap_or_default();
    let places: Vec<StoredPlace> = record::parse(&bytes).unwrap_or_default();
    places.into_iter().map(|(shard, region, from, waited_ms)| {
        let (region, waited) = (usize::from(region) % REGIONS, Duration::from_millis(waited_ms));
        (ShardId(shard), ScrubPlace { region, from: BlockAddr(from), waited })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_files_keep_their_layout() {
        let dir = tempfile::tempdir().unwrap();
        let write = |name: &str, body: &[u8]| {
            let framed = [&(body.len() as u32).to_le_bytes(), body].concat();
            let sum = onecopy_wire::crc32c(&framed).to_le_bytes();
            fs::write(dir.path().join(name), [&sum[..], &framed].concat()).unwrap();
        };
        write(FAILURES, &[1, 5]);
        write(SCRUB, &[1, 1, 3, 9, 17, 100]);
        let place =
            ScrubPlace { region: 9, from: BlockAddr(17), waited: Duration::from_millis(100) };
        assert_eq!(read_failures(dir.path()), Some(5));
        assert_eq!(Vec::from_iter(read_places(dir.path())), [(ShardId(3), place)]);
    }

    #[test]
    fn a_damaged_count_is_suspect_and_a_missing_one_is_not() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(read_failures(dir.path()), None);
        for bytes in [&[0; 10][..], &[]] {
            fs::write(dir.path().join(FAILURES), bytes).unwrap();
            assert_eq!(read_failures(dir.path()), Some(SUSPECT_AFTER));
        }
    }
}
