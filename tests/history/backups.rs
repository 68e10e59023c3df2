//! `onecopy restore`, and the copies of a cluster that it and a deleted file must not let in.

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::Duration;

use onecopy_client::{Client, Error, Failure, Options, Placement};
use onecopy_cluster::CoordinatorState;
use onecopy_cluster::{Control, HostNotes, ServerEntry};
use onecopy_launch::{LocalCluster, Process, Role, Spec, spawn_tied};
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_store::{DISK_DIR, Target, TierOptions, Tiers, damage, offsets_of};
use onecopy_wire::history::{HistoryId, MapMark};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{BlockAddr, Serial, ServerId, Version, VolumeId};
use tempfile::TempDir;

use crate::common::{
    Onecopy, TestCluster, assert_holds, eventually, files, fill, pattern, scratch, server,
};
use crate::epochs::copy_of;
use crate::restored::{back_up, restore};
use crate::{
    BLOCKS, COORDINATORS, copy, expect, expect_exit, filled, kill_all, supervise, swap_disk, write,
};

pub fn servers(cluster: &TestCluster) -> Vec<u32> {
    cluster.file().servers.iter().map(|it| it.id.0).collect()
}

/// Surveys these servers afresh, and returns the command that plans from `backup`.
pub fn plan(cluster: &TestCluster, backup: &Path, servers: &[u32]) -> Onecopy {
    plan_from(cluster, 0, backup, servers)
}

fn plan_from(cluster: &TestCluster, coordinator: u32, backup: &Path, servers: &[u32]) -> Onecopy {
    let fresh = |name: &str| {
        let path = cluster.dir().join(name);
        let _ = fs::remove_file(&path);
        path
    };
    let command =
        cluster.onecopy(&format!("restore plan --coordinator {coordinator} --backup")).arg(backup);
    servers.iter().fold(command.arg("--out").arg(fresh("plan")), |command, &id| {
        let out = fresh(&format!("survey-{id}"));
        let survey = cluster.onecopy(&format!("restore survey --server {id} --data"));
        survey.arg(cluster.data_dir(server(id))).arg("--out").arg(&out).ok();
        command.arg(out)
    })
}

pub trait Planning {
    /// Writes the plan, and returns what the command said.
    fn names_no_risk(self) -> String;
}

impl Planning for Onecopy {
    #[track_caller]
    fn names_no_risk(self) -> String {
        let said = self.arg("--accept-data-loss").ok();
        assert!(!said.contains("AT RISK"), "{said}");
        said
    }
}

pub fn apply(cluster: &TestCluster, role: Role) -> Onecopy {
    let command = cluster.onecopy(&format!("restore apply --{role} --data"));
    command.arg(cluster.data_dir(role)).arg(cluster.dir().join("plan"))
}

fn apply_all(cluster: &TestCluster) {
    for role in COORDINATORS.into_iter().chain(servers(cluster).into_iter().map(server)) {
        apply(cluster, role).ok();
    }
}

pub fn backup(cluster: &TestCluster) -> PathBuf {
    cluster.data_dir(COORDINATORS[0]).with_extension("spare")
}

/// Stops everything, and leaves only the backup of the coordinators.
pub fn lose_coordinators(cluster: &mut TestCluster) {
    kill_all(cluster);
    COORDINATORS.into_iter().for_each(|role| fs::remove_dir_all(cluster.data_dir(role)).unwrap());
}

pub fn add_server(cluster: &mut TestCluster) {
    begin_to_add_server(cluster);
    cluster.settle();
}

pub fn begin_to_add_server(cluster: &mut TestCluster) {
    let (id, mut file) = (servers(cluster).len() as u32, cluster.file().clone());
    file.servers.push(ServerEntry::new(ServerId(id), cluster.provide(server(id)).unwrap()));
    Control::new(&file).change_servers(file.servers.last(), &[]).unwrap();
    cluster.set_file(file).unwrap();
    cluster.restart(server(id)).unwrap();
    await_start(cluster, id, 1);
}

/// Leaves the servers' directories as earlier releases did.
fn forget_the_map(cluster: &TestCluster) {
    for id in servers(cluster) {
        let _ = fs::remove_file(cluster.data_dir(server(id)).join("map.known"));
    }
}

/// Returns what the plan said.
pub fn restore_from(cluster: &mut TestCluster, backup: &Path) -> String {
    let said = plan(cluster, backup, &servers(cluster)).names_no_risk();
    apply_all(cluster);
    supervise(cluster);
    said
}

