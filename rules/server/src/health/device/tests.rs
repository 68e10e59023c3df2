use onecopy_protocol::health::LASTING;
use onecopy_protocol::timing::TICK;

use super::*;

const FLASH: usize = 0;
const DISK: usize = 1;
const NONE: Duration = Duration::ZERO;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// What a server's devices do, tick after tick.
#[derive(Clone, Copy, Default)]
struct Doing {
    /// For each tier, how many blocks a commit has, and how long it takes.
    commits: [Option<(u32, Duration)>; 2],
    /// For each tier, its good reads and its failed ones in a second.
    reads: [Option<(u64, u64)>; 2],
    /// How long the oldest work comes to wait.
    wait: Duration,
    holds_back: bool,
}

fn writing(rate: u32, blocks: u32, wait: Duration) -> Doing {
    Doing { commits: [Some((blocks, ms(1000) * blocks / rate)), None], wait, ..Doing::default() }
}

/// With 2,048 writes queued.
fn swamped(rate: u32) -> Doing {
    writing(rate, 256, ms(2_048_000) / rate)
}

fn reading(rate: u64, wait: Duration) -> Doing {
    Doing { reads: [Some((rate, 0)), None], wait, ..Doing::default() }
}

/// Flash is quick, and rounds move blocks down to a disk whose commits take so long.
fn demoting(commit: Duration, reads: (u64, u64), holds_back: bool) -> Doing {
    let commits = [Some((4, ms(1))), Some((128, commit))];
    let wait = if holds_back { ms(1000) } else { NONE };
    Doing { commits, reads: [None, Some(reads)], wait, holds_back }
}

/// A device on a clock of its own.
#[derive(Default)]
struct Watched {
    device: Device,
    stalls: Stalls,
    totals: Queueing,
    /// The time that each tier's open commit has taken.
    committing: [Duration; 2],
    wait: Duration,
}

impl Watched {
    fn tick(&mut self, doing: Doing) {
        let now = self.device.now + TICK;
        for at in [FLASH, DISK] {
            let (service, commits) = (&mut self.totals.service[at], &mut self.totals.commits[at]);
            commits.is_open = doing.commits[at].is_some();
            if let Some((blocks, takes)) = doing.commits[at] {
                self.committing[at] += TICK;
                while let Some(rest) = self.committing[at].checked_sub(takes) {
                    self.committing[at] = rest;
                    commits.add(blocks, takes);
                }
            }
            service.is_open = doing.reads[at].is_some();
            if let Some((good, failed)) = doing.reads[at] {
                let by = |time: Time, rate| time.0 * rate / 1_000_000_000;
                service.reads += by(now, good) - by(self.device.now, good);
                service.failed += by(now, failed) - by(self.device.now, failed);
                service.answered = service.reads + service.failed;
                service.busy += TICK;
            }
        }
        self.totals.holds_back = doing.holds_back;
        self.totals.service[DISK].has_queue = doing.holds_back;
        self.wait = doing.wait.min(self.wait + TICK);
        let waits =
            if doing.commits[FLASH].is_some() { [NONE, self.wait] } else { [self.wait, NONE] };
        self.stalls.tick(now);
        self.device.note_queueing(self.totals);
        let elsewhere = DiskReport { waits, wanted_wait: waits[0], ..DiskReport::default() };
        self.device.measure_lag(now, &self.stalls, elsewhere);
        self.device.check_progress(&self.stalls, DiskReport::default());
    }

    fn run(&mut self, time: Duration, doing: Doing) {
        (0..time.div_duration_f64(TICK) as u32).for_each(|_| self.tick(doing));
    }

    fn accuses(&self, Self { device, .. }: &Self) -> bool {
        self.device
            .shortfall_of(device.rates(), device.write_rates(), device.is_overdue())
            .is_some()
    }
}

