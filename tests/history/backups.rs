//! `onecopy restore`, and the copies of a cluster that it and a deleted file must not let in.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{Control, ServerEntry};
use onecopy_launch::{LocalCluster, Role};
use onecopy_wire::ServerId;
use tempfile::TempDir;

use crate::common::{Onecopy, TestCluster, eventually, fill, pattern, server};
use crate::epochs::copy_of;
use crate::restored::{back_up, restore};
use crate::{
    BLOCKS, COORDINATORS, copy, expect, expect_exit, filled, kill_all, supervise, swap_disk, write,
};

fn servers(cluster: &TestCluster) -> Vec<u32> {
    cluster.file().servers.iter().map(|it| it.id.0).collect()
}

/// Surveys these servers afresh, and returns the command that plans from `backup`.
fn plan(cluster: &TestCluster, backup: &Path, servers: &[u32]) -> Onecopy {
    let fresh = |name: &str| {
        let path = cluster.dir().join(name);
        let _ = fs::remove_file(&path);
        path
    };
    let command = cluster.onecopy("restore plan --coordinator 0 --backup").arg(backup);
    servers.iter().fold(command.arg("--out").arg(fresh("plan")), |command, &id| {
        let out = fresh(&format!("survey-{id}"));
        let survey = cluster.onecopy(&format!("restore survey --server {id} --data"));
        survey.arg(cluster.data_dir(server(id))).arg("--out").arg(&out).ok();
        command.arg(out)
    })
}

fn apply(cluster: &TestCluster, role: Role) -> Onecopy {
    let command = cluster.onecopy(&format!("restore apply --{role} --data"));
    command.arg(cluster.data_dir(role)).arg(cluster.dir().join("plan"))
}

fn apply_all(cluster: &TestCluster) {
    for role in COORDINATORS.into_iter().chain(servers(cluster).into_iter().map(server)) {
        apply(cluster, role).ok();
    }
}

fn backup(cluster: &TestCluster) -> PathBuf {
    cluster.data_dir(COORDINATORS[0]).with_extension("spare")
}

/// Stops everything, and leaves only the backup of the coordinators.
fn lose_coordinators(cluster: &mut TestCluster) {
    kill_all(cluster);
    COORDINATORS.into_iter().for_each(|role| fs::remove_dir_all(cluster.data_dir(role)).unwrap());
}

/// Returns what the plan said.
fn restore_from(cluster: &mut TestCluster, backup: &Path) -> String {
    let said = plan(cluster, backup, &servers(cluster)).ok();
    apply_all(cluster);
    supervise(cluster);
    said
}

/// A stopped cluster at round 2, with its own server 0 set aside for that of a copy at round 78.
fn with_a_copys_directory() -> (TestCluster, LocalCluster, TempDir) {
    let mut cluster = filled(TestCluster::start(2));
    let (mut staging, dir) = copy_of(&cluster);
    staging.start_in_order().unwrap();
    write(&cluster, "v", 2);
    [77, 78].into_iter().for_each(|round| write(&staging, "v", round));
    kill_all(&mut staging);
    // Production's terms are then past the copy's.
    for _ in 0..2 {
        kill_all(&mut cluster);
        supervise(&mut cluster);
    }
    kill_all(&mut cluster);
    swap_disk(&mut cluster, server(0));
    copy(staging.data_dir(server(0)), cluster.data_dir(server(0)));
    (cluster, staging, dir)
}

#[test]
fn a_copys_directory_is_refused_whichever_of_its_files_are_deleted() {
    let (mut cluster, _staging, _dir) = with_a_copys_directory();
    let dir = cluster.data_dir(server(0)).to_owned();
    for name in ["map.seen", "identity.toml"] {
        fs::remove_file(dir.join(name)).unwrap();
        cluster.start_all().unwrap();
        expect_exit(&mut cluster, server(0), "may be from a copy");
        kill_all(&mut cluster);
        let live = cluster.data_dir(COORDINATORS[0]);
        plan(&cluster, live, &[0, 1]).arg("--accept-data-loss").fails("from a copy");
    }
    swap_disk(&mut cluster, server(0));
    supervise(&mut cluster);
    expect(&cluster, "v", 2);
}

#[test]
fn a_copys_store_is_refused_without_the_directorys_identity() {
    let (mut cluster, staging, _dir) = with_a_copys_directory();
    swap_disk(&mut cluster, server(0));
    let dir = cluster.data_dir(server(0)).to_owned();
    fs::rename(dir.join("blocks"), dir.join("own")).unwrap();
    copy(&staging.data_dir(server(0)).join("blocks"), &dir.join("blocks"));
    fs::remove_file(dir.join("identity.toml")).unwrap();
    cluster.start_all().unwrap();
    expect_exit(&mut cluster, server(0), "another copy of this directory");
    fs::rename(dir.join("own"), dir.join("blocks")).unwrap();
    supervise(&mut cluster);
    expect(&cluster, "v", 2);
}

#[test]
fn a_restore_takes_no_copys_directory_before_or_after_the_plan() {
    let (mut cluster, _staging, _dir) = with_a_copys_directory();
    let live = cluster.data_dir(COORDINATORS[0]).to_owned();
    plan(&cluster, &live, &[0, 1]).fails("from a copy");
    swap_disk(&mut cluster, server(0));
    plan(&cluster, &live, &[0, 1]).ok();
    swap_disk(&mut cluster, server(0));
    apply(&cluster, server(0)).fails("not as any survey");
    swap_disk(&mut cluster, server(0));
    apply_all(&cluster);
    supervise(&mut cluster);
    expect(&cluster, "v", 2);
}

