//! What a cluster's processes on this machine have used, as the kernel counts it.

use std::fs;
use std::ops::{Add, Sub};
use std::path::PathBuf;

use onecopy_os::spin;
use rustix::param::clock_ticks_per_second;

use crate::cores;

/// How the threads that run a server's lanes are named.
const LANE_THREADS: &str = "lane-";

/// Totals, or how they rose. Times are seconds of CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Usage {
    /// The threads that run the servers' lanes, polling included.
    pub lanes: f64,
    /// All threads of the servers.
    pub servers: f64,
    /// All threads of the coordinators.
    pub coordinators: f64,
    /// Sent to disks by all of them.
    pub written_bytes: f64,
}

impl Usage {
    /// The servers' threads that run no lane, such as the store's.
    pub fn background(&self) -> f64 {
        (self.servers - self.lanes).max(0.0)
    }

    fn combine(self, other: Self, with: fn(f64, f64) -> f64) -> Self {
        Self {
            lanes: with(self.lanes, other.lanes),
            servers: with(self.servers, other.servers),
            coordinators: with(self.coordinators, other.coordinators),
            written_bytes: with(self.written_bytes, other.written_bytes),
        }
    }
}

impl Add for Usage {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, Add::add)
    }
}

impl Sub for Usage {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        self.combine(earlier, Sub::sub)
    }
}

/// Reads the usage of running processes. One that ends keeps its last reading.
pub struct UsageMeter(Vec<Watched>);

struct Watched {
    pid: u32,
    dir: PathBuf,
    /// `None` for a coordinator.
    lanes: Option<Vec<PathBuf>>,
    last: Usage,
}

impl UsageMeter {
    /// Of the processes with these ids.
    pub fn new(servers: &[u32], coordinators: &[u32]) -> Self {
        let servers = servers.iter().map(|&pid| Watched::new(pid, true));
        Self(servers.chain(coordinators.iter().map(|&pid| Watched::new(pid, false))).collect())
    }

    /// Keeps the calling thread, and all that it starts, off any cores that are left to nodes. Those
    /// have no time to spare.
    pub fn keep_off_nodes(&self) {
        // A process may have ended, which costs only the measurement some calm.
        _ = cores::keep_beside(self.0.iter().map(|it| it.pid));
    }

    /// The totals so far.
    pub fn read(&mut self) -> Usage {
        self.0.iter_mut().fold(Usage::default(), |sum, it| {
            // All in one go would take a core from its servers for milliseconds.
            spin::let_others_work();
            it.last = it.read().unwrap_or(it.last);
            sum + it.last
        })
    }
}

impl Watched {
    fn new(pid: u32, is_server: bool) -> Self {
        let dir = PathBuf::from(format!("/proc/{pid}"));
        let threads = fs::read_dir(dir.join("task")).into_iter().flatten().flatten();
        let runs_lanes = |thread: &PathBuf| {
            fs::read_to_string(thread.join("comm")).is_ok_and(|it| it.starts_with(LANE_THREADS))
        };
        let lanes = is_server.then(|| threads.map(|it| it.path()).filter(runs_lanes).collect());
        Self { pid, dir, lanes, last: Usage::default() }
    }

    fn read(&self) -> Option<Usage> {
        let text = |path| fs::read_to_string(path).ok();
        let number = |text: &str| text.parse::<f64>().ok();
        let (stat, io) = (text(self.dir.join("stat"))?, text(self.dir.join("io")));
        // The 14th and 15th fields, counted from the third as the second may have spaces.
        let times = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
        let cpu = times.map(number).sum::<Option<f64>>()? / clock_ticks_per_second() as f64;
        let written =
            |io: String| number(io.lines().find_map(|it| it.strip_prefix("write_bytes: "))?);
        let usage =
            Usage { written_bytes: io.and_then(written).unwrap_or(0.0), ..Usage::default() };
        let Some(lanes) = &self.lanes else { return Some(Usage { coordinators: cpu, ..usage }) };
        let nanos = |thread: &PathBuf| number(text(thread.join("schedstat"))?.split(' ').next()?);
        Some(Usage {
            lanes: lanes.iter().map(nanos).sum::<Option<f64>>()? / 1e9,
            servers: cpu,
            ..usage
        })
    }
}

#[cfg(test)]
mod tests {
    use std::thread::Builder;

    use super::*;

    #[test]
    fn a_lanes_time_is_told_from_the_other_threads_and_from_a_coordinators() {
        const BURN: f64 = 0.05;
        let as_lane = || {
            let me = [std::process::id()];
            let mut meter = UsageMeter::new(&me, &me);
            let start = meter.read();
            while (meter.read() - start).lanes < BURN {}
            let middle = meter.read();
            let as_other = || while (meter.read() - middle).background() < BURN {};
            std::thread::scope(|scope| drop(scope.spawn(as_other)));
            let end = meter.read();
            assert!((end - middle).lanes < BURN && (end - start).coordinators > BURN, "{end:?}");
        };
        Builder::new().name("lane-0".into()).spawn(as_lane).unwrap().join().unwrap();
    }
}
