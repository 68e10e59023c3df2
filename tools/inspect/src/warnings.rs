//! What needs an operator's attention, why, and what to do about it.

use std::collections::BTreeSet;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use onecopy_cluster::CoordinatorState;
use onecopy_wire::ServerId;
use serde::Serialize;

use crate::census::Census;
use crate::words::{count, name_some, printable};
use crate::{ServerState, Status, damage, expiry, fileless, placement, sickness, space};

/// Something that needs attention. Processes with the same trouble share one warning.
#[derive(Clone, Debug, Serialize)]
pub struct Warning {
    /// Stable, for programs and for looking it up in docs/operations.md.
    pub code: &'static str,
    /// What is wrong.
    pub cause: String,
    /// The next step.
    pub remedy: &'static str,
}

/// A state, and the code, cause and remedy of its warning.
type Trouble<State> = (State, &'static str, &'static str, &'static str);

const MAP_REMEDY: &str = "erase nothing; mount the right disks on every host, and restart the \
    processes that ran on others; any warning `server-awaited` says more";

const SERVER_TROUBLES: &[Trouble<ServerState>] = &[
    (
        ServerState::FilesGone,
        "files-gone",
        "it takes no writes, and what it stores may end with its process",
        "leave it running and start its partners; it stops by itself once they have its shards",
    ),
    (ServerState::OtherHistory, "other-history", "it refuses the coordinators' map", MAP_REMEDY),
    (
        ServerState::Behind,
        "disk-behind",
        "the disk lacks acknowledged writes that no other server has",
        "start it on its newest disk; if that is gone, see `onecopy accept-loss --help`",
    ),
    (
        ServerState::LaneHung,
        "lane-hung",
        "one of its threads has stopped running, so partners take that thread's shards",
        "if its host is not overloaded, restart it; `status --json` shows which lane",
    ),
    (
        ServerState::DiskHung,
        "disk-hung",
        "the disk has stopped answering",
        "check the device; after replacing it, start the server on an empty directory",
    ),
    (
        ServerState::DiskFailing,
        "disk-failing",
        "the disk fails most reads, so its blocks rest on their other copies",
        "stop no other server; replace the device, and start this one on an empty directory",
    ),
    (
        ServerState::DiskFull,
        "disk-full",
        "the disk is full, so writes fail",
        "free space on its file system, or delete or shrink a volume",
    ),
    (
        ServerState::Down,
        "server-down",
        "not running, or still starting",
        "start it, on its own directory unless that is lost; if it runs, its log says what it waits for",
    ),
    (
        ServerState::Silent,
        "server-silent",
        "cannot be reached",
        "check its host and the network; if the process is frozen, resume or restart it",
    ),
    (
        ServerState::Mismatch,
        "server-mismatch",
        "something else answers at the address",
        "check the cluster file, and that this program is of the release that the cluster runs",
    ),
    (
        ServerState::Waiting,
        "server-waiting",
        "waiting for a partner or for the coordinators",
        "start those; if a partner will never return, see `onecopy declare-lost --help`",
    ),
];

const COORDINATOR_TROUBLES: [Trouble<CoordinatorState>; 2] = [
    (
        CoordinatorState::Unreachable,
        "coordinator-down",
        "cannot be reached",
        "start it, on its own directory unless that is lost; if it runs, check the network",
    ),
    (
        CoordinatorState::Recovering,
        "coordinator-recovering",
        "restarted, and has no vote until it has caught up",
        "wait, unless it names a cause; if there is no leader, start every coordinator",
    ),
];

/// Worth a warning only beside a leader. Without one it is true of them all.
const OUT_OF_THE_MAJORITY: Trouble<CoordinatorState> = (
    CoordinatorState::NoMajority,
    "coordinator-cut-off",
    "running, but out of the majority",
    "stop no other coordinator; check its log, its credential and the network",
);

/// Every warning, the worst first. The servers that are `ahead` have seen a map that the coordinators lack.
pub(crate) fn warnings(status: &Status, census: &Census, ahead: &[ServerId]) -> Vec<Warning> {
    let servers = status.servers.iter().map(|it| (it.id.0, it.state, it.problem.as_deref()));
    let coordinators =
        status.coordinators.iter().map(|it| (it.id, it.state, it.problem.as_deref()));
    let coordinators = Vec::from_iter(coordinators);
    let mut all = Vec::from_iter(no_leader(status));
    all.extend(not_serving(status));
    all.extend(branched(ahead));
    all.extend(awaited(status, ahead));
    all.extend(damage::lost_warning(status));
    all.extend(unprotected(status));
    all.extend(sickness::warnings(status));
    all.extend(damage::damaged_warning(status));
    all.extend(damage::suspect_warning(status));
    all.extend(damage::rereading_warning(status));
    all.extend(damage::uncompared_warning(status));
    all.extend(fileless::warning(status, census));
    all.extend(troubled("server", &Vec::from_iter(servers), SERVER_TROUBLES));
    all.extend(space::warnings(status));
    all.extend(troubled("coordinator", &coordinators, &COORDINATOR_TROUBLES));
    if status.has_leader() {
        all.extend(troubled("coordinator", &coordinators, &[OUT_OF_THE_MAJORITY]));
        all.extend(cut_off(status));
    }
    all.extend(timeouts(status));
    all.extend(long_queue(status));
    all.extend(unreached(status).or_else(|| relayed(census)));
    all.extend(refused_map(status));
    all.extend(copied(status));
    all.extend(expiry::warning(status));
    all.extend(placement::warnings(status));
    all.extend(damage::errors_warning(status));
    all.extend(moving(status));
    all.extend(shrinking(status));
    all.extend(importing(status));
    all
}

fn not_serving(Status { shards, .. }: &Status) -> Option<Warning> {
    let (count, total) = (shards.not_serving.len(), shards.total);
    (count > 0).then(|| Warning {
        code: "not-serving",
        cause: format!("{count} of {total} shards have no primary in full service"),
        remedy: "a start, takeover or hand-back needs up to 5 s; after that, see the other warnings. \
                 The shards of a server that failed while the coordinators all restarted \
                 wait for it, or for `onecopy declare-lost`",
    })
}

/// How a command names each of these servers.
fn argument(servers: &[ServerId]) -> String {
    match servers {
        [only] => only.to_string(),
        _ => "K".into(),
    }
}

/// Each side has an epoch that the other lacks, so only the operator knows which is the backup.
fn branched(ahead: &[ServerId]) -> Option<Warning> {
    Some(Warning {
        code: "server-awaited",
        cause: format!(
            "{}: has seen a map that the coordinators lack, as they are on a backup, or it once ran \
             under one, so every shard waits for it, or for `onecopy declare-lost {} \
             --accept-data-loss`",
            name_some("server", ahead)?,
            argument(ahead)
        ),
        remedy: "put the coordinators and that server on their own latest directories; only if they \
                 all are, stop the server, run that command, and start it on an empty directory, \
                 keeping the old one until the cluster is healthy",
    })
}

fn awaited(status: &Status, ahead: &[ServerId]) -> Option<Warning> {
    let leader = status.coordinators.iter().find(|it| it.leader)?;
    let unheard = Vec::from_iter(leader.awaited.0.iter().copied().filter(|it| !ahead.contains(it)));
    let id = argument(&unheard);
    Some(Warning {
        code: "server-awaited",
        cause: format!(
            "{}: may have newer blocks than the coordinators know of, if those restarted from a \
             backup, so its shards wait for it, or for `onecopy declare-lost {id}`",
            name_some("server", &unheard)?
        ),
        remedy: "start it on its own disk; run that command only if the disk is gone, and the \
                 coordinators are on their latest disks",
    })
}

fn unprotected(Status { shards, resyncs, .. }: &Status) -> Option<Warning> {
    let (count, total) = (shards.unprotected.len(), shards.total);
    let since = shards.unprotected_since.map_or_else(String::new, since);
    (count > 0).then(|| Warning {
        code: "unprotected",
        cause: format!("{count} of {total} shards lack a second copy{since}"),
        remedy: if resyncs.is_empty() {
            "bring the missing servers back, and stop no other until then"
        } else {
            "stop no server until the resync has finished"
        },
    })
}

fn since(unix_seconds: u64) -> String {
    let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    // A coordinator's clock may be ahead of ours.
    let then = unix_seconds.min(now);
    let date = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(then));
    format!(", since {date} ({} ago)", humantime::format_duration(Duration::from_secs(now - then)))
}

