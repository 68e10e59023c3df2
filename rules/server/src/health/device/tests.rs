use onecopy_protocol::timing::TICK;

use super::*;
use crate::disk::Service;

/// A device on a clock of its own.
#[derive(Default)]
struct Watched {
    device: Device,
    stalls: Stalls,
    now: Time,
    other_lanes: DiskHealth,
}

impl Device {
    fn note_durable(&mut self, now: Time, ticket: Ticket) {
        (self.work.durable, self.work.writes_moved) = (ticket, now);
    }
}

fn at_rate(rate: u32) -> ReadTimes {
    [Some(Duration::from_secs(1) / rate), None]
}

impl Watched {
    fn run(&mut self, time: Duration, mut each_tick: impl FnMut(&mut Device, Time)) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.now + TICK;
            each_tick(&mut self.device, self.now);
            self.stalls.tick(self.now);
            self.device.measure_lag(self.now, &self.stalls, self.other_lanes);
        }
    }

    fn begin_read(&mut self) {
        self.device.work.oldest_load = Some(self.now);
    }

    /// A queue of reads goes on at `rate` a second, beside a partner that does `partners_rate`.
    fn read_at(&mut self, rate: u32, partners_rate: u32, time: Duration) {
        self.run(time, |device, now| {
            let Service { reads, busy, .. } = device.queueing.service[0];
            let reads = reads + (TICK * rate).as_secs_f64().round() as u64;
            let service =
                [Service { reads, busy: busy + TICK, has_queue: true }, Service::default()];
            let queueing = Queueing { reads_until: now, service, ..Queueing::default() };
            device.compare_pace(now, queueing, [at_rate(partners_rate)].into_iter());
        });
    }

    /// Keeps 2,048 writes queued for 20 s, and commits `rate` a second. Tells when it counts as slow, if it does.
    fn write_at(&mut self, rate: u32, partners: &[WriteTimes]) -> Option<Duration> {
        const GROUP: u32 = 256;
        let (began, took) = (self.now, writing(rate, GROUP).per_commit);
        let (mut commit_ends, mut slow_after) = (began + took, None);
        self.run(Duration::from_secs(20), |device, now| {
            if device.speed(now) == DiskSpeed::Slow {
                slow_after.get_or_insert(device.now - began);
            }
            while commit_ends <= now {
                device.queueing.commits.add(GROUP, took);
                device.note_durable(now, Ticket(device.work.durable.0 + u64::from(GROUP)));
                commit_ends = commit_ends + took;
            }
            device.work.staged = Ticket(device.work.durable.0 + 2048);
            device.compare_writes(now, partners.iter().copied());
        });
        slow_after
    }

    fn read_for(&mut self, time: Duration) {
        self.begin_read();
        self.run(time, |_, _| {});
        (self.device.work.oldest_load, self.device.work.loads_moved) = (None, self.now);
    }
}

#[test]
fn time_in_the_servers_own_queues_is_no_lag_but_ends_reading_ahead() {
    let mut it = Watched::default();
    it.begin_read();
    it.device.work.staged = Ticket(1);
    it.run(2 * DISK_PATIENCE, |device, now| {
        device.queueing = Queueing { reads_until: now, writes_until: now, ..Default::default() };
    });
    assert_eq!(it.device.speed(it.now), DiskSpeed::Normal);
    assert!(!it.device.has_time_ahead());
    it.run(DISK_PATIENCE + TICK, |device, now| device.queueing.reads_until = now);
    assert_eq!(it.device.speed(it.now), DiskSpeed::Slow);
}

#[test]
fn the_first_of_two_slow_disks_to_finish_judges_nobody() {
    let mut it = Watched::default();
    it.read_for(DISK_PATIENCE + TICK);
    it.run(PROBATION / 2, |_, _| {});
    assert!(!it.device.may_judge(ReadTimes::default()));
    it.run(PROBATION / 2, |_, _| {});
    assert!(it.device.may_judge(ReadTimes::default()));
}

#[test]
fn a_record_of_the_map_that_hangs_silences_no_lane_that_is_in_sync() {
    let mut it = Watched::default();
    (it.device.recording_since, it.device.is_in_sync) = (Some(it.now), true);
    it.run(2 * DISK_PATIENCE, |_, _| {});
    it.device.check_progress(&it.stalls, DiskHealth::default());
    assert!(!it.device.is_hung() && !it.device.may_judge(ReadTimes::default()));
    assert_eq!(it.device.speed(it.now), DiskSpeed::Slow);
}

