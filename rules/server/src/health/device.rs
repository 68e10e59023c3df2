//! The work that a server has given its disk, and whether the disk is still doing it.

mod gauge;
mod pace;
#[cfg(test)]
mod tests;
mod write_pace;

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::Duration;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_protocol::timing::{DISK_PATIENCE, Stalls};
use onecopy_wire::peer::{DiskSpeed, ReadTimes, Record, WriteTimes};
use onecopy_wire::{BlockAddr, Content, ShardId, Time, Version, ZERO_BLOCK};
use rustc_hash::{FxHashMap, FxHashSet};

use self::gauge::Gauge;
use self::pace::ReadPace;
pub(crate) use self::write_pace::WriteComparison;
use self::write_pace::WritePace;
use crate::Server;
use crate::disk::{Intact, Queueing, ShardState, Ticket};
use crate::health::failed_reads::FailedReads;
use crate::health::lies::{Liar, Question};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::lane::siblings::DiskHealth;
use crate::repair::rereading::Rereading;

/// Past this many loads, reads are pushed back.
const MAX_LOADS: usize = 8192;
/// Past this many loads, reloads wait, so that they never queue ahead of a caller for long.
const RELOAD_BELOW: usize = 64;
/// Past this many loads, or while the oldest work has waited this long, nothing is read ahead.
const READ_AHEAD_BELOW: usize = 256;
const READ_AHEAD_LAG: Duration = Duration::from_millis(100);
/// The length of the population queue.
const MAX_RELOADS: usize = 1024;

/// A disk with less lag is prompt.
const PROMPT: Duration = DISK_PATIENCE.checked_div(4).expect("4 is not zero");
/// How long a disk that was slow is given no resync, since writes would wait for it again.
const PROBATION: Duration = Duration::from_secs(5);
/// For this long after it was slow, a disk leads only once it has been prompt for as long as a probation.
const DISTRUST: Duration = Duration::from_secs(60);

/// An unwritten block.
pub(crate) static ZEROS: LazyLock<Content<'static>> = LazyLock::new(|| Content::of(&ZERO_BLOCK));

#[derive(Default)]
pub(crate) struct Device {
    staged: Ticket,
    pub durable: Ticket,
    /// With when each began.
    loads: FxHashMap<u64, (Load, Time)>,
    last_tag: u64,
    /// The loads whose blocks have been repaired since they began.
    overtaken: FxHashSet<u64>,
    reloads: VecDeque<BlockAddr>,
    /// When each kind of work last made progress, or began.
    writes_moved: Time,
    loads_moved: Time,
    /// It has stopped doing this lane's work.
    is_stuck: bool,
    /// It has stopped doing that of any lane.
    pub is_hung: bool,
    pub failed_reads: FailedReads,
    pub rereading: Rereading,
    /// As of the last commit.
    pub was_full: bool,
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
    /// The disk may hold blocks of deleted volumes.
    pub purge_due: bool,
    pub(super) liar: Liar,
}

impl Device {
    pub fn new() -> Self {
        Self { purge_due: true, ..Self::default() }
    }

    pub fn note_durable(&mut self, now: Time, ticket: Ticket) {
        if ticket > self.durable {
            (self.durable, self.writes_moved) = (ticket, now);
        }
    }

    /// Also says whether a repair has overtaken it.
    pub fn finish_load(&mut self, now: Time, tag: u64) -> (Load, bool) {
        self.loads_moved = now;
        let (load, _) = self.loads.remove(&tag).expect("each load finishes once");
        (load, !self.overtaken.is_empty() && self.overtaken.remove(&tag))
    }

    /// The block has new bytes at the version that it had.
    fn note_repair(&mut self, addr: BlockAddr) {
        let is_overtaken = |load: &Load| {
            load.addr == addr && !load.purpose.is_of_replaced() && load.purpose != Purpose::Probe
        };
        let loads = self.loads.iter().filter(|(_, (load, _))| is_overtaken(load));
        self.overtaken.extend(loads.map(|(&tag, _)| tag));
    }

    pub fn is_swamped(&self) -> bool {
        self.loads.len() >= MAX_LOADS
    }

    pub fn is_loading(&self, is_meant: impl Fn(&Load) -> bool) -> bool {
        self.loads.values().any(|(load, _)| is_meant(load))
    }

    /// Whether work that nobody waits for would not queue ahead of a caller for long.
    pub fn has_time(&self) -> bool {
        self.loads.len() < RELOAD_BELOW
    }

    pub fn has_time_ahead(&self) -> bool {
        self.loads.len() < READ_AHEAD_BELOW && self.wait < READ_AHEAD_LAG
    }

    /// How many blocks the population queue holds.
    pub fn reloads_queued(&self) -> usize {
        self.reloads.len()
    }

    /// How many more blocks the population queue takes.
    pub fn reload_room(&self) -> usize {
        MAX_RELOADS - self.reloads.len()
    }

    /// Says whether there was room.
    pub fn queue_reload(&mut self, addr: BlockAddr) -> bool {
        let has_room = self.reload_room() > 0;
        self.reloads.extend(has_room.then_some(addr));
        has_room
    }

