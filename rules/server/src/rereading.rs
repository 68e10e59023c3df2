//! Reads all of a disk on which several blocks have turned out damaged.
//!
//! Such damage seldom ends at the blocks that callers happened to read. Left to the scrub, the rest
//! would have one copy for a week, while the disk counted as sound.

use onecopy_protocol::guard::Guard;

use crate::cursor::Cursor;
use crate::disk::Stored;
use crate::host::Cx;
use crate::pace::Budget;
use crate::purpose::{Load, Purpose};
use crate::shard::Shard;
use crate::shards::Shards;

/// How many failed reads start a pass.
const FAILURES: u32 = 8;
/// How many blocks are read together.
const BATCH: usize = 8;
/// A shard's pass waits while it owes this many, so that it does not outrun the repairs.
const BACKLOG: u64 = 32;

#[derive(Default)]
pub(crate) struct Rereading {
    /// Since the last pass ended.
    failures: u32,
    is_under_way: bool,
    /// Its own, so that it holds up no resync.
    budget: Budget,
}

impl Rereading {
    /// A block that was not known to be damaged could not be read.
    pub fn note_failure(&mut self) {
        self.failures = self.failures.saturating_add(1);
    }

    /// A restart cut a pass short, so it begins again.
    pub fn resume(&mut self) {
        self.failures = FAILURES;
    }

    /// Whether the disk is likely to have damage that nobody has met.
    pub fn is_due(&self) -> bool {
        self.failures >= FAILURES && Guard::DamagedDiskIsReread.holds()
    }
}

impl Shards {
    pub(crate) fn reread(&mut self, cx: &mut Cx<'_>) {
        let rereading = &mut cx.host.device.rereading;
        if !rereading.is_due() {
            return;
        }
        if !std::mem::replace(&mut rereading.is_under_way, true) {
            tracing::warn!("the disk has several damaged blocks; reading all the others");
            cx.disk.set_needs_rereading(true);
            self.all().for_each(|shard| shard.unread = Some(Cursor::default()));
        }
        self.all().for_each(|shard| shard.reread(cx));
        if self.all().all(|shard| shard.unread.is_none()) && !cx.host.device.is_rereading() {
            tracing::info!("every block of the disk has been read");
            cx.disk.set_needs_rereading(false);
            cx.host.device.rereading = Rereading::default();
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
        while let Some(cursor) = self.unread
            && damage.owed - lost < BACKLOG
            && cx.host.device.has_time()
            && cx.host.device.rereading.budget.allows(cx.now, cx.host.settings.resync_blocks_per_s)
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
