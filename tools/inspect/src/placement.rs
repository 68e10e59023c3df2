//! Where the map and the cluster file disagree, and copies that would fail together.

use onecopy_cluster::{ClusterFile, CrowdedDomain};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};
use serde::Serialize;

use crate::Status;
use crate::warnings::Warning;
use crate::words::{count, name_some};

/// Empty while the coordinators have no leader.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Placement {
    /// The servers whose address or domain in the cluster file is not the one in the map.
    pub relocated: Vec<ServerId>,
    /// The shards whose two servers are on one host or in one domain, by the cluster file or by the map.
    pub same_domain: Vec<ShardId>,
    /// A domain that has too many of the coordinators, by the cluster file.
    pub crowded_domain: Option<CrowdedDomain>,
}

impl Placement {
    pub(crate) fn of(file: &ClusterFile, map: &ClusterMap) -> Self {
        let same = map.shards.iter().filter(|entry| {
            let [first, second] = entry.home.map(|id| map.servers.by_id.get(&id));
            first.zip(second).is_some_and(|(one, other)| {
                one.shares_host(other) || one.domain.is_some() && one.domain == other.domain
            }) || file.share_a_domain(entry.home)
        });
        Self {
            relocated: file.relocated(map).map(|entry| entry.id).collect(),
            same_domain: same.map(|entry| entry.shard).collect(),
            crowded_domain: file.crowded_domain(),
        }
    }
}

pub(crate) fn warnings(Status { placement, .. }: &Status) -> impl Iterator<Item = Warning> {
    let same = (!placement.same_domain.is_empty()).then(|| Warning {
        code: "same-domain",
        cause: format!(
            "both copies of {} are on one host or in one failure domain",
            count(placement.same_domain.len(), "shard")
        ),
        remedy: "run `onecopy update-servers` if the cluster file has changed, and wait for the moves",
    });
    let differs = name_some("server", &placement.relocated).map(|names| Warning {
        code: "file-differs",
        cause: format!("{names}: the cluster file gives another address or domain than the map"),
        remedy: "if this cluster file is right, run `onecopy update-servers`; if not, correct it",
    });
    let crowded = placement.crowded_domain.as_ref().map(|it| Warning {
        code: "coordinators-crowded",
        cause: it.to_string(),
        remedy: CrowdedDomain::REMEDY,
    });
    same.into_iter().chain(differs).chain(crowded)
}
