//! Keeps the map's list of [awaited servers](onecopy_map_rules::MapState::awaited), as the
//! coordinators may be a backup.

use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::version::ClusterVersion;

use crate::command::{Command, Decision};
use crate::ledger::Ledger;
use crate::node::Node;

/// What a leader must commit before it begins an epoch.
pub fn await_heirs(ledger: &Ledger) -> Option<Command> {
    // A map that has had no epoch is new, or `restore` has made it from the servers' own disks.
    if ledger.epoch_began == 0 || !has_list(ledger) {
        return None;
    }
    let edits = ledger.state.edits_for_cold_start();
    (!edits.is_empty() && Guard::ColdStartAwaitsHeirs.holds()).then(|| {
        Command::Decide(Decision { read_at: ledger.position(), has_proposals: false, edits })
    })
}

/// For a server that has seen a later map of this history.
pub async fn note_refusal(node: &Node, server: ServerId) {
    let edit = {
        let ledger = node.machine.ledger.borrow();
        ledger.state.edit_for_refusal(server, ledger.epoch.id).filter(|_| has_list(&ledger))
    };
    if let Some(edit) = edit {
        node.proposals.edit(edit).await;
    }
}

fn has_list(ledger: &Ledger) -> bool {
    ledger.version() >= Some(ClusterVersion(6))
}
