//! A server's lanes: which of them has each shard, and how a caller names one.
//!
//! A lane is a thread with its own connections. Everything about a shard travels on the connections
//! of the one lane that has it.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::num::NonZeroU8;

use serde::{Deserialize, Serialize};

use crate::block::mix;
use crate::map::ShardEntry;
use crate::{LaneId, ServerId, ShardId};

/// The most lanes that a server has.
pub const MAX_LANES: usize = 64;
/// How many shards of each role a table lists, so that it fits a hello. More even out by themselves.
const MAX_DEALT: usize = 128;
/// The shards of each role are dealt in about so many runs, unless there are more lanes.
const RUNS: usize = 8;

/// The far end of a node's or a partner's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServerLane {
    /// Which server.
    pub server: ServerId,
    /// Which of its lanes.
    pub lane: LaneId,
}

impl ServerLane {
    /// The lane that every server has.
    pub const fn first_of(server: ServerId) -> Self {
        Self { server, lane: LaneId(0) }
    }
}

/// One word, as every request looks its link up.
impl Hash for ServerLane {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u32(self.server.0 ^ u32::from(self.lane.0) << 16);
    }
}

impl fmt::Display for ServerLane {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.lane {
            LaneId(0) => self.server.fmt(f),
            lane => write!(f, "{} (lane {lane})", self.server),
        }
    }
}

/// Which lane of a server has each shard, stored there or not. It is fixed for an incarnation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneTable {
    count: NonZeroU8,
    dealt: BTreeMap<ShardId, LaneId>,
}

impl Default for LaneTable {
    fn default() -> Self {
        Self::ONE
    }
}

impl LaneTable {
    /// That of a server with one lane. Callers assume it until they are told another.
    pub const ONE: Self = Self { count: NonZeroU8::MIN, dealt: BTreeMap::new() };

    /// Deals the shards that `me` should lead round its lanes, and then the others that it stores.
    ///
    /// Both go in the order of their partners. So a partner's shards are spread, and those that two
    /// servers lead for each other tend to share one link. Many shards go in runs, which both partners
    /// cut alike, so that they need no more links than few.
    pub fn deal(me: ServerId, entries: &[ShardEntry], count: usize) -> Self {
        assert!((1..=MAX_LANES).contains(&count), "a server has 1 to {MAX_LANES} lanes");
        if count == 1 {
            return Self::ONE;
        }
        let mut stored = Vec::from_iter(entries.iter().filter(|entry| entry.involves(me)));
        stored.sort_by_key(|entry| (entry.partner_of(me), entry.shard));
        let (led, mirrored): (Vec<&ShardEntry>, _) =
            stored.into_iter().partition(|it| it.home[0] == me);
        let first_spare = if led.len() < count { led.len() } else { 0 };
        let dealt = [(led, 0), (mirrored, first_spare)].into_iter().flat_map(|(entries, first)| {
            let lane = move |run| LaneId(((first + run) % count) as u8);
            let runs = runs_of(me, &entries, RUNS.next_multiple_of(count));
            runs.into_iter().take(MAX_DEALT).map(move |(shard, run)| (shard, lane(run)))
        });
        let count = NonZeroU8::new(count as u8).expect("it is in range");
        Self { count, dealt: dealt.collect() }
    }

    /// How many lanes there are.
    pub fn count(&self) -> usize {
        self.count.get().into()
    }

    /// All of them.
    pub fn lanes(&self) -> impl Iterator<Item = LaneId> + use<> {
        (0..self.count.get()).map(LaneId)
    }

    /// The lane that has a shard. One that was not dealt goes by its number.
    pub fn lane_of(&self, shard: ShardId) -> LaneId {
        // Two servers lead one each of a pair of neighbours.
        let by_number = || LaneId((shard.0 / 2 % u32::from(self.count.get())) as u8);
        let dealt = self.dealt.get(&shard).copied().filter(|lane| lane.0 < self.count.get());
        dealt.unwrap_or_else(by_number)
    }

    /// What a caller who goes by this table says in its hello.
    pub fn route_to(&self, lane: LaneId) -> Route {
        let start = self.count() as u64 - 1;
        let add = |digest: u64, (shard, lane): (&ShardId, &LaneId)| {
            mix(mix(digest) ^ u64::from(shard.0) << 8 ^ u64::from(lane.0))
        };
        Route { table: self.dealt.iter().fold(start, add), lane }
    }

    /// The lane that a hello is for. `None` if the caller goes by another table, and must be told
    /// this one.
    pub fn admit(&self, route: Route) -> Option<LaneId> {
        (route.lane.0 < self.count.get() && route == self.route_to(route.lane))
            .then_some(route.lane)
    }
}

