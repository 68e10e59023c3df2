//! Ties a block store to its directory.
//!
//! Mirrors are compared by their versions, and another cluster, or a copy of this one, gives the same
//! versions to other bytes. So its store would be served, and copied over the good mirror.

use onecopy_cluster::DataDir;
use onecopy_os::random;
use onecopy_store::{Label, Store};
use onecopy_wire::{ClusterId, ServerId, checksum};

use crate::{ServerError, bookmark};

/// A store that is restored without the rest of its directory may be this many starts old.
const STARTS_KEPT: usize = 32;
/// The top 16 bits of a start's number, which earlier releases chose at random too.
const SEALS_FIRST: u64 = 0x5ea1;

/// Whether the store was last opened by a release that acknowledges no write before its seal.
pub fn seals_first(label: Label) -> bool {
    label.start >> 48 == SEALS_FIRST
}

fn new_start() -> u64 {
    SEALS_FIRST << 48 | random::number() >> 16
}

/// Refuses a store that was not last opened in `dir`, and returns the label to open it with.
pub fn renew(dir: &DataDir, cluster: ClusterId, id: ServerId) -> Result<Label, ServerError> {
    let owner = checksum([cluster.0, id.0.into()].map(u64::to_le_bytes).as_flattened()).0;
    let found = Store::label_in(dir.path())?;
    if found.is_some_and(|label| label != Label::default() && label.owner != owner) {
        return Err(ServerError::ForeignStore(dir.path().into()));
    }
    let (found, mut known) = (found.map(|label| label.start.cast_signed()), dir.identity().starts);
    known.extend(bookmark::start_in(dir.path()).filter(|_| known.is_empty()));
    if found.is_some_and(|start| !known.is_empty() && !known.contains(&start)) {
        return Err(ServerError::StoreOfCopy(dir.path().into()));
    }
    // A crash may leave the store with either label.
    dir.amend(|identity| {
        let starts = &mut identity.starts;
        starts.retain(|&start| Some(start) != found);
        starts.extend(found.into_iter().chain([new_start().cast_signed()]));
        starts.drain(..starts.len().saturating_sub(STARTS_KEPT));
    })?;
    let start = dir.identity().starts.pop().or(found).unwrap_or_default();
    Ok(Label { owner, start: start.cast_unsigned() })
}
