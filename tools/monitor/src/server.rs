//! A storage server's health and figures.

use std::collections::BTreeMap;

use onecopy_cluster::{ClusterFile, Role, ServerEntry};
use onecopy_inspect::{ServerState, damaged_copies};
use onecopy_net::NetError;
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_wire::activity::VolumeWaits;
use onecopy_wire::inspect::{
    Answer, Counters, Duty, Progress, Query, ServerStatus, Task, VolumeUse,
};
use onecopy_wire::{BLOCK_SIZE, VolumeId};

use crate::metrics::{Figure, Metrics};
use crate::{Health, Reading};

const DUTIES: [(&str, Duty); 6] = [
    ("serving", Duty::Serving),
    ("starting", Duty::Starting),
    ("mirroring", Duty::Mirroring),
    ("catching_up", Duty::CatchingUp),
    ("waiting", Duty::Waiting),
    ("behind", Duty::Behind),
];

type WaitsByVolume = BTreeMap<VolumeId, VolumeWaits>;

/// Keeps its connection, so that the server's thread is spared a handshake at each look.
pub fn reader(file: ClusterFile, entry: ServerEntry) -> impl FnMut() -> Reading {
    let mut link = None;
    move || {
        let mut metrics = Metrics::of("server", entry.id.0);
        let health = match ask(&file, &entry, &mut link) {
            Ok((status, waits)) => {
                add_state(&mut metrics, &status);
                add_damage(&mut metrics, &status);
                add_volumes(&mut metrics, &status, &waits);
                add_background(&mut metrics, &status);
                add_totals(&mut metrics, &status.counters);
                health(&status)
            }
            Err(health) => health,
        };
        (health, metrics)
    }
}

fn ask(
    file: &ClusterFile,
    entry: &ServerEntry,
    link: &mut Option<ServerClient>,
) -> Result<(ServerStatus, WaitsByVolume), Health> {
    let trouble = |error| match error {
        NetError::TimedOut => Health::Stuck,
        other => Health::Unready(format!("it is starting or stopping: {other}")),
    };
    let mut client = match link.take() {
        Some(client) => client,
        None => {
            let credential = file.credential_of(Role::Server(entry.id));
            let credential = credential.map_err(|error| Health::Unready(error.to_string()))?;
            let address = entry.address.for_itself();
            ServerClient::connect(address.as_str(), entry.id, &credential, DEFAULT_TIMEOUT)
                .map_err(trouble)?
        }
    };
    let Answer::Status(status) = client.ask(&Query::Status).map_err(trouble)? else {
        return Err(Health::Unready("it gave no status".into()));
    };
    let waits = ask_waits(&mut client).map_err(trouble)?;
    *link = Some(client);
    Ok((*status, waits))
}

/// A server with a hung lane gives none.
fn ask_waits(client: &mut ServerClient) -> Result<WaitsByVolume, NetError> {
    let (mut all, mut next) = (WaitsByVolume::new(), Some(VolumeId(0)));
    while let Some(from) = next
        && let Answer::Waits(page) = client.ask(&Query::Waits(from))?
    {
        next = page.keys().nth(VolumeWaits::PAGE - 1).map(|last| VolumeId(last.0 + 1));
        all.extend(page);
    }
    Ok(all)
}

fn health(status: &ServerStatus) -> Health {
    let why = match ServerState::of(status) {
        ServerState::Up if damaged_copies(status) > 0 => "it has damaged blocks to repair",
        ServerState::Up if status.is_suspect => "its disk is suspect",
        ServerState::Up if status.is_rereading => "it is reading all of its disk, to find damage",
        ServerState::Up if status.shards.iter().all(|it| it.duty != Duty::Starting) => {
            return Health::Ready;
        }
        ServerState::Up if status.misses_coordinators => "it cannot hear the coordinators",
        ServerState::Up => "it is taking shards over or handing them back",
        ServerState::LaneHung => return Health::Stuck,
        ServerState::Resyncing => "it is being resynced",
        ServerState::FilesGone => "its files were deleted, replaced or unmounted",
        ServerState::OtherHistory => "it refuses the coordinators' map",
        ServerState::Behind => "its disk has lost acknowledged writes",
        ServerState::DiskFailing => "its disk fails most reads",
        ServerState::DiskFull => "its disk is full",
        ServerState::DiskHung => "its disk has stopped answering",
        _ => "it waits for a partner or for the coordinators",
    };
    Health::Unready(why.into())
}

