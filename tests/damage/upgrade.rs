//! Blocks of the store's format 1, which had only a CRC.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;

use onecopy_client::{Client, Error, Failure, Options, Volume};
use onecopy_cluster::Control;
use onecopy_launch::LocalCluster;
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_store::{Store, Target, Tiers, damage};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId, crc32c};
use tempfile::TempDir;

use crate::common::{
    BINARY, Onecopy, PATIENCE, assert_holds, eventually, files, in_lanes, pattern,
    restore_coordinators, scratch, server,
};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
/// Only server 0 has round 1 of blocks 0 to 7. The last four pages end in their own CRC.
const DEGRADED: &str = "5184592-degraded";
/// Only server 0 has blocks 0 to 31, and the map's floors are from before them.
const OUTRUN: &str = "5184592-outrun";
/// The CRC-32C's own polynomial, which can be added to any page without changing its CRC.
const POLYNOMIAL: [u8; 5] = [0xf1, 0x76, 0xec, 0x05, 0x01];

/// Replaces a block in every tier by other bytes with the same CRC.
pub fn forge(data: &Path, block: u64) {
    forge_round(data, block, 0);
}

fn forge_round(data: &Path, block: u64, round: u32) {
    let (page, mut other) = (pattern(block, round), pattern(block, round));
    other.iter_mut().zip(POLYNOMIAL).for_each(|(byte, term)| *byte ^= term);
    assert_eq!(crc32c(&other), crc32c(&page));
    replace(data, &page, &other);
}

fn replace(data: &Path, page: &[u8], other: &[u8]) {
    for path in files(data).into_iter().filter(|path| path.ends_with("blocks")) {
        let (file, disk) =
            (File::options().write(true).open(&path).unwrap(), fs::read(&path).unwrap());
        for (at, _) in disk.chunks(BLOCK_SIZE).enumerate().filter(|(_, slot)| *slot == page) {
            file.write_all_at(other, (at * BLOCK_SIZE) as u64).unwrap();
        }
    }
}

/// The directory of a stopped 0.2.0 cluster, whose volume `db` has blocks 100 to 399 in round 0.
pub fn old_directory() -> TempDir {
    unpack("0.2.0")
}

fn unpack(name: &str) -> TempDir {
    let (dir, archive) = (scratch(), format!("{ARCHIVES}/{name}.tar.gz"));
    let mut tar = Command::new("tar");
    tar.current_dir(dir.path()).args(["--extract", "--no-same-owner", "--file", &archive]);
    assert!(tar.status().unwrap().success());
    dir
}

/// Release 0.4.0 had acknowledged round 1, and was killed before either disk had sealed the last of it.
fn spoiled_and_unsealed() -> TempDir {
    let dir = unpack("0.4.0-unsealed");
    for (id, block) in [(0, 15), (1, 14)] {
        let data = dir.path().join(format!("server-{id}"));
        replace(&data, &pattern(block, 1), &pattern(block, 2));
        assert_ne!(onecopy_store::Store::commits_in_doubt(&data).unwrap(), []);
    }
    dir
}

