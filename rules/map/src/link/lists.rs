//! Sends the lists of volumes and servers as edits, and makes them whole again.
//!
//! Both ends of a link keep the lists that it last carried. So a change costs the same bytes in any
//! cluster, and the link's owner still gets whole lists, which it may take in any order.

use std::collections::BTreeMap;
use std::sync::Arc;

use onecopy_wire::VolumeId;
use onecopy_wire::map::{ClusterMap, MapUpdate, Servers, Volumes};
use serde::{Deserialize, Serialize};

/// What one end of a link knows. Clones share the memory.
#[derive(Clone, Default)]
pub struct Lists {
    volumes: Arc<Volumes>,
    servers: Arc<Servers>,
}

/// Says that an update's lists have only what differs from those of these revisions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basis {
    volumes: u64,
    deleted: Vec<VolumeId>,
    /// Those that have lost their last snapshot.
    without_snapshots: Vec<VolumeId>,
    /// Those whose rewrite has gone with them.
    without_rewrite: Vec<VolumeId>,
    servers: u64,
}

/// An edit rests on a list that the receiver does not have.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it sent an edit of a list that this process does not have")]
pub struct OtherBasis;

impl Lists {
    /// Takes those of `map`, unless it has them.
    pub fn follow(&mut self, map: &ClusterMap) {
        if self.volumes.revision != map.volumes.revision {
            self.volumes = map.volumes.clone().into();
        }
        // A map is formed with servers, at revision zero.
        if self.servers.revision != map.servers.revision || self.servers.by_id.is_empty() {
            self.servers = map.servers.clone().into();
        }
    }

    /// Leaves out of `update` what a receiver with these lists has. None if it has no list.
    pub fn shorten(&self, update: &mut MapUpdate) -> Option<Basis> {
        let (volumes, servers) = (self.volumes.revision, self.servers.revision);
        let mut basis = Basis { volumes, servers, ..Basis::default() };
        if let Some(Volumes { by_id, snapshots, rewrites, clones, .. }) = &mut update.volumes {
            basis.deleted = drop_known(by_id, &self.volumes.by_id);
            basis.without_snapshots = drop_known(&mut snapshots.0, &self.volumes.snapshots.0);
            basis.without_rewrite = drop_known(&mut rewrites.0, &self.volumes.rewrites.0);
            // A volume is a clone for its whole life.
            drop_known(&mut clones.0, &self.volumes.clones.0);
        }
        if let Some(Servers { by_id, .. }) = &mut update.servers {
            assert_eq!(drop_known(by_id, &self.servers.by_id), [], "no server leaves the list");
        }
        (update.volumes.is_some() || update.servers.is_some()).then_some(basis)
    }

    /// Makes the lists of `update` whole, and keeps those that are news.
    pub fn restore(
        &mut self,
        update: &mut MapUpdate,
        basis: Option<Basis>,
    ) -> Result<(), OtherBasis> {
        if let Some(Basis { volumes, deleted, without_snapshots, without_rewrite, servers }) = basis
        {
            // Another leader may have told it as much already.
            update.volumes.take_if(|it| it.revision <= self.volumes.revision);
            update.servers.take_if(|it| it.revision <= self.servers.revision);
            if update.volumes.is_some() && volumes != self.volumes.revision
                || update.servers.is_some() && servers != self.servers.revision
            {
                return Err(OtherBasis);
            }
            if let Some(Volumes { by_id, snapshots, rewrites, clones, .. }) = &mut update.volumes {
                add_known(by_id, &self.volumes.by_id, &deleted);
                add_known(&mut snapshots.0, &self.volumes.snapshots.0, &without_snapshots);
                add_known(&mut rewrites.0, &self.volumes.rewrites.0, &without_rewrite);
                add_known(&mut clones.0, &self.volumes.clones.0, &deleted);
            }
            if let Some(Servers { by_id, .. }) = &mut update.servers {
                add_known(by_id, &self.servers.by_id, &[]);
            }
        }
        if let Some(it) = update.volumes.as_ref().filter(|it| it.revision >= self.volumes.revision)
        {
            self.volumes = it.clone().into();
        }
        if let Some(it) = update.servers.as_ref().filter(|it| it.revision >= self.servers.revision)
        {
            self.servers = it.clone().into();
        }
        Ok(())
    }
}

/// Gives the keys that are gone.
fn drop_known<K: Ord + Copy, V: PartialEq>(
    list: &mut BTreeMap<K, V>,
    known: &BTreeMap<K, V>,
) -> Vec<K> {
    let gone = known.keys().copied().filter(|key| !list.contains_key(key)).collect();
    list.retain(|key, value| known.get(key) != Some(value));
    gone
}

fn add_known<K: Ord + Copy, V: Clone>(
    list: &mut BTreeMap<K, V>,
    known: &BTreeMap<K, V>,
    gone: &[K],
) {
    let edits = std::mem::replace(list, known.clone());
    gone.iter().for_each(|key| _ = list.remove(key));
    list.extend(edits);
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ServerId;
    use onecopy_wire::frame::framed;
    use onecopy_wire::map::{ServerInfo, Standing};

    use super::*;
    use crate::{Action, MapState, Order};

    fn execute(state: &mut MapState, action: Action) {
        let order = Order { id: state.map().volumes.revision, basis: state.basis(&action), action };
        state.execute(&order, 0).unwrap();
    }

    fn create(state: &mut MapState, name: String) {
        execute(state, Action::CreateVolume { name, blocks: 1, importing: false });
    }

    /// With so many servers and volumes.
    fn cluster(size: u32) -> MapState {
        let mut map = ClusterMap::default();
        map.servers.by_id.extend((0..size).map(|id| (ServerId(id), ServerInfo::default())));
        map.volumes.snapshots.0.extend((1..=size).map(|id| (VolumeId(id), Vec::new())));
        let mut state = MapState::new(map);
        (0..size).for_each(|number| create(&mut state, format!("v{number}")));
        state
    }

    fn lists(map: &ClusterMap) -> Lists {
        let mut lists = Lists::default();
        lists.follow(map);
        lists
    }

    /// One volume is new, one is gone, and one server has another standing.
    fn changed(mut state: MapState) -> ClusterMap {
        create(&mut state, "new".into());
        let mut map = state.map().clone();
        map.volumes.by_id.pop_first();
        map.volumes.snapshots.0.pop_first();
        map.servers.by_id.get_mut(&ServerId(1)).unwrap().standing = Standing::Absent;
        map.servers.revision += 1;
        map
    }

    #[test]
    fn a_change_costs_the_same_in_any_cluster_and_arrives_whole() {
        let cost = |size| {
            let state = cluster(size);
            let (mut known, whole) = (lists(state.map()), MapUpdate::from(changed(state)));
            let mut update = whole.clone();
            let basis = known.shorten(&mut update);
            let bytes = framed(&(&update, &basis)).len();
            assert_eq!((known.restore(&mut update, basis), update), (Ok(()), whole));
            bytes
        };
        assert_eq!(cost(130), cost(750));
    }

    #[test]
    fn a_repeated_edit_is_dropped_and_one_of_another_list_is_refused() {
        let (state, mut behind) = (cluster(3), lists(cluster(2).map()));
        let (mut known, mut edit) = (lists(state.map()), MapUpdate::from(changed(state)));
        let basis = known.shorten(&mut edit);
        assert_eq!(behind.restore(&mut edit.clone(), basis.clone()), Err(OtherBasis));
        known.restore(&mut edit.clone(), basis.clone()).unwrap();
        known.restore(&mut edit, basis).unwrap();
        assert_eq!((edit.volumes, edit.servers), (None, None));
    }
}
