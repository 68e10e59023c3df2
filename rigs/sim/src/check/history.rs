//! Linearizability for each block, checked as each operation ends.
//!
//! The versions in the answers are taken as a claim about the order of writes, and the claim is
//! tested against the bytes and against real time. If it holds, it is a linearization, so no search
//! is needed. A false claim fails even where another order would do, as callers rely on versions.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use onecopy_wire::{BlockAddr, Version};
use rustc_hash::FxHashMap;

use super::{Promise, Verdict, ensure};
use crate::stamp::Stamp;

/// A write, from its call on.
#[derive(Clone, Copy, Debug)]
struct Write {
    addr: BlockAddr,
    /// The latest version that a caller had seen when it was called.
    floor: Version,
    if_version: Option<Version>,
    fate: Fate,
    /// The bytes that an update's function was given, and their version if they had one.
    read: Option<(Stamp, Option<Version>)>,
    /// The version of an update that has read its bytes, and been seen before it.
    successor: Option<Version>,
    /// Its retry was refused, so it may appear only as this first try, which has survived a loss.
    first_try: Option<Version>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Open,
    Applied(Version),
    Refused,
}

/// What is known of one version of a block.
#[derive(Clone, Copy, Debug, Default)]
struct Known {
    stamp: Option<Stamp>,
    /// The version that its conditional write replaced.
    follows: Option<Version>,
}

#[derive(Default)]
struct BlockHistory {
    versions: BTreeMap<Version, Known>,
    /// Discards that were called, less those that were refused or have been seen.
    open_discards: i64,
    /// Versions that may outlive an accepted loss of the ones before them.
    survivors: Vec<Version>,
}

#[derive(Default)]
pub struct History {
    blocks: FxHashMap<BlockAddr, BlockHistory>,
    writes: FxHashMap<Stamp, Write>,
}

impl History {
    /// The latest version that a caller has seen.
    pub fn latest(&self, addr: BlockAddr) -> Version {
        let versions = self.blocks.get(&addr).and_then(|block| block.versions.last_key_value());
        versions.map_or(Version::ZERO, |(&version, _)| version)
    }

    /// The bytes of a version, if a caller has seen them.
    pub fn stamp_at(&self, addr: BlockAddr, version: Version) -> Option<Stamp> {
        self.blocks.get(&addr)?.versions.get(&version)?.stamp
    }

    pub fn blocks(&self) -> impl Iterator<Item = BlockAddr> {
        self.blocks.keys().copied()
    }

    pub fn write_called(&mut self, addr: BlockAddr, stamp: Stamp, if_version: Option<Version>) {
        if stamp == Stamp::ZEROS {
            self.blocks.entry(addr).or_default().open_discards += 1;
        } else {
            let (floor, fate, read, successor) = (self.latest(addr), Fate::Open, None, None);
            let write = Write { addr, floor, if_version, fate, read, successor, first_try: None };
            self.writes.insert(stamp, write);
        }
    }

    /// An update's function has made `stamp` out of what it `read`.
    pub fn update_called(&mut self, addr: BlockAddr, stamp: Stamp, read: (Stamp, Option<Version>)) {
        self.write_called(addr, stamp, None);
        self.writes.entry(stamp).and_modify(|write| write.read = Some(read));
    }

    /// The caller was told that its write changed nothing.
    pub fn write_refused(&mut self, addr: BlockAddr, stamp: Stamp) -> Verdict {
        let Some(write) = self.writes.get_mut(&stamp) else { return self.spend_discard(addr) };
        let fate = std::mem::replace(&mut write.fate, Fate::Refused);
        ensure(write.successor.is_none(), Promise::Fresh, || {
            format!("{stamp:?} failed, but the update of {:?} rests on it", write.successor)
        })?;
        ensure(fate == Fate::Open, Promise::Once, || format!("{stamp:?} failed but was {fate:?}"))
    }

    /// An operation that began when `floor` had been seen found the block at `version`.
    pub fn seen(
        &mut self,
        addr: BlockAddr,
        floor: Version,
        version: Version,
        stamp: Option<Stamp>,
    ) -> Verdict {
        ensure(version >= floor, Promise::Fresh, || {
            format!("{addr:?} was at {floor:?} before the call that found {version:?}")
        })?;
        let versions = &mut self.blocks.entry(addr).or_default().versions;
        if let Some((next, known)) = versions.range((Excluded(version), Unbounded)).next() {
            ensure(known.follows.is_none_or(|base| base >= version), Promise::Fresh, || {
                format!("{addr:?} {version:?} lies inside the conditional write of {next:?}")
            })?;
        }
        let known = versions.entry(version).or_default();
        match (known.stamp, stamp) {
            (_, None) => Ok(()),
            (None, Some(stamp)) => {
                known.stamp = Some(stamp);
                self.attribute(addr, version, stamp)
            }
            (before, _) => ensure(before == stamp, Promise::Fresh, || {
                format!("{addr:?} {version:?} held {before:?} and now holds {stamp:?}")
            }),
        }
    }

