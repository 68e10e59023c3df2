use onecopy_protocol::timing::TICK;

use super::*;

/// A device on a clock of its own.
#[derive(Default)]
struct Watched {
    device: Device,
    stalls: Stalls,
    now: Time,
}

impl Watched {
    fn run(&mut self, time: Duration, mut each_tick: impl FnMut(&mut Device, Time)) {
        let end = self.now + time;
        while self.now < end {
            self.now = self.now + TICK;
            each_tick(&mut self.device, self.now);
            self.stalls.tick(self.now);
            self.device.measure_lag(self.now, &self.stalls, DiskHealth::default());
        }
    }

    fn begin_read(&mut self) {
        let (addr, version, term) = Default::default();
        let load = Load { addr, version, term, purpose: Purpose::Probe };
        self.device.loads.insert(0, (load, self.now));
    }

    fn read_for(&mut self, time: Duration) {
        self.begin_read();
        self.run(time, |_, _| {});
        self.device.finish_load(self.now, 0);
    }
}

#[test]
fn time_in_the_servers_own_queues_is_no_lag_but_ends_reading_ahead() {
    let mut it = Watched::default();
    it.begin_read();
    it.device.staged = Ticket(1);
    it.run(2 * DISK_PATIENCE, |device, now| {
        device.queueing = Queueing { reads_until: now, writes_until: now };
    });
    assert_eq!(it.device.speed(it.now), DiskSpeed::Normal);
    assert!(!it.device.has_time_ahead());
    it.run(DISK_PATIENCE + TICK, |device, now| device.queueing.reads_until = now);
    assert_eq!(it.device.speed(it.now), DiskSpeed::Crawling);
}

#[test]
fn the_first_of_two_slow_disks_to_finish_judges_nobody() {
    let mut it = Watched::default();
    it.read_for(DISK_PATIENCE + TICK);
    it.run(PROBATION / 2, |_, _| {});
    assert!(!it.device.is_prompt());
    it.run(PROBATION / 2, |_, _| {});
    assert!(it.device.is_prompt());
}

#[test]
fn a_record_of_the_map_that_hangs_silences_no_lane_that_is_in_sync() {
    let mut it = Watched::default();
    (it.device.recording_since, it.device.is_in_sync) = (Some(it.now), true);
    it.run(2 * DISK_PATIENCE, |_, _| {});
    it.device.check_progress(&it.stalls, DiskHealth::default());
    assert!(!it.device.is_hung && !it.device.is_prompt());
    assert_eq!(it.device.speed(it.now), DiskSpeed::Crawling);
}