    pub fn next_reload(&mut self) -> Option<BlockAddr> {
        self.has_time().then(|| self.reloads.pop_front())?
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
    pub fn measure_lag(&mut self, now: Time, stalls: &Stalls, elsewhere: DiskHealth) {
        if self.unsynced.back().is_none_or(|&(last, _)| last < self.staged) {
            self.unsynced.push_back((self.staged, now));
        }
        while self.unsynced.pop_front_if(|(ticket, _)| *ticket <= self.durable).is_some() {}
        let read = self.loads.values().map(|&(_, began)| began).min();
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
            self.writes_moved = now;
        }
        let writes_until = if is_load { self.writes_moved } else { excused.writes_until };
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
    pub fn check_progress(&mut self, stalls: &Stalls, elsewhere: DiskHealth) -> bool {
        let stuck = |has_work, moved| has_work && stalls.waited(moved) > DISK_PATIENCE;
        self.is_stuck = Guard::HungDiskFails.holds()
            && (stuck(self.staged > self.durable, self.writes_moved)
                || stuck(!self.loads.is_empty(), self.loads_moved));
        let cannot_record =
            self.recording_since.is_some_and(|since| stuck(!self.is_in_sync, since));
        let is_hung = self.is_stuck || elsewhere.is_stuck || cannot_record;
        let is_hung = self.liar.answer(Question::DiskHangs, None, is_hung);
        std::mem::replace(&mut self.is_hung, is_hung) != is_hung
    }

    /// What this lane itself sees, so that no two lanes keep each other's verdict alive.
    pub fn health(&self) -> DiskHealth {
        let fails_reads = self.failed_reads.fails_now;
        let (wait, lag, queue_lag) = (self.own_wait, self.own_lag, self.own_queue_lag);
        let (writes, is_stuck) = (self.write_comparison, self.is_stuck);
        DiskHealth { wait, lag, queue_lag, writes, is_stuck, fails_reads }
    }
}

impl Server {
    /// What only the process knows of its disk: the store's queues, and since when it has been
    /// writing its record of the map, if it is. Say so before each tick.
    pub fn note_disk(&mut self, queueing: Queueing, recording_since: Option<Time>) {
        let (me, device) = (self.host.me.server, &mut self.host.device);
        let linked = self.host.partners.links.values().filter(|it| it.link.is_some());
        device.compare_pace(device.now, queueing, linked.clone().map(|it| it.read_times));
        let speakers = linked.filter(|it| it.speaker(&self.host.stalls).is_some());
        device.compare_writes(device.now, speakers.filter_map(|it| it.write_times));
        device.recording_since = recording_since;
        device.is_in_sync = self.shards.by_id.values().any(|it| it.entry.has_in_sync(me));
    }
}

impl Cx<'_> {
    /// Starts to make a record durable, without showing it to readers.
    pub fn stage(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        let ticket = self.disk.stage(shard, record);
        self.note_staged(ticket)
    }

    /// Stages a missing version and publishes it at once.
    pub fn apply_missing(&mut self, shard: ShardId, addr: BlockAddr, version: Version) -> Ticket {
        let ticket = self.disk.stage_missing(shard, addr, version);
        self.publish(ticket, addr);
        self.note_staged(ticket)
    }

    fn note_staged(&mut self, ticket: Ticket) -> Ticket {
        let device = &mut self.host.device;
        assert!(ticket > device.staged, "tickets rise");
        if device.staged <= device.durable {
            device.writes_moved = self.now;
        }
        device.staged = ticket;
        ticket
    }

    pub fn publish(&mut self, ticket: Ticket, addr: BlockAddr) {
        self.disk.publish(ticket);
        self.host.device.purge_due |= is_deleted(&self.host.volumes, addr);
    }

    /// Stages a record and publishes it at once.
    pub fn apply(&mut self, shard: ShardId, record: &Record<'_>) -> Ticket {
        if let Record::Copy { addr, version, .. } = *record
            && self.disk.version(shard, addr) == version
        {
            self.host.device.note_repair(addr);
        }
        let ticket = self.stage(shard, record);
        if let Record::Write { addr, .. } | Record::Copy { addr, .. } = *record {
            self.publish(ticket, addr);
        }
        ticket
    }

    /// As [`Self::apply`], unless the record has bytes that fail their checksum. Returns those too.
    pub fn apply_if_intact(
        &mut self,
        shard: ShardId,
        record: &Record<'_>,
    ) -> Option<(Ticket, Option<Intact>)> {
        let (Record::Write { content: Some(content), .. }
        | Record::Copy { content: Some(content), .. }) = *record
        else {
            return Some((self.apply(shard, record), None));
        };
        let (copy, mut record) = (self.disk.take_in(content)?, record.clone());
        if let Record::Write { content, .. } | Record::Copy { content, .. } = &mut record {
            *content = Some(copy.content());
        }
        Some((self.apply(shard, &record), Some(copy.clone())))
    }

    /// Records that the disk holds all of a shard, up to its present position.
    pub fn mark_complete(&mut self, shard: ShardId) -> Ticket {
        let &ShardState { position, term, .. } = self.disk.state(shard);
        self.stage(shard, &Record::Mark { position, term, complete: true, receipts: None })
    }

    pub fn is_durable(&self, ticket: Ticket) -> bool {
        ticket <= self.host.device.durable
    }

    pub fn load(&mut self, shard: ShardId, load: Load) {
        let tag = self.note_load(load);
        match load.purpose.is_of_replaced() {
            true => self.disk.read_replaced(shard, load.addr, load.version, tag),
            false => self.disk.read(shard, load.addr, tag),
        }
    }

    pub fn probe(&mut self) {
        let (addr, version, term) = Default::default();
        let tag = self.note_load(Load { addr, version, term, purpose: Purpose::Probe });
        self.disk.probe(tag);
    }

    pub fn note_load(&mut self, load: Load) -> u64 {
        let device = &mut self.host.device;
        if device.loads.is_empty() {
            device.loads_moved = self.now;
        }
        device.last_tag += 1;
        device.loads.insert(device.last_tag, (load, self.now));
        device.last_tag
    }

    pub fn purge_deleted_volumes(&mut self) {
        if std::mem::take(&mut self.host.device.purge_due) {
            self.disk.drop_volumes(&|volume| self.host.volumes.is_deleted(volume));
        }
    }
}
