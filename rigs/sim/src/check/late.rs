//! No write lands late. Linearizability lets a write without an answer take effect at any time.
//!
//! A write is **orphaned** when its node dies, or its caller leaves or is told that the outcome is
//! unknown. Whatever begins after that, and may rely on it, bounds the version that the write can have.

use std::collections::BTreeSet;

use onecopy_node_rules::OpId;
use onecopy_wire::{BlockAddr, ShardId, Version};
use rustc_hash::FxHashMap;

use super::{Promise, Verdict, ensure};
use crate::stamp::Stamp;

/// Orders this check's events, of which several may have one time.
type Moment = u64;

/// Which orphans a call may take to have ended.
#[derive(Clone, Copy, Debug)]
pub struct Reliance {
    node: usize,
    /// Its own node's, from before this.
    began: Moment,
    /// Any node's, from before this.
    settled: Moment,
}

impl Reliance {
    /// That of a write which has taken effect, or of a settle.
    pub fn in_full(self) -> Self {
        Self { settled: self.began, ..self }
    }
}

#[derive(Debug)]
struct Orphan {
    call: OpId,
    node: usize,
    stamp: Stamp,
    since: Moment,
    landed: Option<Version>,
    /// The lowest version that a call found which relied on this write having ended.
    bound: Option<Version>,
}

impl Orphan {
    fn may_land_at(&self, version: Version) -> bool {
        self.bound.is_none_or(|bound| version <= bound)
    }
}

#[derive(Default)]
struct Block {
    orphans: Vec<Orphan>,
    /// The discards that are neither answered nor orphaned.
    open_discards: BTreeSet<OpId>,
    /// For each version that is known to be zeros, whether a discard was answered with it.
    zeros: FxHashMap<Version, bool>,
}

#[derive(Default)]
pub struct LateWrites {
    now: Moment,
    blocks: FxHashMap<BlockAddr, Block>,
    /// Each write with bytes of its own, and its version once that is known.
    writes: FxHashMap<Stamp, (Reliance, Option<Version>)>,
    started: FxHashMap<usize, Moment>,
    settled: FxHashMap<(usize, ShardId), Moment>,
}

impl LateWrites {
    pub fn note_start(&mut self, node: usize) {
        self.now += 1;
        self.started.insert(node, self.now);
    }

    /// A call begins. `stamp` is what it writes.
    pub fn begin(
        &mut self,
        (node, call): (usize, OpId),
        (addr, shard): (BlockAddr, ShardId),
        stamp: Option<Stamp>,
    ) -> Reliance {
        self.now += 1;
        let settled = self.settled.get(&(node, shard)).max(self.started.get(&node));
        let reliance = Reliance { node, began: self.now, settled: settled.copied().unwrap_or(0) };
        match stamp {
            Some(Stamp::ZEROS) => drop(self.block(addr).open_discards.insert(call)),
            Some(stamp) => drop(self.writes.insert(stamp, (reliance, None))),
            None => {}
        }
        reliance
    }

    pub fn note_settled(&mut self, shard: ShardId, settle: Reliance) {
        let settled = self.settled.entry((settle.node, shard)).or_default();
        *settled = settle.began.max(*settled);
    }

    pub fn orphan(&mut self, (node, call): (usize, OpId), addr: BlockAddr, stamp: Stamp) {
        self.now += 1;
        let (since, landed) = (self.now, self.writes.get(&stamp).and_then(|write| write.1));
        let block = self.block(addr);
        block.open_discards.remove(&call);
        if block.orphans.iter().all(|orphan| orphan.call != call) {
            block.orphans.push(Orphan { call, node, stamp, since, landed, bound: None });
        }
    }

    /// A write was answered: with its version, or that it changed nothing.
    pub fn answered(&mut self, call: OpId, addr: BlockAddr, version: Option<Version>) {
        let block = self.block(addr);
        let orphan = block.orphans.iter_mut().find(|orphan| orphan.call == call);
        let is_discard = block.open_discards.remove(&call)
            || orphan.as_ref().is_some_and(|orphan| orphan.stamp == Stamp::ZEROS);
        if let Some(orphan) = orphan {
            orphan.landed = orphan.landed.or(version);
        }
        block.zeros.extend(version.filter(|_| is_discard).map(|version| (version, true)));
    }

    /// A call found the block at `version`, perhaps with its bytes.
    pub fn found(
        &mut self,
        addr: BlockAddr,
        reliance: Reliance,
        (version, stamp): (Version, Option<Stamp>),
    ) -> Verdict {
        let writer = stamp.and_then(|stamp| self.writes.get_mut(&stamp)).map(|write| {
            write.1 = Some(version);
            write.0.in_full()
        });
        let block = self.blocks.entry(addr).or_default();
        if stamp == Some(Stamp::ZEROS) {
            block.zeros.entry(version).or_insert(version == Version::ZERO);
        }
        for orphan in &mut block.orphans {
            if writer.is_some() && stamp == Some(orphan.stamp) {
                orphan.landed = Some(version);
            }
            let relies = |it: Reliance| {
                orphan.since < if it.node == orphan.node { it.began } else { it.settled }
            };
            if relies(reliance) || writer.is_some_and(relies) {
                orphan.bound = Some(orphan.bound.map_or(version, |bound| bound.min(version)));
            }
        }
        block.check(addr)
    }

