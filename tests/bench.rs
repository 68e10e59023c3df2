//! `onecopy bench` on a real small cluster.

mod common;

use std::fs;
use std::process::Child;
use std::time::Duration;

use common::process::send_signal;
use common::{Onecopy, TestCluster, eventually, server};
use onecopy_auth::{Access, Holder};
use onecopy_client::{Block, Volume};
use onecopy_client::{ClusterFile, ReadAhead};
use onecopy_cluster::Control;
use onecopy_launch::{Port, Spec};
use rustix::process::Signal;
use serde_json::Value;

const CLASSES: [&str; 8] =
    ["local_hit", "queued_hit", "ram_hit", "peer", "flash", "read_ahead", "all_misses", "write"];

/// Storage RAM of 384 blocks, so that the default volume fills at once.
fn small_cluster() -> TestCluster {
    let flash_latency = Some(Duration::from_micros(250));
    TestCluster::with(&Spec {
        servers: Some(3),
        ram: Some(1 << 20),
        flash_latency,
        ..Spec::default()
    })
}

fn volume_names(cluster: &TestCluster) -> Vec<String> {
    let volumes = Control::new(cluster.file()).volumes().unwrap();
    volumes.by_id.into_values().map(|volume| volume.name).collect()
}

/// Waits until a run has filled its volume and is reading it.
fn wait_for_reads(cluster: &TestCluster) {
    let reads = || -> u64 {
        let servers = onecopy_inspect::status(cluster.file()).servers;
        servers.iter().map(|server| server.counters.reads()).sum()
    };
    let before = reads();
    eventually("the run reads", || reads() > before);
}

fn report_of(run: Child) -> (bool, Value) {
    let output = run.wait_with_output().unwrap();
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    (output.status.success(), serde_json::from_slice(&output.stdout).unwrap())
}

fn count(report: &Value, class: &str) -> u64 {
    report["latency_us"][class]["count"].as_u64().unwrap()
}

fn number(report: &Value, pointer: &str) -> f64 {
    report.pointer(pointer).and_then(Value::as_f64).expect(pointer)
}

/// A total at storage, from its rate.
fn total(report: &Value, rate: &str) -> u64 {
    (number(report, rate) * number(report, "/seconds")).round() as u64
}

#[test]
fn larkspur_accounts_for_every_access_and_cleans_up() {
    let cluster = small_cluster();
    let report = cluster.onecopy("bench --workload larkspur --nodes 3 --duration 1s").json();
    for class in CLASSES {
        let of = |field| number(&report, &format!("/latency_us/{class}/{field}"));
        assert!(["p50", "p99", "p999", "max"].map(of).is_sorted() && of("mean") <= of("max"));
    }
    let [local, queued, ram, peer, flash, ahead, misses, writes] =
        CLASSES.map(|class| count(&report, class));
    assert!([local, queued, ram, flash, writes].iter().all(|&count| count > 0), "{report:#}");
    assert_eq!(misses, ram + peer + flash + ahead);
    assert_eq!(count(&report, "all_reads"), misses + queued);
    assert_eq!(report["accesses"], local + queued + misses + writes);
    assert_eq!(total(&report, "/writes_per_s"), writes);
    assert!(number(&report, "/evictions_per_s") > 0.0);
    assert!(number(&report, "/server_cpu_seconds").min(number(&report, "/node_cpu_seconds")) > 0.0);
    for side in ["server", "node"] {
        let work = number(&report, &format!("/{side}_work_us_per_read"));
        assert!(work > 0.0, "{report:#}");
    }
    assert!(
        report["background_us_per_read"].is_f64() && report["coordinator_us_per_read"].is_f64()
    );
    assert_eq!([&report["wrong_answers"], &report["errors"]], [0, 0]);
    assert_eq!(report["audit"]["database_nodes"], 3);
    assert!(number(&report, "/audit/copies") > number(&report, "/audit/ram_copies"));
    assert!(volume_names(&cluster).is_empty());
}

#[test]
fn a_write_waits_for_a_slowed_flush_and_its_seal() {
    let sync_latency = Some(Duration::from_millis(20));
    let cluster = TestCluster::with(&Spec { ram: Some(1 << 20), sync_latency, ..Spec::default() });
    let trace = cluster.dir().join("writes.csv");
    fs::write(&trace, format!("node,op,block\n{}", "0,W,7\n".repeat(20))).unwrap();
    let report = cluster.onecopy("bench --depth 1 --trace").arg(trace).json();
    let [disks, witness, transit] = ["disks", "witness", "transit"]
        .map(|stage| number(&report, &format!("/write_stages_us/{stage}")));
    assert!(disks >= 40_000.0 && transit > 0.0, "{report:#}");
    let whole = number(&report, "/latency_us/write/mean");
    assert!((disks + witness + transit - whole).abs() < 1.0, "{report:#}");
}