/// The same, for a plan that must first be refused for `risk`.
pub fn restore_despite(cluster: &mut TestCluster, backup: &Path, risk: &str) -> String {
    let said = apply_despite(cluster, backup, risk);
    supervise(cluster);
    said
}

/// The same, but it starts nothing.
pub fn apply_despite(cluster: &mut TestCluster, backup: &Path, risk: &str) -> String {
    plan(cluster, backup, &servers(cluster)).fails(risk);
    let said = plan(cluster, backup, &servers(cluster)).arg("--accept-data-loss").ok();
    assert!(said.contains(risk), "{said}");
    apply_all(cluster);
    said
}

/// Waits until the server has joined the cluster `times` times.
fn await_start(cluster: &TestCluster, id: u32, times: usize) {
    let log = || fs::read_to_string(cluster.log_path(server(id))).unwrap();
    eventually("it has started", || log().matches("listens on").count() == times);
}

fn spoil_journal_page(cluster: &TestCluster, id: u32, page: usize) {
    assert_eq!(damage(cluster.data_dir(server(id)), Target::Page(page), 2).unwrap(), 2);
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
        COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
        // Until then a directory with no record of the map is not even shown one.
        crate::vouch_from_spare_disk(&mut cluster);
        [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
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
    plan(&cluster, &live, &[0, 1]).names_no_risk();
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
    restore_from(&mut cluster, &backup);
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
    for (volume, round) in [("v", 2), ("small", 3), ("w", 4), ("new", 5)] {
        expect(&cluster, volume, round);
    }
}

#[test]
fn a_backup_that_has_run_lends_no_new_name_to_a_lost_volume() {
    [true, false].into_iter().for_each(restore_a_backup_that_has_run);
}

fn restore_a_backup_that_has_run(is_known: bool) {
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
    if is_known {
        restore_from(&mut cluster, &ran);
    } else {
        forget_the_map(&cluster);
        let said = restore_despite(&mut cluster, &ran, "revoked credentials may work again");
        assert!(said.contains("recovered-2"), "{said}");
    }
    assert!(Control::new(cluster.file()).volume("new").is_err());
    expect(&cluster, "v", 1);
    expect(&cluster, if is_known { "w" } else { "recovered-2" }, 2);
}

#[test]
fn a_backup_is_restored_after_shards_have_moved_to_a_server_that_it_lacks() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    add_server(&mut cluster);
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
    await_start(&cluster, 1, 2);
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

#[test]
fn an_outdated_mirror_takes_the_newer_blocks_of_a_disk_that_lost_a_page() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.allow_error("bookkeeping is lost");
    back_up(&cluster);
    cluster.kill(server(1));
    (2..5).for_each(|round| write(&cluster, "v", round));
    lose_coordinators(&mut cluster);
    spoil_journal_page(&cluster, 0, 0);
    let backup = backup(&cluster);
    restore_despite(&mut cluster, &backup, "no disk has every write");
    expect(&cluster, "v", 4);
}

#[test]
fn a_node_that_has_read_merged_blocks_stops_no_shard_at_the_next_change_of_primary() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.allow_error("bookkeeping is lost");
    back_up(&cluster);
    cluster.kill(server(1));
    (2..4).for_each(|round| write(&cluster, "v", round));
    lose_coordinators(&mut cluster);
    spoil_journal_page(&cluster, 0, 0);
    let backup = backup(&cluster);
    restore_despite(&mut cluster, &backup, "no disk has every write");
    let options = Options { cache: 0, ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("v").unwrap();
    assert_holds(&volume, BLOCKS, 3);
    cluster.kill(server(0));
    assert_holds(&volume, BLOCKS, 3);
    supervise(&mut cluster);
    expect(&cluster, "v", 3);
}

#[test]
fn two_disks_that_each_lost_a_page_are_merged() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.allow_error("bookkeeping is lost");
    for name in ["a", "b", "c", "d", "e"] {
        cluster.onecopy(&format!("volume create {name} --size 4MiB")).ok();
        write(&cluster, name, 1);
    }
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    spoil_journal_page(&cluster, 0, 1);
    spoil_journal_page(&cluster, 1, 5);
    let backup = backup(&cluster);
    restore_despite(&mut cluster, &backup, "no disk has every write");
    ["v", "a", "b", "c", "d", "e"].into_iter().for_each(|name| expect(&cluster, name, 1));
}

