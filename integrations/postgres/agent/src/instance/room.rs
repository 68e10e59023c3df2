//! Makes room while the servers' disks are full, when nothing can be written.
//!
//! An agent whose write was refused leaves a note. The next start then discards all that PostgreSQL's
//! first checkpoint would remove, before it writes anything.
//!
//! A table can be dropped only after a recovery, which writes the pages that the volume lacks. The
//! room for that is a reserve of old WAL, which costs no write. Only a start with
//! `default_transaction_read_only` gives it up, or the load that filled the disks would take it too.

use std::fs::{self, File};
use std::path::Path;

use anyhow::{Error, Result};
use onecopy_client::{BLOCK_SIZE, EngineVolume, Failure};
use onecopy_postgres_channel::Retention;
use onecopy_wire::version::ClusterVersion;

use super::blocks::Blocks;
use super::head::Head;
use super::layout::{SLOTS, children};
use super::skeleton::Skeleton;
use super::{slot, wal};

const NOTE: &str = "onecopy_disks_full";
const WAY_ON: &str = "no room; if a slot keeps WAL, delete its directory in pg_replslot or set \
                      max_slot_wal_keep_size, and start again. To drop a table, start with \
                      `-c default_transaction_read_only=on`";
/// For the writes that were under way, their WAL, and the statements that free space.
const SLACK: u64 = 64 << 20;
/// Earlier versions may go back to a release that takes a discarded file of the skeleton for damage.
const FIRST_TO_DISCARD_MOVED: ClusterVersion = ClusterVersion(8);

/// Leaves the note if that is what the error is about, and then adds the way on.
pub fn note_if_full(error: Error) -> Error {
    if !is_about_full_disks(&error) {
        return error;
    }
    match File::create(NOTE) {
        Ok(_) => error.context(WAY_ON),
        Err(cause) => error.context(format!("cannot make {NOTE}: {cause}")),
    }
}

fn is_about_full_disks(error: &Error) -> bool {
    use onecopy_client::Error::{Failed, NoRoomToKeep};
    let mut causes = error.chain().filter_map(|it| it.downcast_ref());
    causes.any(|it| matches!(it, Failed { cause: Failure::DiskFull, .. } | NoRoomToKeep { .. }))
}

pub fn is_lacking() -> bool {
    Path::new(NOTE).exists()
}

/// Call it once a start has stored all that it has to.
pub fn forget_lack() {
    let _ = fs::remove_file(NOTE);
}

/// How many chunks of old WAL are held back. They leave the WAL half of what a full volume keeps for it.
pub fn reserve(volume: &EngineVolume, keeps: Retention) -> usize {
    let wanted =
        if keeps.is_read_only { 0 } else { keeps.buffers.min(keeps.most_recycled) + SLACK };
    (wanted.min(volume.blocks() / 32 * BLOCK_SIZE as u64) / wal::CHUNK_BYTES) as usize
}

/// Call it once the working directory has been made, with the slots that are to stay.
pub fn make(
    blocks: &mut Blocks,
    head: &Head,
    skeleton: &mut Skeleton,
    keeps: Retention,
    version: ClusterVersion,
) -> Result<()> {
    let mut wanted = head.redo().saturating_sub(keeps.least);
    for path in children(SLOTS)? {
        let Ok(bytes) = fs::read(format!("{path}/state")) else { continue };
        if let Some(slot) = slot::State::decode(&bytes).filter(|it| it.restart > 0) {
            wanted = wanted.min(slot.restart.max(head.redo().saturating_sub(keeps.most_for_slots)));
        }
    }
    if keeps.summarizes {
        wanted = wanted.min(skeleton.paths().filter_map(summary_end).max().unwrap_or(0));
    }
    crate::log("the servers' disks were full, so WAL that nothing keeps is discarded");
    let reserve = reserve(&blocks.volume, keeps);
    wal::discard_before(blocks, head, skeleton, keeps.archives, wanted, reserve)?;
    // PostgreSQL takes each file for whole, and its summarizer would start from the oldest.
    let (segments, needed) =
        (head.wal.segments, wal::first_needed(head, skeleton, keeps.archives, wanted));
    let old = skeleton.segments().filter(|it| segments.start(it) < needed).map(String::from);
    let mut old = Vec::from_iter(old);
    if version < FIRST_TO_DISCARD_MOVED {
        old.retain(|path| skeleton.moved_segments().all(|it| it != path));
    }
    skeleton.discard_segments(blocks, &old)?;
    if keeps.is_read_only {
        // Recovery writes those pages anew, perhaps before a sweep has freed their old places.
        blocks.space.discard_beyond(&skeleton.lengths())?;
    }
    blocks.space.discard_garbage()
}

/// Its name has a timeline and two LSNs.
fn summary_end(path: &str) -> Option<u64> {
    let name = path.strip_prefix("pg_wal/summaries/")?.strip_suffix(".summary")?;
    u64::from_str_radix(name.get(24..)?, 16).ok()
}
