//! Which builds are connected, and whether they let the cluster's version rise.

use futures_util::future::join_all;
use onecopy_map_rules::upgrade::{self, Holdout};
use onecopy_wire::version::{Build, Builds, ClusterVersion, Party};
use parking_lot::Mutex;
use slab::Slab;

use crate::node::Node;
use crate::peers::Request;

/// The other end of each open map link.
#[derive(Default)]
pub struct Linked(Mutex<Slab<(Party, Build)>>);

/// Keeps a link listed.
pub struct Listing<'a>(&'a Linked, usize);

impl Linked {
    pub fn list(&self, caller: (Party, Build)) -> Listing<'_> {
        Listing(self, self.0.lock().insert(caller))
    }
}

impl Drop for Listing<'_> {
    fn drop(&mut self) {
        self.0.0.lock().remove(self.1);
    }
}

/// This coordinator, and all that have a link to it.
pub fn seen_by(node: &Node) -> Builds {
    let mut builds = Builds::from_iter(node.linked.0.lock().iter().map(|(_, it)| it.clone()));
    builds.insert((Party::Coordinator(node.id), Build::THIS));
    builds
}

/// What holds `version` back, as far as any coordinator can see.
pub async fn holdouts(node: &Node, version: ClusterVersion) -> Vec<Holdout> {
    let voters = node.machine.ledger.borrow().voters.clone();
    let peers = node.peers().into_iter().filter(|it| voters.contains(&it.entry.id));
    let asked = peers.map(|mut peer| async move { peer.ask::<Builds>(Request::Builds).await });
    let mut builds = Builds::from_iter(join_all(asked).await.into_iter().flatten().flatten());
    builds.extend(seen_by(node));
    upgrade::holdouts(version, node.machine.ledger.borrow().state.map(), &voters, &builds)
}
