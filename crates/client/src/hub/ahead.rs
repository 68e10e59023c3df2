//! Watches the misses for runs. That is above the lanes, since a run changes lane with its stripe.

use std::num::NonZeroU8;

use onecopy_os::clock;
use onecopy_os::sync::Mutex;
use onecopy_pool::Striped;
use onecopy_protocol::ahead::{Detector, Hint, node_room};
use onecopy_protocol::settings::ReadAhead;
use onecopy_wire::BlockAddr;
use onecopy_wire::block::STRIPE_BLOCKS;

use super::Hub;
use super::lane_set::LaneSet;
use crate::runtime::Job;

/// How far a thread's runs together may be ahead when the servers keep the blocks.
const STAGED_ROOM: usize = 256;

pub(crate) struct Runs {
    method: ReadAhead,
    room: usize,
    /// Each thread has its own, so that no miss waits for another's.
    detectors: Striped<Mutex<Option<Box<Detector>>>>,
}

impl Runs {
    /// For a node whose pool has so many frames. An engine's has none.
    pub fn new(wanted: ReadAhead, frames: usize) -> Self {
        let (method, room) = match wanted {
            ReadAhead::Auto | ReadAhead::Fetch if frames > 0 => (wanted, node_room(frames)),
            ReadAhead::Auto | ReadAhead::Fetch | ReadAhead::Stage => {
                (ReadAhead::Stage, STAGED_ROOM)
            }
            ReadAhead::Off => (wanted, 0),
        };
        Self { method, room, detectors: Striped::default() }
    }
}

/// One of the files that take a volume's stripes in turn.
struct File {
    index: u64,
    among: u64,
}

impl File {
    fn of(addr: BlockAddr, files: NonZeroU8) -> Self {
        let among = files.get().into();
        Self { index: addr.block() / STRIPE_BLOCKS % among, among }
    }

    /// How many of a volume's `blocks` are the file's.
    fn length_in(&self, blocks: u64) -> u64 {
        let round = self.among * STRIPE_BLOCKS;
        let last = (blocks % round).saturating_sub(self.index * STRIPE_BLOCKS);
        blocks / round * STRIPE_BLOCKS + last.min(STRIPE_BLOCKS)
    }

    /// Where the block would be if the file had the volume to itself.
    fn place_of(&self, addr: BlockAddr) -> BlockAddr {
        with_stripe(addr, |it| it / self.among)
    }

    fn block_at(&self, place: BlockAddr) -> BlockAddr {
        with_stripe(place, |it| it * self.among + self.index)
    }
}

fn with_stripe(addr: BlockAddr, moved: impl Fn(u64) -> u64) -> BlockAddr {
    let (stripe, offset) = (addr.block() / STRIPE_BLOCKS, addr.block() % STRIPE_BLOCKS);
    BlockAddr::new(addr.volume(), moved(stripe) * STRIPE_BLOCKS + offset)
}

impl Hub {
    /// Has the blocks' primary read them ahead, once the lane that this gives is sent.
    pub fn stage(&self, hint: Hint) -> LaneSet {
        let lane = self.shares.index_of(hint.first);
        self.lanes[lane].runtime.leave(Job::Hint(hint, ReadAhead::Stage));
        LaneSet::of(lane)
    }

    /// Notes a read that has missed, in a volume of `blocks`. Gives the lanes that now have hints.
    pub fn note_miss(
        &self,
        (addr, blocks): (BlockAddr, u64),
        files: NonZeroU8,
        is_scan: bool,
    ) -> LaneSet {
        let (Runs { method, room, detectors }, mut lanes) = (&self.runs, LaneSet::default());
        if *method != ReadAhead::Off && !self.room.has_waiters() {
            let mut detector = detectors.mine().lock();
            let detector = detector.get_or_insert_with(|| Box::new(Detector::new(*room)));
            let is_fetched = *method == ReadAhead::Auto && detector.is_mostly_runs();
            let method = if is_fetched { ReadAhead::Fetch } else { *method };
            let file = File::of(addr, files);
            let place = (file.place_of(addr), file.length_in(blocks));
            detector.note_miss(place, is_scan, clock::now, |hint| {
                let hint = Hint { first: file.block_at(hint.first), ..hint };
                let lane = self.shares.index_of(hint.first);
                self.lanes[lane].runtime.leave(Job::Hint(hint, method));
                lanes.insert(lane);
            });
        }
        lanes
    }
}
