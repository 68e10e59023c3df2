//! Makes room on flash: copies the coldest blocks to the disk in a round, reads them back from
//! there, and then drops them.

use onecopy_protocol::guard::Guard;
use onecopy_server_rules::disk::{Cause, Flaw, RecordId};
use onecopy_wire::{BlockAddr, Time, Version};

use super::backing::{Backing, Resident};
use super::view::is_copy;
use crate::format::Stamp;
use crate::reads::{Owner, Request};
use crate::shared::RETRY_PAUSE;
use crate::store::{Amendment, Filling};
use crate::{FinishedRead, Store};

/// The most blocks in a round, and the most that are passed over for each.
const ROUND_BLOCKS: usize = 256;
const SECOND_CHANCES: usize = 16;

#[derive(Clone, Copy)]
enum Step {
    /// Until this is durable on flash. Then so are the victims, which keep shadowing whatever a
    /// crash leaves of the round on the disk.
    Announcing(RecordId),
    /// This many victims are being read.
    Copying(usize),
    /// Until this is durable on the disk, which has given back the journal and head that say so.
    Syncing(RecordId),
    /// This many copies are being read from the disk.
    ReadingBack(usize),
}

pub struct Round {
    stamp: Stamp,
    step: Step,
    victims: Vec<Option<BlockAddr>>,
    /// The indices of those that flash could not give, and that the disk should have already.
    unreadable: Vec<u64>,
    /// Whether the disk has given some copy back, and whether it has failed to.
    has_given: bool,
    has_failed: bool,
}

impl Round {
    fn new(stamp: Stamp, step: Step, victims: Vec<Option<BlockAddr>>) -> Self {
        let (unreadable, has_given, has_failed) = Default::default();
        Self { stamp, step, victims, unreadable, has_given, has_failed }
    }

    /// Takes the chosen victims out of the round.
    pub fn withdraw(
        &mut self,
        chosen: impl Fn(BlockAddr) -> bool,
    ) -> impl Iterator<Item = BlockAddr> {
        self.victims.iter_mut().filter_map(move |it| it.take_if(|addr| chosen(*addr)))
    }
}

impl Backing {
    /// How many blocks should leave, to keep an eighth of flash free for bursts of writes.
    fn excess(&self) -> usize {
        self.occupancy().saturating_sub(self.capacity - self.capacity / 8)
    }

    /// The lanes with the most on flash make room, and any whose writes wait for it.
    fn wants_round(&self, flash: &Store) -> bool {
        if self.next_round.is_some() {
            return false;
        }
        if self.disk.is_full() {
            return self.is_discard_next(flash);
        }
        let own = self.residents.len();
        // A round that may find nothing to move is only of use to a record that waits for one.
        let has_choice = own > flash.replaced_count() || self.is_awaited();
        let is_held_back = self.is_awaited() && self.is_over_limit(flash);
        self.excess() > 0 && has_choice && (self.share.is_large(own) || is_held_back)
    }

    pub fn can_demote(&self, flash: &Store) -> bool {
        match self.round.as_ref().map(|round| round.step) {
            None => self.share.is_first(flash).unwrap_or_else(|| self.wants_round(flash)),
            Some(Step::Copying(reads) | Step::ReadingBack(reads)) => reads == 0,
            Some(_) if !self.share.is_in_line(flash) => true,
            Some(Step::Announcing(record_id)) => record_id <= flash.durable(),
            Some(Step::Syncing(record_id)) => {
                record_id <= self.disk.durable()
                    && (self.disk.is_read_back() || !Guard::DemotionIsReadBack.holds())
            }
        }
    }