#[test]
fn a_plan_asks_for_a_server_that_was_added_after_the_backup() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    add_server(&mut cluster);
    lose_coordinators(&mut cluster);
    swap_disk(&mut cluster, server(2));
    let (backup, risk) = (backup(&cluster), "no survey shows a shard on server 2");
    plan(&cluster, &backup, &[0, 1, 2]).fails(risk);

    // The servers know of it where the cluster file does not, and the other way round.
    let (mut older, path) = (cluster.file().clone(), cluster.dir().join("older.toml"));
    older.servers.pop();
    older.save(&path).unwrap();
    plan(&cluster, &backup, &[0, 1]).cluster(&path).fails(risk);
    forget_the_map(&cluster);
    plan(&cluster, &backup, &[0, 1]).fails(risk);
}

#[test]
fn the_only_current_disk_is_used_though_it_missed_a_cold_start() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let backup = backup(&cluster);
    // In the end each has run in an epoch that the other missed.
    for (id, starts) in [(1, 2), (0, 2), (1, 3)] {
        kill_all(&mut cluster);
        COORDINATORS.into_iter().chain([server(id)]).for_each(|it| cluster.restart(it).unwrap());
        await_start(&cluster, id, starts);
        if id == 0 {
            crate::give_up_awaited(&cluster, 1);
            write(&cluster, "v", 3);
            continue;
        }
        kill_all(&mut cluster);
        plan(&cluster, &backup, &[0, 1]).names_no_risk();
    }
    lose_coordinators(&mut cluster);

    // Nothing else shows that the one epoch came of the other.
    forget_the_map(&cluster);
    let planned = || plan(&cluster, &backup, &[0, 1]).arg("--accept-data-loss");
    planned().fails("from a copy");
    planned().arg("--no-disk-is-a-copy").ok();
    apply_all(&cluster);
    supervise(&mut cluster);
    expect(&cluster, "v", 3);
}

#[test]
fn a_plan_names_a_copys_disk_that_would_replace_one_of_the_epoch_before() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    let (mut staging, _dir) = copy_of(&cluster);
    staging.start_in_order().unwrap();
    write(&staging, "v", 77);
    write(&cluster, "v", 2);
    kill_all(&mut staging);
    lose_coordinators(&mut cluster);
    swap_disk(&mut cluster, server(0));
    copy(staging.data_dir(server(0)), cluster.data_dir(server(0)));
    plan(&cluster, &backup(&cluster), &[0, 1]).fails("from a copy");
}

#[test]
fn a_plan_that_was_applied_in_part_can_be_made_again() {
    let mut cluster = filled(TestCluster::start(2));
    kill_all(&mut cluster);
    let live = cluster.data_dir(COORDINATORS[0]).to_owned();
    for applied in [server(0), COORDINATORS[0], server(1)] {
        plan(&cluster, &live, &[0, 1]).names_no_risk();
        apply(&cluster, applied).ok();
    }
    let earlier = fs::read(cluster.dir().join("plan")).unwrap();
    restore_from(&mut cluster, &live);
    expect(&cluster, "v", 1);

    // A disk that has run under one plan takes no other.
    kill_all(&mut cluster);
    fs::write(cluster.dir().join("plan"), earlier).unwrap();
    apply(&cluster, server(1)).fails("not as any survey");
}

/// A stopped cluster that has not run since a restore. Server 1 has missed round 2.
fn just_restored() -> TestCluster {
    let mut cluster = filled(TestCluster::start(3));
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    kill_all(&mut cluster);
    plan(&cluster, cluster.data_dir(COORDINATORS[0]), &[0, 1, 2]).names_no_risk();
    apply_all(&cluster);
    cluster
}

/// Starts all but server 0, and stops the servers once they have joined.
fn run_without_server_0(cluster: &mut TestCluster) {
    let others = COORDINATORS.into_iter().chain([1, 2].map(server));
    others.for_each(|role| cluster.restart(role).unwrap());
    [1, 2].into_iter().for_each(|id| await_start(cluster, id, 2));
    [1, 2].into_iter().for_each(|id| cluster.kill(server(id)));
}

#[test]
fn a_backup_and_a_disk_that_both_missed_the_start_after_a_restore_cannot_rule_out_a_copy() {
    let mut cluster = just_restored();
    back_up(&cluster);
    // A copy of the cluster that was made now would leave the same on servers 1 and 2.
    run_without_server_0(&mut cluster);
    kill_all(&mut cluster);
    let planned = || plan(&cluster, &backup(&cluster), &[0, 1, 2]);
    planned().fails("--no-disk-is-a-copy");
    planned().arg("--no-disk-is-a-copy").names_no_risk();
    apply_all(&cluster);
    supervise(&mut cluster);
    expect(&cluster, "v", 2);
}

