//! Writes of many shards that only one disk has, as primary or as mirror, while the other's copies
//! of the versions before are bad. Every start has another number of lanes.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::Control;
use onecopy_launch::{Role, Spec};
use onecopy_server_rules::disk::{DiskBlocks, ShardState};
use onecopy_store::{TierOptions, Tiers};
use onecopy_wire::peer::Record;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Version};
use tempfile::TempDir;

use crate::common::{
    Onecopy, StopOnDrop, TestCluster, assert_holds, eventually, fill, pattern, server,
};
use crate::failing_reads::inject;
use crate::{BLOCKS, add, assert_whole, freeze_coordinators, staged, start};

/// Its disk gets the writes that are undone.
const KEEPER: u32 = 0;
/// Its disk hangs before them.
const HEIR: u32 = 1;
/// Callers keep these busy, which reuses every free slot, and turns a flash cache over.
const OTHERS: Range<u64> = 512..768;
const TIERS: [Option<u64>; 2] = [None, Some(1 << 20)];

/// More than the flash cache holds.
fn written() -> impl Iterator<Item = u64> {
    BLOCKS.step_by(3)
}

fn pair(flash_cache: Option<u64>) -> TestCluster {
    let spec = Spec { servers: Some(2), ram: Some(16 << 20), flash_cache, ..Spec::default() };
    let mut cluster = TestCluster::with(&spec);
    cluster.onecopy("volume create db --size 8MiB").ok();
    fill(&cluster.client(0).volume("db").unwrap(), BLOCKS, 0, Placement::Uncached);
    cluster.settle();
    cluster
}

/// Each slot of either tier that has one of the written blocks in that round.
fn slots(cluster: &TestCluster, id: u32, round: u32) -> Vec<(u64, PathBuf, u64)> {
    let pages = Vec::from_iter(written().map(|block| (block, pattern(block, round))));
    let mut found = Vec::new();
    for path in ["blocks", "disk/blocks"].map(|it| cluster.data_dir(server(id)).join(it)) {
        let disk = fs::read(&path).unwrap_or_default();
        for (at, slot) in (0..).step_by(BLOCK_SIZE).zip(disk.chunks(BLOCK_SIZE)) {
            let page = pages.iter().find(|(_, page)| page == slot);
            found.extend(page.map(|&(block, _)| (block, path.clone(), at)));
        }
    }
    found
}

/// Leaves those slots as if their writes had never reached the medium.
fn erase(cluster: &TestCluster, id: u32, round: u32) {
    let slots = slots(cluster, id, round);
    assert!(written().all(|block| slots.iter().any(|it| it.0 == block)));
    for (_, path, at) in slots {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&[0; BLOCK_SIZE], at).and_then(|()| file.sync_all()).unwrap();
    }
}

fn restart_in_lanes(cluster: &mut TestCluster, id: u32, lanes: u32) {
    let mut file = cluster.file().clone();
    file.servers[id as usize].threads = Some(lanes);
    cluster.set_file(file).unwrap();
    cluster.restart(server(id)).unwrap();
}

/// Restarts it, and waits until its store is open.
fn start_keeper(cluster: &mut TestCluster, lanes: u32) {
    cluster.kill(server(KEEPER));
    let log = cluster.log_path(server(KEEPER)).to_owned();
    let starts = || fs::read_to_string(&log).unwrap().matches("listens on").count();
    let before = starts();
    restart_in_lanes(cluster, KEEPER, lanes);
    eventually("it listens", || starts() > before);
}

/// Leaves round 1 on the keeper's disk alone, and both servers dead.
fn written_to_one_disk(flash_cache: Option<u64>) -> TestCluster {
    staged(|| {
        let mut cluster = pair(flash_cache);
        write_to_one_disk(&mut cluster).map(|()| cluster)
    })
}

