//! The submission and completion queue.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_client::{Completion, Driver, Error, Options, Placement, Queue, Request};
use rustix::event::{PollFd, PollFlags, epoll, poll};

use crate::common::{PATIENCE, eventually, server};
use crate::{BLOCKS, Setup, cache, counter, value_of};

fn by_waiting(queue: &mut Queue) -> Completion {
    queue.wait(PATIENCE).expect("a completion")
}

fn by_descriptor(queue: &mut Queue) -> Completion {
    loop {
        if let Some(completion) = queue.poll() {
            return completion;
        }
        let mut watched = [PollFd::from_borrowed_fd(queue.descriptor().unwrap(), PollFlags::IN)];
        let ready = poll(&mut watched, Some(&PATIENCE.try_into().unwrap())).unwrap();
        assert_eq!(ready, 1, "the descriptor never became readable");
    }
}

#[test]
fn a_caller_who_waits_for_a_miss_makes_room_for_it_meanwhile() {
    const FRAMES: u64 = 256;
    let setup = Setup::new();
    let cache = FRAMES * onecopy_client::BLOCK_SIZE as u64;
    let volume = setup.node_with(Options { cache, lanes: Some(1), ..Options::default() });
    let state = || (volume.client().cached_blocks() as u64, volume.client().counters().evictions);
    eventually("it is full", || volume.read_many(0..FRAMES).is_ok() && state() == (FRAMES, 0));
    let mut queue = volume.client().queue(1).unwrap();
    setup.cluster.freeze_together((0..3).map(server)).unwrap();
    queue.submit(&volume, 0, Request::Read(BLOCKS - 1)).unwrap();
    eventually("a frame is free", || queue.poll().is_none() && state() == (FRAMES - 1, 1));
    (0..3).for_each(|id| setup.cluster.thaw(server(id)).unwrap());
    by_waiting(&mut queue).result.unwrap();
    assert_eq!(state().1, 1, "the answer found room");
}

#[test]
fn every_submission_completes_once_whoever_reads_the_sockets() {
    let setup = Setup::new();
    let blocks = Vec::from_iter((0..500).map(counter));
    let writes = (0..).zip(blocks.iter().map(Vec::as_slice));
    setup.node(0).write_many(writes, Placement::Evict).unwrap();
    for driver in [Driver::Caller, Driver::Background] {
        for next in [by_waiting, by_descriptor] {
            let volume = setup.node_with(Options { driver, ..Options::default() });
            let (mut queue, mut open) = (volume.client().queue(16).unwrap(), BTreeSet::new());
            let mut tags = 0..1500;
            while !tags.is_empty() || queue.in_flight() > 0 {
                while !queue.is_full()
                    && let Some(tag) = tags.next()
                {
                    queue.submit(&volume, tag, Request::Read(tag % 500)).unwrap();
                    open.insert(tag);
                }
                let Completion { tag, result } = next(&mut queue);
                assert!(open.remove(&tag));
                assert_eq!(value_of(&result.unwrap().into_page().unwrap()), tag % 500);
            }
            assert!(open.is_empty() && queue.wait(Duration::from_millis(5)).is_none());
        }
    }
}

#[test]
fn each_of_many_queues_completes_through_an_epoll_set_of_its_own() {
    let setup = Setup::new();
    let volume = setup.node(0);
    let watched = |_| {
        let mut queue = volume.client().queue(1).unwrap();
        let set = epoll::create(epoll::CreateFlags::CLOEXEC).unwrap();
        let (key, readable) = (epoll::EventData::new_u64(0), epoll::EventFlags::IN);
        epoll::add(&set, queue.descriptor().unwrap(), key, readable).unwrap();
        (queue, set)
    };
    volume.read(0).unwrap();
    for (queue, _) in &mut Vec::from_iter((0..110).map(watched)) {
        queue.submit(&volume, 0, Request::Read(0)).unwrap();
        by_descriptor(queue).result.unwrap();
    }
}

#[test]
fn a_full_queue_refuses_and_errors_come_as_completions() {
    let setup = Setup::new();
    let volume = setup.node(16);
    let mut queue = volume.client().queue(2).unwrap();
    queue.submit(&volume, 1, Request::Read(BLOCKS)).unwrap();
    queue.submit(&volume, 2, Request::Write(0, b"short", Placement::Keep.into())).unwrap();
    assert!(matches!(queue.submit(&volume, 3, Request::Read(0)), Err(Error::QueueFull)));
    assert!(by_waiting(&mut queue).result.is_err() && by_waiting(&mut queue).result.is_err());

    volume.client().close();
    queue.submit(&volume, 4, Request::Read(0)).unwrap();
    assert!(matches!(by_waiting(&mut queue).result, Err(Error::Closed)));
}

#[test]
fn an_owner_who_walks_away_holds_nobody_up() {
    let setup = Setup::new();
    let (volume, other) = (setup.node(16), setup.node(0));
    cache(&volume, 0);
    let mut queue = volume.client().queue(4).unwrap();
    assert!(queue.poll().is_none());
    other.write(0, &counter(1)).unwrap();
    assert_eq!(volume.client().counters().recalls, 1);

    queue.submit(&volume, 0, Request::Write(0, &counter(2), Placement::Keep.into())).unwrap();
    drop(queue);
    eventually("the write commits", || value_of(&other.read(0).unwrap()) == 2);
}

#[test]
fn writes_in_a_dropped_queue_commit_though_it_was_the_last_handle() {
    let setup = Setup::new();
    let volume = setup.node(0);
    let mut queue = volume.client().queue(64).unwrap();
    for value in 1..=64 {
        queue
            .submit(&volume, 0, Request::Write(0, &counter(value), Placement::Keep.into()))
            .unwrap();
    }
    drop((volume, queue));
    assert_eq!(value_of(&setup.node(0).read(0).unwrap()), 64);
}
