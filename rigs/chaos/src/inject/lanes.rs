//! Faults of single lanes, and restarts with other numbers of them.

use std::thread::sleep;
use std::time::Duration;
use std::{fs, io, ptr};

use anyhow::{Context, Result, ensure};
use onecopy_cluster::Role;
use onecopy_wire::Time;
use rand::random_range;
use rand::seq::IteratorRandom;

use super::{HOLD, Injection};
use crate::kind::Kind::*;
use crate::network::Harm;
use crate::party::Party;
use crate::stage::Stage;

impl Injection<'_> {
    pub(super) fn fail_lanes(&mut self) -> Result<()> {
        let (server, leader) = (self.server, self.stage.leader);
        match self.kind {
            FreezeLane => self.freeze_lane(HOLD),
            FreezeLaneKillLeader => {
                self.stage.kill(&[leader])?;
                self.freeze_lane(HOLD).and(self.stage.revive(&[leader]))
            }
            StallLanes => (0..4)
                .try_for_each(|_| self.freeze_lane(Duration::from_millis(random_range(300..1600)))),
            CutOpenLinks => self.harm_server(Harm::CutSomeOlder(self.start), HOLD),
            CutSomeLinks => self.harm_server(Harm::CutSomeOlder(Time::NEVER), HOLD),
            KillAndRecut | RecutAtOnce => self.kill(&[server], |stage| recut(stage, server)),
            RecutAll => {
                self.stage.servers().into_iter().try_for_each(|it| recut(self.stage, it))?;
                self.stage.restart_cluster()
            }
            kind => unreachable!("{kind} is no fault of lanes"),
        }
    }

    /// Stops one thread wherever it is, as a debugger would.
    fn freeze_lane(&self, hold: Duration) -> Result<()> {
        let pid = self.stage.pid(self.server).context("the server has stopped")?;
        let tasks = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        let name = |task: &fs::DirEntry| fs::read_to_string(task.path().join("comm"));
        let lanes = tasks.filter(|it| name(it).is_ok_and(|it| it.starts_with("lane-")));
        let lane = lanes.choose(&mut rand::rng()).context("the server has no lanes")?;
        let thread: libc::pid_t = lane.file_name().to_string_lossy().parse()?;
        // SAFETY: none of these calls is given memory to use.
        let is_stopped = unsafe {
            libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize) == 0
                && libc::ptrace(libc::PTRACE_INTERRUPT, thread, 0usize, 0usize) == 0
                && libc::waitpid(thread, ptr::null_mut(), libc::__WALL) == thread
        };
        ensure!(is_stopped, "cannot stop a thread: {}", io::Error::last_os_error());
        sleep(hold);
        // SAFETY: it is given no memory to use.
        unsafe { libc::ptrace(libc::PTRACE_DETACH, thread, 0usize, 0usize) };
        Ok(())
    }
}

/// Gives the server any number of threads for its next start.
fn recut(stage: &Stage, server: Party) -> Result<()> {
    let mut file = stage.cluster.file().clone();
    for entry in file.servers.iter_mut().filter(|it| server == Role::Server(it.id).into()) {
        entry.threads = Some(random_range(1..=6));
    }
    stage.network.save_view(&file, server).map(drop)
}
