//! One coordinator's witness. It takes notes, and says what to flush and what may be promised.
//!
//! Invariants, within one history:
//!
//! - A position only rises.
//! - What counts as flushed is never past what it knows.
//! - A promise has no position past what is flushed.
//! - A flush of all the positions is the only one under way. The others may end in any order.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::Time;
use onecopy_wire::history::HistoryId;
use onecopy_wire::notes::{Giver, Note, Promise, ShardNote, ShardPromise};

use super::{Arrival, Positions, View};

/// It lasts as long as its process.
#[derive(Default)]
pub struct Witness {
    history: HistoryId,
    /// How often that has changed.
    histories: u64,
    known: Positions,
    /// Those that a note has asked for, and that no flush has begun to write.
    unflushed: Positions,
    flushed: Positions,
    is_whole_due: bool,
    /// How many are under way.
    flushes: usize,
    is_whole_under_way: bool,
    /// Since when some have been unflushed beside an idle disk.
    left_since: Option<Time>,
    has_stopped: bool,
}

/// An answer whose positions may not be on the disk yet. Only the witness turns it into a promise.
pub struct Taken {
    history: HistoryId,
    note: Note,
    shards: Vec<ShardPromise>,
}

/// One group commit.
pub struct Flush {
    /// That of the positions.
    pub history: HistoryId,
    /// What the disk must add to its own.
    pub positions: Positions,
    /// Whether they are all that there are.
    pub is_whole: bool,
    histories: u64,
}

impl Taken {
    /// Whether it witnesses a write.
    pub fn has_write(&self) -> bool {
        self.shards.iter().any(|it| it.taken.position > Some(Default::default()))
    }
}

impl Witness {
    /// From its file. None counts as flushed, as a killed process may have left that unsynced.
    pub fn new(history: HistoryId, known: Positions) -> Self {
        Self { history, known, ..Self::default() }
    }

    /// All that it knows.
    pub fn known(&self) -> (HistoryId, &Positions) {
        (self.history, &self.known)
    }

    /// Its positions in `history`. It drops those of another.
    pub fn enter(&mut self, history: HistoryId) -> &Positions {
        if std::mem::replace(&mut self.history, history) != history {
            (self.histories, self.is_whole_due) = (self.histories + 1, true);
            self.flushed = Positions::NONE;
            if Guard::PositionsOfOwnHistory.holds() {
                (self.known, self.unflushed) = Default::default();
            }
        }
        &self.known
    }

    /// Takes over another's positions.
    pub fn merge(&mut self, history: HistoryId, positions: &Positions) {
        self.enter(history);
        self.known.merge(positions);
    }

    /// It takes no note from now on, so what it knows covers every answer of this process.
    pub fn stop(&mut self) {
        self.has_stopped = true;
    }

    /// Raises its positions by a note, unless that is refused whole.
    pub fn take(&mut self, view: &View<'_>, arrival: &Arrival) -> Option<Taken> {
        let mut leased = view.leased(arrival).peekable();
        leased.peek().filter(|_| !self.has_stopped)?;
        self.enter(view.history);
        let answer = |taken: ShardNote| {
            self.known.raise(taken.shard, taken.position.unwrap_or_default());
            let highest = self.known.of(taken.shard);
            if !self.flushed.covers(&taken) {
                self.unflushed.raise(taken.shard, highest);
            }
            ShardPromise { taken, highest }
        };
        let note = Note { shards: Vec::new(), ..arrival.note };
        Some(Taken { history: view.history, note, shards: leased.map(answer).collect() })
    }

    /// Whether its disk has every position that was taken.
    pub fn has_flushed(&self, taken: &Taken) -> bool {
        taken.shards.iter().all(|it| self.flushed_in(taken.history).covers(&it.taken))
    }

    /// It witnesses only what has been flushed by now.
    pub fn promise(&self, Taken { history, note, mut shards }: Taken, giver: Giver) -> Promise {
        let flushed = self.flushed_in(history);
        for ShardPromise { taken, .. } in &mut shards {
            if !flushed.covers(taken) {
                taken.position = Some(flushed.of(taken.shard));
            }
            assert!(flushed.covers(taken), "an answer promises a position that is not flushed");
        }
        Promise { giver, author: note.author, asked: note.asked, shards }
    }

    /// Ask after each request for a lease. A position that one brings is about to come in a note,
    /// which would wait behind its flush. But that note may be lost.
    pub fn is_flush_overdue(&mut self, now: Time) -> bool {
        self.flushes == 0
            && self.unflushed != Positions::NONE
            && now - *self.left_since.get_or_insert(now) >= HEARTBEAT
            && Guard::LostNoteIsFlushed.holds()
    }

    /// Has the next flush write all that it knows.
    pub fn flush_all_next(&mut self) {
        self.is_whole_due = true;
    }

    /// Whether it has news for a flush that need not wait for those under way.
    pub fn may_flush_beside(&self, has_room: impl FnOnce(&Positions) -> bool) -> bool {
        !self.is_whole_under_way
            && !self.is_whole_due
            && self.has_news()
            && has_room(&self.unflushed)
    }

    /// What has risen since the last flush began, or all if the file has no room to add that.
    /// `None` if the disk lacks nothing, or if this flush has to wait for those under way. Another
    /// thread may have taken notes since [`Self::may_flush_beside`].
    pub fn begin_flush(&mut self, has_room: impl FnOnce(&Positions) -> bool) -> Option<Flush> {
        let has_news = self.has_news();
        let is_whole = self.is_whole_due || has_news && !has_room(&self.unflushed);
        if self.flushes > 0 && (is_whole || self.is_whole_under_way) {
            return None;
        }
        let risen = std::mem::take(&mut self.unflushed);
        self.is_whole_due = false;
        (self.is_whole_under_way, self.left_since) = (is_whole, None);
        self.flushes += usize::from(is_whole || has_news);
        let positions = if is_whole { self.known.clone() } else { risen };
        let Self { history, histories, .. } = *self;
        (is_whole || has_news).then_some(Flush { history, positions, is_whole, histories })
    }

    /// The flush is durable.
    pub fn finish_flush(&mut self, flush: Flush) {
        self.flushes = self.flushes.checked_sub(1).expect("a flush ends once");
        self.is_whole_under_way = false;
        for (shard, position) in
            flush.positions.iter().filter(|_| flush.histories == self.histories)
        {
            assert!(position <= self.known.of(shard), "a position has gone back");
            self.flushed.raise(shard, position);
        }
    }

    fn has_news(&self) -> bool {
        self.unflushed.iter().any(|(shard, position)| position > self.flushed.of(shard))
    }

    fn flushed_in(&self, history: HistoryId) -> &Positions {
        if self.history == history { &self.flushed } else { const { &Positions::NONE } }
    }
}
