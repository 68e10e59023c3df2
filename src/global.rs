//! The options that every command takes, anywhere on the line.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use onecopy_auth::Right;
use onecopy_cluster::{ClusterFile, Control, ControlError, ServerEntry};
use onecopy_wire::map::ClusterMap;
use serde::Serialize;

use crate::output::write_out;

/// Long enough for the coordinators to replace their leader.
pub const ELECTION_WAIT: Duration = Duration::from_secs(3);
/// Why a command fails that could ask only the servers.
pub const UNVERIFIED: &str = "this report is unverified: no majority of the coordinators answers, \
    and only they know which servers to believe; start them, or check the cluster file and the network";

#[derive(clap::Args)]
#[command(next_help_heading = "Options of every command")]
pub struct Global {
    /// The cluster file, as `up` or `init` wrote it
    #[arg(long, global = true, env = "ONECOPY_CLUSTER", value_name = "FILE")]
    pub cluster: Option<PathBuf>,
    /// Print JSON instead of tables
    #[arg(long, global = true)]
    pub json: bool,
}

impl Global {
    pub fn cluster_path(&self) -> Result<&Path> {
        self.cluster.as_deref().context(
            "no cluster was named; pass --cluster FILE or set ONECOPY_CLUSTER \
             (`onecopy up --dir DIR` starts one, and writes DIR/cluster.toml)",
        )
    }

    pub fn cluster_file(&self) -> Result<ClusterFile> {
        Ok(ClusterFile::load(self.cluster_path()?)?)
    }

    /// The cluster file, for a command that asks servers. With the wrong credential, they would
    /// all seem to be down.
    pub fn cluster_file_to_inspect(&self) -> Result<ClusterFile> {
        let file = self.cluster_file()?;
        file.client_credential()?.holder().check_inspector()?;
        Ok(file)
    }

    /// For a command that the cluster would refuse only half-way, or in unclear words.
    pub fn require(&self, right: Right, what: &str) -> Result<()> {
        Ok(self.cluster_file()?.client_credential()?.holder().check_right(right, what)?)
    }

    /// The cluster file with the servers and the revocations that the map lists now.
    pub fn current_cluster_file(&self) -> Result<ClusterFile> {
        let file = self.cluster_file_to_inspect()?;
        Ok(file.as_of(&Control::new(&file).map()?))
    }

    /// The same, or else the file with the revocations that servers show. Says whether it is the former.
    pub fn cluster_file_to_report_on(&self) -> Result<(ClusterFile, bool)> {
        let file = self.cluster_file_to_inspect()?;
        match Control::new(&file).with_timeout(ELECTION_WAIT).map() {
            Ok(map) => Ok((file.as_of(&map), true)),
            Err(ControlError::Unavailable(_)) => {
                Ok((onecopy_inspect::with_servers_revocations(&file), false))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The map, and the cluster file with every server in it, even a drained one.
    pub fn cluster_file_with_drained(&self) -> Result<(ClusterFile, ClusterMap)> {
        let mut file = self.cluster_file_to_inspect()?;
        let map = Control::new(&file).map()?;
        file.learn_servers(&map.servers);
        file.revoked.extend(&map.revoked);
        file.servers.retain(|it| map.servers.by_id.contains_key(&it.id));
        Ok((file, map))
    }

    /// The cluster file with the drained servers too, while they may keep blocks of some shard.
    pub fn cluster_file_with_keepers(&self) -> Result<ClusterFile> {
        let (mut file, map) = self.cluster_file_with_drained()?;
        let is_keeper = |id| map.shards.iter().any(|entry| entry.may_be_on(id));
        file.servers.retain(|&ServerEntry { id, .. }| !map.has_retired(id) || is_keeper(id));
        Ok(file)
    }

    /// Prints what servers have said. Unless it is `verified`, it is marked so and the command fails.
    pub fn print_report(&self, verified: bool, report: &impl Serialize, text: &str) -> Result<()> {
        let mut report = serde_json::to_value(report)?;
        report["verified"] = verified.into();
        let heading = if verified { "" } else { "UNVERIFIED, as the servers tell it: " };
        self.print(&report, format!("{heading}{text}"))?;
        ensure!(verified, UNVERIFIED);
        Ok(())
    }

    /// Prints a command's result: `value` for programs, or `text` for people.
    pub fn print(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { text.to_string() };
        write_out(format!("{}\n", text.trim_end()).as_bytes())
    }
}
