//! Watches the misses for runs. That is above the lanes, since a run changes lane with its stripe.

use onecopy_os::clock;
use onecopy_os::sync::Mutex;
use onecopy_pool::Striped;
use onecopy_protocol::ahead::{Detector, Hint, node_room};
use onecopy_protocol::settings::ReadAhead;
use onecopy_wire::BlockAddr;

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

impl Hub {
    /// Has the blocks' primary read them ahead, once the lane that this gives is sent.
    pub fn stage(&self, hint: Hint) -> LaneSet {
        let lane = self.shares.index_of(hint.first);
        self.lanes[lane].runtime.leave(Job::Hint(hint, ReadAhead::Stage));
        LaneSet::of(lane)
    }

    /// Notes a read that has missed, in a volume of `blocks`. Gives the lanes that now have hints.
    pub fn note_miss(&self, (addr, blocks): (BlockAddr, u64), is_scan: bool) -> LaneSet {
        let (Runs { method, room, detectors }, mut lanes) = (&self.runs, LaneSet::default());
        if *method != ReadAhead::Off && !self.room.has_waiters() {
            let mut detector = detectors.mine().lock();
            let detector = detector.get_or_insert_with(|| Box::new(Detector::new(*room)));
            let is_fetched = *method == ReadAhead::Auto && detector.is_mostly_runs();
            let method = if is_fetched { ReadAhead::Fetch } else { *method };
            detector.note_miss((addr, blocks), is_scan, clock::now, |hint| {
                let lane = self.shares.index_of(hint.first);
                self.lanes[lane].runtime.leave(Job::Hint(hint, method));
                lanes.insert(lane);
            });
        }
        lanes
    }
}
