//! Accepts connections, and limits each kind so that none can crowd out a partner or the store.

use std::io::ErrorKind;
use std::net::TcpListener;
use std::os::fd::{AsFd, BorrowedFd};

use onecopy_net::Links;

use crate::network::Remote;

/// The most database nodes that a server is connected to.
pub const MAX_NODES: usize = 4096;
/// The most tools that a server is connected to.
pub const MAX_TOOLS: usize = 128;
/// The most connections that have yet to say hello. Each further one ends the oldest.
pub const MAX_STRANGERS: usize = 512;
/// The open files kept for the store, partners and coordinators.
const OWN_FILES: usize = 128;
/// The most connections accepted in one round.
const ACCEPTS_PER_ROUND: usize = 16;

/// A kind of caller has no place left.
#[derive(Debug, thiserror::Error)]
#[error("the server is at its limit of {limit} {kind}; close some of them")]
pub struct Full {
    limit: usize,
    kind: &'static str,
}

/// The listening socket.
pub struct Gate {
    listener: TcpListener,
    max_nodes: usize,
    /// Connections may be waiting to be accepted.
    pub knocked: bool,
    /// The last accept failed, and left its connection waiting.
    jammed: bool,
}

impl Gate {
    /// A gate for a process that may have `open_files` open.
    pub fn new(listener: TcpListener, open_files: u64) -> Self {
        let spare = (open_files as usize).saturating_sub(OWN_FILES + MAX_TOOLS + MAX_STRANGERS);
        let max_nodes = spare.clamp(1, MAX_NODES);
        if max_nodes < MAX_NODES {
            tracing::info!("the limit on open files leaves room for {max_nodes} database nodes");
        }
        Self { listener, max_nodes, knocked: false, jammed: false }
    }

    /// Accepts some of the waiting connections. After an error, the rest wait for a retry.
    pub fn accept(&mut self, links: &mut Links<Remote>) -> std::io::Result<()> {
        for _ in 0..ACCEPTS_PER_ROUND {
            match self.listener.accept() {
                Ok((socket, _)) => {
                    make_room_for_stranger(links);
                    links.accept(socket, Remote::Stranger);
                }
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    self.knocked = false;
                    self.jammed = error.kind() != ErrorKind::WouldBlock;
                    return if self.jammed { Err(error) } else { Ok(()) };
                }
            }
        }
        Ok(())
    }

    pub fn retry(&mut self) {
        self.knocked |= self.jammed;
    }

    pub fn room_for_node(&self, links: &Links<Remote>) -> Result<(), Full> {
        room(links, Remote::Node, Full { limit: self.max_nodes, kind: "database nodes" })
    }

    pub fn room_for_tool(&self, links: &Links<Remote>) -> Result<(), Full> {
        room(links, Remote::Tool, Full { limit: MAX_TOOLS, kind: "connections from tools" })
    }
}

fn room(links: &Links<Remote>, remote: Remote, full: Full) -> Result<(), Full> {
    if links.tagged(remote).count() < full.limit { Ok(()) } else { Err(full) }
}

/// A real caller says hello at once, so the oldest stranger is the least likely to be one.
fn make_room_for_stranger(links: &mut Links<Remote>) {
    let full = Full { limit: MAX_STRANGERS, kind: "connections that have not said hello" };
    if let Err(full) = room(links, Remote::Stranger, full)
        && let Some(oldest) = links.tagged(Remote::Stranger).min()
    {
        links.refuse(oldest, &full.to_string());
    }
}

impl AsFd for Gate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}
