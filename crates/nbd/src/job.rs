//! One request, and the pieces that it is cut into.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use onecopy_wire::{BLOCK_SIZE, ShardId};

use crate::message::{Errno, Header};
use crate::outbound::Excerpt;
use crate::thin::Visits;

/// A request as it arrives.
pub struct Order {
    pub header: Header,
    /// The bytes of the volume that it is about, of which there are some.
    pub range: Range<u64>,
    pub payload: Vec<u8>,
    pub is_in_long_run: bool,
}

/// One request.
pub struct Job {
    pub header: Header,
    /// What it writes.
    pub data: Vec<u8>,
    /// What it has read so far, by block.
    pub pages: Vec<Option<Excerpt>>,
    /// The shards to settle before it looks at any block, each with a block that names it.
    pub unsettled: BTreeMap<ShardId, u64>,
    pub unstarted: Range<u64>,
    /// If it clears a long range, the only blocks that need it.
    pub visits: Option<Visits>,
    pub is_in_long_run: bool,
    pub running: usize,
    /// For pieces that have yet to start. It counts from its arrival, or the end of its last piece.
    pub deadline: Option<Instant>,
    pub error: Option<Errno>,
}

/// The part of a job that lies in one block, or one of the settles that come before those.
pub struct Piece {
    pub job: usize,
    pub block: u64,
    pub in_block: Range<usize>,
    pub in_data: Range<usize>,
    pub settles: Option<ShardId>,
    /// A trim has found its block lost.
    pub is_lost: bool,
}

impl Job {
    /// The next piece, and whether another may start before the running ones have ended.
    pub fn cut_piece(&mut self, job: usize) -> (Piece, bool) {
        self.running += 1;
        if let Some((shard, block)) = self.unsettled.pop_first() {
            let piece = Piece {
                job,
                block,
                in_block: 0..0,
                in_data: 0..0,
                settles: Some(shard),
                is_lost: false,
            };
            return (piece, !self.unsettled.is_empty());
        }
        if let Some(visits) = &mut self.visits {
            self.unstarted.start = visits.next(self.unstarted.start);
        }
        let Range { start, end } = self.unstarted;
        let (block, skipped) = (start / BLOCK_SIZE as u64, start as usize % BLOCK_SIZE);
        let length = (BLOCK_SIZE - skipped).min((end - start) as usize);
        let done = (start - self.header.offset) as usize;
        self.unstarted.start += length as u64;
        let (in_block, in_data) = (skipped..skipped + length, done..done + length);
        (
            Piece { job, block, in_block, in_data, settles: None, is_lost: false },
            !self.unstarted.is_empty(),
        )
    }
}