#[test]
fn a_disk_that_has_not_run_since_one_restore_takes_part_in_the_next() {
    let mut cluster = just_restored();
    let live = cluster.data_dir(COORDINATORS[0]).to_owned();
    run_without_server_0(&mut cluster);
    // The other two may have let the servers join without it.
    eventually("coordinator 0 has heard of this start, and so vouches for all disks", || {
        cluster.freeze_together([COORDINATORS[0]]).unwrap();
        copy(&live, &backup(&cluster));
        cluster.thaw(COORDINATORS[0]).unwrap();
        let planned =
            plan(&cluster, &backup(&cluster), &[0, 1, 2]).arg("--accept-data-loss").output();
        planned.status.success() && !String::from_utf8_lossy(&planned.stdout).contains("AT RISK")
    });
    kill_all(&mut cluster);

    // A plan that reaches only that disk is replaced too.
    plan(&cluster, &live, &[0, 1, 2]).names_no_risk();
    apply(&cluster, server(0)).ok();
    restore_from(&mut cluster, &live);
    expect(&cluster, "v", 2);
}

#[test]
fn a_restore_by_root_leaves_every_file_to_its_directorys_owner() {
    const OWNER: u32 = 65_534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, as only root can give files away");
    }
    let spec = Spec { servers: Some(2), flash_cache: Some(1 << 20), ..Spec::default() };
    let mut cluster = filled(TestCluster::with(&spec));
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    fs::remove_dir_all(cluster.data_dir(server(1))).unwrap();
    let dirs = Vec::from_iter(cluster.processes().into_iter().map(|it| cluster.data_dir(it)));
    dirs.iter().for_each(|dir| fs::create_dir_all(dir).unwrap());
    let chown = Command::new("chown").args(["-R", &OWNER.to_string()]).args(&dirs).status();
    assert!(chown.unwrap().success());
    let expect_owner = || {
        let disk = cluster.data_dir(server(1)).join(DISK_DIR);
        for path in dirs.iter().flat_map(|dir| files(dir)).chain([disk]) {
            assert_eq!(path.metadata().unwrap().uid(), OWNER, "{path:?}");
        }
    };
    plan(&cluster, &backup(&cluster), &[0, 1]).arg("--accept-data-loss").ok();
    expect_owner();
    apply_all(&cluster);
    expect_owner();
}

#[test]
fn a_directory_that_root_makes_in_a_restore_goes_to_its_parents_owner() {
    const OWNER: u32 = 65_534;
    if !rustix::process::geteuid().is_root() {
        return eprintln!("skipped, as only root can give files away");
    }
    let (mut cluster, home) = (filled(TestCluster::start(2)), scratch());
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    plan(&cluster, &backup(&cluster), &[0, 1]).names_no_risk();
    std::os::unix::fs::chown(&home, Some(OWNER), None).unwrap();
    let data = home.path().join("coordinator/data");
    let command = cluster.onecopy("restore apply --coordinator 0 --data");
    command.arg(&data).arg(cluster.dir().join("plan")).ok();
    for path in files(&data).into_iter().chain([home.path().join("coordinator"), data]) {
        assert_eq!(path.metadata().unwrap().uid(), OWNER, "{path:?}");
    }
}

#[test]
fn a_plan_writes_nothing_to_its_backup() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    let contents = || {
        let paths = files(&backup(&cluster)).into_iter();
        BTreeSet::from_iter(paths.map(|path| (fs::read(&path).unwrap(), path)))
    };
    let before = contents();
    let said = plan(&cluster, &backup(&cluster), &[0, 1]).names_no_risk();
    assert!(contents() == before, "so it can be on a read-only mount");
    assert!(said.contains("back a coordinator up again"), "{said}");
    plan_from(&cluster, 1, &backup(&cluster), &[0, 1]).fails("belongs to coordinator 0");
}

