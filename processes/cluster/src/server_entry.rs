//! The cluster file's section for a storage server.

use onecopy_wire::ServerId;
use serde::{Deserialize, Serialize};

use crate::Address;
use crate::units::own_size_text;

/// A storage server's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerEntry {
    /// Its `--id`.
    pub id: ServerId,
    /// Where to dial it.
    pub address: Address,
    /// What it may fail together with, such as a rack. Without one, it fails alone.
    pub domain: Option<String>,
    /// Where it serves `/metrics`, `/livez` and `/readyz`, if it does.
    pub metrics: Option<Address>,
    /// Its lanes, in place of the file's setting.
    pub threads: Option<u32>,
    /// Its cache RAM in bytes, in place of the file's setting.
    #[serde(default, with = "own_size_text", skip_serializing_if = "Option::is_none")]
    pub ram: Option<u64>,
}

impl ServerEntry {
    /// One with nothing optional.
    pub fn new(id: ServerId, address: Address) -> Self {
        Self { id, address, domain: None, metrics: None, threads: None, ram: None }
    }

    /// Its section of a cluster file.
    pub fn to_toml(&self) -> String {
        format!("[[server]]\n{}", toml::to_string(self).expect("every field has a TOML form"))
    }

    /// Its domain as the map has it. "Rack1" and "rack1" taken as two would put both copies in one.
    pub fn plain_domain(&self) -> Option<String> {
        self.domain.as_ref().map(|domain| domain.trim().to_lowercase())
    }
}
