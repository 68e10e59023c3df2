//! The cluster's health, from what its processes say of themselves.

use std::collections::BTreeMap;
use std::thread;
use std::time::SystemTime;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, Control, CoordinatorState, CoordinatorStatus, ServerEntry};
use onecopy_os::file_system::is_memory;
use onecopy_wire::inspect::Duty;
use onecopy_wire::map::{ClusterMap, ShardEntry, Volume};
use onecopy_wire::{ServerId, ShardId};
use serde::Serialize;

use crate::background::{Background, background};
use crate::census::{Census, resize};
use crate::damage::{Damage, clones_warning};
use crate::placement::Placement;
use crate::rewrites;
use crate::server_report::{ServerReport, ServerState};
use crate::upgrade::Upgrade;
use crate::warnings::{Warning, warnings};
use crate::watch::Watch;
use crate::words::printable;

/// Longer than partners wait for each other, so a server that misses it has failed.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the servers are asked again, if shards have moved since they answered.
const RETAKES: usize = 2;
/// A hand-over has ended by then, even one that waits out a frozen node's lease.
const HAND_OVER: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);

/// The cluster at a glance. The field names are those of `status --json`.
#[derive(Clone, Debug, Serialize)]
pub struct Status {
    /// The state of the worst shard.
    pub verdict: Verdict,
    /// The same as the servers tell it, verified or not.
    pub reported: Verdict,
    /// A majority of the coordinators gave the map. Without it, a revoked server may pass for a true one.
    pub verified: bool,
    /// It is verified, and every shard serves with both copies in sync, on servers that answered, know of no
    /// damage and answer calls in time.
    pub healthy: bool,
    /// It is healthy, every shard is in full service at its usual primary, none is moving, no node
    /// misses a server, and the coordinators have a leader that every server hears, and none that is
    /// catching up.
    pub settled: bool,
    /// The cluster is a trial, whose data directories may be in memory.
    pub trial: bool,
    /// All that needs attention, the worst first.
    pub warnings: Vec<Warning>,
    /// The shards, in sum.
    pub shards: Shards,
    /// What is wrong with the blocks on disk.
    pub damage: Damage,
    /// Where the map differs from the cluster file.
    pub placement: Placement,
    /// The resyncs under way.
    pub resyncs: Vec<Resync>,
    /// Each kind of background work that is under way.
    pub background: Vec<Background>,
    /// Every server that has not been drained.
    pub servers: Vec<ServerReport>,
    /// The servers that are being emptied.
    pub draining: Vec<ServerId>,
    /// Every coordinator of the cluster file.
    pub coordinators: Vec<CoordinatorStatus>,
    /// How many database nodes the servers know.
    pub database_nodes: usize,
    /// The volumes, if the coordinators have a leader.
    pub volumes: Option<Vec<Volume>>,
    /// The cluster's version and its processes' releases, likewise.
    pub upgrade: Option<Upgrade>,
}

/// The state of the worst shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    /// It serves, with both copies in sync.
    Healthy,
    /// It serves from one copy, has damage, takes no writes, or lets calls time out.
    Degraded,
    /// It does not serve, whatever the reason.
    Unavailable,
    /// It serves, if the servers that answered are to be believed.
    Unverified,
}

/// The shards, in sum.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Shards {
    /// How many the cluster has.
    pub total: usize,
    /// Those that lack two copies in sync on servers that answered.
    pub unprotected: Vec<ShardId>,
    /// When the first of them lost its mirror, in Unix seconds, if the map has recorded that.
    pub unprotected_since: Option<u64>,
    /// Those that have no primary in full service.
    pub not_serving: Vec<ShardId>,
    /// How many refuse writes, as one of their disks is full.
    pub full: usize,
    /// How many are led by their second server, until the first takes them back.
    pub displaced: usize,
    /// How many are on their way to another server.
    pub moving: usize,
}

/// One server's catching up, summed over the shards that are being copied to it.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Resync {
    /// Who catches up.
    pub server: ServerId,
    /// How many shards.
    pub shards: usize,
    /// Regions that differed.
    pub regions: u64,
    /// How many of them are done.
    pub regions_done: u64,
    /// Blocks sent so far.
    pub blocks_copied: u64,
}

/// Asks every server and coordinator at once. Takes a second or two if some are silent, or if a
/// mirrored shard does not serve.
pub fn status(file: &ClusterFile) -> Status {
    Watch::default().status(file)
}

