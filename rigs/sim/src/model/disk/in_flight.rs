//! The commits at the device, which end in any order.
//!
//! One that overtakes another counts as flushed only with that. After a crash it is of no use, as a
//! start stops at the first that is missing.

use std::time::Duration;

use onecopy_server_rules::disk::RecordId;
use onecopy_wire::BlockAddr;

use super::SimDisk;

pub struct InFlight {
    last: RecordId,
    /// Its head shows only what was flushed when it began.
    seals: RecordId,
    records: usize,
    takes: Duration,
    has_ended: bool,
}

impl SimDisk {
    /// How many records no commit has taken yet.
    pub fn unsent(&self) -> usize {
        self.unsynced() - self.in_flight.iter().map(|it| it.records).sum::<usize>()
    }

    /// Sends so many of those to the device. Returns the last one's id.
    pub fn begin_commit(&mut self, records: usize, takes: Duration) -> RecordId {
        let (seals, last) = (
            self.record_id_after(0),
            self.record_id_after(self.unsynced() - self.unsent() + records),
        );
        self.in_flight.push_back(InFlight { last, seals, records, takes, has_ended: false });
        last
    }

    /// Tells which blocks that has changed, unless it has overtaken another.
    pub fn end_commit(&mut self, last: RecordId) -> Option<Vec<BlockAddr>> {
        let at = self.in_flight.iter().position(|it| it.last == last).expect("it is in flight");
        self.in_flight[at].has_ended = true;
        let (mut changed, mut landings) = (Vec::new(), Vec::new());
        while let Some(commit) = self.in_flight.pop_front_if(|it| it.has_ended) {
            self.commits.add(commit.records as u32, commit.takes);
            self.seal(commit.seals);
            changed.extend(self.flush(commit.last));
            landings.append(&mut self.landings);
        }
        self.landings = landings;
        (at == 0).then_some(changed)
    }

    /// Whether a commit is on the medium, and an earlier one is not.
    pub fn has_hole(&self) -> bool {
        self.in_flight.iter().any(|it| it.has_ended)
    }
}
