//! `volume`, `read`, `write`, `where` and `audit` on a sound cluster of real processes.

mod common;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use common::{TestCluster, eventually, pattern};
use onecopy_client::{Access, EngineOptions, EngineVolume, Placement};
use onecopy_cluster::Control;
use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};
use rand::Rng;
use serde_json::json;

const MIB: u64 = 1 << 20;

#[test]
fn a_volume_is_made_written_grown_and_deleted() {
    let cluster = TestCluster::start(2);
    assert_eq!(cluster.onecopy("volume list").json(), json!([]));
    let made = cluster.onecopy("volume create db --size 1MB").json();
    assert_eq!((&made["blocks"], &made["victim_cache"]), (&json!(123), &json!(true)));
    let listed = cluster.onecopy("volume list").json();
    assert_eq!(listed.as_array().unwrap().len(), 1);
    made.as_object().unwrap().iter().for_each(|(key, value)| assert_eq!(listed[0][key], *value));

    assert_eq!(cluster.onecopy("read db 122").bytes(), ZERO_BLOCK);
    cluster.onecopy("write db 122").stdin(&pattern(122, 0)).ok();
    cluster.onecopy("volume resize db --size 2MiB").ok();
    cluster.onecopy("write db 255").stdin(&pattern(255, 0)).ok();
    assert_eq!(cluster.onecopy("read db 122").bytes(), pattern(122, 0));
    assert!(cluster.onecopy("read db 255").json()["hex"].as_str().unwrap().starts_with("3c626c"));
    assert!(cluster.onecopy("volume list").ok().contains("2.0 MiB"));

    cluster.onecopy("volume delete db --yes").ok();
    cluster.onecopy("read db 122").fails("there is no volume");
    cluster.onecopy("volume create db --size 1MiB").ok();
    assert_eq!(cluster.onecopy("read db 122").bytes(), ZERO_BLOCK);
    cluster.onecopy("audit").ok();
}

#[test]
fn a_deleted_volume_leaves_every_cache() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 4MiB").ok();
    let volume = cluster.client(MIB).volume("db").unwrap();
    common::fill(&volume, 0..256, 0, Placement::Evict);
    common::assert_holds(&volume, 0..64, 0);
    assert_eq!(cluster.onecopy("audit").json()["copies"], 256);
    cluster.onecopy("volume delete db --yes").ok();
    eventually("no copy is left", || cluster.onecopy("audit").json()["copies"] == 0);
    assert!(volume.read(0).is_err());
}

#[test]
fn bad_input_is_named_and_changes_nothing() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 64KiB").ok();
    let version = cluster.onecopy("write db 7").stdin(&pattern(7, 0)).json()["version"].clone();
    for (line, cause) in [
        ("read db 8", "out of range"),
        ("write db 8", "out of range"),
        ("where db 8", "out of range"),
        ("read db 18446744073709551615", "out of range"),
        ("write db 18446744073709551615", "out of range"),
        ("where db 18446744073709551615", "out of range"),
        ("write db 7 --if-version 0", "has changed"),
        ("read other 0", "there is no volume"),
        ("write other 0", "there is no volume"),
        ("where other 0", "there is no volume"),
        ("volume delete other", "there is no volume"),
        ("volume resize other --size 1MiB", "there is no volume"),
        ("volume create db --size 1MiB", "already exists"),
        ("volume create a/b --size 1MiB", "cannot name a volume"),
        ("volume create huge --size 9PiB", "choose a size"),
        ("volume resize db --size 0", "choose a size"),
    ] {
        cluster.onecopy(line).stdin(&pattern(7, 1)).fails(cause);
    }
    for length in [0, BLOCK_SIZE - 1, BLOCK_SIZE + 1, 1 << 20] {
        cluster.onecopy("write db 7").stdin(&vec![1; length]).fails("exactly 8192 bytes");
    }
    assert_eq!(cluster.onecopy("read db 7").bytes(), pattern(7, 0));
    assert_eq!(cluster.onecopy("where db 7").json()["version"], version);
    cluster.onecopy(&format!("write db 7 --if-version {version}")).stdin(&pattern(7, 2)).ok();
}

#[test]
fn a_closed_pipe_is_no_failure() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    for line in ["read db 0", "status", "status --json", "audit", "volume list", "where db 0"] {
        let mut call = cluster.onecopy(line);
        call.command.stdout(std::io::pipe().unwrap().1);
        assert_eq!(call.output().status.code(), Some(0), "{line}");
    }
}

