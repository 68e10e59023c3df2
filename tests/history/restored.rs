//! Coordinators that are all restored from a backup, and each server's record of what it has seen.

use std::io::Write;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Mutex};
use std::time::Duration;
use std::{fs, io, thread};

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::{Address, ClusterFile, Control, ServerEntry};
use onecopy_inspect::{ServerState, status};
use onecopy_launch::{LocalCluster, Process, Role, spawn_tied};
use onecopy_protocol::guard::Guard;
use onecopy_server::ServerError;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ServerId};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::common::{TestCluster, eventually, fill, pattern, server};
use crate::{
    BLOCKS, COORDINATORS, copy, expect, expect_exit, expect_warning, filled, kill_all, supervise,
    swap_disk, write,
};

pub fn back_up(cluster: &LocalCluster) {
    eventually("no coordinator's log lags", || {
        let coordinators = onecopy_inspect::status(cluster.file()).coordinators;
        coordinators.iter().all(|it| it.lag.is_none_or(|lag| lag == 0))
    });
    for dir in COORDINATORS.map(|role| cluster.data_dir(role)) {
        copy(dir, &dir.with_extension("spare"));
    }
}

/// Also puts the latest directories back, when it is called again.
pub fn restore(cluster: &mut LocalCluster) {
    COORDINATORS.into_iter().for_each(|role| swap_disk(cluster, role));
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
}

/// A way to other processes that can be cut for good.
#[derive(Clone)]
pub struct Route(Arc<Mutex<Option<Vec<TcpStream>>>>);

impl Route {
    pub fn new() -> Self {
        Self(Arc::new(Some(Vec::new()).into()))
    }

    pub fn to(&self, target: Address) -> Address {
        self.to_if(target, || true)
    }

    /// Asks `admits` at each connection, and closes those that it refuses.
    pub fn to_if(&self, target: Address, admits: impl Fn() -> bool + Send + 'static) -> Address {
        let (listener, route) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone());
        let address = listener.local_addr().unwrap().into();
        thread::spawn(move || {
            for near in listener.incoming().flatten().filter(|_| admits()) {
                let Some(open) = &mut *route.0.lock().unwrap() else { return };
                let Ok(far) = TcpStream::connect(&target) else { continue };
                for (from, to) in [(&near, &far), (&far, &near)] {
                    let [mut from, mut to] = [from, to].map(|it| it.try_clone().unwrap());
                    thread::spawn(move || io::copy(&mut from, &mut to));
                }
                open.extend([near, far]);
            }
        });
        address
    }

    /// Ends its present connections, and takes new ones.
    pub fn reset(&self) {
        let open = std::mem::take(self.0.lock().unwrap().as_mut().unwrap());
        open.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }

    pub fn cut(&self) {
        let open = self.0.lock().unwrap().take().unwrap();
        open.iter().for_each(|stream| drop(stream.shutdown(Shutdown::Both)));
    }
}

/// Server 1 on a thread, where a guard can be off. It stops when the stream is dropped.
pub fn run_mirror(
    cluster: &LocalCluster,
    file: ClusterFile,
    without: Option<Guard>,
) -> (UnixStream, thread::JoinHandle<Result<(), ServerError>>) {
    let ((stop, stopped), dir) =
        (UnixStream::pair().unwrap(), cluster.data_dir(server(1)).to_owned());
    let run = move || onecopy_server::run_until(&file, ServerId(1), &dir, stopped);
    let guarded = move || match without {
        #[cfg(debug_assertions)]
        Some(guard) => guard.without(run),
        _ => run(),
    };
    (stop, thread::spawn(guarded))
}

/// A mirror stores a volume that it never hears of, and the map is restored to before it. Returns
/// whether a new volume then shows its blocks.
fn shows_lost_volume(without: Option<Guard>) -> bool {
    (0..5).find_map(|_| try_to_show(without)).expect("the mirror never stayed in sync")
}

