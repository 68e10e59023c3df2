//! Makes room on flash: copies the coldest blocks to the disk in a round, then drops them.

use onecopy_protocol::disk::{Disk, Ticket};
use onecopy_wire::{BlockAddr, Time, Version};

use super::backing::{Backing, put};
use super::pairing::Stamp;
use super::view::ERASED;
use crate::{FinishedRead, Store};

/// Reads of flash with tags from here on are a round's own.
pub const DEMOTION_TAG: u64 = 1 << 63;
/// The most blocks in a round, and the most that are passed over for each.
const ROUND_BLOCKS: usize = 256;
const SECOND_CHANCES: usize = 16;

#[derive(Clone, Copy)]
enum Step {
    /// Until this is durable on flash. Then so are the victims, which keep shadowing whatever a
    /// crash leaves of the round on the disk.
    Announcing(Ticket),
    /// This many victims are being read.
    Copying(usize),
    /// Until this is durable on the disk.
    Syncing(Ticket),
}

struct Victim {
    addr: BlockAddr,
    /// What flash held when it was read.
    version: Version,
}

pub struct Round {
    stamp: Stamp,
    step: Step,
    victims: Vec<Option<Victim>>,
}

impl Round {
    /// Takes the chosen victims out of the round.
    pub fn withdraw(
        &mut self,
        chosen: impl Fn(BlockAddr) -> bool,
    ) -> impl Iterator<Item = BlockAddr> {
        self.victims.iter_mut().filter_map(move |it| Some(it.take_if(|it| chosen(it.addr))?.addr))
    }
}

impl Backing {
    /// How many blocks should leave, to keep an eighth of flash free for bursts of writes.
    fn excess(&self) -> usize {
        self.residents.len().saturating_sub(self.capacity - self.capacity / 8)
    }

    pub fn can_demote(&self, flash: &Store) -> bool {
        match self.round.as_ref().map(|round| round.step) {
            None if self.disk.is_full() => self.is_discard_next(flash),
            None => self.excess() > 0,
            Some(Step::Announcing(ticket)) => ticket <= flash.durable(),
            Some(Step::Copying(reads)) => reads == 0,
            Some(Step::Syncing(ticket)) => ticket <= self.disk.durable(),
        }
    }

    /// Takes the round's next step, if it can.
    pub fn demote(&mut self, flash: &mut Store, now: Time) {
        if !self.can_demote(flash) {
            return;
        }
        let Some(mut round) = self.round.take() else {
            let victims = if self.disk.is_full() {
                self.choose_discards(flash)
            } else {
                self.choose_victims()
            };
            let (stamp, ticket) = Stamp::announce(flash, &self.disk, now);
            self.round = Some(Round { stamp, step: Step::Announcing(ticket), victims });
            return;
        };
        round.step = match round.step {
            Step::Announcing(_) => {
                round.stamp.begin(&mut self.disk);
                Step::Copying(self.read_victims(flash, &mut round.victims))
            }
            Step::Copying(_) => Step::Syncing(round.stamp.end(&mut self.disk)),
            Step::Syncing(_) => {
                round.stamp.rely_on(flash);
                return self.drop_victims(flash, round.victims);
            }
        };
        self.round = Some(round);
    }

    /// Passes a victim that has been read from flash on to the disk.
    pub fn copy_down(&mut self, flash: &Store, read: &FinishedRead) {
        let Some(Round { step: Step::Copying(reads), victims, .. }) = &mut self.round else {
            unreachable!("a round waits for its reads")
        };
        *reads -= 1;
        let Some(Victim { addr, version }) = victims[(read.tag - DEMOTION_TAG) as usize] else {
            return;
        };
        let shard = self.residents[&addr].shard;
        let version = if version == ERASED { Version::ZERO } else { version };
        self.shadows.toggle(flash, &self.disk, shard, addr);
        put(&mut self.disk, shard, addr, version, read.loaded().to_copy());
        self.shadows.toggle(flash, &self.disk, shard, addr);
    }

    fn is_discard_next(&self, flash: &Store) -> bool {
        let next = self.discards.last().or(self.clock.front());
        next.is_some_and(|&addr| self.is_discard(flash, addr))
    }

    pub fn is_discard(&self, flash: &Store, addr: BlockAddr) -> bool {
        let resident = &self.residents[&addr];
        resident.unpublished == 0 && !flash.has_bytes(resident.shard, addr)
    }

    fn take_next(&mut self) -> Option<BlockAddr> {
        self.discards.pop().or_else(|| self.clock.pop_front())
    }

    /// They are all that a full disk can take.
    fn choose_discards(&mut self, flash: &Store) -> Vec<Option<Victim>> {
        let discards =
            std::iter::from_fn(|| self.is_discard_next(flash).then(|| self.take_next())?);
        discards
            .take(ROUND_BLOCKS)
            .map(|addr| Some(Victim { addr, version: Version::ZERO }))
            .collect()
    }

    fn choose_victims(&mut self) -> Vec<Option<Victim>> {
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
                victims.push(Some(Victim { addr, version: Version::ZERO }));
            }
        }
        victims
    }

    /// Starts to read the dirty victims, and says how many there are.
    fn read_victims(&mut self, flash: &mut Store, victims: &mut [Option<Victim>]) -> usize {
        let mut reads = 0;
        for (tag, slot) in (DEMOTION_TAG..).zip(victims) {
            let Some(victim) = slot else { continue };
            let resident = self.residents.get_mut(&victim.addr).expect("a victim is resident");
            if resident.unpublished > 0 {
                self.clock.push_back(victim.addr);
                *slot = None;
            } else if !std::mem::replace(&mut resident.is_clean, true) {
                victim.version = flash.version(resident.shard, victim.addr);
                flash.read(resident.shard, victim.addr, tag);
                reads += 1;
            }
        }
        reads
    }

    fn drop_victims(&mut self, flash: &mut Store, victims: Vec<Option<Victim>>) {
        // Even a round that frees nothing shows that the disk works, and lets one write through.
        self.credit = 1;
        for Victim { addr, .. } in victims.into_iter().flatten() {
            let resident = &self.residents[&addr];
            if resident.is_clean {
                put(flash, resident.shard, addr, Version::ZERO, None);
                self.residents.remove(&addr);
                self.credit += 1;
            } else {
                self.clock.push_back(addr);
            }
        }
        // Half, so that flash gets back under its limit while writes go on.
        self.credit = self.credit.div_ceil(2);
    }
}