#[test]
fn a_volume_of_64_tib_is_thin_and_shrinks_at_once() {
    let mut cluster = TestCluster::start(2);
    let blocks = cluster.onecopy("volume create vast --size 64TiB").json()["blocks"].as_u64();
    let spread = [0, 1 << 20, 1 << 32, blocks.unwrap() - 1];
    for block in spread {
        cluster.onecopy(&format!("write vast {block}")).stdin(&pattern(block, 0)).ok();
    }
    cluster.stop();
    cluster.start_all().unwrap();
    cluster.settle();
    for block in spread {
        assert_eq!(cluster.onecopy(&format!("read vast {block}")).bytes(), pattern(block, 0));
    }
    cluster.freeze_together(cluster.processes()).unwrap();
    let stored = common::files(cluster.dir()).into_iter().map(|it| it.metadata().unwrap().len());
    assert!(stored.sum::<u64>() < 1024 * MIB);
    cluster.processes().into_iter().for_each(|role| cluster.thaw(role).unwrap());
    cluster.onecopy("volume resize vast --size 1MiB --yes").ok();
    cluster.onecopy("volume resize vast --size 64TiB").ok();
    assert_eq!(cluster.onecopy(&format!("read vast {}", spread[3])).bytes(), ZERO_BLOCK);
}

#[test]
fn an_interrupted_shrink_is_finished_beside_an_engine_that_has_attached_since() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 2MiB").ok();
    common::fill(&cluster.client(0).volume("db").unwrap(), 0..256, 0, Placement::Uncached);
    let control = Control::new(cluster.file());
    control.resize_volume(&control.volume("db").unwrap(), 128).unwrap();
    let options = EngineOptions { access: Access::Exclusive, ..EngineOptions::default() };
    let engine = EngineVolume::open(cluster.file(), "db", options).unwrap();
    assert_eq!(cluster.onecopy("volume resize db --size 1MiB --yes").json()["shrinking"], false);
    cluster.onecopy("volume resize db --size 2MiB").ok();
    engine.detach().unwrap();
    let volume = cluster.client(0).volume("db").unwrap();
    common::assert_holds(&volume, 0..128, 0);
    assert!(volume.read_many(128..256).unwrap().iter().all(|page| **page == ZERO_BLOCK));
}

#[test]
fn an_interrupted_shrink_is_finished_and_leaves_no_old_block_in_any_cache() {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create db --size 16MiB").ok();
    let volume = cluster.client(8 * MIB).volume("db").unwrap();
    common::fill(&volume, 0..2048, 0, Placement::Keep);
    // All that a `resize` has done if it is killed right after it starts.
    let control = Control::new(cluster.file());
    control.resize_volume(&control.volume("db").unwrap(), 128).unwrap();
    cluster.onecopy("volume resize db --size 16MiB").fails("last shrink");
    assert!(cluster.onecopy("status").ok().contains("shrink-unfinished"));

    assert_eq!(cluster.onecopy("volume resize db --size 1MiB --yes").json()["shrinking"], false);
    cluster.onecopy("volume resize db --size 16MiB").ok();
    eventually("the node sees the new size", || volume.blocks() == 2048);
    common::assert_holds(&volume, 0..128, 0);
    assert!(volume.read_many(128..2048).unwrap().iter().all(|page| **page == ZERO_BLOCK));
    cluster.onecopy("audit").ok();
}

#[test]
#[cfg(debug_assertions)]
fn a_shrink_that_slept_through_its_end_discards_nothing_written_since() {
    use rustix::process::Signal;

    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1GiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    let map = Control::new(cluster.file()).map().unwrap();
    let is_first =
        |&block: &u64| map.locate(onecopy_wire::BlockAddr::new(volume.id(), block)).shard.0 == 0;
    let blocks: Vec<_> = (128..).filter(is_first).take(1000).collect();
    let fill = |round| {
        let pages: Vec<_> = blocks.iter().map(|&block| (block, pattern(block, round))).collect();
        volume.write_many(pages.iter().map(|it| (it.0, &it.1[..])), Placement::Uncached).unwrap();
    };
    fill(0);
    // While the mirror's disk hangs, the primary turns away the discards that it has no room for.
    let fault = cluster.data_dir(common::server(map.shards[0].home[1].0)).join("fault");
    std::fs::write(&fault, "hang").unwrap();
    let busy = || {
        let status = cluster.onecopy("status").json();
        status["servers"][map.shards[0].home[0].0 as usize]["busy"].as_u64().unwrap()
    };
    let before = busy();
    let mut sleeper = cluster.onecopy("volume resize db --size 1MiB --yes").spawn();
    eventually("it is turned away", || busy() > before);
    let signal = |signal| common::process::send_signal(&sleeper, signal);
    signal(Signal::STOP);
    std::fs::remove_file(fault).unwrap();

    cluster.onecopy("volume resize db --size 1MiB --yes").ok();
    cluster.onecopy("volume resize db --size 1GiB").ok();
    fill(1);
    signal(Signal::CONT);
    sleeper.wait().unwrap();
    let pages = volume.read_many(blocks.iter().copied()).unwrap();
    let lost = blocks.iter().zip(pages).filter(|(block, page)| page[..] != pattern(**block, 1));
    assert_eq!(lost.count(), 0);
}

