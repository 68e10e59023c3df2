//! The servers that have left a shard, and keep its blocks in case its holders cannot read theirs.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// How many servers an entry lists.
const LISTED: usize = 4;

/// A shard's former holders. While it lists any, no server frees what it has of the shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    /// Those that the holders ask for blocks, the last to leave first.
    pub servers: [Option<ServerId>; LISTED],
    /// One had to be left out, so any server may have blocks of the shard, and all are asked.
    pub has_overflowed: bool,
    /// The holders have since read all their blocks, and asked for those that they could not.
    pub is_checked: bool,
}

impl Former {
    /// The listed servers.
    pub fn iter(self) -> impl Iterator<Item = ServerId> {
        self.servers.into_iter().flatten()
    }

    /// Whether `server` is listed.
    pub fn contains(self, server: ServerId) -> bool {
        self.servers.contains(&Some(server))
    }

    /// Whether it lists nobody.
    pub fn is_empty(self) -> bool {
        self.iter().next().is_none()
    }

    /// Whether the holders have yet to read their blocks.
    pub fn awaits_check(self) -> bool {
        !self.is_empty() && !self.is_checked
    }

    /// Adds a server that may hold some of the shard. In a full list it takes the place of the last
    /// to leave, since a block that has been damaged through all those moves can only be on an earlier one.
    pub fn push_front(&mut self, server: ServerId) {
        self.remove(server);
        let is_full = self.iter().count() == LISTED;
        self.servers = listing([server].into_iter().chain(self.iter().skip(is_full.into())));
        self.has_overflowed |= is_full;
        self.is_checked = false;
    }

    /// Takes out a server that holds the shard again.
    pub fn remove(&mut self, server: ServerId) {
        self.servers = listing(self.iter().filter(|&it| it != server));
        self.is_checked &= !self.is_empty();
    }
}

fn listing(mut servers: impl Iterator<Item = ServerId>) -> [Option<ServerId>; LISTED] {
    std::array::from_fn(|_| servers.next())
}
