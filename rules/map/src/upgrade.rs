//! When the cluster's version may rise.
//!
//! This spares the operator an outage, and no promise rests on it: whoever it overlooks is refused
//! once the version has risen.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use onecopy_wire::map::{ClusterMap, Standing};
use onecopy_wire::version::{Build, Builds, ClusterVersion, Party};
use serde::{Deserialize, Serialize};

/// A process that holds an upgrade back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdout {
    /// Which.
    pub party: Party,
    /// What it runs, unless it is down.
    pub build: Option<Build>,
}

impl fmt::Display for Holdout {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.party, self.build) {
            (party, None) => write!(f, "{party} is down: start it, or drain it if it is gone"),
            (party @ Party::Client(..), Some(build)) => {
                write!(f, "{party} links {build}: restart it with the new library")
            }
            (party, Some(build)) => write!(f, "{party} runs {build}: upgrade and restart it"),
        }
    }
}

/// The first few, each with its next step.
pub fn describe(holdouts: &[Holdout]) -> String {
    const NAMED: usize = 8;
    let named = holdouts.iter().take(NAMED).map(Holdout::to_string);
    let rest = (holdouts.len() > NAMED).then(|| format!("and {} more", holdouts.len() - NAMED));
    Vec::from_iter(named.chain(rest)).join("; ")
}

/// The version that an upgrade leads to: the newest that a server or a coordinator knows.
pub fn target(map: &ClusterMap, builds: &Builds) -> ClusterVersion {
    members(builds).map(|it| it.newest).fold(map.version, ClusterVersion::max)
}

/// Those that are not known to work in a cluster at `version`.
pub fn holdouts(
    version: ClusterVersion,
    map: &ClusterMap,
    coordinators: &BTreeSet<u32>,
    builds: &Builds,
) -> Vec<Holdout> {
    if version <= map.version {
        return Vec::new();
    }
    let ready = members(builds).filter(|it| it.newest >= version);
    let oldest_client = ready.map(|it| it.oldest_client).fold(version, ClusterVersion::min);
    let is_too_old = |(party, build): &&(Party, Build)| match party {
        Party::Client(..) => build.newest < oldest_client,
        Party::Coordinator(_) | Party::Server(_) => build.newest < version,
    };
    // One that is merely absent may come back, with whatever it has installed.
    let expected = map.servers.by_id.iter().filter(|&(&id, info)| {
        info.lost_in.is_none() && info.standing != Standing::Lost && !map.has_retired(id)
    });
    let expected = expected.map(|(&id, _)| Party::Server(id));
    let expected = expected.chain(coordinators.iter().copied().map(Party::Coordinator));
    let mut found = BTreeMap::from_iter(expected.map(|party| (party, None)));
    builds.iter().for_each(|(party, _)| _ = found.remove(party));
    found.extend(builds.iter().filter(is_too_old).map(|(party, it)| (party.clone(), Some(*it))));
    found.into_iter().map(|(party, build)| Holdout { party, build }).collect()
}

fn members(builds: &Builds) -> impl Iterator<Item = Build> {
    builds.iter().filter(|(party, _)| !matches!(party, Party::Client(..))).map(|it| it.1)
}

#[cfg(test)]
mod tests {
    use onecopy_protocol::guard::Guard;
    use onecopy_wire::history::Epoch;
    use onecopy_wire::map::ServerInfo;
    use onecopy_wire::{ServerId, VolumeId};

    use super::*;
    use crate::ancestry::{Found, Objection, Past};
    use crate::restore::{Survey, rebuild};

    const SIX: ClusterVersion = ClusterVersion(6);

    fn build(newest: u16, oldest_client: u16) -> Build {
        let [newest, oldest_client] = [newest, oldest_client].map(ClusterVersion);
        Build { newest, oldest_client, ..Build::THIS }
    }

    fn server(id: u32) -> Party {
        Party::Server(ServerId(id))
    }

    fn database() -> Party {
        Party::Client("node db".into(), [10, 0, 0, 1].into())
    }

    fn held_by(servers: &[ServerInfo], builds: &[(Party, Build)]) -> Vec<Party> {
        let mut map = ClusterMap::default();
        map.servers.by_id.extend((0..).map(ServerId).zip(servers.iter().cloned()));
        let builds = builds.iter().cloned().collect();
        assert_eq!(target(&map, &builds), SIX);
        holdouts(SIX, &map, &[0].into(), &builds).into_iter().map(|it| it.party).collect()
    }

    #[test]
    fn every_member_must_be_seen_with_the_new_build_and_with_no_old_one() {
        let servers = vec![ServerInfo::default(); 4];
        let (old, new) = (build(5, 5), build(6, 5));
        let builds = [(server(0), new), (server(1), old), (server(2), new), (server(2), old)];
        assert_eq!(
            held_by(&servers, &builds),
            [Party::Coordinator(0), server(1), server(2), server(3)]
        );
    }

    #[test]
    fn a_server_takes_no_map_from_before_its_directorys_version() {
        let (found, epoch, disk_tier_epoch) = (Found::Nothing, Some(0), None);
        let past = Past { found, version: SIX, epoch, disk_tier_epoch, has_shards: true };
        let start = || past.check_first_map(ClusterMap::default(), Epoch::default(), |_| false);
        assert_eq!(start(), Err(Objection::MapLost));
        assert_eq!(Guard::MapKeepsVersion.without(start), Ok(()));
    }

    #[test]
    fn a_restore_keeps_a_version_that_only_one_disk_has() {
        let restore = || {
            let mut map = ClusterMap::default();
            let surveys = [Survey { version: SIX, ..Survey::default() }, Survey::default()];
            rebuild(&mut map, &surveys, VolumeId(0), &[].into(), &mut Default::default());
            map.version
        };
        assert_eq!(restore(), SIX);
        assert_eq!(Guard::RestoreKeepsVersion.without(restore), ClusterVersion::FIRST);
    }

    #[test]
    fn only_an_operator_excuses_a_server_that_is_down() {
        let absent = ServerInfo { standing: Standing::Absent, ..ServerInfo::default() };
        let lost = ServerInfo { lost_in: Some(1), ..absent.clone() };
        let drained = ServerInfo { is_draining: true, ..absent.clone() };
        let builds = [(Party::Coordinator(0), build(6, 5))];
        assert_eq!(held_by(&[absent, lost, drained], &builds), [server(0)]);
    }

    #[test]
    fn an_old_library_holds_back_only_a_version_that_cannot_serve_it() {
        let beside = |member, library| {
            held_by(&[], &[(Party::Coordinator(0), member), (database(), library)])
        };
        assert_eq!(beside(build(6, 5), build(5, 5)), []);
        assert_eq!(beside(build(6, 6), build(5, 5)), [database()]);
        assert_eq!(beside(build(6, 6), build(9, 9)), []);
    }
}
