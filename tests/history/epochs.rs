//! For each check of an epoch, the wrong answer that comes when it is switched off.

use std::fs;
use std::path::Path;
use std::time::Duration;

use onecopy_client::{Client, Options};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{ServerState, status};
use onecopy_launch::{LocalCluster, Spec};
use onecopy_protocol::guard::Guard;
use onecopy_server::ServerError;
use onecopy_wire::ServerId;
use tempfile::TempDir;

use crate::common::{BINARY, TestCluster, eventually, pattern, scratch, server};
use crate::restored::{back_up, restore, run_mirror};
use crate::{BLOCKS, COORDINATORS, copy, filled, kill_all, write};

/// How long a call that must fail is given to succeed.
const TRIAL: Duration = Duration::from_secs(3);

/// A copy of the cluster at other addresses, which is not started yet.
pub fn copy_of(cluster: &TestCluster) -> (LocalCluster, TempDir) {
    let dir = scratch();
    cluster.freeze_together(cluster.processes()).unwrap();
    copy(cluster.dir(), dir.path());
    cluster.processes().into_iter().for_each(|role| cluster.thaw(role).unwrap());
    let staging = LocalCluster::prepare(Path::new(BINARY), dir.path(), &Spec::default()).unwrap();
    (staging, dir)
}

#[test]
fn a_copys_leader_is_not_believed_while_the_original_coordinators_are_away() {
    let cluster = filled(TestCluster::start(2));
    let (mut staging, _dir) = copy_of(&cluster);
    staging.start_in_order().unwrap();
    Control::new(staging.file()).create_volume("staging", 1).unwrap();
    cluster.freeze_together(COORDINATORS).unwrap();

    // Of the three addresses in each file, one leads to the copy.
    let crossed = |at: usize| {
        let mut file = cluster.file().clone();
        file.coordinators[at].address = staging.file().coordinators[at].address.clone();
        file
    };
    let sees_copy = || {
        let control = |at| Control::new(&crossed(at)).with_timeout(TRIAL);
        (0..3).any(|at| control(at).volume("staging").is_ok())
    };
    // One answer is no majority for either guard, so the other is off throughout.
    Guard::MajorityVouchesForCoordinator.without(|| {
        eventually("the copy answers", || Guard::LeaderOfShownEpoch.without(sees_copy));
        assert!(!sees_copy());
    });
    assert!(!sees_copy());
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
}

fn reads(file: &ClusterFile, volume: &str, round: u32) -> bool {
    let client = Client::connect(file, Options { timeout: TRIAL, ..Options::default() }).unwrap();
    let pages = client.volume(volume).unwrap().read_many(BLOCKS);
    pages.is_ok_and(|pages| BLOCKS.zip(pages).all(|(at, page)| page[..] == pattern(at, round)))
}

#[test]
fn a_copys_server_gives_the_originals_nodes_nothing() {
    let mut cluster = filled(TestCluster::start(2));
    let (mut staging, _dir) = copy_of(&cluster);
    staging.start_in_order().unwrap();
    write(&staging, "v", 7);
    staging.wait_until(crate::common::PATIENCE, |status| status.healthy).unwrap();
    // Server 1 leads every shard in both.
    staging.terminate(server(0)).unwrap();
    cluster.terminate(server(0)).unwrap();
    let mut crossed = cluster.file().clone();
    crossed.servers[1].address = staging.file().servers[1].address.clone();

    eventually("the copy serves", || reads(staging.file(), "v", 7));
    assert!(!reads(&crossed, "v", 7));
    staging.kill(server(1));
    let (stop, copy) = run_mirror(&staging, staging.file().clone(), Some(Guard::CallerOfOwnEpoch));
    eventually("the node reads the copy's blocks", || reads(&crossed, "v", 7));
    drop(stop);
    copy.join().unwrap().unwrap();
}

#[test]
fn a_server_without_its_mark_shows_no_lost_volume_through_a_new_one() {
    let mut cluster = TestCluster::start(2);
    back_up(&cluster);
    cluster = filled(cluster);
    kill_all(&mut cluster);
    restore(&mut cluster);
    cluster.onecopy("volume create new --size 4MiB").ok();
    fs::remove_file(cluster.data_dir(server(1)).join("map.seen")).unwrap();

    let (_stop, mirror) = run_mirror(&cluster, cluster.file().clone(), None);
    eventually("it refuses", || mirror.is_finished());
    assert!(matches!(mirror.join().unwrap(), Err(ServerError::MapLost)));

    let without = Some(Guard::UnmarkedServerPredatesEpoch);
    let (stop, mirror) = run_mirror(&cluster, cluster.file().clone(), without);
    eventually("it starts", || status(cluster.file()).servers[1].state == ServerState::Waiting);
    Control::new(cluster.file()).declare_lost(ServerId(0), false).unwrap();
    eventually("the new volume has the lost one's blocks", || reads(cluster.file(), "new", 1));
    drop(stop);
    mirror.join().unwrap().unwrap();
}

#[test]
fn a_copy_on_the_same_hosts_passes_no_position_to_the_originals_coordinators() {
    let mut cluster = filled(TestCluster::start(2));
    let (mut staging, _dir) = copy_of(&cluster);
    staging.set_env("ONECOPY_STATE", cluster.file().credentials.join("state"));
    staging.start_in_order().unwrap();
    write(&staging, "v", 7);
    drop(staging);
    for role in COORDINATORS {
        cluster.terminate(role).unwrap();
        cluster.restart(role).unwrap();
        eventually("it has caught up", || {
            status(cluster.file()).coordinators.iter().all(|it| it.problem.is_none())
        });
    }
    assert!(reads(cluster.file(), "v", 1));
    write(&cluster, "v", 2);
}
