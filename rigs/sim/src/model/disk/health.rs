//! Evidence on the disk as a whole.

use onecopy_server_rules::disk::{DiskHealth, DiskRepair, OwnFailures, SUSPECT_AFTER};
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId};

use super::SimDisk;
use crate::model::image::Cell;
use crate::stamp::Stamp;

impl DiskHealth for SimDisk {
    fn write_on_trial(&mut self, shard: ShardId, addr: BlockAddr, it: Content<'_>, tag: u64) {
        if Stamp::of(it.bytes.0).is_some() || !self.tried_as_suspect.contains(&addr) {
            return self.write_and_read_back(shard, addr, it, tag);
        }
        let made_up = Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() };
        self.write_spare((shard, addr), made_up, it, tag);
    }

    fn keep_spare(&mut self) {
        self.kept_spares.push(self.spare.take().expect("a good result is handled"));
    }

    fn has_spare(&self, addr: BlockAddr, checksum: Checksum) -> bool {
        self.kept_spares.contains(&(addr, checksum))
    }

    fn free_spare(&mut self, addr: BlockAddr, checksum: Checksum) {
        self.kept_spares.retain(|&it| it != (addr, checksum));
    }

    fn probe(&mut self, tag: u64) {
        let cell = Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() };
        self.reads.insert((self.lane, tag), (BlockAddr::default(), cell));
        self.new_reads.push((self.lane, tag));
    }

    fn note_failed_read(&mut self) -> bool {
        self.durable.failed_reads += 1;
        self.durable.failed_reads == SUSPECT_AFTER
    }

    fn take_own_failures(&mut self) -> OwnFailures {
        OwnFailures { blocks: 0, bookkeeping: std::mem::take(&mut self.read_meter.failed_checks) }
    }

    fn is_suspect(&self) -> bool {
        self.durable.failed_reads >= SUSPECT_AFTER
    }
}
