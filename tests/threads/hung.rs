//! One of a server's threads stops, as under a debugger, while the others run.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};
use std::{fs, io, ptr};

use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_inspect::{ServerState, status};
use onecopy_protocol::timing::DISK_PATIENCE;
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::{BlockAddr, LaneId, ServerId};

use crate::common::{TestCluster, assert_holds, eventually, fill, server};
use crate::load::under_load;
use crate::{cluster_of, report};

pub fn thread_of(pid: u32, lane: usize) -> Option<libc::pid_t> {
    thread_named(pid, &format!("lane-{lane}"))
}

fn thread_named(pid: u32, name: &str) -> Option<libc::pid_t> {
    let mut tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let name = format!("{name}\n");
    let task =
        tasks.find(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it == name));
    task?.file_name().to_str()?.parse().ok()
}

/// A thread of server 0, which runs again when this is dropped.
struct Stopped(libc::pid_t);

impl Stopped {
    /// Wherever it is just now.
    fn lane(cluster: &TestCluster, lane: usize) -> Self {
        Self::new(thread_of(cluster.pid(server(0)).unwrap(), lane).unwrap())
    }

    fn new(thread: libc::pid_t) -> Self {
        // SAFETY: none of these calls is given memory to use.
        let is_stopped = unsafe {
            libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize) == 0
                && libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) == 0
                && libc::waitpid(thread, ptr::null_mut(), libc::__WALL) == thread
        };
        assert!(is_stopped, "cannot stop a thread: {}", io::Error::last_os_error());
        Self(thread)
    }

    fn idle_lane(cluster: &TestCluster, lane: usize) -> Self {
        Self::idle(
            cluster,
            &format!("lane-{lane}"),
            &[libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2],
        )
    }

    fn main_thread(cluster: &TestCluster) -> Self {
        Self::idle(cluster, "onecopy", &[libc::SYS_epoll_pwait, libc::SYS_epoll_pwait2])
    }

    /// Where it `waits` for work, and so holds no lock that would stop other threads too.
    fn idle(cluster: &TestCluster, name: &str, waits: &[libc::c_long]) -> Self {
        let mut stopped = None;
        eventually("it is caught waiting", || {
            let thread = Self::new(thread_named(cluster.pid(server(0)).unwrap(), name).unwrap());
            stopped = thread.call().is_some_and(|it| waits.contains(&it)).then_some(thread);
            stopped.is_some()
        });
        stopped.unwrap()
    }

    /// The thread that writes `map.seen`, in the sync for a new volume.
    fn recording(cluster: &TestCluster) -> Self {
        let thread = Self::idle(cluster, "map-feed", &[libc::SYS_futex]);
        Control::new(cluster.file()).create_volume("later", 1024).unwrap();
        eventually("it syncs", || {
            // SAFETY: neither call is given memory to use.
            unsafe {
                libc::ptrace(libc::PTRACE_SYSCALL, thread.0, 0usize, 0usize);
                libc::waitpid(thread.0, ptr::null_mut(), libc::__WALL);
            }
            thread.call() == Some(libc::SYS_fdatasync)
        });
        thread
    }

    /// The system call that it is in.
    fn call(&self) -> Option<libc::c_long> {
        let call = fs::read_to_string(format!("/proc/{}/syscall", self.0)).unwrap();
        call.split(' ').next()?.parse().ok()
    }

    /// The thread ends with its process, and its tracer must collect it.
    fn has_ended(&self) -> bool {
        // SAFETY: it is given no memory to use.
        unsafe { libc::waitpid(self.0, ptr::null_mut(), libc::__WALL | libc::WNOHANG) > 0 }
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        // SAFETY: it is given no memory to use.
        if unsafe { libc::ptrace(libc::PTRACE_DETACH, self.0, 0usize, 0usize) } != 0 {
            self.has_ended();
        }
    }
}

fn is_live(cluster: &TestCluster) -> bool {
    let mut stream =
        TcpStream::connect(cluster.file().servers[0].metrics.as_ref().unwrap()).unwrap();
    stream.write_all(b"GET /livez HTTP/1.0\r\n\r\n").unwrap();
    let mut answer = String::new();
    stream.read_to_string(&mut answer).unwrap();
    answer.contains(" 200 ")
}

#[test]
fn a_lane_that_stops_at_any_point_under_load_fails_over_and_comes_back() {
    let mut cluster = cluster_of(3);
    under_load(&mut cluster, |cluster, progress| {
        for lane in [0, 2] {
            let stopped = Stopped::lane(cluster, lane);
            progress.expect_more();
            drop(stopped);
            cluster.settle();
        }
    });
    assert!(report(&cluster, 1).counters.failovers > 0);
}

#[test]
fn a_hung_lane_is_named_while_the_others_serve_and_its_old_ram_answers_nobody() {
    let mut cluster = cluster_of(4);
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Evict);
    let writes = report(&cluster, 0).counters.writes;

    let stopped = Stopped::idle_lane(&cluster, 0);
    fill(&volume, 0..1024, 1, Placement::Uncached);
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..1024, 1);
    eventually("only its shards have moved", || {
        let status = status(cluster.file());
        let [first, second] = [0, 1].map(|id| &status.servers[id]);
        (first.state, first.leads, second.leads) == (ServerState::LaneHung, 6, 10)
            && first.lanes.iter().map(|it| it.hung).eq([true, false, false, false])
            && first.counters.writes > writes
            && status.shards.not_serving.is_empty()
            && status.warnings.iter().any(|it| it.code == "lane-hung")
    });
    eventually("it is not live", || !is_live(&cluster));
    let audit = onecopy_inspect::audit(cluster.file());
    assert!(format!("{audit:?}").contains("lane 0 has hung") && !audit.is_clean(), "{audit:?}");
    // It must hear of this too, though only later.
    cluster.onecopy("volume create later --size 8MiB").ok();

    drop(stopped);
    assert_holds(&volume, 0..1024, 1);
    cluster.settle();
    fill(&cluster.client(0).volume("later").unwrap(), 0..1024, 0, Placement::Evict);
    assert_holds(&volume, 0..1024, 1);
    eventually("it is live", || is_live(&cluster));
    cluster.assert_audit_is_clean();
}