#[test]
fn where_follows_a_block_from_cache_to_cache() {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create db --size 1MiB").ok();
    let locate = || cluster.onecopy("where db 5").json();
    let version = cluster.onecopy("write db 5").stdin(&pattern(5, 0)).json()["version"].clone();
    let location = locate();
    assert_eq!((&location["version"], &location["copies"]), (&version, &json!([])));
    assert_ne!(location["primary"].as_u64().unwrap(), location["mirror"].as_u64().unwrap());

    let volume = cluster.client(MIB).volume("db").unwrap();
    volume.read(5).unwrap();
    let copies = locate()["copies"].clone();
    assert_eq!((&copies[0]["tier"], &copies[1]), (&json!("database"), &json!(null)));
    assert_eq!(copies[0]["node"], volume.client().id().to_string());

    volume.evict(5);
    eventually("the block is in RAM", || locate()["copies"][0]["tier"] == "ram");
    assert_eq!(locate()["copies"][0]["node"], location["primary"]);
    assert!(cluster.onecopy("where db 5").ok().contains("in the RAM of server"));
    assert_eq!(cluster.onecopy("read db 5").json()["source"], "ram");
    assert_eq!(cluster.onecopy("audit").json()["copies"], 1);

    cluster.onecopy("volume victim-cache db off").ok();
    cluster.onecopy("write db 5 --evict").stdin(&pattern(5, 1)).ok();
    assert_eq!(locate()["copies"], json!([]));
    cluster.onecopy("volume victim-cache db on").ok();
    cluster.onecopy("write db 5 --evict").stdin(&pattern(5, 2)).ok();
    assert_eq!(locate()["copies"][0]["tier"], "ram");
}

#[test]
fn audit_and_where_raise_no_false_alarm_under_load() {
    let cluster = TestCluster::start(3);
    cluster.onecopy("volume create db --size 8MiB").ok();
    let done = AtomicBool::new(false);
    let hammer = || {
        let (volume, mut rng) = (cluster.client(MIB).volume("db").unwrap(), rand::rng());
        while !done.load(Ordering::Relaxed) {
            volume.read_many((0..16).map(|_| rng.random_range(0..1024)).chain([3])).unwrap();
            volume.write(rng.random_range(0..1024), &pattern(0, 0)).unwrap();
        }
    };
    thread::scope(|scope| {
        (0..3).for_each(|_| drop(scope.spawn(hammer)));
        let checks = scope.spawn(|| {
            let audit = || cluster.onecopy("audit").json();
            eventually("RAM has filled", || audit()["ram_copies"].as_u64() > Some(300));
            for _ in 0..20 {
                assert!(audit()["database_nodes"].as_u64() > Some(0));
                cluster.onecopy("where db 3").ok();
            }
        });
        let checked = checks.join();
        done.store(true, Ordering::Relaxed);
        checked.unwrap();
    });
}

#[test]
fn without_a_terminal_only_a_yes_destroys_data() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    cluster.onecopy("write db 100").stdin(&pattern(100, 0)).ok();
    for line in
        ["volume resize db --size 200", "volume resize db --size 512KiB", "volume delete db"]
    {
        cluster.onecopy(line).stdin(b"yes\n").fails("repeat the command with --yes");
    }
    cluster.onecopy("volume resize db --size 1MiB").ok();
    assert_eq!(cluster.onecopy("read db 100").bytes(), pattern(100, 0));
}

#[test]
fn a_growth_that_another_has_overtaken_shrinks_nothing() {
    let cluster = TestCluster::start(2);
    let control = Control::new(cluster.file());
    let seen = control.create_volume("db", 100).unwrap();
    assert_eq!(control.grow_volume(&seen, 300).unwrap().unwrap().blocks, 300);
    assert_eq!(control.grow_volume(&seen, 200).unwrap(), None);
    assert_eq!(control.volume("db").unwrap().blocks, 300);
}