/// `None` if some writes ran out of time unsent, or met a commit that began before the hang.
fn write_to_one_disk(cluster: &mut TestCluster) -> Option<()> {
    let map = Control::new(cluster.file()).map().unwrap();
    let volume = map.volumes.named("db").unwrap().id;
    let leader = |block| map.locate(BlockAddr::new(volume, block)).home[0].0;
    assert!([KEEPER, HEIR].iter().all(|&id| written().any(|block| leader(block) == id)));
    let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
    let writer = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    eventually("the writer is connected", || writer.read_many(written()).is_ok());

    let coordinators = freeze_coordinators(cluster);
    inject(cluster, HEIR, "hang");
    let pages = Vec::from_iter(written().map(|block| pattern(block, 1)));
    let writes = written().zip(pages.iter().map(Vec::as_slice));
    writer.write_many(writes, Placement::Uncached).unwrap_err();
    drop(writer);
    let (deadline, has_them) = (Instant::now() + Duration::from_secs(10), || {
        slots(cluster, KEEPER, 1).len() >= pages.len()
    });
    eventually("one disk has them, or never will", || has_them() || Instant::now() > deadline);
    let has_them = has_them();
    cluster.kill(server(HEIR));
    // A clean stop seals the last commit.
    cluster.terminate(server(KEEPER)).unwrap();
    inject(cluster, HEIR, "");
    coordinators.iter().for_each(|&role| cluster.restart(role).unwrap());
    (has_them && slots(cluster, HEIR, 1).is_empty()).then_some(())
}

/// The heir goes on without the writes, and cannot read what they replaced.
fn undo_over_damage(cluster: &mut TestCluster) {
    restart_in_lanes(cluster, HEIR, 4);
    eventually("the heir serves alone", || {
        cluster.onecopy(&format!("declare-lost {KEEPER} --yes")).output();
        cluster.onecopy("status").json()["verdict"] == "degraded"
    });
    assert_whole(cluster);
    cluster.freeze(server(HEIR)).unwrap();
    erase(cluster, HEIR, 0);
    cluster.thaw(server(HEIR)).unwrap();
    restart_in_lanes(cluster, HEIR, 3);
}

/// Runs `faults` while a caller writes other blocks, and reads each round back.
fn under_load(cluster: &mut TestCluster, faults: impl FnOnce(&mut TestCluster)) {
    let options = Options { cache: 0, timeout: crate::common::PATIENCE, ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    let is_over = AtomicBool::new(false);
    let churn = |round| {
        fill(&volume, OTHERS, round, Placement::Uncached);
        assert_holds(&volume, OTHERS, round);
    };
    churn(0);
    thread::scope(|scope| {
        let _stop = StopOnDrop(&is_over);
        scope.spawn(|| (1..).take_while(|_| !is_over.load(Ordering::SeqCst)).for_each(churn));
        faults(cluster);
    });
    churn(0);
}

fn await_repairs(cluster: &mut TestCluster) {
    cluster.clear_and_settle();
    assert_whole(cluster);
    eventually("no copy is damaged", || {
        onecopy_inspect::status(cluster.file()).damage.damaged_copies == 0
    });
}

#[test]
fn a_primary_and_a_mirror_supply_what_their_writes_replaced_through_kills_under_load() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        undo_over_damage(&mut cluster);
        under_load(&mut cluster, |cluster| {
            [1, 5, 2].into_iter().for_each(|lanes| start_keeper(cluster, lanes));
            await_repairs(cluster);
        });
        cluster.kill(server(KEEPER));
        assert_whole(&cluster);
    }
}

