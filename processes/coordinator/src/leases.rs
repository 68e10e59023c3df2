//! Promises servers that their shards' terms stand. See [`onecopy_map_rules::majority_lease`].

use onecopy_map_rules::majority_lease::{Giver, LeaseRequest, Promise};
use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::history::MapMark;

use crate::leading;
use crate::node::Node;

/// What it can promise a `server` that has `seen` the map, whether or not it leads or has a leader.
pub fn promise(
    node: &Node,
    server: ServerId,
    seen: MapMark,
    request: LeaseRequest,
) -> Option<Promise> {
    // One that recovers may have forgotten an entry that committed with its help.
    if node.raft().is_err() && Guard::GiverHasCaughtUp.holds() {
        return None;
    }
    let ledger = node.machine.ledger.borrow();
    // The log of a copy or of a restored cluster says nothing of the asker's.
    let is_ours = (ledger.history, ledger.epoch) == (Some(seen.history), seen.epoch)
        && !leading::is_epoch_due(node, &ledger);
    if !is_ours && Guard::GiverOfOwnEpoch.holds() {
        return None;
    }
    let (LeaseRequest { asked, mut terms }, map) = (request, ledger.state.map());
    terms.retain(|term| term.is_held_by(server, map) && term.stands_in(map));
    if Guard::GiverReadsItsLog.holds() {
        let image = node.machine.store.whole_after(ledger.applied)?;
        for command in image.commands_after(ledger.position()) {
            terms.retain(|it| !command.may_end(it.shard, it.term));
        }
    }
    let (generation, voters) = (node.voter_set.generation, ledger.voters.len());
    let fellows = node.vetted.fellows().into_keys().collect();
    let giver = Giver { id: node.id, run: node.run, generation, voters, fellows };
    (!terms.is_empty()).then_some(Promise { giver, asked, terms })
}
