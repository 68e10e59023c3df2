//! What a tool can ask of a volume that it rewrites.

use onecopy_wire::VolumeId;
use onecopy_wire::attachment::Attachment;
use onecopy_wire::map::Volumes;
use onecopy_wire::rewrite::Pairing;
use serde::{Deserialize, Serialize};

use super::PartialRound;

/// A tool's order. All but the last two are those of version 7, and are refused from version 8 on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RewriteEdit {
    /// Closes it for a rollback to this snapshot. It opens when that node detaches.
    RollBack(VolumeId),
    /// The same for a replica, and its last whole moment.
    Promote,
    /// Makes a replica of an unfinished import, or of a volume whose present state this snapshot
    /// has. Of a replica of the same source, it changes only the node.
    Follow(Box<Pairing>, Option<VolumeId>),
    /// Gives it this many blocks.
    Refit(u64),
    /// This snapshot of a replica is its last whole moment.
    Receive(Box<Pairing>, VolumeId),
    /// Closes it and attaches the tool's node, if it is still as the tool saw it. That attachment is
    /// the tool's token. Since version 8.
    Close(CloseFor, Seen),
    /// It is refused unless the volume still has this token. Since version 8.
    Step(Attachment, RewriteStep),
}

/// What a tool decided by. Whichever tool has the volume, or has rewritten it since, changes this.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    attachment: Option<Attachment>,
    rollbacks: u64,
}

impl Seen {
    /// What `volumes` shows of one.
    pub fn of(volumes: &Volumes, id: VolumeId) -> Self {
        Self { attachment: volumes.attachment(id), rollbacks: volumes.rollbacks(id) }
    }
}

/// Why a tool closes a volume, or takes a closed one over.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseFor {
    /// To hold one that is no replica. Until a step gives it a goal, it is whole.
    Holding,
    /// To end a replica's rounds and open it with its last whole moment, or to go on with that.
    Promotion,
    /// To send rounds to a replica of this source, or to an unfinished import that becomes one.
    Rounds(Box<Pairing>),
}

/// What the tool that has a closed volume does next.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RewriteStep {
    /// Makes this snapshot the goal of a rollback, and grows the volume to its size.
    Begin(VolumeId),
    /// Makes a replica of a whole volume.
    Turn {
        /// Its source, which must have been promoted later.
        pairing: Box<Pairing>,
        /// A snapshot of its present state.
        present: VolumeId,
        /// The source may lack some of that, so it gets a name under which it stays.
        has_diverged: bool,
    },
    /// Gives it at least this many blocks.
    Grow(u64),
    /// Ends a replica's round.
    Receive {
        /// What it now has in common with its source.
        pairing: Box<Pairing>,
        /// The snapshot that is its last whole moment from now on.
        moment: VolumeId,
        /// The source's size. The replica and that snapshot shrink to it.
        blocks: u64,
    },
    /// Ends a rollback or a promotion.
    Open {
        /// It shrinks to this size.
        blocks: u64,
        /// The goal may be doubtful, or gone.
        salvage: bool,
        /// Some block is lost, so a replica's moment gets a name under which it stays.
        keeps_goal: bool,
    },
    /// Opens a volume that is still whole.
    GiveUp,
    /// Notes how far a replica's round has got, so that the next need not begin again.
    Advance(Box<PartialRound>),
}