fn no_leader(status: &Status) -> Option<Warning> {
    let those = |state, words| {
        let ids = status.coordinators.iter().filter(move |it| it.state == state).map(|it| it.id);
        name_some("coordinator", ids)
            .map_or_else(String::new, |names| format!("; {words}: {names}"))
    };
    (!status.has_leader()).then(|| Warning {
        code: "no-leader",
        cause: format!(
            "the coordinators have no leader, and without a majority of them every read and write \
             waits{}{}",
            those(CoordinatorState::Unreachable, "missing"),
            those(CoordinatorState::Recovering, "restarted, and waiting for the others")
        ),
        remedy: "run `onecopy coordinator --id K --data DIR` for each missing one; if its disk or \
                 host is gone, use an empty DIR on any host that its address leads to; if all run, \
                 check the network between them",
    })
}

fn cut_off(status: &Status) -> Option<Warning> {
    let cut_off = status.servers.iter().filter(|it| it.misses_coordinators);
    let names = name_some("server", cut_off.map(|it| it.id))?;
    Some(Warning {
        code: "server-cut-off",
        cause: format!("{names}: cannot hear the coordinators, so can take no shard over"),
        remedy: "stop no other server; check its log, its cluster file and the network",
    })
}

fn timeouts(status: &Status) -> Option<Warning> {
    let late = status.servers.iter().filter(|it| it.has_timeouts);
    let names = name_some("server", late.map(|it| it.id))?;
    Some(Warning {
        code: "calls-time-out",
        cause: format!("{names}: database nodes' calls have timed out in the last 5 s"),
        remedy: "see the other warnings; if there are none, lower the load or raise the nodes' `timeout`",
    })
}

