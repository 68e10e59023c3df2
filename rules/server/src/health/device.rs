//! Whether a disk still does its work, and how quickly.

mod gauge;
mod rates;
#[cfg(test)]
mod tests;
mod tier;

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{DISK_PATIENCE, LATE, SUSPECT};
use onecopy_protocol::timing::Stalls;
use onecopy_wire::Time;
use onecopy_wire::health::{Rate, Rates, Resource, Shortfall, WriteRates};

use self::gauge::Gauge;
use self::tier::Tier;
use crate::Server;
use crate::disk::{Queueing, RecordId};
use crate::health::failed_reads::FailedReads;
use crate::health::lies::{Liar, Question};
use crate::health::trials::Trials;
use crate::lane::disk_work::Progress;
use crate::lane::siblings::DiskReport;

/// While the oldest work has waited this long, nothing is read ahead.
const READ_AHEAD_LAG: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct Device {
    /// As it was last shown.
    work: Progress,
    /// It has stopped doing this lane's work.
    is_stuck: bool,
    /// It has stopped doing that of any lane.
    is_hung: bool,
    pub(super) failed_reads: FailedReads,
    pub(super) trials: Trials,
    /// The last record id at each tick that saw a new one, until it is durable.
    unsynced: VecDeque<(RecordId, Time)>,
    /// How long its oldest read and its oldest write had waited at the last tick.
    own_waits: [Duration; 2],
    wanted_wait: Duration,
    /// The longest of those, of any lane.
    wait: Duration,
    /// Flash, and the disk behind it.
    tiers: [Tier; 2],
    /// When its work was last late, unless it then came to hang.
    last_late: Option<Time>,
    gauge: Gauge,
    /// Since when the server has been writing its record of the map, behind which all changes wait.
    recording_since: Option<Time>,
    queueing: Queueing,
    /// The map counts on this lane for a copy.
    is_in_sync: bool,
    /// That of the last tick.
    pub(super) now: Time,
    /// The record of the map is late, or a commit waits for space. Either counts as writes that do
    /// not end, so a partner that writes goes on alone, and a last copy still serves its reads.
    cannot_write: bool,
    pub(super) liar: Liar,
}

impl Device {
    pub(super) fn note_work(&mut self, work: Progress) {
        let writes_moved = work.writes_moved.max(self.work.writes_moved);
        self.work = Progress { writes_moved, ..work };
    }

    fn note_queueing(&mut self, queueing: Queueing) {
        // All lanes' writes are in one line, so this lane's may wait for the whole of it. But those
        // that are held back wait for the disk, whatever flash does.
        let has_committed = queueing.commits[0].blocks > self.queueing.commits[0].blocks;
        // A device that says it has no space does not hang.
        if has_committed && !queueing.holds_back || queueing.awaits_space {
            self.work.writes_moved = self.now;
        }
        self.queueing = queueing;
    }

    pub fn is_hung(&self) -> bool {
        self.is_hung
    }

    pub fn has_time_ahead(&self) -> bool {
        self.wait < READ_AHEAD_LAG
    }

    pub fn reads(&self) -> &FailedReads {
        &self.failed_reads
    }

    /// Whether work queues for the disk, and some has waited for longer than `limit`.
    pub fn has_queue_over(&self, limit: Duration) -> bool {
        self.wait > limit && self.queueing.service.iter().any(|it| it.has_queue)
    }

    pub fn nears_saturation(&self) -> bool {
        self.tiers.iter().any(Tier::nears_saturation)
    }

    /// Whether its reads queue for no other reason than their number, and whether its writes do.
    pub fn is_loaded(&self) -> [bool; 2] {
        let [flash, disk] = self.tiers.each_ref().map(|it| [&it.reads, &it.blocks]);
        [0, 1].map(|at| flash[at].is_loaded() || disk[at].is_loaded())
    }

    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// Whether some work has waited for as long as a hung disk's may.
    pub fn is_overdue(&self) -> bool {
        self.wait > DISK_PATIENCE
    }

    pub fn was_slow_within(&self, time: Duration) -> bool {
        self.last_late.is_some_and(|it| self.now - it < time)
    }

    pub(super) fn loses_writes(&self) -> bool {
        self.queueing.loses_writes
    }

    /// Notes how far behind the disk is. It may be far behind and still make progress.
    pub(super) fn measure_lag(&mut self, now: Time, stalls: &Stalls, elsewhere: DiskReport) {
        if self.unsynced.back().is_none_or(|&(last, _)| last < self.work.staged) {
            self.unsynced.push_back((self.work.staged, now));
        }
        while self.unsynced.pop_front_if(|(record_id, _)| *record_id <= self.work.durable).is_some()
        {
        }
        let oldest = [self.work.oldest_load, self.unsynced.front().map(|&(_, staged)| staged)];
        self.own_waits = oldest.map(|since| since.map_or(Duration::ZERO, |it| stalls.waited(it)));
        let [read, write] = [0, 1].map(|at| self.own_waits[at].max(elsewhere.waits[at]));
        self.wait = read.max(write);
        // A scrub keeps reads open however slow the disk is, and a failover would spare nobody a wait.
        self.wanted_wait = self.work.oldest_wanted.map_or(Duration::ZERO, |it| stalls.waited(it));
        let wanted = self.wanted_wait.max(elsewhere.wanted_wait);
        self.measure_rates((now, stalls.waited(self.now)), [wanted, write]);
        self.cannot_write = self.recording_since.is_some_and(|it| stalls.waited(it) > SUSPECT)
            || self.queueing.awaits_space;
        if self.is_hung || self.wait > LATE {
            self.last_late = (!self.is_hung).then_some(now);
        }
        self.now = now;
        self.liar.tick(now);
    }

