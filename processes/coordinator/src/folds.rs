//! Lets a snapshot be dropped, or a clone lose its parent, only on the word of every primary.
//!
//! Operators give those orders, and a premature one would show readers the blocks of another moment.
//! Only the leader's memory has the proofs, so a tool shows them to a new leader again.

use std::collections::BTreeMap;

use onecopy_map_rules::{Action, Refusal, SnapshotEdit, VolumeEdit};
use onecopy_wire::clones::Cloned;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::proof::FoldProof;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ShardId, Term, VolumeId};
use parking_lot::Mutex;

use crate::node::Node;

/// For each deleted snapshot or base, the last term in which a shard was proved to be done with it.
#[derive(Default)]
pub struct Folds(Mutex<BTreeMap<VolumeId, BTreeMap<ShardId, Term>>>);

/// Keeps the proofs that a server has signed.
pub fn note(node: &Node, id: VolumeId, mut proofs: Vec<FoldProof>) {
    let credential = &node.credential;
    proofs.retain(|it| credential.is_proved_by_a_trusted_server(&it.statement(id), &it.signature));
    let (ledger, mut folds) = (node.machine.ledger.borrow(), node.folds.0.lock());
    let terms = folds.entry(id).or_default();
    for FoldProof { shard, term, .. } in proofs {
        terms.entry(shard).and_modify(|it| *it = term.max(*it)).or_insert(term);
    }
    folds.retain(|&id, _| needs_proofs(ledger.state.map(), id));
}

/// A proof counts only in its own term: a deposed primary may lack blocks, and a loss may take them.
pub fn check(node: &Node, action: &Action) -> Result<(), Refusal> {
    let id = match *action {
        Action::Snapshot { edit: SnapshotEdit::Drop(id), .. } => id,
        Action::Volume { ref volume, edit: VolumeEdit::FinishFlatten(_) } => {
            Cloned::base(volume.id.min(VolumeId::MAX))
        }
        _ => return Ok(()),
    };
    let (ledger, folds) = (node.machine.ledger.borrow(), node.folds.0.lock());
    let map = ledger.state.map();
    // Servers of version 7 sign nothing.
    if map.version < ClusterVersion(8) || is_past_harm(map, id) {
        return Ok(());
    }
    let proved_in = |shard| folds.get(&id).and_then(|terms| terms.get(&shard));
    let unproved = map.shards.iter().find(|it| proved_in(it.shard) != Some(&it.term));
    unproved.map_or(Ok(()), |it| Err(Refusal::Unfolded(it.shard)))
}

fn needs_proofs(map: &ClusterMap, id: VolumeId) -> bool {
    id <= map.volumes.last_id && !is_past_harm(map, id)
}

/// Whether the order can change nothing, even if others that are on their way come before it.
fn is_past_harm(map: &ClusterMap, id: VolumeId) -> bool {
    let clone = map.volumes.clone_with_base(id);
    map.volumes.is_deleted(id) || clone.is_some_and(|it| map.volumes.ancestors(it).next().is_none())
}
