//! While a block has one good copy on any disk, nothing that a server does takes it away. In the
//! end it has two, unless nobody has met the damage and no scrub was due.

use std::time::Duration;

use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ServerId, Version};
use rustc_hash::FxHashSet;

use super::{Promise, Verdict, ensure};
use crate::Sim;
use crate::model::disk::Landing;
use crate::model::image::{Cell, Harm, ShardImage};

/// A scrub with this period has found all damage before an audit gives up.
const QUICK_SCRUB: Duration = Duration::from_secs(2);

/// What faults have done to versions of blocks.
#[derive(Default)]
pub struct Harmed {
    /// Some copy was spoiled, or some read of it failed.
    touched: FxHashSet<(BlockAddr, Version)>,
    /// A fault took the last good copy of the shard's servers. One that has left the shard may
    /// already have been told that its own is not needed.
    doomed: FxHashSet<(BlockAddr, Version)>,
    /// A read of a good copy has failed.
    misread: FxHashSet<(BlockAddr, Version)>,
    /// Every good copy was on servers that the map had given up, and it has not been mended since.
    stranded: FxHashSet<(BlockAddr, Version)>,
    /// Some copy has had only the CRC of format 1.
    converted: FxHashSet<(BlockAddr, Version)>,
}

impl Sim {
    pub(crate) fn note_harm(&mut self, addr: BlockAddr, version: Version) {
        self.harmed.touched.insert((addr, version));
        let entry = self.map().locate(addr);
        if !self.good_copies(addr, version).any(|id| entry.involves(id)) {
            self.harmed.doomed.insert((addr, version));
        }
        self.note_if_given_up(addr, version);
    }

    fn note_if_given_up(&mut self, addr: BlockAddr, version: Version) {
        let good = Vec::from_iter(self.good_copies(addr, version));
        let is_given_up = |&id: &ServerId| self.map().servers.standing(id).is_given_up();
        if !good.is_empty() && good.iter().all(is_given_up) {
            self.harmed.stranded.insert((addr, version));
        }
    }

    /// Once a shard's pair has good copies again, a snapshot must get the block.
    fn forget_mended_strandings(&mut self) {
        let mut stranded = std::mem::take(&mut self.harmed.stranded);
        stranded.retain(|&(addr, version)| {
            let cells = self.map().locate(addr).in_sync().map(|it| self.cell_on(it.server, addr));
            cells.filter(|it| it.version == version && it.is_good()).count() < 2
        });
        self.harmed.stranded = stranded;
    }

    /// A disk is gone, with whatever good copies it had.
    pub(crate) fn note_disk_lost(&mut self) {
        self.servers.iter_mut().for_each(|it| it.disk.lost_writes.clear());
        for (addr, version) in Vec::from_iter(self.harmed.touched.iter().copied()) {
            self.note_harm(addr, version);
        }
        self.note_lone_copies();
    }

    /// Reads of a good copy of format 1 may fail while a fault leaves it alone.
    pub(crate) fn note_lone_copies(&mut self) {
        for copy in Vec::from_iter((0..self.servers.len()).flat_map(|at| self.unconfirmed_on(at))) {
            self.harmed.converted.insert(copy);
            if self.is_unvouched(copy.0, copy.1) {
                self.harmed.touched.insert(copy);
            }
        }
        self.note_copies_that_a_clone_lacks();
    }

    /// A clone that the coordinators have admitted replaces its original's disk with an older one.
    pub(crate) fn note_copies_that_a_clone_lacks(&mut self) {
        let Some(clone) = self.admitted_clone() else { return };
        let mut copies =
            Vec::from_iter((0..self.servers.len()).flat_map(|at| self.unconfirmed_on(at)));
        copies.retain(|&(addr, version)| {
            let cloned = clone.disk.durable.shard(self.map().locate(addr).shard).cell(addr);
            self.cell_on(clone.id(), addr).version == version && cloned.version < version
        });
        self.harmed.touched.extend(copies);
    }

    /// So they may once the map has given up the server that has the other.
    pub(crate) fn note_servers_given_up(&mut self) {
        for at in 0..self.servers.len() {
            if self.map().servers.standing(ServerId(at as u32)).is_given_up() {
                // It may have been away since before the others were converted.
                let image = &self.servers[at].disk.durable;
                let cells = image.cells().into_iter().filter(|(shard, _, cell)| {
                    cell.condition.is_unconfirmed || !image.shard(*shard).was_converted
                });
                let held = FxHashSet::from_iter(cells.map(|(_, addr, cell)| (addr, cell.version)));
                let old = (0..self.servers.len()).flat_map(|it| self.unconfirmed_on(it));
                let copies = Vec::from_iter(old.filter(|it| held.contains(it)));
                self.harmed.touched.extend(copies);
                for (addr, version) in Vec::from_iter(self.harmed.touched.iter().copied()) {
                    self.note_if_given_up(addr, version);
                }
            }
        }
    }