    /// Takes the round's next step, if it can.
    pub fn demote(&mut self, flash: &mut Store, now: Time) {
        if !self.can_demote(flash) {
            return;
        }
        let Some(mut round) = self.round.take() else { return self.begin_round(flash, now) };
        let cache = self.share.cache.clone();
        let Some(mut line) = cache.hold_turn(flash) else { return self.give_up(round) };
        round.step = match round.step {
            Step::Announcing(_) => {
                round.stamp.begin(&mut self.disk);
                line.begun = Some(round.stamp);
                drop(line);
                Step::Copying(self.read_victims(flash, &mut round.victims))
            }
            Step::Copying(_) => Step::Syncing(round.stamp.end(&mut self.disk)),
            Step::Syncing(_) => {
                round.stamp.rely_on(flash);
                line.begun = None;
                drop(line);
                Step::ReadingBack(self.read_back(&round))
            }
            Step::ReadingBack(_) => {
                drop(line);
                self.next_round = (round.has_failed && !round.has_given).then(|| now + RETRY_PAUSE);
                self.purge.may_find_discards |= !self.disk.has_room();
                let dropped = self.drop_victims(flash, round.victims);
                // Half, so that flash gets back under its limit while writes go on. Even a round that
                // frees nothing shows that the disk works, and lets one write through.
                self.share.deal(flash, dropped / 2 + 1);
                return self.share.leave_line(flash);
            }
        };
        self.round = Some(round);
    }

    fn begin_round(&mut self, flash: &mut Store, now: Time) {
        self.share.join_line(flash);
        let cache = self.share.cache.clone();
        let Some(line) = cache.hold_turn(flash) else { return };
        if let Some(stamp) = line.begun {
            // A lane that hung has left it, and it must end before another is announced.
            return self.round = Some(Round::new(stamp, Step::Copying(0), Vec::new()));
        }
        if !self.wants_round(flash) {
            drop(line);
            return self.share.leave_line(flash);
        }
        let victims =
            if self.disk.is_full() { self.choose_discards(flash) } else { self.choose_victims() };
        let (stamp, record_id) = Stamp::announce(flash, &self.disk, now);
        self.round = Some(Round::new(stamp, Step::Announcing(record_id), victims));
    }

    /// The lane has hung and lost its turn. Its victims stay on flash, and are copied again.
    fn give_up(&mut self, round: Round) {
        self.purge.may_find_discards = true;
        for addr in round.victims.into_iter().flatten() {
            self.residents.get_mut(&addr).expect("a victim is resident").is_clean = false;
            self.clock.push_back(addr);
        }
    }

    /// Passes a victim that has been read from flash on to the disk.
    pub fn copy_down(&mut self, flash: &mut Store, read: &FinishedRead) {
        let Some(Round { step: Step::Copying(reads), victims, unreadable, .. }) = &mut self.round
        else {
            unreachable!("a round waits for its reads")
        };
        *reads = reads.checked_sub(1).expect("each read finishes once");
        if victims[read.tag as usize].is_none() {
            return;
        }
        let Request { shard, addr, place, .. } = read.request;
        if let Some(filling) = read.filling() {
            let cache = self.share.cache.clone();
            let Some(_line) = cache.hold_turn(flash) else { return };
            let block = (addr, place.version);
            self.change(flash, (shard, addr), |_, disk| disk.put(shard, block, filling));
        } else if is_copy(self.disk.place(shard, addr), place) {
            unreadable.push(read.tag);
        } else {
            self.note_unreadable(flash, addr);
        }
    }

    /// It is damaged from now on, and stays: its bytes may come back, and the disk's may be the last good ones.
    fn note_unreadable(&mut self, flash: &mut Store, addr: BlockAddr) {
        let resident = self.residents.get_mut(&addr).expect("a victim is resident");
        // Otherwise it has changed since the read began.
        if std::mem::take(&mut resident.is_clean) {
            let (shard, flaw) = (resident.shard, Flaw { cause: Cause::Unreadable, is_lost: false });
            self.amend(flash, shard, addr, Amendment::Flaw(Some(flaw)));
        }
    }

    /// Starts to read the victims' copies from the disk, old or new, and says how many there are.
    fn read_back(&mut self, round: &Round) -> usize {
        let mut reads = 0;
        for (tag, victim) in (0..).zip(&round.victims) {
            let Some(addr) = victim.filter(|_| Guard::DemotionIsReadBack.holds()) else { continue };
            let Resident { shard, is_clean, .. } = self.residents[&addr];
            if is_clean && self.disk.place(shard, addr).slot().is_some() {
                self.disk.read_for(Owner::Demotion, shard, addr, tag);
                reads += 1;
            }
        }
        reads
    }