fn long_queue(status: &Status) -> Option<Warning> {
    let queued = status.servers.iter().filter(|it| it.has_long_queue);
    let names = name_some("server", queued.map(|it| it.id))?;
    Some(Warning {
        code: "calls-queue",
        cause: format!("{names}: calls have waited over 2 s for the link or the disk"),
        remedy: "lower the load; if one server's link or disk is slower than the others', drain it",
    })
}

/// It says why shards do not return to their usual primary, and why `ok-to-stop` refuses.
fn unreached(status: &Status) -> Option<Warning> {
    let unreached =
        BTreeSet::from_iter(status.servers.iter().flat_map(|it| &it.unreached_partners));
    let names = name_some("server", unreached)?;
    Some(Warning {
        code: "node-cut-off",
        cause: format!("{names}: out of some database node's reach, even through other servers"),
        remedy: "check the network between the nodes and that server; moves of its shards may wait",
    })
}

fn relayed(census: &Census) -> Option<Warning> {
    let cuts = census.nodes.iter().flat_map(|(node, known)| {
        known.relays.iter().map(move |(server, relay)| {
            let label = known.label.escape_debug();
            format!(
                "from database node {node} ({label}) to server {server} (server {relay} relays)"
            )
        })
    });
    Some(Warning {
        code: "node-cut-off",
        cause: format!("cut: the {}", name_some("link", cuts)?),
        remedy: "calls are served; check the network between the two, and the node's cluster file",
    })
}

/// A server that refuses its first map exits, so only the coordinators can tell of it.
fn refused_map(status: &Status) -> Option<Warning> {
    let refuses = |id| status.coordinators.iter().any(|it| it.refused_by.contains(&id));
    let down = status.servers.iter().filter(|it| it.state == ServerState::Down && refuses(it.id));
    Some(Warning {
        code: "other-history",
        cause: format!(
            "{}: refused the coordinators' map, which does not descend from its own",
            name_some("server", down.map(|it| it.id))?
        ),
        remedy: MAP_REMEDY,
    })
}

fn copied(status: &Status) -> Option<Warning> {
    let copied = status.servers.iter().filter_map(|it| Some((it.id, it.refused_copy.as_ref()?)));
    let names = name_some("server", copied.clone().map(|(id, _)| id))?;
    let place = printable(copied.map(|(_, place)| place).next()?);
    Some(Warning {
        code: "server-copied",
        cause: format!("{names}: a second process, {place}, was refused in the last 10 minutes"),
        remedy: "remove that copy, or it takes the server's place when the server next stops",
    })
}

fn moving(Status { shards, draining, .. }: &Status) -> Option<Warning> {
    let draining = name_some("server", draining).map(|names| format!(", and {names} must empty"));
    (shards.moving > 0 || draining.is_some()).then(|| Warning {
        code: "moving",
        cause: format!("{} to move{}", count(shards.moving, "shard"), draining.unwrap_or_default()),
        remedy: "wait; a move needs its servers running, and room in another failure domain",
    })
}

fn shrinking(status: &Status) -> Option<Warning> {
    let volumes = status.volumes.iter().flatten().filter(|volume| volume.shrinking);
    let names = name_some("volume", volumes.map(|volume| &volume.name))?;
    Some(Warning {
        code: "shrink-unfinished",
        cause: format!("{names}: blocks past the end are not all discarded on every disk"),
        remedy: "if no `onecopy volume resize` is running, run it again with the same size, once \
                 every shard has its mirror and none is moving; it says what else holds it up",
    })
}

fn importing(status: &Status) -> Option<Warning> {
    let volumes = status.volumes.iter().flatten().filter(|volume| volume.importing);
    let names = name_some("volume", volumes.map(|volume| &volume.name))?;
    Some(Warning {
        code: "import-unfinished",
        cause: format!("{names}: not all of the image is there, so nothing can open it"),
        remedy: "if no `onecopy volume import` is running, run it again or delete the volume",
    })
}

fn troubled<State: PartialEq>(
    noun: &str,
    processes: &[(u32, State, Option<&str>)],
    troubles: &[Trouble<State>],
) -> Vec<Warning> {
    let warn = |(state, code, cause, remedy): &Trouble<State>| {
        let hit = processes.iter().filter(|(_, its_state, _)| its_state == state);
        let names = name_some(noun, hit.clone().map(|(id, ..)| id))?;
        let detail = hit.filter_map(|(.., problem)| *problem).next();
        let detail = detail.map_or_else(String::new, |it| format!(" ({})", printable(it)));
        Some(Warning { code, cause: format!("{names}: {cause}{detail}"), remedy })
    };
    troubles.iter().filter_map(warn).collect()
}