    /// An operator has accepted a disk that may hold other writes of these blocks.
    pub fn excuse(&mut self, chosen: impl Fn(BlockAddr) -> bool) {
        for (_, block) in self.blocks.iter_mut().filter(|(addr, _)| chosen(**addr)) {
            for orphan in &mut block.orphans {
                (orphan.since, orphan.bound) = (Moment::MAX, None);
            }
        }
    }

    fn block(&mut self, addr: BlockAddr) -> &mut Block {
        self.blocks.entry(addr).or_default()
    }
}

impl Block {
    fn check(&self, addr: BlockAddr) -> Verdict {
        for orphan in &self.orphans {
            let is_in_time = orphan.landed.is_none_or(|version| orphan.may_land_at(version));
            ensure(is_in_time, Promise::NotLate, || format!("{addr:?} took {orphan:?}"))?;
        }
        // Discards all leave the same bytes, so any one that may have made a version explains it.
        let discards = || self.orphans.iter().filter(|orphan| orphan.stamp == Stamp::ZEROS);
        if discards().next().is_none() || !self.open_discards.is_empty() {
            return Ok(());
        }
        let mut unanswered = self.zeros.iter().filter(|(_, is_answered)| !**is_answered);
        let late = unanswered.find(|(version, _)| !discards().any(|it| it.may_land_at(**version)));
        ensure(late.is_none(), Promise::NotLate, || format!("{addr:?} was discarded at {late:?}"))
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::VolumeId;

    use super::*;

    const ADDR: BlockAddr = BlockAddr::new(VolumeId(1), 0);
    const SHARD: ShardId = ShardId(0);
    const DEAD: usize = 0;
    const STANDBY: usize = 1;

    fn begin(late: &mut LateWrites, node: usize, call: u64, stamp: Option<Stamp>) -> Reliance {
        late.begin((node, OpId(call)), (ADDR, SHARD), stamp)
    }

    /// Node 0 has died with a write of `stamp` under way.
    fn after_a_death(stamp: Stamp) -> LateWrites {
        let mut late = LateWrites::default();
        [DEAD, STANDBY].into_iter().for_each(|node| late.note_start(node));
        begin(&mut late, DEAD, 1, Some(stamp));
        late.orphan((DEAD, OpId(1)), ADDR, stamp);
        late
    }

    fn read(late: &mut LateWrites, node: usize, version: u64, stamp: Stamp) -> Verdict {
        let reliance = begin(late, node, 9, None);
        late.found(ADDR, reliance, (Version(version), Some(stamp)))
    }

    #[test]
    fn an_orphan_may_land_before_a_later_write_and_not_after() {
        for stamp in [Stamp(1), Stamp::ZEROS] {
            for (landed, is_late) in [(4, false), (6, true)] {
                let mut late = after_a_death(stamp);
                let early_reader = begin(&mut late, STANDBY, 3, None);
                let write = begin(&mut late, STANDBY, 2, Some(Stamp(2)));
                late.found(ADDR, write.in_full(), (Version(5), Some(Stamp(2)))).unwrap();
                let verdict = late.found(ADDR, early_reader, (Version(landed), Some(stamp)));
                assert_eq!(verdict.is_err(), is_late, "{stamp:?} at {landed}");
            }
        }
    }

    #[test]
    fn an_orphan_may_land_on_a_write_that_began_while_its_node_lived() {
        let mut late = LateWrites::default();
        begin(&mut late, DEAD, 1, Some(Stamp(1)));
        let write = begin(&mut late, STANDBY, 2, Some(Stamp(2)));
        late.orphan((DEAD, OpId(1)), ADDR, Stamp(1));
        late.found(ADDR, write.in_full(), (Version(5), Some(Stamp(2)))).unwrap();
        read(&mut late, STANDBY, 6, Stamp(1)).unwrap();
    }

    #[test]
    fn a_read_is_final_only_after_a_start_or_a_settle_or_at_the_writers_own_node() {
        let settle = |late: &mut LateWrites| {
            let settle = begin(late, STANDBY, 2, None);
            late.note_settled(SHARD, settle);
        };
        let cases: [(_, fn(&mut LateWrites), _); 4] = [
            (STANDBY, |_| {}, false),
            (STANDBY, settle, true),
            (STANDBY, |late| late.note_start(STANDBY), true),
            (DEAD, |_| {}, true),
        ];
        for (node, prepare, is_late) in cases {
            let mut late = after_a_death(Stamp(1));
            prepare(&mut late);
            read(&mut late, node, 0, Stamp::ZEROS).unwrap();
            assert_eq!(read(&mut late, node, 1, Stamp(1)).is_err(), is_late);
        }
    }
}