    /// A victim that the disk does not give back stays on flash, and is copied again in its turn.
    pub fn note_read_back(&mut self, flash: &mut Store, read: &FinishedRead) {
        let Some(Round {
            step: Step::ReadingBack(reads),
            victims,
            unreadable,
            has_given,
            has_failed,
            ..
        }) = &mut self.round
        else {
            unreachable!("a round waits for its reads")
        };
        *reads = reads.checked_sub(1).expect("each read finishes once");
        let Some(addr) = victims[read.tag as usize] else { return };
        *has_given |= !read.has_failed();
        *has_failed |= read.has_failed();
        if read.has_failed() && unreadable.contains(&read.tag) {
            self.note_unreadable(flash, addr);
        } else if read.has_failed() {
            self.residents.get_mut(&addr).expect("a victim is resident").is_clean = false;
        }
    }

    fn is_discard_next(&self, flash: &Store) -> bool {
        let next = self.discards.last().or(self.clock.front());
        next.is_some_and(|&addr| self.is_discard(flash, addr))
    }

    /// Without room, the disk takes none that would make its index grow.
    pub fn is_discard(&self, flash: &Store, addr: BlockAddr) -> bool {
        let resident = &self.residents[&addr];
        !resident.is_undecided(flash, addr)
            && flash.place(resident.shard, addr).slot().is_none()
            && (self.disk.has_room() || !self.disk.place(resident.shard, addr).is_unwritten())
    }

    fn take_next(&mut self) -> Option<BlockAddr> {
        self.discards.pop().or_else(|| self.clock.pop_front())
    }

    /// They are all that a full disk can take.
    fn choose_discards(&mut self, flash: &Store) -> Vec<Option<BlockAddr>> {
        let discards =
            std::iter::from_fn(|| self.is_discard_next(flash).then(|| self.take_next())?);
        discards.take(ROUND_BLOCKS).map(Some).collect()
    }

    fn choose_victims(&mut self) -> Vec<Option<BlockAddr>> {
        let wanted =
            (self.excess() + self.capacity / 16).min(ROUND_BLOCKS).min(self.residents.len());
        let mut victims = Vec::with_capacity(wanted);
        let mut chances = wanted * SECOND_CHANCES;
        while victims.len() < wanted
            && let Some(addr) = self.take_next()
        {
            let resident = self.residents.get_mut(&addr).expect("the clock lists residents");
            if std::mem::take(&mut resident.is_referenced) && chances > 0 {
                chances -= 1;
                self.clock.push_back(addr);
                self.promotions.note_favoured(addr);
            } else {
                victims.push(Some(addr));
            }
        }
        victims
    }

    /// Starts to read the dirty victims, and says how many there are.
    fn read_victims(&mut self, flash: &mut Store, victims: &mut [Option<BlockAddr>]) -> usize {
        let mut reads = 0;
        for (tag, victim) in (0..).zip(victims) {
            let Some(addr) = *victim else { continue };
            let resident = self.residents.get_mut(&addr).expect("a victim is resident");
            let place = flash.place(resident.shard, addr);
            if resident.is_undecided(flash, addr) {
                self.clock.extend(victim.take());
            } else if place.flaw.is_some() && place.slot().is_some() {
                *victim = None;
                self.residents.remove(&addr);
            } else if !std::mem::replace(&mut resident.is_clean, true) {
                flash.read_for(Owner::Demotion, resident.shard, addr, tag);
                reads += 1;
            }
        }
        reads
    }

    /// Says how many have left.
    fn drop_victims(&mut self, flash: &mut Store, victims: Vec<Option<BlockAddr>>) -> usize {
        let mut dropped = 0;
        for addr in victims.into_iter().flatten() {
            let resident = &self.residents[&addr];
            if resident.is_clean {
                let (shard, block) = (resident.shard, (addr, Version::ZERO));
                self.change(flash, (shard, addr), |flash, _| {
                    flash.put(shard, block, Filling::Nothing)
                });
                self.residents.remove(&addr);
                dropped += 1;
            } else {
                self.clock.push_back(addr);
            }
        }
        dropped
    }
}