    /// A conditional write of `base` made `version`, so nothing may lie between them.
    fn follows(&mut self, addr: BlockAddr, base: Version, version: Version) -> Verdict {
        let versions = &mut self.blocks.entry(addr).or_default().versions;
        versions.entry(version).or_default().follows = Some(base);
        let before = versions.range(..version).next_back().map_or(Version::ZERO, |(&at, _)| at);
        ensure(before == base, Promise::Fresh, || {
            format!("{addr:?} was at {before:?} when a write for {base:?} made {version:?}")
        })
    }

    /// A disk that goes on after an accepted loss has this version, newer than the heir's.
    pub fn note_survivor(&mut self, addr: BlockAddr, version: Version) {
        self.blocks.entry(addr).or_default().survivors.push(version);
    }

    /// Whether `version` was written before a loss that has taken all that was known of `base`.
    fn outlives(&self, addr: BlockAddr, base: Version, version: Version) -> bool {
        let block = &self.blocks[&addr];
        base < version
            && block.survivors.contains(&version)
            && block.versions.range(base..version).next().is_none()
    }

    /// Forgets every write after `keep(addr)`, if any, once an operator has accepted their loss.
    pub fn roll_back(&mut self, keep: impl Fn(BlockAddr) -> Option<Version>) {
        for (&addr, block) in &mut self.blocks {
            block.versions.retain(|&version, _| keep(addr).is_none_or(|last| version <= last));
        }
        for write in self.writes.values_mut() {
            write.successor.take_if(|next| keep(write.addr).is_some_and(|last| *next > last));
        }
    }

    /// A disk that goes on has `stamp` at `version`, which may be a write's unanswered first try.
    /// That must stand in for an acknowledged retry that is lost, and may outlive a refused one.
    /// An acknowledged write that an earlier loss went without must come back too.
    pub fn keep_first_try(&mut self, addr: BlockAddr, version: Version, stamp: Stamp) {
        if version <= self.latest(addr) {
            return;
        }
        let Some(write) = self.writes.get_mut(&stamp) else {
            return self.write_called(addr, Stamp::ZEROS, None);
        };
        match write.fate {
            Fate::Applied(retry) if retry >= version => {
                write.fate = Fate::Applied(version);
                let known = Known { stamp: Some(stamp), follows: None };
                self.blocks.entry(addr).or_default().versions.insert(version, known);
            }
            Fate::Refused => (write.fate, write.first_try) = (Fate::Open, Some(version)),
            Fate::Open => write.first_try = write.first_try.map(|it| it.max(version)),
            Fate::Applied(_) => {}
        }
    }

    /// Finds the write that made a version whose bytes are seen for the first time.
    fn attribute(&mut self, addr: BlockAddr, version: Version, stamp: Stamp) -> Verdict {
        // The pictures of snapshots judge those.
        if version == Version::INHERITED {
            return Ok(());
        } else if stamp == Stamp::ZEROS {
            return if version == Version::ZERO { Ok(()) } else { self.spend_discard(addr) };
        }
        let write = self.writes.get_mut(&stamp).filter(|write| write.addr == addr);
        let write = write.ok_or_else(|| {
            Promise::Fresh.broken(format!("{addr:?} holds {stamp:?}, which nobody wrote to it"))
        })?;
        let Write { floor, if_version, fate, read, successor, first_try, .. } = *write;
        write.fate = Fate::Applied(version);
        ensure(
            fate == Fate::Open && first_try.is_none_or(|it| it == version),
            Promise::Once,
            || format!("{addr:?} holds {stamp:?} at {version:?}, but that write was {fate:?}"),
        )?;
        ensure(version > floor, Promise::Fresh, || {
            format!("{addr:?} was at {floor:?} before the write that made {version:?}")
        })?;
        let if_version = if_version.filter(|&base| !self.outlives(addr, base, version));
        if_version.map_or(Ok(()), |base| self.follows(addr, base, version))?;
        successor.map_or(Ok(()), |next| self.follows(addr, version, next))?;
        read.map_or(Ok(()), |read| self.follows_read(addr, read, version))
    }

    /// An update made `version`, so what it read has committed directly before.
    fn follows_read(
        &mut self,
        addr: BlockAddr,
        (read, known): (Stamp, Option<Version>),
        version: Version,
    ) -> Verdict {
        let base = match (known, self.writes.get_mut(&read)) {
            (Some(base), _) | (_, Some(&mut Write { fate: Fate::Applied(base), .. })) => base,
            (_, Some(Write { fate: Fate::Open, successor: successor @ None, .. })) => {
                *successor = Some(version);
                return Ok(());
            }
            (_, write) => {
                let detail = format!("{addr:?} {version:?} was made from {read:?}: {write:?}");
                return Err(Promise::Fresh.broken(detail));
            }
        };
        if self.outlives(addr, base, version) {
            return Ok(());
        }
        self.seen(addr, Version::ZERO, base, Some(read))?;
        self.follows(addr, base, version)
    }

    /// Discards all leave the same bytes, so they are matched by number.
    fn spend_discard(&mut self, addr: BlockAddr) -> Verdict {
        let block = self.blocks.entry(addr).or_default();
        block.open_discards -= 1;
        ensure(block.open_discards >= 0, Promise::Once, || {
            format!("{addr:?} was discarded more often than callers asked")
        })
    }
}
