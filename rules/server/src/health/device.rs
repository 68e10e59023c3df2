//! Whether a disk still does its work, and how quickly.

mod gauge;
mod pace;
#[cfg(test)]
mod tests;
mod write_pace;

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::{DISK_PATIENCE, Stalls};
use onecopy_wire::Time;
use onecopy_wire::peer::{DiskSpeed, ReadTimes, WriteTimes};

use self::gauge::Gauge;
use self::pace::ReadPace;
pub(crate) use self::write_pace::WriteComparison;
use self::write_pace::WritePace;
use crate::Server;
use crate::disk::{Queueing, Ticket};
use crate::health::failed_reads::FailedReads;
use crate::health::lies::{Liar, Question};
use crate::lane::disk_work::Progress;
use crate::lane::siblings::DiskHealth;

/// While the oldest work has waited this long, nothing is read ahead.
const READ_AHEAD_LAG: Duration = Duration::from_millis(100);
/// A disk with less lag is prompt.
const PROMPT: Duration = DISK_PATIENCE.checked_div(4).expect("4 is not zero");
/// How long a disk that was slow is given no resync, since writes would wait for it again.
const PROBATION: Duration = Duration::from_secs(5);
/// For this long after it was slow, a disk leads only once it has been prompt for as long as a probation.
const DISTRUST: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Device {
    /// As it was last shown.
    work: Progress,
    /// It has stopped doing this lane's work.
    is_stuck: bool,
    /// It has stopped doing that of any lane.
    is_hung: bool,
    pub(super) failed_reads: FailedReads,
    /// The last ticket at each tick that saw a new one, until it is durable.
    unsynced: VecDeque<(Ticket, Time)>,
    /// How long its oldest work had waited at the last tick.
    own_wait: Duration,
    /// The same, of any lane.
    wait: Duration,
    /// These leave out the time in the server's own queues, which load alone makes as long as it likes,
    /// unless a partner's disk is far quicker.
    own_lag: Duration,
    own_queue_lag: Duration,
    lag: Duration,
    paces: [ReadPace; 2],
    is_outpaced: bool,
    write_pace: WritePace,
    /// With this lane's partners.
    write_comparison: WriteComparison,
    gauge: Gauge,
    /// Since when the server has been writing its record of the map, behind which all changes wait.
    recording_since: Option<Time>,
    queueing: Queueing,
    /// The map counts on this lane for a copy.
    is_in_sync: bool,
    /// That of the last tick.
    now: Time,
    probation_ends: Time,
    /// Until then, it may only have got through its share of a burst first.
    judges_from: Time,
    distrust_ends: Time,
    /// It asks for no hand-back before this.
    leads_from: Time,
    pub(super) liar: Liar,
}

impl Device {
    pub(super) fn note_work(&mut self, work: Progress) {
        let writes_moved = work.writes_moved.max(self.work.writes_moved);
        self.work = Progress { writes_moved, ..work };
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

    /// Takes the store's account of its queues, and what the partners say of their disks.
    fn compare_pace(
        &mut self,
        now: Time,
        queueing: Queueing,
        mut partners: impl Iterator<Item = ReadTimes>,
    ) {
        self.queueing = queueing;
        self.paces.iter_mut().zip(queueing.service).for_each(|(pace, it)| pace.note(now, it));
        self.is_outpaced = partners
            .any(|times| self.paces.iter().zip(times).any(|(pace, it)| pace.is_outpaced_by(it)));
    }

    /// Call it after [`Self::compare_pace`].
    fn compare_writes(&mut self, now: Time, partners: impl Iterator<Item = WriteTimes> + Clone) {
        self.write_pace.note(now, self.queueing.commits);
        self.write_comparison = self.write_pace.compare(partners);
    }

    pub fn write_times(&self) -> Option<WriteTimes> {
        self.write_pace.times()
    }

    pub fn read_times(&self) -> ReadTimes {
        self.paces.each_ref().map(ReadPace::time_per_read)
    }

    /// Whether work queues for the disk, and some has waited for longer than `limit`.
    pub fn has_queue_over(&self, limit: Duration) -> bool {
        self.wait > limit && self.queueing.service.iter().any(|it| it.has_queue)
    }

    /// Whether its partners should show how quickly their own disks can read.
    pub fn wants_comparing(&self) -> bool {
        self.has_queue_over(PROMPT)
    }

    /// Notes how far behind the disk is. It may be far behind and still make progress.
    pub(super) fn measure_lag(&mut self, now: Time, stalls: &Stalls, elsewhere: DiskHealth) {
        if self.unsynced.back().is_none_or(|&(last, _)| last < self.work.staged) {
            self.unsynced.push_back((self.work.staged, now));
        }
        while self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.work.durable).is_some() {}
        let read = self.work.oldest_load;
        let write = self.unsynced.front().map(|&(_, staged)| staged);
        let waited = |since: Option<Time>, not_before: Time| {
            since.map_or(Duration::ZERO, |since| stalls.waited(since.max(not_before)))
        };
        self.own_wait = waited(read, Time::ZERO).max(waited(write, Time::ZERO));
        let excused = if self.is_outpaced { Queueing::default() } else { self.queueing };
        let queued_write = write.filter(|_| self.queueing.writes_until > Time::ZERO);
        self.own_queue_lag =
            waited(read, excused.reads_until).max(waited(queued_write, excused.writes_until));
        let keeps_pace = self.write_comparison.and(elsewhere.writes).keeps_pace();
        let is_load = queued_write.is_none() && keeps_pace && !self.is_outpaced;
        // All lanes' writes are in one line, so this lane's may wait for the whole of it.
        if is_load && self.write_pace.has_moved() {
            self.work.writes_moved = now;
        }
        let writes_until = if is_load { self.work.writes_moved } else { excused.writes_until };
        self.own_lag = waited(write, writes_until)
            .max(self.own_queue_lag)
            .max(waited(self.recording_since, Time::ZERO));
        (self.wait, self.lag) =
            (self.own_wait.max(elsewhere.wait), self.own_lag.max(elsewhere.lag));
        self.now = now;
        self.liar.tick(now);
        if self.own_queue_lag.max(elsewhere.queue_lag) > DISK_PATIENCE {
            self.judges_from = now + PROBATION;
        }
        if self.lag > DISK_PATIENCE {
            self.probation_ends = now + PROBATION;
        }
        if self.lag > DISK_PATIENCE || self.lag >= PROMPT && now < self.distrust_ends {
            // On probation it has no work, so that time proves nothing.
            self.leads_from = self.probation_ends.max(now) + PROBATION;
            self.distrust_ends = now + DISTRUST;
        }
    }

