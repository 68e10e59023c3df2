//! When a process that cannot reach the leader goes through a follower, and through which.

use std::collections::BTreeMap;
use std::time::Instant;

use onecopy_map_rules::link::KEEPALIVE;

#[derive(Debug, Default)]
pub(crate) struct Detours {
    /// Since when every dial of each coordinator has failed.
    missed: BTreeMap<u32, Instant>,
    /// For each leader, the last to say that it follows that one, and when.
    followers: BTreeMap<u32, (u32, Instant)>,
}

impl Detours {
    pub fn note_miss(&mut self, coordinator: u32, dialled: Instant) {
        self.missed.entry(coordinator).or_insert(dialled);
    }

    /// The next dial goes straight to it.
    pub fn forget_misses(&mut self, coordinator: u32) {
        self.missed.remove(&coordinator);
    }

    pub fn note_follower(&mut self, follower: u32, leader: u32, now: Instant) {
        self.followers.insert(leader, (follower, now));
    }

    /// A dead leader is followed for a moment yet, and no crowd may hold its successor's election up.
    pub fn way_to(&self, leader: u32) -> Option<u32> {
        let &(follower, told) = self.followers.get(&leader)?;
        (told >= *self.missed.get(&leader)? + KEEPALIVE).then_some(follower)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_leader_that_is_still_followed_well_after_a_miss_is_worth_a_detour() {
        let (mut detours, start) = (Detours::default(), Instant::now());
        detours.note_miss(0, start);
        detours.note_follower(1, 0, start + KEEPALIVE / 2);
        assert_eq!(detours.way_to(0), None);
        detours.note_miss(0, start + KEEPALIVE);
        detours.note_follower(2, 0, start + KEEPALIVE);
        assert_eq!([detours.way_to(0), detours.way_to(1)], [Some(2), None]);
        detours.forget_misses(0);
        assert_eq!(detours.way_to(0), None);
    }
}
