//! A lane's links. Ticks pass them all by until one is due or has been changed.

use std::ops::{Deref, DerefMut};

use onecopy_wire::Time;
use onecopy_wire::lanes::ServerLane;
use rustc_hash::FxHashMap;

use super::links::Link;

#[derive(Default)]
pub(super) struct LinkTable {
    links: FxHashMap<ServerLane, Link>,
    calm_until: Time,
    /// How many are wanted, while all are calm.
    wanted: usize,
}

impl LinkTable {
    pub fn is_calm(&self, now: Time) -> bool {
        now < self.calm_until
    }

    /// Call it when no link is left to dial, or to tend.
    pub fn calm_down(&mut self) {
        let due = |link: &Link| match link {
            // It may be dropped at any tick.
            _ if link.shards.is_empty() => Time::ZERO,
            _ if link.is_wanted() => link.calm_until(),
            _ => Time::NEVER,
        };
        self.wanted = self.wanted();
        self.calm_until = self.links.values().map(due).min().unwrap_or(Time::NEVER);
    }

    pub fn wake(&mut self) {
        self.calm_until = Time::ZERO;
    }

    /// How many have ever been dialled.
    pub fn wanted(&self) -> usize {
        match self.calm_until {
            Time::ZERO => self.links.values().filter(|link| link.is_wanted()).count(),
            _ => self.wanted,
        }
    }
}

impl Deref for LinkTable {
    type Target = FxHashMap<ServerLane, Link>;

    fn deref(&self) -> &Self::Target {
        &self.links
    }
}

impl DerefMut for LinkTable {
    fn deref_mut(&mut self) -> &mut Self::Target {
        self.wake();
        &mut self.links
    }
}
