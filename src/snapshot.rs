//! `snapshot`: takes, lists and deletes snapshots, and rolls back to one.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use onecopy_cluster::{ClusterFile, Control, Refusal};
use onecopy_inspect::{Deletion, Snapshots, VolumeUses};
use onecopy_wire::inspect::CUT_TOGETHER;
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::snapshot::{Snapshot, SnapshotState};
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use serde::Serialize;

use crate::global::Global;
use crate::output::{confirm, or_dash, remark, size, table};
use crate::volume::older_libraries::OlderLibraries;
use crate::volume::{date, rollback};

/// How long a command goes on without progress. It covers a few failovers.
pub const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a snapshot of a volume in use, or of several at one moment
    Create {
        /// The volume, and what to call its snapshot
        #[arg(required = true, value_name = "VOLUME@NAME", value_parser = parse_name)]
        names: Vec<Name>,
    },
    /// Show every snapshot, and the space that it takes
    List {
        /// Only this volume's
        volume: Option<String>,
    },
    /// Make a volume what its snapshot is. To finish an interrupted rollback, run it again
    Rollback {
        /// The snapshot
        #[arg(value_name = "VOLUME@NAME", value_parser = parse_name)]
        name: Name,
        /// Go ahead without asking. With no terminal, it needs this
        // Lets a script go on; no gain was measured. Off, as the later writes are lost. Give it
        // only where they are meant to go. See journal/bugs/137-destroying-without-a-terminal.md.
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        flags: rollback::Flags,
        #[command(flatten)]
        older: OlderLibraries,
    },
    /// Delete a snapshot. To finish an interrupted deletion, run it again
    Delete {
        /// The snapshot
        #[arg(value_name = "VOLUME@NAME", value_parser = parse_name)]
        name: Name,
        /// Go ahead without asking. With no terminal, it needs this
        // Lets a script go on; no gain was measured. Off, as nothing brings a snapshot back. Give
        // it only where data is meant to go. See journal/bugs/137-destroying-without-a-terminal.md.
        #[arg(long, short)]
        yes: bool,
    },
}

#[derive(Clone)]
pub struct Name {
    volume: String,
    snapshot: String,
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.volume, self.snapshot)
    }
}

/// A snapshot, as `--json` shows it.
#[derive(Serialize)]
struct Row {
    /// With its volume's.
    name: String,
    volume: String,
    id: VolumeId,
    size: u64,
    blocks: u64,
    taken_at: String,
    state: &'static str,
    /// The bytes of one copy of the blocks that were kept for it. `None` unless they were counted
    /// in every shard.
    used: Option<u64>,
    /// The volumes that read through it.
    clones: Vec<String>,
}

pub fn run(command: Command, global: &Global) -> Result<()> {
    let file = global.cluster_file()?;
    match command {
        Command::Create { names } => create(&file, names, global),
        Command::List { volume } => list(&file, volume, global),
        Command::Rollback { name: Name { volume, snapshot }, yes, flags, older } => {
            rollback::run(&file, &format!("{volume}@{snapshot}"), (&flags, older, yes), global)
        }
        Command::Delete { name, yes } => delete(&file, &name, yes, global),
    }
}

fn create(file: &ClusterFile, names: Vec<Name>, global: &Global) -> Result<()> {
    let distinct = BTreeSet::from_iter(names.iter().map(|it| &it.volume)).len();
    ensure!(
        distinct == names.len(),
        "a volume is named twice; one moment needs one snapshot of it"
    );
    ensure!(distinct <= CUT_TOGETHER, "{CUT_TOGETHER} volumes at most can share a moment");
    let (volumes, mut wanted) = (Control::new(file).volumes()?, Vec::new());
    for Name { volume, snapshot } in names {
        ensure!(!snapshot.starts_with(Snapshot::TEMPORARY), Refusal::BadSnapshotName(snapshot));
        wanted.push((
            volumes.named(&volume).cloned().ok_or(Refusal::NoSuchVolume(volume))?,
            snapshot,
        ));
    }
    wanted.sort_by_key(|it| it.0.id);
    let taken = Snapshots::new(file, PATIENCE).take(&wanted)?;
    let rows =
        Vec::from_iter(wanted.iter().zip(&taken).map(|(of, it)| Row::of(&of.0.name, it, None)));
    let lines = rows.iter().map(|it| format!("created {}: {}", it.name, size(it.blocks)));
    global.print(&rows, Vec::from_iter(lines).join("\n"))
}

fn list(file: &ClusterFile, only: Option<String>, global: &Global) -> Result<()> {
    let map = Control::new(file).map()?;
    if let Some(name) = only.clone().filter(|it| map.volumes.named(it).is_none()) {
        return Err(Refusal::NoSuchVolume(name).into());
    }
    let mut rows = rows(&map.volumes, &onecopy_inspect::volume_uses(&file.as_of(&map)));
    rows.retain(|it| only.as_ref().is_none_or(|name| *name == it.volume));
    let cells = rows.iter().map(|it| {
        let used = or_dash(it.used.map(ByteSize));
        [it.name.clone(), it.state.into(), it.taken_at.clone(), size(it.blocks), used]
    });
    let text = match rows.len() {
        0 => "no snapshots; take one with `onecopy snapshot create VOLUME@NAME`".into(),
        _ => table(["name", "state", "taken at", "size", "used"], 3, cells),
    };
    let parents = rows.iter().filter(|it| !it.clones.is_empty());
    let notes = parents.map(|it| format!("\n{} has clones: {}", it.name, it.clones.join(", ")));
    global.print(&rows, text + &String::from_iter(notes))
}

