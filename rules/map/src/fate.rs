//! Whether a proposal to go on without the mirror, or with a newcomer in its place, may yet commit.
//!
//! It can lie in a leader's log for a whole outage, or commit unheard. After one to part, the map lets
//! one disk lead alone, even an old one or a copy. So meanwhile the pair has no lease, and acknowledges
//! no write without a witness. After one to move, the newcomer may take over, so every lease and write
//! needs it. Only a new revision of the entry ends a proposal that has left, so these two leave only
//! for a leader that a majority has just confirmed.

use onecopy_wire::ServerId;
use onecopy_wire::map::Change;

/// What has become of a server's proposals of one mirror, or of none, at one revision of a shard's entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// None has left, and none will unless it is made again.
    Dropped,
    /// None has left, and one may at any moment.
    Held,
    /// One has left, and may commit.
    Sent,
}

/// Whether `change` gives a shard to one server.
pub fn leaves_one(change: Change) -> bool {
    named_mirror(change) == Some(None)
}

/// If `change` sets a shard's members, the mirror among them.
pub fn named_mirror(change: Change) -> Option<Option<ServerId>> {
    let Change::Members { mirror, .. } = change else { return None };
    Some(mirror.map(|it| it.server))
}