#[test]
fn a_nodes_lanes_share_its_load_and_its_cache() {
    let flags = "bench --workload larkspur --nodes 2 --lanes 3 --access-rate 3000 --duration 1s";
    let report = small_cluster().onecopy(flags).json();
    assert!((1.0..3600.0).contains(&number(&report, "/accesses")), "{report:#}");
    assert_eq!(total(&report, "/writes_per_s"), count(&report, "write"));
    assert_eq!([&report["wrong_answers"], &report["errors"]], [0, 0]);
    assert_eq!(report["audit"]["database_nodes"], 2);
}

#[test]
fn scans_are_read_ahead_and_still_count_as_misses() {
    let mut cluster = small_cluster();
    let file = ClusterFile { read_ahead: ReadAhead::Auto, ..cluster.file().clone() };
    cluster.set_file(file).unwrap();
    let run = || cluster.onecopy("bench --duration 500ms --workload scan --depth 1").json();
    let mut scan = Value::Null;
    eventually("a block is read ahead in time", || {
        scan = run();
        count(&scan, "read_ahead") > 0
    });
    assert_eq!(scan["accesses"], count(&scan, "all_misses"));
    assert!(number(&scan, "/reads_ahead/used") > 0.0, "{scan:#}");
    assert_eq!([&scan["wrong_answers"], &scan["errors"]], [0, 0]);
}

#[test]
fn each_workload_does_what_it_is_for() {
    let mut cluster = small_cluster();
    let file = ClusterFile { read_ahead: ReadAhead::Off, ..cluster.file().clone() };
    cluster.set_file(file).unwrap();
    let run = |flags| cluster.onecopy(&format!("bench --duration 500ms --workload {flags}")).json();

    let scan = run("scan --depth 1");
    assert_eq!(scan["accesses"], count(&scan, "flash"));
    assert_eq!(scan["audit"]["copies"], 0, "neither the fill nor a scan caches anything");
    assert!(number(&scan, "/latency_us/flash/p50") >= 250.0);

    // The first round ends in any order, so the one frame may hold the next page until a warm-up.
    let ram_hits = run("ram-hits --nodes 1 --depth 1 --size 512KiB --warmup 200ms");
    assert_eq!(ram_hits["accesses"], count(&ram_hits, "all_misses"));
    assert!(number(&ram_hits, "/ram_hit_share") > 0.95, "{ram_hits:#}");

    assert_eq!([&scan["version_checks_per_s"], &ram_hits["version_checks_per_s"]], [0.0, 0.0]);

    let hot = run("hot-block");
    assert!(count(&hot, "hot_block") > 0);
    let heavy = run("write-heavy --no-victim-cache");
    assert_eq!(heavy["audit"]["ram_copies"], 0);
    assert!(count(&heavy, "write") > 0);
}

#[test]
fn reads_of_a_shared_block_are_counted_as_version_checks() {
    let cluster = small_cluster();
    let run = || cluster.onecopy("bench --workload hot-block --duration 300ms").json();
    let mut report = Value::Null;
    eventually("a node reads the hot block twice at once", || {
        report = run();
        total(&report, "/version_checks_per_s") > 0
    });
    let [checks, reads] = ["/version_checks_per_s", "/reads_per_s"].map(|it| total(&report, it));
    assert!(checks < reads, "{report:#}");
    assert_eq!((number(&report, "/version_check_share") * reads as f64).round() as u64, checks);
    let servers = onecopy_inspect::status(cluster.file()).servers;
    assert!(servers.iter().all(|it| it.counters.version_checks <= it.counters.ram_hits));
}

#[test]
fn real_pages_are_checked_as_any_others() {
    let (cluster, pages) = (small_cluster(), onecopy_bench::pages::Pages::made(1));
    let image = cluster.dir().join("pages.img");
    std::fs::write(&image, pages.blocks().as_flattened()).unwrap();
    let bench = || cluster.onecopy("bench --workload larkspur --duration 1s --pages").arg(&image);
    let report = bench().json();
    assert!(count(&report, "ram_hit") > 0 && count(&report, "write") > 0, "{report}");
    assert_eq!([&report["wrong_answers"], &report["errors"]], [0, 0]);
    std::fs::write(&image, "not pages").unwrap();
    bench().fails("not whole pages");
}

