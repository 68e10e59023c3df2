//! Which releases run, and how far an upgrade has come.

use std::collections::BTreeMap;
use std::fmt;

use onecopy_cluster::{Control, CoordinatorStatus};
use onecopy_map_rules::upgrade::{self, Holdout};
use onecopy_wire::ServerId;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::{ClusterVersion, Party};
use serde::{Serialize, Serializer};

use crate::census::Census;
use crate::words::{count, name_some};

/// The field names are those of `upgrade` in `status --json`.
#[derive(Clone, Debug, Serialize)]
pub struct Upgrade {
    /// The cluster's version.
    pub version: ClusterVersion,
    /// The newest that a server or a coordinator knows, which a finalize would give it.
    pub target: ClusterVersion,
    /// What keeps it from that.
    #[serde(serialize_with = "as_sentences")]
    pub held_back_by: Vec<Holdout>,
    /// Who runs what, oldest first.
    pub releases: Vec<Release>,
}

/// The processes of one release.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Release {
    /// Such as `0.4.0`.
    pub release: String,
    /// The coordinators that run it.
    pub coordinators: Vec<u32>,
    /// The servers that do.
    pub servers: Vec<ServerId>,
    /// The credential and the host of each database that does.
    pub databases: Vec<String>,
}

impl Upgrade {
    /// `None` if no coordinator answers.
    pub(crate) fn survey(
        control: &Control,
        map: &ClusterMap,
        coordinators: &[CoordinatorStatus],
        census: &Census,
    ) -> Option<Self> {
        let mut builds = Some(control.builds(coordinators)).filter(|it| !it.is_empty())?;
        builds.extend(census.present().flat_map(|server| server.builds.clone()));
        let (builds, ids) = (&builds, coordinators.iter().map(|it| it.id).collect());
        let mut releases = BTreeMap::<_, Release>::new();
        for (party, build) in builds {
            let release = releases.entry(build).or_default();
            release.release = build.release_name();
            match *party {
                Party::Coordinator(id) => release.coordinators.push(id),
                Party::Server(id) => release.servers.push(id),
                Party::Client(..) => release.databases.push(party.to_string()),
            }
        }
        let target = upgrade::target(map, builds);
        Some(Self {
            version: map.version,
            target,
            held_back_by: upgrade::holdouts(target, map, &ids, builds),
            releases: releases.into_values().collect(),
        })
    }
}

impl fmt::Display for Upgrade {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, target, held_back_by, releases } = self;
        write!(f, "cluster version: {version}")?;
        match &releases[..] {
            [only] => write!(f, "   release: {}", only.release)?,
            several => several.iter().try_for_each(|it| write!(f, "\n  {it}"))?,
        }
        match upgrade::describe(held_back_by) {
            _ if target == version => Ok(()),
            none if none.is_empty() => write!(
                f,
                "\nready for version {target}, and the previous release can still come back\n  \
                 next: `onecopy upgrade finalize`"
            ),
            holdouts => write!(f, "\nversion {target} is held back: {holdouts}"),
        }
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let kinds = [
            name_some("coordinator", &self.coordinators),
            name_some("server", &self.servers),
            (!self.databases.is_empty()).then(|| count(self.databases.len(), "database host")),
        ];
        write!(f, "{}: {}", self.release, Vec::from_iter(kinds.into_iter().flatten()).join("; "))
    }
}

fn as_sentences<S: Serializer>(holdouts: &[Holdout], out: S) -> Result<S::Ok, S::Error> {
    out.collect_seq(holdouts.iter().map(Holdout::to_string))
}
