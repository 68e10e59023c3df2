//! Keeps the orders of tools from before version 8 harmless, and gives them answers that they can read.

use onecopy_cluster::messages::{Answer, Call};
use onecopy_map_rules::{Action, Order, Refusal, SnapshotEdit};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;

const PRESENT: ClusterVersion = ClusterVersion(8);

/// Such a tool finds its snapshot by name, so its clean-up may hit one that another tool has reported.
/// Nothing tells that from a deletion which the user meant, so it deletes only temporary snapshots
/// and unfinished ones.
pub fn restrict(map: &ClusterMap, spoken: ClusterVersion, call: &mut Call) -> Result<(), Refusal> {
    let Call::Execute(Order { action: Action::Snapshot { edit, .. }, .. }) = call else {
        return Ok(());
    };
    if spoken >= PRESENT || map.version < PRESENT {
        return Ok(());
    }
    match *edit {
        SnapshotEdit::Delete(id) => match map.volumes.snapshot(id) {
            Some((_, it)) if it.is_temporary() => {}
            Some((_, it)) if it.is_readable() => return Err(Refusal::ToolTooOld),
            _ => *edit = SnapshotEdit::GiveUp(id),
        },
        // It has no proofs, so the snapshot stays listed as deleted. A refusal would keep the tool from
        // freeing the volume's other deleted ones.
        SnapshotEdit::Drop(id) => *edit = SnapshotEdit::GiveUp(id),
        _ => {}
    }
    Ok(())
}

/// A tool takes an answer that it cannot decode for silence, and asks until its time is up. At one that
/// does not fit its call it stops, and tells the user to take the cluster's release.
pub fn readable(spoken: ClusterVersion, answer: Answer) -> Answer {
    match answer {
        Answer::Executed(Err(
            Refusal::ToolTooOld | Refusal::Unfolded(_) | Refusal::FoldUnmirrored,
        )) if spoken < PRESENT => Answer::Basis(0),
        answer => answer,
    }
}

#[cfg(test)]
mod tests {
    use onecopy_map_rules::{MapState, VolumeRef, initial_map};
    use onecopy_wire::{ServerId, VolumeId};

    use super::*;

    const OLDER: ClusterVersion = ClusterVersion(7);

    fn action(edit: SnapshotEdit) -> Action {
        Action::Snapshot { volume: VolumeRef { id: VolumeId(1), name: "v".into() }, edit }
    }

    #[test]
    fn an_older_tool_deletes_no_snapshot_that_another_may_have_reported() {
        use SnapshotEdit::{Begin, Delete, Drop, GiveUp, Name};
        let map = initial_map(&[(ServerId(0), 0), (ServerId(1), 1)]).unwrap();
        let mut state = MapState::new(ClusterMap { version: PRESENT, ..map });
        let [named, temporary, taking] = [2, 3, 4].map(VolumeId);
        let [a, b, c] = ["a", ".export-1", "c"].map(|it| Begin(it.into()));
        let create = Action::CreateVolume { name: "v".into(), blocks: 8, importing: false };
        let edits = [a, Name(named), b, Name(temporary), c].map(action);
        for (id, action) in (0..).zip([create].into_iter().chain(edits)) {
            state.execute(&Order { id, basis: state.basis(&action), action }, 0).unwrap();
        }
        let restricted = |spoken, edit| {
            let mut call = Call::Execute(Order { id: 9, basis: 0, action: action(edit) });
            restrict(state.map(), spoken, &mut call)?;
            let Call::Execute(order) = call else { unreachable!() };
            Ok(order.action)
        };
        assert_eq!(restricted(OLDER, Delete(named)), Err(Refusal::ToolTooOld));
        assert_eq!(restricted(PRESENT, Delete(named)), Ok(action(Delete(named))));
        assert_eq!(restricted(OLDER, Delete(temporary)), Ok(action(Delete(temporary))));
        assert_eq!(restricted(OLDER, Delete(taking)), Ok(action(GiveUp(taking))));
        assert_eq!(restricted(OLDER, Drop(temporary)), Ok(action(GiveUp(temporary))));
    }

    #[test]
    fn an_older_tool_gets_no_refusal_that_it_cannot_decode() {
        let refusal = || Answer::Executed(Err(Refusal::ToolTooOld));
        assert!(matches!(readable(OLDER, refusal()), Answer::Basis(_)));
        assert!(matches!(readable(PRESENT, refusal()), Answer::Executed(_)));
    }
}
