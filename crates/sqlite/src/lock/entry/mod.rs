//! One connection's entry in the control block, changed only by compare-and-swap.
//!
//! A holder trusts its entry for a while after writing it. Others remove an entry only after they
//! have watched it stay the same for longer than that.

mod redo;
mod renewals;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onecopy_client::{Failure, Placement, Version, Volume, WriteOptions};
use onecopy_os::{LeaseClock, clock, random};
use onecopy_wire::Time;
use rustc_hash::FxHashMap;

pub use self::renewals::Renewals;
use self::renewals::Wish;
use super::turns::Turns;
use super::{HEARTBEAT, SIGN_OF_LIFE, Step, ousted};
use crate::control::{CONTROL_BLOCK, Claim, Control, File, Files, Holder, Level, MAX_HOLDERS};
use crate::error::{Error, Result, say};
use crate::redo::Redo;

const TRUST: Duration = Duration::from_millis(2400);
const SILENCE: Duration = Duration::from_secs(3);
// The holder's clock may run at 0.9 times the true rate, and the watcher's at 1.1.
const _: () = assert!(TRUST.as_millis() * 11 < SILENCE.as_millis() * 9);
/// Longer gaps between looks count as this much, since a holder cannot write while storage stalls.
const LONGEST_LOOK: Duration = HEARTBEAT;
const RETRY: Duration = Duration::from_millis(100);

pub struct LockEntry {
    volume: Volume,
    id: u64,
    beat: u64,
    control: Control,
    version: Version,
    /// When the control block was last known to be as `control` says.
    pub(in crate::lock) seen: Time,
    /// When the last successful write of it began.
    pub(in crate::lock) written: Time,
    /// It has seen no other holder since then.
    alone_since: Time,
    lease_clock: LeaseClock,
    turns: Turns,
    /// For how long each holder's beat has been watched.
    silences: FxHashMap<(u64, u64), Duration>,
    /// The files when the entry was last seen to stand, unless the database was being changed.
    pub(in crate::lock) last_sound: Option<Files>,
    /// Its last commit that stored no journal.
    redo: Option<Arc<Redo>>,
    /// The position of the last such commit that it has put in place.
    placed: Option<u64>,
    surplus: Option<redo::Surplus>,
    renewals: Arc<Renewals>,
    /// The beat that it has asked another connection to store, since its own last write.
    wish: Option<Arc<Wish>>,
    /// Those that its renewal under way stores for others.
    granting: Vec<Arc<Wish>>,
}

impl LockEntry {
    pub fn new(volume: Volume, renewals: Arc<Renewals>) -> Result<Self> {
        let (beat, control, version, seen, written, lease_clock, silences) = Default::default();
        let mut lock_entry = Self {
            volume,
            id: random::number(),
            beat,
            control,
            version,
            seen,
            written,
            alone_since: clock::now(),
            lease_clock,
            turns: Turns::default(),
            silences,
            last_sound: None,
            redo: None,
            placed: None,
            surplus: None,
            renewals,
            wish: None,
            granting: Vec::new(),
        };
        lock_entry.refresh()?;
        Ok(lock_entry)
    }

    pub fn files(&self) -> Files {
        self.control.files
    }

    /// The lock as SQLite holds it.
    pub fn mine(&self) -> Option<Holder> {
        self.stored().map(|stored| match self.surplus {
            Some(redo::Surplus { level, .. }) if stored.level == Level::Exclusive => {
                Holder { level, owns_journal: level > Level::Shared, ..stored }
            }
            _ => stored,
        })
    }

    fn stored(&self) -> Option<Holder> {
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
        self.mine().is_some_and(is_for_that) && self.files().length(File::Journal) > 0
    }

    pub fn refresh(&mut self) -> Result<()> {
        self.refresh_through(None)
    }

    fn refresh_through(&mut self, patient: Option<&Volume>) -> Result<()> {
        let began = clock::now();
        let page = patient.unwrap_or(&self.volume).scan(CONTROL_BLOCK)?;
        let has_changed = page.version() != self.version;
        (self.control, self.version) = (Control::decode(&page)?, page.version());
        self.note_look(began);
        if has_changed || self.others().next().is_some() {
            self.alone_since = self.seen;
        }
        Ok(())
    }

    /// The control block has just been read or written, by a call that `began` then.
    fn note_look(&mut self, began: Time) {
        let watched = (began - self.seen).min(LONGEST_LOOK);
        self.seen = clock::now();
        let beats = self.control.holders.iter().map(|holder| (holder.id, holder.beat));
        let silence = |beat| self.silences.get(&beat).map_or(Duration::ZERO, |&it| it + watched);
        self.silences = beats.map(|beat| (beat, silence(beat))).collect();
    }

    /// Proves that nobody has broken the lock up to now, at no cost while it is trusted.
    pub fn confirm(&mut self) -> Result<()> {
        if self.is_trusted() { Ok(()) } else { self.renew() }
    }