fn add_state(metrics: &mut Metrics, status: &ServerStatus) {
    let ServerStatus { activity, shards, .. } = status;
    let in_duty = |duty| Figure::Gauge(shards.iter().filter(|it| it.duty == duty).count() as u64);
    let duties = DUTIES.map(|(name, duty)| (name, in_duty(duty)));
    metrics.add_by(("server_shards", "duty"), "Its shards, by what it does for them", duties);
    let waits = activity.waits().map(|(tier, it)| (tier, Figure::Histogram(Box::new(*it))));
    metrics.add_by(("wait_seconds", "tier"), "The time that requests spent in the server", waits);
    let cpu = Figure::Counter(status.cpu_micros as f64 / 1e6);
    metrics.add("cpu_seconds", "CPU time used, polling included", cpu);
    let work = Figure::Counter(status.work_micros as f64 / 1e6);
    metrics.add("work_seconds", "Time in turns that did work, so without idle polling", work);

    let resyncs = shards.iter().filter_map(|shard| shard.resync);
    let regions_left =
        resyncs.map(|it| u64::from(it.regions.saturating_sub(it.regions_done))).sum();
    let nodes = status.nodes.iter().filter(|node| node.connected).count() as u64;
    let bytes = |blocks| blocks * BLOCK_SIZE as u64;
    for (name, help, level) in [
        ("shards", "The cluster's shards", status.shard_count.into()),
        ("ram_capacity_bytes", "Its cache RAM", bytes(status.ram_capacity)),
        ("ram_used_bytes", "Cache RAM that holds blocks", bytes(status.ram_used)),
        ("ram_held_bytes", "The size of those blocks, uncompressed", bytes(status.ram_blocks)),
        ("population_queue_blocks", "Evicted blocks that wait to be reloaded", activity.queued),
        ("resync_regions_left", "Regions that it has yet to send to partners", regions_left),
        ("database_nodes", "Database nodes that are connected", nodes),
        ("lanes", "Its threads that serve shards", status.lanes.len() as u64),
        ("hung_lanes", "Those that have stopped running", status.hung_lanes().count() as u64),
        ("disk_capacity_bytes", "What its store can hold before it is full", status.space.capacity),
        ("disk_used_bytes", "What its blocks and its journal take of that", status.space.used),
        ("disk_full", "Whether its disk has no room for writes", status.disk_full.into()),
        ("disk_hung", "Whether its disk has stopped answering", status.disk_hung.into()),
        (
            "files_gone",
            "Whether its files were deleted or unmounted",
            status.files_gone.is_some().into(),
        ),
        (
            "map_refused",
            "Whether it refuses the coordinators' map",
            status.refused_map.is_some().into(),
        ),
    ] {
        metrics.gauge(name, help, level);
    }
}

fn add_background(metrics: &mut Metrics, status: &ServerStatus) {
    let mut add = |name, help, figure: fn(Progress) -> u64| {
        let of =
            |task: Task| (task.name(), Figure::Gauge(figure(status.background[task as usize])));
        metrics.add_by((name, "task"), help, Task::ALL.map(of));
    };
    add("background_left", "Regions, or blocks to warm, that are yet to be done", |it| it.left);
    add("background_done", "Those done since none was left", |it| it.done);
    add("background_left_seconds", "The time left, or 0 if unknown", |it| {
        it.seconds_left.unwrap_or_default()
    });
}

fn add_damage(metrics: &mut Metrics, status: &ServerStatus) {
    let led = status.shards.iter().filter(|it| it.entry.primary == Some(status.member));
    let lost = led.map(|it| it.damage.lost).sum();
    let unconfirmed = status.shards.iter().map(|it| it.damage.unconfirmed).sum();
    for (name, help, level) in [
        ("disk_suspect", "Whether its disk is suspect", status.is_suspect.into()),
        ("disk_failing", "Whether its disk fails most reads", status.fails_reads.into()),
        ("damaged_blocks", "Blocks that it should have and cannot read", damaged_copies(status)),
        ("lost_blocks", "Blocks of the shards that it leads with no good copy in service", lost),
        ("unconfirmed_blocks", "Blocks of an older format yet to be compared", unconfirmed),
    ] {
        metrics.gauge(name, help, level);
    }
    let Counters { failed_reads, repairs, bookkeeping_repairs, .. } = status.counters;
    for (name, help, count) in [
        ("failed_reads", "Reads of its disk that failed or gave wrong bytes", failed_reads),
        ("repairs", "Damaged blocks repaired from another copy", repairs),
        ("bookkeeping_repairs", "Damaged heads and journal pages rewritten", bookkeeping_repairs),
    ] {
        metrics.add(name, help, Figure::count(count));
    }
}

