//! Whether a proposal to go on without the partner may yet commit.
//!
//! It can lie in a leader's log for a whole outage, or commit unheard. The map then lets one disk
//! lead alone, even an old one or a copy. So meanwhile the pair has no lease, and acknowledges no
//! write without a witness. Only a new revision of the entry ends a proposal that has left, so one
//! leaves only for a leader that a majority has just confirmed.

use onecopy_wire::map::Change;

/// What has become of a server's proposals to part, at one revision of a shard's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Parting {
    /// None has left, and none will unless it is made again.
    Dropped,
    /// None has left, and one may at any moment.
    Held,
    /// One has left, and may commit.
    Sent,
}

/// Whether `change` gives a shard to one server.
pub fn leaves_one(change: Change) -> bool {
    matches!(change, Change::Members { mirror: None, .. })
}
