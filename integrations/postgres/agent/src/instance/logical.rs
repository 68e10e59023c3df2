//! Tells from a data directory's files whether a new timeline would stop logical replication.

use std::fs;

use anyhow::{Context, Result};

use super::layout::{SLOTS, children, unless_missing};
use super::slot::State;

/// It has a magic number and a count, and then the OID and the file's number of each shared catalog.
const CATALOGS: &str = "global/pg_filenode.map";
const PG_SUBSCRIPTION: u32 = 6100;

pub fn is_in_use() -> Result<bool> {
    for slot in children(SLOTS)? {
        let bytes = unless_missing(fs::read(format!("{slot}/state"))).context(slot)?;
        if bytes.and_then(|it| State::decode(&it)).is_some_and(|it| it.is_logical) {
            return Ok(true);
        }
    }
    may_have_subscriptions()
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
