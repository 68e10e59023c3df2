//! Volumes as the `volume` commands print them.

use std::time::{Duration, SystemTime};

use anyhow::{Result, bail};
use bytesize::ByteSize;
use onecopy_cluster::Refusal;
use onecopy_inspect::{VolumeUses, name_some};
use onecopy_map_rules::is_closed_but_whole;
use onecopy_wire::inspect::VolumeUse;
use onecopy_wire::map::{Share, Volume, Volumes};
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use serde::Serialize;

use super::backup::Header;
use crate::global::Global;
use crate::output::{or_dash, percent, runs, size, table};

/// A volume, as `--json` shows it.
#[derive(Serialize)]
struct Row {
    name: String,
    id: VolumeId,
    size: u64,
    blocks: u64,
    victim_cache: bool,
    compression: bool,
    /// A share from 0 to 1.
    ram_limit: Option<f64>,
    shrinking: bool,
    importing: bool,
    attached_to: Option<String>,
}

#[derive(Serialize)]
struct Listed {
    #[serde(flatten)]
    volume: Row,
    /// The bytes of one copy of its blocks. `None` unless every shard's primary has answered.
    used: Option<u64>,
    reads_per_s: u64,
    writes_per_s: u64,
    /// Of the last second's reads, or with none, of all since the servers started.
    hit_share: Option<f64>,
    /// The snapshot that it is a clone of, until it is flattened.
    parent: Option<String>,
    /// Why nothing can open it: "replica" or "rolling back".
    closed: Option<&'static str>,
    /// The moment that a promotion would give a replica.
    replicated_at: Option<String>,
}

/// The result of an export or an import.
#[derive(Serialize)]
pub struct Copied {
    #[serde(flatten)]
    volume: Row,
    /// `None` for a raw image.
    backup: Option<Header>,
    data_blocks: u64,
    /// Those that the image lacks.
    pub lost_blocks: Vec<u64>,
    /// Those of them that an export could not read while a server that may have them was away.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub awaited_blocks: Vec<u64>,
}

/// `done` says what has become of it, such as "created".
pub fn one(done: &str, volume: &Volume, global: &Global) -> Result<()> {
    let (name, blocks) = (&volume.name, volume.usable_blocks());
    let (size, cache) = (size(blocks), victim_cache(volume));
    let unit = if blocks == 1 { "block" } else { "blocks" };
    let text = format!("{done} {name}: {size}, {blocks} {unit}, victim cache {cache}");
    global.print(&Row::of(volume), text)
}

pub fn list(all: &Volumes, uses: &VolumeUses, global: &Global) -> Result<()> {
    let mut volumes = Vec::from_iter(all.by_id.values());
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    let cells = volumes.iter().map(|volume| {
        let note = |holds, text| if holds { text } else { "" };
        let (blocks, cache) = (volume.usable_blocks(), victim_cache(volume));
        let size = size(blocks) + note(volume.shrinking, " (shrinking)");
        let Listed {
            used,
            reads_per_s,
            writes_per_s,
            hit_share,
            parent,
            closed,
            replicated_at,
            ..
        } = Listed::of(all, volume, uses);
        let name = volume.name.clone()
            + &parent.map_or(String::new(), |it| format!(" (clone of {it})"))
            + &match (closed, replicated_at) {
                (Some(why), Some(moment)) => format!(" ({why} as of {moment})"),
                (Some(why), None) => format!(" ({why})"),
                (None, _) => note(volume.attachment.is_some(), " (attached)").into(),
            }
            + note(volume.importing, " (importing)");
        let [reads, writes] = [reads_per_s, writes_per_s].map(|rate| rate.to_string());
        let (used, hits) = (or_dash(used.map(ByteSize)), or_dash(hit_share.map(percent)));
        [name, volume.id.to_string(), size, blocks.to_string(), cache, used, reads, writes, hits]
    });
    let mut text = match volumes.len() {
        0 => "no volumes; make one with `onecopy volume create NAME --size SIZE`".into(),
        _ => table(
            ["name", "id", "size", "blocks", "victim cache", "used", "reads/s", "writes/s", "hits"],
            1,
            cells,
        ),
    };
    for volume in volumes.iter().filter(|volume| volume.importing) {
        text += &format!("\n{}", Refusal::Importing(volume.name.clone()));
    }
    let rows = volumes.iter().map(|it| Listed::of(all, it, uses));
    global.print(&Vec::from_iter(rows), text)
}

