//! The alert rules and the dashboard's queries, in a real Prometheus that scrapes a real cluster.

use std::collections::BTreeSet;
use std::fs;
use std::process::{Command, Stdio};

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{Address, ClusterFile};
use onecopy_launch::{Port, Process, Role, spawn_tied};
use serde_json::{Value, json};

use crate::common::{TestCluster, assert_holds, eventually, fill, server};
use crate::{get, lose_block, require_token, targets};

const RULES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/monitoring/alerts.yml");

struct Prometheus {
    _process: Process,
    port: Port,
}

impl Prometheus {
    fn start(cluster: &mut TestCluster) -> Self {
        let token = require_token(cluster);
        let config = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [RULES],
            "scrape_configs": [{
                "job_name": "onecopy",
                "authorization": { "credentials_file": token },
                "static_configs": [{ "targets": targets(cluster) }],
            }],
        });
        fs::write(cluster.dir().join("prometheus.yml"), config.to_string()).unwrap();
        let port = Port::claim_any(1).unwrap().remove(0);
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=series"]);
        command.arg(format!("--web.listen-address={}", port.address()));
        command.arg("--log.level=warn").current_dir(cluster.dir()).stdin(Stdio::null());
        let child = spawn_tied(command).expect("`prometheus` is on the PATH");
        Self { _process: Process(child), port }
    }

    /// The `data` of an answer from its API, or null while it starts.
    fn ask(&self, path: &str) -> Value {
        match get(&Address::from(self.port.address()), &format!("/api/v1/{path}")) {
            Ok((200, body)) => serde_json::from_str::<Value>(&body).unwrap()["data"].take(),
            Ok((503, _)) | Err(_) => Value::Null,
            Ok((status, body)) => panic!("{status} for {path}: {body}"),
        }
    }

    fn has_a_number_for(&self, query: &str) -> bool {
        let escaped: String = query.bytes().map(|byte| format!("%{byte:02x}")).collect();
        let data = self.ask(&format!("query?query={escaped}"));
        data["result"].as_array().into_iter().flatten().any(|it| it["value"][1] != "NaN")
    }

    /// The alerts that are pending or firing.
    fn alerts(&self) -> Vec<String> {
        let data = self.ask("alerts");
        let alerts = data["alerts"].as_array().unwrap().iter();
        alerts.map(|it| it["labels"]["alertname"].as_str().unwrap().into()).collect()
    }

    #[track_caller]
    fn expect(&self, alert: &str) {
        eventually(alert, || self.alerts().contains(&format!("Onecopy{alert}")));
    }
}

#[test]
#[ignore = "needs prometheus"]
fn every_panel_has_figures_and_alerts_follow_faults() {
    let mut cluster = TestCluster::start(2);
    let prometheus = Prometheus::start(&mut cluster);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();

    let dashboard: Value =
        serde_json::from_str(include_str!("../../monitoring/dashboard.json")).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    for target in panels.flat_map(|panel| panel["targets"].as_array().unwrap()) {
        let query = target["expr"].as_str().unwrap().replace("$__rate_interval", "1m");
        eventually(&query, || {
            fill(&volume, 0..16, 1, Placement::Evict);
            assert_holds(&volume, 0..16, 1);
            prometheus.has_a_number_for(&query)
        });
    }

    // A rule that names a series that does not exist would stay quiet for ever.
    let source = TestCluster::start(2);
    source.onecopy("volume create copied --size 1MiB").ok();
    let replicate = source.onecopy("volume replicate copied --every 1h --to");
    let _rounds = Process(replicate.arg(cluster.file_path()).spawn());
    let rules = fs::read_to_string(RULES).unwrap();
    for (at, _) in rules.match_indices("onecopy_") {
        let series = rules[at..].split([' ', '[', ')', '\n']).next().unwrap();
        eventually(series, || prometheus.has_a_number_for(series));
    }
    eventually("no alert is up", || prometheus.alerts().is_empty());

    let issued = cluster.onecopy("credential issue node app --volumes db --valid-for 1d").json();
    let credential = Some(issued["file"].as_str().unwrap().into());
    let file = ClusterFile { credential, ..cluster.file().clone() };
    let expiring = Client::connect(&file, Options::default()).unwrap();
    prometheus.expect("CredentialExpiring");
    assert!(prometheus.has_a_number_for("onecopy_credential_expiry_timestamp_seconds > time()"));
    drop(expiring);

    cluster.kill(server(0));
    ["ProcessDown", "Unprotected"].into_iter().for_each(|alert| prometheus.expect(alert));
    cluster.kill(server(1));
    prometheus.expect("ShardsNotServing");
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    eventually("the alerts end", || prometheus.alerts().is_empty());

    // Only a debug build obeys the fault file.
    let fault = cluster.data_dir(server(0)).join("fault");
    let faults = [("full", "DiskFull"), ("hang", "DiskHung")];
    for (content, alert) in faults.into_iter().filter(|_| cfg!(debug_assertions)) {
        fs::write(&fault, content).unwrap();
        let _ = volume.batch((0..256).map(onecopy_client::Request::Discard));
        prometheus.expect(alert);
        fs::remove_file(&fault).unwrap();
    }
    [0, 1].into_iter().for_each(|id| cluster.kill(Role::Coordinator(id)));
    ["NoLeader", "NotReady"].into_iter().for_each(|alert| prometheus.expect(alert));
}

