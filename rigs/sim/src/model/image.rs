//! What a simulated disk holds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use onecopy_server_rules::disk::{Cause, Condition, Flaw, RereadPlace, ScrubPlace, ShardState};
use onecopy_wire::inspect::Damage;
use onecopy_wire::{Block, BlockAddr, Content, ServerId, ShardId, Version, checksum, crc32c};
use rustc_hash::FxHashMap;

use crate::stamp::Stamp;

/// What has become of a block's bytes on the medium.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// Some bits have changed.
    Rotted,
    /// Every read of them is an error.
    BadSector,
    /// Its slot holds another write's page.
    Replaced(Stamp),
}

/// One stored block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell {
    pub version: Version,
    /// `None` for an unwritten or discarded block. A missing version has that of the bytes which it keeps.
    pub stamp: Option<Stamp>,
    pub harm: Option<Harm>,
    pub condition: Condition,
}

impl Cell {
    pub fn of(version: Version, content: Option<Content<'_>>) -> Self {
        let stamp = content.and_then(|content| Stamp::of(content.bytes.0));
        let is_wrong = content.is_some_and(|content| stamp.is_none() || !content.is_intact());
        Self { version, stamp, harm: is_wrong.then_some(Harm::Rotted), ..Self::default() }
    }

    pub fn missing_over(self, version: Version) -> Self {
        let flaw = Some(Flaw { cause: Cause::Missing, is_lost: false });
        Self { version, condition: Condition { flaw, is_unconfirmed: false }, ..self }
    }

    pub fn is_discarded(self) -> bool {
        self.stamp.is_none() && self.condition.flaw.is_none()
    }

    pub fn is_missing(self) -> bool {
        self.condition.flaw.is_some_and(|flaw| flaw.cause == Cause::Missing)
    }

    /// Whether its flaw keeps any read from the bytes.
    pub fn is_barred(self) -> bool {
        self.condition.flaw.is_some_and(|flaw| flaw.cause != Cause::Unreadable)
    }

    /// Whether a disk that works reads it as it was written.
    pub fn is_good(self) -> bool {
        self.harm.is_none() && !self.is_barred()
    }

    /// The bytes in its slot, if they pass the check that the store has for them.
    pub fn checked_bytes(self) -> Option<Block> {
        let written = self.stamp.filter(|_| !self.is_barred())?.block();
        match self.harm {
            None => Some(written),
            Some(Harm::Rotted | Harm::BadSector) => None,
            Some(Harm::Replaced(other)) => {
                Some(other.block()).filter(|found| match self.condition.is_unconfirmed {
                    true => crc32c(found) == crc32c(&written),
                    false => checksum(found) == checksum(&written),
                })
            }
        }
    }

    fn awaits_comparison(self) -> bool {
        self.condition.is_unconfirmed && self.condition.flaw.is_none()
    }
}

/// What a block was before a write that may still be undone.
#[derive(Clone, Copy, Debug)]
pub struct Replaced {
    pub addr: BlockAddr,
    pub cell: Cell,
    /// The version whose commit ends it. `None` while the block is missing.
    pub until: Option<Version>,
}

/// One shard on the medium.
#[derive(Clone, Debug, Default)]
pub struct ShardImage {
    pub state: ShardState,
    pub replaced: Vec<Replaced>,
    /// Its position without the last commit that a start left out, and with it.
    pub left_out: Option<(Version, Version)>,
    pub was_converted: bool,
    pub partner_in_format_1: Option<ServerId>,
    blocks: BTreeMap<BlockAddr, Cell>,
    damaged: BTreeSet<BlockAddr>,
    unconfirmed: u64,
}

impl ShardImage {
    pub fn cell(&self, addr: BlockAddr) -> Cell {
        self.blocks.get(&addr).copied().unwrap_or_default()
    }

    pub fn blocks(&self) -> &BTreeMap<BlockAddr, Cell> {
        &self.blocks
    }

    pub fn damaged(&self) -> &BTreeSet<BlockAddr> {
        &self.damaged
    }

    pub fn with_bytes(&self) -> impl Iterator<Item = BlockAddr> {
        self.blocks.iter().filter(|(_, cell)| cell.stamp.is_some()).map(|(&addr, _)| addr)
    }

