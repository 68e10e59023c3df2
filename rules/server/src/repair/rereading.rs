//! Reads all of a disk on which several blocks have turned out damaged, or that may be a backup.
//!
//! Such damage seldom ends at the blocks that callers happened to read. Left to the scrub, the rest
//! would have one copy for a week, while the disk counted as sound. A backup that was copied
//! while its server ran lists blocks that it lacks, and a resync compares only those lists.

use onecopy_protocol::guard::Guard;

use crate::disk::{Loaded, Stored};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::lane::shards::Shards;
use crate::lane::siblings::{LaneReport, RereadingProgress, Siblings};
use crate::repair::cursor::Cursor;
use crate::replication::copy_window::Budget;
use crate::shard::Shard;

/// How many failed reads start a pass.
const FAILURES: u32 = 8;
/// How many blocks are read together.
const BATCH: usize = 8;
/// A shard's pass waits while this many are damaged, so that it does not outrun the repairs.
const BACKLOG: u64 = 32;

#[derive(Default)]
pub(crate) struct Rereading {
    /// Since the last pass ended.
    failures: u32,
    /// The pass has met wrong bytes, so rot may still be spreading behind it.
    needs_repeat: bool,
    /// The last pass that this lane has begun, that it has finished, and that all lanes have.
    begun: u32,
    read: u32,
    ended: u32,
    /// Its own, so that it holds up no resync.
    budget: Budget,
}

impl Rereading {
    /// A block that was not known to be damaged could not be read.
    ///
    /// Errors repeat no pass: they may be passing ones, of which each pass would meet more.
    pub fn note_failure(&mut self, loaded: Loaded<'_>) {
        match self.is_under_way() {
            true => self.needs_repeat |= matches!(loaded, Loaded::Damaged),
            false => self.failures = self.failures.saturating_add(1),
        }
    }

    /// A restart cut a pass short, or the store was not closed.
    pub fn resume(&mut self) {
        self.failures = FAILURES;
    }

    /// Whether the disk is likely to have damage that nobody has met.
    pub fn is_due(&self) -> bool {
        (self.failures >= FAILURES || self.needs_repeat || self.is_under_way())
            && Guard::DamagedDiskIsReread.holds()
    }

    pub fn progress(&self) -> RereadingProgress {
        RereadingProgress { failures: self.failures, begun: self.begun, read: self.read }
    }

    fn is_under_way(&self) -> bool {
        self.begun > self.ended
    }

    /// Whether another lane has begun the next pass, or all of them together have failures enough.
    fn should_begin(&self, siblings: &Siblings) -> bool {
        let others = || siblings.last().flatten().filter(|_| Guard::LanesRereadTogether.holds());
        let idle = others().filter(|it| it.rereading.begun == self.begun);
        let failures =
            idle.map(|it| it.rereading.failures).fold(self.failures, u32::saturating_add);
        let is_behind = others().any(|it| it.rereading.begun > self.begun);
        (failures >= FAILURES || self.needs_repeat || is_behind)
            && Guard::DamagedDiskIsReread.holds()
    }

    /// Whether every lane has read its blocks. Until then each keeps the store's note.
    fn has_ended(&self, siblings: &Siblings) -> bool {
        let has_read =
            |it: Option<&LaneReport>| it.is_some_and(|it| it.rereading.read >= self.begun);
        self.read == self.begun
            && (siblings.last().all(has_read) || !Guard::LanesRereadTogether.holds())
    }
}

impl Cx<'_> {
    /// The disk is all that is left of a shard. One pass in this process is enough.
    pub fn doubt_disk(&mut self) {
        let rereading = &mut self.host.device.rereading;
        if rereading.begun == 0 && !rereading.is_due() && Guard::OldDiskIsReread.holds() {
            rereading.resume();
            self.disk.set_needs_rereading(true);
        }
    }
}

impl Shards {
    pub(crate) fn reread(&mut self, cx: &mut Cx<'_>) {
        // Every lane takes part in a pass, and one speaks for all.
        let is_first = cx.host.lane.0 == 0;
        let rereading = &mut cx.host.device.rereading;
        if !rereading.is_under_way() {
            if !rereading.should_begin(&cx.host.siblings) {
                return;
            }
            if is_first {
                tracing::warn!("some blocks are damaged or in doubt; reading all the others too");
            }
            rereading.begun += 1;
            (rereading.failures, rereading.needs_repeat) = (0, false);
            cx.disk.set_needs_rereading(true);
            self.all().for_each(|shard| shard.unread = Some(Cursor::default()));
        }
        self.all().for_each(|shard| shard.reread(cx));
        let has_read = self.all().all(|it| it.unread.is_none()) && !cx.host.device.is_rereading();
        let rereading = &mut cx.host.device.rereading;
        if has_read {
            rereading.read = rereading.begun;
        }
        if rereading.has_ended(&cx.host.siblings) {
            if is_first {
                tracing::info!("every block of the disk has been read");
            }
            rereading.ended = rereading.begun;
            cx.disk.set_needs_rereading(rereading.is_due());
            rereading.budget = Budget::default();
        }
    }
}

impl Shard {
    /// Takes as many steps as the disk, the repairs and the budget allow.
    pub fn reread(&mut self, cx: &mut Cx<'_>) {
        let (shard, term) = (self.entry.shard, self.entry.term);
        let damage = cx.disk.damage(shard);
        // Lost blocks are no work under way, unless the disk would only go on to fail the rest.
        let lost = if cx.host.device.failed_reads.fails_now { 0 } else { damage.lost };
        let reading = cx.host.siblings.fresh().filter(|it| it.rereading.read < it.rereading.begun);
        let rate = cx.host.settings.resync_blocks_per_s.div_ceil(1 + reading.count() as u32);
        while let Some(cursor) = self.unread
            && damage.damaged - lost < BACKLOG
            && cx.host.device.has_time()
            && cx.host.device.rereading.budget.allows(cx.now, rate)
        {
            let blocks;
            (blocks, self.unread) = cursor.take(cx, shard, BATCH);
            cx.host.device.rereading.budget.spend(blocks.len().max(1) as f64);
            for Stored { addr, version, .. } in blocks {
                cx.load(shard, Load { addr, version, term, purpose: Purpose::Reread });
            }
        }
    }
}
