//! Whether a process that speaks as another coordinator is one of ours.
//!
//! A copy of a coordinator, or of the whole cluster, has the same credentials. So the first request
//! of each process makes us dial its address. The same process must answer there, and neither of
//! us may have committed what the other's history rules out.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use parking_lot::Mutex;

use crate::node::Node;
use crate::peers::Sender;
use crate::recovery::{self, Progress};

/// By id, the process that last answered at its address and was in our history.
#[derive(Default)]
pub struct Vetted(Mutex<BTreeMap<u32, u64>>);

impl Vetted {
    pub fn note(&self, id: u32, run: u64) {
        self.0.lock().insert(id, run);
    }

    fn has(&self, sender: Sender) -> bool {
        self.0.lock().get(&sender.id) == Some(&sender.run)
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