fn add_volumes(metrics: &mut Metrics, status: &ServerStatus, waits: &WaitsByVolume) {
    let labels = |id: &VolumeId| {
        let name = waits.get(id).map(|it| ("name", it.name.clone()));
        Vec::from_iter([("volume", id.0.to_string())].into_iter().chain(name))
    };
    let histograms = waits.iter().flat_map(|(id, volume)| {
        volume.waits().into_iter().filter(|(_, it)| it.count() > 0).map(move |(tier, it)| {
            ([labels(id), vec![("tier", tier.into())]].concat(), Figure::Histogram(Box::new(*it)))
        })
    });
    let help = "The time that a volume's requests spent in the server, but for RAM hits";
    metrics.add_labelled("volume_wait_seconds", help, histograms.collect());
    let mut add = |name, help, figure: fn(&VolumeUse) -> Figure| {
        let rows = status.volumes.iter().map(|(id, it)| (labels(id), figure(it)));
        metrics.add_labelled(name, help, rows.collect());
    };
    add("volume_used_bytes", "A volume's blocks in the shards that it leads", |it| {
        Figure::Gauge(it.blocks * BLOCK_SIZE as u64)
    });
    add("volume_reads", "A volume's reads answered", |it| Figure::count(it.total.reads()));
    add("volume_hits", "Those answered from RAM or another node", |it| {
        Figure::count(it.total.hits)
    });
    add("volume_writes", "A volume's writes committed as primary", |it| {
        Figure::count(it.total.writes)
    });
}

fn add_totals(metrics: &mut Metrics, it: &Counters) {
    let counted = |(label, count)| (label, Figure::count(count));
    let reads = [("ram", it.ram_hits), ("peer", it.peer_hits), ("flash", it.flash_reads)];
    metrics.add_by(("reads", "tier"), "Reads answered", reads.map(counted));
    let ahead = [
        ("used", it.reads_ahead_used),
        ("wasted", it.reads_ahead_wasted),
        ("dropped", it.reads_ahead_dropped),
    ];
    let help = "Blocks that were to be read ahead";
    metrics.add_by(("reads_ahead", "outcome"), help, ahead.map(counted));
    let drops = [
        ("overload", it.dropped_overload),
        ("overtaken", it.dropped_overtaken),
        ("checksum", it.dropped_checksum),
    ];
    let help = "Evicted blocks that did not reach RAM";
    metrics.add_by(("dropped_populations", "reason"), help, drops.map(counted));
    for (name, help, count) in [
        ("disk_reads", "Reads of flash that fell through to the disk behind it", it.disk_reads),
        ("version_checks", "RAM hits that only asked for the version", it.version_checks),
        ("loans", "Reads answered without a grant", it.loans),
        ("writes", "Writes committed as primary", it.writes),
        ("recalls", "Recalls sent to database nodes", it.recalls),
        ("challenges", "Writes whose senders were asked if they still wanted them", it.challenges),
        ("dropped_writes", "Writes dropped because they might have landed late", it.dropped_writes),
        ("evictions", "Evictions heard of", it.evictions),
        ("populations", "Blocks put in RAM", it.populations),
        ("declined_populations", "Blocks valued below those in a full RAM", it.declined),
        ("reloads", "Blocks read from flash in order to populate RAM", it.reloads),
        ("compressions", "Blocks compressed in RAM", it.compressions),
        ("expansions", "Reads that found their block compressed", it.expansions),
        ("damaged_in_ram", "Compressed blocks that failed their check", it.damaged_in_ram),
        ("busy_replies", "Requests pushed back", it.busy),
        ("timed_out_calls", "Calls to it that ran out of time in their nodes", it.timed_out.0),
        ("scrubbed_blocks", "Stored blocks that the scrub has read", it.scrubbed),
        ("resync_blocks", "Blocks sent to resync partners", it.resync_copies),
        ("resync_listed_blocks", "Versions listed to find what partners lack", it.resync_listed),
        (
            "failovers",
            "Shards carried on without a partner that seemed to have failed",
            it.failovers,
        ),
    ] {
        metrics.add(name, help, Figure::count(count));
    }
}
