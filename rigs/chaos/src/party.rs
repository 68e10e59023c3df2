//! The processes and nodes of a run.

use std::fmt;

use onecopy_check::values;
use onecopy_cluster::Role;
use onecopy_wire::ServerId;

/// How many gateways carry the mixed load. One more has only the clients that hang up.
pub const GATEWAYS: u32 = 3;

/// Whatever has a cluster file of its own, and so can be cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Party {
    /// The storage server with this id.
    Server(u32),
    /// The coordinator with this id.
    Coordinator(u32),
    /// The process of the database node with this index.
    Node(usize),
    /// An NBD gateway.
    Gateway(u32),
    /// A node inside this process.
    Library,
    /// Another, behind a slow network.
    Far,
    /// Writers that are killed, hang up or give up. Their own calls may fail.
    Doomed,
    /// Those that take over from them.
    Heir,
}

impl Party {
    /// The nodes of the mixed load.
    pub(crate) fn mixed_nodes() -> impl Iterator<Item = Self> {
        (0..=GATEWAYS).map(Self::Gateway).chain([
            Self::Library,
            Self::Far,
            Self::Doomed,
            Self::Heir,
        ])
    }

    /// `None` for a node of any kind.
    pub(crate) fn role(self) -> Option<Role> {
        match self {
            Self::Server(id) => Some(Role::Server(ServerId(id))),
            Self::Coordinator(id) => Some(Role::Coordinator(id)),
            _ => None,
        }
    }

    pub(crate) fn member(self) -> Role {
        self.role().expect("it is a server or a coordinator")
    }
}

impl From<Role> for Party {
    fn from(role: Role) -> Self {
        match role {
            Role::Server(id) => Self::Server(id.0),
            Role::Coordinator(id) => Self::Coordinator(id),
        }
    }
}

impl values::Node for Party {
    fn is_doomed(self) -> bool {
        self == Self::Doomed
    }
}

impl fmt::Display for Party {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(_) | Self::Coordinator(_) => self.member().fmt(f),
            Self::Node(index) => write!(f, "node {index}"),
            Self::Gateway(id) => write!(f, "gateway {id}"),
            Self::Library => f.write_str("near node"),
            Self::Far => f.write_str("far node"),
            Self::Doomed => f.write_str("doomed node"),
            Self::Heir => f.write_str("heir"),
        }
    }
}
