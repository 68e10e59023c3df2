//! A volume's exclusive attachment, and how its node keeps it with the servers.

use serde::{Deserialize, Serialize};

use crate::version::Since;
use crate::{NodeId, ShardId, Term, Time, VolumeId};

/// The one node that may read and write a volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attachment {
    /// The node. It attaches once in its life.
    pub node: NodeId,
    /// The revision of the volumes that made it, so a later attachment has a higher one.
    pub generation: u64,
}

/// From a node that has a volume's attachment, or wants it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attend {
    /// The volume.
    pub volume: VolumeId,
    /// When the node asked, which is when a lease starts.
    pub asked: Time,
    /// The shards that have yet to shut all other nodes out.
    pub uncleared: Vec<ShardId>,
    /// The shards of which it would clear offered blocks: none until the attachment has started.
    /// An older node does not say, and takes them wherever it has a session.
    pub takes_offers: Since<6, Option<Vec<ShardId>>>,
    /// It wants no attachment, and only says that it serves the volume beside others that do.
    pub shares: Since<8, bool>,
}

/// Answers [`Attend`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attended {
    /// Echoed.
    pub asked: Time,
    /// The revision of the volumes that the server knows.
    pub revision: u64,
    /// The volume's attachment at that revision.
    pub attachment: Option<Attachment>,
    /// Whether the server has lately heard from that attachment's node.
    pub is_alive: bool,
    /// The asker may trust its buffers for one lease.
    pub is_renewed: bool,
    /// The shards in which no other node holds, reads or writes a block of the volume, or ever will.
    pub cleared: Vec<(ShardId, Term)>,
    /// Whether some node has lately said that it [shares](Attend::shares) the volume.
    pub is_shared: Since<8, bool>,
}

impl Attended {
    /// The revision of an answer that cannot tell yet whether the holder is alive. It is older than
    /// any volume, so the asker repeats its question.
    pub const UNSURE: u64 = 0;
}
