//! Whether a proposal to go on without the partner may yet commit.
//!
//! It can lie in a leader's log for a whole outage, and then leave one disk alone with the floor from
//! before. So meanwhile the pair acknowledges no write without a witness.

use std::time::Duration;

use onecopy_wire::{Time, Version};

/// A proposal that has not left by then never will.
const HELD: Duration = Duration::from_secs(1);
/// After this, a floor's report no longer overtakes it on its way.
const UNDER_WAY: Duration = Duration::from_secs(5);

/// The proposals at one revision of the entry.
#[derive(Clone, Copy)]
pub(crate) struct Parting {
    first: Time,
    last: Time,
    /// A floor past this has committed behind them, so they were lost or refused.
    overtaken_by: Option<Version>,
}

impl Parting {
    pub fn after(earlier: Option<Self>, now: Time) -> Self {
        Self { first: earlier.map_or(now, |it| it.first), last: now, overtaken_by: None }
    }

    /// `leader_due` is later than the leader was last heard, and no proposal leaves without that.
    pub fn has_ended(
        &mut self,
        now: Time,
        leader_due: Time,
        [floor, position]: [Version; 2],
    ) -> bool {
        let waited = now - self.last;
        waited > HELD && leader_due < self.first
            || waited > UNDER_WAY && floor > *self.overtaken_by.get_or_insert(position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn it_ends_only_if_it_never_left_or_a_later_write_is_witnessed() {
        let versions = |floor, position| [floor, position].map(Version);
        let mut parting = Parting::after(Some(Parting::after(None, at(10))), at(20));
        assert!(!parting.has_ended(at(20), at(9), versions(1, 1)));
        assert!(parting.has_ended(at(22), at(9), versions(1, 1)));
        assert!(!parting.has_ended(at(22), at(11), versions(2, 3)));
        assert!(!parting.has_ended(at(99), at(11), versions(4, 4)));
        assert!(parting.has_ended(at(100), at(100), versions(5, 5)));
    }
}