#[test]
fn a_queue_is_lag_only_beside_a_partner_that_reads_far_quicker() {
    for (partners_rate, speed) in [(600, DiskSpeed::Normal), (3000, DiskSpeed::Slow)] {
        let mut it = Watched::default();
        it.read_at(3000, 3000, 2 * DISK_PATIENCE);
        it.begin_read();
        it.read_at(300, partners_rate, DISK_PATIENCE + 2 * TICK);
        assert_eq!(it.device.speed(it.now), speed);
    }
}

/// Callers read 250 blocks a second from each of two disks. One ends 150 a second, and the other up
/// to `partners_rate`. Tells how long a read has waited when the first is dropped, if it is.
fn wait_until_dropped(partners_rate: u32) -> Option<Duration> {
    const DEVICE_DEPTH: u32 = 128;
    let (mut slow, mut partner) = (Watched::default(), Watched::default());
    let (mut trials_left, mut trials_ended) = (0.0, 0.0);
    slow.begin_read();
    while slow.now - Time::ZERO < Duration::from_secs(20) {
        slow.run(TICK, |device, now| {
            let busy = now - Time::ZERO;
            device.work.oldest_load = Some(Time::ZERO + busy * 150 / 250);
            let has_queue = busy * (250 - 150) > Duration::from_secs(DEVICE_DEPTH.into());
            let service = Service { reads: (busy * 150).as_secs(), busy, has_queue };
            let reads_until = Time::ZERO + busy.saturating_sub(Duration::from_secs(256) / 150);
            let service = [service, Service::default()];
            let queueing = Queueing { reads_until, service, ..Queueing::default() };
            device.compare_pace(now, queueing, [partner.device.read_times()].into_iter());
        });
        partner.run(TICK, |device, now| {
            if slow.device.wants_comparing() && trials_left == 0.0 {
                trials_left = device.gauge.next_batch(now) as f64;
            }
            let ended = (TICK * (partners_rate - 250)).as_secs_f64().min(trials_left);
            (trials_left, trials_ended) = (trials_left - ended, trials_ended + ended);
            // At 5 ms for a read, its callers alone keep it busy.
            let busy = now - Time::ZERO;
            let reads = (busy * 250).as_secs() + trials_ended as u64;
            let service = [Service { reads, busy, has_queue: false }, Service::default()];
            device.compare_pace(now, Queueing { service, ..Queueing::default() }, [].into_iter());
        });
        if slow.device.speed(slow.now) == DiskSpeed::Slow
            && partner.device.may_judge(slow.device.read_times())
        {
            return Some(slow.device.wait);
        }
    }
    None
}

#[test]
fn a_disk_that_is_four_times_slower_than_a_partner_with_few_reads_is_dropped_in_time() {
    for partners_rate in [25_600, 600] {
        let waited = wait_until_dropped(partners_rate).expect("the slow disk stays");
        // That leaves 2 s of a call's 5 for the failover.
        assert!(waited < Duration::from_secs(3), "{waited:?} beside {partners_rate} a second");
    }
    assert_eq!(wait_until_dropped(400), None);
}

/// The times of a disk that writes `rate` blocks a second, in commits of `blocks`.
fn writing(rate: u32, blocks: u32) -> WriteTimes {
    let per_block = Duration::from_secs(1) / rate;
    WriteTimes { per_block, per_commit: per_block * blocks }
}

#[test]
fn a_queue_of_writes_does_not_have_a_disk_dropped_by_an_idle_equal() {
    // The partner has the same writes, or half of them. A third server has none, or a few.
    let partners: [&[_]; 3] =
        [&[writing(600, 256)], &[writing(600, 128)], &[writing(600, 256), writing(100, 1)]];
    for partners in partners {
        assert_eq!(Watched::default().write_at(600, partners), None, "{partners:?}");
    }
}

#[test]
fn a_lane_that_hears_only_an_idle_partner_goes_by_the_partners_of_the_other_lanes() {
    let is_slow_beside = |others_partner| {
        let mut other = Watched::default();
        other.write_at(600, &[others_partner]);
        let other_lanes = DiskHealth { writes: other.device.health().writes, ..Default::default() };
        Watched { other_lanes, ..Watched::default() }.write_at(600, &[writing(100, 1)]).is_some()
    };
    assert_eq!([writing(600, 256), writing(20_000, 256)].map(is_slow_beside), [false, true]);
}

