//! Which two servers store each shard.
//!
//! Servers are paired again and again, and each pairing makes two shards, one led by either side.
//! Every server ends with exactly [`SHARDS_LED`] pairings, unless one failure domain has over half
//! of the servers: then the rest must take more.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use onecopy_wire::block::mix;
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId};

/// How many shards each server leads, and so how many partners it has at most.
pub const SHARDS_LED: usize = 8;

/// Why some servers cannot form a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum PlacementError {
    #[error("a cluster needs at least 2 servers, since every block is mirrored, and has {0}")]
    TooFewServers(usize),
    #[error("two servers have id {0}; give each its own")]
    DuplicateServer(ServerId),
    #[error("all servers are in one failure domain; a block's two copies need two domains")]
    OneDomain,
}

struct Candidate {
    server: ServerId,
    domain: usize,
    /// Indexes of the candidates that it is paired with, once for each pairing.
    partners: Vec<usize>,
}

/// The map of a new cluster, from each server's id and failure domain. Their order does not matter.
pub fn initial_map<D: Ord>(servers: &[(ServerId, D)]) -> Result<ClusterMap, PlacementError> {
    let mut candidates = candidates(servers)?;
    // How many pairings each domain still needs.
    let mut wanted = vec![0; candidates.len()];
    for candidate in &candidates {
        wanted[candidate.domain] += SHARDS_LED;
    }
    let mut shards = Vec::new();
    while let Some(first) = neediest(&candidates, &wanted) {
        let second = best_partner(&candidates, first).expect("there is another domain");
        for (leader, mirror) in [(first, second), (second, first)] {
            if candidates[leader].partners.len() < SHARDS_LED {
                wanted[candidates[leader].domain] -= 1;
            }
            candidates[leader].partners.push(mirror);
            let home = [candidates[leader].server, candidates[mirror].server];
            shards.push(ShardEntry::unformed(ShardId(shards.len() as u32), home));
        }
    }
    Ok(ClusterMap { shards, version: ClusterVersion::NEWEST, ..ClusterMap::default() })
}

/// Checks that [`initial_map`] can place shards on these servers, without the work of doing it.
pub fn check_servers<D: Ord>(servers: &[(ServerId, D)]) -> Result<(), PlacementError> {
    candidates(servers).map(drop)
}

fn candidates<D: Ord>(servers: &[(ServerId, D)]) -> Result<Vec<Candidate>, PlacementError> {
    if servers.len() < 2 {
        return Err(PlacementError::TooFewServers(servers.len()));
    }
    let domains: BTreeSet<&D> = servers.iter().map(|(_, domain)| domain).collect();
    let numbers: BTreeMap<&D, usize> = domains.into_iter().zip(0..).collect();
    let mut candidates = BTreeMap::new();
    for (server, domain) in servers {
        let candidate =
            Candidate { server: *server, domain: numbers[domain], partners: Vec::new() };
        if candidates.insert(server, candidate).is_some() {
            return Err(PlacementError::DuplicateServer(*server));
        }
    }
    if numbers.len() < 2 {
        return Err(PlacementError::OneDomain);
    }
    Ok(candidates.into_values().collect())
}

/// The domain that needs the most goes first, or it would be left with only itself to pair with.
fn neediest(candidates: &[Candidate], wanted: &[usize]) -> Option<usize> {
    (0..candidates.len()).filter(|&index| candidates[index].partners.len() < SHARDS_LED).min_by_key(
        |&index| (Reverse(wanted[candidates[index].domain]), candidates[index].partners.len()),
    )
}

fn best_partner(candidates: &[Candidate], first: usize) -> Option<usize> {
    let candidate = &candidates[first];
    (0..candidates.len()).filter(|&index| candidates[index].domain != candidate.domain).min_by_key(
        |&index| {
            let load = candidates[index].partners.len();
            let overload = (load + 1).saturating_sub(SHARDS_LED);
            let shared = candidate.partners.iter().filter(|&&partner| partner == index).count();
            // Scattering the ties keeps neighbouring ids from forming closed groups.
            (overload, shared, load, mix((first as u64) << 32 | index as u64))
        },
    )
}
