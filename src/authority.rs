//! `credential authority`: going over to a new authority while the cluster serves.

use std::path::PathBuf;

use anyhow::Result;
use onecopy_cluster::{ClusterFile, Control};

use crate::global::Global;

#[derive(clap::Subcommand, Clone, Copy)]
pub enum Step {
    /// First: make the new authority, and have every credential's file trust both
    Add,
    /// Second: issue every valid credential again, from the new authority
    Switch,
    /// Third: have every file trust the new authority alone
    Retire,
}

pub fn run(step: Step, file: &ClusterFile, global: &Global) -> Result<()> {
    // A revoked credential must not come back under a new serial.
    let revoked = || anyhow::Ok(&Control::new(file).map()?.revoked | &file.listed_revocations());
    let steps = file.succession()?;
    let (files, next) = match step {
        Step::Add => (steps.add()?, "run: onecopy credential authority switch"),
        Step::Switch => (steps.switch(&revoked()?)?, "run: onecopy credential authority retire"),
        Step::Retire => (steps.retire(&revoked()?)?, "nothing that the old key signed counts."),
    };
    let name = |path: &PathBuf| path.file_name().unwrap_or_default().display().to_string();
    let mut text = format!("In {}:", file.credentials.display());
    files.written.iter().for_each(|path| text += &format!("\n  {}", name(path)));
    text += &format!("\nCopy each over the old file on every host that has it. Then {next}");
    let missing = Vec::from_iter(files.missing.iter().map(ToString::to_string));
    for holder in &missing {
        text +=
            &format!("\nThe file of {holder} is not here. If it is in use, issue it again now.");
    }
    global.print(&serde_json::json!({ "files": files.written, "missing": missing }), text)
}
