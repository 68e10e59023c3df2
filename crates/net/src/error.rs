//! Why a connection could not be made, or ended.

use std::io;

use onecopy_wire::frame::{FrameError, WIRE_VERSION};
use onecopy_wire::{ClusterId, ServerId};

/// Why a connection could not be made, or ended.
#[derive(Debug, thiserror::Error)]
pub enum NetError {
    /// The socket failed.
    #[error(transparent)]
    Io(#[from] io::Error),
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
    /// The other side closed an open link, for this reason.
    #[error("the other side closed the connection: {}", .0.escape_debug())]
    Dismissed(String),
    /// The dialler speaks another version.
    #[error(
        "the caller speaks wire version {0} and the server {WIRE_VERSION}; \
         run the same onecopy release on both"
    )]
    WrongVersion(u16),
    /// The dialler means another cluster.
    #[error(
        "the caller wants cluster {wanted} and the server belongs to {actual}; \
         use that cluster's file, or correct the address"
    )]
    WrongCluster {
        /// The dialler's cluster.
        wanted: ClusterId,
        /// The server's cluster.
        actual: ClusterId,
    },
    /// Another server of the cluster answered.
    #[error("server {actual} answers at the address of server {wanted}; check the cluster file")]
    WrongServer {
        /// The server dialled.
        wanted: ServerId,
        /// The server that answered.
        actual: ServerId,
    },
    /// The other side does not read what it is sent.
    #[error("the other side has stopped reading, with {0} bytes waiting for it")]
    Stalled(usize),
}

impl NetError {
    /// Whether someone answered, but not as a matching onecopy process would. Unlike an outage,
    /// this needs an operator.
    pub fn is_mismatch(&self) -> bool {
        matches!(
            self,
            Self::Frame(_)
                | Self::Refused(_)
                | Self::WrongVersion(_)
                | Self::WrongCluster { .. }
                | Self::WrongServer { .. }
        )
    }
}

impl From<rustix::io::Errno> for NetError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
