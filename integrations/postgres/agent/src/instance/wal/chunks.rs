//! The log's space. Each chunk of it is a fork, which is used again once its WAL is not needed.

use std::collections::{BTreeMap, VecDeque};

use anyhow::Result;
use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::Fork;
use parking_lot::Mutex;

use super::Anchor;
use super::piece::{CAPACITY, Piece};
use crate::instance::blocks::{Area, Blocks};

/// Blocks in a chunk.
pub const CHUNK: u64 = 2048;
pub const CHUNK_BYTES: u64 = CHUNK * BLOCK_SIZE as u64;

struct Chunk {
    fork: Fork,
    /// No piece in it goes past this LSN.
    end: u64,
    /// The timeline and LSN with which it begins.
    start: (u32, u64),
}

impl Chunk {
    fn new(fork: Fork, first: &Piece) -> Self {
        Self { fork, end: 0, start: (first.timeline, first.start) }
    }
}

/// The number of a chunk's first block, and the timeline and LSN of that.
pub type Start = (u64, (u32, u64));

#[derive(Default)]
struct State {
    /// By the number of their first block, over [`CHUNK`].
    used: BTreeMap<u64, Chunk>,
    /// Oldest first.
    spare: VecDeque<Fork>,
    /// No fork has this number, or a higher one.
    unused_fork: u32,
    /// The number of the block that is being filled.
    last: u64,
}

pub struct Chunks {
    state: Mutex<State>,
    /// So many of the newest spare ones stay as they are, to be discarded if [room](crate::instance::room)
    /// is needed.
    pub reserve: usize,
}

impl Chunks {
    /// Finds them by the number in each one's first block, or if that is lost, in its second.
    pub(super) fn load(blocks: &mut Blocks, &Anchor { first, .. }: &Anchor) -> Result<Self> {
        let mut state = State { last: first, ..State::default() };
        let forks = blocks.space.placement().in_order(|it| it == Area::Wal.fork(it.relation));
        state.unused_fork = forks.iter().map(|it| it.relation + 1).max().unwrap_or(0);
        let mut spare = Vec::new();
        for (fork, piece) in read_each(blocks, &forks, 0)? {
            match piece {
                Some(piece) if piece.number >= first => {
                    let other = state.used.insert(piece.number / CHUNK, Chunk::new(fork, &piece));
                    assert!(other.is_none(), "a chunk keeps its fork, even beyond a gap");
                }
                old => spare.push((old.map(|it| it.number), fork)),
            }
        }
        spare.sort_by_key(|it| it.0);
        state.spare = spare.into_iter().map(|it| it.1).collect();
        let mut headless = BTreeMap::<u64, Vec<Chunk>>::new();
        for (fork, piece) in read_each(blocks, state.spare.make_contiguous(), 1)? {
            if let Some(piece) = piece.filter(|it| it.number >= first)
                && !state.used.contains_key(&(piece.number / CHUNK))
            {
                headless.entry(piece.number / CHUNK).or_default().push(Chunk::new(fork, &piece));
            }
        }
        // Of two, one is what a crash left, and nothing tells which.
        for (index, mut chunks) in headless.into_iter().filter(|(_, chunks)| chunks.len() == 1) {
            state.spare.retain(|it| *it != chunks[0].fork);
            state.used.insert(index, chunks.remove(0));
        }
        Ok(Self { state: Mutex::new(state), reserve: 0 })
    }

    /// Oldest first.
    pub(super) fn starts(&self) -> Vec<Start> {
        self.state.lock().used.iter().map(|(index, chunk)| (index * CHUNK, chunk.start)).collect()
    }

    /// Takes the chunks before this block into the log, unread.
    pub(super) fn skip_to(&self, number: u64) {
        let State { used, last, .. } = &mut *self.state.lock();
        let mut next = 0;
        for (_, chunk) in used.range_mut(..=number / CHUNK).rev() {
            // The WAL may have gone back since, or have left a few records out.
            chunk.end = next.max(chunk.start.1 + CHUNK * CAPACITY as u64);
            next = chunk.start.1;
        }
        used.entry(number / CHUNK).and_modify(|chunk| chunk.end = 0);
        *last = number;
    }

    /// Discards the chunks before this block and the spare ones outside the reserve, but for the number
    /// of each. It writes nothing. The newest come first, as a snapshot is the least likely to have them.
    pub(super) fn discard_before(&self, blocks: &Blocks, number: u64) -> Result<()> {
        let State { used, spare, .. } = &*self.state.lock();
        let old = used.range(..number / CHUNK).rev().map(|(_, chunk)| &chunk.fork);
        let spare = spare.iter().rev().skip(self.reserve);
        old.chain(spare).try_for_each(|&fork| blocks.space.discard_pages(fork, 1..CHUNK as u32))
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
                let is_left_over = spare.len() > self.reserve;
                let fork = spare.pop_front_if(|_| is_left_over);
                let fork = fork.unwrap_or(Area::Wal.fork(*unused_fork));
                *unused_fork = (fork.relation + 1).max(*unused_fork);
                Chunk::new(fork, piece)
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

    /// Call it once the head says that the log starts at `first`. The chunks before that become
    /// spare. Beside the reserve as many stay, up to so many bytes. It tells whether it has freed any.
    pub fn trim(&self, blocks: &Blocks, first: u64, most_spare: u64) -> bool {
        let unneeded = {
            let State { used, spare, .. } = &mut *self.state.lock();
            let old = used.range(..first / CHUNK).count();
            if old == 0 {
                return false;
            }
            spare.extend(used.extract_if(..first / CHUNK, |_, _| true).map(|it| it.1.fork));
            let kept = self.reserve + old.min(most_spare.div_ceil(CHUNK_BYTES) as usize);
            Vec::from_iter(spare.drain(..spare.len().saturating_sub(kept)))
        };
        unneeded.iter().for_each(|&fork| blocks.space.placement().cut(fork, 0));
        !unneeded.is_empty()
    }
}

/// The piece in this block of each fork.
fn read_each(
    blocks: &mut Blocks,
    forks: &[Fork],
    block: u32,
) -> Result<Vec<(Fork, Option<Piece>)>> {
    let mut found = Vec::new();
    for batch in forks.chunks(CHUNK as usize) {
        let places = batch.iter().map(|&fork| blocks.locate(fork, block));
        let bytes = blocks.read(places.collect::<Result<Vec<_>>>()?)?;
        let heads = bytes.chunks(BLOCK_SIZE).map(Piece::decode);
        let heads = heads.map(|piece| piece.map(|it| Piece { bytes: Vec::new(), ..it }));
        found.extend(batch.iter().copied().zip(heads));
    }
    Ok(found)
}
