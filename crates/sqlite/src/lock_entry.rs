//! One connection's entry in the control block, changed only by compare-and-swap.
//!
//! A holder trusts its entry for a while after writing it. Others remove an entry only after they
//! have watched it stay the same for longer than that.

use std::thread;
use std::time::Duration;

use onecopy_client::{Failure, Placement, Version, Volume, WriteOptions};
use onecopy_os::{LeaseClock, clock, random};
use onecopy_wire::Time;
use rustc_hash::FxHashMap;

use crate::control::{CONTROL_BLOCK, Control, File, Holder, Level, MAX_HOLDERS};
use crate::error::{Error, Result, say};
use crate::lookout::{self, Lookout};
use crate::ousted;

const TRUST: Duration = Duration::from_millis(2400);
const SILENCE: Duration = Duration::from_secs(3);
// The holder's clock may run at 0.9 times the true rate, and the watcher's at 1.1.
const _: () = assert!(TRUST.as_millis() * 11 < SILENCE.as_millis() * 9);
/// Longer gaps between looks count as this much, since a holder cannot write while storage stalls.
const LONGEST_LOOK: Duration = Duration::from_millis(100);
const RETRY: Duration = Duration::from_millis(100);

pub struct LockEntry {
    volume: Volume,
    id: u64,
    beat: u64,
    control: Control,
    version: Version,
    /// When the control block was last known to be as `control` says.
    pub seen: Time,
    /// When the last successful write of it began.
    pub written: Time,
    lease_clock: LeaseClock,
    /// For how long each holder's beat has been watched.
    silences: FxHashMap<(u64, u64), Duration>,
    /// Takes the place of the entry, in a transaction that could not write one.
    pub lookout: Option<Lookout>,
}

impl LockEntry {
    pub fn new(volume: Volume) -> Result<Self> {
        let (beat, control, version, seen, written, lease_clock, silences) = Default::default();
        let mut lock_entry = Self {
            volume,
            id: random::number(),
            beat,
            control,
            version,
            seen,
            written,
            lease_clock,
            silences,
            lookout: None,
        };
        lock_entry.refresh()?;
        Ok(lock_entry)
    }

    pub fn length(&self, file: File) -> u64 {
        self.control.lengths[file as usize]
    }

    pub fn mine(&self) -> Option<Holder> {
        self.control.holders.iter().find(|holder| holder.id == self.id).copied()
    }

    /// The other holders, but for those that have been silent too long.
    pub fn others(&self) -> impl Iterator<Item = Holder> {
        self.control.holders.iter().filter(|it| it.id != self.id && !self.is_dead(it)).copied()
    }

    fn is_dead(&self, holder: &Holder) -> bool {
        holder.id != self.id
            && self.silences.get(&(holder.id, holder.beat)).is_some_and(|&t| t >= SILENCE)
    }

    /// Whether it is in a transaction that writes, as opposed to rolling another's back.
    pub fn owns_journal(&self) -> bool {
        self.mine().is_some_and(|it| it.owns_journal)
    }

    /// Whether it has locked the database to roll back a journal that it found.
    pub fn is_recovering(&self) -> bool {
        let is_for_that = |it: Holder| it.level == Level::Exclusive && !it.owns_journal;
        self.mine().is_some_and(is_for_that) && self.length(File::Journal) > 0
    }

    pub fn refresh(&mut self) -> Result<()> {
        self.refresh_through(None)
    }

    fn refresh_through(&mut self, patient: Option<&Volume>) -> Result<()> {
        let watched = (clock::now() - self.seen).min(LONGEST_LOOK);
        let page = patient.unwrap_or(&self.volume).scan(CONTROL_BLOCK)?;
        (self.control, self.version) = (Control::decode(&page)?, page.version());
        self.seen = clock::now();
        let beats = self.control.holders.iter().map(|holder| (holder.id, holder.beat));
        let silence = |beat| self.silences.get(&beat).map_or(Duration::ZERO, |&it| it + watched);
        self.silences = beats.map(|beat| (beat, silence(beat))).collect();
        Ok(())
    }

    /// Proves that nobody has broken the lock up to now, at no cost while it is trusted.
    pub fn confirm(&mut self) -> Result<()> {
        if let Some(lookout) = &self.lookout {
            return lookout.confirm(&self.volume);
        }
        // The machine may have been paused, with its clock standing still.
        if let Some(jump) = self.lease_clock.jump(clock::now()) {
            self.written = Time::ZERO;
            self.lease_clock.accept(jump);
        }
        match self.mine() {
            Some(_) if self.lease_clock.now() - self.written < TRUST => Ok(()),
            _ => self.renew(None),
        }
    }

    /// Writes the entry again, and with it a file's new length.
    pub fn renew(&mut self, new_length: Option<(File, u64)>) -> Result<()> {
        self.require_entry()?;
        loop {
            let mine = self.mine().ok_or(Error::LockLost)?;
            let mut lengths = self.control.lengths;
            if let Some((file, length)) = new_length {
                lengths[file as usize] = length;
            }
            if self.swap(Some(mine), lengths)? {
                return Ok(());
            }
        }
    }

    /// Takes `level` unless it is blocked. Returns the holders that are in the way.
    pub fn raise(&mut self, level: Level) -> Result<Vec<Holder>> {
        self.require_entry()?;
        if level == Level::Shared && self.volume.client().is_read_only() {
            return self.post_lookout();
        }
        match self.raise_entry(level) {
            Err(error) if level == Level::Shared && error.is_disk_full() => self.post_lookout(),
            raised => raised,
        }
    }

