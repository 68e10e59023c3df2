//! A coordinator's health, and at the leader, the figures of the whole map.

use std::time::{Duration, SystemTime};

use onecopy_cluster::messages::Expiry;
use onecopy_cluster::{ClusterFile, Control, CoordinatorEntry, CoordinatorState, Role};
use onecopy_inspect::{Lag, expires_soon, lags};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::{BLOCK_SIZE, ServerId};

use crate::metrics::{Figure, Metrics};
use crate::{Health, Reading};

const READING_TIMEOUT: Duration = Duration::from_secs(1);

pub fn reader(mut file: ClusterFile, entry: CoordinatorEntry) -> impl FnMut() -> Reading {
    let id = entry.id;
    file.coordinators = vec![CoordinatorEntry { address: entry.address.for_itself(), ..entry }];
    move || {
        let mut metrics = Metrics::of("coordinator", id);
        let health = match file.credential_of(Role::Coordinator(id)) {
            Ok(credential) => ask(
                &Control::with_credential(&file, credential).with_timeout(READING_TIMEOUT),
                &file.coordinators[0],
                &mut metrics,
            ),
            Err(error) => Health::Unready(error.to_string()),
        };
        (health, metrics)
    }
}

fn ask(itself: &Control, entry: &CoordinatorEntry, metrics: &mut Metrics) -> Health {
    let status = itself.status_of(entry);
    metrics.gauge(
        "leader",
        "Whether it leads a majority of the coordinators",
        status.leader.into(),
    );
    add_expiries(metrics, &status.expiring.0);
    let map = status.leader.then(|| itself.map().ok()).flatten();
    let row = |id: ServerId, cause: &str, level| {
        (vec![("server", id.0.to_string()), ("cause", cause.into())], Figure::Gauge(level))
    };
    let sick = status.findings.iter().map(|it| row(it.server, it.code(), 1));
    let servers = map.iter().flat_map(|map| map.servers.by_id.keys().copied());
    let up = servers.filter(|&id| status.findings.iter().all(|it| it.server != id));
    let rows = sick.chain(up.map(|id| row(id, "none", 0))).collect();
    metrics.add_labelled("sick_server", "Whether the leader has put a server out", rows);
    if let Some(map) = map {
        add_map(metrics, &map);
        let (unplaced, shortfall) = (status.outlook.unplaced as u64, status.outlook.shortfall);
        metrics.gauge("unplaced_shards", "Shards that must move and find no room", unplaced);
        let help = "What would find no room after the worst loss of a server or a domain";
        metrics.gauge("room_shortfall_bytes", help, shortfall.map_or(0, |it| it.bytes));
    }
    match status.state {
        CoordinatorState::Leader | CoordinatorState::Follower => Health::Ready,
        CoordinatorState::NoMajority => Health::Unready("it hears no majority".into()),
        CoordinatorState::Recovering => Health::Unready("it is catching up".into()),
        CoordinatorState::Unreachable => Health::Stuck,
    }
}

fn add_expiries(metrics: &mut Metrics, all: &[Expiry]) {
    let soon = all.iter().filter(|it| expires_soon(it)).count() as u64;
    metrics.gauge("expiring_credentials", "Those in use that end within a week, or have", soon);
    let rows = all.iter().map(|Expiry { at, serial, user }| {
        // Nothing escapes a label's value.
        let user = user.to_string().replace(['"', '\\'], "");
        (vec![("serial", serial.to_string()), ("user", user)], Figure::Gauge(*at))
    });
    let help = "When a credential that is in use ends, in Unix time";
    metrics.add_labelled("credential_expiry_timestamp_seconds", help, rows.collect());
}

fn add_map(metrics: &mut Metrics, map: &ClusterMap) {
    let shards = |which: fn(&&ShardEntry) -> bool| map.shards.iter().filter(which).count() as u64;
    let volumes = map.volumes.by_id.values();
    let size = volumes
        .clone()
        .map(|it| it.usable_blocks() * BLOCK_SIZE as u64)
        .fold(0, u64::saturating_add);
    for (name, help, level) in [
        ("shards", "The cluster's shards", shards(|_| true)),
        ("unprotected_shards", "Shards with no mirror in sync", shards(|it| it.mirror.is_none())),
        ("moving_shards", "Shards on their way to a server", shards(|it| it.newcomer.is_some())),
        ("volumes", "The cluster's volumes", volumes.len() as u64),
        ("volume_size_bytes", "The sum of their sizes, written or not", size),
    ] {
        metrics.gauge(name, help, level);
    }
    let by_replica = |figure: fn(&Lag<'_>) -> Option<Duration>| {
        let row = |it: Lag<'_>| {
            let labels = vec![("name", it.volume.name.clone())];
            Some((labels, Figure::Gauge(figure(&it)?.as_secs())))
        };
        lags(&map.volumes, SystemTime::now()).filter_map(row).collect()
    };
    let help = "The age of a replica's last whole moment";
    metrics.add_labelled("replica_lag_seconds", help, by_replica(|it| Some(it.age)));
    let help = "The lag at which a replica whose rounds repeat counts as behind";
    metrics.add_labelled("replica_lag_limit_seconds", help, by_replica(|it| it.limit));
}
