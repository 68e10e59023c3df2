//! Lets a process go on where a killed one stopped, as if that had only been paused.
//!
//! Its disk must cover that one's [watermarks](crate::watermarks). And no other process may have been
//! this coordinator since, on any host. A majority of the others would have vetted such a one, and half
//! of the voters have a member in each of those. So that many must still take the killed process for
//! the coordinator, and then turn from it straight to this one.

use std::collections::BTreeMap;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use onecopy_protocol::guard::Guard;
use parking_lot::Mutex;

use super::{Progress, fetch, progress};
use crate::floors::Report;
use crate::node::Node;
use crate::peers::{Peer, Request};
use crate::vetting::Sightings;
use crate::watermarks::Marks;

pub struct Resumption {
    marks: Marks,
    /// By run, what each peer had seen while it still took the killed process for the coordinator.
    before: Mutex<BTreeMap<u64, Sightings>>,
}

impl Resumption {
    /// None unless the kernel vouches for its disk.
    pub fn of(node: &Node) -> Option<Self> {
        let (store, generation) = (&node.machine.store, node.voter_set.generation);
        let marks = {
            let snapshot = store.image().snapshot.applied;
            let (image, witness) = (store.whole_after(snapshot)?, store.witness.lock());
            let (history, positions) = witness.known();
            let is_own = image.founding().is_some_and(|(own, _)| own == history);
            let none = Default::default();
            store.watermarks.covered_by(&image, if is_own { positions } else { &none })
        };
        let marks = marks.filter(|it| it.generation == generation);
        let marks = marks.or((!Guard::OnlyWatermarksVouch.holds()).then(Marks::default))?;
        Some(Self { marks, before: Mutex::default() })
    }

    /// Call it for each answer, before any other request has made that peer vet this process.
    pub fn note(&self, node: &Node, answer: &Progress) {
        if answer.sightings.stands_alone(node.id, self.marks.run) {
            self.before.lock().insert(answer.run, answer.sightings.clone());
        }
    }

    /// Whether it may vote on its own disk. If so, it knows what the killed process knew.
    pub async fn attempt(
        &self,
        node: &Node,
        own: &Progress,
        peers: impl Iterator<Item = &mut Peer>,
    ) -> bool {
        let asked = peers.map(async |peer| {
            fetch::<Report>(peer, Request::Vet).await.ok()?;
            progress(node, peer, own).await.ok().filter(|it| self.is_vouched_by(node, it))
        });
        let vouches = FuturesUnordered::from_iter(asked).filter_map(std::future::ready);
        let needed = own.voters.len() / 2;
        if vouches.take(needed).count().await < needed {
            return false;
        }
        self.marks.cold_start.map(|index| node.cold_start.set(index));
        if Guard::ResumerKeepsItsFellows.holds() {
            self.marks.sightings.replaced().for_each(|run| node.vetted.dismiss(run));
        }
        true
    }

    /// Only a voter counts that the killed process would have voted with.
    fn is_vouched_by(&self, node: &Node, peer: &Progress) -> bool {
        let Marks { run, lineage, sightings, .. } = &self.marks;
        let is_fellow = peer.lineage.as_ref().is_some_and(|it| it.is_related_to(lineage))
            && !sightings.replaced().any(|it| it == peer.run);
        let has_turned_once = self.before.lock().get(&peer.run).is_some_and(|before| {
            peer.sightings.stands_alone(node.id, node.run)
                && peer.sightings.replaced_since(before).all(|it| it == *run)
        });
        (is_fellow || !Guard::ResumerKeepsItsFellows.holds())
            && (has_turned_once || !Guard::ResumerFollowsDirectly.holds())
            || !Guard::OnlyWatermarksVouch.holds()
    }
}
