//! The ways in which a disk spoils what it holds.

use onecopy_server_rules::disk::{DiskHealth, ShardState, surely_flushed};
use onecopy_wire::block::mix;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};

use crate::Sim;
use crate::check::Verdict;
use crate::coverage::Path;
use crate::dice::Dice;
use crate::model::disk::LOST;
use crate::model::image::{Cell, Harm};
use crate::stamp::Stamp;
use crate::timeline::Host;

/// A fault of one server's disk. The numbers are chances in a hundred, and zero ends a lasting one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wear {
    /// Bits change in the blocks that it holds.
    Rot(u8),
    /// The blocks that it holds can never be read again.
    BadSectors(u8),
    /// Their slots hold other pages, as after lost writes that an earlier release did not read back.
    WrongPages(u8),
    /// Reads end in an error, and the bytes stay good.
    FailReads(u8),
    /// The same for blocks alone. The store's bookkeeping reads well.
    FailBlocks(u8),
    /// The same for the blocks that it is given from now on, as on a failing flash before a sound disk.
    FailNewBlocks(u8),
    /// So many of the next reads of blocks end in an error.
    ErrorBurst(u8),
    /// Writes are acknowledged, and leave another page in their slot.
    LoseWrites(u8),
    /// Writes are acknowledged, and land on another block.
    MisdirectWrites(u8),
    /// The power fails. The records that were not durable all land, but the last write is unreadable.
    Tear,
    /// The same, and so are the writes before it in its commit.
    TearAll,
    /// The power fails, and the next start drops the unsealed commit, whatever the floor. So it goes if
    /// both its heads are lost, or in release 0.5.0 if one of its blocks is wrong.
    SpoilUnsealed,
    /// The power fails, and the last block of the unsealed commit is wrong. The next start asks the floor.
    RotUnsealed,
    /// The power fails, and the store loses these blocks of its index, so no shard is complete.
    LoseIndex(u8),
    /// The same, but it takes its shards for complete.
    LoseIndexUnnoticed(u8),
    /// Every block is as the store's format 1 left it, with only a CRC. The server restarts.
    Migrate,
    /// Its last writes may be those of an earlier release, which had no barriers.
    LackBarriers,
    /// A stopped disk ends in this many barriers, as release 0.3.0 wrote without the coordinators.
    Barriers(u64),
    /// The writes that it has just torn have no seal, as an earlier release acknowledged without one.
    LackSeal,
    /// A stopped disk has kept nothing that a write replaced, as in release 0.2.0.
    LackReplaced,
    /// An operator clears the disk, if it is suspect.
    Cleared,
}

/// The lasting faults of a disk, as chances.
#[derive(Clone, Copy, Default)]
pub struct Unreliability {
    pub fails_reads: f64,
    pub fails_blocks: f64,
    pub fails_new_blocks: f64,
    pub errors_to_come: u8,
    loses_writes: f64,
    misdirects_writes: f64,
}

/// What a disk does with a write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    Landed,
    Lost,
    Misdirected,
}

impl Unreliability {
    /// Whether a fault that spares the bookkeeping strikes a block's read.
    pub fn fails_block(&mut self, dice: &mut Dice, is_new: bool) -> bool {
        let chance = self.fails_blocks.max(if is_new { self.fails_new_blocks } else { 0.0 });
        let is_in_burst = self.errors_to_come > 0;
        self.errors_to_come -= u8::from(is_in_burst);
        is_in_burst || chance > 0.0 && dice.chance(chance)
    }

    pub fn fate_of_write(self, dice: &mut Dice) -> Fate {
        if dice.chance(self.misdirects_writes) {
            Fate::Misdirected
        } else if dice.chance(self.loses_writes) {
            Fate::Lost
        } else {
            Fate::Landed
        }
    }
}