#[test]
fn the_replaced_versions_outlast_a_full_disk_and_failing_reads() {
    for (flash_cache, fault) in
        TIERS.into_iter().flat_map(|it| [(it, "full"), (it, "fail-reads 100")])
    {
        let mut cluster = written_to_one_disk(flash_cache);
        undo_over_damage(&mut cluster);
        // A store does not open while its reads fail.
        cluster.freeze(server(HEIR)).unwrap();
        start_keeper(&mut cluster, 2);
        inject(&cluster, KEEPER, fault);
        cluster.thaw(server(HEIR)).unwrap();
        eventually("the fault shows", || {
            let shown = cluster.onecopy("status").json()["servers"][KEEPER as usize].take();
            shown["state"] == "disk-full" || shown["damaged_copies"].as_u64() > Some(0)
        });
        under_load(&mut cluster, |cluster| cluster.kill(server(KEEPER)));
        inject(&cluster, KEEPER, "");
        start_keeper(&mut cluster, 4);
        await_repairs(&mut cluster);
        cluster.kill(server(HEIR));
        assert_whole(&cluster);
    }
}

#[test]
fn a_server_that_was_replaced_meanwhile_still_supplies_them() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        undo_over_damage(&mut cluster);
        let (id, _port) = add(&cluster, &format!("--replaces {KEEPER}"));
        let _added = start(&cluster, id);
        under_load(&mut cluster, |cluster| {
            eventually("the newcomer has missing versions", || {
                let status = onecopy_inspect::status(cluster.file());
                status.shards.unprotected.is_empty() && status.damage.damaged_copies > 0
            });
            restart_in_lanes(cluster, KEEPER, 2);
            let drain = format!("drain {KEEPER} --wait");
            eventually("it may go", || {
                onecopy_launch::clear_mended_disks(
                    cluster.file(),
                    &onecopy_inspect::status(cluster.file()),
                );
                cluster.onecopy(&drain).output().status.success()
            });
        });
        cluster.kill(server(KEEPER));
        cluster.kill(server(HEIR));
        assert_whole(&cluster);
    }
}

#[test]
fn writes_that_one_disk_lost_and_the_other_never_stored_are_undone_when_both_restart() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        erase(&cluster, KEEPER, 1);
        [KEEPER, HEIR].into_iter().for_each(|id| restart_in_lanes(&mut cluster, id, 2 + id));
        await_repairs(&mut cluster);
        cluster.kill(server(HEIR));
        assert_whole(&cluster);
    }
}

/// Restores the coordinators, with a plan that must name a risk.
fn restore_at_a_risk(cluster: &mut TestCluster) {
    restore_after(cluster, |planning| _ = planning.fails("no disk has every write"));
}

/// `check` gets the command that plans, before any risk is accepted.
fn restore_after(cluster: &mut TestCluster, check: impl FnOnce(Onecopy)) {
    plan_and_apply(cluster, check);
    cluster.start_all().unwrap();
}

/// Gives the directory that has the plan.
fn plan_and_apply(cluster: &mut TestCluster, check: impl FnOnce(Onecopy)) -> TempDir {
    let roles = cluster.processes();
    roles.iter().for_each(|&role| cluster.kill(role));
    let restore = |words: &str, role| {
        cluster.onecopy(&format!("restore {words}")).arg(cluster.data_dir(role))
    };
    let files = tempfile::tempdir().unwrap();
    let [first, second, plan] = ["0", "1", "plan"].map(|it| files.path().join(it));
    for (id, out) in [(KEEPER, &first), (HEIR, &second)] {
        restore(&format!("survey --server {id} --data"), server(id)).arg("--out").arg(out).ok();
    }
    let planning = || {
        let command = restore("plan --coordinator 0 --backup", Role::Coordinator(0));
        command.arg("--out").arg(&plan).arg(&first).arg(&second)
    };
    check(planning());
    planning().arg("--accept-data-loss").ok();
    for &role in roles.iter().chain(&[server(KEEPER)]) {
        restore(&format!("apply --{role} --data"), role).arg(&plan).ok();
    }
    files
}

