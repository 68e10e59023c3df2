//! How much of a scan each database node may take, in all. No I/O.
//!
//! A node may name a next page for ever, be slow with each, or invent copies, and only the servers'
//! directories show how much it really holds.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use onecopy_wire::NodeId;

/// For empty and hidden frames, which no directory lists.
const BASE: Duration = Duration::from_secs(20);
const PER_BLOCK: Duration = Duration::from_micros(500);
/// For copies that leave while a scan looks at them.
const UNLISTED_COPIES: i64 = 1 << 14;

/// By node, how many more of its copies no directory listed than one did.
#[derive(Debug, Default)]
pub struct Strays(BTreeMap<NodeId, i64>);

impl Strays {
    /// Counts one copy, and says whether the node may still be believed.
    pub fn count(&mut self, node: NodeId, is_listed: bool) -> bool {
        let excess = self.0.entry(node).or_default();
        *excess += if is_listed { -1 } else { 1 };
        *excess <= UNLISTED_COPIES
    }
}

/// The time that each node has left.
#[derive(Debug, Default)]
pub struct Allowances(Mutex<BTreeMap<NodeId, Duration>>);

impl Allowances {
    /// For blocks that a directory lists for the node, or that it is asked about.
    pub fn add(&self, node: NodeId, blocks: usize) {
        self.change(node, |left| left + PER_BLOCK * blocks as u32);
    }

    /// Says whether the node has time left.
    pub fn spend(&self, node: NodeId, time: Duration) -> bool {
        !self.change(node, |left| left.saturating_sub(time)).is_zero()
    }

    fn change(&self, node: NodeId, to: impl FnOnce(Duration) -> Duration) -> Duration {
        let mut all = self.0.lock().expect("no change panics");
        let left = all.entry(node).or_insert(BASE);
        *left = to(*left);
        *left
    }
}
