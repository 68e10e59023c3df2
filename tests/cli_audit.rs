//! `audit` and `where` on real servers and nodes that are broken on purpose.

mod common;

use common::TestCluster;
use common::gateway::Gateway;
use common::process::send_signal;
use rustix::process::Signal;
use serde_json::Value;

fn failed_audit(cluster: &TestCluster, cause: &str) -> Value {
    serde_json::from_str(&cluster.onecopy("audit --json").fails(cause)).unwrap()
}

#[test]
#[cfg(debug_assertions)]
fn servers_that_keep_what_they_grant_are_caught() {
    use std::{io, thread};

    use onecopy_client::Placement;
    use onecopy_protocol::guard::Guard;
    use onecopy_wire::ServerId;

    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    // A guard is off for one thread, so these servers run in this process, until `_alive` is dropped.
    let _alive = [0, 1].map(|id| {
        cluster.kill(common::server(id));
        let (file, data) =
            (cluster.file().clone(), cluster.data_dir(common::server(id)).to_owned());
        let (stop, alive) = io::pipe().unwrap();
        let run = move || onecopy_server::run_until(&file, ServerId(id), &data, stop).unwrap();
        thread::spawn(|| Guard::BreakBeforeMake.without(run));
        cluster.settle();
        alive
    });
    let volume = cluster.client(1 << 20).volume("db").unwrap();
    common::fill(&volume, 0..20, 0, Placement::Evict);
    assert_eq!(cluster.onecopy("audit").json()["ram_copies"], 20);

    common::assert_holds(&volume, 0..5, 0);
    let audit = failed_audit(&cluster, "found damage");
    assert_eq!((audit["copies"].as_u64(), audit["duplicates"].as_u64()), (Some(25), Some(5)));
    let location = cluster.onecopy("where db 4").fails("several copies");
    assert!(location.contains("in the RAM of server") && location.contains("in database node"));
}

#[test]
fn a_frozen_database_node_is_named_and_a_dead_one_is_forgotten() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    let mut gateway = Gateway::start(&cluster, "db --shared");
    gateway.connect().write(0, &common::pattern(0, 0));
    assert_eq!(cluster.onecopy("audit").json()["database_nodes"], 1);

    send_signal(&gateway.process.0, Signal::STOP);
    let audit = failed_audit(&cluster, "could not reach");
    assert!(audit["unreachable"][0]["node"].as_str().unwrap().contains("(nbd db, pid "), "{audit}");
    assert_eq!(audit["miscounted"], 0);

    gateway.end(Signal::KILL);
    common::eventually("its lease ends", || cluster.onecopy("audit").output().status.success());
    assert_eq!(cluster.onecopy("where db 0").json()["copies"], serde_json::json!([]));
}

#[test]
fn two_disks_with_other_bytes_for_one_version_are_caught() {
    use onecopy_client::Placement;
    use onecopy_server_rules::disk::DiskBlocks;
    use onecopy_store::{TierOptions, Tiers};
    use onecopy_wire::peer::Record;
    use onecopy_wire::{BlockAddr, Content};

    const BLOCKS: u64 = 1500;
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    // All in one shard, so that its listing has several pages.
    let (addr, shards) = (|block| BlockAddr::new(volume.id(), block), 16);
    let shard = addr(0).shard(shards);
    let blocks = (0..).filter(|&it| addr(it).shard(shards) == shard).take(BLOCKS as usize);
    let (blocks, bytes) = (Vec::from_iter(blocks), common::pattern(0, 0));
    volume.write_many(blocks.iter().map(|&it| (it, &bytes[..])), Placement::Uncached).unwrap();
    cluster.onecopy("audit").ok();

    let mut unscrubbed = cluster.file().clone();
    unscrubbed.scrub_period = std::time::Duration::ZERO;
    unscrubbed.save(cluster.file_path()).unwrap();
    (0..2).for_each(|id| cluster.terminate(common::server(id)).unwrap());
    let last = blocks.iter().map(|&it| addr(it)).max_by_key(|it| (it.region(), *it)).unwrap();
    let mut disk =
        Tiers::open(cluster.data_dir(common::server(1)), TierOptions::default()).unwrap();
    let (version, other) = (disk.version(shard, last), common::pattern(0, 1));
    let content = Some(Content::of(other[..].try_into().unwrap()));
    let record_id = disk.stage(shard, &Record::Copy { addr: last, version, content });
    disk.publish(record_id);
    disk.close().unwrap();
    cluster.start_all().unwrap();
    cluster.settle();
    assert_eq!(failed_audit(&cluster, "found damage")["diverged"], 1);
}
