//! The processes of a local cluster, and what can be done to them.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use onecopy_cluster::{Address, ClusterFile, Control};
use onecopy_inspect::Status;
use rustix::process::{Pid, Signal};

use crate::child::Child;
use crate::directory::Directory;
use crate::{LaunchError, Role, Spec, clear_mended_disks};

const START_PATIENCE: Duration = Duration::from_secs(90);
const STOP_PATIENCE: Duration = Duration::from_secs(5);
/// Without coordinators the servers start anyway, and wait for them.
const UPDATE_PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(50);

/// Three coordinators and some servers on loopback. Dropping it stops them.
///
/// Methods that take a [`Role`] panic if the cluster has no such process.
#[derive(Debug)]
pub struct LocalCluster {
    binary: PathBuf,
    env: Vec<(OsString, OsString)>,
    file_path: PathBuf,
    children: Vec<Child>,
    directory: Directory,
}

impl LocalCluster {
    /// Makes or reopens `dir`, starts every process from `binary`, and waits until all is settled.
    pub fn start(binary: &Path, dir: &Path, spec: &Spec) -> Result<Self, LaunchError> {
        let mut cluster = Self::prepare(binary, dir, spec)?;
        cluster.start_in_order()?;
        cluster.wait_until_settled(START_PATIENCE)?;
        Ok(cluster)
    }

    /// Makes or reopens `dir` and writes its cluster file, but starts nothing.
    pub fn prepare(binary: &Path, dir: &Path, spec: &Spec) -> Result<Self, LaunchError> {
        let directory = Directory::open(dir, spec)?;
        let file_path = directory.file_path();
        let child = |role| Child::new(role, file_path.clone(), directory.data_dir(role));
        let children = directory.file.roles().map(child).collect();
        Ok(Self { binary: binary.into(), env: Vec::new(), file_path, children, directory })
    }

    /// Sets an environment variable for every process that starts from now on.
    pub fn set_env(&mut self, key: impl Into<OsString>, value: impl Into<OsString>) {
        self.env.push((key.into(), value.into()));
    }

    /// The program that processes start from.
    pub fn binary(&self) -> &Path {
        &self.binary
    }

    /// Sets that for every process that starts from now on.
    pub fn set_binary(&mut self, binary: impl Into<PathBuf>) {
        self.binary = binary.into();
    }

    /// Gives one process its own cluster file from its next start, such as one that names proxies.
    pub fn set_cluster_file(&mut self, role: Role, path: impl Into<PathBuf>) {
        let index = self.index(role);
        self.children[index].cluster_file = path.into();
    }

    /// Gives a process that is about to join a port and a credential, and returns its address.
    pub fn provide(&mut self, role: Role) -> Result<Address, LaunchError> {
        let address = self.directory.claim_port()?;
        self.file().authority()?.issue(role.into(), None)?;
        self.children.push(Child::new(role, self.file_path.clone(), self.directory.data_dir(role)));
        Ok(address)
    }

    /// Replaces the cluster file. Processes that it does not list are killed, and their data deleted.
    pub fn set_file(&mut self, file: ClusterFile) -> Result<(), LaunchError> {
        file.save(&self.file_path)?;
        for mut child in self.children.extract_if(.., |it| file.roles().all(|role| role != it.role))
        {
            child.kill();
            fs::remove_dir_all(&child.data_dir).map_err(LaunchError::at(&child.data_dir))?;
        }
        self.directory.file = file;
        Ok(())
    }

    /// Starts every process that is not running, without waiting for it.
    pub fn start_all(&mut self) -> Result<(), LaunchError> {
        let mut stopped = self.children.iter_mut().filter(|child| child.pid().is_none());
        stopped.try_for_each(|child| child.start(&self.binary, &self.env))
    }

    /// The same, but the map first gets the ports and domains that a reopened file has by now.
    pub fn start_in_order(&mut self) -> Result<(), LaunchError> {
        if self.directory.is_reopened {
            let is_coordinator = |role: &Role| matches!(role, Role::Coordinator(_));
            self.processes()
                .into_iter()
                .filter(is_coordinator)
                .try_for_each(|it| self.restart(it))?;
            // After a failure, the status says what differs.
            let _ =
                Control::new(self.file()).with_timeout(UPDATE_PATIENCE).update_servers(self.file());
        }
        self.start_all()
    }

    /// The cluster file's contents.
    pub fn file(&self) -> &ClusterFile {
        &self.directory.file
    }

    /// Where the cluster file is.
    pub fn file_path(&self) -> &Path {
        &self.file_path
    }