    /// [`Self::confirm`] would not tell, as an unlock that timed out may have lowered the entry.
    pub(in crate::lock) fn surely_holds(&mut self, level: Level) -> bool {
        self.is_trusted() && self.mine().is_some_and(|it| it.level == level)
    }

    fn is_trusted(&mut self) -> bool {
        // The machine may have been paused, with its clock standing still.
        if let Some(jump) = self.lease_clock.jump(clock::now()) {
            self.written = Time::ZERO;
            self.lease_clock.accept(jump);
        }
        self.stored().is_some() && self.lease_clock.now() - self.written < TRUST
    }

    pub fn renew(&mut self) -> Result<()> {
        self.rewrite(|_, _| ())
    }

    /// Stores a `change` of the files. Even if it changes nothing, the lock is confirmed.
    pub fn publish(&mut self, change: impl Fn(&mut Files)) -> Result<()> {
        let mut files = self.files();
        change(&mut files);
        if files == self.files() && self.is_trusted() {
            return Ok(());
        }
        if files != self.files() {
            self.refuse_reader()?;
        }
        self.rewrite(|_, files| change(files))
    }

    /// A commit may lower the lock unasked, so an SQLite that never unlocks would write as a reader.
    pub fn refuse_reader(&self) -> Result<()> {
        match self.mine() {
            Some(Holder { level: Level::Shared, .. }) => Err(Error::LockingMode),
            _ => Ok(()),
        }
    }

    /// Only then may a writer skip steps between its transactions, as those are the others' chances.
    pub(in crate::lock) fn is_alone(&self) -> bool {
        self.others().next().is_none() && clock::now() - self.alone_since > SIGN_OF_LIFE
    }

    /// Empties the journal as a transaction's last change. SQLite then keeps only a shared lock, so
    /// one write can do both.
    pub fn end_transaction(&mut self) -> Result<()> {
        let is_alone = self.is_alone();
        self.rewrite(|mine, files| {
            files.set_length(File::Journal, 0);
            if is_alone {
                *mine = mine.as_reader();
            }
        })
    }

    fn rewrite(&mut self, change: impl Fn(&mut Holder, &mut Files)) -> Result<()> {
        loop {
            let (mut mine, mut files) = (self.mine().ok_or(Error::LockLost)?, self.files());
            change(&mut mine, &mut files);
            if self.swap(Some(mine), files)? {
                return Ok(());
            }
        }
    }

