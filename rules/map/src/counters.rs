//! Numbers that outlast every rollback, copy and deletion of the volumes whose engines use them.
//!
//! PostgreSQL takes its timelines from one, as nothing that it stores on a volume is safe from going back.

use onecopy_wire::version::ClusterVersion;
use serde::{Deserialize, Serialize};

use super::volumes::{self, MAX_VOLUMES};
use super::{MapState, Refusal, VolumeRef};

/// How far one volume's engine has taken a counter. Logs hold this, so no field may be added or moved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    /// The engines of all volumes that share the counter name it by this.
    pub id: u64,
    /// It never falls.
    pub value: u32,
}

impl MapState {
    /// Gives what the counter was before. Each volume has one line, so no credential can fill the map.
    pub(super) fn raise_counter(
        &mut self,
        volume: &VolumeRef,
        to: Counter,
    ) -> Result<u32, Refusal> {
        if self.map.version < ClusterVersion(8) {
            return Err(Refusal::RewritesNeedUpgrade);
        }
        let volume = volumes::find(&self.map.volumes, volume)?.id;
        let (counters, existing) = (&mut self.counters.0, &self.map.volumes.by_id);
        let sharers = counters.values().filter(|it| it.id == to.id);
        let before = sharers.map(|it| it.value).max().unwrap_or(0);
        counters.retain(|of, it| it.id != to.id || existing.contains_key(of));
        counters.insert(volume, Counter { value: to.value.max(before), ..to });
        // A deleted volume's backup may yet be imported, so only the oldest such lines make room.
        if counters.len() > 2 * MAX_VOLUMES {
            let oldest = counters.keys().copied().find(|it| !existing.contains_key(it));
            counters.remove(&oldest.expect("there are more lines than volumes"));
        }
        Ok(before)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::VolumeEdit;

    fn of_version(version: u16) -> MapState {
        let mut state = MapState::default();
        state.map.version = ClusterVersion(version);
        state
    }

    fn create(state: &mut MapState, name: &str) -> VolumeRef {
        (&volumes::create(&mut state.map.volumes, name, 8, false, false).unwrap()).into()
    }

    fn raise(state: &mut MapState, volume: &VolumeRef, id: u64, value: u32) -> u32 {
        state.raise_counter(volume, Counter { id, value }).unwrap()
    }

    #[test]
    fn volumes_share_a_counter_that_never_falls_and_outlasts_them() {
        let state = &mut of_version(8);
        let [first, second, other] = ["a", "b", "c"].map(|name| create(state, name));
        assert_eq!(raise(state, &first, 7, 5), 0);
        assert_eq!(raise(state, &first, 7, 2), 5);
        assert_eq!(raise(state, &other, 8, 9), 0);
        state.edit_volume(&first, VolumeEdit::Delete).unwrap();
        assert_eq!(raise(state, &second, 7, 2), 5);
        assert_eq!(raise(state, &second, 7, 6), 5);
        assert_eq!(raise(state, &second, 7, 6), 6);
        assert_eq!(state.counters.0.len(), 2);
    }

    #[test]
    fn only_the_oldest_lines_of_deleted_volumes_make_room() {
        let state = &mut of_version(8);
        let (kept, last) = (create(state, "kept"), 2 * MAX_VOLUMES as u64);
        raise(state, &kept, 0, 3);
        for id in 1..=last {
            let passing = create(state, "passing");
            raise(state, &passing, id, 2);
            state.edit_volume(&passing, VolumeEdit::Delete).unwrap();
        }
        assert_eq!(state.counters.0.len(), 2 * MAX_VOLUMES);
        let import = create(state, "import");
        assert_eq!([0, 3, 1].map(|id| raise(state, &import, id, 0)), [3, 2, 0]);
    }

    #[test]
    fn none_is_stored_until_the_upgrade_is_finalized() {
        let state = &mut of_version(7);
        let volume = create(state, "a");
        assert!(state.raise_counter(&volume, Counter { id: 7, value: 2 }).is_err());
    }
}
