//! Whether a process that speaks as another coordinator is one of ours.
//!
//! A copy of a coordinator, or of the whole cluster, has the same credentials. So the first request
//! of each process makes us dial its address. The same process must answer there, and neither of
//! us may have committed what the other's history rules out.
//!
//! A process whose address another has taken lacks what that one has promised. It never counts
//! again, even if the address leads back to it, and it exits when it hears so.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_protocol::guard::Guard;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::lineage::Relatives;
use crate::node::Node;
use crate::peers::Sender;
use crate::recovery::{self, Progress};
use crate::watermarks::{Marks, Watermarks};

/// The processes that have answered at the coordinators' addresses. Coordinators tell each other.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sightings {
    /// The ids of the runs that are not known to be replaced.
    standing: BTreeMap<u64, u32>,
    replaced: BTreeSet<u64>,
}

impl Sightings {
    /// Whether `run` is the only process of coordinator `id` that is not known to be replaced.
    pub fn stands_alone(&self, id: u32, run: u64) -> bool {
        self.standing.iter().filter(|&(_, &of)| of == id).map(|(&it, _)| it).eq([run])
    }

    pub fn replaced(&self) -> impl Iterator<Item = u64> {
        self.replaced.iter().copied()
    }

    pub fn replaced_since(&self, earlier: &Self) -> impl Iterator<Item = u64> {
        self.replaced().filter(|it| !earlier.replaced.contains(it))
    }

    /// Whether `run` has answered at its address, and none but `founders` at any voter's.
    pub fn shows_only(&self, founders: &BTreeSet<u64>, voters: &BTreeSet<u32>, run: u64) -> bool {
        let is_expected = |(run, id)| founders.contains(run) || !voters.contains(id);
        self.standing.contains_key(&run)
            && (self.replaced.is_empty() && self.standing.iter().all(is_expected)
                || !Guard::FoundersStartAlone.holds())
    }
}

#[derive(Default)]
pub struct Vetted {
    /// By id, the process that last answered at its address and was in our history.
    found: Mutex<BTreeMap<u32, u64>>,
    sightings: watch::Sender<Sightings>,
    pub relatives: Relatives,
    watermarks: Watermarks,
}

impl Vetted {
    pub fn new(watermarks: Watermarks) -> Self {
        Self { watermarks, ..Self::default() }
    }

    /// Starts this process's watermarks, with what it has seen so far.
    pub fn begin_watermarks(&self, marks: Marks) {
        self.watermarks.begin(marks);
        self.change(|_| {});
    }

    fn change(&self, make: impl FnOnce(&mut Sightings)) {
        self.sightings.send_modify(|it| {
            make(it);
            self.watermarks.note_sightings(it);
        });
    }

    pub fn sightings(&self) -> Sightings {
        self.sightings.borrow().clone()
    }

    /// `run` has answered as `id`, and `told` what it knows. It replaces only those that were known
    /// `before` it was asked, so a late answer from a dead process cannot shut its successor out.
    pub fn note(&self, id: u32, run: u64, before: &Sightings, told: &Sightings) {
        let earlier = before.standing.iter().filter(|&(&it, &of)| of == id && it != run);
        self.change(|Sightings { standing, replaced }| {
            replaced.extend(&told.replaced);
            if !replaced.contains(&run) {
                self.found.lock().insert(id, run);
                replaced.extend(earlier.map(|(&it, _)| it));
            }
            standing.extend(told.standing.iter().chain([(&run, &id)]));
            standing.retain(|it, _| !replaced.contains(it));
            if !Guard::MajorityVetsSuccessor.holds() {
                replaced.clear();
            }
        });
    }

    /// The ids of the processes that it votes with, by their runs.
    pub fn fellows(&self) -> BTreeMap<u64, u32> {
        self.relatives.standing(|run| self.is_replaced(run))
    }

    pub fn dismiss(&self, run: u64) {
        self.change(|it| _ = it.replaced.insert(run));
    }

    pub fn is_replaced(&self, run: u64) -> bool {
        self.sightings.borrow().replaced.contains(&run)
    }

    pub async fn until_replaced(&self, run: u64) {
        let _ = self.sightings.subscribe().wait_for(|it| it.replaced.contains(&run)).await;
    }

    fn has(&self, sender: Sender) -> bool {
        !self.is_replaced(sender.run) && self.found.lock().get(&sender.id) == Some(&sender.run)
    }
}

/// Says why `sender` may take no part, unless it may.
pub async fn check(node: &Node, sender: Sender) -> Result<(), String> {
    if node.vetted.has(sender) || !Guard::PeersAreVetted.holds() {
        return Ok(());
    }
    let id = sender.id;
    let peer = node.peers().into_iter().find(|peer| peer.entry.id == id);
    let mut peer = peer.ok_or_else(|| format!("it knows of no other coordinator {id}"))?;
    let found = recovery::progress(node, &mut peer, &Progress::of(node)).await;
    found.map_err(|why| format!("it has dialled back, and finds that {why}"))?;
    node.vetted.has(sender).then_some(()).ok_or_else(|| {
        format!(
            "another process is coordinator {id}, at {}; if this one is a copy, stop it",
            peer.entry.address
        )
    })
}
