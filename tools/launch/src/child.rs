//! One coordinator or server process, and its log.

use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::{LaunchError, Process, Role, spawn_tied};

/// How much of its log is shown when a process stops.
const LAST_WORDS_BYTES: u64 = 1000;

/// How to start one process, and the process while it runs.
#[derive(Debug)]
pub struct Child {
    pub role: Role,
    pub cluster_file: PathBuf,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// Where this run's part of the log starts.
    log_start: u64,
    process: Option<Process>,
}

impl Child {
    pub fn new(role: Role, cluster_file: PathBuf, data_dir: PathBuf) -> Self {
        let log = data_dir.with_extension("log");
        Self { role, cluster_file, data_dir, log, log_start: 0, process: None }
    }

    pub fn start(
        &mut self,
        binary: &Path,
        env: &[(OsString, OsString)],
    ) -> Result<(), LaunchError> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log);
        let mut log = log.map_err(LaunchError::at(&self.log))?;
        self.log_start = log.seek(SeekFrom::End(0)).map_err(LaunchError::at(&self.log))?;
        let (subcommand, id) = match self.role {
            Role::Coordinator(id) => ("coordinator", id),
            Role::Server(id) => ("server", id.0),
        };
        let mut command = Command::new(binary);
        command.args([subcommand, "--id", &id.to_string(), "--data"]).arg(&self.data_dir);
        command.arg("--cluster").arg(&self.cluster_file).envs(env.iter().cloned());
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(log);
        self.process = Some(Process(spawn_tied(command).map_err(|cause| self.failed(cause))?));
        Ok(())
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(|process| process.0.id())
    }

    /// Does nothing once the process has been reaped, as its id may then be another's.
    pub fn signal(&self, signal: Signal) -> Result<(), LaunchError> {
        let Some(Process(process)) = &self.process else { return Ok(()) };
        kill_process(Pid::from_child(process), signal).map_err(|cause| self.failed(cause.into()))
    }

    /// Returns once the process is gone, and its port and directory are free.
    pub fn kill(&mut self) {
        self.process = None;
    }

    /// Waits for the process to end, and kills it at `deadline`.
    pub fn end_by(&mut self, deadline: Instant) {
        while self.process.is_some() && self.reap().is_none() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(5));
        }
        self.kill();
    }

    /// If the process has ended since the last call, says how.
    pub fn reap(&mut self) -> Option<LaunchError> {
        let status = self.process.as_mut()?.0.try_wait().ok()??;
        self.process = None;
        let last_words = self.last_words().unwrap_or_else(|cause| cause.to_string());
        Some(LaunchError::Exited { role: self.role, status, log: self.log.clone(), last_words })
    }

    fn last_words(&self) -> io::Result<String> {
        let mut log = File::open(&self.log)?;
        let tail = log.metadata()?.len().saturating_sub(LAST_WORDS_BYTES);
        log.seek(SeekFrom::Start(tail.max(self.log_start)))?;
        let mut bytes = Vec::new();
        log.read_to_end(&mut bytes)?;
        let text = String::from_utf8_lossy(&bytes);
        let whole_lines = text.lines().skip(usize::from(tail > self.log_start));
        Ok(whole_lines.map(|line| format!("  {line}")).collect::<Vec<_>>().join("\n"))
    }

    fn failed(&self, cause: io::Error) -> LaunchError {
        LaunchError::Process { role: self.role, cause }
    }
}