    pub fn damage(&self) -> Damage {
        let flaws = self.damaged.iter().filter_map(|&addr| self.cell(addr).condition.flaw);
        let lost = flaws.filter(|flaw| flaw.is_lost).count() as u64;
        Damage { damaged: self.damaged.len() as u64, lost, unconfirmed: self.unconfirmed }
    }

    /// Returns what it held.
    pub fn set(&mut self, addr: BlockAddr, cell: Cell) -> Cell {
        let old = match cell.version {
            Version::ZERO => self.blocks.remove(&addr),
            _ => self.blocks.insert(addr, cell),
        };
        match cell.condition.flaw {
            Some(_) => self.damaged.insert(addr),
            None => self.damaged.remove(&addr),
        };
        let old = old.unwrap_or_default();
        self.unconfirmed += u64::from(cell.awaits_comparison());
        self.unconfirmed -= u64::from(old.awaits_comparison());
        old
    }

    /// The replaced copies of a version.
    pub fn replaced(&self, addr: BlockAddr, version: Version) -> impl Iterator<Item = Cell> {
        let of_block = self.replaced.iter().filter(move |it| it.addr == addr);
        of_block.map(|it| it.cell).filter(move |it| it.version == version && !it.is_barred())
    }

    /// `new` replaces the block, which keeps `old` if given. Returns what is no longer kept.
    pub fn note_replaced(
        &mut self,
        addr: BlockAddr,
        new: Cell,
        old: Option<Cell>,
    ) -> Vec<Replaced> {
        let is_filled = old.is_some_and(Cell::is_missing);
        let is_back =
            |it: &mut Replaced| is_filled && (it.addr, it.cell.version) == (addr, new.version);
        let ended = self.replaced.extract_if(.., is_back).collect();
        let of_block = self.replaced.iter_mut().filter(|it| it.addr == addr);
        if let Some(cell) = old {
            let until = Some(new.version);
            of_block.for_each(|it| it.until = it.until.or(until));
            // A repair's version is still the block's.
            let cell = if cell.version == new.version && !cell.is_missing() {
                Cell::default()
            } else {
                cell
            };
            self.replaced.push(Replaced { addr, cell, until });
        } else if new.is_missing() {
            of_block.for_each(|it| it.until = None);
        } else {
            return self.replaced.extract_if(.., |it| it.addr == addr).collect();
        }
        ended
    }

    /// Returns what is no longer kept.
    pub fn release(&mut self, committed: &RangeInclusive<Version>) -> Vec<Replaced> {
        let has_ended = |it: &mut Replaced| it.until.is_some_and(|it| committed.contains(&it));
        self.replaced.extract_if(.., has_ended).collect()
    }

    pub fn update(&mut self, addr: BlockAddr, change: impl FnOnce(&mut Cell)) {
        let mut cell = self.cell(addr);
        change(&mut cell);
        self.set(addr, cell);
    }
}

/// What a disk holds. The default is an empty one.
#[derive(Clone, Debug, Default)]
pub struct Image {
    shards: FxHashMap<ShardId, ShardImage>,
    empty: ShardImage,
    pub needs_rereading: bool,
    pub reread_places: BTreeMap<ShardId, RereadPlace>,
    pub failed_reads: u32,
    pub scrub_places: FxHashMap<ShardId, ScrubPlace>,
}

impl Image {
    pub fn shard(&self, shard: ShardId) -> &ShardImage {
        self.shards.get(&shard).unwrap_or(&self.empty)
    }

    pub fn shard_mut(&mut self, shard: ShardId) -> &mut ShardImage {
        self.shards.entry(shard).or_default()
    }

    /// Every replaced version that it keeps.
    pub fn replaced_mut(&mut self) -> impl Iterator<Item = &mut Replaced> {
        self.shards.values_mut().flat_map(|shard| &mut shard.replaced)
    }

    /// Every block that has a version.
    pub fn cells(&self) -> Vec<(ShardId, BlockAddr, Cell)> {
        let shards = self.shards.iter();
        shards
            .flat_map(|(&shard, it)| {
                it.blocks.iter().map(move |(&addr, &cell)| (shard, addr, cell))
            })
            .collect()
    }
}
