//! Remembers which shards the store held in format 1.
//!
//! A write of that time which such a shard lacks never reached it, so its one copy is all that there
//! ever was. A disk that has replaced another cannot say that. Without the file, a shard counts only
//! if it still has unconfirmed blocks.

use std::collections::BTreeSet;
use std::path::Path;
use std::{fs, io};

use onecopy_cluster::{DataDir, replace_file};
use onecopy_server_rules::disk::{Disk, ShardState};
use onecopy_store::{Store, Tiers};
use onecopy_wire::ShardId;
use onecopy_wire::map::ClusterMap;

use crate::{ServerError, record};

const NAME: &str = "blocks.converted";

/// `None` stands for all that the store holds, from before its conversion until it first serves.
type Stored = Option<BTreeSet<u32>>;

/// A crash may come between the conversion and [`shards`].
pub fn note_before_opening(dir: &DataDir) -> Result<(), ServerError> {
    let is_noted = dir.path().join(NAME).try_exists()?;
    if is_noted || dir.identity().starts.is_empty() {
        match Store::is_in_format_1(dir.path())? {
            Some(true) => write(dir, &None)?,
            // The next store is an empty one.
            None if is_noted => write(dir, &Some(BTreeSet::new()))?,
            Some(false) | None => {}
        }
    }
    Ok(())
}

/// Call it before the store takes any record.
pub fn shards(dir: &DataDir, store: &Tiers, map: &ClusterMap) -> io::Result<BTreeSet<ShardId>> {
    let stored = read(dir.path());
    let was_held = |&shard: &ShardId| match &stored {
        None => *store.state(shard) != ShardState::default(),
        // An earlier release converted stores, and kept no list.
        Some(shards) => shards.contains(&shard.0) || store.damage(shard).unconfirmed > 0,
    };
    let shards = BTreeSet::from_iter(map.shards.iter().map(|it| it.shard).filter(was_held));
    let list = Some(shards.iter().map(|shard| shard.0).collect());
    if list != stored
        && let Err(cause) = write(dir, &list)
    {
        // With no list, the next start would count the shards that come meanwhile.
        if stored.is_none() {
            return Err(cause);
        }
        tracing::warn!("cannot write {NAME}: {cause}");
    }
    Ok(shards)
}

fn read(dir: &Path) -> Stored {
    let stored = fs::read(dir.join(NAME)).ok().and_then(|bytes| record::parse(&bytes));
    stored.unwrap_or(Some(BTreeSet::new()))
}

fn write(dir: &DataDir, stored: &Stored) -> io::Result<()> {
    dir.with_reserve(|| replace_file(&dir.path().join(NAME), &record::encode(stored)))
}