#[test]
#[ignore = "needs prometheus"]
fn shards_that_are_down_raise_their_alert_with_no_leader() {
    let mut cluster = TestCluster::start(2);
    let prometheus = Prometheus::start(&mut cluster);
    let is_raised = || prometheus.alerts().contains(&"OnecopyShardsNotServing".into());
    eventually("all shards serve", || {
        prometheus.has_a_number_for("count(onecopy_shards{server!=\"\"}) == 2") && !is_raised()
    });
    [0, 1].into_iter().for_each(|id| cluster.kill(Role::Coordinator(id)));
    eventually("the servers alone raise it", || {
        prometheus.has_a_number_for("count(onecopy_shards) == 2") && is_raised()
    });
    for id in [0, 1] {
        cluster.kill(server(id));
        let left = format!("(count(onecopy_shards) or vector(0)) == {}", 1 - id);
        eventually("the server is missed", || prometheus.has_a_number_for(&left));
        prometheus.expect("ShardsNotServing");
    }
}

#[test]
#[ignore = "needs prometheus"]
fn alerts_follow_damage() {
    let mut cluster = TestCluster::start(2);
    let prometheus = Prometheus::start(&mut cluster);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 1, Placement::Uncached);
    eventually("both are scraped", || {
        prometheus.has_a_number_for("count(onecopy_repairs_total) == 2")
    });
    let expect_only = |expected: &[&str]| {
        eventually(&format!("the alerts are {expected:?}"), || {
            let raised = BTreeSet::from_iter(prometheus.alerts());
            raised == expected.iter().map(|it| format!("Onecopy{it}")).collect()
        });
    };
    expect_only(&[]);

    lose_block(&cluster, &volume, 7);
    expect_only(&["BlocksLost", "DiskErrors", "NotReady", "RepairsStalled"]);
    assert!(prometheus.has_a_number_for("sum(onecopy_lost_blocks) == 1"));
    fill(&volume, 7..8, 1, Placement::Uncached);
    expect_only(&["DiskErrors"]);

    if cfg!(debug_assertions) {
        let fault = cluster.data_dir(server(0)).join("fault");
        fs::write(&fault, "fail-reads 100").unwrap();
        assert_holds(&volume, 0..1024, 1);
        // A repair counts only once it has been read back, which this disk cannot do yet.
        ["DiskFailing", "RepairsStalled"].into_iter().for_each(|alert| prometheus.expect(alert));
        fs::remove_file(&fault).unwrap();
        expect_only(&["DamagedBlocks", "DiskErrors", "DiskSuspect", "NotReady"]);
        cluster.onecopy("clear-suspect 0").ok();
        expect_only(&["DamagedBlocks", "DiskErrors"]);
    }
}
