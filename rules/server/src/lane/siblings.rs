//! What the lanes of one server know of each other.
//!
//! Each lane is a whole [`Server`](crate::Server) over its own shards. What is true of the process
//! or of its disk, it learns from the reports that the others make at every tick. Those may come
//! late or never, and then it goes by what it sees itself.

use std::sync::Arc;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_wire::health::Traffic;
use onecopy_wire::notes::ShardNote;
use onecopy_wire::{LaneId, Member, Time};

use crate::admission::LaneLoad;
use crate::cache::HotBlock;
use crate::pacer::CeilingUse;
use crate::repair::rereading::RereadingProgress;

/// An older report says nothing of the present.
const FRESH: Duration = Duration::from_millis(250);

/// What one lane sees. A later report replaces it.
#[derive(Debug)]
pub struct LaneReport {
    pub(crate) lane: LaneId,
    pub(crate) made: Time,
    pub(crate) was_dialled: bool,
    pub(crate) nodes_heard: u32,
    /// From then on none of them has spoken lately, as far as this report knows.
    pub(crate) nodes_heard_until: Time,
    pub(crate) has_dispute: bool,
    pub(crate) traffic: Traffic,
    /// The processes that speak on its links.
    pub(crate) speakers: Vec<Member>,
    pub(crate) disk: DiskReport,
    pub(crate) rereading: RereadingProgress,
    pub(crate) is_catching_up: bool,
    pub(crate) ceiling_use: CeilingUse,
    /// Of reads and of writes.
    pub(crate) loads: [LaneLoad; 2],
    pub(crate) hot_block: Option<Arc<HotBlock>>,
    /// Those of its shards, for the lane that asks for the lease.
    pub(crate) notes: Vec<ShardNote>,
}

/// How the disk does one lane's work.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DiskReport {
    /// How long its oldest read and its oldest write have waited.
    pub waits: [Duration; 2],
    /// That of the oldest read whose bytes somebody wants.
    pub wanted_wait: Duration,
    pub is_stuck: bool,
    pub fails_reads: bool,
    pub is_unproven: bool,
    /// How many blocks it has read well.
    pub good_reads: u64,
}

/// The last report of each other lane.
pub(crate) struct Siblings {
    reports: Vec<(LaneId, Option<Arc<LaneReport>>)>,
    /// That of the last tick.
    now: Time,
}

impl Siblings {
    pub fn new(now: Time, lanes: impl Iterator<Item = LaneId>) -> Self {
        Self { reports: lanes.map(|lane| (lane, None)).collect(), now }
    }

    pub fn is_empty(&self) -> bool {
        self.reports.is_empty()
    }

    pub fn tick(&mut self, now: Time) {
        self.now = now;
    }

    /// Ignores the lane's own.
    pub fn note(&mut self, report: Arc<LaneReport>) {
        if let Some((_, last)) = self.reports.iter_mut().find(|(lane, _)| *lane == report.lane) {
            *last = Some(report);
        }
    }

    /// Each one's last report, however old, if it has made one.
    pub fn last(&self) -> impl Iterator<Item = Option<&LaneReport>> {
        self.reports.iter().map(|(_, report)| report.as_deref())
    }

    /// The reports of those that run.
    pub fn fresh(&self) -> impl Iterator<Item = &LaneReport> {
        self.last().flatten().filter(|report| self.now - report.made < FRESH)
    }

    /// How many nodes a report shows by now. A deaf server must know that it is before it gives a
    /// partner up, which leaves no time for a report to be late.
    pub fn nodes_heard(&self, report: &LaneReport) -> u32 {
        if self.now < report.nodes_heard_until { report.nodes_heard } else { 0 }
    }

    pub fn all_run(&self) -> bool {
        self.fresh().count() == self.reports.len()
    }

    /// The worst that any of them sees of the disk.
    pub fn disk(&self) -> DiskReport {
        let reports = self.fresh().filter(|_| Guard::LanesShareDiskHealth.holds());
        reports.fold(DiskReport::default(), |worst, report| DiskReport {
            waits: [0, 1].map(|at| worst.waits[at].max(report.disk.waits[at])),
            wanted_wait: worst.wanted_wait.max(report.disk.wanted_wait),
            is_stuck: worst.is_stuck || report.disk.is_stuck,
            fails_reads: worst.fails_reads || report.disk.fails_reads,
            is_unproven: worst.is_unproven || report.disk.is_unproven,
            ..worst
        })
    }

    /// How many blocks all of them have read well. It never falls.
    pub fn good_reads(&self) -> u64 {
        self.last().flatten().map(|report| report.disk.good_reads).sum()
    }
}
