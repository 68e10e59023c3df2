//! The options that every command takes, anywhere on the line.

use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_cluster::{ClusterFile, Control, ControlError, ServerEntry};
use serde::Serialize;

use crate::output::write_out;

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

    /// The cluster file with the servers that the map lists now, or else that its own know of.
    pub fn current_cluster_file(&self) -> Result<ClusterFile> {
        let file = self.cluster_file_to_inspect()?;
        match Control::new(&file).with_timeout(Duration::from_secs(1)).map() {
            Ok(map) => Ok(file.as_of(&map)),
            Err(ControlError::Unavailable(_)) => Ok(onecopy_inspect::discover_servers(&file)),
            Err(error) => Err(error.into()),
        }
    }

    /// The cluster file with the drained servers too, while they may keep blocks of some shard.
    pub fn cluster_file_with_keepers(&self) -> Result<ClusterFile> {
        let mut file = self.cluster_file_to_inspect()?;
        let map = Control::new(&file).map()?;
        file.learn_servers(&map.servers);
        let is_keeper = |id| map.shards.iter().any(|entry| entry.may_be_on(id));
        file.servers.retain(|&ServerEntry { id, .. }| {
            map.servers.by_id.contains_key(&id) && (!map.has_retired(id) || is_keeper(id))
        });
        Ok(file)
    }

    /// Prints a command's result: `value` for programs, or `text` for people.
    pub fn print(&self, value: &impl Serialize, text: impl Display) -> Result<()> {
        let text = if self.json { serde_json::to_string_pretty(value)? } else { text.to_string() };
        write_out(format!("{}\n", text.trim_end()).as_bytes())
    }
}
