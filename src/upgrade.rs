//! `upgrade finalize`: the last step of a rolling upgrade.

use anyhow::{Context, Result, ensure};
use onecopy_cluster::{Control, Refusal};
use onecopy_inspect::Upgrade;
use serde_json::json;

use crate::global::{Global, UNVERIFIED};
use crate::status;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Raise the cluster's version, after which the previous release cannot come back
    ///
    /// It changes nothing while a server or a coordinator is down or runs that release, or while a
    /// database links a library that the new version cannot serve. If it gets no answer, run it again.
    Finalize,
}

pub fn run(Command::Finalize: Command, global: &Global) -> Result<()> {
    let file = global.cluster_file_to_inspect()?;
    let control = Control::new(&file);
    // Unlike a look at the status, this waits for an election.
    control.map()?;
    let Upgrade { version, target, held_back_by, .. } =
        status::look(&file)?.upgrade.context(UNVERIFIED)?;
    // The leader checks again, but only the servers know of a node that reaches no coordinator.
    ensure!(held_back_by.is_empty(), Refusal::HeldBack(held_back_by));
    let text = if target > version {
        control.finalize(target)?;
        format!("the cluster is now at version {target}\nnext: back a coordinator up again")
    } else {
        format!("the cluster is at version {version}, the newest that its processes know")
    };
    global.print(&json!({ "version": target, "previous_version": version }), text)
}
