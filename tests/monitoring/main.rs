//! `/metrics`, `/livez` and `/readyz` of real processes, what Prometheus makes of them, and `top`.

#[path = "../common/mod.rs"]
mod common;
mod hosts;
mod ipv6;
mod prometheus;
mod side_services;
mod top;

use std::fs;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use common::{TestCluster, assert_holds, eventually, fill, server};
use onecopy_client::Placement;
use onecopy_cluster::{Address, ClusterFile, Control};
use onecopy_launch::Role;
use onecopy_wire::activity::VolumeWaits;

/// The status and the body of the answer to `request`.
fn send(address: &Address, request: &[u8]) -> io::Result<(u16, String)> {
    let (mut stream, mut answer) = (TcpStream::connect(address)?, String::new());
    stream.write_all(request)?;
    stream.read_to_string(&mut answer)?;
    let (head, body) = answer.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
    Ok((head[9..12].parse().unwrap(), body.into()))
}

fn get(address: &Address, path: &str) -> io::Result<(u16, String)> {
    send(address, format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
}

fn answers(address: &Address, path: &str, status: u16) -> bool {
    get(address, path).is_ok_and(|answer| answer.0 == status)
}

/// The coordinators' addresses for metrics, then the servers'.
fn targets(cluster: &TestCluster) -> Vec<Address> {
    cluster.file().clone().addresses_mut().map(|(_, metrics)| metrics.clone().unwrap()).collect()
}

/// The sum over all processes of the series of `name` that have `label`.
fn total(cluster: &TestCluster, name: &str, label: &str) -> f64 {
    let pages: String = targets(cluster).iter().map(|it| scrape(cluster, it)).collect();
    let series = pages.lines().filter(|it| it.starts_with(&format!("onecopy_{name}{{")));
    let series = series.filter(|line| line.contains(label));
    series.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

fn token_file(cluster: &TestCluster) -> PathBuf {
    cluster.file().credentials.join("metrics.token")
}

/// What `/metrics` gives for the cluster's token.
fn scrape(cluster: &TestCluster, address: &Address) -> String {
    let token = fs::read_to_string(token_file(cluster)).unwrap();
    let request = format!("GET /metrics HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n");
    let (status, page) = send(address, request.as_bytes()).unwrap();
    assert_eq!(status, 200, "{page}");
    page
}

/// Restarts the cluster with `setting` in place of its file's tokens.
fn restart_with(cluster: &mut TestCluster, setting: &str) {
    cluster.stop();
    let text = fs::read_to_string(cluster.file_path()).unwrap();
    let kept = Vec::from_iter(text.lines().filter(|it| !it.starts_with("metrics_tokens")));
    fs::write(cluster.file_path(), format!("{setting}\n{}", kept.join("\n"))).unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
}

/// Restarts the cluster with a new token for `/metrics`, as the manual says. Returns its file.
fn require_token(cluster: &mut TestCluster) -> PathBuf {
    let issued = cluster.onecopy("credential issue metrics").ok();
    restart_with(cluster, issued.lines().last().unwrap());
    token_file(cluster)
}

#[test]
fn the_figures_are_closed_until_the_operator_opens_them() {
    let mut cluster = TestCluster::start(2);
    for address in targets(&cluster) {
        eventually("a new cluster asks for a token", || answers(&address, "/metrics", 403));
        assert!(scrape(&cluster, &address).contains("onecopy_ready"));
    }
    restart_with(&mut cluster, "");
    for address in targets(&cluster) {
        eventually("it is live", || answers(&address, "/livez", 200));
        let (status, why) = get(&address, "/metrics").unwrap();
        assert!(status == 403 && why.contains("credential issue metrics"), "{status} {why}");
    }
    restart_with(&mut cluster, "open_metrics = true");
    for address in targets(&cluster) {
        eventually("it is open", || answers(&address, "/metrics", 200));
    }
}

#[test]
fn the_figures_need_the_token_and_the_probes_do_not() {
    let mut cluster = TestCluster::start(2);
    let token = fs::read_to_string(require_token(&mut cluster)).unwrap();
    let digest = ClusterFile::load(cluster.file_path()).unwrap().metrics_tokens[0].to_string();
    for address in targets(&cluster) {
        let scrape = |header: &str| {
            send(&address, format!("GET /metrics?x HTTP/1.0\r\n{header}\r\n\r\n").as_bytes())
                .unwrap()
        };
        eventually("it is ready", || answers(&address, "/readyz", 200));
        assert!(answers(&address, "/livez", 200) && answers(&address, "/metrics", 403));
        assert_eq!(scrape(&format!("Authorization: Bearer {digest}")).0, 403);
        assert!(scrape(&format!("authorization: bearer {token}")).1.contains("onecopy_ready"));
    }
}

#[test]
fn every_read_and_write_is_counted_and_timed_by_its_tier() {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..100, 1, Placement::Evict);
    fill(&volume, 100..130, 1, Placement::Uncached);
    assert_holds(&volume, 0..130, 1);
    eventually("the figures are fresh", || total(&cluster, "reads_total", "") == 130.0);
    for (tier, count) in [("ram", 100.0), ("flash", 30.0), ("write", 130.0)] {
        let label = format!("tier=\"{tier}\"");
        assert_eq!(total(&cluster, "wait_seconds_count", &label), count, "{tier}");
        assert!(total(&cluster, "wait_seconds_sum", &label) > 0.0, "{tier}");
    }
    assert_eq!(total(&cluster, "volume_size_bytes", ""), f64::from(1 << 30));
}

#[test]
fn each_volume_has_its_name_and_its_own_waits() {
    let cluster = TestCluster::start(2);
    let control = Control::new(cluster.file());
    // So that the two come on a second page.
    for number in 0..VolumeWaits::PAGE {
        control.create_volume(&format!("idle-{number}"), 1).unwrap();
    }
    let client = cluster.client(0);
    for (name, blocks) in [("ledger", 10), ("reports", 20)] {
        control.create_volume(name, 128).unwrap();
        let volume = client.volume(name).unwrap();
        fill(&volume, 0..blocks, 1, Placement::Uncached);
        assert_holds(&volume, 0..blocks, 1);
    }
    let waits = |labels: &str| total(&cluster, "volume_wait_seconds_count", labels);
    eventually("the figures are fresh", || waits("") == 60.0);
    for (name, count) in [("ledger", 10.0), ("reports", 20.0)] {
        let tiers = ["flash", "write"].map(|it| waits(&format!("name=\"{name}\",tier=\"{it}\"")));
        assert_eq!(tiers, [count; 2], "{name}");
        let labels = format!("volume=\"{}\",name=\"{name}\"", control.volume(name).unwrap().id.0);
        assert_eq!(total(&cluster, "volume_writes_total", &labels), count);
    }
}

#[test]
fn a_replicas_lag_rises_between_its_rounds() {
    let (source, mut cluster) = (TestCluster::start(2), TestCluster::start(2));
    require_token(&mut cluster);
    source.onecopy("volume create db --size 1MiB").ok();
    let replicate = source.onecopy("volume replicate db --every 1h --to").arg(cluster.file_path());
    let _rounds = onecopy_launch::Process(replicate.spawn());
    let figure = |name| total(&cluster, name, "name=\"db\"");
    eventually("it has a limit", || figure("replica_lag_limit_seconds") == 7260.0);
    eventually("it lags", || figure("replica_lag_seconds") >= 2.0);
}

#[test]
fn a_process_without_coordinators_is_live_but_not_ready() {
    let mut cluster = TestCluster::start(2);
    let all = targets(&cluster);
    eventually("all are ready", || all.iter().all(|it| answers(it, "/readyz", 200)));
    [Role::Coordinator(1), Role::Coordinator(2), server(0)]
        .into_iter()
        .for_each(|role| cluster.kill(role));
    cluster.restart(server(0)).unwrap();
    for waiting in [&all[0], &all[3]] {
        eventually("it is not ready", || answers(waiting, "/readyz", 503));
        eventually("it is live", || answers(waiting, "/livez", 200));
    }
    [1, 2].into_iter().for_each(|id| cluster.restart(Role::Coordinator(id)).unwrap());
    eventually("all are ready again", || all.iter().all(|it| answers(it, "/readyz", 200)));
}

#[test]
fn a_server_that_has_lost_the_coordinators_gives_that_as_its_reason() {
    let mut cluster = TestCluster::start(2);
    let address = &targets(&cluster)[3];
    eventually("it is ready", || answers(address, "/readyz", 200));
    [1, 2].into_iter().for_each(|id| cluster.kill(Role::Coordinator(id)));
    eventually("it names the coordinators", || {
        get(address, "/readyz").is_ok_and(|(_, why)| why.contains("cannot hear the coordinators"))
    });
}

#[test]
fn bad_and_idle_callers_get_a_refusal_and_keep_nobody_out_for_long() {
    let cluster = TestCluster::start(2);
    let address = &targets(&cluster)[3];
    assert!(answers(address, "/nothing", 404));
    let endless = format!("GET /{}", "a".repeat(8192 - 5));
    for request in ["POST /metrics HTTP/1.1\r\n\r\n", "\x16\x03\x01", &endless] {
        assert_eq!(send(address, request.as_bytes()).unwrap().0, 400);
    }
    let _idle = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    eventually("it answers again", || answers(address, "/livez?verbose", 200));
}

/// Damages a block on both of two servers, and lets them find out.
fn lose_block(cluster: &TestCluster, volume: &onecopy_client::Volume, block: u64) {
    let addr = onecopy_wire::BlockAddr::new(volume.id(), block);
    for id in 0..2 {
        assert!(onecopy_store::damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    assert!(volume.read(block).is_err());
}
