//! Undoes a write that only this disk has and cannot read, before it serves and the mirror is made
//! equal to it. A power cut may have torn it, or the disk may have lost it.
//!
//! The block becomes missing at the version that the write replaced, which the mirror or this
//! disk then supplies.
//! That the mirror lacks a write does not alone prove it unacknowledged, as a disk may be set back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{LEASE, REDIAL};
use onecopy_protocol::versions::LEAST_STEP;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{Record, ReportedRole};
use onecopy_wire::{BlockAddr, Version};

use crate::disk::{BARRIERS, Given, RecordId, Torn};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::repair::search::Wanted;
use crate::replication::fence::NodeReports;

/// The reads of the writes that the other disk lacks, and whether each has succeeded.
#[derive(Default)]
pub(crate) struct Unmirrored {
    /// The position of the other member's complete disk, unless this server was alone.
    partner: Option<Version>,
    /// How far that disk had got, if it has left out its last commit.
    partner_left_out: Option<Version>,
    /// That of a commit which reads them back first, and mends them from memory.
    read_back: RecordId,
    /// Only that commit can show that none needs a read.
    may_be_spoiled: bool,
    reads: BTreeMap<Wanted, Option<bool>>,
}

impl Unmirrored {
    /// For a server that is about to lead. `None` if nothing can tell what was never acknowledged.
    pub fn of(cx: &Cx<'_>, entry: &ShardEntry, partner_role: Option<ReportedRole>) -> Option<Self> {
        let (partner, partner_left_out) = match (entry.mirror, partner_role) {
            (Some(_), Some(ReportedRole::Outside { position, left_out })) => {
                (Some(position?), left_out)
            }
            (None, _) if cx.disk.has_barriers() => (None, None),
            _ => return None,
        };
        Some(Self { partner, partner_left_out, may_be_spoiled: true, ..Self::default() })
    }

    /// For a server that goes on alone without a restart, and so has the bytes of the writes under way.
    pub fn in_memory(cx: &mut Cx<'_>, entry: &ShardEntry, under_way: &[Given]) -> Option<Self> {
        // Those up to the floor too, as the other disk may not have sealed them.
        let is_needed = !under_way.is_empty() && Guard::InheritedIsReadBack.holds();
        let read_back = is_needed.then(|| cx.read_back(entry.shard, under_way))?;
        Some(Self { read_back, ..Self::default() })
    }

    pub fn note_spoiled(&mut self) {
        self.may_be_spoiled = true;
    }

    /// Takes the next step, and says whether it was the last. `entry` must have a majority's answer
    /// to this term as its floor: until then, a copy of this server could still acknowledge a write.
    pub fn undo_torn(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        node_reports: &NodeReports,
    ) -> bool {
        if !cx.is_durable(self.read_back) || !self.may_be_spoiled {
            return cx.is_durable(self.read_back);
        }
        let known = entry.floor.max(node_reports.highest_seen());
        // Any other partner that is behind the floor was set back, and the floor may have been too.
        let had_reached =
            self.partner_left_out >= Some(known) && Guard::LeftOutCommitCounts.holds();
        let partner = self.partner.map(|it| if had_reached { it.max(known) } else { it });
        // Past this, a write with no barriers after it was never acknowledged.
        let mirrored = partner.unwrap_or(known.max(entry.loss_accepted_below));
        let Some(unreadable) = self.unreadable(cx, entry, mirrored) else { return false };
        // Only the list of snapshots tells a keep from another write.
        if !unreadable.is_empty() && cx.host.volumes.revision < entry.generation {
            return false;
        }
        let torn = undoable(cx, entry, unreadable, mirrored);
        if torn.is_empty() || mirrored < known && Guard::UndoSparesAcknowledged.holds() {
            return true;
        }
        // A node that has seen one of them must first find out that its old link is dead.
        if cx.now - cx.host.started <= LEASE + REDIAL {
            return false;
        }
        undo(cx, entry, &torn);
        true
    }

    /// Those past `mirrored` that cannot be read, once all have been tried.
    fn unreadable(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        mirrored: Version,
    ) -> Option<Vec<Torn>> {
        let (mut unreadable, mut is_known) = (cx.disk.torn(entry.shard), true);
        // An earlier release acknowledged before it sealed, so only an operator gives its writes up.
        if !cx.disk.has_barriers() && Guard::UndoSparesAcknowledged.holds() {
            unreadable.retain(|write| write.version < entry.loss_accepted_below);
        }
        for write in unwitnessed(cx, entry).into_iter().filter(|it| it.version > mirrored) {
            let wanted = (write.addr, write.version);
            match *self.reads.entry(wanted).or_insert_with(|| try_to_read(cx, entry, wanted)) {
                Some(true) => {}
                Some(false) => unreadable.push(write),
                None => is_known = false,
            }
        }
        is_known.then_some(unreadable)
    }

    pub fn note_read(&mut self, wanted: Wanted, is_readable: bool) {
        self.reads.entry(wanted).and_modify(|it| *it = Some(is_readable));
    }
}

/// The position up to which a server that leads undoes no write.
pub(crate) fn kept(cx: &Cx<'_>, entry: &ShardEntry) -> Version {
    let torn = cx.disk.torn_in_doubt(entry.shard).into_iter().filter(|_| cx.disk.has_barriers());
    let before_each = torn.chain(unwitnessed(cx, entry)).map(|it| it.version.0.saturating_sub(1));
    before_each.map(Version).fold(cx.disk.state(entry.shard).position, Version::min)
}

