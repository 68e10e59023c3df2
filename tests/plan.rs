//! `plan` beside a running cluster, a recorded trace, and a volume's limit on storage RAM.

mod common;

use std::fs::{self, File};

use common::{Onecopy, TestCluster, eventually, fill, pattern, scratch};
use onecopy_client::{Client, Options, Placement, ReadAhead, Recording};
use onecopy_launch::Spec;
use onecopy_wire::block::mix;

const MIB: u64 = 1 << 20;

/// Two servers with 256 blocks of RAM each.
fn small_cluster() -> TestCluster {
    TestCluster::with(&Spec { servers: Some(2), ram: Some(2 * MIB), ..Spec::default() })
}

#[test]
fn a_recorded_node_gets_the_flash_reads_that_plan_predicts() {
    let cluster = small_cluster();
    cluster.onecopy("volume create db --size 32MiB --no-compression").ok();
    let path = cluster.dir().join("trace.csv");
    let recording = Recording::new(File::create(&path).unwrap()).unwrap();
    // `plan` does not model read-ahead.
    let options =
        Options { cache: MIB / 2, read_ahead: Some(ReadAhead::Off), ..Options::default() };
    let client = Client::connect(cluster.file(), options).unwrap();
    let volume = client.volume("db").unwrap().recorded(&recording);
    for draw in 0..20_000 {
        let block = mix(draw) % (1 << (mix(!draw) % 13));
        match draw % 100 {
            0 => drop(volume.write(block, &pattern(block, 0)).unwrap()),
            1..5 => drop(volume.scan(block).unwrap()),
            _ => drop(volume.read(block).unwrap()),
        }
    }
    recording.finish().unwrap();
    let text = fs::read_to_string(&path).unwrap();
    assert_eq!([",W,", ",S,", ",R,"].map(|op| text.matches(op).count()), [200, 800, 19_000]);

    let plan = Onecopy::new("plan --servers 2 --ram 2MiB --cache 512KiB --trace").arg(&path).json();
    let predicted = plan["rows"][0]["onecopy"]["flash_share"].as_f64().unwrap();
    let [ram, flash] = ["ram_hits", "flash_reads"].map(|it| cluster.total(it) as f64);
    let measured = flash / (ram + flash);
    assert!((measured - predicted).abs() < 0.02, "{measured} against {predicted}");
}

#[test]
fn a_limited_volume_leaves_room_for_the_others() {
    // It counts every slot, and several lanes keep a few vacant while RAM moves between them.
    let (ram, threads) = (Some(2 * MIB), Some(onecopy_launch::Threads::Each(1)));
    let cluster = TestCluster::with(&Spec { servers: Some(2), ram, threads, ..Spec::default() });
    let client = cluster.client(MIB);
    let [greedy, modest] = ["greedy", "modest"].map(|name| {
        cluster.onecopy(&format!("volume create {name} --size 32MiB --no-compression")).ok();
        client.volume(name).unwrap()
    });
    fill(&greedy, 0..1024, 0, Placement::Evict);
    assert_eq!(cluster.total("ram_blocks"), 512);
    assert_eq!(cluster.onecopy("volume ram-limit greedy 1MiB").json()["ram_limit"], 0.25);
    eventually("the excess is dropped", || cluster.total("ram_blocks") == 128);

    fill(&modest, 0..160, 0, Placement::Evict);
    (0..3).for_each(|_| common::assert_holds(&greedy, 0..1024, 0));
    assert_eq!(cluster.total("dropped_overtaken"), 0);
    cluster.onecopy("volume victim-cache greedy off").ok();
    eventually("only the other volume is left", || cluster.total("ram_blocks") == 160);

    cluster.onecopy("volume victim-cache greedy on").ok();
    assert!(cluster.onecopy("volume ram-limit greedy 100%").json()["ram_limit"].is_null());
    eventually("it fills RAM again", || {
        fill(&greedy, 1024..2048, 0, Placement::Evict);
        cluster.total("ram_blocks") == 512
    });
    cluster.onecopy("audit").ok();
    cluster.onecopy("volume ram-limit greedy 25").fails("nor a share");
}

#[test]
fn plan_reads_a_pipe_and_draws_a_plot() {
    let dir = scratch();
    let plot = dir.path().join("plot.svg");
    let trace = "\u{feff}Node,Op,Block\r\n0, r, 5\r\n\r\n0,R,6\r\n0,R,5\r\n";
    let plan = Onecopy::new("plan --trace - --cache 8KiB --ram 0,8KiB --plot").arg(&plot);
    let rows = plan.stdin(trace.as_bytes()).json()["rows"].clone();
    assert_eq!([0, 1].map(|row| rows[row]["onecopy"]["flash_reads"].clone()), [3, 2]);
    assert!(fs::read_to_string(plot).unwrap().starts_with("<svg"));
    Onecopy::new("plan --trace -").stdin(b"node,op,block\n0,R,5\n0,Q,5\n").fails("line 3");
    Onecopy::new("plan --workload loop --size 1TiB").fails("--size");
    Onecopy::new("plan --workload loop --size 1MiB --skip 100%").fails("--skip");
}
