//! Where a node's next access comes from.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_os::sync::Mutex;
use rustc_hash::FxHashSet;

use crate::access::{Access, Op};
use crate::shared::Shared;
use crate::workload::{Generator, Shape};

/// What a feed has for the node.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Next {
    Access(Access),
    /// Nothing until a request ends or another node catches up.
    Later,
    End,
}

pub(super) enum Feed<'a> {
    /// Writes to these pages.
    Fill(std::ops::Range<u32>),
    /// The stream that a node's threads share, and whether this one has taken from it since it drew.
    Generated(&'a Mutex<Generated>, bool),
    Replay(Replay<'a>),
}

impl Feed<'_> {
    pub fn fill(shape: Shape) -> Self {
        let start =
            |node| (u64::from(shape.pages) * u64::from(node) / u64::from(shape.nodes)) as u32;
        Self::Fill(start(shape.node)..start(shape.node + 1))
    }

    /// `depth` is the most requests in flight, and `in_flight` the pages that have one.
    pub fn next(&mut self, depth: usize, in_flight: &FxHashSet<u32>) -> Next {
        match self {
            Self::Fill(pages) => {
                pages.next().map_or(Next::End, |page| Next::Access(Access::data(Op::Write, page)))
            }
            Self::Generated(stream, has_taken) => {
                *has_taken = true;
                Next::Access(stream.lock().next())
            }
            Self::Replay(replay) => replay.next(depth, in_flight),
        }
    }

    /// Gets the next accesses ready, and shows each to `foresee` once.
    pub fn draw_ahead(&mut self, foresee: impl FnMut(&Access)) {
        if let Self::Generated(stream, has_taken) = self
            && std::mem::take(has_taken)
        {
            stream.lock().draw_ahead(foresee);
        }
    }

    /// After a failed request. A load that no clock ends would wait out every later failure too.
    pub fn abandon(&mut self) {
        match self {
            Self::Fill(pages) => *pages = 0..0,
            Self::Generated(..) => {}
            Self::Replay(replay) => replay.move_to(&[]),
        }
    }
}

/// A workload's stream. Drawing is no part of a wait, so it is done ahead of the arrivals.
pub(super) struct Generated {
    generator: Generator,
    drawn: VecDeque<Access>,
}

impl Generated {
    pub const AHEAD: usize = 8;

    pub fn new(generator: Generator) -> Self {
        Self { generator, drawn: VecDeque::with_capacity(Self::AHEAD) }
    }

    fn next(&mut self) -> Access {
        self.drawn.pop_front().unwrap_or_else(|| self.generator.draw())
    }

    fn draw_ahead(&mut self, foresee: impl FnMut(&Access)) {
        let lacking = self.drawn.len()..Self::AHEAD;
        self.drawn.extend(lacking.map(|_| self.generator.draw()).inspect(foresee));
    }
}

/// One node's part of a trace, kept in step with the other nodes' parts.
pub(super) struct Replay<'a> {
    rest: &'a [(u64, Access)],
    node: usize,
    positions: Vec<&'a AtomicU64>,
    /// The first position that this node knew to be too far ahead, when it last looked.
    horizon: u64,
}

impl<'a> Replay<'a> {
    /// The most lines of the trace, for each node, by which one node may be ahead of another.
    const MAX_LEAD: usize = 64;

    pub fn new(accesses: &'a [(u64, Access)], node: u32, shared: &'a Shared) -> Self {
        let positions = shared.positions().collect();
        let mut replay = Self { rest: &[], node: node as usize, positions, horizon: 0 };
        replay.move_to(accesses);
        replay
    }

    fn next(&mut self, depth: usize, in_flight: &FxHashSet<u32>) -> Next {
        let [(position, access), rest @ ..] = self.rest else { return Next::End };
        if *position >= self.horizon {
            let slowest =
                self.positions.iter().map(|it| it.load(Relaxed)).fold(*position, u64::min);
            self.horizon = slowest + (depth.min(Self::MAX_LEAD) * self.positions.len()) as u64;
        }
        // Like an engine, wait for a page that is on its way in. It then hits, as it did when traced.
        if *position >= self.horizon || in_flight.contains(&access.page) {
            return Next::Later;
        }
        self.move_to(rest);
        Next::Access(*access)
    }

    fn move_to(&mut self, rest: &'a [(u64, Access)]) {
        self.rest = rest;
        self.positions[self.node].store(rest.first().map_or(u64::MAX, |next| next.0), Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::shared::SharedFile;
    use crate::workload::Workload;

    #[test]
    fn drawing_ahead_leaves_the_stream_as_it_is() {
        let shape = Shape { pages: 100_000, node: 0, nodes: 2, seed: 1 };
        let mut plain = Generator::new(Workload::Larkspur, shape);
        let mut ahead = Generated::new(Generator::new(Workload::Larkspur, shape));
        for count in 0..1000 {
            if count % 13 == 0 {
                ahead.draw_ahead(|_| {});
            }
            assert_eq!(ahead.next(), plain.draw());
        }
    }

    #[test]
    fn a_node_waits_for_its_own_page_and_for_a_node_that_lags() {
        let file = SharedFile::new(2, 1).unwrap();
        let shared = Shared::open(&file.path(), 2).unwrap();
        let (read, none) = (Access::data(Op::Read, 0), FxHashSet::default());
        let (early, late) = ([(0, read)], [(1, read), (2, read)]);
        let mut slow = Replay::new(&early, 0, &shared);
        let mut fast = Replay::new(&late, 1, &shared);
        assert_eq!(fast.next(1, &FxHashSet::from_iter([0])), Next::Later);
        assert_eq!(fast.next(1, &none), Next::Access(read));
        assert_eq!(fast.next(1, &none), Next::Later);
        assert_eq!(slow.next(1, &none), Next::Access(read));
        assert_eq!(fast.next(1, &none), Next::Access(read));
        assert_eq!(fast.next(1, &none), Next::End);
    }
}
