//! What the threads that drive the lanes share, under shuttle's schedules. A lost wake-up shows as a
//! deadlock, or as work that is left over once all threads have ended.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_wire::Time;
use shuttle::thread;

use super::handover::{Duties, Handover};
use super::lane_set::{Earliest, LaneSet, Offered};
use super::roll::{Listener, Roll};
use crate::admission::{Places, Room};
use crate::recipient::Recipient;
use crate::sync::{AtomicBool, AtomicU64, Mutex};

const SCHEDULES: usize = 3000;

/// Runs `threads` threads over a new `T`, and then `check`, in many orders.
fn explore<T: Send + Sync + 'static>(
    new: fn() -> T,
    threads: usize,
    work: fn(&T, usize),
    check: fn(&T),
) {
    let run = move || {
        let shared = Arc::new(new());
        let spawn = |index| {
            let shared = Arc::clone(&shared);
            thread::spawn(move || work(&shared, index))
        };
        Vec::from_iter((0..threads).map(spawn)).into_iter().for_each(|it| it.join().unwrap());
        check(&shared);
    };
    shuttle::check_random(run, SCHEDULES);
    shuttle::check_pct(run, SCHEDULES, 3);
}

/// The jobs that a lane has taken in, and how many of them it has sent.
type Lane = Handover<(Vec<(usize, usize)>, usize), (usize, usize)>;

fn serve(lane: &Lane) {
    while lane.serve(|mut held, duties| {
        let ((taken, sent), jobs) = &mut *held;
        taken.append(jobs);
        if duties.has(Duties::SEND) {
            *sent = taken.len();
        }
    }) {}
}

#[test]
fn every_job_is_sent_in_its_threads_order_whoever_holds_its_lane() {
    let new = || ([(); 2].map(|()| Lane::new((Vec::new(), 0))), Offered::default());
    let work = |(lanes, offered): &([Lane; 2], Offered), thread| {
        for number in 0..2 {
            for lane in lanes {
                lane.leave((thread, number));
                lane.ask(Duties::SEND);
            }
            offered.share(LaneSet::first(2), |lane| serve(&lanes[lane]));
            offered.take_any().inspect(|&lane| serve(&lanes[lane]));
        }
    };
    explore(new, 3, work, |(lanes, _)| {
        for lane in lanes {
            let (taken, sent) = &lane.lock().0;
            assert_eq!((taken.len(), *sent), (6, 6));
            let of = |thread| taken.iter().filter(move |job| job.0 == thread).map(|job| job.1);
            assert!((0..3).all(|thread| of(thread).eq(0..2)));
        }
    });
}

impl Listener for Arc<AtomicBool> {
    fn listen(&self, listens: bool) -> bool {
        self.store(listens, SeqCst);
        true
    }
}

#[test]
fn the_background_thread_listens_once_only_dependants_are_left() {
    let new = || {
        let listens = Arc::new(AtomicBool::new(true));
        (Roll::new(Arc::clone(&listens)), listens)
    };
    let work = |(roll, _): &(Roll<_>, _), thread| match thread {
        0 => roll.depend(),
        1 => roll.hand_back(),
        _ => (0..2).for_each(|_| {
            roll.attend();
            roll.leave(true);
        }),
    };
    explore(new, 4, work, |(roll, listens)| {
        assert!(listens.load(SeqCst) && roll.background_listens());
    });
}

#[test]
fn no_lanes_deadline_is_lost_while_the_earliest_is_renewed() {
    let new = || (Earliest::new(Time(1)), [1, 50].map(AtomicU64::new));
    let work = |(earliest, lanes): &(Earliest, [AtomicU64; 2]), thread: usize| match thread {
        0 | 1 => {
            let deadline = Time(20 - 10 * thread as u64);
            lanes[thread].store(deadline.0, SeqCst);
            earliest.lower(deadline);
        }
        // The lane that it finds due is about to show a later one.
        _ => _ = earliest.take_due(Time(5), lanes.iter()),
    };
    explore(new, 4, work, |(earliest, _)| assert!(earliest.get() <= Time(10)));
}

#[test]
fn an_operation_that_waits_gets_the_place_that_another_leaves() {
    /// The room, and how many wait and have run.
    type Node = (Room, Mutex<usize>, AtomicU64);
    fn admit(node @ (room, waiting, _): &Node, more: usize) {
        let (mut waiting, mut admitted) = (waiting.lock(), 0);
        *waiting += more;
        room.set_has_waiters(true);
        while *waiting > 0 && room.has_some() {
            room.take_anyway(&Recipient::of_prefetch());
            (*waiting, admitted) = (*waiting - 1, admitted + 1);
        }
        room.set_has_waiters(*waiting > 0);
        drop(waiting);
        (0..admitted).for_each(|_| run(node));
    }
    fn run(node @ (room, _, ended): &Node) {
        ended.fetch_add(1, SeqCst);
        let mut places = Places::default();
        places.add(&Recipient::of_prefetch());
        if room.give_back(places) {
            admit(node, 0);
        }
    }
    let work = |node: &Node, _| match node.0.take_if_first(&Recipient::of_prefetch()) {
        true => run(node),
        false => admit(node, 1),
    };
    let new = || (Room::new(1), Mutex::new(0), AtomicU64::new(0));
    explore(new, 3, work, |(.., ended)| assert_eq!(ended.load(SeqCst), 3));
}
