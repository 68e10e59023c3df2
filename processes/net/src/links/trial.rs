//! Switches that every process sets from the clock, so that one run compares them all.
//!
//! `ONECOPY_TRIAL` is the mask of those to vary, and `ONECOPY_TRIAL_DIR` gets each slice's work.

use std::fmt::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use onecopy_os::{clock, work};

pub const EDGES: u64 = 1;
pub const PEEK: u64 = 2;
pub const LONG_TIMERS: u64 = 4;
pub const DIRECT: u64 = 8;
pub const EXTRA_COPY: u64 = 16;
pub const RING_SENDS: u64 = 32;
pub const NODE_CLAMP: u64 = 64;
pub const SERVER_CLAMP: u64 = 128;
pub const YIELD_FIRST: u64 = 256;
pub const MORE_WATCHERS: u64 = 512;
// Any further bit changes nothing, and shows the noise.

static ON: AtomicU64 = AtomicU64::new(0);

static WAITS: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];

/// Notes a RAM hit's wait. A stall of the host counts only so far.
pub fn note_wait(wait: Duration) {
    WAITS[0].fetch_add(wait.as_nanos().min(400_000) as u64, Relaxed);
    WAITS[1].fetch_add(1, Relaxed);
}

pub fn on(switch: u64) -> bool {
    ON.load(Relaxed) & switch != 0
}

pub struct Trial {
    pub varied: u64,
    pub slice: u64,
    work: Duration,
    log: String,
    pub watchers: Vec<std::os::fd::OwnedFd>,
}

impl Trial {
    pub fn new() -> Self {
        let varied = std::env::var("ONECOPY_TRIAL").map_or(0, |it| it.parse().unwrap_or(0));
        Self { varied, slice: 0, work: Duration::ZERO, log: String::new(), watchers: Vec::new() }
    }

    /// The switches that have just changed.
    pub fn step(&mut self) -> u64 {
        let slice = clock::now().0 >> 25;
        if self.varied == 0 || slice == self.slice {
            return 0;
        }
        let old = onecopy_wire::block::mix(self.slice) & self.varied;
        let (work, wait) = (
            work::total() - self.work,
            WAITS[0].swap(0, Relaxed) / WAITS[1].swap(0, Relaxed).max(1),
        );
        let _ = writeln!(self.log, "{} {old} {} {wait}", self.slice, work.as_nanos());
        if slice.is_multiple_of(32) {
            let name = std::env::args().nth(1).unwrap_or_default();
            let dir = std::env::var("ONECOPY_TRIAL_DIR").unwrap_or_default();
            let _ = std::fs::write(format!("{dir}/{name}-{}", std::process::id()), &self.log);
        }
        let new = onecopy_wire::block::mix(slice) & self.varied;
        ON.store(new, Relaxed);
        self.slice = slice;
        old ^ new
    }

    pub fn begin(&mut self) {
        self.work = work::total();
    }
}