#[test]
fn one_servers_shards_can_be_left_out_of_the_ram_hits() {
    let cluster = small_cluster();
    let run = |id| {
        cluster.onecopy(&format!("bench --workload ram-hits --duration 500ms --apart-from {id}"))
    };
    let reports = [0, 1].map(|id| run(id).json());
    assert!(reports.iter().all(|it| count(it, "other_shards") <= count(it, "ram_hit")));
    let is_part = |it: &Value| (1..count(it, "ram_hit")).contains(&count(it, "other_shards"));
    assert!(reports.iter().any(is_part), "{reports:#?}");
    let refused = run(7).spawn().wait_with_output().unwrap();
    assert!(String::from_utf8_lossy(&refused.stderr).contains("server 7 leads no shard"));
    assert!(!refused.status.success() && volume_names(&cluster).is_empty());
}

#[test]
fn an_open_loop_makes_no_more_than_is_due() {
    let cluster = small_cluster();
    let report =
        cluster.onecopy("bench --workload larkspur --rate 1000 --duration 2s --seed 1").json();
    assert!((1..2200).contains(&total(&report, "/reads_per_s")), "{report:#}");
    assert_eq!(report["lateness_us"]["count"], report["accesses"]);
}

#[test]
fn a_share_of_the_warm_ups_rate_is_run_open_loop() {
    let flags = "bench --workload larkspur --depth 8 --warmup 500ms --share 0.5 --duration 2s";
    let report = small_cluster().onecopy(flags).json();
    assert_eq!(report["settings"]["share"], 0.5);
    assert_eq!(report["lateness_us"]["count"], report["accesses"]);
    let longest = report["longest_us_by_second"].as_array().unwrap();
    let longest = longest.iter().filter_map(Value::as_u64).max().unwrap_or_default();
    let classes = ["local_hit", "all_reads", "write"];
    let of_classes = classes.map(|class| number(&report, &format!("/latency_us/{class}/max")));
    assert_eq!(longest, of_classes.into_iter().fold(0.0, f64::max) as u64, "{report:#}");
}

#[test]
fn a_stall_counts_against_every_request_that_fell_due_in_it() {
    let cluster = small_cluster();
    let flags = "bench --workload scan --nodes 1 --rate 20k --duration 3s --no-audit --json";
    let run = cluster.onecopy(flags).spawn();
    wait_for_reads(&cluster);
    cluster.freeze_together((0..3).map(server)).unwrap();
    std::thread::sleep(Duration::from_millis(500));
    (0..3).for_each(|id| cluster.thaw(server(id)).unwrap());
    let (succeeded, report) = report_of(run);
    assert!(succeeded, "{report:#}");
    // A closed loop would have had a few requests in the stall, far under one in a hundred.
    assert!(number(&report, "/latency_us/all_misses/p99") > 300_000.0, "{report:#}");
    assert!(number(&report, "/lateness_us/max") > 100_000.0, "{report:#}");
}

#[test]
fn a_replay_counts_the_whole_file_once_however_it_was_saved() {
    let cluster = small_cluster();
    // Node 0 reads 50 blocks twice, while node 1 writes and then scans others, far apart.
    let lines = (0..100).map(|n| {
        format!("0,R,{}\n1,{},{}\n", n % 50, if n < 30 { "W" } else { "S" }, (n + 1) * 1_000_000u64)
    });
    let plain = format!("node,op,block\n{}", lines.collect::<String>());
    let messy = format!("\u{feff}{}", plain.replace(',', " , ").replace('\n', "\r\n\r\n"));
    let path = cluster.dir().join("trace.csv");
    fs::write(&path, &plain).unwrap();
    let from_file = cluster.onecopy("bench --cache 1MiB --trace").arg(&path);
    let from_pipe = cluster.onecopy("bench --cache 1MiB --trace -");
    for run in [from_file, from_pipe.stdin(messy.to_lowercase().as_bytes())] {
        let report = run.json();
        let [local, .., misses, writes] = CLASSES.map(|class| count(&report, class));
        assert_eq!((local + misses, writes), (170, 30));
        // A lease that lapses on a loaded machine can turn a hit into a miss, but never the reverse.
        assert!((1..=50).contains(&local), "{report:#}");
        assert_eq!(report["settings"]["nodes"], 2);
    }
}

/// Runs a load that only reads, and overwrites block 0 with `damage`. Returns the complaint.
fn complaint_about(cluster: &TestCluster, damage: fn(&Volume) -> Block) -> String {
    let flags = "bench --workload scan --size 256KiB --rate 2000 --duration 3s --json";
    let mut run = cluster.onecopy(flags).spawn();
    let intruder = cluster.client(0);
    wait_for_reads(cluster);
    let volume = intruder.volume(&volume_names(cluster)[0]).unwrap();
    volume.write(0, &damage(&volume)).unwrap();
    assert!(run.try_wait().unwrap().is_none(), "the run ended before it could see the damage");
    let (succeeded, report) = report_of(run);
    assert!(!succeeded && number(&report, "/wrong_answers") > 0.0, "{report:#}");
    report["examples"][0].as_str().unwrap().into()
}

