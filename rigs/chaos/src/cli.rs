//! The command line, aimed at one cluster as an operator's shell is.

use std::path::PathBuf;
use std::process::{Command, Output};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use onecopy_check::values::is_clean;
use serde_json::Value;

/// A release's tools. A `line` is split at spaces.
#[derive(Clone)]
pub struct Cli {
    /// The program.
    pub binary: PathBuf,
    /// The cluster file.
    pub file: PathBuf,
}

impl Cli {
    /// The call, yet to be made.
    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(line.split(' ')).env("ONECOPY_CLUSTER", &self.file);
        command
    }

    /// Its output, or all that it said if it failed.
    pub fn run(&self, line: &str) -> Result<Vec<u8>, String> {
        let failed = |said| format!("{line}: {said}");
        let Output { status, stdout, stderr } =
            self.command(line).output().map_err(|error| failed(error.to_string()))?;
        let said = || String::from_utf8_lossy(&[&stderr[..], &stdout].concat()).into_owned();
        status.success().then(|| stdout.clone()).ok_or_else(|| failed(said()))
    }

    /// Runs a command that must succeed.
    pub fn ok(&self, line: &str) -> Result<()> {
        self.run(line).map(drop).map_err(|said| anyhow!(said))
    }

    /// What the command printed, even if it failed, or else null.
    pub fn json(&self, line: &str) -> Value {
        let output = self.command(line).arg("--json").output().ok();
        output.and_then(|it| serde_json::from_slice(&it.stdout).ok()).unwrap_or_default()
    }

    /// Waits until the cluster is settled.
    pub fn settle(&self) -> Result<()> {
        self.settle_with(|| true)
    }

    pub(crate) fn settle_with(&self, is_tended: impl Fn() -> bool) -> Result<()> {
        let settled = within_a_minute(|| is_tended() && self.json("status")["settled"] == true);
        ensure!(settled, "unsettled: {}", self.json("status"));
        Ok(())
    }

    /// Clears the suspect disks once they have been read and nothing moves. Says whether there are none.
    pub(crate) fn clear_suspects(&self) -> bool {
        let status = self.json("status");
        let suspects = status["damage"]["suspect_disks"].as_array().cloned().unwrap_or_default();
        if status["damage"]["rereading"][0].is_null() && status["shards"]["moving"] == 0 {
            suspects.iter().for_each(|id| drop(self.run(&format!("clear-suspect {id}"))));
        }
        suspects.is_empty()
    }

    /// The coordinators' leader, or `None` during an election.
    pub fn leader(&self) -> Option<u32> {
        let status = self.json("status");
        let leader = status["coordinators"].as_array()?.iter().find(|it| it["leader"] == true)?;
        leader["id"].as_u64()?.try_into().ok()
    }

    /// Waits for a complete audit. One may miss a node that has just been killed, but none may find anything.
    pub fn audit(&self) -> Result<()> {
        let (mut audit, mut clean) = (Value::Null, false);
        let complete = within_a_minute(|| {
            audit = self.json("audit");
            clean = is_clean(&audit);
            !clean || audit["unreachable"].as_array().is_some_and(Vec::is_empty)
        });
        ensure!(clean && complete, "audit: {audit}");
        Ok(())
    }
}

/// Whether `condition` came to hold.
pub fn within_a_minute(mut condition: impl FnMut() -> bool) -> bool {
    let started = Instant::now();
    while !condition() {
        if started.elapsed() > Duration::from_secs(60) {
            return false;
        }
        sleep(Duration::from_millis(100));
    }
    true
}