    pub fn speed(&self, now: Time) -> DiskSpeed {
        let is_slow = self.lag > DISK_PATIENCE && Guard::HungDiskFails.holds();
        match self.liar.answer(Question::DiskIsSlow, None, is_slow) {
            true => DiskSpeed::Slow,
            false if now < self.probation_ends => DiskSpeed::OnProbation,
            false => DiskSpeed::Normal,
        }
    }

    /// Whether it is so much quicker than a partner's slow disk that load alone cannot be the cause.
    pub fn may_judge(&self, partner: ReadTimes) -> bool {
        // Two flash caches say nothing of the disks behind them, so the last tier counts.
        let last_tier = self.paces.iter().zip(partner).rfind(|(_, time)| time.is_some());
        let is_quicker = last_tier.is_some_and(|(pace, time)| pace.outpaces(time));
        self.lag < PROMPT && (self.now >= self.judges_from || is_quicker)
    }

    /// Whether its shards may come back. Their calls would wait for the hand-over, and then for the
    /// disk to crawl again.
    pub fn is_fit_to_lead(&self) -> bool {
        self.liar.answer(Question::DiskMayLead, None, self.now >= self.leads_from)
    }

    /// Looks at the disk's progress. Says whether it has begun or ceased to hang.
    ///
    /// A record of the map that hangs counts only in a lane that has no copy in sync. Until then it
    /// is lag, so that a prompt partner drops the server, and no last copy stops.
    pub(super) fn check_progress(&mut self, stalls: &Stalls, elsewhere: DiskHealth) -> bool {
        let stuck = |has_work, moved| has_work && stalls.waited(moved) > DISK_PATIENCE;
        self.is_stuck = Guard::HungDiskFails.holds()
            && (stuck(self.work.staged > self.work.durable, self.work.writes_moved)
                || stuck(self.work.oldest_load.is_some(), self.work.loads_moved));
        let cannot_record =
            self.recording_since.is_some_and(|since| stuck(!self.is_in_sync, since));
        let is_hung = self.is_stuck || elsewhere.is_stuck || cannot_record;
        let is_hung = self.liar.answer(Question::DiskHangs, None, is_hung);
        std::mem::replace(&mut self.is_hung, is_hung) != is_hung
    }

    /// What this lane itself sees, so that no two lanes keep each other's verdict alive.
    pub fn health(&self) -> DiskHealth {
        let fails_reads = self.failed_reads.fails_now();
        let (wait, lag, queue_lag) = (self.own_wait, self.own_lag, self.own_queue_lag);
        let (writes, is_stuck) = (self.write_comparison, self.is_stuck);
        DiskHealth { wait, lag, queue_lag, writes, is_stuck, fails_reads }
    }
}

impl Server {
    /// What only the process knows of its disk: the store's queues, and since when it has been
    /// writing its record of the map, if it is. Say so before each tick.
    pub fn note_disk(&mut self, queueing: Queueing, recording_since: Option<Time>) {
        let (me, device) = (self.host.me.server, &mut self.host.health.device);
        let linked = self.host.partners.links.values().filter(|it| it.link.is_some());
        device.compare_pace(device.now, queueing, linked.clone().map(|it| it.read_times));
        let speakers = linked.filter(|it| it.speaker(&self.host.stalls).is_some());
        device.compare_writes(device.now, speakers.filter_map(|it| it.write_times));
        device.recording_since = recording_since;
        device.is_in_sync = self.shards.by_id.values().any(|it| it.entry.has_in_sync(me));
    }
}
