//! Limits each kind of connection, so that none can crowd out a partner or the store. Within a
//! kind, no credential can crowd out another.

use onecopy_net::{LinkId, Links};

use crate::network::Remote;

/// The most connections from database nodes that a lane has.
const MAX_NODES: usize = 4096;
/// A server does not start with so many lanes that each has fewer.
const LEAST_NODES: usize = 32;
/// The most tools that a server is connected to.
pub const MAX_TOOLS: usize = 128;
/// The most tools with a node's credential. They are counted apart, to keep no administrator out.
pub const MAX_LISTERS: usize = 64;
/// The most connections that have yet to say hello. Each further one displaces another.
pub const MAX_STRANGERS: usize = 512;
/// The most tunnels that a server relays. Each takes two files, and 64 KiB.
const MAX_TUNNELS: usize = 2048;
/// The open files kept for each lane's part of the store, its partners and the coordinators.
const OWN_FILES: usize = 128;

/// Why the connection that [`Places::find`] names must go.
pub const DISPLACED: &str = "the server has no place left, and this credential has the most";

/// A kind of caller has no place left.
#[derive(Debug, thiserror::Error)]
#[error("the server is at its limit of {limit} {kind}; close some of them")]
pub struct Full {
    limit: usize,
    kind: &'static str,
}

impl Full {
    pub const OF_STRANGERS: Self =
        Self { limit: MAX_STRANGERS, kind: "connections that have not said hello" };

    pub fn of_tunnels(limit: usize) -> Self {
        Self { limit, kind: "connections that it relays" }
    }
}

/// Every node dials every lane, so each lane gets an equal part of the process's open files.
pub struct Places {
    nodes: usize,
    held_hellos: usize,
    pub tunnels: usize,
}

impl Places {
    /// The most lanes that would each have room for hundreds of nodes.
    pub fn ample_lanes(open_files: u64) -> usize {
        open_files as usize / (8 * OWN_FILES)
    }

    /// Whether each of so many lanes would have room for some dozen.
    pub fn has_room_for(open_files: u64, lanes: usize) -> bool {
        spare_files(open_files, lanes) / lanes >= LEAST_NODES
    }

    /// For a process that may have `open_files` open, and has memory for `most_nodes` in each lane.
    pub fn new(open_files: u64, lanes: usize, most_nodes: usize) -> Self {
        let spare = spare_files(open_files, lanes);
        let connections = spare.saturating_sub(LEAST_NODES * lanes);
        let tunnels = (connections.min(most_nodes.saturating_mul(lanes)) / 16).min(MAX_TUNNELS);
        let nodes = ((spare - 2 * tunnels) / lanes).clamp(1, MAX_NODES).min(most_nodes);
        if nodes < MAX_NODES {
            let limit = if nodes == most_nodes { "memory" } else { "open files" };
            tracing::info!("the limit on {limit} leaves room for {nodes} database nodes");
        }
        Self { nodes, held_hellos: MAX_STRANGERS.div_ceil(lanes), tunnels }
    }

    /// Finds a place of this kind for `link`, which may be that of another that must then go. A
    /// stranger here is a node whose hello a lane holds.
    pub fn find(
        &self,
        link: LinkId,
        remote: Remote,
        links: &Links<Remote>,
    ) -> Result<Option<LinkId>, Full> {
        let (limit, kind) = match remote {
            Remote::Node => (self.nodes, "database nodes"),
            Remote::Tool => (MAX_TOOLS, "connections from tools"),
            Remote::Lister => (MAX_LISTERS, "connections that list a node's volumes"),
            Remote::Stranger => (self.held_hellos, "nodes that are connected already"),
            Remote::Partner(_) => return Ok(None),
        };
        if links.tagged(remote).filter(|&other| other != link).count() < limit {
            return Ok(None);
        }
        links.gives_way(link, remote).map(Some).ok_or(Full { limit, kind })
    }
}

fn spare_files(open_files: u64, lanes: usize) -> usize {
    let reserved = OWN_FILES * lanes + MAX_TOOLS + MAX_LISTERS + MAX_STRANGERS;
    (open_files as usize).saturating_sub(reserved)
}
