//! Remembers which shards the store held in format 1, and with which partners.
//!
//! A write of that time which the partner never got has only one copy, and only its CRC vouches for
//! that. It is served on this note's word, so a store whose CRCs repeat gets no note. Without one,
//! every lone copy waits for `onecopy recover`.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fs, io};

use onecopy_cluster::{DataDir, replace_file};
use onecopy_os::durable;
use onecopy_server_rules::disk::{DiskBlocks, ShardState};
use onecopy_store::{DISK_DIR, Store, Tiers};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::{ServerId, ShardId};

use crate::{ServerError, record};

/// Release 0.5.0's notes, under other names, were written whatever the CRCs.
const NAME: &str = "blocks.pairs";

/// An empty file, which even a full disk takes, stands for all that the store holds. A crash may come
/// between the conversion and [`shards`].
pub fn note_before_opening(dir: &DataDir) -> Result<(), ServerError> {
    let path = dir.path().join(NAME);
    if !path.try_exists()? && !dir.identity().starts.is_empty() {
        return Ok(());
    }
    match Store::is_in_format_1(dir.path())? {
        Some(true) if do_crcs_repeat(dir.path())? => {
            tracing::warn!(
                "this store's CRCs do not tell its pages apart, so any block that 0.2.0 stored \
                 on only one disk will need `onecopy recover`"
            );
            remove(&path)?;
        }
        Some(true) => write(dir, &[])?,
        // The next store is an empty one.
        None => remove(&path)?,
        Some(false) => {}
    }
    Ok(())
}

fn do_crcs_repeat(dir: &Path) -> Result<bool, ServerError> {
    Ok(Store::do_crcs_repeat(dir)? || Store::do_crcs_repeat(&dir.join(DISK_DIR))?)
}

/// Call it before the store takes any record.
pub fn shards(
    dir: &DataDir,
    store: &Tiers,
    map: &ClusterMap,
    me: ServerId,
) -> io::Result<BTreeMap<ShardId, Option<ServerId>>> {
    let pairs: BTreeMap<u32, Option<u32>> = match fs::read(dir.path().join(NAME)) {
        Ok(bytes) if bytes.is_empty() => {
            // Format 1 had no former holders, so a shard that has one has moved since.
            let partner = |it: &ShardEntry| {
                (it.home.contains(&me) && it.former.is_empty()).then(|| it.partner_of(me).0)
            };
            let held =
                map.shards.iter().filter(|it| *store.state(it.shard) != ShardState::default());
            let pairs = held.map(|it| (it.shard.0, partner(it))).collect();
            write(dir, &record::encode(&pairs))?;
            pairs
        }
        read => read.ok().and_then(|it| record::parse(&it)).unwrap_or_default(),
    };
    Ok(pairs.into_iter().map(|(shard, partner)| (ShardId(shard), partner.map(ServerId))).collect())
}

/// No start waits for room for it. An empty file must not outlast this one, as other shards may come.
fn write(dir: &DataDir, bytes: &[u8]) -> io::Result<()> {
    let path = dir.path().join(NAME);
    dir.with_reserve(|| replace_file(&path, bytes)).or_else(|cause| {
        tracing::warn!("cannot write {NAME}, so some blocks may need `onecopy recover`: {cause}");
        remove(&path)
    })
}

pub(super) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(()),
        removed => removed.and_then(|()| durable::sync_parent(path)),
    }
}
