//! `status`: the cluster on one screen, verdict first.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use onecopy_cluster::{ClusterFile, CoordinatorStatus, parse_time};
use onecopy_inspect::{Resync, ServerReport, ServerState, Status, Verdict, count};
use onecopy_wire::space::Space;
use serde::Serialize;

use crate::global::{ELECTION_WAIT, Global, UNVERIFIED};
use crate::output::{or_dash, size, table};

/// The most servers listed without `--all`.
const ROWS: usize = 12;
const POLL: Duration = Duration::from_millis(200);
const TRIAL: &str =
    "This cluster is a trial: it may keep its data in memory, which a reboot empties.";

#[derive(clap::Args)]
pub struct Options {
    /// List every server, however many there are
    #[arg(long)]
    all: bool,
    /// Wait this long for the cluster to be healthy, and fail if it is not. 0 only checks
    #[arg(long, value_name = "T", value_parser = parse_time)]
    wait: Option<Duration>,
}

pub fn run(Options { all, wait }: Options, global: &Global) -> Result<()> {
    let (file, started) = (global.cluster_file_to_inspect()?, Instant::now());
    let mut status = look(&file)?;
    while !status.healthy && started.elapsed() < wait.unwrap_or_default()
        || status.awaits_map() && started.elapsed() < ELECTION_WAIT
    {
        thread::sleep(POLL);
        status = look(&file)?;
    }
    let sections = [
        verdict(&status),
        if status.trial { TRIAL.into() } else { String::new() },
        warnings(&status),
        servers(&status, all),
        reads_ahead(&status),
        others(&status),
        upgrade(&status),
    ];
    let sections = Vec::from_iter(sections.into_iter().filter(|section| !section.is_empty()));
    global.print(&status, sections.join("\n\n"))?;
    ensure!(
        status.is_heard(),
        "no process of this cluster answers; start it, or check --cluster and the network"
    );
    ensure!(status.verified, UNVERIFIED);
    ensure!(status.healthy || wait.is_none(), "the cluster is not healthy: {}", status.summary());
    Ok(())
}

/// Fails if the caller is turned away, which must not pass for an outage.
pub fn look(file: &ClusterFile) -> Result<Status> {
    let status = onecopy_inspect::status(file);
    status.refusal().map_or(Ok(status), |cause| Err(anyhow!(cause)))
}

pub fn verdict(Status { verdict, verified, shards, damage, servers, .. }: &Status) -> String {
    let total = shards.total;
    match verdict {
        Verdict::Healthy => format!("HEALTHY: all {total} shards have both copies in sync"),
        Verdict::Degraded => {
            let count = shards.unprotected.len();
            let lone = format!("{count} of {total} shards serve from their only current copy");
            let full =
                format!("{} of {total} shards take no writes, as a disk is full", shards.full);
            let late = servers.iter().any(|it| it.has_timeouts).then(|| "calls time out".into());
            let causes = [
                damage.summary(),
                (shards.full > 0).then_some(full),
                (count > 0).then_some(lone),
                late,
            ];
            let causes = causes.into_iter().flatten();
            format!("DEGRADED: {}", Vec::from_iter(causes).join("; "))
        }
        Verdict::Unverified => "UNVERIFIED: no majority of the coordinators answers".into(),
        Verdict::Unavailable if !verified => {
            let count = shards.not_serving.len();
            format!("UNAVAILABLE, UNVERIFIED: {count} of {total} shards do not seem to serve")
        }
        Verdict::Unavailable => {
            format!("UNAVAILABLE: {} of {total} shards do not serve", shards.not_serving.len())
        }
    }
}

fn warnings(status: &Status) -> String {
    let warnings = status.warnings.iter();
    let warnings = warnings.map(|it| format!("{}: {}\n  next: {}", it.code, it.cause, it.remedy));
    let resyncs = status.resyncs.iter().take(ROWS).map(resync);
    let background = status.background.iter().map(ToString::to_string);
    Vec::from_iter(warnings.chain(resyncs).chain(background)).join("\n")
}

pub fn resync(&Resync { server, shards, regions, regions_done, blocks_copied }: &Resync) -> String {
    let (shards, copied) = (count(shards, "shard"), size(blocks_copied));
    format!(
        "resync of server {server}: {regions_done} of {regions} regions in {shards}, {copied} copied"
    )
}

