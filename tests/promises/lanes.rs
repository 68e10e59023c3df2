//! Faults of single lanes, and restarts with other numbers of them.

use std::thread::sleep;
use std::time::Duration;
use std::{fs, io, ptr};

use rand::random_range;
use rand::seq::IteratorRandom;

use crate::faults::{HOLD, between, harm};
use crate::judge::{Excused, Outage, now};
use crate::rig::Process::{self, Server};
use crate::rig::{Rig, SERVERS};
use crate::switch::Harm;
use LaneFault::*;

#[derive(Clone, Copy, Debug)]
pub enum LaneFault {
    FreezeLane,
    FreezeLaneKillLeader,
    /// One lane after another, each for about a lease.
    StallLanes,
    /// Some of its connections stall, and new ones work.
    CutOpenLinks,
    /// Each new dial may stall too. Dials repeat every 2 s, so this can take over 5 s, and fail.
    CutSomeLinks,
    /// Killed, and started with another number of threads.
    KillAndRecut,
    /// The same, before its partners have taken over.
    RecutAtOnce,
    RecutAll,
}

impl LaneFault {
    /// But for `CutSomeLinks`, which has a test of its own.
    #[rustfmt::skip]
    pub const ALL: [Self; 7] = [
        FreezeLane, KillAndRecut, RecutAll, StallLanes, RecutAtOnce, FreezeLaneKillLeader, CutOpenLinks,
    ];

    pub fn inject(self, rig: &mut Rig, id: usize) -> Outage {
        let (server, leader) = (Server(id), rig.leader());
        sleep(Duration::from_millis(500));
        let start = now();
        match self {
            FreezeLane => freeze_lane(rig, server, HOLD),
            FreezeLaneKillLeader => {
                rig.kill(&[leader]);
                freeze_lane(rig, server, HOLD);
                rig.spawn(leader);
            }
            StallLanes => (0..4).for_each(|_| {
                freeze_lane(rig, server, Duration::from_millis(random_range(300..1600)));
            }),
            CutOpenLinks => harm(rig, Harm::CutSomeOlder(start), HOLD, between(server, |_| true)),
            CutSomeLinks => {
                harm(rig, Harm::CutSomeOlder(Duration::MAX), HOLD, between(server, |_| true));
            }
            KillAndRecut | RecutAtOnce => {
                rig.kill(&[server]);
                sleep(if matches!(self, KillAndRecut) { HOLD } else { Duration::ZERO });
                rig.set_threads(id, random_range(1..=6));
                rig.spawn(server);
            }
            RecutAll => {
                (0..SERVERS).for_each(|id| rig.set_threads(id, random_range(1..=6)));
                rig.restart_cluster();
                return Outage::of_everyone(start, now());
            }
        }
        Outage { name: format!("{self:?} {server:?}"), start, end: now(), excused: Excused::Nobody }
    }
}

/// Stops one thread wherever it is, as a debugger would.
fn freeze_lane(rig: &Rig, server: Process, hold: Duration) {
    let pid = rig.pid(server).as_raw_nonzero().get();
    let tasks = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let name = |task: &fs::DirEntry| fs::read_to_string(task.path().join("comm"));
    let lanes = tasks.filter(|it| name(it).is_ok_and(|it| it.starts_with("lane-")));
    let lane = lanes.choose(&mut rand::rng()).expect("a server has lanes");
    let thread: libc::pid_t = lane.file_name().to_str().unwrap().parse().unwrap();
    // SAFETY: none of these calls is given memory to use.
    let is_stopped = unsafe {
        libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize) == 0
            && libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) == 0
            && libc::waitpid(thread, ptr::null_mut(), libc::__WALL) == thread
    };
    assert!(is_stopped, "cannot stop a thread: {}", io::Error::last_os_error());
    sleep(hold);
    // SAFETY: it is given no memory to use.
    unsafe { libc::ptrace(libc::PTRACE_DETACH, thread, 0usize, 0usize) };
}
