//! A database node's process, as its parent sees it.

use std::fs::File;
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, io};

use anyhow::{Context, Result, ensure};
use onecopy_copy_log as copy_log;
use onecopy_launch::{Process, spawn_tied};

use crate::node::Task;

/// Far past the promised limit, so that a slow failover is measured instead of cut short.
const CALL_TIMEOUT: Duration = Duration::from_secs(45);

/// Dropping it kills the process.
pub struct NodeProcess {
    pub task: Task,
    child: Process,
    line: UnixStream,
}

impl NodeProcess {
    pub fn start(task: Task) -> Result<Self> {
        let (line, theirs) = UnixStream::pair()?;
        line.set_read_timeout(Some(CALL_TIMEOUT))?;
        let log = File::options().create(true).append(true).open(log_path(&task))?;
        let mut command = Command::new(env::current_exe()?);
        command.args(["chaos", "node", &serde_json::to_string(&task)?]);
        command.env(copy_log::ENV_VAR, &task.records).stderr(log);
        command.stdin(OwnedFd::from(theirs.try_clone()?)).stdout(OwnedFd::from(theirs));
        let child = Process(spawn_tied(command).context("cannot start a node")?);
        Ok(Self { child, line, task })
    }

    pub fn pid(&self) -> u32 {
        self.child.0.id()
    }

    /// Waits for the end of a process that was killed, and gives the id that it had.
    pub fn reap(&mut self) -> io::Result<u32> {
        self.child.0.wait().map(|_| self.pid())
    }

    /// Waits until each of `nodes` has read and written every shard.
    pub fn await_service(nodes: &[&Self]) -> Result<()> {
        let failed = |node: &Self| {
            node.trouble(&format!("has stopped, or was not served for {CALL_TIMEOUT:?}"))
        };
        for node in nodes {
            (&node.line).write_all(b"?").with_context(|| failed(node))?;
        }
        nodes
            .iter()
            .try_for_each(|it| (&it.line).read_exact(&mut [0]).ok().with_context(|| failed(it)))
    }

    /// Ends the load of all `nodes`, and waits until their records are whole.
    pub fn finish(nodes: Vec<Self>) -> Result<()> {
        for node in &nodes {
            node.line.shutdown(Shutdown::Write)?;
        }
        nodes.into_iter().try_for_each(|node| {
            io::copy(&mut &node.line, &mut io::sink()).with_context(|| node.trouble("hangs"))?;
            node.wait()
        })
    }

    /// Reads every block through a new node, whose cache is empty.
    pub fn read_back(task: Task) -> Result<()> {
        Self::start(Task { load: None, ..task })?.wait()
    }

    fn wait(mut self) -> Result<()> {
        let status = self.child.0.wait()?;
        ensure!(status.success(), self.trouble(&format!("failed ({status})")));
        Ok(())
    }

    fn trouble(&self, what: &str) -> String {
        format!("{} {what}; see {}", self.task.name, log_path(&self.task).display())
    }
}

fn log_path(task: &Task) -> PathBuf {
    task.records.join("nodes.log")
}
