//! Why a connection could not be made, or ended.

use std::io;

use onecopy_auth::{AuthError, CredentialError};
use onecopy_wire::ClusterId;
use onecopy_wire::frame::FrameError;
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::version::Mismatch;

/// Why a connection could not be made, or ended.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The socket failed.
    #[error(transparent)]
    Io(io::Error),
    /// We have no credential to dial with.
    #[error(transparent)]
    Credential(#[from] CredentialError),
    /// One side does not accept the other's credential.
    #[error(transparent)]
    Auth(#[from] AuthError),
    /// The host name gave no address.
    #[error("cannot resolve {address}: {cause}; check the cluster file")]
    Unresolved {
        /// The host and port.
        address: String,
        /// What the resolver said.
        cause: String,
    },
    /// The other side hung up.
    #[error("the other side closed the connection")]
    HungUp,
    /// The other side is silent.
    #[error("no answer in time")]
    TimedOut,
    /// The bytes received are no message.
    #[error(transparent)]
    Frame(#[from] FrameError),
    /// The server turned the dial down, for this reason.
    #[error("the server refused the connection: {0}")]
    Refused(String),
    /// Another process with this node's id is connected to the server.
    #[error("another process with this node's id is connected; was its machine cloned?")]
    Copy,
    /// The server has these lanes, and the dial went by others.
    #[error("the server has other lanes than the caller knew of; dial it again")]
    OtherLanes(LaneTable),
    /// The other side closed an open link, for this reason.
    #[error("the other side closed the connection: {}", .0.escape_debug())]
    Dismissed(String),
    /// One end is too old for the other, or for the cluster.
    #[error(transparent)]
    WrongVersion(#[from] Mismatch),
    /// The dialler means another cluster.
    #[error(
        "the caller wants cluster {wanted} and this process belongs to {actual}; \
         use that cluster's file, or correct the address"
    )]
    WrongCluster {
        /// The dialler's cluster.
        wanted: ClusterId,
        /// That of the process which was dialled.
        actual: ClusterId,
    },
    /// The dialler follows another map.
    #[error(
        "the caller and the server follow different starts of the coordinators; unless those have \
         just restarted, one of the two cannot reach them, or is from another copy of the cluster"
    )]
    OtherEpoch,
    /// The other side does not read what it is sent.
    #[error("the other side has stopped reading, with {0} bytes waiting for it")]
    Stalled(usize),
    /// A caller began a frame, and did not finish it.
    #[error("a frame was left unfinished for {:?}", crate::FRAME_PATIENCE)]
    UnfinishedFrame,
    /// A loop's callers have more than this many bytes unread or unfinished, and its credential's the most.
    #[error(
        "callers have over {} MiB unread or unfinished, and those with its credential the most; \
         find what is stalled, or revoke that credential",
        .0 >> 20
    )]
    OverBudget(usize),
}

impl NetError {
    /// Whether we ended the connection because the other side did not keep up.
    pub fn is_stall(&self) -> bool {
        matches!(self, Self::Stalled(_) | Self::UnfinishedFrame | Self::OverBudget(_))
    }

    /// Whether someone answered, but not as a matching onecopy process would. Unlike an outage,
    /// this needs an operator.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::Frame(_)
                | Self::Credential(_)
                | Self::Auth(_)
                | Self::Refused(_)
                | Self::WrongVersion(_)
                | Self::WrongCluster { .. }
                | Self::OtherEpoch
        )
    }
}

impl From<io::Error> for NetError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::TimedOut => Self::TimedOut,
            io::ErrorKind::UnexpectedEof => Self::HungUp,
            _ => error.downcast().map_or_else(Self::Io, Self::Auth),
        }
    }
}

impl From<rustix::io::Errno> for NetError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