    fn unconfirmed_on(&self, at: usize) -> Vec<(BlockAddr, Version)> {
        let cells = self.servers[at].disk.durable.cells().into_iter();
        let old = cells.filter(|(.., cell)| cell.condition.is_unconfirmed);
        old.map(|(_, addr, cell)| (addr, cell.version)).collect()
    }

    /// Whether a fault can explain a bad copy of this version.
    pub(crate) fn is_harmed(&self, addr: BlockAddr, version: Version) -> bool {
        self.harmed.touched.contains(&(addr, version))
    }

    /// Whether a fault has spoiled any version of the block, or a read of it.
    pub(crate) fn was_ever_harmed(&self, addr: BlockAddr) -> bool {
        self.harmed.touched.iter().any(|it| it.0 == addr)
    }

    /// The same of a block with this number in any volume or snapshot. Once the cluster
    /// `has_healed`, only harm counts that may have left no good copy.
    pub(crate) fn was_harmed_anywhere(&self, block: u64, has_healed: bool) -> bool {
        let Harmed { touched, doomed, misread, stranded, converted } = &self.harmed;
        // A volume's block that no holder in service can read may be overwritten.
        let is_of_volume = |addr: BlockAddr| self.map().volumes.by_id.contains_key(&addr.volume());
        let counts = |it: &(_, _)| {
            !has_healed
                || doomed.contains(it)
                || converted.contains(it)
                || (misread.contains(it) || stranded.contains(it)) && is_of_volume(it.0)
        };
        touched.iter().any(|it| it.0.block() == block && counts(it))
    }

    /// Whether a fault took the last good copy of the block's present version, or left one of
    /// format 1 that nothing can vouch for.
    pub(crate) fn is_doomed(&self, addr: BlockAddr) -> bool {
        let version = self.cell_on(self.map().locate(addr).home[0], addr).version;
        self.harmed.doomed.contains(&(addr, version))
            || self.is_harmed(addr, version) && self.is_alone(addr, version)
    }

    /// Goes by the bytes, and not by what any server has noted of them.
    fn is_alone(&self, addr: BlockAddr, version: Version) -> bool {
        let cells = self.holders_cells(addr, version);
        let copies = cells.iter().map(|&(_, it)| it).filter(|it| it.version == version);
        let is_intact = |it: &Cell| it.version == version && it.harm.is_none() && !it.is_missing();
        let mut intact = copies.clone().filter(is_intact);
        let (Some(only), None) = (intact.next(), intact.next()) else { return false };
        let has_missed = |(image, cell): (&ShardImage, Cell)| {
            let has_kept = image.replaced(addr, version).next().is_some();
            image.was_converted && !has_kept && (cell.version < version || cell.is_missing())
        };
        // If the other of the pair has lost its copy, the one that is left was a second.
        let holder = cells.iter().find(|(_, it)| is_intact(it)).map(|(image, _)| image);
        let partner = holder.and_then(|it| it.partner_in_format_1);
        let was_missed = partner.is_some_and(|id| has_missed(self.held_by(id, addr, version)));
        let is_contradicted = copies.clone().any(|it| matches!(it.harm, Some(Harm::Replaced(_))));
        let is_told_by_crc = only.stamp.is_some_and(|it| !it.ends_in_crc());
        only.condition.is_unconfirmed && (is_contradicted || !(was_missed && is_told_by_crc))
    }

    /// Whether it came from format 1 and has a good copy. A resync sends none that it cannot compare.
    pub(crate) fn may_be_withheld(&self, addr: BlockAddr, version: Version) -> bool {
        self.harmed.converted.contains(&(addr, version))
            && self.good_copies(addr, version).next().is_some()
    }

    /// What each holder has of the block.
    fn holders_cells(&self, addr: BlockAddr, version: Version) -> Vec<(&ShardImage, Cell)> {
        let entry = self.map().locate(addr);
        let holders = entry.sources_of(entry.home[0], &self.map().servers).chain([entry.home[0]]);
        let holders = FxHashSet::from_iter(holders).into_iter();
        holders.map(|id| self.held_by(id, addr, version)).collect()
    }

    fn held_by(&self, id: ServerId, addr: BlockAddr, version: Version) -> (&ShardImage, Cell) {
        let image = self.servers[id.0 as usize].disk.durable.shard(self.map().locate(addr).shard);
        let cell = image.cell(addr);
        // An undone write leaves the block missing, and its bytes in the version that was kept.
        let mut kept = image.replaced(addr, version);
        (image, kept.find(|it| cell.is_missing() && it.is_good()).unwrap_or(cell))
    }

    /// Whether its holders have it only from format 1, and no two of them agree undisputed.
    fn is_unvouched(&self, addr: BlockAddr, version: Version) -> bool {
        let cells = self.holders_cells(addr, version).into_iter().map(|(_, cell)| cell);
        let copies = Vec::from_iter(cells.filter(|it| it.version == version));
        let good = || copies.iter().filter(|it| it.is_good());
        copies.iter().any(|it| it.condition.is_unconfirmed || it.condition.is_disputed())
            && good().all(|it| it.condition.is_unconfirmed)
            && (good().count() < 2 || copies.iter().any(|it| it.condition.is_disputed()))
    }