/// Cuts each partner's shards into its share of about so many `runs`, and numbers those.
fn runs_of(me: ServerId, entries: &[&ShardEntry], runs: usize) -> Vec<(ShardId, usize)> {
    let (mut numbered, mut first) = (Vec::new(), 0);
    for shared in entries.chunk_by(|one, next| one.partner_of(me) == next.partner_of(me)) {
        let share = (shared.len() * runs + entries.len() / 2) / entries.len();
        let share = share.clamp(1, shared.len());
        let run_of =
            |(at, it): (usize, &&ShardEntry)| (it.shard, first + at * share / shared.len());
        numbered.extend(shared.iter().enumerate().map(run_of));
        first += share;
    }
    numbered
}

/// The lane that a caller wants. The default is the only lane of a server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// A digest of the table that it goes by.
    table: u64,
    /// The lane.
    pub lane: LaneId,
}

impl Route {
    /// No server admits it, so each answers with its table.
    pub const NOWHERE: Self = Self { table: 0, lane: LaneId(u8::MAX) };
}

/// The tables of the servers that have told theirs.
#[derive(Clone, Default)]
pub struct KnownLanes(BTreeMap<ServerId, LaneTable>);

impl KnownLanes {
    /// A server's table, as far as is known.
    pub fn of(&self, server: ServerId) -> &LaneTable {
        static ASSUMED: LaneTable = LaneTable::ONE;
        self.0.get(&server).unwrap_or(&ASSUMED)
    }

    /// Where `server` takes the messages about `shard`.
    pub fn locate(&self, server: ServerId, shard: ShardId) -> ServerLane {
        ServerLane { server, lane: self.of(server).lane_of(shard) }
    }

    /// What to say in a hello to `to`.
    pub fn route_to(&self, to: ServerLane) -> Route {
        self.of(to.server).route_to(to.lane)
    }

    /// Whether `server` has ever told its table.
    pub fn has_told(&self, server: ServerId) -> bool {
        self.0.contains_key(&server)
    }

    /// Replaces a server's table.
    pub fn learn(&mut self, server: ServerId, table: LaneTable) {
        self.0.insert(server, table);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::framed;

    const ME: ServerId = ServerId(0);

    /// Pairs of shards, of which `ME` leads the first.
    fn pairs(partners: impl Iterator<Item = u32>) -> Vec<ShardEntry> {
        let homes = partners.map(ServerId).flat_map(|partner| [[ME, partner], [partner, ME]]);
        (0..).zip(homes).map(|(shard, home)| ShardEntry::unformed(ShardId(shard), home)).collect()
    }

    #[test]
    fn led_and_mirrored_shards_are_each_spread_evenly() {
        let entries = pairs([5, 1, 5, 2, 9, 1, 1, 3].into_iter());
        for count in 1..=MAX_LANES {
            let table = LaneTable::deal(ME, &entries, count);
            let most = |entries: &mut dyn Iterator<Item = &ShardEntry>| {
                let lanes = Vec::from_iter(entries.map(|entry| table.lane_of(entry.shard)));
                table.lanes().map(|lane| lanes.iter().filter(|&&it| it == lane).count()).max()
            };
            assert_eq!(most(&mut entries.iter().step_by(2)), Some(8usize.div_ceil(count)));
            assert_eq!(most(&mut entries.iter().skip(1).step_by(2)), Some(8usize.div_ceil(count)));
            assert!(count < 16 || most(&mut entries.iter()) == Some(1));
        }
    }

    #[test]
    fn a_table_admits_only_callers_who_go_by_it() {
        let deal = |partners, count| LaneTable::deal(ME, &pairs(1..=partners), count);
        let tables = [LaneTable::ONE, deal(0, 2), deal(0, 3), deal(4, 2), deal(4, 3), deal(5, 3)];
        for (known, actual) in tables.iter().flat_map(|one| tables.iter().map(move |it| (one, it)))
        {
            let admitted = actual.admit(known.route_to(LaneId(0)));
            assert_eq!(admitted, (known == actual).then_some(LaneId(0)));
            assert_eq!(actual.admit(known.route_to(LaneId(3))), None);
        }
        assert_eq!(deal(8, 1).admit(Route::default()), Some(LaneId(0)));
    }

    #[test]
    fn a_server_with_thousands_of_shards_has_a_short_table_and_a_lane_for_each() {
        let entries = pairs(1..3000);
        let table = LaneTable::deal(ME, &entries, 7);
        assert!(framed(&table).len() < 2048);
        for lane in table.lanes() {
            let led = entries.iter().step_by(2).filter(|it| table.lane_of(it.shard) == lane);
            assert!(led.count().abs_diff(3000 / 7) <= 2);
        }
    }
}
