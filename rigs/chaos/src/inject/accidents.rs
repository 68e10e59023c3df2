//! An operator's accidents: a directory that vanishes or is not mounted, and a cloned server.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Result, bail, ensure};
use onecopy_cluster::{ClusterFile, Role};
use onecopy_launch::{LaunchError, Port, Process, spawn_tied};
use onecopy_os::clock;

use super::{Injection, PAST_A_LEASE};
use crate::party::Party;

/// A process must have seen by then that it may not go on.
const NOTICE_LIMIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

impl Injection<'_> {
    pub(super) fn delete_directory(&mut self, victim: Party) -> Result<()> {
        // Or it might add a file as the last one goes.
        self.while_frozen(victim, || self.stage.empty_disk(victim))?;
        self.outlive(victim)
    }

    /// A backup is restored over a running process.
    pub(super) fn replace_directory(&mut self, victim: Party) -> Result<()> {
        let disk = self.stage.disk(victim);
        let (backup, moved) = (self.stage.saved_disk(victim), disk.with_extension("moved"));
        self.while_frozen(victim, || self.stage.save_disk(victim))?;
        self.stage.settle()?;
        sleep(self.options.calm);
        fs::rename(&disk, &moved).and_then(|()| fs::rename(&backup, &disk))?;
        self.outlive(victim)?;
        Ok(fs::remove_dir_all(moved)?)
    }

    /// The host of a server and of the leader reboots without its disk, and later with it.
    pub(super) fn unmounted_host(&mut self) -> Result<()> {
        let host = [self.server, self.stage.leader];
        let real = host.map(|party| self.real_directory(party.member()));
        self.kill(&host, |_| real.iter().try_for_each(RealDirectory::unmount))?;
        // The empty directories are refilled, so the real ones come back as old disks.
        self.stage.settle()?;
        self.record(self.kind)?;
        self.start = clock::now();
        self.kill(&host, |_| real.iter().try_for_each(RealDirectory::mount))
    }

    /// After a power cut every host starts without its disk. Each is then restarted with it.
    pub(super) fn unmounted_cluster(&mut self) -> Result<()> {
        let roles = self.stage.cluster.processes();
        self.victims = roles.iter().copied().map(Party::from).collect();
        self.stage.kill(&self.victims)?;
        roles.iter().try_for_each(|&role| self.real_directory(role).unmount())?;
        self.stage.revive(&self.victims)?;
        // Long enough for them to found a cluster, if they would.
        sleep(self.options.hold.max(2 * PAST_A_LEASE));
        let (early, late) = roles.split_at((self.chance * roles.len() as f64) as usize);
        for &role in late.iter().chain(early) {
            // Those on an empty directory may refuse to run.
            let ended = self.stage.cluster.reap();
            expect_only(ended, |role| self.real_directory(role).is_unmounted())?;
            self.stage.kill(&[role.into()])?;
            self.real_directory(role).mount()?;
            self.stage.revive(&[role.into()])?;
            sleep(self.options.calm);
        }
        Ok(())
    }

    /// A copy of the server's directory runs with its credential, at another port.
    pub(super) fn clone_server(&mut self) -> Result<()> {
        let copy = self.stage.disk(self.server).with_extension("clone");
        self.while_frozen(self.server, || self.stage.copy_disk(self.server, &copy))?;
        self.stage.settle()?;
        let port = Port::claim_any(1)?.remove(0);
        let mut clone = self.start_clone(&copy, &port)?;
        self.endure(&[self.server])?;
        within_limit("the clone runs on", || Ok(clone.0.try_wait()?.is_some()))?;
        let said = fs::read_to_string(copy.with_added_extension("log"))?;
        ensure!(said.contains("already runs"), "the clone ended for another cause: {said}");
        Ok(fs::remove_dir_all(copy)?)
    }

    fn start_clone(&self, dir: &Path, port: &Port) -> Result<Process> {
        let mut file = ClusterFile::load(self.stage.network.view_of(self.server))?;
        for entry in file.servers.iter_mut().filter(|entry| entry.id == self.id()) {
            (entry.address, entry.metrics) = (port.address().into(), None);
        }
        let path = dir.with_added_extension("toml");
        file.save(&path)?;
        let mut command = Command::new(env::current_exe()?);
        command.args(["server", "--id", &self.id().to_string(), "--data"]).arg(dir);
        command.arg("--cluster").arg(path).stdin(Stdio::null()).stdout(Stdio::null());
        command.stderr(fs::File::create(dir.with_added_extension("log"))?);
        Ok(Process(spawn_tied(command)?))
    }

    /// The process must end by itself, since its next start would not find what it acknowledges.
    fn outlive(&mut self, victim: Party) -> Result<()> {
        let role = victim.member();
        self.victims = vec![victim];
        within_limit(&format!("{role} runs on without its directory"), || {
            expect_only(self.stage.cluster.reap(), |ended| ended == role)?;
            Ok(self.stage.cluster.pid(role).is_none())
        })?;
        self.endure(&[victim]).and(self.stage.revive(&[victim]))
    }

    fn while_frozen(&self, party: Party, work: impl FnOnce() -> Result<()>) -> Result<()> {
        self.stage.freeze(&[party])?;
        work().and(self.stage.thaw(&[party]))
    }

    fn real_directory(&self, role: Role) -> RealDirectory {
        let mount_point = self.stage.cluster.data_dir(role).to_owned();
        RealDirectory { aside: mount_point.with_extension("unmounted"), mount_point }
    }
}

/// A stopped process's disk, whose mount point is an empty directory while it is away.
struct RealDirectory {
    mount_point: PathBuf,
    aside: PathBuf,
}

impl RealDirectory {
    fn unmount(&self) -> Result<()> {
        fs::rename(&self.mount_point, &self.aside)?;
        Ok(fs::create_dir(&self.mount_point)?)
    }

    fn mount(&self) -> Result<()> {
        fs::remove_dir_all(&self.mount_point)?;
        Ok(fs::rename(&self.aside, &self.mount_point)?)
    }

    fn is_unmounted(&self) -> bool {
        self.aside.exists()
    }
}

/// Fails if a process has crashed, or has refused to go on though it should.
fn expect_only(ended: Vec<LaunchError>, may_refuse: impl Fn(Role) -> bool) -> Result<()> {
    ended.into_iter().try_for_each(|end| match end {
        LaunchError::Exited { role, status, .. }
            if may_refuse(role) && status.code() == Some(1) =>
        {
            Ok(())
        }
        other => bail!(other),
    })
}

fn within_limit(failure: &str, mut done: impl FnMut() -> Result<bool>) -> Result<()> {
    let started = Instant::now();
    while !done()? {
        ensure!(started.elapsed() < NOTICE_LIMIT, "{failure}, after {NOTICE_LIMIT:?}");
        sleep(POLL);
    }
    Ok(())
}