#[test]
fn a_second_plan_from_the_first_surveys_takes_the_disks_that_the_first_was_applied_to() {
    let mut cluster = TestCluster::start(3);
    back_up(&cluster);
    cluster = filled(cluster);
    lose_coordinators(&mut cluster);
    let again = plan(&cluster, &backup(&cluster), &[0, 1, 2]);
    plan(&cluster, &backup(&cluster), &[0, 1, 2]).names_no_risk();
    for role in [0, 1].map(server) {
        apply(&cluster, role).ok();
    }
    fs::remove_file(cluster.dir().join("plan")).unwrap();
    again.names_no_risk();
    apply_all(&cluster);
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn a_plan_names_a_disk_that_was_set_back_beside_a_later_incomplete_one() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    let disk = cluster.data_dir(server(0)).to_owned();
    cluster.freeze(server(0)).unwrap();
    copy(&disk, &disk.with_extension("spare"));
    cluster.thaw(server(0)).unwrap();
    (2..4).for_each(|round| write(&cluster, "v", round));
    lose_coordinators(&mut cluster);
    swap_disk(&mut cluster, server(0));
    spoil_journal_page(&cluster, 1, 0);
    plan(&cluster, &backup(&cluster), &[0, 1]).fails("no disk has every write");
}

#[test]
fn a_plan_names_the_shards_of_a_lone_disk_that_was_replaced_and_has_run() {
    let mut cluster = filled(TestCluster::start(3));
    back_up(&cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    swap_disk(&mut cluster, server(0));
    cluster.restart(server(0)).unwrap();
    let control = Control::new(cluster.file());
    await_start(&cluster, 0, 2);
    let pair = [ServerId(0), ServerId(2)];
    eventually("it has been refilled from server 2", || {
        let mut shards = control.map().unwrap().shards.into_iter();
        shards.any(|it| it.term.0 > 1 && pair.iter().all(|&id| it.has_in_sync(id)))
    });
    lose_coordinators(&mut cluster);
    plan(&cluster, &backup(&cluster), &[0, 1, 2]).fails("no disk has every write");
}

#[test]
fn a_restore_keeps_names_revocations_and_unfinished_work_from_after_the_backup() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    let control = Control::new(cluster.file());
    control.revoke(Serial(7)).unwrap();
    control.delete_volume(&control.volume("v").unwrap()).unwrap();
    for (name, round) in [("v", 2), ("cut", 3)] {
        control.create_volume(name, BLOCKS.end).unwrap();
        write(&cluster, name, round);
    }
    control.resize_volume(&control.volume("cut").unwrap(), 8).unwrap();
    let import = cluster.onecopy("volume import half - --size 64MiB");
    let mut import = Process(spawn_tied(import.command).unwrap());
    // It takes these only once it has written most of them.
    import.0.stdin.as_mut().unwrap().write_all(&vec![1; 24 << 20]).unwrap();
    let before = control.volumes().unwrap().by_id;
    lose_coordinators(&mut cluster);
    drop(import);

    let backup = backup(&cluster);
    let said = restore_from(&mut cluster, &backup);
    assert!(said.contains("run again: half") && said.contains("resize`: cut"), "{said}");
    let map = Control::new(cluster.file()).map().unwrap();
    assert_eq!((map.volumes.by_id, map.revoked), (before, [Serial(7)].into()));
    expect(&cluster, "v", 2);
}

/// Keeps a copy of the server's disk as it is now, for `swap_disk`.
fn back_up_disk(cluster: &mut TestCluster, id: u32) {
    cluster.kill(server(id));
    let disk = cluster.data_dir(server(id));
    copy(disk, &disk.with_extension("spare"));
    supervise(cluster);
}

#[test]
fn a_plan_names_disks_that_lack_only_the_last_write_before_the_backup() {
    let mut cluster = filled(TestCluster::start(2));
    let (disks, control) = ([0, 1].map(server), Control::new(cluster.file()));
    for role in disks {
        let disk = cluster.data_dir(role);
        cluster.freeze(role).unwrap();
        copy(disk, &disk.with_extension("spare"));
        cluster.thaw(role).unwrap();
    }
    let volume = cluster.client(0).volume("v").unwrap();
    let (addr, version) =
        (BlockAddr::new(volume.id(), 0), volume.write(0, &pattern(0, 2)).unwrap());
    eventually("the map has it", || control.map().unwrap().locate(addr).floor >= version);
    drop(volume);
    kill_all(&mut cluster);
    disks.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    // Any one coordinator may be behind, but not all.
    let is_named = |id: u32| {
        let path = cluster.data_dir(Role::Coordinator(id));
        let said = plan_from(&cluster, id, path, &[0, 1]).output().stderr;
        String::from_utf8_lossy(&said).contains("no disk has every write")
    };
    assert!((0..3).any(is_named));
}

