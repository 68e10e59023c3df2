//! What a certificate says about its holder.

use std::collections::BTreeSet;
use std::fmt;
use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use aws_lc_rs::digest::{Context, SHA256};
use onecopy_wire::version::Party;
use onecopy_wire::{ClusterId, NodeId, Serial, ServerId};
use serde::{Deserialize, Serialize};
use x509_parser::certificate::{X509Certificate, X509CertificateParser};
use x509_parser::nom::Parser;
use x509_parser::oid_registry::Oid;

use crate::AuthError;
use crate::root::Root;

/// The certificate extension that holds the claims. The arc 2.25 needs no registration.
pub(crate) const CLAIMS_OID: &[u64] = &[2, 25, 0x6f6e_6563_6f70_7931];

/// Leaves the extensions as bytes. Their parsers' table is made on first use, under a lock that a
/// fork could leave held.
pub(crate) fn parse_certificate(der: &[u8]) -> Option<X509Certificate<'_>> {
    let mut parser = X509CertificateParser::new().with_deep_parse_extensions(false);
    Some(parser.parse(der).ok()?.1)
}

/// Whom a credential was issued to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Holder {
    /// One storage server.
    Server(ServerId),
    /// One coordinator.
    Coordinator(u32),
    /// The administrator of this name, who may also be a database node on any volume.
    Admin(String),
    /// The database nodes of this name.
    Node(String, Access),
    /// The operator of this name, who runs the cluster and reads no block. Since version 7.
    Operator(String),
    /// The watcher of this name, who changes nothing and reads no block. Since version 7.
    Watcher(String),
}

/// What a person or a tool may do. Each includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Right {
    /// To see states and counts.
    Watch,
    /// To change the cluster and its volumes, in ways that show no block to anybody.
    Operate,
    /// Also to read and write blocks, and to decide who else may.
    Administer,
}

/// What a database node may do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Access {
    /// The names of the volumes that it may use.
    pub volumes: BTreeSet<String>,
    /// It may not change them.
    pub read_only: bool,
}

impl Access {
    /// The most volumes that a credential names. So many fit a handshake.
    pub const MAX_VOLUMES: usize = 256;

    /// Whether it may change the volume of this name.
    pub fn may_write(&self, volume: &str) -> bool {
        !self.read_only && self.volumes.contains(volume)
    }
}

impl Holder {
    /// The administrator that a new cluster has.
    pub fn first_admin() -> Self {
        Self::Admin("admin".into())
    }

    /// The usual name of its credential's file.
    pub fn file_name(&self) -> String {
        match self {
            Self::Server(id) => format!("server-{id}.pem"),
            Self::Coordinator(id) => format!("coordinator-{id}.pem"),
            Self::Admin(_) if *self == Self::first_admin() => "admin.pem".into(),
            Self::Admin(name) => format!("admin-{name}.pem"),
            Self::Node(name, _) => format!("node-{name}.pem"),
            Self::Operator(name) => format!("operator-{name}.pem"),
            Self::Watcher(name) => format!("watcher-{name}.pem"),
        }
    }

    /// Its kind in one word, and its name or its id.
    pub fn role_and_name(&self) -> (&'static str, String) {
        match self {
            Self::Server(id) => ("server", id.to_string()),
            Self::Coordinator(id) => ("coordinator", id.to_string()),
            Self::Admin(name) => ("admin", name.clone()),
            Self::Node(name, _) => ("node", name.clone()),
            Self::Operator(name) => ("operator", name.clone()),
            Self::Watcher(name) => ("watcher", name.clone()),
        }
    }

    /// Whether it is a server or a coordinator.
    pub fn is_member(&self) -> bool {
        matches!(self, Self::Server(_) | Self::Coordinator(_))
    }

    /// Whether it must be kept from holding others up.
    pub fn is_limited(&self) -> bool {
        matches!(self, Self::Node(..) | Self::Watcher(_))
    }

    /// The most that it may do as a tool.
    pub fn right(&self) -> Option<Right> {
        match self {
            Self::Admin(_) => Some(Right::Administer),
            Self::Operator(_) => Some(Right::Operate),
            Self::Watcher(_) => Some(Right::Watch),
            Self::Server(_) | Self::Coordinator(_) | Self::Node(..) => None,
        }
    }

    /// Its process on `host`.
    pub fn party(&self, host: IpAddr) -> Party {
        match *self {
            Self::Server(id) => Party::Server(id),
            Self::Coordinator(id) => Party::Coordinator(id),
            _ => Party::Client(self.to_string(), host.to_canonical()),
        }
    }

