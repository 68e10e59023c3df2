//! The log's space. Each chunk of it is a fork, which is used again once its WAL is not needed.

use std::collections::BTreeMap;

use anyhow::Result;
use onecopy_postgres_channel::Fork;
use parking_lot::Mutex;

use super::Anchor;
use super::piece::Piece;
use crate::instance::blocks::{Area, Blocks};

/// Blocks in a chunk.
pub const CHUNK: u64 = 2048;

struct Chunk {
    fork: Fork,
    /// No piece in it goes past this LSN.
    end: u64,
}

#[derive(Default)]
struct State {
    /// By the number of their first block, over [`CHUNK`].
    used: BTreeMap<u64, Chunk>,
    spare: Vec<Fork>,
    /// No fork has this number, or a higher one.
    unused_fork: u32,
    /// The number of the block that is being filled.
    last: u64,
}

pub struct Chunks {
    state: Mutex<State>,
}

impl Chunks {
    /// Finds them by the number in each one's first block, or if that is lost, in its second.
    pub(super) fn load(blocks: &mut Blocks, &Anchor { first, .. }: &Anchor) -> Result<Self> {
        let mut state = State { last: first, ..State::default() };
        let forks = Vec::from_iter(blocks.space.placement().lengths());
        for (fork, _) in forks {
            if fork != Area::Wal.fork(fork.relation) {
                continue;
            }
            state.unused_fork = state.unused_fork.max(fork.relation + 1);
            match Piece::decode(&blocks.read_fork(fork, [0])?) {
                Some(Piece { number, .. }) if number >= first => {
                    let other = state.used.insert(number / CHUNK, Chunk { fork, end: 0 });
                    assert!(other.is_none(), "a chunk keeps its fork, even beyond a gap");
                }
                _ => state.spare.push(fork),
            }
        }
        let mut headless = BTreeMap::<u64, Vec<Fork>>::new();
        for &fork in &state.spare {
            if let Some(Piece { number, .. }) = Piece::decode(&blocks.read_fork(fork, [1])?)
                && number >= first
                && !state.used.contains_key(&(number / CHUNK))
            {
                headless.entry(number / CHUNK).or_default().push(fork);
            }
        }
        // Of two, one is what a crash left, and nothing tells which.
        for (index, forks) in headless.into_iter().filter(|(_, forks)| forks.len() == 1) {
            state.spare.retain(|it| *it != forks[0]);
            state.used.insert(index, Chunk { fork: forks[0], end: 0 });
        }
        Ok(Self { state: Mutex::new(state) })
    }

    /// The number of the block that is being filled.
    pub fn last(&self) -> u64 {
        self.state.lock().last
    }

    /// The fork that has a block, if any has.
    pub(super) fn fork(&self, number: u64) -> Option<Fork> {
        self.state.lock().used.get(&(number / CHUNK)).map(|chunk| chunk.fork)
    }

    /// The forks of the chunks after that of the block that is being filled.
    pub(super) fn later_forks(&self) -> Vec<Fork> {
        let state = self.state.lock();
        state.used.range(state.last / CHUNK + 1..).map(|(_, chunk)| chunk.fork).collect()
    }

    /// Takes the next full block into the log, and returns its place on the volume.
    pub(super) fn append(&self, blocks: &Blocks, piece: &Piece) -> Result<u64> {
        let fork = {
            let State { used, spare, unused_fork, last } = &mut *self.state.lock();
            assert_eq!(piece.number, *last);
            *last += 1;
            let chunk = used.entry(piece.number / CHUNK).or_insert_with(|| {
                let fork = spare.pop().unwrap_or(Area::Wal.fork(*unused_fork));
                *unused_fork = (fork.relation + 1).max(*unused_fork);
                Chunk { fork, end: 0 }
            });
            chunk.end = chunk.end.max(piece.end());
            chunk.fork
        };
        blocks.reserve(fork, CHUNK as u32)?;
        blocks.locate(fork, (piece.number % CHUNK) as u32)
    }

    /// Where the log may start, if it is to keep all WAL from `position` on.
    pub fn first_needed(&self, position: u64) -> u64 {
        let state = self.state.lock();
        let needed = state.used.iter().find(|(_, chunk)| chunk.end > position);
        needed.map_or(u64::MAX, |it| *it.0).min(state.last / CHUNK) * CHUNK
    }

    /// Call it once the head says that the log starts at `first`. The chunks before that become the
    /// spare ones, and those that have been spare since the last time are freed.
    pub fn trim(&self, blocks: &Blocks, first: u64) -> Result<()> {
        let unneeded = {
            let State { used, spare, .. } = &mut *self.state.lock();
            let old = Vec::from_iter(used.extract_if(..first / CHUNK, |_, _| true));
            if old.is_empty() {
                return Ok(());
            }
            std::mem::replace(spare, old.into_iter().map(|it| it.1.fork).collect())
        };
        unneeded.into_iter().try_for_each(|fork| blocks.space.resize(fork, 0, 0))
    }
}
