use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use onecopy_net::{LoopSet, Poller};

use super::*;

/// A lane's number, and the name of the thread that gave it a round.
type Round = (usize, String);

struct FakeLane {
    number: usize,
    poller: Poller,
    next_tick: Time,
    rounds: SyncSender<Round>,
    /// Its first round lasts until the sender is dropped.
    hang: Option<Receiver<()>>,
}

impl EventLoop for FakeLane {
    fn poller(&self) -> &Poller {
        &self.poller
    }

    fn deadline(&self) -> Time {
        self.next_tick
    }

    fn last_request(&self) -> Time {
        Time::ZERO
    }

    fn has_chore(&self) -> bool {
        false
    }

    fn wait_and_run(&mut self, inbox: &mut Inbox, limit: Time) -> Result<(), ServerError> {
        self.poller.wait(self.next_tick.min(limit))?;
        self.run_now(inbox)
    }

    fn run_now(&mut self, _: &mut Inbox) -> Result<(), ServerError> {
        self.poller.look(Time::ZERO, &mut ())?;
        let _ = self.rounds.try_send((self.number, thread::current().name().unwrap().into()));
        self.hang.take().map(|it| it.recv());
        self.next_tick = clock::now() + TICK;
        Ok(())
    }

    fn close(self) -> Result<(), ServerError> {
        Ok(())
    }
}

/// Starts with thread 0 carrying lanes 1 and 2. While it is stuck in `hung`, the pairs of a lane
/// and a thread in `meanwhile` must have rounds. Afterwards each idle lane is back on its own.
fn hang_carrier_in(hung: usize, meanwhile: [(usize, usize); 2]) {
    let ((sender, rounds), (release, hang)) = (sync_channel(1024), sync_channel(0));
    let (mut hang, is_ending) = (Some(hang), Arc::new(AtomicBool::new(false)));
    let lanes = (0..3).map(|number| FakeLane {
        number,
        poller: Poller::new(TICK).unwrap(),
        next_tick: Time::ZERO,
        rounds: sender.clone(),
        hang: hang.take_if(|_| number == hung),
    });
    let threads = LaneThread::of_lanes(lanes.collect(), TICK, &is_ending);
    assert!([1, 2].into_iter().all(|lane| threads[0].group.roles.hand_over(lane, 0)));
    let start =
        |it: LaneThread<_>| thread::Builder::new().name(it.own.to_string()).spawn(|| it.run());
    let threads = Vec::from_iter(threads.into_iter().map(start));
    let expect = |(lane, thread): (usize, usize)| {
        let give_up = clock::now() + Duration::from_secs(60);
        while rounds.recv_timeout(TICK).ok() != Some((lane, thread.to_string())) {
            assert!(clock::now() < give_up, "thread {thread} does not run lane {lane}");
        }
    };

    expect((hung, 0));
    meanwhile.into_iter().cycle().take(6).for_each(expect);
    drop(release);
    [(0, 0), (1, 1), (2, 2)].into_iter().for_each(expect);
    is_ending.store(true, Relaxed);
    threads.into_iter().for_each(|it| it.unwrap().join().unwrap().unwrap());
}

#[test]
fn a_carrier_that_hangs_in_its_own_lane_loses_the_others() {
    hang_carrier_in(0, [(1, 1), (2, 2)]);
}

#[test]
fn a_carrier_that_hangs_in_another_lane_gets_a_stand_in() {
    hang_carrier_in(1, [(0, 1), (2, 2)]);
}

#[test]
fn a_lane_that_has_come_home_is_offered_again_only_after_more_work() {
    let ((sender, rounds), is_ending) = (sync_channel(1), Arc::new(AtomicBool::new(false)));
    let lanes = (0..2).map(|number| {
        let (mut poller, rounds) = (Poller::new(TICK).unwrap(), sender.clone());
        poller.stay_awake(clock::now());
        FakeLane { number, poller, next_tick: Time::ZERO, rounds, hang: None }
    });
    let mut thread = LaneThread::of_lanes(lanes.collect(), Duration::ZERO, &is_ending).remove(0);
    let group = Arc::clone(&thread.group);
    // The sibling always seems to have just polled in vain.
    LoopSet::<GROUP>::new([&group.members[1].waker].into_iter()).note_idle(Time::NEVER);
    thread.run_alone().unwrap();
    assert_eq!(group.roles.of(0), Role::CarriedBy(1));
    group.send_home(1, LaneSet::ALL);
    thread::spawn(move || rounds.recv().inspect(|_| is_ending.store(true, Relaxed)));
    thread.run_alone().unwrap();
    assert_eq!(group.roles.of(0), Role::Alone);
}