/// `None` if a stall of the host cost the shard its mirror before the write.
fn try_to_show(without: Option<Guard>) -> Option<bool> {
    let mut cluster = TestCluster::start(2);
    let (route, mut file) = (Route::new(), cluster.file().clone());
    file.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    cluster.kill(server(1));
    let (stop, mirror) = run_mirror(&cluster, file, without);
    cluster.settle();
    route.cut();
    back_up(&cluster);

    let control = Control::new(cluster.file());
    let (id, map) = (control.create_volume("lost", BLOCKS.end).unwrap().id, control.map().unwrap());
    let is_led_by_0 = |&block: &u64| map.locate(BlockAddr::new(id, block)).home[0] == ServerId(0);
    let block = BLOCKS.into_iter().find(is_led_by_0).unwrap();
    fill(&cluster.client(0).volume("lost").unwrap(), block..block + 1, 1, Placement::Uncached);
    let addr = BlockAddr::new(id, block);
    let is_mirrored = control.map().unwrap().locate(addr).mirror.is_some();
    kill_all(&mut cluster);
    drop(stop);
    mirror.join().unwrap().unwrap();
    if !is_mirrored {
        return None;
    }

    restore(&mut cluster);
    assert_eq!(control.create_volume("new", BLOCKS.end).unwrap().id, id);
    let (stop, mirror) = run_mirror(&cluster, cluster.file().clone(), without);
    let has_started = || status(cluster.file()).servers[1].state == ServerState::Waiting;
    eventually("the mirror starts or refuses", || mirror.is_finished() || has_started());
    if mirror.is_finished() {
        assert!(matches!(mirror.join().unwrap(), Err(ServerError::MapLost)));
        return Some(false);
    }
    control.declare_lost(ServerId(0), false).unwrap();
    let shown = cluster.client(0).volume("new").unwrap().read_many(block..block + 1).unwrap();
    drop(stop);
    mirror.join().unwrap().unwrap();
    Some(shown[0][..] == pattern(block, 1))
}

#[test]
fn a_mirror_that_never_heard_of_a_lost_volume_refuses_the_restored_map() {
    assert!(!shows_lost_volume(None));
}

#[test]
#[cfg(debug_assertions)]
fn without_its_primarys_mark_the_mirror_shows_the_lost_volume() {
    assert!(shows_lost_volume(Some(Guard::MirrorTakesMark)));
}

/// A restore goes by what the servers know, and keeps an import closed that none saw finish.
#[test]
fn an_import_is_neither_used_nor_reported_done_until_a_server_knows_that_it_is() {
    let mut cluster = TestCluster::start(2);
    let (route, mut file) = (Route(Arc::new(Some(Vec::new()).into())), cluster.file().clone());
    file.coordinators.iter_mut().for_each(|it| it.address = route.to(it.address.clone()));
    let routed = cluster.dir().join("routed.toml");
    file.save(&routed).unwrap();
    for role in [0, 1].map(server) {
        cluster.kill(role);
        cluster.set_cluster_file(role, &routed);
    }
    supervise(&mut cluster);
    let import = cluster.onecopy("volume import new - --size 32MiB");
    let mut import = Process(spawn_tied(import.command).unwrap());
    let mut image = import.0.stdin.take().unwrap();
    // It takes the zeros only once it has written the block before them.
    image.write_all(&[pattern(0, 1), vec![0; (32 << 20) - 2 * BLOCK_SIZE]].concat()).unwrap();
    route.cut();
    image.write_all(&[0; BLOCK_SIZE]).unwrap();
    drop(image);
    let control = Control::new(cluster.file());
    eventually("it finishes", || control.volumes().unwrap().by_id.values().all(|it| !it.importing));

    let options = Options { timeout: Duration::from_secs(3), ..Options::default() };
    let volume = Client::connect(cluster.file(), options).unwrap().volume("new").unwrap();
    assert!(volume.read(0).is_err());
    assert!(import.0.try_wait().unwrap().is_none_or(|status| !status.success()));
}

