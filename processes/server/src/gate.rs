//! Accepts connections, and limits each kind so that none can crowd out a partner or the store.
//! Within a kind, no credential can crowd out another.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};

use onecopy_net::{LinkId, Links, Strangers};

use crate::network::Remote;

/// The most database nodes that a server is connected to.
const MAX_NODES: usize = 4096;
/// The most tools that a server is connected to.
pub const MAX_TOOLS: usize = 128;
/// The most tools with a node's credential. They are counted apart, to keep no administrator out.
pub const MAX_LISTERS: usize = 64;
/// The most connections that have yet to say hello. Each further one displaces another.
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
    strangers: Strangers<LinkId>,
    origins: BTreeMap<LinkId, SocketAddr>,
    /// Connections may be waiting to be accepted.
    pub knocked: bool,
    /// The last accept failed, and left its connection waiting.
    jammed: bool,
}

impl Gate {
    /// A gate for a process that may have `open_files` open.
    pub fn new(listener: TcpListener, open_files: u64) -> Self {
        let reserved = OWN_FILES + MAX_TOOLS + MAX_LISTERS + MAX_STRANGERS;
        let spare = (open_files as usize).saturating_sub(reserved);
        let max_nodes = spare.clamp(1, MAX_NODES);
        if max_nodes < MAX_NODES {
            tracing::info!("the limit on open files leaves room for {max_nodes} database nodes");
        }
        let (strangers, origins) = Default::default();
        Self { listener, max_nodes, strangers, origins, knocked: false, jammed: false }
    }

    /// Accepts some of the waiting connections. After an error, the rest wait for a retry.
    pub fn accept(&mut self, links: &mut Links<Remote>) -> std::io::Result<()> {
        for _ in 0..ACCEPTS_PER_ROUND {
            match self.listener.accept() {
                Ok((socket, origin)) => self.let_in(socket, origin, links),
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

    /// Finds a place of this kind for `link`, which may be that of another that must then go.
    pub fn room_for(
        &self,
        link: LinkId,
        remote: Remote,
        links: &Links<Remote>,
    ) -> Result<Option<LinkId>, Full> {
        let (limit, kind) = match remote {
            Remote::Node => (self.max_nodes, "database nodes"),
            Remote::Tool => (MAX_TOOLS, "connections from tools"),
            Remote::Lister => (MAX_LISTERS, "connections that list a node's volumes"),
            Remote::Stranger | Remote::Partner(_) => return Ok(None),
        };
        if links.tagged(remote).count() < limit {
            return Ok(None);
        }
        links.gives_way(link, remote).map(Some).ok_or(Full { limit, kind })
    }

    /// Where a link came from, if it is one of the latest. Its socket may be gone by now.
    pub fn origin(&self, link: LinkId) -> Option<SocketAddr> {
        self.origins.get(&link).copied()
    }

    fn let_in(&mut self, socket: TcpStream, origin: SocketAddr, links: &mut Links<Remote>) {
        let is_waiting = |&link: &LinkId| links.tag(link) == Some(Remote::Stranger);
        if let Some(displaced) = self.strangers.displace(MAX_STRANGERS, is_waiting) {
            let full = Full { limit: MAX_STRANGERS, kind: "connections that have not said hello" };
            links.refuse(displaced, &full.to_string());
        }
        let link = links.accept(socket, Remote::Stranger);
        self.strangers.push(origin.ip(), link);
        self.origins.insert(link, origin);
        if self.origins.len() > MAX_STRANGERS {
            self.origins.pop_first();
        }
    }
}

impl AsFd for Gate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.listener.as_fd()
    }
}
