//! The groups of WAL that are on their way. They count in the order that they were cut.

use std::collections::VecDeque;

use onecopy_postgres_channel::{SLOTS, Watermark};
use parking_lot::{Condvar, Mutex};

use super::TAILS;

/// Groups take the spare blocks in turn, and the last that counts must keep its own.
const MOST: usize = (TAILS.end - TAILS.start - 1) as usize;

struct Group {
    end: u64,
    /// The log's full blocks, up to its end.
    blocks: u64,
    unanswered: usize,
}

#[derive(Default)]
struct State {
    counted: u64,
    stored_blocks: u64,
    in_flight: VecDeque<Group>,
}

/// The shipper adds them, and whichever lane gets their answers counts them.
#[derive(Default)]
pub struct Groups {
    state: Mutex<State>,
    room: Condvar,
}

impl Groups {
    /// Lower tags are those of pages.
    pub const FIRST_TAG: u64 = SLOTS as u64;

    pub(super) fn await_room(&self) {
        self.room.wait_while(&mut self.state.lock(), |it| it.in_flight.len() >= MOST);
    }

    /// The log's blocks before this one are durable.
    pub(super) fn stored_blocks(&self) -> u64 {
        self.state.lock().stored_blocks
    }

    /// Gives the tag for its writes.
    pub(super) fn add(&self, end: u64, blocks: u64, writes: usize, stored: &Watermark) -> u64 {
        self.change(stored, |state| {
            state.in_flight.push_back(Group { end, blocks, unanswered: writes });
            Self::FIRST_TAG + state.counted + state.in_flight.len() as u64 - 1
        })
    }

    /// One write with this tag is durable.
    pub fn complete(&self, tag: u64, stored: &Watermark) {
        self.change(stored, |state| {
            state.in_flight[(tag - Self::FIRST_TAG - state.counted) as usize].unanswered -= 1;
        });
    }

    fn change<T>(&self, stored: &Watermark, change: impl FnOnce(&mut State) -> T) -> T {
        let (mut state, mut end) = (self.state.lock(), None);
        let outcome = change(&mut state);
        while let Some(group) = state.in_flight.pop_front_if(|it| it.unanswered == 0) {
            (state.counted, end) = (state.counted + 1, end.max(Some(group.end)));
            state.stored_blocks = group.blocks;
        }
        drop(state);
        if let Some(end) = end {
            stored.raise(end);
            self.room.notify_one();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use onecopy_postgres_channel::Channel;

    use super::*;

    #[test]
    fn a_group_counts_only_whole_and_after_all_earlier_ones() {
        let (groups, channel) = (Groups::default(), Channel::create(0).unwrap());
        let stored = &channel.wal().stored;
        let [first, second, _] =
            [(10, 2), (20, 1), (30, 1)].map(|it| groups.add(it.0, it.0, it.1, stored));
        let after = [second, first, first].map(|tag| {
            groups.complete(tag, stored);
            assert_eq!(groups.stored_blocks(), stored.get());
            stored.get()
        });
        assert_eq!(after, [0, 0, 20]);
    }
}