#[test]
fn deleting_a_servers_record_blesses_no_map_that_gave_a_volumes_id_again() {
    let mut cluster = TestCluster::start(2);
    back_up(&cluster);
    cluster = filled(cluster);
    kill_all(&mut cluster);
    restore(&mut cluster);
    cluster.onecopy("volume create new --size 4MiB").ok();
    let path = cluster.data_dir(server(0)).join("map.seen");
    let record = fs::read(&path).unwrap();
    fs::remove_file(&path).unwrap();
    cluster.restart(server(0)).unwrap();
    expect_exit(&mut cluster, server(0), "put back their latest");
    restore(&mut cluster);
    cluster.restart(server(0)).unwrap();
    expect_exit(&mut cluster, server(0), "no map.seen");
    fs::write(path, record).unwrap();
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
}

#[test]
fn a_backup_that_has_run_does_not_overwrite_the_latest_directories() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    cluster.onecopy("volume create w --size 4MiB").ok();
    write(&cluster, "w", 2);
    restore(&mut cluster);
    cluster.onecopy("volume delete v --yes").fails("v is deleted, but");
    expect_warning(&cluster, "other-history", "lacks changes");
    for role in COORDINATORS {
        swap_disk(&mut cluster, role);
        cluster.restart(role).unwrap();
        if role != Role::Coordinator(2) {
            expect_warning(&cluster, "coordinator-recovering", "another history");
        }
    }
    supervise(&mut cluster);
    expect(&cluster, "v", 1);
    expect(&cluster, "w", 2);
}

#[test]
fn a_server_starts_on_a_record_that_is_torn_and_on_one_that_is_destroyed_within_an_epoch() {
    let mut cluster = filled(TestCluster::start(2));
    let path = cluster.data_dir(server(0)).join("map.seen");
    let spoil = |cluster: &mut TestCluster, at: &[usize]| {
        cluster.kill(server(0));
        let mut bytes = fs::read(&path).unwrap();
        at.iter().for_each(|&at| bytes[at] ^= 1);
        fs::write(&path, bytes).unwrap();
    };
    for (at, is_cold) in [(&[0][..], true), (&[4096], true), (&[0, 4096], false)] {
        spoil(&mut cluster, at);
        COORDINATORS.into_iter().filter(|_| is_cold).for_each(|role| cluster.kill(role));
        cluster.start_all().unwrap();
        cluster.settle();
    }
    spoil(&mut cluster, &[0, 4096]);
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    cluster.start_all().unwrap();
    expect_exit(&mut cluster, server(0), "cannot tell whether");
}

#[test]
fn a_server_that_cannot_write_its_record_stops() {
    let mut cluster = filled(TestCluster::start(2));
    // The limit would fail the store's writes too, but a server without shards makes none.
    let (spare, mut file) = (server(2), cluster.file().clone());
    let address = cluster.provide(spare).unwrap();
    file.servers.push(ServerEntry::new(ServerId(2), address));
    cluster.set_file(file).unwrap();
    cluster.restart(spare).unwrap();
    let log = cluster.log_path(spare).to_owned();
    eventually("it listens", || fs::read_to_string(&log).unwrap().contains("listens on"));

    // The record's second slot is past it.
    let pid = Pid::from_raw(cluster.pid(spare).unwrap() as i32);
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(4096), maximum: Some(4096) }).unwrap();
    cluster.onecopy("volume create w --size 4MiB").ok();
    expect_exit(&mut cluster, spare, "map.seen");
    write(&cluster, "w", 1);
}

/// Server 0 runs with round 2, under a backup in which it leads alone. Its heir has stopped with round 3.
fn with_forgotten_heir() -> TestCluster {
    let mut cluster = filled(TestCluster::start(2));
    cluster.kill(server(1));
    write(&cluster, "v", 2);
    cluster.kill(server(0));
    cluster.freeze_together(COORDINATORS).unwrap();
    back_up(&cluster);
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    Control::new(cluster.file()).declare_lost(ServerId(0), true).unwrap();
    cluster.restart(server(1)).unwrap();
    write(&cluster, "v", 3);
    cluster.terminate(server(1)).unwrap();
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();
    restore(&mut cluster);
    cluster.restart(server(0)).unwrap();
    cluster
}