#[test]
fn a_spoiled_block_on_each_disk_costs_no_write_that_was_acknowledged_unsealed() {
    let dir = spoiled_and_unsealed();
    let cluster = LocalCluster::start(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    assert_holds(&volume, 0..16, 1);
}

#[test]
fn nor_if_one_server_returns_only_after_it_was_declared_lost() {
    return_after_being_declared_lost(|_| ());
}

fn survey(data: &Path, id: u32) {
    let command = Onecopy::new(&format!("restore survey --server {id} --data")).arg(data);
    let command = command.arg("--out").arg(data.with_extension("survey"));
    command.cluster(&data.with_file_name("cluster.toml")).ok();
}

#[test]
fn nor_if_that_server_is_surveyed_before_its_first_start() {
    return_after_being_declared_lost(|data| survey(data, 1));
}

#[test]
fn nor_if_the_coordinators_are_restored_before_it() {
    let dir = spoiled_and_unsealed();
    restore_coordinators(dir.path());
    let cluster = LocalCluster::start(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    assert_holds(&open_db(&cluster), 0..16, 1);
}

/// As a power cut may leave it.
fn torn_on_both_disks() -> TempDir {
    let dir = unpack("0.4.0-unsealed");
    for server in ["server-0", "server-1"] {
        replace(&dir.path().join(server), &pattern(15, 1), &pattern(15, 2));
    }
    dir
}

/// If it kept the commit, a tear on both disks would cost the block's version before.
#[test]
fn a_survey_leaves_such_a_commit_for_the_next_start_to_judge() {
    let dir = torn_on_both_disks();
    let cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    let data = cluster.data_dir(server(0));
    let before = fs::read(data.join("blocks")).unwrap();
    survey(data, 0);
    assert!(fs::read(data.join("blocks")).unwrap() == before);
}

#[test]
fn a_plan_undoes_a_write_of_it_that_is_torn_on_both_disks() {
    let dir = torn_on_both_disks();
    assert_ne!(restore_coordinators(dir.path()), 0, "the plan names no risk");
    let cluster = LocalCluster::start(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    assert_holds(&open_db(&cluster), 0..15, 1);
    assert_holds(&open_db(&cluster), 15..16, 0);
}

fn open_db(cluster: &LocalCluster) -> Volume {
    Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap()
}

fn lost(cluster: &LocalCluster) -> Vec<u64> {
    onecopy_inspect::lost_blocks(cluster.file()).by_volume.into_values().flatten().collect()
}

/// `before` gets the server's directory before its start.
fn return_after_being_declared_lost(before: impl FnOnce(&Path)) {
    let dir = spoiled_and_unsealed();
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    for role in cluster.processes().into_iter().filter(|&role| role != server(1)) {
        cluster.restart(role).unwrap();
    }
    let path = cluster.file_path().to_owned();
    let succeeds = |line| Onecopy::new(line).cluster(&path).output().status.success();
    eventually("it is declared lost", || succeeds("declare-lost 1 --yes"));
    eventually("its partner serves alone", || succeeds("read db 14"));
    before(cluster.data_dir(server(1)));
    cluster.restart(server(1)).unwrap();
    eventually("it supplies the block that its partner has spoiled", || succeeds("read db 15"));
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    assert_holds(&volume, 0..16, 1);
}

#[test]
fn nor_if_the_servers_first_meet_coordinators_of_another_history() {
    let dir = spoiled_and_unsealed();
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    let (servers, mut coordinators) = ([server(0), server(1)], cluster.processes());
    coordinators.retain(|role| !servers.contains(role));
    for &role in &coordinators {
        fs::rename(cluster.data_dir(role), cluster.data_dir(role).with_extension("true")).unwrap();
        cluster.restart(role).unwrap();
    }
    eventually("they found a history", || Control::new(cluster.file()).map().is_ok());
    servers.into_iter().for_each(|role| cluster.restart(role).unwrap());
    eventually("the servers refuse it", || {
        cluster.reap();
        servers.iter().all(|&role| cluster.pid(role).is_none())
    });
    for &role in &coordinators {
        cluster.kill(role);
        fs::remove_dir_all(cluster.data_dir(role)).unwrap();
        fs::rename(cluster.data_dir(role).with_extension("true"), cluster.data_dir(role)).unwrap();
    }
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();
    cluster.start_all().unwrap();
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    assert_holds(&volume, 0..16, 1);
}

#[test]
fn a_wrong_page_that_passes_its_crc_is_never_read_and_the_rest_are_confirmed() {
    let dir = old_directory();
    forge(&dir.path().join("server-0"), 100);
    forge(&dir.path().join("server-1"), 101);
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    cluster.start_all().unwrap();

    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    for block in 100..400 {
        let found = volume.read(block).ok().map(|page| page[..] == pattern(block, 0));
        assert_eq!(found, (block > 101).then_some(true), "block {block}");
    }
    eventually("all are compared", || {
        let status = Onecopy::new("status").cluster(cluster.file_path()).json();
        let mut servers = status["servers"].as_array().unwrap().iter();
        servers.all(|it| it["unconfirmed_blocks"] == 0 && it["damaged_copies"] == 2)
    });
}

/// Adds entries until those that a small store has fill a page, and spoils both copies of that.
fn lose_journal(dir: &Path) {
    let mut store = Tiers::open(dir, Default::default()).unwrap();
    let state = store.state(ShardId(0)).clone();
    for _ in 0..1000 {
        store.stage(ShardId(0), &state.record_with(state.receipts.clone()));
    }
    store.close().unwrap();
    assert_eq!(damage(dir, Target::Page(0), 2).unwrap(), 2);
}

#[test]
fn nor_is_one_read_on_the_word_of_a_mirror_that_a_salvage_has_made_forget_it() {
    let (dir, forged) = (old_directory(), || (100..400).step_by(30));
    forged().for_each(|block| forge(&dir.path().join("server-0"), block));
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    for role in cluster.processes().into_iter().filter(|&role| role != server(0)) {
        cluster.restart(role).unwrap();
    }
    let mirror = cluster.data_dir(server(1)).to_owned();
    eventually("the mirror is converted", || {
        fs::read(mirror.join("blocks.pairs")).is_ok_and(|it| !it.is_empty())
    });
    cluster.terminate(server(1)).unwrap();
    let tiers = files(&mirror).into_iter().filter(|path| path.ends_with("blocks"));
    tiers.for_each(|file| lose_journal(file.parent().unwrap()));
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());

    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    for block in forged() {
        let read = volume.read(block).map(drop);
        assert!(
            matches!(read, Err(Error::Failed { cause: Failure::Corrupt, .. })),
            "{block}: {read:?}"
        );
    }
}

/// Starts the cluster, in which only server 0 has so many `lone` blocks from `first` on, and releases them.
fn assert_barred_until_recovered(dir: &Path, lone: u64, first: u64) {
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir, &in_lanes()).unwrap();
    cluster.start_in_order().unwrap();
    let path = cluster.file_path().to_owned();
    let onecopy = |line: &str| Onecopy::new(line).cluster(&path);
    eventually("they are listed", || {
        let lost = onecopy_inspect::lost_blocks(cluster.file()).by_volume;
        lost.values().map(|blocks| blocks.len()).sum::<u64>() == lone
    });
    onecopy(&format!("read db {first}")).fails("onecopy recover");
    let recover = || onecopy("recover db --restore-from 0 --yes").output().status.success();
    eventually("they are released", recover);
    cluster.wait_until_settled(PATIENCE).unwrap();
    let client = Client::connect(cluster.file(), Options::default()).unwrap();
    assert_holds(&client.volume("db").unwrap(), 0..400, 0);
}

#[test]
fn a_copy_beside_a_rotten_one_is_barred_until_recover_releases_it() {
    let dir = old_directory();
    for block in 100..104 {
        replace(&dir.path().join("server-1"), &pattern(block, 0), b"rot");
    }
    accept_damage(&dir.path().join("server-1"));
    assert_barred_until_recovered(dir.path(), 4, 100);
}

#[test]
fn rot_that_is_not_where_the_heads_go_stops_no_start() {
    let dir = old_directory();
    for block in 120..124 {
        replace(&dir.path().join("server-1"), &pattern(block, 0), b"rot");
    }
    assert_barred_until_recovered(dir.path(), 4, 120);
}

#[test]
fn so_is_every_copy_beside_an_empty_disk() {
    let dir = old_directory();
    fs::remove_dir_all(dir.path().join("server-1")).unwrap();
    assert_barred_until_recovered(dir.path(), 470, 100);
}

/// What a start asks for if it finds rot where the new heads go.
fn accept_damage(data: &Path) {
    for store in files(data).into_iter().filter(|path| path.ends_with("blocks")) {
        fs::write(store.with_extension("accept-damage"), []).unwrap();
    }
}

fn release_from_server_0(cluster: &LocalCluster, volume: &str) {
    let line = format!("recover {volume} --restore-from 0 --yes");
    let recover = || Onecopy::new(&line).cluster(cluster.file_path());
    eventually("they are released", || recover().output().status.success());
}

#[test]
fn rot_where_the_heads_go_stops_the_start_until_it_is_accepted_and_then_costs_no_block() {
    let dir = unpack("5184592-killed");
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    let data = cluster.data_dir(server(1)).to_owned();
    (0..400).for_each(|block| replace(&data, &pattern(block, 0), b"rot"));
    let start = Onecopy::new("server --id 1 --data").arg(&data).cluster(cluster.file_path());
    start.fails("blocks.accept-damage` and start again");
    assert_eq!(Store::is_in_format_1(&data).unwrap(), Some(true));
    accept_damage(&data);
    cluster.start_in_order().unwrap();
    eventually("they are listed", || lost(&cluster).into_iter().eq(0..400));
    // So much rot makes a disk suspect, and `recover` then fears that it only misreads.
    Onecopy::new("clear-suspect 1").cluster(cluster.file_path()).ok();
    release_from_server_0(&cluster, "db");
    assert_holds(&open_db(&cluster), 0..400, 0);
    assert_holds(&open_db(&cluster), 400..450, 1);
}

#[test]
fn recover_releases_every_block_of_a_killed_or_deposed_cluster_that_has_one_disk_left() {
    for (archive, busy) in [("5184592-killed", 64), ("5184592-deposed", 0)] {
        let dir = unpack(archive);
        // The deposed leader's order to delete the volume must not commit.
        restore_coordinators(dir.path());
        let mut cluster =
            LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
        fs::remove_dir_all(cluster.data_dir(server(1))).unwrap();
        cluster.start_in_order().unwrap();
        eventually("they are listed", || lost(&cluster).len() == 470 + busy);
        release_from_server_0(&cluster, "db");
        if busy > 0 {
            release_from_server_0(&cluster, "busy");
        }
        eventually("none is left", || lost(&cluster).is_empty());
        for (blocks, round) in [(0..400, 0), (400..450, 1), (1 << 32..(1 << 32) + 20, 0)] {
            assert_holds(&open_db(&cluster), blocks, round);
        }
    }
}

fn ending_in_crc(block: u64) -> Vec<u8> {
    let body = &pattern(block, 1)[..BLOCK_SIZE - 4];
    [body, &crc32c(body).to_le_bytes()].concat()
}

#[test]
fn the_writes_that_the_mirror_missed_await_recover_if_their_stores_crcs_repeat() {
    let dir = unpack(DEGRADED);
    replace(&dir.path().join("server-0"), &ending_in_crc(4), &ending_in_crc(99));
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    cluster.start_in_order().unwrap();
    let path = cluster.file_path().to_owned();
    let onecopy = |line: &str| Onecopy::new(line).cluster(&path);
    eventually("they are listed", || lost(&cluster).into_iter().eq(0..8));
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    onecopy("read db 4").fails("onecopy recover");
    // The older copies would cost the only ones of the acknowledged version.
    for line in ["recover db --restore-from 1 --yes", "recover db 5 --restore-from 1 --yes"] {
        onecopy(line).fails("another keeps the lost version");
    }
    let saved = dir.path().join("saved");
    onecopy(&format!("recover db 4 --save {}", saved.display())).ok();
    volume.write(4, &fs::read(saved.join("db.4.server-1")).unwrap()).unwrap();
    let recover = || onecopy("recover db --restore-from 0 --yes").output().status.success();
    eventually("they are released", recover);
    assert_holds(&volume, 0..4, 1);
    assert_holds(&volume, 4..5, 0);
    assert!((5..8).all(|block| volume.read(block).unwrap()[..] == ending_in_crc(block)));
    cluster.wait_until_settled(PATIENCE).unwrap();
}

#[test]
fn a_block_that_has_only_an_older_copy_keeps_recover_from_releasing_no_other() {
    let dir = unpack(DEGRADED);
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    cluster.start_in_order().unwrap();
    let await_pair = |cluster: &LocalCluster, blocks: usize| {
        eventually("they are listed, and both disks have heard", || {
            lost(cluster).len() == blocks
                && onecopy_inspect::status(cluster.file()).shards.unprotected.is_empty()
        });
    };
    await_pair(&cluster, 8);
    open_db(&cluster).write(8, &pattern(8, 0)).unwrap();
    cluster.kill(server(0));
    open_db(&cluster).write(8, &pattern(8, 1)).unwrap();
    cluster.kill(server(1));
    replace(cluster.data_dir(server(1)), &pattern(8, 1), b"rot");
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    await_pair(&cluster, 9);

    let onecopy = |line: &str| Onecopy::new(line).cluster(cluster.file_path());
    let recover = || onecopy("recover db --restore-from 0 --yes");
    eventually("the others are released", || {
        assert!(!recover().output().status.success());
        lost(&cluster) == [8]
    });
    assert_holds(&open_db(&cluster), 0..4, 1);
    recover().fails("onecopy upgrade finalize");
    eventually("it is finalized", || onecopy("upgrade finalize").output().status.success());
    eventually("the older copy is restored", || {
        recover().arg("--accept-data-loss").output().status.success()
    });
    assert_holds(&open_db(&cluster), 8..9, 0);
}

/// Before it was down, server 1 had no block at all.
#[test]
fn the_missed_writes_reach_a_mirror_that_had_none_though_it_restarts() {
    let dir = unpack(OUTRUN);
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    // It is converted, and killed before it has heard of the cluster.
    cluster.restart(server(1)).unwrap();
    let is_converted = || Store::is_in_format_1(&dir.path().join("server-1"));
    eventually("it is converted", || is_converted().is_ok_and(|it| it == Some(false)));
    cluster.kill(server(1));
    cluster.start_in_order().unwrap();
    cluster.wait_until_settled(PATIENCE).unwrap();
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    assert_holds(&volume, 0..32, 0);
}

/// Starts the coordinators and one server.
fn start_with(dir: &Path, id: u32) -> LocalCluster {
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir, &in_lanes()).unwrap();
    for role in cluster.processes().into_iter().filter(|&it| it != server(1 - id)) {
        cluster.restart(role).unwrap();
    }
    cluster
}

