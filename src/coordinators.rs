//! `add-coordinator` and `drain-coordinator`: changing the set of coordinators while it serves.
//!
//! The new cluster file is a draft beside the old one until the change has taken effect. New
//! coordinators start from the draft, and a command that is run again finds their ids in it.

use std::path::Path;
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, ensure};
use onecopy_auth::Holder;
use onecopy_cluster::{
    Address, ClusterFile, Control, ControlError, CoordinatorEntry, VoterSet, replace_file,
};
use onecopy_inspect::name_some;
use onecopy_os::durable;
use serde_json::json;
use toml_edit::{DocumentMut, Item, Table, value};

use crate::file_lock;
use crate::global::Global;
use crate::host::{COORDINATOR_PORT, Host};
use crate::output::remark;

const POLL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct AddOptions {
    /// Where the new ones will listen, by default on port 7300
    #[arg(required = true, value_name = "HOST[:PORT]")]
    hosts: Vec<Host>,
    /// Drain this coordinator, dead or alive, in the same step
    #[arg(long, value_name = "K")]
    replaces: Vec<u32>,
}

#[derive(clap::Args)]
pub struct DrainOptions {
    /// The coordinators' ids
    #[arg(required = true, value_name = "K")]
    ids: Vec<u32>,
}

pub fn add(AddOptions { hosts, replaces }: AddOptions, global: &Global) -> Result<()> {
    let addresses = hosts.iter().map(|host| host.address(COORDINATOR_PORT));
    change(&addresses.collect::<Result<Vec<_>>>()?, &replaces, global)
}

pub fn drain(DrainOptions { ids }: DrainOptions, global: &Global) -> Result<()> {
    change(&[], &ids, global)
}

fn change(add: &[Address], drain: &[u32], global: &Global) -> Result<()> {
    let (path, file) = (global.cluster_path()?, global.cluster_file()?);
    let (control, draft) = (Control::new(&file), path.with_added_extension("next"));
    // In this order, as an interrupted run's change may commit in between.
    let highest_id = control.highest_coordinator_id()?;
    let old = control.voter_set()?;
    let highest_id = old.members.iter().map(|it| it.id).fold(highest_id, u32::max);
    let mut drafted = ClusterFile::load(&draft).map(|it| it.coordinators).unwrap_or_default();
    // An interrupted run may have made its change, and left the old file or only the draft.
    let is_draft_left = drafted == old.members;
    for &id in drain.iter().filter(|id| !old.ids().contains(id)) {
        ensure!(
            file.coordinator(id).is_ok() || is_draft_left && id <= highest_id,
            "there is no coordinator {id}; see `onecopy status`"
        );
    }
    let kept = old.members.iter().filter(|it| !drain.contains(&it.id)).cloned();
    let mut next = VoterSet { generation: old.generation + 1, members: kept.collect() };
    let is_new = |address: &&Address| next.members.iter().all(|it| it.address != **address);
    drafted.retain(|it| it.id > highest_id);
    let newcomers = newcomers(&file, &old, highest_id, &drafted, add.iter().filter(is_new))?;
    next.members.extend(newcomers.iter().cloned());
    let is_change = next.members != old.members;
    ensure!(
        is_change || is_draft_left || next.members != file.coordinators,
        "the cluster already has a coordinator there; see `onecopy status`"
    );
    next.check_after(&old.ids()).map_err(|refusal| anyhow!(refusal))?;
    let text = with_coordinators(path, &next.members)?;
    ClusterFile::parse(&text)?;
    for entry in newcomers.iter().filter(|it| !drafted.contains(it)) {
        file.authority()?.issue(Holder::Coordinator(entry.id), None)?;
    }
    replace_file(&draft, text.as_bytes()).with_context(|| format!("cannot write {draft:?}"))?;
    await_start(&control, &newcomers, &draft);
    if is_change {
        hand_over(&control, &next)?;
    }
    // The file may have been edited during the wait.
    let _turn = file_lock::lock(path)?;
    let text = with_coordinators(path, &next.members)?;
    durable::rewrite(path, text.as_bytes()).with_context(|| format!("cannot write {path:?}"))?;
    (fs::remove_file(&draft).and_then(|()| durable::sync_parent(&draft)))
        .with_context(|| format!("cannot remove {draft:?}"))?;
    let stop = name_some("coordinator", drain).map(|names| format!("stop {names}, and "));
    let text = format!(
        "the cluster now has {}\nnext: {}give every host {} before its next start",
        name_some("coordinator", next.ids()).unwrap_or_default(),
        stop.unwrap_or_default(),
        path.display()
    );
    global.print(&json!({ "coordinators": next.ids() }), text)
}