/// Leaves the disk as a resync does that has just begun, at the keeper's position.
fn begin_refill(cluster: &TestCluster, id: u32) {
    let open = |id| Tiers::open(cluster.data_dir(server(id)), TierOptions::default()).unwrap();
    let keeper = open(KEEPER);
    let states = Vec::from_iter(keeper.shards().map(|it| (it, keeper.state(it).clone())));
    keeper.close().unwrap();
    let mut store = open(id);
    for (shard, ShardState { position, term, receipts, .. }) in states {
        store.stage(
            shard,
            &Record::State { position, term, complete: false, receipts: Some(receipts) },
        );
    }
    store.close().unwrap();
}

#[test]
fn so_are_they_after_a_restore_that_names_them_as_a_risk() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        erase(&cluster, KEEPER, 1);
        restore_at_a_risk(&mut cluster);
        await_repairs(&mut cluster);
        cluster.kill(server(HEIR));
        assert_whole(&cluster);
    }
}

#[test]
fn a_second_plan_keeps_the_writes_that_can_be_read_again() {
    let mut cluster = written_to_one_disk(None);
    let spoiled = slots(&cluster, KEEPER, 1);
    erase(&cluster, KEEPER, 1);
    plan_and_apply(&mut cluster, |planning| _ = planning.fails("no disk has every write"));
    for (block, path, at) in spoiled {
        let file = File::options().write(true).open(path).unwrap();
        file.write_all_at(&pattern(block, 1), at).and_then(|()| file.sync_all()).unwrap();
    }
    restore_after(&mut cluster, drop);
    cluster.settle();
    let volume = cluster.client(0).volume("db").unwrap();
    written().for_each(|block| assert_holds(&volume, block..block + 1, 1));
}

/// The keeper has noted a plan's writes as torn, but has not run in its history.
fn started_with_no_coordinator() -> TestCluster {
    let mut cluster = written_to_one_disk(None);
    erase(&cluster, KEEPER, 1);
    plan_and_apply(&mut cluster, drop);
    let log = cluster.log_path(server(KEEPER)).to_owned();
    let warnings =
        || fs::read_to_string(&log).unwrap().matches("still waiting for the map").count();
    let before = warnings();
    cluster.restart(server(KEEPER)).unwrap();
    eventually("it waits for the map", || warnings() > before);
    cluster
}

#[test]
fn a_second_plan_names_the_risk_again_after_a_start_that_reached_no_coordinator() {
    let mut cluster = started_with_no_coordinator();
    restore_at_a_risk(&mut cluster);
    await_repairs(&mut cluster);
}

fn damage_list(cluster: &TestCluster) {
    let path = cluster.data_dir(server(KEEPER)).join("restore.undone");
    let mut list = fs::read(&path).unwrap();
    *list.last_mut().unwrap() ^= 1;
    fs::write(path, list).unwrap();
}

#[test]
fn a_second_plan_names_the_risk_though_the_list_of_undone_writes_is_damaged() {
    let mut cluster = started_with_no_coordinator();
    damage_list(&cluster);
    restore_at_a_risk(&mut cluster);
    await_repairs(&mut cluster);
}

#[test]
fn a_damaged_list_of_undone_writes_stops_the_first_start_until_the_plan_is_applied_again() {
    let mut cluster = written_to_one_disk(None);
    erase(&cluster, KEEPER, 1);
    let files = plan_and_apply(&mut cluster, drop);
    damage_list(&cluster);
    let on_keeper = |line: String| cluster.onecopy(&line).arg(cluster.data_dir(server(KEEPER)));
    let mut refused = on_keeper(format!("server --id {KEEPER} --data")).spawn();
    eventually("the start is refused", || refused.try_wait().unwrap().is_some());
    let said = String::from_utf8(refused.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("onecopy restore apply"), "{said}");
    on_keeper(format!("restore apply --server {KEEPER} --data"))
        .arg(files.path().join("plan"))
        .ok();
    cluster.start_all().unwrap();
    await_repairs(&mut cluster);
    damage_list(&cluster);
    start_keeper(&mut cluster, 2);
    await_repairs(&mut cluster);
}

