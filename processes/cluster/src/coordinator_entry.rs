//! The cluster file's section for a coordinator, which also travels between processes.

use serde::{Deserialize, Serialize};

use crate::Address;

/// A coordinator's entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CoordinatorEntry {
    /// Its `--id`.
    pub id: u32,
    /// Where to dial it.
    pub address: Address,
    /// Where it serves `/metrics`, `/livez` and `/readyz`, if it does.
    pub metrics: Option<Address>,
}
