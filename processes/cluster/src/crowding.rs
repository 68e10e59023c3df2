//! Finds a failure domain whose loss would leave the coordinators without a majority.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::Serialize;

use crate::{Address, ClusterFile};

/// A domain that the coordinators' majority cannot do without.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct CrowdedDomain {
    /// Its name.
    pub domain: String,
    /// The coordinators in it.
    pub coordinators: Vec<u32>,
}

impl CrowdedDomain {
    /// What an operator can do.
    pub const REMEDY: &str = "put coordinators in three domains, on a small host of a third site \
        if need be; see `init --coordinators`, or `add-coordinator` and `remove-coordinator`";
}

impl fmt::Display for CrowdedDomain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (domain, count) = (&self.domain, self.coordinators.len());
        write!(f, "failure domain {domain:?} has {count} of the coordinators, ")?;
        write!(f, "so its loss would stop every read and write")
    }
}

impl ClusterFile {
    /// A coordinator counts as in the domain of the servers on its host. A lone one is for trials.
    pub fn crowded_domain(&self) -> Option<CrowdedDomain> {
        let mut by_domain = BTreeMap::<_, Vec<_>>::new();
        for entry in &self.coordinators {
            if let Some(domain) = self.domain_at(&entry.address) {
                by_domain.entry(domain).or_default().push(entry.id);
            }
        }
        let is_crowd = |ids: &[u32]| ids.len() > 1 && 2 * ids.len() >= self.coordinators.len();
        let (domain, coordinators) = by_domain.into_iter().find(|(_, ids)| is_crowd(ids))?;
        Some(CrowdedDomain { domain, coordinators })
    }

    /// A trial has several domains on one host, and then none is that host's.
    fn domain_at(&self, address: &Address) -> Option<String> {
        let neighbours = self.servers.iter().filter(|it| it.address.shares_host(address));
        let mut domains = BTreeSet::from_iter(neighbours.map(|it| it.plain_domain()));
        domains.pop_first().filter(|_| domains.is_empty())?
    }
}