/// If the keeper's disk is half filled, the shards are merged, into the other's disk or into its own.
#[test]
fn so_are_they_beside_a_half_filled_disk_and_in_a_restore_that_merges() {
    for half_filled in [&[HEIR][..], &[KEEPER], &[KEEPER, HEIR]] {
        let mut cluster = written_to_one_disk(None);
        erase(&cluster, KEEPER, 1);
        half_filled.iter().for_each(|&id| begin_refill(&cluster, id));
        restore_at_a_risk(&mut cluster);
        cluster.settle();
        assert_whole(&cluster);
    }
}

/// As a store of format 1 is once converted: it has kept nothing of what its last writes replaced.
fn spoiled_with_nothing_kept() -> TestCluster {
    let cluster = written_to_one_disk(None);
    let mut store = Tiers::open(cluster.data_dir(server(KEEPER)), TierOptions::default()).unwrap();
    for shard in Vec::from_iter(store.shards()) {
        let state = store.state(shard).clone();
        store.note_committed(shard, Version::ZERO..=state.position);
        store.stage(shard, &state.record_with(state.receipts.clone()));
    }
    store.close().unwrap();
    erase(&cluster, KEEPER, 1);
    cluster
}

#[test]
fn spoiled_writes_of_format_1_are_not_undone_and_recover_brings_back_the_versions_before() {
    let mut cluster = spoiled_with_nothing_kept();
    [KEEPER, HEIR].into_iter().for_each(|id| restart_in_lanes(&mut cluster, id, 2));
    assert_lost_until_recovered(cluster);
}

#[test]
fn nor_are_they_undone_by_a_restore() {
    let mut cluster = spoiled_with_nothing_kept();
    restore_after(&mut cluster, drop);
    assert_lost_until_recovered(cluster);
}

fn assert_lost_until_recovered(mut cluster: TestCluster) {
    eventually("they are known to be lost", || {
        let lost = onecopy_inspect::lost_blocks(cluster.file()).by_volume;
        lost.into_values().flatten().eq(written())
    });
    cluster.onecopy("read db 0").fails("onecopy recover");
    let recover = || {
        cluster
            .onecopy(&format!("recover db --restore-from {HEIR} --accept-data-loss --yes"))
            .output()
    };
    eventually("they are restored", || {
        cluster.onecopy(&format!("clear-suspect {KEEPER}")).output();
        recover().status.success()
    });
    cluster.clear_and_settle();
    assert_whole(&cluster);
}

#[test]
fn a_read_that_fails_only_after_the_survey_does_not_stop_a_restore() {
    let mut cluster = written_to_one_disk(TIERS[0]);
    cluster.processes().into_iter().for_each(|role| cluster.kill(role));
    let restore = |words: &str, role| {
        cluster.onecopy(&format!("restore {words}")).arg(cluster.data_dir(role))
    };
    let [first, second, plan] = ["0", "1", "plan"].map(|it| cluster.dir().join(it));
    for (id, out) in [(KEEPER, &first), (HEIR, &second)] {
        restore(&format!("survey --server {id} --data"), server(id)).arg("--out").arg(out).ok();
    }
    let planning = restore("plan --coordinator 0 --backup", Role::Coordinator(0));
    let said =
        planning.arg("--accept-data-loss").arg("--out").arg(&plan).arg(&first).arg(&second).ok();
    assert!(!said.contains("AT RISK"), "{said}");
    erase(&cluster, KEEPER, 1);
    restore(&format!("apply --server {KEEPER} --data"), server(KEEPER)).arg(&plan).ok();
}

fn let_keeper_go_on_alone(cluster: &mut TestCluster) {
    restart_in_lanes(cluster, KEEPER, 2);
    eventually("the keeper serves alone", || {
        cluster.onecopy(&format!("declare-lost {HEIR} --yes")).output();
        cluster.onecopy("status").json()["verdict"] == "degraded"
    });
}

