//! A block store's file, or a disk tier, that turns up in another directory than its own.

use std::fs;
use std::path::Path;

use onecopy_launch::Spec;
use onecopy_store::{DISK_DIR, Target, offsets_of};
use onecopy_wire::{BlockAddr, VolumeId};

use crate::common::{TestCluster, eventually, server};
use crate::{BLOCKS, copy, expect, expect_exit, filled, kill_all, supervise, swap_disk, write};

/// Server 0 refuses `stray` in place of its `name`, and leaves it as it is.
fn refuses(cluster: &mut TestCluster, stray: &Path, name: &str, words: &str) {
    kill_all(cluster);
    let path = cluster.data_dir(server(0)).join(name);
    let own = cluster.data_dir(server(0)).with_extension("own");
    fs::rename(&path, &own).unwrap();
    fs::copy(stray, &path).unwrap();
    cluster.start_all().unwrap();
    expect_exit(cluster, server(0), words);
    assert!(fs::read(&path).unwrap() == fs::read(stray).unwrap());
    fs::rename(&own, &path).unwrap();
    supervise(cluster);
}

#[test]
fn the_store_of_another_cluster_or_server_is_refused_on_either_tier() {
    let size = Some(1 << 20);
    let spec = Spec { servers: Some(2), ram: size, flash_cache: size, ..Spec::default() };
    let [mut ours, mut theirs] = [(); 2].map(|()| filled(TestCluster::with(&spec)));
    write(&theirs, "v", 2);
    theirs.stop();
    for name in ["blocks", "disk/blocks"] {
        for stray in [theirs.data_dir(server(0)), ours.data_dir(server(1))].map(|it| it.join(name))
        {
            kill_all(&mut ours);
            let still = theirs.data_dir(server(0)).with_extension("stray");
            fs::copy(stray, &still).unwrap();
            refuses(&mut ours, &still, name, "of another server or cluster");
        }
    }
    // A copy that got no further than its first file.
    kill_all(&mut ours);
    fs::remove_file(ours.data_dir(server(0)).join("identity.toml")).unwrap();
    let stray = theirs.data_dir(server(0)).join("blocks");
    refuses(&mut ours, &stray, "blocks", "of another server or cluster");
    expect(&ours, "v", 1);
}

#[test]
fn the_store_of_a_copy_of_the_cluster_is_refused_and_an_older_one_of_its_own_is_not() {
    let mut cluster = filled(TestCluster::start(2));
    kill_all(&mut cluster);
    let dirs =
        Vec::from_iter(cluster.processes().iter().map(|&it| cluster.data_dir(it).to_owned()));
    dirs.iter().for_each(|dir| copy(dir, &dir.with_extension("original")));
    let [stray, older] =
        ["staging", "older"].map(|it| cluster.data_dir(server(0)).with_extension(it));
    let blocks = cluster.data_dir(server(0)).join("blocks");
    fs::copy(&blocks, &older).unwrap();
    supervise(&mut cluster);
    write(&cluster, "v", 3);
    kill_all(&mut cluster);
    for dir in &dirs {
        fs::rename(dir, dir.with_extension("staging")).unwrap();
        fs::rename(dir.with_extension("original"), dir).unwrap();
    }
    supervise(&mut cluster);
    write(&cluster, "v", 2);

    refuses(&mut cluster, &stray.join("blocks"), "blocks", "another copy of this directory");
    expect(&cluster, "v", 2);
    kill_all(&mut cluster);
    fs::copy(older, blocks).unwrap();
    supervise(&mut cluster);
    cluster.kill(server(1));
    expect(&cluster, "v", 2);
}

/// A cluster in which some of server 0's blocks are only on its disk tier.
fn tiered() -> TestCluster {
    let spec = Spec { servers: Some(2), flash_cache: Some(512 << 10), ..Spec::default() };
    let cluster = filled(TestCluster::with(&spec));
    let has_left_flash = |block| {
        let target = Target::Block(BlockAddr::new(VolumeId(1), block));
        offsets_of(cluster.data_dir(server(0)), target).is_ok_and(|found| found.is_empty())
    };
    eventually("blocks leave flash", || BLOCKS.into_iter().any(has_left_flash));
    cluster
}

/// As `swap_disk` for server 0, which keeps its disk tier.
fn swap_flash(cluster: &mut TestCluster) {
    swap_disk(cluster, server(0));
    let flash = cluster.data_dir(server(0));
    fs::rename(flash.with_extension("spare").join(DISK_DIR), flash.join(DISK_DIR)).unwrap();
}

#[test]
fn a_disk_tier_with_a_volume_of_this_epoch_starts_beside_new_flash() {
    let mut cluster = tiered();
    swap_flash(&mut cluster);
    write(&cluster, "v", 2);
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    cluster.kill(server(1));
    expect(&cluster, "v", 2);
}

#[test]
fn a_lone_server_serves_from_its_true_flash_after_a_start_on_empty_flash() {
    let mut cluster = tiered();
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let log = cluster.log_path(server(0)).to_owned();
    let mut start_on_other_flash = |awaited: &str| {
        cluster.terminate(server(0)).unwrap();
        swap_flash(&mut cluster);
        let before = fs::read(&log).unwrap().len();
        cluster.restart(server(0)).unwrap();
        let said = || fs::read_to_string(&log).unwrap().split_off(before);
        eventually(awaited, || said().contains(awaited));
        said()
    };
    start_on_other_flash("every block of the disk has been read");
    let said = start_on_other_flash("listens on");
    assert!(!said.contains("one tier lacks"), "its true flash counts as old");
    expect(&cluster, "v", 2);
}
