//! `credential authority`: going over to a new authority while the cluster serves.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use onecopy_auth::Holder;
use onecopy_cluster::{ClusterFile, Control, Role};
use onecopy_inspect::{spread_revocation, still_under};
use onecopy_wire::Serial;
use onecopy_wire::version::ClusterVersion;
use serde_json::json;

use crate::global::Global;

/// The first in which every server and coordinator refuses an authority that the map has revoked.
const RETIRES_BY_MAP: ClusterVersion = ClusterVersion(8);

#[derive(clap::Subcommand, Clone, Copy)]
pub enum Step {
    /// First: make the new authority, and have every credential's file trust both
    Add,
    /// Second: issue every valid credential again, from the new authority
    Switch,
    /// Third: revoke the old authority, and have every file trust the new one alone
    Retire,
}

pub fn run(step: Step, file: &ClusterFile, global: &Global) -> Result<()> {
    let steps = file.succession()?;
    // A revoked credential must not be handed out, nor come back under a new serial.
    let revoked = &Control::new(file).map()?.revoked | &file.listed_revocations();
    let mut unconfirmed = Vec::new();
    let (files, next) = match step {
        Step::Add => (steps.add_next(&revoked)?, "run: onecopy credential authority switch"),
        Step::Switch => (steps.switch(&revoked)?, "run: onecopy credential authority retire"),
        Step::Retire => {
            unconfirmed = revoke(file, steps.retiring(&revoked)?)?;
            (steps.retire(&revoked)?, "nothing that the old key signed counts.")
        }
    };
    let name = |path: &PathBuf| path.file_name().unwrap_or_default().display().to_string();
    let mut text = format!("In {}:", file.credentials.display());
    files.written.iter().for_each(|path| text += &format!("\n  {}", name(path)));
    text += &format!("\nCopy each over the old file on every host that has it. Then {next}");
    let missing = Vec::from_iter(files.missing.iter().map(describe));
    for holder in &missing {
        text +=
            &format!("\nNo valid file of {holder} is here. If it is in use, issue it again now.");
    }
    for (role, why) in &unconfirmed {
        text += &format!(
            "\nThere is no confirmation from {role} ({why}). It refuses the old authority once it \
             hears the coordinators, or has its file."
        );
    }
    let unconfirmed = Vec::from_iter(unconfirmed.iter().map(|(role, _)| role.to_string()));
    let row = json!({ "files": files.written, "missing": missing, "unconfirmed": unconfirmed });
    global.print(&row, text)
}

/// Puts the old authority in the map, so that a host that misses its file refuses it all the same.
/// Returns the processes that have not confirmed that, and why.
fn revoke(file: &ClusterFile, old: Serial) -> Result<Vec<(Role, String)>> {
    let (control, own) = (Control::new(file), file.client_credential()?);
    let mut map = control.map()?;
    ensure!(
        map.version >= RETIRES_BY_MAP,
        "in a cluster of version {}, a host that missed its file would go on trusting the old \
         authority; run `onecopy upgrade finalize` first",
        map.version
    );
    ensure!(
        own.authority() != Some(old),
        "this command's own credential is from the old authority; use the one that `switch` wrote"
    );
    let current = control.follow(&file.as_of(&map));
    let behind = Vec::from_iter(still_under(&current, &own, old).iter().map(Role::to_string));
    ensure!(
        behind.is_empty(),
        "nothing was changed, as it would shut out {}; hand out the files of `switch` first",
        behind.join(", ")
    );
    control.revoke(old)?;
    map.revoked.insert(old);
    if let Err(cause) = file.list_revocations(&map.revoked) {
        eprintln!("warning: cannot list the revocation in {:?}: {cause}", file.credentials);
    }
    Ok(spread_revocation(&current, &control, old, |_| false))
}

/// One name may have credentials for different volumes.
fn describe(holder: &Holder) -> String {
    let Holder::Node(_, access) = holder else { return holder.to_string() };
    let volumes = Vec::from_iter(access.volumes.iter().map(String::as_str));
    format!("{holder} for {}", volumes.join(","))
}