impl Sim {
    pub(crate) fn wear(&mut self, at: usize, wear: Wear) {
        let chance = |percent| f64::from(percent) / 100.0;
        let lasting = &mut self.servers[at].disk.unreliability;
        match wear {
            Wear::FailReads(percent) => lasting.fails_reads = chance(percent),
            Wear::FailBlocks(percent) => lasting.fails_blocks = chance(percent),
            Wear::FailNewBlocks(percent) => {
                lasting.fails_new_blocks = chance(percent);
                self.servers[at].disk.new_blocks.clear();
            }
            Wear::ErrorBurst(count) => lasting.errors_to_come = count,
            Wear::LoseWrites(percent) => lasting.loses_writes = chance(percent),
            Wear::MisdirectWrites(percent) => lasting.misdirects_writes = chance(percent),
            Wear::Rot(percent) => self.harm_some(at, chance(percent), Harm::Rotted),
            Wear::BadSectors(percent) => self.harm_some(at, chance(percent), Harm::BadSector),
            Wear::WrongPages(percent) => self.harm_some(at, chance(percent), LOST),
            Wear::Tear => self.tear(at, 1),
            Wear::TearAll => self.tear(at, usize::MAX),
            Wear::SpoilUnsealed => self.swap_disk(at, self.servers[at].disk.sealed_image()),
            Wear::RotUnsealed => self.rot_unsealed(at),
            Wear::LoseIndex(percent) => self.lose_index(at, chance(percent), true),
            Wear::LoseIndexUnnoticed(percent) => self.lose_index(at, chance(percent), false),
            Wear::Cleared => self.clear_suspect(at),
            Wear::Migrate => self.migrate(at),
            Wear::LackBarriers => self.servers[at].disk.lacks_barriers = true,
            Wear::Barriers(count) => {
                for entry in &self.world.coordinators.map().shards {
                    self.servers[at].disk.durable.shard_mut(entry.shard).state.position.0 += count;
                }
                let disk = &mut self.servers[at].disk;
                disk.keeps_barriers = true;
                // The second had a commit of its own, which sealed the writes.
                if count > 1 {
                    disk.unnoted.append(&mut disk.torn);
                }
                disk.crash(0);
            }
            Wear::LackReplaced => {
                let disk = &mut self.servers[at].disk;
                for entry in &self.world.coordinators.map().shards {
                    disk.durable.shard_mut(entry.shard).replaced.clear();
                }
                disk.crash(0);
            }
            Wear::LackSeal => {
                let disk = &mut self.servers[at].disk;
                disk.torn.append(&mut disk.unnoted);
            }
        }
    }

    /// Spoils the durable bytes of a block, if it has any.
    pub(crate) fn harm(&mut self, at: usize, addr: BlockAddr, harm: Harm) {
        let shard = self.map().locate(addr).shard;
        if let Some(version) = self.servers[at].disk.harm(shard, addr, harm) {
            self.world.trace(Host::Server(at), format_args!("{addr:?} {version:?} is {harm:?}"));
            self.note_harm(addr, version);
        }
    }

    /// Lets the lasting faults strike the writes that have just been flushed.
    pub(crate) fn spoil_writes(&mut self, at: usize) -> Verdict {
        for _ in 0..std::mem::take(&mut self.servers[at].disk.strays) {
            self.overwrite_some_block(at);
        }
        for (addr, version, landing) in std::mem::take(&mut self.servers[at].disk.left_spoiled) {
            landing.iter().try_for_each(|it| self.check_lost_write(at, it))?;
            self.note_harm(addr, version);
        }
        for landing in std::mem::take(&mut self.servers[at].disk.landings) {
            let fate = self.servers[at].disk.unreliability.fate_of_write(&mut self.world.dice);
            if fate != Fate::Landed {
                self.check_lost_write(at, &landing)?;
                self.harm(at, landing.addr, LOST);
            }
            if fate == Fate::Misdirected {
                self.overwrite_some_block(at);
            }
        }
        Ok(())
    }

    fn overwrite_some_block(&mut self, at: usize) {
        let stored = self.stored(at);
        if !stored.is_empty() {
            let (_, victim, cell) = self.world.dice.pick(&stored);
            // Format 1's CRC cannot see a wrong page, so no read could be promised.
            let is_blind = cell.condition.is_unconfirmed;
            self.harm(
                at,
                victim,
                if is_blind { Harm::Rotted } else { Harm::Replaced(Stamp::DIRTY) },
            );
        }
    }

    /// Whether a commit of this disk has overtaken another, which is still not on the medium.
    pub fn has_reordered_commits(&self, at: usize) -> bool {
        self.servers[at].disk.has_hole()
    }

    /// Whether a block of this disk has a wrong page in its slot.
    pub(crate) fn has_wrong_page(&self, at: usize) -> bool {
        self.stored(at).iter().any(|(_, _, cell)| matches!(cell.harm, Some(Harm::Replaced(_))))
    }

