//! Holds each commit, and each change to the volume, until the stamp has changed since the WAL that it rests on.
//!
//! So a copy of the data directory that lacks that WAL is refused, however recent it is. The page's
//! own position in the WAL would not do, as a hint bit records a commit without moving it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_postgres_channel::{Channel, Slot};

/// How far the WAL was on disk before the volume's stamp was drawn.
#[derive(Clone, Default)]
pub struct StampedWal(Arc<AtomicU64>);

impl StampedWal {
    pub fn get(&self) -> u64 {
        self.0.load(SeqCst)
    }

    pub fn set(&self, position: u64) {
        self.0.store(position, SeqCst);
    }
}

pub enum Held {
    /// The relay's job in the slot with this index.
    Job {
        index: usize,
        block: u64,
    },
    /// A request that frees pages.
    ForKeeper(Slot<'static>),
    Commit(Slot<'static>),
}

pub struct Gate {
    channel: &'static Channel,
    stamped: StampedWal,
    /// The stamper has been asked to get this far.
    asked: u64,
    /// In order, each with the position that it waits for. Each has a slot, which bounds them.
    held: VecDeque<(u64, Held)>,
}

impl Gate {
    pub fn new(channel: &'static Channel, stamped: StampedWal) -> Self {
        Self { channel, stamped, asked: 0, held: VecDeque::new() }
    }

    /// Gives a change back if it may go on now.
    pub fn admit_change(&mut self, change: Held) -> Option<Held> {
        let position = self.channel.wal_end();
        if self.held.is_empty() && position <= self.stamped.get() {
            return Some(change);
        }
        self.held.push_back((position, change));
        None
    }

    /// The same for a read or a claim, which must not pass a write of its block.
    pub fn admit_read(&mut self, index: usize, block: u64) -> Option<Held> {
        let is_same =
            |it: &(_, Held)| matches!(it.1, Held::Job { block: held, .. } if held == block);
        if !self.held.iter().any(is_same) {
            return Some(Held::Job { index, block });
        }
        self.held.push_back((0, Held::Job { index, block }));
        None
    }

    /// The next that may go on.
    pub fn release(&mut self) -> Option<Held> {
        self.held.pop_front_if(|it| it.0 <= self.stamped.get()).map(|it| it.1)
    }

    /// Whether to ask the stamper now.
    pub fn wants_stamp(&mut self) -> bool {
        let wants = self.held.front().is_some_and(|it| it.0 > self.asked);
        if wants {
            self.asked = self.channel.wal_end();
        }
        wants
    }
}
