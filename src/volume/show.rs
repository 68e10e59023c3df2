//! Volumes as the `volume` commands print them.

use anyhow::Result;
use onecopy_wire::map::{Share, Volume, Volumes};
use onecopy_wire::{BLOCK_SIZE, VolumeId};
use serde::Serialize;

use crate::global::Global;
use crate::output::{size, table};

/// A volume, as `--json` shows it.
#[derive(Serialize)]
struct Row<'a> {
    name: &'a str,
    id: VolumeId,
    size: u64,
    blocks: u64,
    victim_cache: bool,
    /// A share from 0 to 1.
    ram_limit: Option<f64>,
    shrinking: bool,
    attached_to: Option<String>,
}

/// The result of an export or an import.
#[derive(Serialize)]
pub struct Copied<'a> {
    #[serde(flatten)]
    volume: Row<'a>,
    data_blocks: u64,
}

/// `done` says what has become of it, such as "created".
pub fn one(done: &str, volume: &Volume, global: &Global) -> Result<()> {
    let Volume { name, blocks, .. } = volume;
    let (size, cache) = (size(*blocks), victim_cache(volume));
    let unit = if *blocks == 1 { "block" } else { "blocks" };
    let text = format!("{done} {name}: {size}, {blocks} {unit}, victim cache {cache}");
    global.print(&Row::of(volume), text)
}

pub fn list(volumes: Volumes, global: &Global) -> Result<()> {
    let mut volumes = Vec::from_iter(volumes.by_id.into_values());
    volumes.sort_by(|a, b| a.name.cmp(&b.name));
    let cells = volumes.iter().map(|volume| {
        let size = size(volume.blocks) + if volume.shrinking { " (shrinking)" } else { "" };
        let cache = victim_cache(volume);
        let name =
            volume.name.clone() + if volume.attachment.is_some() { " (attached)" } else { "" };
        [name, volume.id.to_string(), size, volume.blocks.to_string(), cache]
    });
    let text = match volumes.len() {
        0 => "no volumes; make one with `onecopy volume create NAME --size SIZE`".into(),
        _ => table(["name", "id", "size", "blocks", "victim cache"], 1, cells),
    };
    global.print(&Vec::from_iter(volumes.iter().map(Row::of)), text)
}

fn victim_cache(volume: &Volume) -> String {
    match (volume.victim_cache, volume.ram_limit) {
        (false, _) => "off".into(),
        (true, None) => "on".into(),
        (true, Some(limit)) => format!("on, up to {limit} of RAM"),
    }
}

impl<'a> Row<'a> {
    fn of(volume: &'a Volume) -> Self {
        let &Volume { id, ref name, blocks, victim_cache, ram_limit, shrinking, .. } = volume;
        let attached_to = volume.attachment.map(|it| it.node.to_string());
        let ram_limit = ram_limit.map(Share::fraction);
        Self {
            name,
            id,
            size: blocks * BLOCK_SIZE as u64,
            blocks,
            victim_cache,
            ram_limit,
            shrinking,
            attached_to,
        }
    }
}

impl<'a> Copied<'a> {
    pub fn of(volume: &'a Volume, data_blocks: u64) -> Self {
        Self { volume: Row::of(volume), data_blocks }
    }

    pub fn text(&self, done: &str) -> String {
        let Row { name, blocks, .. } = self.volume;
        format!("{done} {name}: {}, of which {} is data", size(blocks), size(self.data_blocks))
    }

    pub fn print(&self, done: &str, global: &Global) -> Result<()> {
        global.print(self, self.text(done))
    }
}
