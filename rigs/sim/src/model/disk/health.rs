//! Evidence on the disk as a whole.

use onecopy_server_rules::disk::{DiskHealth, OwnFailures, SUSPECT_AFTER};
use onecopy_wire::BlockAddr;

use super::SimDisk;
use crate::model::image::Cell;
use crate::stamp::Stamp;

impl DiskHealth for SimDisk {
    fn probe(&mut self, tag: u64) {
        let cell = Cell { stamp: Some(Stamp::DIRTY), ..Cell::default() };
        self.reads.insert((self.lane, tag), (BlockAddr::default(), cell));
        self.new_reads.push((self.lane, tag));
    }

    fn note_failed_read(&mut self) -> bool {
        self.durable.failed_reads += 1;
        self.durable.failed_reads == SUSPECT_AFTER
    }

    fn blame_salvage(&mut self) -> bool {
        false
    }

    fn take_own_failures(&mut self) -> OwnFailures {
        OwnFailures { blocks: 0, bookkeeping: std::mem::take(&mut self.read_meter.failed_checks) }
    }

    fn is_suspect(&self) -> bool {
        self.durable.failed_reads >= SUSPECT_AFTER
    }
}