/// Two servers do the same at first. Tells how soon after that the first is reported, if it is.
fn dropped_after(at_first: Doing, its: Doing, partners: Doing) -> Option<Duration> {
    let [mut it, mut partner] = [(); 2].map(|()| Watched::default());
    it.run(ms(3000), at_first);
    partner.run(ms(3000), at_first);
    let mut lasted = NONE;
    (1..800).map(|tick| TICK * tick).find(|_| {
        it.tick(its);
        partner.tick(partners);
        lasted = if partner.accuses(&it) { lasted + TICK } else { NONE };
        lasted > LASTING
    })
}

/// That leaves 2 s of a call's 5 for the failover.
#[track_caller]
fn assert_dropped(at_first: Doing, its: Doing, partners: Doing) {
    let took = dropped_after(at_first, its, partners).expect("the slow disk stays");
    assert!(took < ms(3000), "{took:?}");
}

#[test]
fn a_record_of_the_map_that_hangs_silences_no_lane_that_is_in_sync_and_judges_nobody() {
    let mut it = Watched::default();
    (it.device.recording_since, it.device.is_in_sync) = (Some(Time::ZERO), true);
    it.run(ms(5000), Doing::default());
    assert!(!it.device.is_hung() && !it.accuses(&it));
    assert!(Watched::default().accuses(&it));
}

#[test]
fn time_in_the_servers_own_queues_is_no_lag_but_ends_reading_ahead() {
    let mut it = Watched::default();
    it.run(2 * DISK_PATIENCE, reading(3000, ms(5000)));
    assert!(!Watched::default().accuses(&it) && !it.device.is_hung());
    assert!(!it.device.has_time_ahead());
}

#[test]
fn a_queue_is_lag_only_beside_a_partner_that_reads_far_quicker() {
    let (before, slow) = (reading(3000, ms(200)), reading(300, ms(2000)));
    assert_eq!(dropped_after(before, slow, reading(600, ms(200))), None);
    assert_dropped(before, slow, before);
}

#[test]
fn a_disk_that_is_four_times_slower_than_a_partner_with_few_reads_is_dropped_in_time() {
    let (idle, slow) = (Doing::default(), reading(145, ms(8000)));
    [25_600, 600].into_iter().for_each(|rate| assert_dropped(idle, slow, reading(rate, NONE)));
    assert_eq!(dropped_after(idle, slow, reading(250, NONE)), None);
}

#[test]
fn a_queue_of_writes_does_not_have_a_disk_dropped_by_an_idle_equal() {
    for (rate, blocks) in [(600, 256), (600, 128), (100, 1), (500, 32)] {
        assert_eq!(
            dropped_after(Doing::default(), swamped(600), writing(rate, blocks, NONE)),
            None
        );
    }
}

#[test]
fn a_disk_that_writes_far_slower_than_its_partners_is_dropped_in_time() {
    // With few blocks in a commit, a quick partner seems as slow.
    for partners in [writing(600, 256, NONE), writing(250, 2, NONE)] {
        assert_dropped(swamped(20_000), swamped(150), partners);
    }
}

#[test]
fn a_disk_that_kept_pace_with_its_partner_is_dropped_once_its_commits_stop() {
    let mut it = Watched::default();
    it.device.work.staged = RecordId(1);
    it.run(ms(5000), swamped(600));
    assert!(!it.device.is_hung());
    it.run(DISK_PATIENCE + TICK, writing(1, 256, ms(60_000)));
    assert!(it.device.is_hung());
}

#[test]
fn a_disk_that_is_half_as_quick_as_its_partner_is_dropped_once_its_work_is_overdue() {
    let partners = writing(450, 4, NONE);
    assert_eq!(dropped_after(Doing::default(), writing(200, 64, ms(1000)), partners), None);
    let took = dropped_after(Doing::default(), swamped(200), partners).expect("it stays");
    assert!(took <= DISK_PATIENCE + LASTING + 2 * TICK, "{took:?}");
}

#[test]
fn a_disk_that_is_sent_little_is_slow_only_if_its_commits_have_become_longer() {
    let (bulk, idle) = (writing(4000, 240, ms(200)), Doing::default());
    assert_eq!(dropped_after(bulk, writing(100, 6, ms(180)), idle), None);
    assert_dropped(bulk, writing(100, 60, ms(1800)), idle);
}

