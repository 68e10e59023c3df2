//! Stores a repair only once the disk has shown that it holds the bytes.
//!
//! What a repair frees may be a good copy behind a passing error, and a disk may lose any write.

use onecopy_protocol::guard::Guard;
use onecopy_wire::peer::Record;
use onecopy_wire::{BlockAddr, Content, ShardId};

use super::Wanted;
use crate::disk::{Cause, Flaw, Loaded};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};

impl Cx<'_> {
    /// Whether the block is damaged, and a repair takes a repair.
    pub fn needs_repair(&self, shard: ShardId, addr: BlockAddr, is_current: bool) -> bool {
        let is_damaged = is_current && self.disk.condition(shard, addr).flaw.is_some();
        is_damaged || !Guard::MendYieldsToWrite.holds()
    }

    /// Says whether a read back has begun. The block stays damaged until that succeeds.
    pub fn begin_repair(
        &mut self,
        shard: ShardId,
        (addr, version): Wanted,
        content: Option<Content<'_>>,
        is_confirmed: bool,
    ) -> bool {
        let Some(content) = content.filter(|_| Guard::RepairIsReadBack.holds()) else {
            self.store_repair(shard, (addr, version), content, is_confirmed);
            return false;
        };
        if self.host.work.is_swamped() {
            return false;
        }
        let (term, purpose) = (self.disk.state(shard).term, Purpose::ReadBack { is_confirmed });
        let tag = self.note_load(Load { shard, addr, version, term, purpose });
        self.disk.write_and_read_back(shard, addr, content, tag);
        self.keep_specimen(content);
        true
    }

    /// Takes in what was read back.
    pub fn finish_repair(
        &mut self,
        shard: ShardId,
        (addr, version): Wanted,
        loaded: Loaded<'_>,
        (is_current, is_confirmed): (bool, bool),
    ) {
        let condition = self.disk.condition(shard, addr);
        // A dispute may have begun meanwhile.
        let is_wanted = self.needs_repair(shard, addr, is_current)
            && (is_confirmed || !condition.is_disputed());
        if let Loaded::Data(content) = loaded {
            if is_wanted {
                self.store_repair(shard, (addr, version), Some(content), is_confirmed);
            }
            return;
        }
        tracing::warn!(block = ?addr, "the disk cannot read a repair back");
        self.host.counters.failed_reads += 1;
        // Another disk has just supplied it.
        if let Some(flaw) = condition.flaw.filter(|it| it.is_lost && is_wanted && is_current) {
            self.disk.set_flaw(shard, addr, Some(Flaw { is_lost: false, ..flaw }));
        }
    }

    fn store_repair(
        &mut self,
        shard: ShardId,
        (addr, version): Wanted,
        content: Option<Content<'_>>,
        is_confirmed: bool,
    ) {
        let doubt =
            if is_confirmed { "" } else { " from a copy that only its old CRC vouches for" };
        // A missing version is no fault of this disk: it stands for an undone write, or for another's damage.
        if self.disk.condition(shard, addr).flaw.is_some_and(|it| it.cause == Cause::Missing) {
            tracing::info!(block = ?addr, "fetched a missing block{doubt}");
        } else {
            tracing::warn!(block = ?addr, "repaired a damaged block{doubt}");
            self.host.counters.repairs += 1;
        }
        self.host.work.last_repair = self.apply(shard, &Record::Copy { addr, version, content });
    }

    /// Whether a resync's copy would free bytes of its own version, which this disk has or has kept.
    pub fn would_move(&self, shard: ShardId, (addr, version): Wanted) -> bool {
        (self.disk.version(shard, addr) == version
            || self.disk.replaced(shard, addr, version).is_some())
            && Guard::ResyncSparesOwnCopy.holds()
    }
}