fn floors_note(cluster: &TestCluster) -> (PathBuf, Vec<u8>) {
    let path = cluster.data_dir(server(0)).canonicalize().unwrap();
    let name = format!("{:08x}.floors", onecopy_wire::crc32c(path.as_os_str().as_encoded_bytes()));
    HostNotes::new(cluster.file(), server(0)).read(&name).unwrap()
}

/// Server 0 has gone on alone, past its spare disk. Returns its host's note as of that copy too.
fn with_an_older_lone_disk() -> (TestCluster, Vec<u8>) {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    cluster.kill(server(0));
    let (disk, (_, old_note)) = (cluster.data_dir(server(0)), floors_note(&cluster));
    copy(disk, &disk.with_extension("spare"));
    cluster.restart(server(0)).unwrap();
    write(&cluster, "v", 3);
    let before = floors_note(&cluster);
    eventually("the host notes later writes", || {
        write(&cluster, "v", 3);
        floors_note(&cluster) != before
    });
    lose_coordinators(&mut cluster);
    (cluster, old_note)
}

fn assert_plan_names_a_shard(cluster: &TestCluster) {
    let planned = || plan(cluster, &backup(cluster), &[0, 1]).arg("--accept-data-loss");
    assert!(planned().ok().contains("itself an older copy"));
    assert!(!planned().json()["behind"].as_array().unwrap().is_empty(), "the plan names no shard");
}

/// A known issue: it looks like a host that stopped when its copy was made.
#[test]
#[should_panic(expected = "the plan names no shard")]
fn a_plan_names_an_older_disk_whose_hosts_note_is_no_later() {
    let (mut cluster, old_note) = with_an_older_lone_disk();
    swap_disk(&mut cluster, server(0));
    fs::write(floors_note(&cluster).0, old_note).unwrap();
    assert_plan_names_a_shard(&cluster);
}

#[test]
fn a_plan_names_a_lone_disk_that_was_set_back_to_after_the_backup() {
    let (mut cluster, _) = with_an_older_lone_disk();
    plan(&cluster, &backup(&cluster), &[0, 1]).names_no_risk();
    swap_disk(&mut cluster, server(0));
    assert_plan_names_a_shard(&cluster);
    let backup = backup(&cluster);
    plan(&cluster, &backup, &[0, 1]).fails("the disk of server 0 is behind");
    restore_despite(&mut cluster, &backup, "no disk has every write");
    expect(&cluster, "v", 2);
}

/// Nothing tells this from a host that stopped when its copy was made.
#[test]
fn a_restore_asks_though_it_can_name_no_older_disk_and_gives_what_that_holds() {
    let (mut cluster, old_note) = with_an_older_lone_disk();
    swap_disk(&mut cluster, server(0));
    fs::write(floors_note(&cluster).0, old_note).unwrap();
    let backup = backup(&cluster);
    plan(&cluster, &backup, &[0, 1]).fails("always needs --accept-data-loss");
    assert!(!cluster.dir().join("plan").exists());
    assert!(restore_from(&mut cluster, &backup).contains("later writes may be lost"));
    expect(&cluster, "v", 2);
}

/// Nothing tells this from a copy of the cluster.
#[test]
fn a_restore_asks_before_it_takes_an_older_disk_that_is_surveyed_at_another_path() {
    let (cluster, _) = with_an_older_lone_disk();
    let (disk, out) = (cluster.data_dir(server(0)), cluster.dir().join("survey-0"));
    let survey = cluster.onecopy("restore survey --server 0 --data");
    survey.arg(disk.with_extension("spare")).arg("--out").arg(&out).ok();
    for words in ["was found for server 0", "itself an older copy"] {
        plan(&cluster, &backup(&cluster), &[1]).arg(&out).fails(words);
    }
}

#[test]
fn a_plan_names_an_older_disk_behind_a_symlink() {
    let (cluster, _) = with_an_older_lone_disk();
    let disk = cluster.data_dir(server(0));
    fs::remove_dir_all(disk).unwrap();
    symlink(disk.with_extension("spare"), disk).unwrap();
    assert_plan_names_a_shard(&cluster);
}

