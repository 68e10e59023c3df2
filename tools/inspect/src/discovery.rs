//! Finds the servers that a cluster file lacks, when no coordinator can tell of them.

use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_wire::ServerId;
use onecopy_wire::inspect::{Answer, Query};

use crate::census::{Census, dial};
use crate::parallel;
use crate::status::ANSWER_TIMEOUT;

/// The file, with the servers that its own servers share shards with, and so on.
pub fn discover_servers(file: &ClusterFile) -> ClusterFile {
    widen(file, Census::take(file, ANSWER_TIMEOUT)).0
}

/// Goes on from a census of `file`.
pub(crate) fn widen(file: &ClusterFile, mut census: Census) -> (ClusterFile, Census) {
    let mut file = file.clone();
    loop {
        let mut unlisted = census.unlisted();
        if unlisted.is_empty() {
            return (file, census);
        }
        let present =
            Vec::from_iter(file.servers.iter().filter(|it| census.servers[&it.id].is_ok()));
        let known = parallel::map(&present, |entry| addresses_known_to(&file, entry));
        let found = Vec::from_iter(known.into_iter().flatten().filter_map(|(id, address)| {
            let entry = ServerEntry::new(id, address.parse().ok()?);
            unlisted.remove(&id).then_some(entry)
        }));
        if found.is_empty() {
            return (file, census);
        }
        file.servers.extend(found);
        census = Census::take(&file, ANSWER_TIMEOUT);
    }
}

fn addresses_known_to(file: &ClusterFile, server: &ServerEntry) -> Vec<(ServerId, String)> {
    match dial(file, server, ANSWER_TIMEOUT).and_then(|mut link| link.ask(&Query::Addresses)) {
        Ok(Answer::Addresses(addresses)) => addresses,
        _ => Vec::new(),
    }
}
