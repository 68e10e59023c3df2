//! The servers that have left a shard, and keep its blocks in case its holders cannot read theirs.

use serde::{Deserialize, Serialize};

use crate::ServerId;

/// A shard's former holders. While it lists any, no server frees what it has of the shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Former {
    /// Those that the holders ask for blocks, the likeliest to have them first.
    pub servers: [Option<ServerId>; 2],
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

    /// Adds a server that held the whole shard.
    pub fn push_front(&mut self, server: ServerId) {
        *self = Self::listing([server].into_iter().chain(self.iter()));
    }

    /// Adds a server that may hold some of it, if there is room.
    pub fn push_back(&mut self, server: ServerId) {
        *self = Self::listing(self.iter().chain([server]));
    }

    /// Takes out a server that holds the shard again.
    pub fn remove(&mut self, server: ServerId) {
        let rest = Self::listing(self.iter().filter(|&it| it != server));
        *self = Self { is_checked: self.is_checked && !rest.is_empty(), ..rest };
    }

    fn listing(mut servers: impl Iterator<Item = ServerId>) -> Self {
        Self { servers: std::array::from_fn(|_| servers.next()), is_checked: false }
    }
}