#[test]
fn the_floor_covers_a_lone_servers_old_writes_as_soon_as_it_counts_as_witnessed() {
    let dir = unpack(OUTRUN);
    let mut cluster = start_with(dir.path(), 0);
    let (control, path) = (Control::new(cluster.file()), cluster.file_path().to_owned());
    eventually("it leads", || {
        // A lone server leads only once somebody has reached it.
        Onecopy::new("status").cluster(&path).output();
        control.map().is_ok_and(|map| map.shards.iter().all(|it| it.has_witnessed_floor()))
    });
    cluster.kill(server(0));
    cluster.restart(server(1)).unwrap();
    let onecopy = |line| Onecopy::new(line).cluster(&path);
    eventually("it is up", || onecopy("status").json()["servers"][1]["state"] == "waiting");
    let map = control.map().unwrap();
    let db = map.volumes.named("db").unwrap().id;
    let named = onecopy("declare-lost 0 --dry-run").json();
    for shard in (0..32).map(|block| map.locate(BlockAddr::new(db, block)).shard) {
        assert!(named["at_risk"].as_array().unwrap().contains(&shard.0.into()), "{named}");
    }
}

#[test]
fn a_partner_that_has_not_run_since_the_upgrade_is_given_up_only_with_an_accepted_loss() {
    let dir = unpack("317d1f6");
    let cluster = start_with(dir.path(), 0);
    let onecopy = |line| Onecopy::new(line).cluster(cluster.file_path());
    let control = Control::new(cluster.file());
    eventually("the map is there", || control.witnessed_map().is_ok());
    onecopy("declare-lost 1 --yes").fails("add --accept-data-loss");
    assert!(control.map().unwrap().shards.iter().all(|it| it.mirror.is_some()));
    onecopy("declare-lost 1 --yes --accept-data-loss").ok();
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    assert_holds(&volume, 0..400, 0);
}

fn assert_forged_page_is_not_served(archive: &str, round: u32) {
    let dir = unpack(archive);
    forge_round(&dir.path().join("server-0"), 0, round);
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir.path(), &in_lanes()).unwrap();
    cluster.start_in_order().unwrap();
    let read = open_db(&cluster).read(0);
    assert!(!read.is_ok_and(|page| page[..] != pattern(0, round)), "a wrong page was served");
}

#[test]
fn nor_is_any_other_wrong_page_served_that_the_mirror_missed() {
    assert_forged_page_is_not_served(DEGRADED, 1);
}

// A known issue: a client that wrote those very bytes leaves the same disks.
#[test]
#[should_panic(expected = "a wrong page was served")]
fn nor_one_in_a_store_whose_crcs_never_repeat() {
    assert_forged_page_is_not_served(OUTRUN, 0);
}