    /// Judges the good copies that a server has just overwritten or freed.
    pub(crate) fn check_good_copies(&mut self, at: usize) -> Verdict {
        self.harmed.misread.extend(&self.servers[at].disk.failed_reads);
        self.harmed.touched.extend(self.servers[at].disk.failed_reads.drain(..));
        self.forget_mended_strandings();
        self.check_undecided(at)?;
        self.check_doomed_writes(at)?;
        self.check_lost_commits(at)?;
        for write in std::mem::take(&mut self.servers[at].disk.undone) {
            if self.is_harmed(write.addr, write.version) {
                self.harmed.touched.insert((write.addr, write.replaced));
            }
        }
        for (addr, version) in std::mem::take(&mut self.servers[at].disk.given_up) {
            let entry = self.map().locate(addr);
            let is_live = entry.primary.is_some_and(|it| {
                self.has_its_disk(it) && self.cell_on(it.server, addr).version == version
            });
            let is_overwritten = entry.in_sync().any(|it| {
                let cell = self.cell_on(it.server, addr);
                cell.version > version && cell.is_good()
            });
            let is_uncommitted = self.world.history.latest(addr) < version
                && entry
                    .in_sync()
                    .any(|it| self.servers[it.server.0 as usize].disk.is_syncing(addr, version));
            let is_excused = !is_live
                || is_uncommitted
                || is_overwritten
                || self.map().volumes.is_deleted(addr.volume())
                || self.harmed.doomed.contains(&(addr, version));
            let is_kept = is_excused || self.good_copies(addr, version).next().is_some();
            ensure(is_kept, Promise::Saved, || {
                format!("s{at} gave up the last good copy of {addr:?} {version:?}")
            })?;
        }
        Ok(())
    }

    /// A disk may lose any write, so a server that has traded a good copy for one is to blame. It
    /// counts even if another copy is left, since the fault that takes that one would be excused.
    pub(crate) fn check_lost_write(&mut self, at: usize, landing: &Landing) -> Verdict {
        let Landing { addr, version, has_moved, is_missing } = *landing;
        let shard = self.map().locate(addr).shard;
        self.servers[at].disk.lost_writes.extend((!is_missing).then_some((shard, addr, version)));
        ensure(has_moved.is_none(), Promise::Saved, || {
            format!(
                "s{at} gave up a good copy of {addr:?} {has_moved:?} for one that its disk lost"
            )
        })
    }

    /// The blocks of which no holder, present or former, has a good copy that it may use.
    pub fn lost_blocks(&self) -> Vec<BlockAddr> {
        self.map().shards.iter().flat_map(|entry| self.lost_in(entry)).collect()
    }

    pub(crate) fn lost_in(&self, entry: &ShardEntry) -> Vec<BlockAddr> {
        let disk = &self.servers[entry.home[0].0 as usize].disk.durable;
        let unlisted = entry.unlisted(&self.map().servers);
        let is_asked =
            |id| entry.involves(id) || entry.former.contains(id) || unlisted.contains(&id);
        let blocks = disk.shard(entry.shard).blocks().iter().filter(|&(&addr, cell)| {
            (!self.good_copies(addr, cell.version).any(is_asked)
                || self.is_unvouched(addr, cell.version))
                && !self.map().volumes.is_deleted(addr.volume())
        });
        Vec::from_iter(blocks.map(|(&addr, _)| addr))
    }

    /// The servers that can read the block at the version which its primary's disk has.
    pub fn good_holders(&self, addr: BlockAddr) -> Vec<usize> {
        let primary = self.map().locate(addr).primary.expect("the shard has formed");
        let version = self.cell_on(primary.server, addr).version;
        self.good_copies(addr, version).map(|id| id.0 as usize).collect()
    }

    /// Whether a healed cluster may still have this copy.
    pub(crate) fn may_remain(&self, cell: Cell) -> bool {
        let period = self.world.config.server.scrub_period;
        let is_unseen = period.is_zero() || period > QUICK_SCRUB;
        let awaits_scrub = cell.harm.is_some() && is_unseen;
        cell.condition.flaw.is_none()
            && (awaits_scrub || cell.is_good() && !cell.condition.is_unconfirmed)
    }

    fn good_copies(&self, addr: BlockAddr, version: Version) -> impl Iterator<Item = ServerId> {
        (0..self.servers.len() as u32).map(ServerId).filter(move |&id| {
            let image =
                self.servers[id.0 as usize].disk.durable.shard(self.map().locate(addr).shard);
            let mut cells = image.replaced(addr, version).chain([image.cell(addr)]);
            cells.any(|cell| cell.version == version && cell.is_good())
        })
    }

    pub(crate) fn cell_on(&self, server: ServerId, addr: BlockAddr) -> Cell {
        let shard = self.map().locate(addr).shard;
        self.servers[server.0 as usize].disk.durable.shard(shard).cell(addr)
    }
}
