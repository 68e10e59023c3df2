//! Which of two live processes is a server, when a copy of its directory or machine runs too.
//!
//! The leading coordinator lets one process of each server follow the map and propose. When a
//! second one asks, the first is challenged. If it answers, one of the two must exit.

use std::time::Duration;

use onecopy_wire::Member;
use onecopy_wire::map::ClusterMap;
use serde::{Deserialize, Serialize};

use onecopy_protocol::timing::SUSPECT;

/// How long a challenged process has to answer. A dead one's connection is usually reset sooner.
pub const CHALLENGE_PATIENCE: Duration = SUSPECT;

/// Who has reached a process at the address that they know its server by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    /// Nobody.
    #[default]
    Nobody,
    /// Only partners or tools.
    Others,
    /// A database node, so it may hold writes that no other disk has.
    Nodes,
}

/// A server's process, as it presents itself to the leading coordinator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// A machine that was cloned with its memory has the same one.
    pub member: Member,
    /// Its address in its own cluster file.
    pub address: String,
    /// How far the map's history had got when it started. `None` until it has the map.
    pub since: Option<u64>,
    /// Who has dialled it since.
    pub reach: Reach,
}

impl Run {
    /// A process that has no map yet.
    pub fn starting(member: Member, address: String) -> Self {
        Self { member, address, since: None, reach: Reach::Nobody }
    }

    /// Whether it takes the place of `holder`, which is alive.
    pub fn displaces(&self, holder: &Self, map: &ClusterMap) -> bool {
        let address = map.servers.by_id.get(&self.member.server).map_or("", |info| &info.address);
        let start = |run: &Self| run.since.unwrap_or(u64::MAX);
        if self.member == holder.member {
            false
        } else if self.has_last_copy(map) != holder.has_last_copy(map) {
            self.has_last_copy(map)
        } else if start(self) < start(holder) {
            !holder.succeeds(self, address)
        } else {
            self.succeeds(holder, address)
        }
    }

    fn has_last_copy(&self, map: &ClusterMap) -> bool {
        map.shards.iter().any(|entry| entry.in_sync().eq([self.member]))
    }

    /// The earlier process stays, unless nodes have moved on from it or nobody can find it.
    fn succeeds(&self, earlier: &Self, address: &str) -> bool {
        let is_astray = match earlier.reach {
            Reach::Nobody => true,
            Reach::Others => earlier.address != address,
            Reach::Nodes => false,
        };
        self.reach == Reach::Nodes || is_astray && self.address == address
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::map::{ServerInfo, ShardEntry};
    use onecopy_wire::{Incarnation, ServerId, ShardId};

    use super::Reach::{Nobody, Nodes, Others};
    use super::*;

    fn run(address: &str, since: Option<u64>, reach: Reach) -> Run {
        let incarnation = Incarnation(since.unwrap_or(0));
        let member = Member { server: ServerId(0), incarnation };
        Run { member, address: address.into(), since, reach }
    }

    fn map(primary: Option<Member>) -> ClusterMap {
        let mut map = ClusterMap::default();
        map.shards
            .push(ShardEntry { primary, ..ShardEntry::unformed(ShardId(0), [0, 1].map(ServerId)) });
        map.servers
            .by_id
            .insert(ServerId(0), ServerInfo { address: "home".into(), ..ServerInfo::default() });
        map
    }

    #[test]
    fn the_one_that_is_alone_on_a_shard_stays() {
        let (original, copy) = (run("home", Some(1), Nodes), run("away", Some(2), Nobody));
        let map = map(Some(copy.member));
        assert!(copy.displaces(&original, &map) && !original.displaces(&copy, &map));
    }

    #[test]
    fn the_same_one_stays_whichever_asks() {
        let winners_and_losers = [
            // A copy starts beside the original.
            (run("home", Some(1), Nodes), run("home", None, Nobody)),
            (run("home", Some(1), Others), run("home", None, Nobody)),
            (run("home", Some(1), Nobody), run("away", None, Nobody)),
            // The original starts beside a copy that nobody can use.
            (run("home", None, Nobody), run("away", Some(1), Others)),
            (run("home", None, Nobody), run("home", Some(1), Nobody)),
            // The original wakes, and the nodes have or have not moved on.
            (run("home", Some(1), Nodes), run("away", Some(2), Others)),
            (run("away", Some(2), Nodes), run("home", Some(1), Nodes)),
            // The old host of a server that has moved is started again.
            (run("away", Some(1), Nodes), run("home", None, Nobody)),
        ];
        for (winner, loser) in winners_and_losers {
            assert!(winner.displaces(&loser, &map(None)), "{winner:?} against {loser:?}");
            assert!(!loser.displaces(&winner, &map(None)), "{loser:?} against {winner:?}");
        }
    }

    #[test]
    fn a_copy_of_the_memory_displaces_nobody() {
        let both = run("home", Some(1), Nodes);
        assert!(!both.displaces(&both, &map(None)));
    }
}