    fn measure_rates(&mut self, tick: (Time, Duration), [read_wait, write_wait]: [Duration; 2]) {
        let Queueing { service, commits, holds_back, .. } = self.queueing;
        // A read's wait does not show its tier, so it is put down to the last, and to any with a queue.
        let last = service.iter().rposition(|it| it.reads > 0);
        for (at, tier) in self.tiers.iter_mut().enumerate() {
            let wait = match service[at].has_queue {
                true => read_wait.max(write_wait),
                false if last == Some(at) => read_wait,
                false => Duration::ZERO,
            };
            tier.note_reads(tick, service[at], wait);
            let wait = if at == 0 || holds_back { write_wait } else { Duration::ZERO };
            tier.note_commits(tick, commits[at], wait);
        }
    }

    /// What its partners are told.
    pub fn rates(&self) -> Rates {
        let [flash, disk] = &self.tiers;
        [flash.reads.report(), disk.reads.report(), self.unless_recording(flash.blocks.report())]
    }

    /// And the rest of that.
    pub fn write_rates(&self) -> WriteRates {
        let [flash, disk] = &self.tiers;
        let commits = [self.unless_recording(flash.commit_rate()), disk.commit_rate()];
        WriteRates { disk_blocks: disk.blocks.report(), commits }
    }

    fn unless_recording(&self, rate: Rate) -> Rate {
        match self.liar.answer(Question::DiskIsSlow, None, self.cannot_write) {
            true => Rate { saturated: Some(0), ..rate },
            false => rate,
        }
    }

    /// The first of a partner's devices that is sick, where this disk's is not.
    pub fn shortfall_of(
        &self,
        [flash_reads, disk_reads, blocks]: Rates,
        WriteRates { disk_blocks, commits }: WriteRates,
        is_overdue: bool,
    ) -> Option<Shortfall> {
        let [flash, disk] = &self.tiers;
        (flash.reads.shortfall_of(Resource::FlashReads, flash_reads, is_overdue))
            .or_else(|| disk.reads.shortfall_of(Resource::DiskReads, disk_reads, is_overdue))
            .or_else(|| flash.shortfall_in_writes([blocks, commits[0]], is_overdue))
            .or_else(|| disk.shortfall_in_writes([disk_blocks, commits[1]], is_overdue))
            .filter(|_| !self.cannot_write && Guard::HungDiskFails.holds())
    }

    /// Looks at the disk's progress. Says whether it has begun or ceased to hang.
    ///
    /// A record of the map that hangs counts only in a lane that has no copy in sync. Until then it
    /// is lag, so that a prompt partner drops the server, and no last copy stops.
    pub(super) fn check_progress(&mut self, stalls: &Stalls, elsewhere: DiskReport) -> bool {
        let stuck = |has_work, moved| has_work && stalls.waited(moved) > DISK_PATIENCE;
        self.is_stuck = Guard::HungDiskFails.holds()
            && (stuck(self.work.staged > self.work.durable, self.work.writes_moved)
                || stuck(self.work.oldest_load.is_some(), self.work.loads_moved)
                || self.tiers.iter().any(|it| it.silence > DISK_PATIENCE));
        let cannot_record =
            self.recording_since.is_some_and(|since| stuck(!self.is_in_sync, since));
        let is_hung = self.is_stuck || elsewhere.is_stuck || cannot_record;
        let is_hung = self.liar.answer(Question::DiskHangs, None, is_hung);
        std::mem::replace(&mut self.is_hung, is_hung) != is_hung
    }

    /// What this lane itself sees, so that no two lanes keep each other's verdict alive.
    pub fn health(&self) -> DiskReport {
        DiskReport {
            waits: self.own_waits,
            wanted_wait: self.wanted_wait,
            is_stuck: self.is_stuck,
            fails_reads: self.failed_reads.fails_now(),
            is_unproven: !self.failed_reads.is_proven(),
            good_reads: self.trials.good_reads,
        }
    }
}

impl Server {
    /// What only the process knows of its disk: the store's queues, and since when it has been
    /// writing its record of the map, if it is. Say so before each tick.
    pub fn note_disk(&mut self, queueing: Queueing, recording_since: Option<Time>) {
        let (me, device) = (self.host.me.server, &mut self.host.health.device);
        device.note_queueing(queueing);
        device.recording_since = recording_since;
        device.is_in_sync = self.shards.by_id.values().any(|it| it.entry.has_in_sync(me));
    }
}