    /// Takes `level` unless it is blocked. Returns the holders that are in the way.
    pub(in crate::lock) fn raise(&mut self, Step { level, is_first }: Step) -> Result<Vec<Holder>> {
        if self.volume.is_read_only() {
            return Err(Error::ReadOnly);
        }
        let mut is_fresh = false;
        loop {
            if !is_first && self.mine().is_none() {
                return Err(Error::LockLost);
            }
            let blockers = self.blockers(level);
            if blockers.is_empty() && self.files().redo.is_some() && !self.is_exclusive() {
                self.succeed_writer()?;
            } else if blockers.is_empty() {
                // SQLite would take a journal that it found under a reserved lock for a live writer's.
                let may_be_hot = is_first && self.files().length(File::Journal) > 0;
                let level = if may_be_hot { Level::Shared } else { level };
                let owns_journal =
                    level == Level::Reserved || level > Level::Reserved && self.owns_journal();
                let entry = Holder { id: self.id, beat: 0, level, owns_journal };
                if self.raise_unseen(level) || self.swap(Some(entry), self.files())? {
                    self.turns = Turns::default();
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

    pub fn has_hot_journal(&self) -> bool {
        self.control.has_hot_journal()
    }

    fn blockers(&mut self, level: Level) -> Vec<Holder> {
        // Then all are in the way, and those that have died are found out by watching them.
        // A rollback has room for one, as it would have to wait for each other holder to leave.
        let room = if self.has_hot_journal() { 1 } else { MAX_HOLDERS };
        let is_full = self.mine().is_none() && self.others().count() >= room;
        let mut blockers = Vec::from_iter(self.others().filter(|it| is_full || it.blocks(level)));
        if let Some(claim) = self.control.claim.filter(|it| it.id != self.id)
            && level == Level::Reserved
            && blockers.is_empty()
        {
            blockers.extend(self.turns.claimant(claim));
        }
        blockers
    }

    /// Keeps only a shared lock, or none.
    pub fn lower(&mut self, keep_shared: bool) -> Result<()> {
        while let Some(mine) = self.mine() {
            let entry = keep_shared.then_some(mine.as_reader());
            if entry == Some(mine) && self.is_trusted() {
                break;
            }
            match self.swap(entry, self.files()) {
                Ok(false) => {}
                Err(error) if !keep_shared && !error.is_outage() && self.files().redo.is_some() => {
                    return self.abandon();
                }
                done => return done.map(drop),
            }
        }
        Ok(())
    }

    /// Call it after a refusal. Says whether it has claimed the next turn.
    pub(in crate::lock) fn claim_if_passed_over(&mut self, level: Level) -> Result<bool> {
        let claim = Some(Claim { id: self.id, level });
        while self.turns.is_passed_over(self.files()) && self.control.claim.is_none() {
            if self.swap_with(self.stored(), self.files(), claim)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Says whether it won. If not, the control block may have been read again.
    fn swap(&mut self, entry: Option<Holder>, mut files: Files) -> Result<bool> {
        if let Some(mark) = files.redo.take_if(|_| self.is_exclusive())
            && self.placed != Some(mark.position)
        {
            return self.place(mark).map(|()| false);
        }
        let [before, after] = [self.mine(), entry].map(|it| it.map(|it| it.level));
        let is_spent = |claim: &Claim| match claim.id == self.id {
            true => after >= Some(claim.level),
            false => after == Some(Level::Reserved) && before < after,
        };
        let has_won =
            self.swap_with(entry, files, self.control.claim.filter(|it| !is_spent(it)))?;
        if has_won && self.surplus.take().is_some() && self.is_exclusive() {
            self.last_sound = None;
        }
        Ok(has_won)
    }

    fn swap_with(
        &mut self,
        entry: Option<Holder>,
        files: Files,
        claim: Option<Claim>,
    ) -> Result<bool> {
        (self.beat, self.wish) = (self.beat + 1, None);
        let mut ousted = self.control.ousted;
        let is_dead_writer = |it: &&Holder| it.level > Level::Shared && self.is_dead(it);
        if let Some(writer) = self.control.holders.iter().find(is_dead_writer) {
            // What that writer has left on its way must end before its journal is rolled back.
            self.volume.settle()?;
            if let Some(record) = self.files().record_of(writer.id) {
                ousted = ousted::add(&self.volume, ousted, record)?;
            }
        }
        let entry = entry.map(|entry| Holder { beat: self.beat, ..entry });
        let mut next =
            Control { files, holders: self.others().chain(entry).collect(), ousted, claim };
        for wish in &self.granting {
            next.holders.iter_mut().for_each(|holder| wish.apply_to(holder));
        }
        // A writer that never had the exclusive lock leaves nothing to roll back.
        let is_harmless = |it: &Holder| it.owns_journal && it.level < Level::Exclusive;
        if next.has_hot_journal() && self.control.holders.iter().any(is_harmless) {
            next.files.set_length(File::Journal, 0);
        }
        // In storage RAM, the block has no holder that a writer would have to wait for.
        let options = WriteOptions { placement: Placement::Evict, if_version: Some(self.version) };
        // It commits a transaction, whose caller must learn whether it did, however long that takes.
        let empties_journal = files.journals > self.files().journals;
        let patient = empties_journal.then(|| self.volume.with_timeout(Duration::MAX));
        let (volume, began) = (patient.as_ref().unwrap_or(&self.volume), clock::now());
        match volume.write_with(CONTROL_BLOCK, &next.encode()?, options) {
            Ok(version) => {
                (self.control, self.version) = (next, version);
                if let Some(mine) = self.mine() {
                    let is_sound = mine.level < Level::Exclusive && !self.has_hot_journal();
                    self.last_sound = is_sound.then_some(files);
                }
                self.written = began;
                self.note_look(began);
                Ok(true)
            }
            Err(onecopy_client::Error::Conflict { .. }) => self.refresh().map(|()| false),
            Err(error) if empties_journal && error.is_outcome_unknown() => {
                // This read is final. Only the beat tells, as a later writer may have changed the files.
                insist(|| self.refresh_through(patient.as_ref()))?;
                if self.stored().is_some() {
                    return Ok(self.stored() == entry);
                }
                let volume = patient.as_ref().unwrap_or(&self.volume);
                // A commit with no journal is recorded if it stands, and any other if it does not.
                let record = files.record_of(self.id).unwrap_or(self.id);
                let is_recorded =
                    insist(|| ousted::includes(volume, record, ousted, self.control.ousted))?;
                Ok(is_recorded.unwrap_or_else(|| never_answer()) == files.redo.is_some())
            }
            Err(error) => {
                // The files may have changed, and only another write can tell.
                if error.is_outcome_unknown() {
                    self.written = Time::ZERO;
                }
                Err(error.into())
            }
        }
    }
}

/// Repeats a read that learns a commit's outcome, since SQLite would report its error as a failed
/// commit. Nothing stands on a deleted volume, and nothing can be learnt of a history that has ended.
fn insist<T>(mut read: impl FnMut() -> Result<T>) -> Result<T> {
    let mut has_said = false;
    loop {
        match read() {
            Ok(done) => return Ok(done),
            Err(error) if error.failure() == Some(Failure::UnknownVolume) => return Err(error),
            Err(error) if error.ends_history() => return Err(Error::CutShort(Box::new(error))),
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