/// Says which backup this is, since an older one passes every check too.
pub fn origin(header: &Header) -> String {
    let kind = match header {
        Header { base: Some(_), .. } => "an increment",
        Header { fuzzy: true, .. } => "a fuzzy backup",
        _ => "a backup",
    };
    format!(
        "{kind} of {}, taken at {}",
        header.volume.escape_debug(),
        header.taken_at.escape_debug()
    )
}

pub fn date(unix_seconds: u64) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds);
    humantime::format_rfc3339_seconds(time).to_string()
}

pub fn contents(blocks: u64, data_blocks: u64, lost_blocks: &[u64]) -> String {
    let text = format!("{}, of which {} is data", size(blocks), size(data_blocks));
    match lost_blocks {
        [] => text,
        lost => format!("{text}\nlost blocks: {}", runs(lost)),
    }
}

/// No command that passes on zeros in place of data exits 0.
pub fn ensure_none_lost(what: &str, lost_blocks: &[u64]) -> Result<()> {
    match name_some("block", lost_blocks) {
        Some(lost) => bail!("{what} is not whole: it has lost {lost}"),
        None => Ok(()),
    }
}

fn victim_cache(volume: &Volume) -> String {
    let packed = if volume.compression { ", compressed" } else { "" };
    match (volume.victim_cache, volume.ram_limit) {
        (false, _) if volume.compression => "off, compressed if on".into(),
        (false, _) => "off".into(),
        (true, None) => format!("on{packed}"),
        (true, Some(limit)) => format!("on{packed}, up to {limit} of RAM"),
    }
}

impl Row {
    fn of(volume: &Volume) -> Self {
        let &Volume { id, ref name, victim_cache, compression, ram_limit, shrinking, .. } = volume;
        let blocks = volume.usable_blocks();
        let attached_to = volume.attachment.map(|it| it.node.to_string());
        let ram_limit = ram_limit.map(Share::fraction);
        Self {
            name: name.clone(),
            id,
            size: blocks * BLOCK_SIZE as u64,
            blocks,
            victim_cache,
            compression,
            ram_limit,
            shrinking,
            importing: volume.importing,
            attached_to,
        }
    }
}

impl Listed {
    fn of(all: &Volumes, volume: &Volume, uses: &VolumeUses) -> Self {
        let closure = all.closure(volume.id).filter(|_| !is_closed_but_whole(all, volume.id));
        let has_moment = closure.is_some_and(|it| it.is_replica && it.snapshot.is_some());
        let VolumeUse { blocks, total, rate } =
            uses.by_id.get(&volume.id).copied().unwrap_or_default();
        Self {
            volume: Row::of(volume),
            used: uses.is_whole.then_some(blocks * BLOCK_SIZE as u64),
            reads_per_s: rate.reads(),
            writes_per_s: rate.writes,
            hit_share: rate.hit_share().or(total.hit_share()),
            parent: all.ancestors(volume.id).next().and_then(|it| all.name_of(it.snapshot)),
            closed: closure.map(|it| if it.is_replica { "replica" } else { "rolling back" }),
            replicated_at: all
                .pairing(volume.id)
                .filter(|_| has_moment)
                .map(|it| date(it.taken_at)),
        }
    }
}

impl Copied {
    pub fn of(
        volume: Volume,
        backup: Option<Header>,
        data_blocks: u64,
        lost_blocks: Vec<u64>,
    ) -> Self {
        Self {
            volume: Row::of(&volume),
            backup,
            data_blocks,
            lost_blocks,
            awaited_blocks: Vec::new(),
        }
    }

    /// A raw image's exact length.
    pub fn bytes(&self) -> u64 {
        self.volume.size
    }

    /// Those that no server is known to have.
    pub fn lost_for_good(&self) -> Vec<u64> {
        let is_lost = |it: &u64| self.awaited_blocks.binary_search(it).is_err();
        self.lost_blocks.iter().copied().filter(is_lost).collect()
    }

    pub fn text(&self, done: &str) -> String {
        let Row { ref name, blocks, .. } = self.volume;
        let form = self
            .backup
            .as_ref()
            .map_or("raw, so nothing in it shows a cut or damage".into(), origin);
        let mut contents = contents(blocks, self.data_blocks, &self.lost_for_good());
        if !self.awaited_blocks.is_empty() {
            contents +=
                &format!("\nblocks of a server that is away: {}", runs(&self.awaited_blocks));
        }
        format!("{done} {name}: {contents}\nthe image is {form}")
    }

    pub fn print(&self, done: &str, global: &Global) -> Result<()> {
        global.print(self, self.text(done))
    }
}
