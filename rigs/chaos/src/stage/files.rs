//! A process's directory and its log.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};

use super::Stage;
use crate::party::Party;

impl Stage {
    /// The data directory of a server or a coordinator.
    pub fn disk(&self, member: Party) -> PathBuf {
        self.cluster.data_dir(member.member()).into()
    }

    /// Where [`Self::save_disk`] puts its copy.
    pub fn saved_disk(&self, member: Party) -> PathBuf {
        self.disk(member).with_extension("old")
    }

    /// Copies the disk of one that is dead or frozen.
    pub fn save_disk(&self, member: Party) -> Result<()> {
        self.copy_disk(member, &self.saved_disk(member))
    }

    pub(crate) fn copy_disk(&self, member: Party, to: &Path) -> Result<()> {
        let status = Command::new("cp").arg("-aT").arg(self.disk(member)).arg(to).status()?;
        ensure!(status.success(), "cannot copy the directory of {member}");
        Ok(())
    }

    /// Deletes the directory.
    pub fn empty_disk(&self, member: Party) -> Result<()> {
        Ok(fs::remove_dir_all(self.disk(member))?)
    }

    /// Puts the saved copy in its place.
    pub fn set_disk_back(&self, member: Party) -> Result<()> {
        self.empty_disk(member)?;
        Ok(fs::rename(self.saved_disk(member), self.disk(member))?)
    }

    /// All that a server, a coordinator or a gateway has logged.
    pub fn log(&self, party: Party) -> Result<String> {
        Ok(fs::read_to_string(self.network.view_of(party).with_extension("log"))?)
    }
}
