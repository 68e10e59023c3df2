//! What a write must not be overtaken by: other connections' writes of its block, and their settles.

use onecopy_protocol::guard::Guard;
use onecopy_wire::{BlockAddr, LogicalTime};
use rustc_hash::FxHashMap;

use crate::ConnId;

/// The places in one generation of all a lane's shards together, and of one at most.
const LANE_PLACES: usize = 1 << 17;
const MOST_PLACES: usize = 4096;

/// Each of a lane's `shards` remembers the last writes of so many blocks, and of twice as many at
/// most. A hash table has a power of two of places, and grows when seven eighths are taken.
fn remembered(shards: usize) -> usize {
    (LANE_PLACES / shards.next_power_of_two()).clamp(8, MOST_PLACES) / 8 * 7
}

/// When something last arrived, such that any one connection's own part can be left out.
#[derive(Clone, Copy, Default)]
struct Latest {
    time: LogicalTime,
    /// Any, while both times are zero.
    from: u64,
    /// The last from any other connection than that.
    from_others: LogicalTime,
}

impl Latest {
    fn note(&mut self, time: LogicalTime, from: ConnId) {
        if self.from != from.0 {
            self.from_others = self.time;
        }
        (self.time, self.from) = (time, from.0);
    }

    fn not_from(self, conn: ConnId) -> LogicalTime {
        if self.from == conn.0 { self.from_others } else { self.time }
    }
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// When the term opened. Until then, the primary before may have taken writes and settles.
    opened: LogicalTime,
    settles: Latest,
    newer: Generation,
    older: Generation,
    /// Stands for every write that is in neither generation.
    forgotten: Latest,
}

#[derive(Default)]
struct Generation {
    blocks: FxHashMap<BlockAddr, Latest>,
    /// Of its writes and all earlier ones.
    latest: Latest,
}

impl Arrivals {
    pub fn note_opening(&mut self, time: LogicalTime) {
        self.opened = time;
    }

    pub fn note_settle(&mut self, time: LogicalTime, from: ConnId) {
        self.settles.note(time, from);
    }

    /// Its lane stores so many `shards`.
    pub fn note_write(&mut self, time: LogicalTime, from: ConnId, addr: BlockAddr, shards: usize) {
        if self.newer.blocks.len() >= remembered(shards) {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.forgotten = std::mem::replace(&mut self.newer.latest, self.older.latest);
            self.newer.blocks.clear();
        }
        self.newer.blocks.entry(addr).or_default().note(time, from);
        self.newer.latest.note(time, from);
    }

    /// The last time at which anything but `conn` may have relied on no more writes of `addr` being
    /// on their way.
    pub fn last_rival(&self, conn: ConnId, addr: BlockAddr) -> LogicalTime {
        let written = |it: &Generation| it.blocks.get(&addr).copied().unwrap_or_default();
        let rivals = [
            (Guard::ChallengeAfterWrite, written(&self.newer).not_from(conn)),
            (Guard::ChallengeAfterWrite, written(&self.older).not_from(conn)),
            (Guard::ChallengeWhenForgotten, self.forgotten.not_from(conn)),
            (Guard::ChallengeAfterSettle, self.settles.not_from(conn)),
            (Guard::ChallengeAfterFence, self.opened),
        ];
        let counted = rivals.into_iter().filter(|(guard, _)| guard.holds());
        counted.map(|(_, time)| time).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::VolumeId;

    use super::*;

    const ME: ConnId = ConnId(1);
    const OTHER: ConnId = ConnId(2);

    fn block(number: u64) -> BlockAddr {
        BlockAddr::new(VolumeId(1), number)
    }

    #[test]
    fn a_connections_own_writes_hide_no_rival_and_are_none() {
        let mut arrivals = Arrivals::default();
        arrivals.note_write(LogicalTime(1), OTHER, block(0), 1);
        for time in 2..10 * remembered(1) as u64 {
            arrivals.note_write(LogicalTime(time), ME, block(time % 2 * time), 1);
            assert_eq!(arrivals.last_rival(ME, block(0)), LogicalTime(1));
        }
        assert!(arrivals.newer.blocks.len() + arrivals.older.blocks.len() <= 2 * remembered(1));
    }

    #[test]
    fn writes_of_other_blocks_are_rivals_only_once_they_are_forgotten() {
        let mut arrivals = Arrivals::default();
        for time in 1..10 * remembered(1) as u64 {
            arrivals.note_write(LogicalTime(time), OTHER, block(time), 1);
            let horizon = time.saturating_sub(remembered(1) as u64);
            assert!(arrivals.last_rival(ME, block(0)) <= LogicalTime(horizon));
            for earlier in [1, time.div_ceil(2), time] {
                assert!(arrivals.last_rival(ME, block(earlier)) >= LogicalTime(earlier));
            }
        }
    }

    #[test]
    fn a_lanes_shards_together_keep_bounded_tables() {
        for shards in [1, 21, 170, 4096] {
            let mut arrivals = Arrivals::default();
            for time in 1..20_000 {
                arrivals.note_write(LogicalTime(time), OTHER, block(time), shards);
            }
            assert!(shards * arrivals.older.blocks.capacity() < LANE_PLACES);
        }
    }
}
