//! How many requests a node may have open at a server's lane, for one volume and each way.

use serde::{Deserialize, Serialize};

use crate::VolumeId;
use crate::session::Action;

/// The way that a request's block travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Direction {
    /// To the node.
    In,
    /// From the node.
    Out,
}

impl Direction {
    /// Both.
    pub const ALL: [Self; 2] = [Self::In, Self::Out];

    /// `None` for a request that moves no block, and so needs no credit.
    pub fn of_action(action: &Action<'_>) -> Option<Self> {
        match action {
            Action::Read | Action::Scan | Action::Fetch { .. } | Action::ReadAt(_) => {
                Some(Self::In)
            }
            Action::Write(write) => write.content.map(|_| Self::Out),
            _ => None,
        }
    }

    /// What a flow has until it is told otherwise. A read brings no bytes, and may be a RAM hit.
    pub const fn standing_credit(self) -> u16 {
        match self {
            Self::In => u16::MAX,
            Self::Out => 32,
        }
    }
}

/// One volume's reads, or its writes, on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FlowId {
    /// The volume.
    pub volume: VolumeId,
    /// Which of the two.
    pub direction: Direction,
}

/// What a flow may send from now on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Credit {
    /// It may keep so many requests open.
    Open(u16),
    /// It may send one more, and then waits. So more flows can share a disk than it has room for.
    Once,
}
