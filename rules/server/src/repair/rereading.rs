//! Reads all of a disk once: when it becomes suspect, when it is cleared, and if it may be a backup.
//!
//! Damage seldom ends at the blocks that callers happened to read, and left to the scrub the rest
//! would have one copy for a week. A backup that was copied while its server ran lists blocks that
//! it lacks, and a resync compares only those lists. No pass makes a suspect disk sound.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::ShardId;
use onecopy_wire::map::ShardEntry;

use crate::disk::{Disk, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::lane::siblings::Siblings;
use crate::repair::cursor::Cursor;
use crate::replication::copy_window::Budget;

/// How many blocks are read together.
const BATCH: usize = 8;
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
    is_wanted: bool,
    /// At the last tick.
    was_suspect: bool,
    progress: RereadingProgress,
    /// The last pass that all lanes have finished.
    ended: u32,
    unread: BTreeMap<ShardId, Cursor>,
    /// Its own, so that it holds up no resync.
    budget: Budget,
}

impl Rereading {
    /// A restart cut a pass short, or the store was not closed.
    pub fn resume(&mut self) {
        self.is_wanted = true;
    }

    /// Whether a pass is under way, or about to be.
    pub fn is_due(&self, disk: &dyn Disk) -> bool {
        self.is_wanted || self.is_under_way() || self.was_suspect && !disk.is_suspect()
    }

    pub fn progress(&self) -> RereadingProgress {
        self.progress
    }

    fn is_under_way(&self) -> bool {
        self.progress.begun > self.ended
    }

    /// Begins a pass if this lane wants one or another has begun it, and says whether it has.
    fn begin(&mut self, is_suspect: bool, siblings: &Siblings) -> bool {
        let is_cleared = std::mem::replace(&mut self.was_suspect, is_suspect) && !is_suspect;
        let is_wanted = std::mem::take(&mut self.is_wanted) || is_cleared;
        let own = self.progress.begun + u32::from(is_wanted);
        let latest = progress_of(siblings).map(|it| it.begun).fold(own, u32::max);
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
        if self.host.rereading.progress.begun == 0 && Guard::OldDiskIsReread.holds() {
            self.want_rereading();
        }
    }

    fn want_rereading(&mut self) {
        self.host.rereading.is_wanted = true;
        self.disk.set_needs_rereading(true);
    }

    /// Begins, goes on with or ends a pass over the lane's shards.
    pub fn reread<'a>(&mut self, entries: impl Iterator<Item = &'a ShardEntry> + Clone) {
        // Every lane takes part in a pass, and one speaks for all.
        let is_first = self.host.lane.0 == 0;
        let rereading = &mut self.host.rereading;
        if rereading.begin(self.disk.is_suspect(), &self.host.siblings) {
            if is_first {
                tracing::warn!("some blocks are damaged or in doubt; reading all the others too");
            }
            rereading.unread = entries.clone().map(|it| (it.shard, Cursor::default())).collect();
            self.disk.set_needs_rereading(true);
        } else if !rereading.is_under_way() {
            return;
        }
        let unfinished = entries.filter(|entry| self.reread_shard(entry)).count();
        let is_reading = self.host.work.is_loading(|it| it.purpose == Purpose::Reread);
        let rereading = &mut self.host.rereading;
        if unfinished == 0 && !is_reading {
            rereading.progress.read = rereading.progress.begun;
        }
        if rereading.has_ended(&self.host.siblings) {
            if is_first {
                tracing::info!("every block of the disk has been read");
            }
            (rereading.ended, rereading.budget) = (rereading.progress.begun, Budget::default());
            self.disk.set_needs_rereading(false);
        }
    }

    /// Takes as many steps as the disk, the repairs and the budget allow. Says whether any are left.
    pub fn reread_shard(&mut self, &ShardEntry { shard, term, .. }: &ShardEntry) -> bool {
        let damage = self.disk.damage(shard);
        // Lost blocks are no work under way, unless the disk would only go on to fail the rest.
        let lost = if self.host.health.disk().reads().fails_now() { 0 } else { damage.lost };
        let reading =
            self.host.siblings.fresh().filter(|it| it.rereading.read < it.rereading.begun);
        let rate = self.host.settings.resync_blocks_per_s.div_ceil(1 + reading.count() as u32);
        let mut unread = self.host.rereading.unread.remove(&shard);
        while let Some(cursor) = unread
            && damage.damaged - lost < BACKLOG
            && self.host.work.has_time()
            && self.host.rereading.budget.allows(self.now, rate)
        {
            let blocks;
            (blocks, unread) = cursor.take(self, shard, BATCH);
            self.host.rereading.budget.spend(blocks.len().max(1) as f64);
            for Stored { addr, version, .. } in blocks {
                self.load(shard, Load { addr, version, term, purpose: Purpose::Reread });
            }
        }
        self.host.rereading.unread.extend(unread.map(|cursor| (shard, cursor)));
        unread.is_some()
    }
}
