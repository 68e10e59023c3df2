//! Keeps the map's list of [awaited servers](onecopy_map_rules::MapState::awaited), as the
//! coordinators may be a backup.

use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::history::MapMark;
use onecopy_wire::version::ClusterVersion;

use crate::command::{Command, Decision};
use crate::framed::Ended;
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

/// Gives no map to an awaited server that remembers none. It could not tell a backup, and would
/// remember this map at its next start.
pub fn check_memory(ledger: &Ledger, server: ServerId, seen: Option<MapMark>) -> Result<(), Ended> {
    let has_run = seen.is_some_and(|it| it != MapMark::start_of(it.history));
    if has_run || !ledger.state.holds_others_up(server) {
        return Ok(());
    }
    Err(Ended::Rejected(format!(
        "shards wait for the disk of server {server}, and this directory has no record of the map; \
         mount that disk, or if it is gone, run `onecopy declare-lost {server}`"
    )))
}

fn has_list(ledger: &Ledger) -> bool {
    ledger.version() >= Some(ClusterVersion(6))
}