#[test]
fn a_torn_misplaced_or_stale_block_fails_the_run() {
    let cluster = small_cluster();
    let torn = complaint_about(&cluster, |volume| {
        let mut block = *volume.scan(0).unwrap();
        block[4096..].fill(0);
        block
    });
    assert!(torn.contains("block 0") && torn.contains("torn"), "{torn}");
    let misplaced = complaint_about(&cluster, |volume| *volume.scan(1).unwrap());
    assert!(misplaced.contains("holds the contents of block"), "{misplaced}");
    let revived = complaint_about(&cluster, |volume| *volume.scan(0).unwrap());
    assert!(revived.contains("stale"), "{revived}");
}

#[test]
fn a_server_killed_under_load_costs_no_answer() {
    let mut cluster = small_cluster();
    let run =
        cluster.onecopy("bench --workload write-heavy --warmup 0 --duration 5s --json").spawn();
    wait_for_reads(&cluster);
    cluster.kill(server(1));
    let (succeeded, report) = report_of(run);
    assert!(succeeded && number(&report, "/failovers") > 0.0, "{report:#}");
    assert!(total(&report, "/writes_per_s") <= count(&report, "write"));
}

#[test]
fn an_interrupted_run_leaves_nothing_behind() {
    let cluster = small_cluster();
    let run = cluster.onecopy("bench --workload larkspur --duration 1h").spawn();
    wait_for_reads(&cluster);
    send_signal(&run, Signal::INT);
    // The nodes share its standard error, so this also waits for them.
    let output = run.wait_with_output().unwrap();
    assert_eq!(output.status.code(), Some(1));
    assert!(String::from_utf8_lossy(&output.stderr).contains("interrupted"));
    assert!(volume_names(&cluster).is_empty());
}

#[test]
fn bad_input_names_its_cause_and_makes_no_volume() {
    let cluster = small_cluster();
    Onecopy::new("bench").fails("--workload");
    for (flags, cause) in [
        ("--workload nonesuch", "larkspur"),
        ("--workload scan --nodes 0", "--nodes"),
        ("--workload scan --rate NaN", "--rate"),
        ("--workload scan --rate 100 --depth 1", "--depth"),
        ("--workload scan --share 0.8", "--warmup"),
        ("--workload scan --share 80% --depth 1 --warmup 1s", "like 0.8"),
        ("--workload scan --size 64", "--size"),
        ("--workload scan --cache 64", "with a unit"),
        ("--trace nonesuch.csv", "nonesuch.csv"),
    ] {
        cluster.onecopy(&format!("bench {flags}")).fails(cause);
    }
    cluster.onecopy("bench --trace -").stdin(b"node,op,block\n0,R,1\n0,X,2\n").fails("line 3");
    assert!(volume_names(&cluster).is_empty());
}

#[test]
fn only_administrators_join_a_run_and_their_tallies_add_up() {
    let cluster = small_cluster();
    let ports = Port::claim_any(1).unwrap();
    let address = ports[0].address();
    let flags = "bench --workload larkspur --nodes 2 --duration 1s --json --listen";
    let run = cluster.onecopy(&format!("{flags} {address}")).spawn();
    let join = || cluster.onecopy(&format!("bench --join {address}"));

    let access = Access { volumes: Default::default(), read_only: false };
    let authority = cluster.file().authority().unwrap();
    let (limited, _) = authority.issue(Holder::Node("db".into(), access), None).unwrap();
    let mut outsider = join();
    outsider.command.env("ONECOPY_CREDENTIAL", limited);
    outsider.fails("administrator");

    let nodes = [join().spawn(), join().spawn()];
    let (succeeded, report) = report_of(run);
    assert!(succeeded, "{report:#}");
    assert!(count(&report, "write") > 0);
    assert_eq!(total(&report, "/writes_per_s"), count(&report, "write"));
    assert_eq!(report["audit"]["database_nodes"], 2);
    assert_eq!(report["node_hosts"], serde_json::json!([address.ip(), address.ip()]));
    let phases = report["phases"].as_array().unwrap();
    let names = Vec::from_iter(phases.iter().map(|it| it["name"].as_str().unwrap()));
    assert_eq!(names, ["filling", "warming up", "measuring"]);
    let of_node = |node, field| number(&report, &format!("/phases/2/nodes/{node}/{field}"));
    let of_both = |field| (of_node(0, field) + of_node(1, field)) as u64;
    assert_eq!(of_both("all_reads_us/count"), count(&report, "all_reads"));
    assert_eq!(of_node(0, "seconds").max(of_node(1, "seconds")), number(&report, "/seconds"));
    for mut node in nodes {
        assert!(node.wait().unwrap().success());
    }
    assert!(volume_names(&cluster).is_empty());
}
