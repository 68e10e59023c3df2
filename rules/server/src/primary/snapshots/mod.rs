//! A shard's part of its volumes' snapshots. All that it stores of them is ordinary writes.
//!
//! - A [cut](cuts) is a marker's version. The snapshot has the writes before it.
//! - A block's first write after the newest cut follows a [keep](keeps) of its old bytes.
//! - A [read](reads) takes the first keep from its snapshot on, or else the volume's block.
//! - A deleted snapshot is [folded](folds) into the next older one.
//! - A [clone](clones) is flattened in the same steps.
//!
//! Its state is [`Snapshots`], and none of that outlasts the term. Nothing here is ever cached.

mod clones;
mod cuts;
mod folds;
mod keeps;
mod reads;

use std::collections::BTreeSet;

use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Fingerprint, WriteId};
use onecopy_wire::session::{Failure, Reply};
use onecopy_wire::snapshot::Snapshot;
use onecopy_wire::{BlockAddr, Content, NodeId, Version, VolumeId};
use rustc_hash::FxHashMap;

pub(crate) use self::cuts::Group;
use self::cuts::{Hold, Member};
use self::folds::Walk;
use crate::admission::{Cover, OwnPlaces};
use crate::disk::Intact;
use crate::inheritance::Whereabouts;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::primary::Primary;
use crate::repair::search::{Bytes, LoadFailure, Wanted};
use crate::sessions::Caller;

/// The writer in the receipts of a primary's own writes. It never retries one.
const PRIMARY: NodeId = NodeId(0);

#[derive(Default)]
pub(super) struct Snapshots {
    holds: Vec<Hold>,
    /// The snapshots that have been cut here, and whose markers have yet to be ordered.
    owed: Vec<Member>,
    /// The latest keep of each of the volumes' blocks, until it has committed.
    keeps: FxHashMap<BlockAddr, Version>,
    /// Of the primary's own writes that have a block, until they commit.
    places: FxHashMap<Version, OwnPlaces>,
    loads: FxHashMap<Wanted, Waiting>,
    /// The old bytes of which the log has said that a write waits for them.
    unreadable: BTreeSet<Wanted>,
    /// By the id of a deleted snapshot, or of a clone's base.
    walks: FxHashMap<VolumeId, Walk>,
}

/// What a load is for.
#[derive(Default)]
struct Waiting {
    /// Each with its snapshot's cut.
    readers: Vec<(Caller, Version)>,
    /// The blocks whose writes wait for these old bytes. Clones may inherit the same.
    keeps: BTreeSet<BlockAddr>,
    /// The clones' blocks that are to get a copy of them.
    flattens: BTreeSet<BlockAddr>,
    is_for_fold: bool,
    /// For a write that no credit covers, so that no more is read than there is room to write.
    places: Option<OwnPlaces>,
}

/// What a version of a block holds.
#[derive(Clone, Copy)]
enum Stored<'a> {
    Bytes(Content<'a>),
    Zeros,
    Lost,
}

impl<'a> Stored<'a> {
    fn of(content: Option<Content<'a>>) -> Self {
        content.map_or(Self::Zeros, Self::Bytes)
    }
}

impl Snapshots {
    pub fn readers(&self) -> impl Iterator<Item = Caller> {
        self.loads.values().flat_map(|it| &it.readers).map(|&(caller, _)| caller)
    }

    pub fn is_settled(&self) -> bool {
        self.holds.is_empty() && self.loads.is_empty()
    }

    #[inline]
    pub fn note_commit(&mut self, version: Version) {
        if !self.places.is_empty() {
            self.places.remove(&version);
        }
    }
}

impl Primary {
    pub fn on_snapshot_load(&mut self, cx: &mut Cx<'_>, load: Load, bytes: Bytes<'_>) {
        let Load { addr, version, .. } = load;
        let Some(waiting) = self.snapshots.loads.remove(&(addr, version)) else { return };
        drop(waiting.places);
        let found = match bytes {
            Err(_) if !self.log.is_current(cx, addr, version) => Err(LoadFailure::NoAnswer),
            bytes => bytes.map(Stored::of),
        };
        for (caller, cut) in waiting.readers {
            reads::answer(cx, caller, cut, found);
        }
        for written in waiting.keeps {
            self.on_old_bytes(cx, written, (addr, version), found);
        }
        let Ok(content) = bytes else { return };
        for heir in waiting.flattens {
            self.on_flatten_load(cx, heir, Stored::of(content));
        }
        if waiting.is_for_fold {
            self.on_fold_load(cx, addr, Stored::of(content));
        }
    }

    /// Whether every holder has refused the block, or has been given up.
    pub(super) fn is_listed_as_lost(&self, cx: &Cx<'_>, addr: BlockAddr) -> bool {
        cx.disk.condition(self.shard, addr).flaw.is_some_and(|it| it.is_lost)
    }

    /// Reads the block's published version, unless that is under way.
    fn load_for_snapshot(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) -> &mut Waiting {
        let (shard, term, version) =
            (self.shard, self.log.term(), cx.disk.version(self.shard, addr));
        self.snapshots.loads.entry((addr, version)).or_insert_with(|| {
            cx.load(Load { shard, addr, version, term, purpose: Purpose::Snapshot });
            Waiting::default()
        })
    }