#[test]
fn a_disk_that_is_sent_little_is_not_held_against_commits_that_its_partner_no_longer_makes() {
    let [mut it, mut partner] = [(); 2].map(|()| Watched::default());
    partner.run(ms(1000), writing(1000, 1, NONE));
    partner.run(ms(3000), writing(4000, 240, ms(200)));
    partner.run(ms(3000), Doing::default());
    it.run(ms(3000), writing(100, 6, ms(180)));
    assert!(!partner.accuses(&it));
}

#[test]
fn a_disk_behind_flash_that_holds_writes_back_is_dropped_only_if_it_is_dead_or_crawls() {
    let sound = demoting(ms(30), (2000, 0), false);
    assert_eq!(dropped_after(sound, demoting(ms(30), (2000, 0), true), sound), None);
    assert_dropped(sound, demoting(ms(30), (0, 50_000), true), sound);
    assert_dropped(sound, demoting(ms(1500), (2000, 0), true), sound);
}

#[test]
fn quick_errors_make_no_baseline() {
    let dead = Doing { reads: [Some((0, 50_000)), None], ..Doing::default() };
    assert_eq!(dropped_after(reading(450, NONE), reading(450, ms(4000)), dead), None);
}

#[test]
fn commits_of_other_writes_excuse_a_wait_unless_it_is_for_the_disk_behind_flash() {
    let hangs = |doing| {
        let mut it = Watched::default();
        it.device.work.staged = RecordId(1);
        it.run(2 * DISK_PATIENCE, doing);
        it.device.is_hung()
    };
    let others = writing(600, 15, NONE);
    let cases = [others, Doing::default(), Doing { holds_back: true, ..others }];
    assert_eq!(cases.map(hangs), [false, true, true]);
}

#[test]
fn reads_of_one_tier_hide_no_hang_of_the_other() {
    for reads in [[Some((0, 0)), Some((500, 0))], [Some((500, 0)), Some((0, 0))]] {
        let mut it = Watched::default();
        it.run(DISK_PATIENCE + 2 * TICK, Doing { reads, ..Doing::default() });
        assert!(it.device.is_hung());
    }
}

#[test]
fn a_disk_that_has_recovered_judges_only_one_that_is_far_slower() {
    let (mut it, idle) = (Watched::default(), Doing::default());
    it.run(ms(3000), reading(100, ms(3000)));
    it.run(ms(3000), reading(3000, NONE));
    it.run(ms(3000), writing(1, 3, ms(3000)));
    it.tick(idle);
    let accuses = |rate| {
        let mut partner = Watched::default();
        partner.run(ms(3000), reading(rate, ms(3000)));
        it.accuses(&partner)
    };
    assert_eq!([300, 2000].map(accuses), [true, false]);
}

#[test]
fn of_two_disks_that_have_both_become_slow_neither_is_dropped() {
    let slow = reading(300, ms(3000));
    assert_eq!(dropped_after(reading(3000, ms(200)), slow, slow), None);
}

#[test]
fn the_first_of_two_slow_disks_to_finish_judges_nobody() {
    let [mut first, second] = [(); 2].map(|()| {
        let mut it = Watched::default();
        it.run(ms(3000), reading(3000, ms(200)));
        it.run(ms(3000), reading(300, ms(3000)));
        it
    });
    for _ in 0..100 {
        first.tick(Doing::default());
        assert!(!first.accuses(&second));
    }
    first.run(ms(2500), Doing::default());
    assert!(first.accuses(&second));
}

#[test]
fn a_disk_with_an_idle_partner_is_judged_by_its_other_partners() {
    let is_slow_beside = |other| {
        let mut partners = [writing(100, 1, NONE), other].into_iter();
        partners.any(|it| dropped_after(Doing::default(), swamped(600), it).is_some())
    };
    let others = [600, 20_000].map(|rate| writing(rate, 256, NONE));
    assert_eq!(others.map(is_slow_beside), [false, true]);
}