impl Watch {
    /// As [`status()`].
    pub fn status(&self, file: &ClusterFile) -> Status {
        let started = Instant::now();
        loop {
            let status = look(self, file);
            if !status.may_be_handing_over() || started.elapsed() >= HAND_OVER {
                return status;
            }
            thread::sleep(POLL);
        }
    }
}

fn look(watch: &Watch, file: &ClusterFile) -> Status {
    thread::scope(|scope| {
        let census = scope.spawn(|| Census::take_by(watch, file, ANSWER_TIMEOUT));
        let control = Control::new(file).with_timeout(ANSWER_TIMEOUT);
        let coordinators = control.coordinators();
        let map = coordinators.iter().any(|it| it.leader).then(|| control.map().ok()).flatten();
        let mut census = census.join().expect("the census panicked");
        let Some(current) = map.as_ref().map(|map| file.as_of(map)) else {
            let told = census.with_revocations(file);
            if told.revoked != file.revoked {
                census = Census::take_by(watch, &told, ANSWER_TIMEOUT);
            }
            return Status::of(&told, catch_up(&told, census, &[]), coordinators, None, &[]);
        };
        if (&current.servers, &current.revoked) != (&file.servers, &file.revoked) {
            census = Census::take_by(watch, &current, ANSWER_TIMEOUT);
        }
        let entries = map.as_ref().map_or(&[][..], |map| &map.shards);
        let upgrade =
            map.as_ref().and_then(|map| Upgrade::survey(&control, map, &coordinators, &census));
        let awaits_any = coordinators.iter().any(|it| it.leader && !it.awaited.0.is_empty());
        let ahead = awaits_any.then(|| control.servers_ahead().ok()).flatten().unwrap_or_default();
        let census = catch_up(&current, census, entries);
        Status { upgrade, ..Status::of(&current, census, coordinators, map, &ahead) }
    })
}

/// Adds the map's entries. A copy that is newer than its server's answer would pass for a missing one.
pub(crate) fn catch_up(file: &ClusterFile, mut census: Census, entries: &[ShardEntry]) -> Census {
    if !entries.is_empty() {
        resize(&mut census.map, entries.len() as u32);
    }
    census.learn(entries.iter().copied());
    for _ in 0..RETAKES {
        if census.predates_a_move() {
            census = Census::take(file, ANSWER_TIMEOUT);
            census.learn(entries.iter().copied());
        }
    }
    census
}

impl Status {
    fn of(
        file: &ClusterFile,
        census: Census,
        coordinators: Vec<CoordinatorStatus>,
        map: Option<ClusterMap>,
        ahead: &[ServerId],
    ) -> Self {
        let (shards, damage) = (Shards::of(&census), Damage::of(&census));
        let is_whole = shards.unprotected.is_empty()
            && damage.is_empty()
            && shards.full == 0
            && !census.present().any(|it| it.has_timeouts.0);
        let reported = match (shards.not_serving.is_empty(), is_whole) {
            (true, true) => Verdict::Healthy,
            (true, false) => Verdict::Degraded,
            (false, _) => Verdict::Unavailable,
        };
        let is_in_doubt = map.is_none() && reported != Verdict::Unavailable;
        let verdict = if is_in_doubt { Verdict::Unverified } else { reported };
        let report = |entry: &ServerEntry| ServerReport::of(entry, &census.servers[&entry.id]);
        let info = |id: &ServerId| map.as_ref()?.servers.by_id.get(id);
        let is_draining = |id: &ServerId| info(id).is_some_and(|info| info.is_draining);
        let any = |state| coordinators.iter().any(|coordinator| coordinator.state == state);
        let coordinated = any(CoordinatorState::Leader)
            && !any(CoordinatorState::Recovering)
            && !any(CoordinatorState::NoMajority)
            && !census.present().any(|server| server.misses_coordinators);
        let mut status = Self {
            verdict,
            reported,
            verified: map.is_some(),
            upgrade: None,
            healthy: verdict == Verdict::Healthy,
            settled: verdict == Verdict::Healthy
                && coordinated
                && census.present().all(|server| server.unreached_partners.is_empty())
                && shards.displaced + shards.moving == 0,
            trial: file.is_trial() || census.present().any(|it| is_memory(&it.device)),
            warnings: Vec::new(),
            shards,
            damage,
            placement: map.as_ref().map(|map| Placement::of(file, map)).unwrap_or_default(),
            resyncs: resyncs(&census),
            background: background(&census),
            servers: file.servers.iter().map(report).collect(),
            draining: file.servers.iter().map(|entry| entry.id).filter(is_draining).collect(),
            coordinators,
            database_nodes: census.nodes.len(),
            volumes: map.as_ref().map(|map| map.volumes.by_id.values().cloned().collect()),
        };
        status.warnings = warnings(&status, &census, ahead);
        let closed = map.iter().flat_map(|it| rewrites::warnings(&it.volumes, SystemTime::now()));
        status.warnings.extend(closed);
        status.warnings.extend(map.iter().flat_map(|it| clones_warning(&it.volumes, &census)));
        status
    }

