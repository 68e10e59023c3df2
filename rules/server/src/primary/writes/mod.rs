//! Nodes' writes: which is ordered next, which must wait or be dropped, and who is told of a commit.
//!
//! - A write is ordered once, however often it is sent.
//! - One that may be late is ordered only after its sender has said that it still wants it.
//! - A node's writes of a block are ordered as it sent them.
//!
//! Its state is [`Writes`]. It uses the log and the directory only through their interfaces.

mod arrivals;
mod challenges;
mod floors;
mod ordering;
mod predecessors;
mod retries;
mod room;
mod settles;
mod turns;
mod writers;

use onecopy_wire::{BlockAddr, LogicalTime, Time, Version};

use self::arrivals::Arrivals;
use self::challenges::HeldWrites;
use self::retries::Ages;
use self::settles::Settles;
use self::turns::Turns;
use self::writers::{Writer, Writers};
use crate::admission::Cover;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

#[derive(Default)]
pub(super) struct Writes {
    arrivals: Arrivals,
    held: HeldWrites,
    turns: Turns,
    settles: Settles,
    ages: Ages,
    /// The last floor that all nodes were told.
    told_floor: Version,
    writers: Writers,
}

impl Writes {
    pub fn new(old_receipts: Version, inherited: Version, now: Time) -> Self {
        Self { ages: Ages::new(old_receipts, inherited, now), ..Self::default() }
    }

    pub fn old_receipts(&self) -> Version {
        self.ages.old
    }

    pub fn note_opening(&mut self, time: LogicalTime) {
        self.arrivals.note_opening(time);
    }

    /// Whether a write of the block has arrived, and has no version yet.
    pub fn holds(&self, addr: BlockAddr) -> bool {
        self.held.has(addr)
    }

    /// That of the keep for the first such write.
    pub fn cover_of_held(&self, addr: BlockAddr) -> Option<Cover> {
        self.held.cover_of_first(addr)
    }

    /// Those that wait for a block's turn.
    pub fn in_line(&self) -> impl Iterator<Item = Caller> {
        self.turns.callers()
    }

    /// All that wait for an answer.
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        let ordered =
            self.writers.iter().flat_map(|it| [&it.caller].into_iter().chain(&it.conflicts));
        self.in_line()
            .chain(self.held.callers())
            .chain(self.settles.callers())
            .chain(ordered.copied())
    }

    pub fn is_settled(&self) -> bool {
        self.turns.is_empty() && self.callers().next().is_none()
    }
}

impl Primary {
    pub(super) fn tick_writes(&mut self, cx: &mut Cx<'_>) {
        let is_pending = |it: &Writer| self.log.uncommitted(it.version).is_some();
        assert!(self.writes.writers.iter().all(is_pending), "a commit answers its writer");
        self.expire_challenges(cx);
        self.expire_turns(cx);
        self.note_ended_writes(cx);
        self.age_receipts(cx);
        self.writes.writers.free_slack();
        self.writes.held.free_slack();
    }
}
