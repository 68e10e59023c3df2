//! The WAL on the volume: a log of numbered blocks, each with a piece of one segment's file.
//!
//! - A full block is written once, to its place in a [chunk](chunks). The last block, while it fills,
//!   goes to a few spare blocks in turn. So groups are in flight together. A group of half a block or
//!   more ends its last block early, so the log is at least half full.
//! - Only an unbroken prefix counts. Each block names its run, so what an earlier run left beyond a
//!   gap is never taken for more of the log, and needs no erasing.
//! - A block with room to spare says how many blocks were stored before it was sent. So one that is
//!   lost later does not pass for the log's end. After a pause, one more says so of the last.
//!   Nor does one that someone has [rewritten]. A start can [mend] a gap from the local files,
//!   which a later block's [tally] vouches for.
//! - Writing the pieces to their files, in order, gives the WAL back, whatever its timelines.
//!   A piece may go back, and replace the torn record that ended the last [stretch].
//! - A start reads what recovery and the archive need. The [backlog] is read when someone opens it.

mod backlog;
mod chunks;
mod fetch;
mod files;
mod gaps;
mod groups;
pub mod history;
mod local;
mod mend;
mod page;
mod piece;
mod reader;
mod record;
mod restore;
mod rewritten;
mod seals;
mod segment;
mod shipper;
mod stretch;
mod tally;
mod torn;

use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::blocks::Blocks;
pub use backlog::{Backlog, discard_before, first_needed};
pub use chunks::{CHUNK_BYTES, Chunks};
pub use gaps::Needs;
pub use groups::Groups;
pub use restore::restore;
pub use seals::Seals;
pub use segment::{Segments, done_status, ready_status};
pub use shipper::Shipper;

/// The spare blocks, in the extent of the first table.
const TAILS: Range<u64> = 8..24;

/// What the head knows of the log.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Anchor {
    pub segments: Segments,
    /// The number of its first block, which starts a chunk.
    pub first: u64,
    /// The id of the latest run.
    pub run: u64,
    /// Blocks before this one are all there. Later ones count only if they are of that run.
    pub run_start: u64,
}

/// The anchor of an empty log, to which all of this one's chunks are spare.
pub fn start_afresh(blocks: &mut Blocks, anchor: &Anchor, run: u64) -> Result<Anchor> {
    let last = Chunks::load(blocks, anchor)?.starts().pop();
    let first = last.map_or(anchor.first, |(number, _)| number) + chunks::CHUNK;
    Ok(Anchor { first, run, run_start: first, ..*anchor })
}