    /// The same for a write at `place` that no credit covers, whose room is held meanwhile.
    fn load_for_own(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, place: BlockAddr) -> &mut Waiting {
        let waiting = self.load_for_snapshot(cx, addr);
        waiting.places = Some(cx.host.admission.places_for_own(place.volume(), Cover::Uncredited));
        waiting
    }

    /// What a block holds at its last or its published version, or else where to read that.
    fn in_memory(
        &self,
        cx: &Cx<'_>,
        addr: BlockAddr,
        version: Version,
    ) -> Result<Stored<'_>, BlockAddr> {
        if let Some(ordered) = self.in_log(version) {
            return Ok(ordered);
        }
        match cx.view(self.shard).find(addr) {
            Whereabouts::At(place) => Err(place),
            Whereabouts::Zeros => Ok(Stored::Zeros),
            Whereabouts::Unknown => Ok(Stored::Lost),
        }
    }

    /// What an uncommitted version holds.
    fn in_log(&self, version: Version) -> Option<Stored<'_>> {
        Some(match self.log.uncommitted(version)?.record() {
            Record::Write { content, .. } => Stored::of(content),
            _ => Stored::Lost,
        })
    }

    /// The version of a snapshot's marker, committed or not.
    fn cut_of(&self, cx: &Cx<'_>, snapshot: VolumeId) -> Option<Version> {
        let cut = self.log.last_version(cx, Snapshot::marker(snapshot, self.shard));
        (cut != Version::ZERO).then_some(cut)
    }

    /// Where the first of `snapshots` that has kept the block has it.
    fn first_kept(&self, cx: &Cx<'_>, snapshots: &[Snapshot], block: u64) -> Option<BlockAddr> {
        let published = cx.disk.first_kept(self.shard, snapshots, block);
        let is_keep = |addr: &BlockAddr| {
            addr.block() == block
                && snapshots.binary_search_by_key(&addr.volume(), |it| it.id).is_ok()
        };
        self.log.being_written().filter(is_keep).chain(published).min()
    }

    /// Asks for room, and copies the bytes, which may lie in the log. They count against `volume`.
    fn own_write(
        &self,
        cx: &mut Cx<'_>,
        (addr, it): (BlockAddr, Stored<'_>),
        (volume, cover): (VolumeId, Cover),
    ) -> Result<Own, Refused> {
        self.check_room(cx, addr, matches!(it, Stored::Bytes(_)))?;
        let block = match it {
            Stored::Bytes(_) if !cx.host.admission.may_keep_own(volume, cover) => {
                return Err(Refused::ForNow);
            }
            Stored::Bytes(content) => {
                let block = cx.disk.take_in(content).ok_or(Refused::ForNow)?;
                Some((block, cx.host.admission.places_for_own(volume, cover)))
            }
            Stored::Zeros | Stored::Lost => None,
        };
        Ok(Own { addr, block, is_lost: matches!(it, Stored::Lost) })
    }

    /// Whether a fold or a flatten may read a block, to write it at `place`.
    fn check_room_to_copy(&self, cx: &Cx<'_>, place: BlockAddr) -> Result<(), Refused> {
        self.check_room(cx, place, true)?;
        let has_room = cx.host.admission.may_keep_own(place.volume(), Cover::Uncredited);
        has_room.then_some(()).ok_or(Refused::ForNow)
    }

    fn check_room(&self, cx: &Cx<'_>, addr: BlockAddr, has_bytes: bool) -> Result<(), Refused> {
        if let Some(failure) = self.log.refusal(cx, addr, has_bytes) {
            return Err(Refused::ForGood(failure));
        }
        let has_room = !self.log.is_full() && (!has_bytes || self.log.has_room_for_block(cx));
        (has_room && self.takes_writes(cx)).then_some(()).ok_or(Refused::ForNow)
    }

    fn order_own(&mut self, cx: &mut Cx<'_>, Own { addr, block, is_lost }: Own) -> Version {
        let (number, fingerprint) = (self.log.end().0, Fingerprint::default());
        let id = WriteId { node: PRIMARY, number, confirmed_below: number, fingerprint };
        let (block, places) = block.unzip();
        let version = self.append(cx, addr, id, block, is_lost);
        self.snapshots.places.extend(places.map(|it| (version, it)));
        version
    }

    fn write_own(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        it: Stored<'_>,
    ) -> Result<(), Refused> {
        let write = self.own_write(cx, (addr, it), (addr.volume(), Cover::Uncredited));
        write.map(|it| _ = self.order_own(cx, it))
    }
}

/// A write of the primary's own, for which there is room.
struct Own {
    addr: BlockAddr,
    block: Option<(Intact, OwnPlaces)>,
    is_lost: bool,
}

/// Why such a write is not ordered.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Refused {
    ForNow,
    ForGood(Failure),
}

impl Refused {
    fn reply(self) -> Reply<'static> {
        match self {
            Self::ForNow => Reply::Busy,
            Self::ForGood(failure) => Reply::Failed(failure),
        }
    }
}
