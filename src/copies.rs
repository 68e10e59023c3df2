//! `where` and `audit`: the cached copies of one block, and of all.

use std::fmt::Write;

use anyhow::{Result, ensure};
use onecopy_auth::Right;
use onecopy_client::Failure;
use onecopy_cluster::Control;
use onecopy_inspect::{Audit, CachedCopy, Holder, Location, Unreachable};
use onecopy_wire::{BlockAddr, ServerId};

use crate::block::{Target, open};
use crate::global::Global;
use crate::output::{self, or_dash};
use crate::snapshot::volume_or_snapshot;

/// The most unreachable processes listed for people. The JSON has them all.
const LISTED: usize = 20;
/// How often an audit begins again because a server has joined since it read the map.
const RESTARTS: u32 = 3;

pub fn locate(Target { volume, block }: Target, global: &Global) -> Result<()> {
    global.require(Right::Operate, "inspecting servers' blocks")?;
    let file = global.current_cluster_file()?;
    let volumes = Control::new(&file).volumes()?;
    let volume = volume_or_snapshot(&volumes, &volume)?;
    let blocks = volume.blocks;
    ensure!(block < blocks, "block {block}: {}", Failure::OutOfRange { blocks });
    let mut location =
        onecopy_inspect::locate_among(&file, volumes, BlockAddr::new(volume.id, block));
    // Its bytes may lie under another id, so only a read shows its version.
    if volume.name.contains('@') && location.version.is_some() {
        let snapshot = open(&file, &volume.name).ok();
        location.version = snapshot.and_then(|it| Some(it.scan(block).ok()?.version()));
    }
    global.print(&location, describe_location(&location)?)?;
    ensure!(location.copies.len() <= 1, "the block has several copies; run `onecopy audit`");
    Ok(())
}

pub fn audit(global: &Global) -> Result<()> {
    global.require(Right::Administer, "inspecting servers' checksums")?;
    let mut restarts = 0..RESTARTS;
    let (audit, verified) = loop {
        let (file, verified) = global.cluster_file_to_report_on()?;
        let audit = onecopy_inspect::audit(&file);
        let has_joined = verified && audit.unreachable.iter().any(Unreachable::is_unlisted);
        if !has_joined || audit.found_damage() || restarts.next().is_none() {
            break (audit, verified);
        }
    };
    global.print_report(verified, &audit, &describe_audit(&audit)?)?;
    ensure!(
        !audit.found_damage(),
        "the audit found damage; keep the logs, then see \"An audit fails\" in docs/operations.md"
    );
    ensure!(
        audit.unreachable.is_empty(),
        "the audit could not reach every process; see `onecopy status`, then audit again"
    );
    ensure!(
        audit.is_clean(),
        "some servers are still checking their disks; see `onecopy status`, then audit again"
    );
    Ok(())
}

fn describe_location(location: &Location) -> Result<String> {
    let server = |id: Option<ServerId>| or_dash(id.map(|id| format!("server {id}")));
    let mut text = format!("shard    {}\n", location.shard);
    writeln!(text, "primary  {}", server(location.primary))?;
    writeln!(text, "mirror   {}", server(location.mirror))?;
    writeln!(text, "version  {}", or_dash(location.version.map(output::version)))?;
    for CachedCopy { node, label, .. } in &location.copies {
        let label = label.as_deref().unwrap_or_default().escape_debug();
        match node {
            Holder::Server(id) => writeln!(text, "cached   in the RAM of server {id}")?,
            Holder::Database(id) => writeln!(text, "cached   in database node {id} ({label})")?,
        }
    }
    if location.copies.is_empty() {
        writeln!(text, "cached   nowhere")?;
    }
    Ok(text + &not_reached(&location.unreachable))
}

fn describe_audit(audit: &Audit) -> Result<String> {
    let Audit { ram_copies, servers, database_nodes, hidden, shards_compared, .. } = audit;
    let database_copies = audit.copies - ram_copies;
    let mut text = format!("{audit}\n");
    writeln!(text, "  storage RAM     {ram_copies} copies in {servers} servers")?;
    writeln!(text, "  database caches {database_copies} copies in {database_nodes} nodes")?;
    writeln!(text, "  hidden frames   {hidden}")?;
    writeln!(text, "  mirrors         {shards_compared} shards compared")?;
    for finding in &audit.findings {
        writeln!(text, "found: {finding}")?;
    }
    Ok(text + &not_reached(&audit.unreachable))
}

fn not_reached(unreachable: &[Unreachable]) -> String {
    let line = |it: &Unreachable| format!("not reached: {}: {}\n", it.node, it.cause);
    let more = unreachable.len().checked_sub(LISTED).filter(|&more| more > 0);
    let more = more.map(|more| format!("not reached: {more} more; --json lists them\n"));
    unreachable.iter().take(LISTED).map(line).chain(more).collect()
}