#[test]
fn a_write_that_waits_behind_other_lanes_commits_shows_no_hung_disk_until_those_stop() {
    let (mut it, partners) = (Watched::default(), [writing(600, 15)]);
    it.device.work.staged = Ticket(1);
    let mut has_failed_after = |blocks| {
        it.run(2 * DISK_PATIENCE, |device, now| {
            device.queueing.commits.add(blocks, TICK);
            device.compare_writes(now, partners.into_iter());
        });
        it.device.check_progress(&it.stalls, DiskHealth::default());
        [it.device.is_hung(), it.device.speed(it.now) == DiskSpeed::Slow]
    };
    assert_eq!([15, 0].map(&mut has_failed_after), [[false; 2], [true; 2]]);
}

#[test]
fn a_disk_that_writes_far_slower_than_its_partners_is_slow_as_soon_as_a_write_has_waited() {
    // With few blocks in a commit, a quick partner seems as slow. Or another is truly as slow.
    let partners: [&[_]; 3] =
        [&[writing(600, 256)], &[writing(250, 2)], &[writing(150, 256), writing(600, 256)]];
    for partners in partners {
        let mut it = Watched::default();
        assert_eq!(it.write_at(20_000, &[writing(20_000, 256)]), None);
        let took = it.write_at(150, partners).expect("the slow disk stays");
        assert!(took <= DISK_PATIENCE + 2 * TICK, "{took:?} beside {partners:?}");
    }
}

/// A disk falls to 200 writes a second. Its mirror is quick, and a third server's commits take 600 ms.
fn wait_beside_slow_syncs(thirds_rate: u32) -> Option<Duration> {
    let partners = [writing(400, 4), writing(thirds_rate, thirds_rate * 6 / 10)];
    Watched::default().write_at(200, &partners)
}

#[test]
fn the_slow_syncs_of_a_partner_with_few_writes_excuse_no_slow_disk() {
    let took = wait_beside_slow_syncs(20).expect("the slow disk stays");
    assert!(took <= DISK_PATIENCE + 2 * TICK, "{took:?}");
}

/// Known issue 448.
#[test]
#[should_panic(expected = "the slow disk stays")]
fn the_slow_syncs_of_a_partner_with_many_other_writes_excuse_no_slow_disk() {
    wait_beside_slow_syncs(400).expect("the slow disk stays");
}

#[test]
fn a_disk_that_kept_pace_with_its_partner_is_slow_once_its_commits_stop() {
    let (mut it, partners) = (Watched::default(), [writing(600, 256)]);
    assert_eq!(it.write_at(600, &partners), None);
    it.run(DISK_PATIENCE + TICK, |device, now| device.compare_writes(now, partners.into_iter()));
    assert_eq!(it.device.speed(it.now), DiskSpeed::Slow);
}

/// A known issue: nothing shows how many writes the disk of a partner with few could do.
#[test]
#[should_panic(expected = "load alone has it dropped")]
fn a_disk_with_far_more_writes_than_each_of_its_equals_is_not_dropped() {
    let slow_after = Watched::default().write_at(600, &[writing(500, 32); 8]);
    assert_eq!(slow_after, None, "load alone has it dropped");
}

#[test]
fn a_disk_that_has_recovered_from_slow_reads_judges_only_one_that_is_far_slower() {
    let mut it = Watched::default();
    it.read_for(DISK_PATIENCE + TICK);
    it.read_at(3000, 3000, PROMPT);
    assert!(it.device.may_judge(at_rate(300)) && !it.device.may_judge(at_rate(2000)));
}

#[test]
fn a_disk_that_has_recovered_from_a_slow_sync_judges_at_once() {
    let mut it = Watched::default();
    it.device.work.staged = Ticket(1);
    it.run(DISK_PATIENCE + 2 * TICK, |_, _| {});
    assert_eq!(it.device.speed(it.now), DiskSpeed::Slow);
    it.run(TICK, |device, now| device.note_durable(now, Ticket(1)));
    assert!(it.device.may_judge(ReadTimes::default()));
}