#[test]
fn a_server_that_was_given_up_serves_nothing_under_a_backup_until_its_heir_is_lost() {
    let mut cluster = with_forgotten_heir();
    let client = cluster.client(0);
    let hasty = client.volume("v").unwrap().with_timeout(onecopy_protocol::timing::LEASE * 3);
    expect_warning(&cluster, "server-awaited", "server 1");
    hasty.read(BLOCKS.start).unwrap_err();

    cluster.restart(server(1)).unwrap();
    expect_warning(&cluster, "other-history", "server 1");
    crate::expect_exit(&mut cluster, server(1), "lacks changes");
    COORDINATORS.into_iter().for_each(|role| cluster.kill(role));
    COORDINATORS.into_iter().for_each(|role| cluster.restart(role).unwrap());
    expect_warning(&cluster, "server-awaited", "server 1");
    hasty.read(BLOCKS.start).unwrap_err();
    cluster.onecopy("drain 1").fails("server 1 has seen a later map");
    Control::new(cluster.file()).declare_lost(ServerId(1), false).unwrap();
    expect(&cluster, "v", 2);
}

#[test]
fn an_heir_on_an_empty_directory_does_not_end_the_wait_for_its_disk() {
    let mut cluster = with_forgotten_heir();
    swap_disk(&mut cluster, server(1));
    let client = cluster.client(0);
    let hasty = client.volume("v").unwrap().with_timeout(onecopy_protocol::timing::LEASE * 3);
    // The second start finds whatever the first has stored.
    for _ in 0..2 {
        cluster.kill(server(1));
        cluster.restart(server(1)).unwrap();
        assert!(hasty.read(BLOCKS.start).is_err(), "an old block is served");
    }
    eventually("it says why it waits", || {
        let log = fs::read_to_string(cluster.log_path(server(1))).unwrap();
        log.contains("`onecopy declare-lost 1`")
    });
    eventually("its reminder blames no lack of a majority", || {
        let log = fs::read_to_string(cluster.log_path(server(1))).unwrap();
        let mut reminders = log.lines().filter(|it| it.contains("still waiting for the map"));
        reminders.any(|it| it.contains("declare-lost 1") && !it.contains("no majority"))
    });
    eventually("it is given up as it waits", || {
        cluster.onecopy("declare-lost 1 --yes").output().status.success()
    });
    cluster.settle();
    expect(&cluster, "v", 2);
}

#[test]
fn nor_does_a_partner_on_an_empty_directory_vouch_for_a_backup() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.freeze_together(COORDINATORS).unwrap();
    back_up(&cluster);
    cluster.kill(server(0));
    COORDINATORS.into_iter().for_each(|role| cluster.thaw(role).unwrap());
    write(&cluster, "v", 2);
    kill_all(&mut cluster);
    swap_disk(&mut cluster, server(1));
    fs::remove_dir_all(cluster.file().credentials.join("state")).unwrap();
    restore(&mut cluster);
    cluster.start_all().unwrap();
    let read = cluster.client(0).volume("v").unwrap().read(0).ok();
    assert!(read.is_none_or(|page| page[..] == pattern(0, 2)), "an old block is served");
    expect_warning(&cluster, "server-awaited", "`onecopy declare-lost 1`");
}

/// No process can tell this from the last test.
#[test]
fn a_power_cut_that_costs_a_disk_holds_only_its_shards_until_the_command_that_status_names() {
    let mut cluster = filled(TestCluster::start(3));
    let map = Control::new(cluster.file()).map().unwrap();
    kill_all(&mut cluster);
    swap_disk(&mut cluster, server(1));
    cluster.start_all().unwrap();
    let volume = cluster.client(0).volume("v").unwrap();
    let (its, others): (Vec<_>, Vec<_>) = BLOCKS.partition(|&block| {
        map.locate(onecopy_wire::BlockAddr::new(volume.id(), block)).involves(ServerId(1))
    });
    assert!(!others.is_empty());
    others.iter().for_each(|&it| assert!(volume.read(it).unwrap()[..] == pattern(it, 1)));
    volume.with_timeout(onecopy_protocol::timing::LEASE * 3).read(its[0]).unwrap_err();

    expect_warning(&cluster, "server-awaited", "`onecopy declare-lost 1`");
    cluster.onecopy("declare-lost 1 --yes").ok();
    cluster.settle();
    expect(&cluster, "v", 1);
}