    /// Whether it is a database node that may only read.
    pub fn is_read_only(&self) -> bool {
        matches!(self, Self::Node(_, access) if access.read_only)
    }

    /// Fails unless it may read the volume of this name.
    pub fn check_volume(&self, name: &str) -> Result<(), AuthError> {
        match self {
            Self::Admin(_) => Ok(()),
            Self::Node(_, access) if access.volumes.contains(name) => Ok(()),
            _ => {
                Err(self.may_not(format!("using volume {name:?}; see `onecopy credential issue`")))
            }
        }
    }

    /// Fails unless it may ask servers how they are.
    pub fn check_inspector(&self) -> Result<(), AuthError> {
        self.check_right(Right::Watch, "inspecting servers")
    }

    /// Fails unless it has the right that `what` needs.
    pub fn check_right(&self, needed: Right, what: impl fmt::Display) -> Result<(), AuthError> {
        let others = match needed {
            _ if self.right() >= Some(needed) => return Ok(()),
            Right::Watch => ", an operator's or a watcher's",
            Right::Operate => " or an operator's",
            Right::Administer => "",
        };
        Err(self.may_not(format!("{what}; use an administrator's{others}")))
    }

    /// The error for something that its credential does not allow.
    pub fn may_not(&self, what: impl Into<String>) -> AuthError {
        AuthError::Forbidden { holder: self.clone(), what: what.into() }
    }

    /// The id of a node that says hello with `seed`. A limited node's id depends on its name, so it
    /// cannot take the place of a node with another name.
    pub fn node_id(&self, seed: NodeId) -> NodeId {
        let Self::Node(name, _) = self else { return seed };
        let mut hash = Context::new(&SHA256);
        hash.update(&seed.0.to_le_bytes());
        hash.update(name.as_bytes());
        NodeId(u64::from_le_bytes(*hash.finish().as_ref().first_chunk().expect("it has 32 bytes")))
    }
}

impl fmt::Display for Holder {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(f, "server {id}"),
            Self::Coordinator(id) => write!(f, "coordinator {id}"),
            Self::Admin(name) => write!(f, "administrator {name:?}"),
            Self::Node(name, _) => write!(f, "database node {name:?}"),
            Self::Operator(name) => write!(f, "operator {name:?}"),
            Self::Watcher(name) => write!(f, "watcher {name:?}"),
        }
    }
}

/// The public part of a credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// The cluster whose authority issued it.
    pub cluster: ClusterId,
    /// What it is revoked by.
    pub serial: Serial,
    /// Who has it.
    pub holder: Holder,
    /// When it ends, in Unix seconds.
    expires: Option<u64>,
    /// Who signed it, if it was shown in a handshake or a proof.
    #[serde(skip)]
    pub(crate) root: Option<Root>,
}

impl Pass {
    #[cfg(feature = "authority")]
    pub(crate) fn new(cluster: ClusterId, holder: Holder, valid_for: Option<Duration>) -> Self {
        let expires = valid_for.map(|life| now().saturating_add(life).as_secs());
        Self { cluster, serial: Serial(onecopy_os::random::number()), holder, expires, root: None }
    }

    /// The same rights until the same time, under a new serial.
    #[cfg(feature = "authority")]
    pub(crate) fn renewed(&self) -> Self {
        Self { expires: self.expires, ..Self::new(self.cluster, self.holder.clone(), None) }
    }

    /// Reads a certificate, without checking who signed it.
    pub(crate) fn of(certificate: &[u8]) -> Option<Self> {
        let certificate = parse_certificate(certificate)?;
        let claims = certificate.get_extension_unique(&Oid::from(CLAIMS_OID).ok()?).ok()??;
        postcard::from_bytes(claims.value).ok()
    }

    /// Its serial and its authority's. Revoking either ends it.
    pub fn serials(&self) -> [Serial; 2] {
        [self.serial, self.root.map_or(self.serial, Root::serial)]
    }

    /// Whether these revocations end it.
    pub fn is_among(&self, revoked: &BTreeSet<Serial>) -> bool {
        self.serials().iter().any(|it| revoked.contains(it))
    }

    /// When it ends, if ever.
    pub fn expires(&self) -> Option<SystemTime> {
        SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(self.expires?))
    }

    /// Whether it has ended.
    pub fn has_expired(&self) -> bool {
        self.expires.is_some_and(|expires| now().as_secs() > expires)
    }
}

/// Read at each use, so that a wall clock that was wrong does no harm once it is set right.
fn now() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

#[cfg(test)]
mod wall_clock;