/// Returns the outcome, if that takes no read.
fn try_to_read(cx: &mut Cx<'_>, entry: &ShardEntry, (addr, version): Wanted) -> Option<bool> {
    let is_replaced = cx.disk.version(entry.shard, addr) != version;
    if is_replaced && cx.disk.replaced(entry.shard, addr, version).is_none() {
        return Some(false);
    }
    let purpose = Purpose::Unmirrored { is_replaced };
    cx.load(Load::of(entry, addr, version, purpose));
    None
}

/// The last term's writes above the floor. A deleted volume or a lost block leaves a gap among them.
/// So did two barriers of release 0.3.0, which then acknowledged with no coordinator in reach.
fn unwitnessed(cx: &Cx<'_>, entry: &ShardEntry) -> Vec<Torn> {
    let spares = Guard::UndoSparesAcknowledged.holds();
    // An earlier release needed no witness or barrier, and the other disk may have been set back.
    if spares && !cx.disk.has_barriers() {
        return Vec::new();
    }
    let floor = if spares { entry.floor } else { Version::ZERO };
    let mut kept: BTreeMap<(Version, BlockAddr), Vec<Version>> = BTreeMap::new();
    for Torn { addr, version, replaced } in cx.disk.uncommitted(entry.shard) {
        if version > floor.max(replaced) && Guard::UnmirroredIsRead.holds() {
            let before = kept.entry((version, addr)).or_default();
            if replaced != Version::ZERO && !before.contains(&replaced) {
                before.push(replaced);
            }
        }
    }
    let expected = (0..=cx.disk.state(entry.shard).position.0).rev().map(Version);
    let last = kept.into_iter().rev().zip(expected);
    let stops_at_barriers = cx.disk.may_keep_barriers() || !Guard::UndoPassesGaps.holds();
    let gap = if stops_at_barriers { BARRIERS } else { LEAST_STEP };
    let is_near = |version: Version, expected: Version| {
        expected.0.checked_sub(version.0).is_some_and(|missing| missing < gap)
    };
    last.take_while(|&(((version, _), _), expected)| is_near(version, expected) || !spares)
        .filter_map(|(((version, addr), before), _)| match before[..] {
            [] => Some(Torn { addr, version, replaced: Version::ZERO }),
            [replaced] => Some(Torn { addr, version, replaced }),
            // Nothing says which of them it replaced.
            _ => None,
        })
        .collect()
}

/// Those of the `torn` writes past `mirrored` that no other write covers, and whose version before
/// a disk has, the last first.
pub(crate) fn undoable(
    cx: &Cx<'_>,
    entry: &ShardEntry,
    mut torn: Vec<Torn>,
    mirrored: Version,
) -> Vec<Torn> {
    let keeps =
        Vec::from_iter(torn.iter().copied().filter(|it| !relatives(cx, it.addr).is_empty()));
    for later in if keeps.is_empty() { Vec::new() } else { unwitnessed(cx, entry) } {
        let follows = |it: &Torn| {
            mirrored < it.version
                && it.version < later.version
                && relatives(cx, it.addr).contains(&later.addr)
        };
        if keeps.iter().any(follows) && torn.iter().all(|it| it.version != later.version) {
            torn.push(later);
        }
    }
    torn.sort_by_key(|it| Reverse(it.version));
    let mut undone_to = BTreeMap::new();
    torn.retain(|it| {
        let left =
            |addr| undone_to.get(addr).copied().unwrap_or(cx.disk.version(entry.shard, *addr));
        let is_followed = relatives(cx, it.addr).iter().any(|addr| left(addr) > it.version);
        let version = undone_to.entry(it.addr).or_insert(cx.disk.version(entry.shard, it.addr));
        let is_undone = it.version > mirrored
            && it.version == *version
            && !is_followed
            && (it.replaced <= mirrored || cx.replaced(entry, (it.addr, it.replaced)).is_some())
            && Guard::TornWriteUndone.holds();
        if is_undone {
            *version = it.replaced;
        }
        is_undone
    });
    torn
}

/// For a block that was kept for a snapshot, its places in the volume and in every snapshot of that.
/// A keep is undone only with their later writes, or the snapshot would read one of those.
fn relatives(cx: &Cx<'_>, kept: BlockAddr) -> Vec<BlockAddr> {
    let volumes = &cx.host.volumes;
    let of = volumes.snapshot(kept.volume()).filter(|_| Guard::UndoFollowsKeep.holds());
    let ids = of.into_iter().flat_map(|(volume, _)| {
        volumes.snapshots_of(volume.id).iter().map(|it| it.id).chain([volume.id])
    });
    ids.map(|id| BlockAddr::new(id, kept.block())).collect()
}

/// Returns the last record id. A crash at any step leaves a retry told "outcome unknown" at worst.
pub(crate) fn undo(cx: &mut Cx<'_>, entry: &ShardEntry, torn: &[Torn]) -> RecordId {
    let (shard, state) = (entry.shard, cx.disk.state(entry.shard).clone());
    let (mut meanwhile, mut after) = (state.receipts.clone(), state.receipts.clone());
    for write in torn {
        meanwhile.forget(write.version);
        after.withdraw(write.version);
    }
    cx.stage(shard, &state.record_with(meanwhile));
    // Each missing version leaves a gap in the versions, which a later start would take for barriers.
    cx.disk.note_undoing(shard, torn);
    for &Torn { addr, version, replaced } in torn {
        tracing::warn!(block = ?addr, ?version, "undoing an unacknowledged write that cannot be read");
        match replaced {
            Version::ZERO => {
                cx.apply(shard, &Record::Copy { addr, version: replaced, content: None })
            }
            _ => cx.apply_missing(shard, addr, replaced),
        };
    }
    cx.stage(shard, &state.record_with(after))
}