    pub fn require_entry(&self) -> Result<()> {
        match self.lookout {
            None => Ok(()),
            Some(_) if self.volume.client().is_read_only() => Err(Error::ReadOnly),
            Some(_) => Err(Error::NoRoom),
        }
    }

    /// Any live writer is in the way, as it would soon end the transaction.
    fn post_lookout(&mut self) -> Result<Vec<Holder>> {
        let journal = lookout::journal_version(&self.volume)?;
        self.refresh()?;
        let writers = self.control.holders.iter();
        let writer = writers.copied().find(|it| it.id != self.id && it.level > Level::Shared);
        if let Some(live) = writer.filter(|it| !self.is_dead(it)) {
            return Ok(vec![live]);
        }
        self.lookout = Some(match self.length(File::Journal) {
            0 => writer.map_or(Lookout::Journal(journal), Lookout::Writer),
            _ => Lookout::Control(self.version),
        });
        Ok(Vec::new())
    }

    fn raise_entry(&mut self, level: Level) -> Result<Vec<Holder>> {
        let mut is_fresh = false;
        loop {
            let mine = self.mine();
            if level > Level::Shared && mine.is_none() {
                return Err(Error::LockLost);
            }
            // Then all are in the way, and those that have died are found out by watching them.
            let is_full = mine.is_none() && self.others().count() >= MAX_HOLDERS;
            let blockers = Vec::from_iter(self.others().filter(|it| is_full || it.blocks(level)));
            if blockers.is_empty() {
                let owns_journal =
                    level == Level::Reserved || level > Level::Reserved && self.owns_journal();
                let entry = Holder { id: self.id, beat: 0, level, owns_journal };
                if self.swap(Some(entry), self.control.lengths)? {
                    return Ok(blockers);
                }
            } else if is_fresh {
                return Ok(blockers);
            } else {
                self.refresh()?;
            }
            is_fresh = true;
        }
    }

    /// Keeps only a shared lock, or none.
    pub fn lower(&mut self, keep_shared: bool) -> Result<()> {
        while let Some(mine) = self.mine() {
            let shared = Holder { level: Level::Shared, owns_journal: false, ..mine };
            if self.swap(keep_shared.then_some(shared), self.control.lengths)? {
                break;
            }
        }
        Ok(())
    }

    /// Says whether it won. If not, the control block has been read again.
    fn swap(&mut self, entry: Option<Holder>, lengths: [u64; 2]) -> Result<bool> {
        self.beat += 1;
        let mut ousted = self.control.ousted;
        let is_dead_writer = |it: &&Holder| it.level > Level::Shared && self.is_dead(it);
        if let Some(writer) = self.control.holders.iter().find(is_dead_writer) {
            // What that writer has left on its way must end before its journal is rolled back.
            self.volume.settle()?;
            if self.length(File::Journal) > 0 {
                ousted = ousted::add(&self.volume, ousted, writer.id)?;
            }
        }
        let entry = entry.map(|entry| Holder { beat: self.beat, ..entry });
        let next = Control { lengths, holders: self.others().chain(entry).collect(), ousted };
        // In storage RAM, the block has no holder that a writer would have to wait for.
        let options = WriteOptions { placement: Placement::Evict, if_version: Some(self.version) };
        // It commits a transaction, whose caller must learn whether it did, however long that takes.
        let empties_journal = lengths[File::Journal as usize] < self.length(File::Journal);
        let patient = empties_journal.then(|| self.volume.with_timeout(Duration::MAX));
        let (volume, began) = (patient.as_ref().unwrap_or(&self.volume), clock::now());
        match volume.write_with(CONTROL_BLOCK, &next.encode()?, options) {
            Ok(version) => {
                (self.control, self.version) = (next, version);
                (self.written, self.seen) = (began, clock::now());
                Ok(true)
            }
            Err(onecopy_client::Error::Conflict { .. }) => self.refresh().map(|()| false),
            Err(error) if empties_journal && error.is_outcome_unknown() => {
                // This read is final. While the entry stands, nobody else changes the journal.
                insist(|| self.refresh_through(patient.as_ref()))?;
                if self.mine().is_some() {
                    return Ok(self.control.lengths == lengths);
                }
                let volume = patient.as_ref().unwrap_or(&self.volume);
                let is_ousted =
                    insist(|| ousted::includes(volume, self.id, ousted, self.control.ousted))?;
                Ok(!is_ousted.unwrap_or_else(|| never_answer()))
            }
            Err(error) => Err(error.into()),
        }
    }
}

/// Repeats a read that learns a commit's outcome, since SQLite would report its error as a failed
/// commit. Nothing stands on a deleted volume.
fn insist<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let mut has_said = false;
    loop {
        match read() {
            done @ (Ok(_)
            | Err(Error::Storage(onecopy_client::Error::Failed {
                cause: Failure::UnknownVolume,
                ..
            }))) => return done,
            Err(error) if !has_said => {
                has_said = true;
                say(&format!("a commit waits to learn its outcome: {error}"));
            }
            Err(_) => thread::sleep(RETRY),
        }
    }
}

/// SQLite has no result for a commit that may or may not stand.
fn never_answer() -> ! {
    say("a commit was cut off for so long that its outcome is unknown; \
         end this process, and look at the database");
    loop {
        thread::park();
    }
}