/// The coordinators confirm a change only once every member votes, and one may be down or cut off.
fn hand_over(control: &Control, next: &VoterSet) -> Result<()> {
    match control.change_coordinators(next.clone()) {
        Err(ControlError::Unavailable(_)) if control.voter_set().is_ok_and(|it| it == *next) => {
            remark(
                "the change has taken effect, but not all of the new coordinators vote, so one \
                 more failure may stop the cluster; see `onecopy status`, and check their links",
            );
            Ok(())
        }
        outcome => Ok(outcome?),
    }
}

/// Each gets an id that no coordinator has had and no credential has named, unless an interrupted run
/// has given it one.
fn newcomers<'a>(
    file: &ClusterFile,
    old: &VoterSet,
    highest_id: u32,
    drafted: &[CoordinatorEntry],
    addresses: impl Iterator<Item = &'a Address>,
) -> Result<Vec<CoordinatorEntry>> {
    let mut entries = Vec::new();
    for address in addresses {
        if let Some(CoordinatorEntry { id, .. }) =
            old.members.iter().find(|it| it.address == *address)
        {
            anyhow::bail!(
                "coordinator {id} has that address; start it there on an empty directory"
            );
        }
        let issued = file.authority()?.issued()?.into_iter().filter_map(|it| match it.holder {
            Holder::Coordinator(id) => Some(id),
            _ => None,
        });
        let taken =
            issued.chain([highest_id]).chain(entries.iter().map(|it: &CoordinatorEntry| it.id));
        let id = taken.max().unwrap_or_default().saturating_add(1);
        let metrics = address.for_metrics_like(&old.members[0].address, &old.members[0].metrics);
        let earlier = drafted.iter().find(|it| it.address == *address).cloned();
        entries.push(earlier.unwrap_or(CoordinatorEntry { id, address: address.clone(), metrics }));
    }
    Ok(entries)
}

fn await_start(control: &Control, newcomers: &[CoordinatorEntry], draft: &Path) {
    for CoordinatorEntry { id, address, .. } in newcomers {
        remark(format!(
            "waiting for coordinator {id} at {address}: give its host coordinator-{id}.pem and {} \
             as its cluster file, and run `onecopy coordinator --id {id} --data DIR`",
            draft.display()
        ));
    }
    while newcomers.iter().any(|entry| control.status_of(entry).pid.is_none()) {
        thread::sleep(POLL);
    }
}

/// The text of the file at `path` with these coordinators, and with its comments.
fn with_coordinators(path: &Path, members: &[CoordinatorEntry]) -> Result<String> {
    let mut document: DocumentMut = fs::read_to_string(path)?.parse()?;
    let listed = document.remove("coordinator").and_then(|it| it.into_array_of_tables().ok());
    let table = |entry: &CoordinatorEntry| {
        let has_id = |it: &&Table| it.get("id").and_then(Item::as_integer) == Some(entry.id.into());
        listed.iter().flatten().find(has_id).cloned().unwrap_or_else(|| {
            let mut table = Table::new();
            table["id"] = value(i64::from(entry.id));
            table["address"] = value(entry.address.as_str());
            table.extend(entry.metrics.iter().map(|it| ("metrics", it.as_str())));
            table
        })
    };
    document["coordinator"] = Item::ArrayOfTables(members.iter().map(table).collect());
    Ok(document.to_string())
}
