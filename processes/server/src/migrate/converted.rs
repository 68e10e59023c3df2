//! Remembers which shards the store held in format 1, and with which partners.
//!
//! A write of that time which such a shard lacks never reached it, so its one copy is all that there
//! ever was. A disk that has replaced another cannot say that. Without the file, a shard counts only
//! if it still has unconfirmed blocks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::{fs, io};

use onecopy_cluster::{DataDir, replace_file};
use onecopy_os::durable;
use onecopy_server_rules::disk::{DiskBlocks, DiskRepair, ShardState};
use onecopy_store::{Store, Tiers};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ServerId, ShardId};

use crate::{ServerError, record};

const NAME: &str = "blocks.converted";
const PARTNERS: &str = "blocks.partners";

/// An empty file, which even a full disk takes, stands for all that the store holds. A crash may come
/// between the conversion and [`shards`].
pub fn note_before_opening(dir: &DataDir) -> Result<(), ServerError> {
    let path = dir.path().join(NAME);
    let is_noted = path.try_exists()?;
    if is_noted || dir.identity().starts.is_empty() {
        match Store::is_in_format_1(dir.path())? {
            Some(true) => write(dir, NAME, &[])?,
            // The next store is an empty one.
            None if is_noted => remove(&path)?,
            Some(false) | None => {}
        }
    }
    Ok(())
}

/// Call it before the store takes any record.
pub fn shards(
    dir: &DataDir,
    store: &Tiers,
    map: &ClusterMap,
    me: ServerId,
) -> io::Result<BTreeMap<ShardId, Option<ServerId>>> {
    let bytes = fs::read(dir.path().join(NAME)).ok();
    let is_all = bytes.as_ref().is_some_and(Vec::is_empty);
    let listed: BTreeSet<u32> = bytes.and_then(|it| record::parse(&it)).unwrap_or_default();
    let was_held = |&shard: &ShardId| {
        listed.contains(&shard.0)
            || is_all && *store.state(shard) != ShardState::default()
            // An earlier release converted stores, and kept no list.
            || store.damage(shard).unconfirmed > 0
    };
    let shards = BTreeSet::from_iter(map.shards.iter().map(|it| it.shard).filter(was_held));
    let list = BTreeSet::from_iter(shards.iter().map(|shard| shard.0));
    if is_all {
        // Format 1 had no former holders, so a shard that has one has moved since.
        let own = map.shards.iter().filter(|it| it.home.contains(&me) && it.former.is_empty());
        let partners = BTreeMap::from_iter(own.map(|it| (it.shard.0, it.partner_of(me).0)));
        write(dir, PARTNERS, &record::encode(&partners))?;
    }
    if is_all || list != listed {
        write(dir, NAME, &record::encode(&list))?;
    }
    let bytes = fs::read(dir.path().join(PARTNERS)).ok();
    let partners: BTreeMap<u32, u32> = bytes.and_then(|it| record::parse(&it)).unwrap_or_default();
    Ok(shards.into_iter().map(|it| (it, partners.get(&it.0).copied().map(ServerId))).collect())
}

/// No start waits for room for it. An empty file must not outlast this one, as other shards may come.
fn write(dir: &DataDir, name: &str, bytes: &[u8]) -> io::Result<()> {
    let path = dir.path().join(name);
    dir.with_reserve(|| replace_file(&path, bytes)).or_else(|cause| {
        tracing::warn!("cannot write {name}, so some blocks may need `onecopy recover`: {cause}");
        if path.try_exists()? { remove(&path) } else { Ok(()) }
    })
}

fn remove(path: &Path) -> io::Result<()> {
    fs::remove_file(path).and_then(|()| durable::sync_parent(path))
}
