//! What a store keeps so that it can be paired with another tier.

use onecopy_server_rules::disk::{RecordId, Torn};
use onecopy_wire::{ShardId, Version};

use super::Store;
use crate::format::{Entry, Stamp, StampKind};
use crate::shared::State;

impl Store {
    pub(crate) fn stamp(&self, kind: StampKind) -> Stamp {
        self.shared.with(|state| state.facts.stamps.get(&kind).copied().unwrap_or_default())
    }

    pub(crate) fn set_stamp(&mut self, kind: StampKind, stamp: Stamp) -> RecordId {
        let commit = self.change(|state, lane| {
            state.facts.stamps.insert(kind, stamp);
            state.add_entry(lane, &Entry::Stamp(kind, stamp))
        });
        self.next_record_id(commit)
    }

    /// Has every head read back from now on. Call it before the first poll.
    pub(crate) fn read_heads_back(&mut self) {
        self.shared.with(|state| state.journal.read_back.read_heads());
    }

    /// Whether a start would find all that is durable, as far as reading it back can show.
    pub(crate) fn is_read_back(&self) -> bool {
        self.shared.with(|state| state.journal.read_back.is_whole())
    }

    /// The last commit that has ended, and whether another is at the device.
    pub(crate) fn commits(&self) -> (u64, bool) {
        self.shared.with(|state| (state.journal.durable_commit(), state.journal.is_committing()))
    }

    pub(crate) fn torn(&self) -> &[(ShardId, Torn)] {
        &self.catalog.torn
    }

    pub(crate) fn left_out(&self, shard: ShardId, position: Version) -> Option<Version> {
        self.shared.with(|state| state.facts.left_out.after(shard, position))
    }

    /// Whether it has lost entries since [`Self::clear_salvaged`].
    pub(crate) fn is_salvaged(&self) -> bool {
        self.shared.with(|state| state.facts.is_salvaged)
    }

    pub(crate) fn clear_salvaged(&mut self) {
        if self.shared.with(|state| std::mem::take(&mut state.facts.is_salvaged)) {
            self.add_entry(&Entry::Salvaged(false));
        }
    }

    pub(crate) fn set_complete(&mut self, shard: ShardId, is_complete: bool) {
        let state = self.catalog.states.get_mut(&shard).expect("it has a state");
        state.complete = is_complete;
        let entry = Entry::of_state(shard, state, None);
        self.stage_entry(&entry);
    }

    /// Blocks to make all that is staged durable, and says whether it is.
    pub(crate) fn flush(&mut self) -> bool {
        self.shared.with(State::close_group);
        self.finish_writing();
        self.durable == self.staged
    }
}
