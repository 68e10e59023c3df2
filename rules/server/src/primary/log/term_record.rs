//! A new primary stores its term before it answers anything.
//!
//! Its reads show the shard without the old primary's unanswered writes. If the coordinators are
//! then lost, only that record tells a restore not to go on from the old primary's longer disk.

use onecopy_protocol::guard::Guard;

use super::Log;
use crate::disk::{RecordId, ShardState};
use crate::lane::host::Cx;

/// The term's first record on the primary's own disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum TermRecord {
    Due,
    Staged(RecordId),
    Durable,
}

impl TermRecord {
    pub fn note_staged(&mut self, record_id: RecordId) {
        if *self == Self::Due {
            *self = Self::Staged(record_id);
        }
    }
}

impl Log {
    /// For a primary whose opening record must wait for the fence. The position stays, so that a disk which
    /// turns out to lack a write does not pass the floor.
    pub(super) fn store_term(&mut self, cx: &mut Cx<'_>) {
        if self.term_record == TermRecord::Due {
            let mut state = ShardState { term: self.term, ..cx.disk.state(self.shard).clone() };
            // That would add this only as the first record of its term.
            state.receipts.gaps.add(self.inherited, self.start);
            let record = state.record_with(state.receipts.clone());
            self.term_record.note_staged(cx.stage(self.shard, &record));
        }
    }

    pub fn has_stored_term(&self) -> bool {
        self.term_record == TermRecord::Durable || !Guard::TermStoredFirst.holds()
    }

    /// More of its disk's records are durable.
    pub fn on_durable(&mut self, cx: &mut Cx<'_>) {
        cx.host.review_due |= self.is_reading_inheritance();
        if matches!(self.term_record, TermRecord::Staged(record_id) if cx.is_durable(record_id)) {
            self.term_record = TermRecord::Durable;
            cx.resume(self.shard);
        }
    }
}