#[test]
fn a_hung_lane_does_not_keep_a_server_from_stopping() {
    let mut cluster = cluster_of(4);
    cluster.allow_error("lane 1 had hung");
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Evict);
    let stopped = Stopped::idle_lane(&cluster, 1);
    let pid = rustix::process::Pid::from_raw(cluster.pid(server(0)).unwrap() as i32).unwrap();
    crate::common::process::signal_process(pid, rustix::process::Signal::TERM);
    eventually("it has ended", || stopped.has_ended());
    eventually("it says why", || {
        cluster.reap().iter().any(|it| it.to_string().contains("lane 1 had hung"))
    });
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    assert_holds(&volume, 0..1024, 0);
}

/// That thread is the one that hangs with `map.seen`.
#[test]
fn a_lone_server_writes_on_while_it_cannot_record_the_map() {
    let mut cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    cluster.kill(server(1));
    fill(&volume, 0..1024, 0, Placement::Uncached);
    let _stopped = Stopped::idle(&cluster, "map-feed", &[libc::SYS_futex]);
    fill(&volume, 0..1024, 1, Placement::Uncached);
    assert_holds(&volume, 0..1024, 1);
}

fn keep_writing(cluster: &TestCluster, block: u64, time: Duration) {
    let (volume, began) = (cluster.client(0).volume("db").unwrap(), Instant::now());
    while began.elapsed() < time {
        fill(&volume, block..block + 1, 0, Placement::Uncached);
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_server_whose_record_of_the_map_hangs_leaves_service_and_comes_back() {
    let mut cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Uncached);
    let stopped = Stopped::recording(&cluster);
    eventually("its partner has every shard", || {
        let map = Control::new(cluster.file()).map().unwrap();
        map.shards.iter().all(|entry| !entry.has_in_sync(ServerId(0)))
    });
    eventually("it says why", || report(&cluster, 0).state == ServerState::DiskHung);
    fill(&volume, 0..1024, 1, Placement::Uncached);
    drop(stopped);
    cluster.settle();
    assert_holds(&volume, 0..1024, 1);
}

#[test]
fn a_last_copy_stays_in_service_while_its_record_of_the_map_hangs() {
    let mut cluster = cluster_of(2);
    cluster.kill(server(1));
    fill(&cluster.client(0).volume("db").unwrap(), 0..1024, 0, Placement::Uncached);
    let _stopped = Stopped::recording(&cluster);
    keep_writing(&cluster, 0, 2 * DISK_PATIENCE);
}

#[test]
fn a_server_whose_main_thread_stops_leaves_service_and_comes_back() {
    let mut cluster = cluster_of(2);
    // Those that it still serves outvote a new node.
    let volumes = [(); 3].map(|()| cluster.client(0).volume("db").unwrap());
    volumes.iter().for_each(|it| fill(it, 0..1024, 0, Placement::Uncached));
    let stopped = Stopped::main_thread(&cluster);
    fill(&cluster.client(0).volume("db").unwrap(), 0..1024, 1, Placement::Uncached);
    assert_holds(&volumes[0], 0..1024, 1);
    drop(stopped);
    cluster.settle();
    assert_holds(&volumes[1], 0..1024, 1);
}

#[test]
fn a_last_copy_stays_in_service_while_its_main_thread_is_stopped() {
    let mut cluster = cluster_of(2);
    cluster.kill(server(1));
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Uncached);
    let _stopped = Stopped::main_thread(&cluster);
    std::thread::sleep(2 * DISK_PATIENCE);
    fill(&volume, 0..1024, 1, Placement::Uncached);
}

#[test]
fn a_last_copy_is_served_beside_a_lane_that_has_hung_for_long() {
    let mut cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    cluster.kill(server(1));
    fill(&volume, 0..1024, 0, Placement::Uncached);
    let map = Control::new(cluster.file()).map().unwrap();
    let table = LaneTable::deal(ServerId(0), &map.shards, 2);
    let shard_of = |block| map.locate(BlockAddr::new(volume.id(), block)).shard;
    let block = (0..1024).find(|&it| table.lane_of(shard_of(it)) == LaneId(0)).unwrap();

    let stopped = Stopped::idle_lane(&cluster, 1);
    keep_writing(&cluster, block, Duration::from_secs(32));
    assert!(!stopped.has_ended());
    drop(stopped);
    assert_holds(&volume, 0..1024, 0);
}

#[test]
fn a_server_heals_by_itself_after_a_lane_has_hung_for_long() {
    let mut cluster = cluster_of(2);
    let volume = cluster.client(0).volume("db").unwrap();
    fill(&volume, 0..1024, 0, Placement::Uncached);
    let stopped = Stopped::idle_lane(&cluster, 1);
    keep_writing(&cluster, 0, Duration::from_secs(35));
    assert!(!stopped.has_ended());
    drop(stopped);
    cluster.settle();
    assert_holds(&volume, 0..1024, 0);
}
