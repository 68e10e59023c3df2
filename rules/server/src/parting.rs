//! Whether a proposal to go on without the partner may yet commit.
//!
//! It can lie in a leader's log for a whole outage, or commit unheard. The map then lets one disk
//! lead alone, even an old one or a copy. So meanwhile the pair has no lease, and acknowledges no
//! write without a witness. Only a new revision of the entry ends a proposal that has left.

use std::time::Duration;

use onecopy_wire::Time;

/// A proposal that has not left by then never will.
const HELD: Duration = Duration::from_secs(1);

/// The proposals at one revision of the entry.
#[derive(Clone, Copy)]
pub(crate) struct Parting {
    first: Time,
    last: Time,
}

impl Parting {
    pub fn after(earlier: Option<Self>, now: Time) -> Self {
        Self { first: earlier.map_or(now, |it| it.first), last: now }
    }

    /// `leader_due` is later than the leader was last heard, and no proposal leaves without that.
    pub fn may_have_left(self, leader_due: Time) -> bool {
        leader_due >= self.first
    }

    pub fn has_lapsed(self, now: Time, leader_due: Time) -> bool {
        now - self.last > HELD && !self.may_have_left(leader_due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn it_lapses_only_if_it_never_left() {
        let parting = Parting::after(Some(Parting::after(None, at(10))), at(20));
        assert!(!parting.has_lapsed(at(20), at(9)));
        assert!(parting.has_lapsed(at(22), at(9)));
        assert!(!parting.has_lapsed(at(99), at(11)));
    }
}
