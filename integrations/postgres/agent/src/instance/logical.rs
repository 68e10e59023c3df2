//! Logical replication ignores timelines, so it must stop when the volume has gone back.

use std::fs;

use anyhow::{Context, Result};
use onecopy_os::durable;

use super::layout::{SLOTS, children, unless_missing};
use super::slot::{self, State};

/// It has a magic number and a count, and then the OID and the file's number of each shared catalog.
const CATALOGS: &str = "global/pg_filenode.map";
const PG_SUBSCRIPTION: u32 = 6100;

pub fn is_in_use() -> Result<bool> {
    Ok(!logical_slots()?.is_empty() || may_have_subscriptions()?)
}

/// It cannot wait for the end of recovery, as a standby serves its slots before that.
pub fn invalidate_slots() -> Result<()> {
    for (path, mut bytes) in logical_slots()? {
        if slot::invalidate(&mut bytes) {
            durable::replace(path.as_ref(), &bytes, 0o640).context(path.clone())?;
            crate::log(format_args!(
                "the logical slot of {path} is invalid, as its consumer may be past the point that the \
                 volume went back to; drop it, and give the consumer a new slot and a new copy of the data"
            ));
        }
    }
    Ok(())
}

/// The path and the contents of each one's file.
fn logical_slots() -> Result<Vec<(String, Vec<u8>)>> {
    let mut found = Vec::new();
    for slot in children(SLOTS)? {
        let path = format!("{slot}/state");
        let bytes = unless_missing(fs::read(&path)).context(slot)?;
        let is_logical = |it: &Vec<u8>| State::decode(it).is_some_and(|it| it.is_logical);
        found.extend(bytes.filter(is_logical).map(|it| (path, it)));
    }
    Ok(found)
}

/// Rows that were deleted count too, as for the start that turns them off.
fn may_have_subscriptions() -> Result<bool> {
    let bytes = fs::read(CATALOGS).context(CATALOGS)?;
    let words = Vec::from_iter(bytes.as_chunks().0.iter().copied().map(u32::from_ne_bytes));
    let line = words.as_chunks().0.iter().skip(1).find(|[oid, _]| *oid == PG_SUBSCRIPTION);
    let [_, number] = line.with_context(|| format!("{CATALOGS} is damaged"))?;
    let path = format!("global/{number}");
    Ok(unless_missing(fs::metadata(&path)).context(path)?.is_some_and(|it| it.len() > 0))
}
