//! Reads all of a disk once: when it becomes suspect, when it is cleared, and if it may be a backup.
//!
//! Damage seldom ends at the blocks that callers happened to read, and left to the scrub the rest
//! would have one copy for a week. A backup that was copied while its server ran lists blocks that
//! it lacks, and a resync compares only those lists. No pass makes a suspect disk sound.
//!
//! A pass keeps its place. After an orderly stop it reads only the rest. A crash cannot be told from
//! such a backup, so after one it goes once round from there.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::REGIONS;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{BlockAddr, ShardId};

use crate::disk::{Disk, RESUMED_PASS, RereadPlace, Stored};
use crate::health::DiskState;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::lane::siblings::Siblings;
use crate::pacer::{Capped, Checkpoint};
use crate::repair::cursor::Cursor;

/// A shard's pass waits while this many are damaged, so that it does not outrun the repairs.
const BACKLOG: u64 = 32;

/// The passes are numbered, so that the lanes begin and end each together.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RereadingProgress {
    /// The last pass that the lane has begun, and the last in which it has read all its blocks.
    begun: u32,
    read: u32,
}

#[derive(Default)]
pub(crate) struct Rereading {
    /// The last pass that this lane has asked for.
    wanted: u32,
    /// The last pass that it began leaves out what an earlier process has read.
    is_partial: bool,
    /// At the last tick.
    was_suspect: bool,
    progress: RereadingProgress,
    /// The last pass that all lanes have finished.
    ended: u32,
    walks: BTreeMap<ShardId, Walk>,
}

/// One shard's part of a pass.
#[derive(Default)]
struct Walk {
    place: RereadPlace,
    from: BlockAddr,
    checkpoint: Checkpoint<RereadPlace>,
}

impl Rereading {
    /// A restart cut a pass short, or the store was not closed.
    pub fn resume(&mut self) {
        self.wanted = RESUMED_PASS;
    }

    fn want_another(&mut self) {
        self.wanted = self.progress.begun.max(RESUMED_PASS) + 1;
    }

    /// Whether a pass is under way, or about to be.
    pub fn is_due(&self, disk: &dyn Disk) -> bool {
        self.wanted.max(self.progress.begun) > self.ended || self.was_suspect && !disk.is_suspect()
    }

    pub fn progress(&self) -> RereadingProgress {
        self.progress
    }

    fn is_under_way(&self) -> bool {
        self.progress.begun > self.ended
    }

    /// Begins a pass if this lane wants one or another has begun it, and says whether it has.
    fn begin(&mut self, is_suspect: bool, siblings: &Siblings) -> bool {
        if std::mem::replace(&mut self.was_suspect, is_suspect) && !is_suspect {
            self.want_another();
        }
        let latest = progress_of(siblings).map(|it| it.begun).fold(self.wanted, u32::max);
        std::mem::replace(&mut self.progress.begun, latest) < latest
    }

    /// Whether every lane has read its blocks. Until then each keeps the store's note.
    fn has_ended(&self, siblings: &Siblings) -> bool {
        progress_of(siblings).chain([self.progress]).all(|it| it.read >= self.progress.begun)
    }
}

fn progress_of(siblings: &Siblings) -> impl Iterator<Item = RereadingProgress> {
    let reports = siblings.last().filter(|_| Guard::LanesRereadTogether.holds());
    reports.map(|report| report.map(|it| it.rereading).unwrap_or_default())
}