    /// Whether some shards do not serve, and may only be on their way to their mirrors.
    fn may_be_handing_over(&self) -> bool {
        let Shards { not_serving, unprotected, .. } = &self.shards;
        let is_mirrored = |shard| unprotected.binary_search(shard).is_err();
        self.verified && !not_serving.is_empty() && not_serving.iter().all(is_mirrored)
    }

    /// Whether a majority of the coordinators follows a leader.
    pub fn has_leader(&self) -> bool {
        self.coordinators.iter().any(|coordinator| coordinator.leader)
    }

    /// Whether a majority of the coordinators answered without giving the map, as during an election.
    pub fn awaits_map(&self) -> bool {
        let answered = self.coordinators.iter().filter(|it| it.pid.is_some()).count();
        !self.verified && 2 * answered > self.coordinators.len()
    }

    /// Whether any process answered.
    pub fn is_heard(&self) -> bool {
        let pids = self.servers.iter().map(|it| it.pid);
        pids.chain(self.coordinators.iter().map(|it| it.pid)).any(|pid| pid.is_some())
    }

    /// Why the caller was turned away, if no process let it in. Then the rest says nothing about
    /// the cluster's health.
    pub fn refusal(&self) -> Option<String> {
        let coordinators = self.coordinators.iter().filter(|it| it.refuses);
        let servers = self.servers.iter().filter(|it| it.state == ServerState::Mismatch);
        let mut all = (coordinators.map(|it| (&it.address, &it.problem)))
            .chain(servers.map(|it| (&it.address, &it.problem)));
        let (address, problem) = all.next().filter(|_| !self.is_heard())?;
        Some(format!("{address}: {}", printable(problem.as_ref()?)))
    }

    /// The cause of every warning, on one line.
    pub fn summary(&self) -> String {
        let causes = Vec::from_iter(self.warnings.iter().map(|warning| warning.cause.as_str()));
        match self.shards.displaced {
            _ if !causes.is_empty() => causes.join("; "),
            0 => "all is well".into(),
            displaced => format!("{displaced} shards have yet to return to their usual primary"),
        }
    }
}

impl Shards {
    fn of(census: &Census) -> Self {
        let mut shards = Self { total: census.map.shards.len(), ..Self::default() };
        for entry in &census.map.shards {
            let primary = census.account(entry.primary, entry.shard);
            if census.pair(entry).is_none() || census.is_behind(entry) {
                shards.unprotected.push(entry.shard);
            }
            if primary.is_none_or(|account| account.duty != Duty::Serving) {
                shards.not_serving.push(entry.shard);
            }
            let displaced = entry.primary.is_some_and(|primary| primary.server != entry.home[0]);
            let is_full = |member| census.status_of(Some(member)).is_some_and(|it| it.disk_full);
            shards.full += usize::from(entry.in_sync().any(is_full));
            shards.displaced += usize::from(displaced);
            shards.moving += usize::from(entry.is_moving());
        }
        shards.unprotected_since =
            census.map.shards.iter().filter_map(|entry| entry.unprotected_since).min();
        shards
    }
}

fn resyncs(census: &Census) -> Vec<Resync> {
    let mut by_server = BTreeMap::new();
    for status in census.present() {
        for shard in &status.shards {
            let Some(progress) = shard.resync else { continue };
            let server = progress.server;
            let idle = Resync { server, shards: 0, regions: 0, regions_done: 0, blocks_copied: 0 };
            let resync = by_server.entry(server).or_insert(idle);
            resync.shards += 1;
            resync.regions += u64::from(progress.regions);
            resync.regions_done += u64::from(progress.regions_done);
            resync.blocks_copied += progress.blocks_copied;
        }
    }
    by_server.into_values().collect()
}