/// By volume, and oldest first.
fn rows(volumes: &Volumes, uses: &VolumeUses) -> Vec<Row> {
    let used = |id| uses.by_id.get(&id).map_or(0, |it| it.blocks) * BLOCK_SIZE as u64;
    let mut rows = Vec::from_iter(volumes.by_id.values().flat_map(|volume| {
        let all = volumes.snapshots_of(volume.id).iter();
        all.map(move |it| Row {
            clones: volumes.clones_of(it.id).filter_map(|id| volumes.name_of(id)).collect(),
            ..Row::of(&volume.name, it, uses.is_whole.then(|| used(it.id)))
        })
    }));
    rows.sort_by(|a, b| a.volume.cmp(&b.volume));
    rows
}

fn delete(file: &ClusterFile, name: &Name, is_agreed: bool, global: &Global) -> Result<()> {
    let volumes = Control::new(file).volumes()?;
    let volume =
        volumes.named(&name.volume).ok_or_else(|| Refusal::NoSuchVolume(name.volume.clone()))?;
    let full_name = name.to_string();
    // The others of its name are deleted already, and it finishes those too.
    let snapshot = volumes.snapshots_of(volume.id).iter().rfind(|it| it.name == name.snapshot);
    let snapshot = snapshot.ok_or_else(|| Refusal::NoSuchSnapshot(full_name.clone()))?;
    if let Some(clone) = volumes.clones_of(snapshot.id).find_map(|id| volumes.name_of(id)) {
        return Err(Refusal::HasClone(full_name, clone).into());
    } else if !is_agreed && snapshot.is_live() {
        confirm(&format!("Delete {full_name}?"))?;
    }
    let deletion = Snapshots::new(file, PATIENCE).delete(volume, snapshot.id).with_context(|| {
        format!("the deletion of {full_name} has not finished; `onecopy snapshot list` shows what is left")
    })?;
    if deletion == Deletion::Unfinished {
        remark(
            "all that no snapshot needs is free, but some blocks that an older one needs are lost, or \
             a disk has no room to move them; it stays listed as deleted until the volume's next \
             `onecopy snapshot delete` can finish; see `onecopy status`",
        );
    } else if deletion == Deletion::Unmirrored {
        remark(
            "its space is free, but a clone may need what an absent disk has of it; it stays listed \
             as deleted until a `onecopy snapshot delete` finds every shard mirrored and none moving",
        );
    }
    let deleted = Snapshot { state: SnapshotState::Deleted, ..snapshot.clone() };
    global.print(&Row::of(&volume.name, &deleted, None), format!("deleted {full_name}"))
}

impl Row {
    fn of(volume: &str, snapshot: &Snapshot, used: Option<u64>) -> Self {
        Self {
            name: format!("{volume}@{}", snapshot.name),
            volume: volume.into(),
            id: snapshot.id,
            size: snapshot.blocks * BLOCK_SIZE as u64,
            blocks: snapshot.blocks,
            taken_at: date(snapshot.taken_at),
            state: match snapshot.state {
                SnapshotState::Taking => "unfinished",
                SnapshotState::Named => "ready",
                SnapshotState::Doubtful => "doubtful",
                SnapshotState::Deleted => "deleted",
            },
            used,
            clones: Vec::new(),
        }
    }
}

/// A snapshot is given as a volume with its own id, full name and size.
pub fn volume_or_snapshot(volumes: &Volumes, name: &str) -> Result<Volume, Refusal> {
    if !name.contains('@') {
        return volumes.named(name).cloned().ok_or_else(|| Refusal::NoSuchVolume(name.into()));
    }
    let found = volumes.snapshot_named(name).filter(|(_, it)| it.is_readable());
    let (volume, it) = found.ok_or_else(|| Refusal::NoSuchSnapshot(name.into()))?;
    Ok(Volume { id: it.id, name: name.into(), blocks: it.blocks, ..volume.clone() })
}

/// The same, or else a deleted snapshot that still has blocks for older ones.
pub fn holder_of_blocks(volumes: &Volumes, name: &str) -> Result<Volume, Refusal> {
    let deleted = || {
        let (volume, snapshot) = name.split_once('@')?;
        let volume = volumes.named(volume)?;
        let all = volumes.snapshots_of(volume.id);
        let it = all.iter().rfind(|it| it.name == snapshot && !it.is_live())?;
        Some(Volume { id: it.id, name: name.into(), blocks: it.blocks, ..volume.clone() })
    };
    volume_or_snapshot(volumes, name).or_else(|refusal| deleted().ok_or(refusal))
}

pub fn parse_name(text: &str) -> Result<Name> {
    let (volume, snapshot) =
        text.split_once('@').context("name both the volume and the snapshot, as in db@monday")?;
    Ok(Name { volume: volume.into(), snapshot: snapshot.into() })
}
