//! Undoes a write that a power cut tore, before its disk leads and the mirror is made equal to it.
//!
//! The block becomes a hole at the version that the write replaced, which the mirror or this
//! disk then supplies.
//! That the mirror lacks a write does not alone prove it unacknowledged, as a disk may be set back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;

use crate::disk::{Ticket, Torn};
use crate::fence::Witnesses;
use crate::host::Cx;

/// The torn writes that nobody can have been told of, the last first. `mirrored` is the position of
/// the complete disk of the other in-sync member.
pub(crate) fn unacknowledged(
    cx: &Cx<'_>,
    entry: &ShardEntry,
    mirrored: Version,
    witnesses: &Witnesses,
) -> Vec<Torn> {
    let known = entry.floor.max(witnesses.highest_seen());
    let is_whole = mirrored >= known || !Guard::UndoSparesAcknowledged.holds();
    let mut torn = cx.disk.torn(entry.shard);
    torn.sort_by_key(|it| Reverse(it.version));
    let mut undone_to = BTreeMap::new();
    torn.retain(|it| {
        let version = undone_to.entry(it.addr).or_insert(cx.disk.version(entry.shard, it.addr));
        let is_undone = is_whole
            && it.version > mirrored
            && it.version == *version
            && (it.replaced <= mirrored || cx.replaced(entry, (it.addr, it.replaced)).is_some())
            && Guard::TornWriteUndone.holds();
        if is_undone {
            *version = it.replaced;
        }
        is_undone
    });
    torn
}

/// Returns the last ticket. A crash at any step leaves a retry told "outcome unknown" at worst.
pub(crate) fn undo(cx: &mut Cx<'_>, entry: &ShardEntry, torn: &[Torn]) -> Ticket {
    let (shard, state) = (entry.shard, cx.disk.state(entry.shard).clone());
    let (mut meanwhile, mut after) = (state.receipts.clone(), state.receipts.clone());
    for write in torn {
        meanwhile.forget(write.version);
        after.withdraw(write.version);
    }
    cx.stage(shard, &state.mark_with(meanwhile));
    for &Torn { addr, version, replaced } in torn {
        tracing::warn!(block = ?addr, ?version, "undoing an unacknowledged write that a crash tore");
        match replaced {
            Version::ZERO => {
                cx.apply(shard, &Record::Copy { addr, version: replaced, content: None })
            }
            _ => cx.apply_hole(shard, addr, replaced),
        };
    }
    cx.stage(shard, &state.mark_with(after))
}