#[test]
fn a_backup_is_restored_after_restarts_new_volumes_and_a_stale_mirror() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.onecopy("volume create small --size 8KiB").ok();
    back_up(&cluster);
    kill_all(&mut cluster);
    supervise(&mut cluster);
    cluster.onecopy("volume resize small --size 4MiB").ok();
    cluster.onecopy("volume create w --size 4MiB").ok();
    cluster.terminate(server(0)).unwrap();
    [("v", 2), ("small", 3), ("w", 4)].into_iter().for_each(|(it, n)| write(&cluster, it, n));
    lose_coordinators(&mut cluster);

    let backup = backup(&cluster);
    plan(&cluster, &backup, &[0]).fails("no survey shows a shard on server 1");
    assert!(restore_from(&mut cluster, &backup).contains("recovered-3"));
    cluster.onecopy("volume create new --size 4MiB").ok();
    let pages = cluster.client(0).volume("new").unwrap().read_many(BLOCKS).unwrap();
    assert!(pages.iter().all(|page| page.iter().all(|&byte| byte == 0)));
    cluster.assert_audit_is_clean();

    // A plan that is applied again sets nothing back, and the stale mirror is whole by now.
    write(&cluster, "new", 5);
    kill_all(&mut cluster);
    apply_all(&cluster);
    supervise(&mut cluster);
    cluster.terminate(server(1)).unwrap();
    for (volume, round) in [("v", 2), ("small", 3), ("recovered-3", 4), ("new", 5)] {
        expect(&cluster, volume, round);
    }
}

#[test]
fn a_backup_that_has_run_lends_no_new_name_to_a_lost_volume() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    cluster.onecopy("volume create w --size 4MiB").ok();
    write(&cluster, "w", 2);
    kill_all(&mut cluster);
    for id in [0, 1] {
        fs::remove_file(cluster.data_dir(server(id)).join("map.seen")).unwrap();
    }
    restore(&mut cluster);
    cluster.onecopy("volume create new --size 4MiB").ok();
    kill_all(&mut cluster);

    let ran = cluster.data_dir(COORDINATORS[0]).to_owned();
    restore_from(&mut cluster, &ran);
    assert!(Control::new(cluster.file()).volume("new").is_err());
    expect(&cluster, "v", 1);
    expect(&cluster, "recovered-2", 2);
}

#[test]
fn a_backup_is_restored_after_shards_have_moved_to_a_server_that_it_lacks() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    let (address, mut file) = (cluster.provide(server(2)).unwrap(), cluster.file().clone());
    file.servers.push(ServerEntry::new(ServerId(2), address));
    Control::new(&file).change_servers(file.servers.last(), &[]).unwrap();
    cluster.set_file(file).unwrap();
    cluster.restart(server(2)).unwrap();
    cluster.settle();
    write(&cluster, "v", 2);
    lose_coordinators(&mut cluster);
    let backup = backup(&cluster);
    restore_from(&mut cluster, &backup);
    expect(&cluster, "v", 2);
    cluster.assert_audit_is_clean();
}

#[test]
fn the_only_copy_is_served_again_after_its_record_is_lost() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.terminate(server(1)).unwrap();
    write(&cluster, "v", 2);
    kill_all(&mut cluster);
    fs::write(cluster.data_dir(server(0)).join("map.seen"), "damaged").unwrap();
    cluster.start_all().unwrap();
    expect_exit(&mut cluster, server(0), "onecopy restore");
    let log = cluster.log_path(server(1)).to_owned();
    let starts = || fs::read_to_string(&log).unwrap().matches("listens on").count();
    eventually("its partner has joined the new epoch", || starts() == 2);
    kill_all(&mut cluster);
    let live = cluster.data_dir(COORDINATORS[0]).to_owned();
    restore_from(&mut cluster, &live);
    expect(&cluster, "v", 2);
}

#[test]
fn a_restore_after_failovers_and_a_crash_under_load_keeps_every_acknowledged_write() {
    let mut cluster = filled(TestCluster::start(3));
    back_up(&cluster);
    let options = Options { timeout: Duration::from_secs(5), ..Options::default() };
    let client = Client::connect(cluster.file(), options).unwrap();
    let (volume, acknowledged) = (client.volume("v").unwrap(), [const { AtomicU32::new(1) }; 8]);
    let block_of = |writer: usize| writer as u64 * 32;
    let total = || acknowledged.iter().map(|it| it.load(Ordering::SeqCst)).sum::<u32>();
    thread::scope(|scope| {
        for (writer, last) in acknowledged.iter().enumerate() {
            let (volume, block) = (&volume, block_of(writer));
            scope.spawn(move || {
                let written = |&round: &u32| volume.write(block, &pattern(block, round)).is_ok();
                (2..).take_while(written).for_each(|round| last.store(round, Ordering::SeqCst));
            });
        }
        for id in [0, 1] {
            supervise(&mut cluster);
            cluster.kill(server(id));
            let before = total();
            eventually("writes go on", || total() > before + 200);
        }
        lose_coordinators(&mut cluster);
    });

    let backup = backup(&cluster);
    restore_from(&mut cluster, &backup);
    let volume = cluster.client(0).volume("v").unwrap();
    for (writer, last) in acknowledged.into_iter().map(AtomicU32::into_inner).enumerate() {
        let block = block_of(writer);
        let page = volume.read_many(block..block + 1).unwrap().remove(0);
        assert!([last, last + 1].iter().any(|&round| page[..] == pattern(block, round)));
    }
    cluster.assert_audit_is_clean();
    fill(&volume, BLOCKS, 9, Placement::Uncached);
    expect(&cluster, "v", 9);
}
