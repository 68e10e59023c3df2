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
        }
    }

    /// Its process on `host`.
    pub fn party(&self, host: IpAddr) -> Party {
        match *self {
            Self::Server(id) => Party::Server(id),
            Self::Coordinator(id) => Party::Coordinator(id),
            Self::Admin(_) | Self::Node(..) => Party::Client(self.to_string(), host.to_canonical()),
        }
    }

    /// Whether it is a database node that may only read.
    pub fn is_read_only(&self) -> bool {
        matches!(self, Self::Node(_, access) if access.read_only)
    }

    /// Fails if it is a database node that may not use the volume of this name.
    pub fn check_volume(&self, name: &str) -> Result<(), AuthError> {
        match self {
            Self::Node(_, access) if !access.volumes.contains(name) => {
                Err(self.may_not(format!("using volume {name:?}; see `onecopy credential issue`")))
            }
            _ => Ok(()),
        }
    }

    /// Fails unless it may ask servers what they hold.
    pub fn check_inspector(&self) -> Result<(), AuthError> {
        match self {
            Self::Admin(_) => Ok(()),
            _ => Err(self.may_not("inspecting servers; use an administrator's")),
        }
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
}

impl Pass {
    #[cfg(feature = "authority")]
    pub(crate) fn new(cluster: ClusterId, holder: Holder, valid_for: Option<Duration>) -> Self {
        let expires = valid_for.map(|life| now().saturating_add(life).as_secs());
        Self { cluster, serial: Serial(onecopy_os::random::number()), holder, expires }
    }

    /// Reads a certificate, without checking who signed it.
    pub(crate) fn of(certificate: &[u8]) -> Option<Self> {
        let certificate = parse_certificate(certificate)?;
        let claims = certificate.get_extension_unique(&Oid::from(CLAIMS_OID).ok()?).ok()??;
        postcard::from_bytes(claims.value).ok()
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