#[test]
fn a_plan_names_a_pairs_disks_that_lack_the_last_write_before_an_outage() {
    let mut cluster = filled(TestCluster::start(2));
    let (disks, volume) = ([0, 1].map(server), cluster.client(0).volume("v").unwrap());
    back_up(&cluster);
    for role in disks {
        let disk = cluster.data_dir(role);
        cluster.freeze(role).unwrap();
        copy(disk, &disk.with_extension("spare"));
        cluster.thaw(role).unwrap();
    }
    cluster.settle();
    assert_holds(&volume, 0..1, 1);
    fill(&volume, 0..1, 2, Placement::Uncached);
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    let timeout = onecopy_protocol::timing::LEASE;
    eventually("the pair stops", || volume.with_timeout(timeout).read(0).is_err());
    lose_coordinators(&mut cluster);
    drop(volume);
    plan(&cluster, &backup(&cluster), &[0, 1]).names_no_risk();
    disks.into_iter().for_each(|role| swap_disk(&mut cluster, role));
    assert_plan_names_a_shard(&cluster);
}

/// The coordinators are lost, and servers 0 and 2 each lack some blocks that the other has.
/// Timing decides which writes share a page of the journal, so there may be no pages to spoil.
fn with_two_partial_holders() -> Option<(TestCluster, ClusterMap)> {
    let mut cluster = filled(TestCluster::start(2));
    cluster.allow_error("bookkeeping is lost");
    back_up(&cluster);
    back_up_disk(&mut cluster, 1);
    add_server(&mut cluster);
    let names = ["a", "b", "c", "d", "e", "f", "g", "h"];
    for name in names {
        cluster.onecopy(&format!("volume create {name} --size 4MiB")).ok();
        write(&cluster, name, 1);
    }
    let map = Control::new(cluster.file()).map().unwrap();
    crate::common::let_disks_note_their_commits();
    lose_coordinators(&mut cluster);
    // Its old disk leads the shards that have left it, as the only complete one.
    swap_disk(&mut cluster, server(1));
    let unspoilt = [0, 2].map(|id| held_by(&cluster, id, &map));
    let shared = &unspoilt[0] & &unspoilt[1];
    let each_lacks_some = |first: &BTreeSet<_>, second: &BTreeSet<_>| {
        [first - second, second - first].iter().all(|only| !only.is_disjoint(&shared))
    };
    // Timing decides which writes share a page.
    let [firsts, seconds] = [0, 2].map(|id| held_without_each_page(&cluster, id, &map));
    let mut pairs = firsts.iter().flat_map(|first| seconds.iter().map(move |it| (first, it)));
    let pages = pairs.find(|(first, second)| each_lacks_some(&first.1, &second.1))?;
    spoil_journal_page(&cluster, 0, pages.0.0);
    spoil_journal_page(&cluster, 2, pages.1.0);
    let [first, second] = [0, 2].map(|id| held_by(&cluster, id, &map));
    assert!(each_lacks_some(&first, &second));
    Some((cluster, map))
}

#[test]
fn a_restore_takes_the_blocks_that_only_a_third_holder_has() {
    let staged = (0..5).find_map(|_| with_two_partial_holders());
    let (mut cluster, map) = staged.expect("no set-up gave each holder blocks of its own");
    let [first, second] = [0, 2].map(|id| held_by(&cluster, id, &map));
    let backup = backup(&cluster);
    restore_despite(&mut cluster, &backup, "no disk has every write");
    let client = cluster.client(0);
    for volume in map.volumes.by_id.values() {
        let opened = client.volume(&volume.name).unwrap();
        for block in first.union(&second).filter(|it| it.volume() == volume.id).map(|it| it.block())
        {
            assert_holds(&opened, block..block + 1, 1);
        }
    }
}

#[test]
fn a_map_that_was_rescued_before_a_restore_is_not_taken_up_after_it() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    lose_coordinators(&mut cluster);
    let (role, backup) = (COORDINATORS[0], backup(&cluster));
    let rescued = fs::read(backup.join("map.log")).unwrap();
    HostNotes::new(cluster.file(), role).write("map", &rescued).unwrap();
    restore_from(&mut cluster, &backup);
    cluster.kill(role);
    fs::remove_dir_all(cluster.data_dir(role)).unwrap();
    cluster.restart(role).unwrap();
    eventually("it follows", || {
        let state = onecopy_inspect::status(cluster.file()).coordinators[0].state;
        matches!(state, CoordinatorState::Follower | CoordinatorState::Leader)
    });
}

