//! Disks whose reads end in errors. Only a debug build can be told to have them.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Options, Volume};
use onecopy_cluster::Control;
use onecopy_launch::Role;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId};
use serde_json::Value;

use crate::common::{StopOnDrop, TestCluster, eventually, logs, pattern, server};
use crate::{BLOCKS, add, assert_whole, filled, freeze_coordinators, rot, staged, start};

pub fn inject(cluster: &TestCluster, id: u32, fault: &str) {
    fs::write(cluster.data_dir(server(id)).join("fault"), fault).unwrap();
}

fn report(cluster: &TestCluster, id: usize) -> Value {
    cluster.onecopy("status").json()["servers"][id].take()
}

#[test]
fn reads_that_fail_during_a_resync_leave_no_block_with_one_copy() {
    let mut cluster = filled(2);
    cluster.kill(server(1));
    fs::remove_dir_all(cluster.data_dir(server(1))).unwrap();
    inject(&cluster, 0, "fail-reads 100");
    cluster.restart(server(1)).unwrap();
    let all_are_missing =
        |cluster: &TestCluster| report(cluster, 1)["damaged_copies"] == BLOCKS.end;
    eventually("every block is damaged", || all_are_missing(&cluster));
    cluster.terminate(server(1)).unwrap();
    cluster.restart(server(1)).unwrap();
    eventually("it remembers them", || all_are_missing(&cluster));
    cluster.onecopy("ok-to-stop 0").fails("do not stop");

    inject(&cluster, 0, "fail-reads 10");
    eventually("none is damaged", || report(&cluster, 1)["damaged_copies"] == 0);
    inject(&cluster, 0, "");
    cluster.clear_and_settle();
    cluster.kill(server(0));
    assert_whole(&cluster);
}

#[test]
fn a_disk_that_fails_every_read_leads_nothing_until_it_is_well() {
    let mut cluster = filled(2);
    inject(&cluster, 0, "fail-reads 100");
    assert_whole(&cluster);
    eventually("it has handed over", || report(&cluster, 0)["leads"] == 0);
    cluster.onecopy("ok-to-stop 1").fails("do not stop");
    inject(&cluster, 0, "");
    cluster.clear_and_settle();
    cluster.kill(server(1));
    assert_whole(&cluster);
}

/// Returns the dead servers, the primary first, and the dead coordinators. `None` if a commit of the
/// store's own upkeep met the failing sync before the write did.
fn tear_a_write() -> Option<(TestCluster, [u32; 2], Vec<Role>)> {
    let mut cluster = filled(2);
    cluster.allow_error("fsync failed");
    let map = Control::new(cluster.file()).map().unwrap();
    let volume = map.volumes.named("db").unwrap().id;
    let [primary, mirror] = map.locate(BlockAddr::new(volume, 7)).home.map(|id| id.0);
    let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
    let writer = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
    writer.read(7).unwrap();

    // The power fails: nobody takes over, the mirror stores nothing, and the commit is never sealed.
    let path = cluster.data_dir(server(primary)).join("blocks");
    eventually("the store rests", || {
        let idle = fs::metadata(&path).unwrap().modified().unwrap().elapsed();
        idle.is_ok_and(|idle| idle > Duration::from_millis(300))
    });
    let coordinators = freeze_coordinators(&mut cluster);
    inject(&cluster, mirror, "hang");
    inject(&cluster, primary, "fail-sync");
    writer.write(7, &pattern(7, 1)).unwrap_err();
    drop(writer);
    eventually("the primary has ended", || !cluster.reap().is_empty());
    cluster.kill(server(mirror));

    let slot = fs::read(path).unwrap().chunks(BLOCK_SIZE).position(|it| it == pattern(7, 1))?;
    inject(&cluster, primary, &format!("bad-slot {slot}"));
    inject(&cluster, mirror, "");
    Some((cluster, [primary, mirror], coordinators))
}