    fn stored(&self, at: usize) -> Vec<(ShardId, BlockAddr, Cell)> {
        let mut cells = self.servers[at].disk.durable.cells();
        cells.retain(|(_, _, cell)| cell.stamp.is_some());
        cells
    }

    fn harm_some(&mut self, at: usize, chance: f64, harm: Harm) {
        // Without the dice, so that how long a disk keeps versions does not change a seed's faults.
        let salt = self.now().0;
        let is_chosen = |version: Version| ((mix(version.0 ^ salt) % 100) as f64) < chance * 100.0;
        for (addr, version) in self.servers[at].disk.harm_replaced(harm, is_chosen) {
            self.note_harm(addr, version);
        }
        for (_, addr, _) in self.stored(at) {
            if self.world.dice.chance(chance) {
                self.harm(at, addr, harm);
            }
        }
    }

    fn tear(&mut self, at: usize, most: usize) {
        let disk = &mut self.servers[at].disk;
        let is_sealed = disk.unsynced() == 0 && disk.is_sealed();
        disk.sync(disk.record_id_after(disk.unsynced()));
        let last = Vec::from_iter(disk.last_writes.iter().rev().take(most).copied());
        self.stop(Host::Server(at), false);
        for &(_, torn) in &last {
            self.harm(at, torn.addr, Harm::BadSector);
            let disk = &mut self.servers[at].disk;
            for (addr, version) in disk.harm_replaced(Harm::BadSector, |it| it == torn.version) {
                self.note_harm(addr, version);
            }
        }
        if is_sealed {
            self.servers[at].disk.unnoted = last;
        } else if !last.is_empty() {
            self.servers[at].disk.torn = last;
        }
    }

    fn rot_unsealed(&mut self, at: usize) {
        let disk = &mut self.servers[at].disk;
        let last = disk.last_writes.last().copied().filter(|_| !disk.is_sealed());
        // No later record lands, as its commit would be the seal.
        if last.is_some() {
            disk.doubt_last_commit();
        }
        disk.crash(0);
        self.stop(Host::Server(at), false);
        if let Some((shard, torn)) = last {
            self.harm(at, torn.addr, Harm::Rotted);
            self.servers[at].disk.torn.push((shard, torn));
        }
    }

    /// A server that starts keeps a last commit that looks torn, or leaves it out.
    pub(crate) fn judge_last_commit(&mut self, at: usize) {
        let disk = &self.servers[at].disk;
        let is_proven = |(shard, version): (ShardId, Version)| {
            let entry = self.map().shards[shard.0 as usize];
            let entry = ShardEntry { floor: self.world.witnesses.floor(&entry), ..entry };
            version <= surely_flushed(&entry, ServerId(at as u32))
        };
        if disk.looks_torn && !disk.is_sealed() {
            let is_kept = disk.unsealed_writes().any(is_proven);
            if !self.world.coverage.note(Path::TornLookingCommitKept, is_kept) {
                self.swap_disk(at, disk.sealed_image());
            }
        }
        self.servers[at].disk.looks_torn = false;
        self.servers[at].disk.finish_seal();
    }

    fn lose_index(&mut self, at: usize, chance: f64, is_noticed: bool) {
        let mut image = self.servers[at].disk.durable.clone();
        for (shard, addr, _) in image.cells() {
            image.shard_mut(shard).state.complete &= !is_noticed;
            if self.world.dice.chance(chance) {
                image.shard_mut(shard).set(addr, Cell::default());
            }
        }
        self.swap_disk(at, image);
    }

    fn clear_suspect(&mut self, at: usize) {
        let disk = &mut self.servers[at].disk;
        if disk.is_suspect() {
            (disk.durable.failed_reads, disk.durable.needs_rereading) = (0, true);
        }
    }

    fn migrate(&mut self, at: usize) {
        // The records that survive the stop are of the old format too.
        self.stop(Host::Server(at), true);
        self.servers[at].disk.keep_only_crcs();
        for entry in &self.world.coordinators.map().shards {
            let image = self.servers[at].disk.durable.shard_mut(entry.shard);
            image.was_converted |= image.state != ShardState::default();
            let me = ServerId(at as u32);
            let was_of_pair = image.was_converted && entry.home.contains(&me);
            image.partner_in_format_1 = was_of_pair.then(|| entry.partner_of(me));
        }
        self.note_lone_copies();
    }
}