#[test]
fn so_are_they_when_the_other_is_declared_lost() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        erase(&cluster, KEEPER, 1);
        let_keeper_go_on_alone(&mut cluster);
        assert_whole(&cluster);
    }
}

/// Here the writes have taken effect before the disk loses them.
#[test]
fn recover_brings_back_the_versions_before_writes_that_a_lone_survivor_had_lost() {
    for flash_cache in TIERS {
        let mut cluster = written_to_one_disk(flash_cache);
        let_keeper_go_on_alone(&mut cluster);
        cluster.client(0).volume("db").unwrap().read_many(written()).unwrap();
        cluster.kill(server(KEEPER));
        erase(&cluster, KEEPER, 1);
        restart_in_lanes(&mut cluster, KEEPER, 3);
        under_load(&mut cluster, |cluster| {
            restart_in_lanes(cluster, HEIR, 4);
            eventually("they are lost", || {
                let status = onecopy_inspect::status(cluster.file());
                status.shards.unprotected.is_empty()
                    && status.damage.lost_blocks == written().count() as u64
            });
        });
        restart_in_lanes(&mut cluster, HEIR, 1);
        under_load(&mut cluster, |_| {});
        let restore = format!("recover db --restore-from {HEIR} --accept-data-loss --yes");
        eventually("they are restored", || {
            cluster.onecopy(&format!("clear-suspect {KEEPER}")).output();
            cluster.onecopy(&restore).output();
            cluster.client(0).volume("db").unwrap().read_many(written()).is_ok()
        });
        await_repairs(&mut cluster);
    }
}

#[test]
fn writes_whose_keeps_only_one_disk_had_and_has_lost_are_undone_with_them() {
    let (mut cluster, keeps) = staged(|| {
        let mut cluster = pair(None);
        cluster.onecopy("snapshot create db@a").ok();
        let map = Control::new(cluster.file()).map().unwrap();
        let volume = map.volumes.named("db").unwrap().id;
        let is_led = |&block: &u64| map.locate(BlockAddr::new(volume, block)).home[0].0 == KEEPER;
        let (blocks, before) =
            (Vec::from_iter(written().filter(is_led)), slots(&cluster, KEEPER, 0));
        let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
        let writer = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
        eventually("the writer is connected", || writer.read_many(written()).is_ok());
        let coordinators = freeze_coordinators(&mut cluster);
        cluster.kill(server(HEIR));
        let page = pattern(0, 1);
        writer
            .write_many(blocks.iter().map(|&it| (it, &page[..])), Placement::Uncached)
            .unwrap_err();
        drop(writer);
        cluster.terminate(server(KEEPER)).unwrap();
        coordinators.iter().for_each(|&role| cluster.restart(role).unwrap());
        let mut keeps = slots(&cluster, KEEPER, 0);
        keeps.retain(|it| !before.contains(it));
        (!keeps.is_empty()).then_some((cluster, keeps))
    });
    // More would make the disk suspect.
    for (_, path, at) in &keeps[..keeps.len().min(4)] {
        File::options().write(true).open(path).unwrap().write_all_at(b"?", *at).unwrap();
    }
    cluster.restart(server(KEEPER)).unwrap();
    eventually("the keeper serves alone", || {
        cluster.onecopy(&format!("declare-lost {HEIR} --yes")).output();
        cluster.onecopy("status").json()["verdict"] == "degraded"
    });
    let log = fs::read_to_string(cluster.log_path(server(KEEPER))).unwrap();
    assert!(log.contains("undoing an unacknowledged write"), "no keep was torn");
    let client = cluster.client(0);
    assert_holds(&client.volume("db@a").unwrap(), BLOCKS, 0);
    fill(&client.volume("db").unwrap(), BLOCKS, 2, Placement::Uncached);
    assert_holds(&client.volume("db@a").unwrap(), BLOCKS, 0);
}
