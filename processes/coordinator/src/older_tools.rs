//! Keeps the orders of tools from before version 8 harmless, and gives them answers that they can read.

use onecopy_auth::Right;
use onecopy_cluster::messages::{Answer, Call};
use onecopy_map_rules::{Action, Order, Refusal, SnapshotEdit};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;

use crate::framed::Framed;

const PRESENT: ClusterVersion = ClusterVersion(8);

/// Who has sent a call.
#[derive(Clone, Copy)]
pub struct Tool {
    spoken: ClusterVersion,
    is_administrator: bool,
}

/// Whether an order that rests on a fold must wait for the primaries' word.
#[derive(Debug, PartialEq, Eq)]
pub enum Proofs {
    Needed,
    Waived,
}

impl Tool {
    pub fn of(framed: &Framed) -> Self {
        let is_administrator = framed.peer().holder.right() == Some(Right::Administer);
        Self { spoken: framed.version(), is_administrator }
    }

    /// An older tool finds its snapshot by name, so its clean-up may hit one that another tool has
    /// reported. Nothing tells that from a deletion which the user meant, so it deletes only temporary
    /// snapshots and unfinished ones.
    pub fn restrict(self, map: &ClusterMap, call: &mut Call) -> Result<Proofs, Refusal> {
        let Call::Execute(Order { action: Action::Snapshot { edit, .. }, .. }) = call else {
            return Ok(Proofs::Needed);
        };
        if self.spoken >= PRESENT || map.version < PRESENT {
            return Ok(Proofs::Needed);
        }
        let is_temporary = |id| map.volumes.snapshot(id).is_some_and(|it| it.1.is_temporary());
        match *edit {
            SnapshotEdit::Delete(id) if is_temporary(id) => {}
            SnapshotEdit::Delete(id) => match map.volumes.snapshot(id) {
                Some((_, it)) if it.is_readable() => return Err(Refusal::ToolTooOld),
                _ => *edit = SnapshotEdit::GiveUp(id),
            },
            // It has no proofs, and each round of a replica would leave a line in the map. Only an
            // administrator runs rounds and exports, and could read any block anyway.
            SnapshotEdit::Drop(id) if self.is_administrator && is_temporary(id) => {
                return Ok(Proofs::Waived);
            }
            // The snapshot stays listed as deleted. A refusal would keep the tool from freeing the
            // volume's other deleted ones.
            SnapshotEdit::Drop(id) => *edit = SnapshotEdit::GiveUp(id),
            _ => {}
        }
        Ok(Proofs::Needed)
    }

    /// A tool takes an answer that it cannot decode for silence, and asks until its time is up. At one
    /// that does not fit its call it stops, and tells the user to take the cluster's release.
    pub fn readable(self, answer: Answer) -> Answer {
        match answer {
            Answer::Executed(Err(
                Refusal::ToolTooOld | Refusal::Unfolded(_) | Refusal::FoldUnmirrored,
            )) if self.spoken < PRESENT => Answer::Basis(0),
            answer => answer,
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_map_rules::{MapState, VolumeRef, initial_map};
    use onecopy_wire::{ServerId, VolumeId};

    use super::*;

    const OLDER: Tool = Tool { spoken: ClusterVersion(7), is_administrator: false };
    const NEWER: Tool = Tool { spoken: PRESENT, is_administrator: true };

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
        let judged = |tool: Tool, edit| {
            let mut call = Call::Execute(Order { id: 9, basis: 0, action: action(edit) });
            let proofs = tool.restrict(state.map(), &mut call)?;
            let Call::Execute(order) = call else { unreachable!() };
            Ok((order.action, proofs))
        };
        let restricted = |tool, edit| {
            let (action, proofs) = judged(tool, edit)?;
            assert_eq!(proofs, Proofs::Needed);
            Ok(action)
        };
        assert_eq!(restricted(OLDER, Delete(named)), Err(Refusal::ToolTooOld));
        assert_eq!(restricted(NEWER, Delete(named)), Ok(action(Delete(named))));
        assert_eq!(restricted(OLDER, Delete(temporary)), Ok(action(Delete(temporary))));
        assert_eq!(restricted(OLDER, Delete(taking)), Ok(action(GiveUp(taking))));
        assert_eq!(restricted(OLDER, Drop(temporary)), Ok(action(GiveUp(temporary))));
        assert_eq!(restricted(NEWER, Drop(temporary)), Ok(action(Drop(temporary))));

        let administrator = Tool { is_administrator: true, ..OLDER };
        assert_eq!(restricted(administrator, Drop(named)), Ok(action(GiveUp(named))));
        let dropped = judged(administrator, Drop(temporary));
        assert_eq!(dropped, Ok((action(Drop(temporary)), Proofs::Waived)));
    }

    #[test]
    fn an_older_tool_gets_no_refusal_that_it_cannot_decode() {
        let refusal = || Answer::Executed(Err(Refusal::ToolTooOld));
        assert!(matches!(OLDER.readable(refusal()), Answer::Basis(_)));
        assert!(matches!(NEWER.readable(refusal()), Answer::Executed(_)));
    }
}
