//! Warnings about closed volumes, and the lag of replicas.

use std::time::{Duration, SystemTime};

use onecopy_map_rules::is_closed_but_whole;
use onecopy_wire::VolumeId;
use onecopy_wire::map::{Volume, Volumes};

use crate::warnings::Warning;
use crate::words::name_some;

/// A replica is behind once its lag is this much over twice its interval.
const GRACE: Duration = Duration::from_secs(60);

/// How far a replica is behind its source.
pub struct Lag<'a> {
    /// The replica.
    pub volume: &'a Volume,
    /// The age of its last whole moment, or of its first round.
    pub age: Duration,
    /// The age at which it counts as behind, if its rounds repeat.
    pub limit: Option<Duration>,
}

/// That of each replica.
pub fn lags(volumes: &Volumes, now: SystemTime) -> impl Iterator<Item = Lag<'_>> {
    let now = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    volumes.by_id.values().filter_map(move |volume| {
        volumes.closure(volume.id).filter(|it| it.is_replica)?;
        let pairing = volumes.pairing(volume.id)?;
        let age = Duration::from_secs(now.as_secs().saturating_sub(pairing.taken_at));
        let limit = |seconds| Duration::from_secs(seconds).saturating_mul(2).saturating_add(GRACE);
        Some(Lag { volume, age, limit: pairing.interval.map(limit) })
    })
}

pub(crate) fn warnings(volumes: &Volumes, now: SystemTime) -> impl Iterator<Item = Warning> {
    let closed = |is_whole| {
        let is_wanted = |it: &&Volume| {
            volumes.closure(it.id).is_some_and(|it| !it.is_replica)
                && is_closed_but_whole(volumes, it.id) == is_whole
        };
        name_some("volume", volumes.by_id.values().filter(is_wanted).map(|it| &it.name))
    };
    let rolling = closed(false).map(|names| Warning {
        code: "rollback-unfinished",
        cause: format!("{names}: not all blocks have been set back, so nothing can open it"),
        remedy: "if no `onecopy snapshot rollback` or `onecopy volume promote` is running, run it again",
    });
    let held = closed(true).map(|names| Warning {
        code: "rollback-unfinished",
        cause: format!("{names}: closed for a rollback or a way back, which has changed no block yet"),
        remedy: "if that command has ended, run it again, or open the volume by `onecopy volume detach`",
    });
    let behind = lags(volumes, now).filter(|it| it.limit.is_some_and(|limit| it.age > limit));
    let behind = name_some("replica", behind.map(|it| &it.volume.name)).map(|names| Warning {
        code: "replica-behind",
        cause: format!("{names}: no round has ended in time; `onecopy volume list` shows the last"),
        remedy: "see what `onecopy volume replicate` says, or start it again",
    });
    let ids_left = VolumeId::MAX.0 - volumes.last_id.0;
    let ids = (ids_left < VolumeId::MAX.0 / 10).then(|| Warning {
        code: "ids-running-out",
        cause: format!("only {ids_left} more volumes and snapshots can ever be made"),
        remedy: "replicate less often, and move the volumes to a new cluster",
    });
    [rolling, held, behind, ids].into_iter().flatten()
}

#[cfg(test)]
mod tests {
    use onecopy_map_rules::{Action, CloseFor, MapState, Order, RewriteEdit, Seen, VolumeRef};
    use onecopy_wire::map::ClusterMap;
    use onecopy_wire::rewrite::Pairing;
    use onecopy_wire::version::ClusterVersion;
    use onecopy_wire::{ClusterId, NodeId};

    use super::*;

    fn with_replica(interval: Option<u64>) -> Volumes {
        let map = ClusterMap { version: ClusterVersion::NEWEST, ..ClusterMap::default() };
        let (mut state, id, name) = (MapState::new(map), VolumeId(1), String::from("v"));
        let (cluster, taken_at) = (ClusterId(1), 1000);
        let pairing =
            Pairing { cluster, volume: id, promotions: 0, taken_at, interval, bases: None };
        let create = Action::CreateVolume { name: name.clone(), blocks: 1, importing: true };
        let edit = RewriteEdit::Close(
            CloseFor::Rounds(pairing.into()),
            Seen::of(&state.map().volumes, id),
        );
        let follow = Action::Rewrite { volume: VolumeRef { id, name }, node: NodeId(1), edit };
        for (id, action) in (0..).zip([create, follow]) {
            state.execute(&Order { id, basis: id, action }, 0).unwrap();
        }
        state.map().volumes.clone()
    }

    fn codes(volumes: &Volumes, now: u64) -> Vec<&'static str> {
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now);
        warnings(volumes, now).map(|it| it.code).collect()
    }

    #[test]
    fn a_replica_is_behind_a_minute_after_twice_its_interval() {
        let volumes = with_replica(Some(10));
        assert!(codes(&volumes, 0).is_empty() && codes(&volumes, 1080).is_empty());
        assert_eq!(codes(&volumes, 1081), ["replica-behind"]);
        assert!(codes(&with_replica(None), 9999).is_empty());
    }

    #[test]
    fn the_last_tenth_of_the_ids_is_warned_of() {
        let volumes = |last_id| Volumes { last_id: VolumeId(last_id), ..Volumes::default() };
        assert!(codes(&volumes(15_000_000), 0).is_empty());
        assert_eq!(codes(&volumes(15_200_000), 0), ["ids-running-out"]);
    }
}