impl Cx<'_> {
    /// Whether the disk may well have damage that nobody has met.
    pub fn may_hide_damage(&self) -> bool {
        self.disk.is_suspect() || self.host.rereading.is_due(self.disk)
    }

    /// Or damage that a power cut would bring back, as a repair counts before it is durable.
    pub fn may_need_other_copies(&self) -> bool {
        self.may_hide_damage() || !self.host.work.has_sealed_its_repairs()
    }

    /// A block that was not known to be damaged could not be read.
    pub fn note_failed_read(&mut self) {
        if self.disk.note_failed_read() {
            tracing::warn!(
                "the disk is suspect, as several reads have failed; see `onecopy status`"
            );
            if Guard::DamagedDiskIsReread.holds() {
                self.want_rereading();
            }
        }
    }

    /// The disk is all that is left of a shard. One pass in this process is enough.
    pub fn doubt_disk(&mut self) {
        let Rereading { progress, is_partial, .. } = self.host.rereading;
        if (progress.begun == 0 || is_partial) && Guard::OldDiskIsReread.holds() {
            self.want_rereading();
        }
    }

    pub fn want_rereading(&mut self) {
        self.host.rereading.want_another();
        self.disk.outdate_passes_before(self.host.rereading.wanted);
        self.disk.set_needs_rereading(true);
    }

    /// Begins or ends a pass over the lane's shards, and notes its place. Call it at each tick.
    pub fn tend_rereading(&mut self, shards: impl Iterator<Item = ShardId> + Clone) {
        // Every lane takes part in a pass, and one speaks for all.
        let is_first = self.host.lane.0 == 0;
        if self.host.rereading.begin(self.disk.is_suspect(), &self.host.siblings) {
            if is_first {
                tracing::warn!(
                    "reading every block, as the disk has shown damage or its last stop is not known to be orderly"
                );
            }
            self.begin_walks(shards.clone());
        } else if !self.host.rereading.is_under_way() {
            return;
        }
        let unfinished = shards.filter(|&shard| self.note_place(shard)).count();
        let is_reading = self.host.work.is_loading(|it| it.purpose == Purpose::Reread);
        let rereading = &mut self.host.rereading;
        if unfinished == 0 && !is_reading {
            rereading.progress.read = rereading.progress.begun;
        }
        if rereading.has_ended(&self.host.siblings) {
            if is_first {
                tracing::info!("every block of the disk has been read");
            }
            (rereading.ended, rereading.walks) = (rereading.progress.begun, BTreeMap::new());
            self.disk.outdate_passes_before(rereading.ended + 1);
            self.disk.set_needs_rereading(false);
        }
    }

    fn begin_walks(&mut self, shards: impl Iterator<Item = ShardId>) {
        let (rereading, disk) = (&mut self.host.rereading, &mut *self.disk);
        let pass = rereading.progress.begun;
        let walk = |shard| {
            let kept = disk.reread_place(shard);
            let counts = kept.pass == pass || !Guard::NewPassReadsAll.holds();
            let regions_read = if counts { kept.regions_read } else { 0 };
            (shard, Walk { place: RereadPlace { pass, regions_read, ..kept }, ..Walk::default() })
        };
        rereading.walks = shards.map(walk).collect();
        rereading.is_partial = rereading.walks.values().any(|it| it.place.regions_read > 0);
        disk.outdate_passes_before(pass);
        disk.set_needs_rereading(true);
    }

    /// Says whether the shard has blocks left to read.
    fn note_place(&mut self, shard: ShardId) -> bool {
        let Some(walk) = self.host.rereading.walks.get_mut(&shard) else { return false };
        if let Some(passed) = walk.checkpoint.advance(self.now, &self.host.pacer, walk.place) {
            self.disk.set_reread_place(shard, passed);
        }
        walk.place.regions_read < REGIONS
    }

    pub fn regions_to_reread(&self, shard: ShardId) -> usize {
        self.host.rereading.walks.get(&shard).map_or(0, |it| REGIONS - it.place.regions_read)
    }

    /// A turn of up to `room` reads. Says whether it wants another at once.
    pub fn reread(
        &mut self,
        &ShardEntry { shard, term, .. }: &ShardEntry,
        mut room: usize,
    ) -> bool {
        let damage = self.disk.damage(shard);
        // Lost blocks are no work under way, unless the disk would only go on to fail the rest.
        let lost = if self.disk_state() == DiskState::Failing { 0 } else { damage.lost };
        let Some(mut walk) = self.host.rereading.walks.remove(&shard) else { return false };
        while room > 0 && walk.place.regions_read < REGIONS && damage.damaged - lost < BACKLOG {
            let mut cursor = Cursor { region: walk.place.region, from: walk.from };
            let mut page = cursor.take_in_region(self, shard, room);
            walk.place.regions_read += cursor.region - walk.place.region;
            (walk.place.region, walk.from) = (cursor.region % REGIONS, cursor.from);
            room -= page.len();
            page.retain(|block| !block.discarded);
            self.host.pacer.spend(Capped::Rereading, page.len() as f64);
            for Stored { addr, version, .. } in page {
                self.load(Load { shard, addr, version, term, purpose: Purpose::Reread });
            }
        }
        self.host.rereading.walks.insert(shard, walk);
        room == 0
    }
}
