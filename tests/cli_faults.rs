//! What an operator sees and does when servers, disks and coordinators fail.

mod common;

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use common::{TestCluster, eventually, pattern, server};
use onecopy_client::Placement;
use onecopy_launch::Role;
use serde_json::{Value, json};

const BLOCKS: Range<u64> = 0..1024;

/// Two servers, so that each stores every block, and a volume `db` written in round 0.
fn filled_pair() -> TestCluster {
    let mut cluster = TestCluster::like_init(2);
    cluster.onecopy("volume create db --size 8MiB").ok();
    fill(&cluster, BLOCKS, 0);
    cluster.settle();
    cluster
}

fn fill(cluster: &TestCluster, blocks: Range<u64>, round: u32) {
    common::fill(&cluster.client(0).volume("db").unwrap(), blocks, round, Placement::Uncached);
}

#[track_caller]
fn assert_holds(cluster: &TestCluster, blocks: Range<u64>, round: u32) {
    common::assert_holds(&cluster.client(0).volume("db").unwrap(), blocks, round);
}

fn status(cluster: &TestCluster) -> Value {
    cluster.onecopy("status").json()
}

fn rejoin(cluster: &mut TestCluster, role: Role) {
    cluster.restart(role).unwrap();
    cluster.settle();
}

/// Copies the directory of a stopped process.
fn back_up(cluster: &TestCluster, role: Role) -> PathBuf {
    let (data, backup) = (cluster.data_dir(role), cluster.dir().join("backup"));
    for file in common::files(data) {
        let copy = backup.join(file.strip_prefix(data).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(file, copy).unwrap();
    }
    backup
}

/// Kills a process, and leaves it the disk in `backup`, or an empty one.
fn swap_disk(cluster: &mut TestCluster, role: Role, backup: Option<&Path>) {
    cluster.kill(role);
    fs::remove_dir_all(cluster.data_dir(role)).unwrap();
    if let Some(backup) = backup {
        fs::rename(backup, cluster.data_dir(role)).unwrap();
    }
}

/// Leaves round 1 on server 0 alone, with both servers stopped.
fn strand_writes_on_server_0(cluster: &mut TestCluster) {
    cluster.kill(server(1));
    fill(cluster, BLOCKS, 1);
    cluster.kill(server(0));
}

#[test]
fn a_killed_server_is_reported_then_catches_up_on_what_it_missed() {
    let mut cluster = filled_pair();
    cluster.kill(server(0));
    fill(&cluster, 0..100, 1);
    eventually("the mirror serves", || status(&cluster)["verdict"] == "degraded");
    let screen = cluster.onecopy("status").ok();
    assert!(screen.starts_with("DEGRADED"), "{screen}");
    assert!(
        screen.contains("lack a second copy, since 20") && screen.contains("server 0: not run")
    );
    let audit = cluster.onecopy("audit --json").fails("could not reach");
    let audit: Value = serde_json::from_str(&audit).unwrap();
    assert_eq!(audit["unreachable"][0]["node"], "server 0");

    rejoin(&mut cluster, server(0));
    assert!((100..200).contains(&cluster.total("resync_copies")));
    assert_eq!(cluster.onecopy("audit").json()["shards_compared"], 256);
    cluster.kill(server(1));
    assert_holds(&cluster, 0..100, 1);
    assert_holds(&cluster, 100..BLOCKS.end, 0);
}

#[test]
fn a_frozen_server_is_reported_and_its_stale_ram_is_never_read() {
    let mut cluster = filled_pair();
    common::fill(&cluster.client(0).volume("db").unwrap(), BLOCKS, 1, Placement::Evict);
    assert!(status(&cluster)["servers"][0]["ram_blocks"].as_u64() > Some(0));
    cluster.freeze(server(0)).unwrap();
    assert_eq!(status(&cluster)["servers"][0]["state"], "silent");
    fill(&cluster, BLOCKS, 2);
    cluster.thaw(server(0)).unwrap();
    assert_holds(&cluster, BLOCKS, 2);
    cluster.settle();
    assert_holds(&cluster, BLOCKS, 2);
    cluster.onecopy("audit").ok();
}

#[test]
fn an_old_disk_and_an_empty_one_are_brought_up_to_date() {
    let mut cluster = filled_pair();
    cluster.kill(server(0));
    let old = back_up(&cluster, server(0));
    rejoin(&mut cluster, server(0));
    fill(&cluster, BLOCKS, 1);
    // Each disk is refilled from the other, so the data survives only if both resyncs are whole.
    for (role, disk) in [(server(0), Some(old.as_path())), (server(1), None)] {
        swap_disk(&mut cluster, role, disk);
        rejoin(&mut cluster, role);
        cluster.onecopy("audit").ok();
    }
    cluster.kill(server(0));
    assert_holds(&cluster, BLOCKS, 1);
}

#[test]
fn a_shrink_outlasts_a_server_and_its_discards_reach_that_server_later() {
    let mut cluster = filled_pair();
    cluster.freeze(server(0)).unwrap();
    let resize = cluster.onecopy("volume resize db --size 1MiB --yes").spawn();
    let control = onecopy_cluster::Control::new(cluster.file());
    eventually("it has begun", || control.volume("db").unwrap().blocks == 128);
    cluster.kill(server(0));
    let resized = resize.wait_with_output().unwrap();
    assert!(resized.status.success(), "{resized:?}");
    cluster.onecopy("volume resize db --size 8MiB").fails("cannot grow until");
    rejoin(&mut cluster, server(0));
    cluster.onecopy("volume resize db --size 8MiB").ok();
    cluster.kill(server(1));
    assert_holds(&cluster, 0..128, 0);
    let regained = cluster.client(0).volume("db").unwrap().read_many(128..BLOCKS.end).unwrap();
    assert!(regained.iter().all(|page| **page == onecopy_wire::ZERO_BLOCK));
}

#[test]
#[cfg(debug_assertions)]
fn a_full_or_hung_disk_is_reported() {
    let mut cluster = filled_pair();
    let fault = cluster.data_dir(server(0)).join("fault");
    fs::write(&fault, "full").unwrap();
    let write = || cluster.onecopy("write db 0").stdin(&pattern(0, 0));
    eventually("writes fail", || !write().output().status.success());
    write().fails("disk is full");
    assert!(cluster.onecopy("status").ok().contains("disk-full: server 0"));
    assert_holds(&cluster, BLOCKS, 0);
    fs::remove_file(&fault).unwrap();
    eventually("writes work", || write().output().status.success());

    fs::write(&fault, "hang").unwrap();
    eventually("it is noticed", || {
        write().ok();
        status(&cluster)["servers"][0]["state"] == "disk-hung"
    });
    fill(&cluster, BLOCKS, 1);
    assert_eq!(status(&cluster)["healthy"], false);
    fs::remove_file(&fault).unwrap();
    cluster.settle();
    assert_holds(&cluster, BLOCKS, 1);
}

#[test]
fn a_corrupt_block_is_repaired_from_the_mirror() {
    let mut cluster = filled_pair();
    let primary = cluster.onecopy("where db 500").json()["primary"].as_u64().unwrap() as u32;
    let (block, mut flipped) = (pattern(500, 0), 0);
    for path in common::files(cluster.data_dir(server(primary))) {
        let bytes = fs::read(&path).unwrap();
        if let Some(offset) = bytes.windows(block.len()).position(|window| window == block) {
            let file = File::options().write(true).open(path).unwrap();
            file.write_all_at(b"rot", offset as u64 + 4000).unwrap();
            file.sync_all().unwrap();
            flipped += 1;
        }
    }
    assert!(flipped > 0);
    assert_eq!(cluster.onecopy("read db 500").bytes(), block);
    eventually("the repair is counted", || cluster.total("repairs") == 1);
    cluster.kill(server(1 - primary));
    assert_holds(&cluster, BLOCKS, 0);
}

#[test]
fn a_server_that_never_returns_from_a_power_cut_is_declared_lost() {
    let mut cluster = filled_pair();
    cluster.onecopy("declare-lost 1 --yes").fails("server 1 is running");
    cluster.onecopy("declare-lost 7 --yes").fails("server 7");
    cluster.stop();
    for role in cluster.processes().into_iter().filter(|&role| role != server(1)) {
        cluster.restart(role).unwrap();
    }
    let waits = |status: &onecopy_inspect::Status| status.servers[0].pid.is_some();
    cluster.wait_until(common::PATIENCE, |status| waits(status) && status.has_leader()).unwrap();
    assert!(cluster.onecopy("status").ok().contains("declare-lost"));

    cluster.onecopy("declare-lost 1").fails("repeat the command with --yes");
    assert_eq!(cluster.onecopy("declare-lost 1 --dry-run").json()["at_risk"], json!([]));
    assert_eq!(status(&cluster)["verdict"], "unavailable");
    cluster.onecopy("declare-lost 1 --yes").ok();
    assert_holds(&cluster, BLOCKS, 0);
    swap_disk(&mut cluster, server(1), None);
    rejoin(&mut cluster, server(1));
    cluster.onecopy("audit").ok();
}

#[test]
fn an_outdated_mirror_serves_only_once_the_loss_is_accepted() {
    let mut cluster = filled_pair();
    common::let_disks_note_their_commits();
    strand_writes_on_server_0(&mut cluster);
    cluster.restart(server(1)).unwrap();
    eventually("it answers", || status(&cluster)["servers"][1]["state"] == "waiting");
    assert!(cluster.onecopy("declare-lost 0 --dry-run").ok().contains("AT RISK"));
    assert!(cluster.onecopy("declare-lost 0 --yes").ok().contains("shards stay unavailable"));
    let control = onecopy_cluster::Control::new(cluster.file());
    let (map, volume) = (control.map().unwrap(), control.volume("db").unwrap().id);
    for block in BLOCKS {
        let entry = map.locate(onecopy_wire::BlockAddr::new(volume, block));
        assert_eq!(entry.primary.unwrap().server.0, 0, "block {block} went to the outdated mirror");
    }
    assert_eq!(status(&cluster)["verdict"], "unavailable");
    cluster.onecopy("declare-lost 0 --yes --accept-data-loss").ok();
    assert_holds(&cluster, BLOCKS, 0);
    // The lost writes stay lost, even if their disk turns up after all.
    rejoin(&mut cluster, server(0));
    assert_holds(&cluster, BLOCKS, 0);
    cluster.onecopy("audit").ok();
}

#[test]
fn a_declaration_without_accepting_the_loss_keeps_the_writes_for_the_disks_return() {
    let mut cluster = filled_pair();
    strand_writes_on_server_0(&mut cluster);
    cluster.restart(server(1)).unwrap();
    cluster.onecopy("declare-lost 0 --yes").ok();
    rejoin(&mut cluster, server(0));
    assert_holds(&cluster, BLOCKS, 1);
}

#[test]
fn an_emptied_last_disk_refuses_to_serve_until_the_loss_is_accepted() {
    let mut cluster = filled_pair();
    cluster.onecopy("accept-loss 0 --yes").fails("no loss to accept");
    cluster.onecopy("accept-loss 0 --dry-run").fails("no loss to accept");
    strand_writes_on_server_0(&mut cluster);
    swap_disk(&mut cluster, server(0), None);
    cluster.restart(server(0)).unwrap();
    eventually("it knows", || status(&cluster)["servers"][0]["state"] == "behind");
    assert!(cluster.onecopy("status").ok().contains("accept-loss"));
    cluster.onecopy("read db 0").fails("missing acknowledged writes");
    cluster.onecopy("accept-loss 0 --yes").fails("server 1 may have a better copy");
    cluster.onecopy("read db 0").fails("missing acknowledged writes");
    cluster.onecopy("accept-loss 0 --force").fails("AT RISK");
    cluster.onecopy("accept-loss 0 --force --yes").ok();
    eventually("it serves", || status(&cluster)["verdict"] == "degraded");
    assert_eq!(cluster.onecopy("read db 0").bytes(), onecopy_wire::ZERO_BLOCK);
    rejoin(&mut cluster, server(1));
    cluster.kill(server(0));
    assert_eq!(cluster.onecopy("read db 0").bytes(), onecopy_wire::ZERO_BLOCK);
}

#[test]
fn a_lone_disk_that_lost_only_its_very_last_write_refuses_to_serve() {
    for servers in [2, 3] {
        let mut cluster = TestCluster::like_init(servers);
        cluster.onecopy("volume create db --size 8MiB").ok();
        let is_on_the_pair = |block: &u64| {
            let place = cluster.onecopy(&format!("where db {block}")).json();
            (&place["primary"], &place["mirror"]) == (&json!(0), &json!(1))
        };
        let block = BLOCKS.step_by(16).find(is_on_the_pair).unwrap();
        cluster.kill(server(1));
        let volume = cluster.client(0).volume("db").unwrap();
        let write = |round| common::fill(&volume, block..block + 1, round, Placement::Uncached);
        (0..3).for_each(write);
        cluster.freeze(server(0)).unwrap();
        let old = back_up(&cluster, server(0));
        cluster.thaw(server(0)).unwrap();
        write(3);
        cluster.freeze(server(0)).unwrap();
        drop(volume);
        swap_disk(&mut cluster, server(0), Some(&old));
        cluster.restart(server(0)).unwrap();
        cluster.onecopy(&format!("read db {block}")).fails("missing acknowledged writes");
    }
}

fn back_up_pair(cluster: &mut TestCluster) -> [PathBuf; 2] {
    [0, 1].map(|id| {
        let backup = cluster.dir().join(format!("backup-{id}"));
        cluster.freeze(server(id)).unwrap();
        fs::rename(back_up(cluster, server(id)), &backup).unwrap();
        cluster.thaw(server(id)).unwrap();
        backup
    })
}

/// That release noted its writes with no witness in the format of the note of floors.
#[test]
fn the_hosts_notes_of_0_3_0_expose_disks_that_lose_a_write_and_pass_those_that_keep_it() {
    for is_lost in [false, true] {
        let mut cluster = filled_pair();
        let roles = cluster.processes();
        cluster.freeze_together(roles.clone()).unwrap();
        let backups = Vec::from_iter(roles.iter().map(|&role| {
            let backup = cluster.data_dir(role).with_extension("old");
            fs::rename(back_up(&cluster, role), &backup).map(|()| backup).unwrap()
        }));
        roles.iter().for_each(|&role| cluster.thaw(role).unwrap());
        fill(&cluster, 0..1, 1);
        std::thread::sleep(Duration::from_secs(1));
        roles.iter().for_each(|&role| cluster.kill(role));
        for (&role, old) in roles.iter().zip(&backups) {
            if is_lost || matches!(role, Role::Coordinator(_)) {
                swap_disk(&mut cluster, role, Some(old));
            } else {
                fs::copy(old.join("map.seen"), cluster.data_dir(role).join("map.seen")).unwrap();
            }
        }
        let notes = common::files(&cluster.file().credentials.join("state")).into_iter();
        for note in notes.filter(|it| it.extension().is_some_and(|kind| kind == "floors")) {
            fs::rename(&note, note.with_extension("unwitnessed")).unwrap();
        }
        cluster.start_in_order().unwrap();
        match is_lost {
            true => drop(cluster.onecopy("read db 0").fails("missing acknowledged writes")),
            false => assert_holds(&cluster, 0..1, 1),
        }
    }
}

#[test]
fn a_pair_whose_disks_both_lost_their_very_last_write_refuses_to_serve() {
    let (mut cluster, pair) = (filled_pair(), [server(0), server(1)]);
    fill(&cluster, 0..1, 1);
    let backups = back_up_pair(&mut cluster);
    fill(&cluster, 0..1, 2);
    pair.iter().for_each(|&role| cluster.freeze(role).unwrap());
    pair.iter().zip(&backups).for_each(|(&role, old)| swap_disk(&mut cluster, role, Some(old)));
    pair.iter().for_each(|&role| cluster.restart(role).unwrap());
    cluster.onecopy("read db 0").fails("missing acknowledged writes");
}

#[test]
fn a_lone_server_acknowledges_no_write_while_the_coordinators_are_away() {
    let mut cluster = filled_pair();
    cluster.kill(server(1));
    fill(&cluster, BLOCKS, 1);
    let volume = cluster.client(0).volume("db").unwrap();
    let coordinators = [0, 1, 2].map(Role::Coordinator);
    coordinators.iter().for_each(|&role| cluster.freeze(role).unwrap());
    let hasty = volume.with_timeout(Duration::from_secs(4));
    hasty.write(0, &pattern(0, 2)).expect_err("only its own disk would know");
    coordinators.iter().for_each(|&role| cluster.thaw(role).unwrap());
    common::fill(&volume, BLOCKS, 3, Placement::Uncached);
    assert_holds(&cluster, BLOCKS, 3);
}

#[test]
fn status_and_audit_are_unverified_without_coordinators_while_reads_and_writes_wait() {
    let mut cluster = filled_pair();
    let volume = cluster.client(1 << 20).volume("db").unwrap();
    common::fill(&volume, BLOCKS, 1, Placement::Keep);
    (0..3).for_each(|id| cluster.kill(Role::Coordinator(id)));
    let hasty = volume.with_timeout(Duration::from_secs(3));
    hasty.write(0, &pattern(0, 1)).expect_err("it has no witness");
    assert!(hasty.read(9).is_err(), "the node answers with no lease");
    let status = cluster.onecopy("status --json").fails("unverified");
    let status: Value = serde_json::from_str(&status).unwrap();
    assert_eq!(
        (&status["healthy"], &status["warnings"][0]["code"]),
        (&json!(false), &json!("no-leader"))
    );
    assert!(cluster.onecopy("audit").fails("unverified").contains("clean"));

    swap_disk(&mut cluster, Role::Coordinator(0), None);
    cluster.start_all().unwrap();
    cluster.settle();
    assert_eq!(cluster.onecopy("read db 9").bytes(), pattern(9, 1));
    common::assert_holds(&volume, BLOCKS, 1);
}