    /// Every process, running or not.
    pub fn processes(&self) -> Vec<Role> {
        self.children.iter().map(|child| child.role).collect()
    }

    /// A process's data directory.
    pub fn data_dir(&self, role: Role) -> &Path {
        &self.children[self.index(role)].data_dir
    }

    /// The file that a process logs to.
    pub fn log_path(&self, role: Role) -> &Path {
        &self.children[self.index(role)].log
    }

    /// A process's id, unless it is known to have ended.
    pub fn pid(&self, role: Role) -> Option<u32> {
        self.children[self.index(role)].pid()
    }

    /// Ends a process as a crash would, and waits until it is gone.
    pub fn kill(&mut self, role: Role) {
        let index = self.index(role);
        self.children[index].kill();
    }

    /// Asks a process to stop, as a service manager does, and waits until it has.
    pub fn terminate(&mut self, role: Role) -> Result<(), LaunchError> {
        let index = self.index(role);
        self.children[index].signal(Signal::TERM)?;
        self.children[index].end_by(Instant::now() + STOP_PATIENCE);
        Ok(())
    }

    /// Pauses a process, which keeps its memory and its connections, and waits until it has stopped.
    pub fn freeze(&self, role: Role) -> Result<(), LaunchError> {
        self.freeze_together([role])
    }

    /// The same for several, so that none runs on for long enough to miss the others.
    pub fn freeze_together(
        &self,
        roles: impl IntoIterator<Item = Role>,
    ) -> Result<(), LaunchError> {
        let pids = roles.into_iter().filter_map(|role| Pid::from_raw(self.pid(role)? as i32));
        crate::freeze(&Vec::from_iter(pids)).map_err(LaunchError::Freeze)
    }

    /// Lets a frozen process go on.
    pub fn thaw(&self, role: Role) -> Result<(), LaunchError> {
        self.children[self.index(role)].signal(Signal::CONT)
    }

    /// Kills a process if it runs, and starts it again on the same port and directory.
    pub fn restart(&mut self, role: Role) -> Result<(), LaunchError> {
        let index = self.index(role);
        self.children[index].start(&self.binary, &self.env)
    }

    /// Collects the processes that have ended by other hands since the last call, and says how.
    pub fn reap(&mut self) -> Vec<LaunchError> {
        self.children.iter_mut().filter_map(Child::reap).collect()
    }

    /// Waits until it is healthy, the coordinators have a leader, and no shard is about to move.
    pub fn wait_until_settled(&mut self, timeout: Duration) -> Result<Status, LaunchError> {
        self.wait_until(timeout, |status| status.settled)
    }

    /// Asks for the status until `done` accepts it. Fails at once if a process ends unbidden.
    pub fn wait_until(
        &mut self,
        timeout: Duration,
        mut done: impl FnMut(&Status) -> bool,
    ) -> Result<Status, LaunchError> {
        let started = Instant::now();
        loop {
            let status = onecopy_inspect::status(self.file());
            if let Some(ended) = self.children.iter_mut().find_map(Child::reap) {
                return Err(ended);
            }
            if done(&status) {
                return Ok(status);
            }
            if started.elapsed() > timeout {
                return Err(LaunchError::NotReady { waited: timeout, problems: status.summary() });
            }
            thread::sleep(POLL);
        }
    }

    /// The same, and meanwhile it [clears](clear_mended_disks) the disks that were damaged on purpose.
    pub fn clear_disks_until(
        &mut self,
        timeout: Duration,
        mut done: impl FnMut(&Status) -> bool,
    ) -> Result<Status, LaunchError> {
        let file = self.file().clone();
        self.wait_until(timeout, |status| {
            clear_mended_disks(&file, status);
            done(status)
        })
    }

    /// Stops every process, by force if it takes too long.
    pub fn stop(&mut self) {
        // With the coordinators gone first, no server's exit is recorded as a failure.
        let (coordinators, servers): (Vec<_>, _) =
            self.children.iter_mut().partition(|child| matches!(child.role, Role::Coordinator(_)));
        for mut group in [coordinators, servers] {
            for child in &group {
                let _ = child.signal(Signal::TERM).and_then(|()| child.signal(Signal::CONT));
            }
            let deadline = Instant::now() + STOP_PATIENCE;
            group.iter_mut().for_each(|child| child.end_by(deadline));
        }
    }

    fn index(&self, role: Role) -> usize {
        let index = self.children.iter().position(|child| child.role == role);
        index.unwrap_or_else(|| panic!("the cluster has no {role}"))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.stop();
    }
}