#[test]
fn a_disk_that_has_since_forgotten_an_empty_volume_is_still_the_surveyed_one() {
    use onecopy_server::restore::{apply, survey};

    let mut cluster = filled(TestCluster::start(2));
    kill_all(&mut cluster);
    let (file, id, dir) = (cluster.file(), ServerId(0), cluster.data_dir(server(0)));
    let mut surveys = [survey(file, id, dir).unwrap()];
    let last = surveys[0].last_volume.0;
    let is_taken = [last - 1, last + 1].map(|surveyed| {
        surveys[0].last_volume = VolumeId(surveyed);
        apply(file, id, dir, (&surveys, &[]), MapMark::start_of(HistoryId(7))).is_ok()
    });
    assert_eq!(is_taken, [false, true]);
}

/// The blocks that a stopped server has.
fn held_by(cluster: &TestCluster, id: u32, map: &ClusterMap) -> BTreeSet<BlockAddr> {
    let spare = scratch();
    copy(cluster.data_dir(server(id)), spare.path());
    held_in(spare.path(), map)
}

/// The same, if any one of its journal's early pages were lost.
fn held_without_each_page(
    cluster: &TestCluster,
    id: u32,
    map: &ClusterMap,
) -> Vec<(usize, BTreeSet<BlockAddr>)> {
    let without = |page| {
        let spare = scratch();
        copy(cluster.data_dir(server(id)), spare.path());
        let copies = damage(spare.path(), Target::Page(page), 2).unwrap();
        (copies == 2).then(|| (page, held_in(spare.path(), map)))
    };
    (3..7).filter_map(without).collect()
}

fn held_in(dir: &Path, map: &ClusterMap) -> BTreeSet<BlockAddr> {
    let store = Tiers::open(dir, TierOptions::default()).unwrap();
    let all = map.volumes.by_id.keys().flat_map(|&id| BLOCKS.map(move |it| BlockAddr::new(id, it)));
    let held = all.filter(|&it| store.version(map.locate(it).shard, it) != Version::ZERO).collect();
    store.close().unwrap();
    held
}

#[test]
fn a_restore_keeps_the_blocks_of_a_disk_tier_whose_flash_is_gone() {
    let spec = Spec { servers: Some(2), flash_cache: Some(512 << 10), ..Spec::default() };
    let mut cluster = filled(TestCluster::with(&spec));
    back_up(&cluster);
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    let (flash, id) = (cluster.data_dir(server(0)).to_owned(), VolumeId(1));
    let has_left_flash = |&block: &u64| {
        let target = Target::Block(BlockAddr::new(id, block));
        offsets_of(&flash, target).is_ok_and(|found| found.is_empty())
    };
    let mut moved = Vec::new();
    eventually("blocks leave flash", || {
        moved = BLOCKS.filter(has_left_flash).collect();
        !moved.is_empty()
    });
    lose_coordinators(&mut cluster);
    swap_disk(&mut cluster, server(0));
    fs::rename(flash.with_extension("spare").join(DISK_DIR), flash.join(DISK_DIR)).unwrap();

    let planned = || plan(&cluster, &backup(&cluster), &[0, 1]);
    let said = planned().arg("--no-disk-is-a-copy").arg("--accept-data-loss").ok();
    assert!(said.contains("no survey shows a shard on server 0"), "{said}");
    let unvouched = planned().arg("--accept-data-loss").output();
    planned().arg("--no-disk-is-a-copy").arg("--accept-data-loss").ok();
    apply_all(&cluster);
    supervise(&mut cluster);
    let volume = cluster.client(0).volume("v").unwrap();
    moved.into_iter().for_each(|block| assert_holds(&volume, block..block + 1, 2));
    assert!(String::from_utf8_lossy(&unvouched.stderr).contains("from a copy"));
}

#[test]
fn a_last_write_that_both_disks_have_spoiled_is_not_dropped_in_silence() {
    let mut cluster = filled(TestCluster::start(2));
    let (disks, volume) = ([0, 1].map(server), cluster.client(0).volume("v").unwrap());
    back_up(&cluster);
    // The hosts note the first at once, and so not the second.
    (2..=3).for_each(|round| fill(&volume, 0..1, round, Placement::Uncached));
    cluster.freeze_together(disks).unwrap();
    lose_coordinators(&mut cluster);
    drop(volume);
    for role in disks {
        onecopy_store::damage_blocks(cluster.data_dir(role), |addr| addr.block() == 0).unwrap();
    }
    plan(&cluster, &backup(&cluster), &[0, 1]).arg("--accept-data-loss").ok();
    apply_all(&cluster);
    cluster.start_all().unwrap();
    let error = cluster.client(0).volume("v").unwrap().read(0).expect_err("the write was dropped");
    assert!(matches!(error, Error::Failed { cause: Failure::Corrupt, .. }), "{error}");
}
