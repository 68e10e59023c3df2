//! `volume verify-backup`: makes all of an import's checks, with no cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;
use onecopy_wire::BLOCK_SIZE;
use serde::Serialize;

use super::backup::Header;
use super::progress;
use super::show::{contents, ensure_none_lost, origin};
use super::source::Source;
use crate::global::Global;

#[derive(Serialize)]
struct Verified {
    #[serde(flatten)]
    header: Header,
    size: u64,
    data_blocks: u64,
    lost_blocks: Vec<u64>,
}

pub fn run(path: &Path, increments: &[PathBuf], is_alone: bool, global: &Global) -> Result<()> {
    let mut backup = Source::open(path)?.into_backups(increments)?;
    if !is_alone {
        backup.ensure_full()?;
    }
    let header = backup.header().clone();
    let (progress, mut data_blocks) = (progress(Some(header.blocks))?, 0);
    while let Some(batch) = backup.next_batch()? {
        data_blocks += batch.blocks.len() as u64;
        progress.set_position(batch.end() * BLOCK_SIZE as u64);
    }
    drop(progress);
    let (size, lost_blocks) = (header.blocks * BLOCK_SIZE as u64, backup.into_lost_blocks());
    let contents = contents(header.blocks, data_blocks, &lost_blocks);
    let text = format!("verified {}: {contents}", origin(&header));
    let verified = Verified { header, size, data_blocks, lost_blocks };
    global.print(&verified, text)?;
    ensure_none_lost("the backup", &verified.lost_blocks)
}
