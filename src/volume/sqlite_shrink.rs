//! Refuses a shrink that would cut off what an SQLite database needs to end its last transaction.

use std::time::Duration;

use anyhow::{Result, ensure};
use onecopy_cluster::ClusterFile;
use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::map::Volume;

/// The first block has this, the layout's version, and the lengths of the database and its journal.
const MAGIC: &[u8] = b"onecopy sqlite\n";
/// The layout while 0.6.0 has its last commit only at the volume's far end.
const COMMIT_AT_THE_END: u8 = 3;
/// A shrink goes on without a shard. The extension then reports whatever it has cut off.
const LOOK_TIMEOUT: Duration = Duration::from_secs(2);

/// Call it before a volume shrinks to so many `blocks`.
pub fn check(file: &ClusterFile, volume: &Volume, blocks: u64) -> Result<()> {
    let first = crate::block::open_again(file, volume)?.with_timeout(LOOK_TIMEOUT).scan(0).ok();
    let body = first.as_ref().and_then(|it| it.strip_prefix(MAGIC));
    let Some(Ok((layout, [_, journal_length]))) = body.map(postcard::from_bytes::<(u8, [u64; 2])>)
    else {
        return Ok(());
    };
    ensure!(
        layout != COMMIT_AT_THE_END,
        "the end of {} has the last commit of an SQLite extension of 0.6.0; stop that writer, read \
         the database once with a credential that may write, and repeat this",
        volume.name
    );
    ensure!(
        last_journal_block(journal_length).is_none_or(|it| !(blocks..volume.blocks).contains(&it)),
        "the end of {} has the journal of an unfinished SQLite transaction; let that end, read the \
         database once with a credential that may write, and repeat this",
        volume.name
    );
    Ok(())
}

/// After the volume's first stripe, the database and the journal take stripes in turn.
fn last_journal_block(length: u64) -> Option<u64> {
    let index = length.checked_sub(1)? / BLOCK_SIZE as u64;
    Some((index / STRIPE_BLOCKS + 1) * 2 * STRIPE_BLOCKS + index % STRIPE_BLOCKS)
}