#[test]
fn a_torn_write_that_only_the_primary_had_leaves_the_acknowledged_version() {
    let (mut cluster, [primary, mirror], coordinators) = staged(tear_a_write);
    coordinators.into_iter().for_each(|role| cluster.restart(role).unwrap());
    // The primary's first start seals the commit, and it stops again before the mirror is back.
    cluster.restart(server(primary)).unwrap();
    eventually("it has started", || report(&cluster, primary as usize)["pid"].is_u64());
    cluster.kill(server(primary));
    [primary, mirror].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    cluster.settle();
    assert!(logs(cluster.dir()).contains("undoing an unacknowledged write"));
    assert_whole(&cluster);
}

/// Writes and reads its own blocks until told to stop. Returns the round that each holds.
fn churn(volume: &Volume, own: Vec<u64>, stop: &AtomicBool) -> Vec<(u64, u32)> {
    let _stop = StopOnDrop(stop);
    let mut rounds = Vec::from_iter(own.into_iter().map(|block| (block, 0)));
    while !stop.load(Ordering::SeqCst) {
        for (at, (block, round)) in rounds.iter_mut().enumerate() {
            assert!(volume.read(*block).unwrap()[..] == pattern(*block, *round), "block {block}");
            // The rest keep their damage for the move to find.
            if at % 4 == 0 {
                *round += 1;
                volume.write(*block, &pattern(*block, *round)).unwrap();
            }
        }
    }
    rounds
}

#[test]
fn callers_see_no_error_while_a_rotten_disk_fails_reads_and_its_partner_drains() {
    const CALLERS: u64 = 8;
    let (mut cluster, stop) = (filled(3), AtomicBool::new(false));
    let busy = BLOCKS.filter(|block| block % 2 == 0);
    let volumes = Vec::from_iter((0..2).map(|_| cluster.client(0).volume("db").unwrap()));
    let rounds = thread::scope(|scope| {
        let callers = Vec::from_iter((0..CALLERS).map(|caller| {
            let own = busy.clone().filter(|block| block / 2 % CALLERS == caller).collect();
            let (volume, stop) = (&volumes[caller as usize % 2], &stop);
            scope.spawn(move || churn(volume, own, stop))
        }));
        let stopper = StopOnDrop(&stop);
        rot(&cluster, 0, BLOCKS.filter(|block| block % 2 == 1));
        inject(&cluster, 0, "fail-reads 30");
        cluster.onecopy("drain 1 --wait").fails("the disk of server 0 is suspect");
        drop(stopper);
        Vec::from_iter(callers.into_iter().flat_map(|caller| caller.join().unwrap()))
    });
    cluster.kill(server(1));
    inject(&cluster, 0, "");
    cluster.clear_and_settle();
    cluster.kill(server(0));
    let idle = BLOCKS.filter(|block| block % 2 == 1).map(|block| (block, 0));
    for (block, round) in rounds.into_iter().chain(idle) {
        assert!(volumes[0].read(block).unwrap()[..] == pattern(block, round), "block {block}");
    }
}

#[test]
fn a_drain_waits_for_a_holder_whose_reads_fail_for_a_while() {
    let mut cluster = filled(2);
    inject(&cluster, 0, "fail-reads 100");
    let (id, _port) = add(&cluster, "--replaces 1");
    let _added = start(&cluster, id);
    let control = Control::new(cluster.file());
    eventually("the moves have ended", || control.map().unwrap().has_retired(ServerId(1)));
    assert!(control.map().unwrap().shards.iter().any(|it| it.former.contains(ServerId(1))));
    cluster.onecopy("drain 1 --wait").fails("erase no directory yet");
    cluster.onecopy("accept-loss 1 --dry-run").fails("there is no loss to accept");
    cluster.onecopy("declare-lost 1 --yes").fails("server 1 is running");
    inject(&cluster, 0, "");
    cluster.clear_and_settle();
    assert!(cluster.onecopy("drain 1 --wait").ok().contains("drained server 1"));
    assert_whole(&cluster);
}