fn servers(status: &Status, all: bool) -> String {
    let mut listed = Vec::from_iter(&status.servers);
    listed.sort_by_key(|server| server.state == ServerState::Up);
    listed.truncate(if all { usize::MAX } else { ROWS });
    listed.sort_by_key(|server| server.id);
    let rows = listed.iter().map(|&server| {
        let names = [server.id.to_string(), server.address.to_string(), word(server.state)];
        row(names, or_dash(server.pid), &[server])
    });
    let up = status.servers.iter().filter(|server| server.state == ServerState::Up).count();
    let names = ["all".into(), String::new(), format!("{up} of {} up", status.servers.len())];
    let total = row(names, String::new(), &Vec::from_iter(&status.servers));
    let header = [
        "server",
        "address",
        "state",
        "pid",
        "lanes",
        "leads",
        "RAM",
        "full",
        "ratio",
        "RAM hits",
        "of them checks",
        "flash reads",
        "disk",
        "used",
    ];
    let table = table(header, 3, rows.chain([total]));
    match status.servers.len() - listed.len() {
        0 => table,
        more => format!("{table}\n({more} more with --all)"),
    }
}

fn row([id, address, state]: [String; 3], pid: String, servers: &[&ServerReport]) -> [String; 14] {
    let sum = |figure: fn(&ServerReport) -> u64| servers.iter().copied().map(figure).sum::<u64>();
    let capacity = sum(|it| it.ram_capacity);
    let [lanes, leads, ram, full, ratio, hits, checks, flash] = [
        sum(|it| it.lanes.len() as u64).to_string(),
        sum(|it| it.leads as u64).to_string(),
        size(capacity),
        format!("{}%", 100 * sum(|it| it.ram_used) / capacity.max(1)),
        ratio(sum(|it| it.ram_blocks), sum(|it| it.ram_used)),
        sum(|it| it.counters.ram_hits).to_string(),
        sum(|it| it.counters.version_checks).to_string(),
        sum(|it| it.counters.flash_reads).to_string(),
    ]
    .map(|figure| or_dash((capacity > 0).then_some(figure)));
    let space =
        Space { size: 0, capacity: sum(|it| it.space.capacity), used: sum(|it| it.space.used) };
    let disk = or_dash((space.used > 0).then_some(ByteSize(space.capacity)));
    [
        id,
        address,
        state,
        pid,
        lanes,
        leads,
        ram,
        full,
        ratio,
        hits,
        checks,
        flash,
        disk,
        used(space),
    ]
}

/// How full a disk is. Even an empty store uses some of it, so none is a server that did not answer.
pub fn used(space: Space) -> String {
    or_dash((space.used > 0).then(|| format!("{:.0}%", 100.0 * space.fullness())))
}

/// Empty if there were none.
fn reads_ahead(status: &Status) -> String {
    let sum = |figure: fn(&ServerReport) -> u64| status.servers.iter().map(figure).sum::<u64>();
    let (used, wasted) =
        (sum(|it| it.counters.reads_ahead_used), sum(|it| it.counters.reads_ahead_wasted));
    match sum(|it| it.counters.reads_ahead) {
        0 => String::new(),
        all => format!("{} read ahead: {used} used, {wasted} wasted", count(all as usize, "block")),
    }
}

/// How many blocks RAM holds for each that it would hold without compression.
pub fn ratio(blocks: u64, used: u64) -> String {
    format!("{:.2}", blocks.max(1) as f64 / used.max(1) as f64)
}

fn others(status: &Status) -> String {
    let row = |it: &CoordinatorStatus| {
        [
            it.id.to_string(),
            it.address.to_string(),
            word(it.state),
            or_dash(it.pid),
            or_dash(it.lag),
        ]
    };
    let table = table(
        ["coordinator", "address", "state", "pid", "lag"],
        3,
        status.coordinators.iter().map(row),
    );
    let volumes = or_dash(status.volumes.as_ref().map(Vec::len));
    format!("{table}\n\nvolumes: {volumes}   database nodes: {}", status.database_nodes)
}

/// Empty unless one is under way.
fn upgrade(status: &Status) -> String {
    let upgrade = status.upgrade.as_ref();
    let upgrade = upgrade.filter(|it| it.target > it.version || it.releases.len() > 1);
    upgrade.map(ToString::to_string).unwrap_or_default()
}

/// A state's name, the same as in the JSON.
pub fn word(state: impl Serialize) -> String {
    or_dash(serde_json::to_value(state).unwrap_or_default().as_str())
}
