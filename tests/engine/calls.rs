//! Each call, and engines that share a volume.

use std::num::NonZeroU64;
use std::sync::mpsc;
use std::task::Waker;

use onecopy_client::{
    Access, BLOCK_SIZE, EngineOptions, EngineRequest, EngineVolume, Error, Eviction, Failure,
    Grant, Options, Placement, Source,
};
use onecopy_inspect::Tier;
use rustix::event::{PollFd, PollFlags, poll};

use crate::common::{PATIENCE, eventually};
use crate::{BLOCKS, NAME, Setup, content, take};

/// An engine with shared access and `buffers` buffers, and the recalls that it is told of.
fn sharer(setup: &Setup, buffers: u64) -> (EngineVolume, mpsc::Receiver<(u64, Grant)>) {
    let (sender, recalls) = mpsc::channel();
    let options = EngineOptions {
        access: Access::Shared,
        on_recall: Some(Box::new(move |block, grant| _ = sender.send((block, grant)))),
        node: Options { cache: buffers * BLOCK_SIZE as u64, ..Options::default() },
    };
    (EngineVolume::open(setup.cluster.file(), NAME, options).unwrap(), recalls)
}

#[test]
fn a_block_moves_between_the_engines_buffer_and_storage_ram() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let mut buffer = content(7, 1);
    let grant = engine.write(7, &buffer, Placement::Keep).unwrap().grant.unwrap();
    setup.expect_copies(7, &[Tier::Database]);
    assert!(engine.evict(grant, &buffer, Eviction::Normal));
    setup.expect_copies(7, &[Tier::Ram]);

    assert_eq!(engine.read_uncached(7, &mut buffer).unwrap().grant, None);
    setup.expect_copies(7, &[Tier::Ram]);
    let (grant, buffer, source) = take(&engine, 7);
    assert!(buffer == content(7, 1) && source == Source::Ram);
    setup.expect_copies(7, &[Tier::Database]);
    setup.cluster.assert_audit_is_clean();

    assert!(engine.evict(grant, &buffer, Eviction::Ring));
    setup.expect_copies(7, &[Tier::Ram]);
    let claimed = engine.claim(7).unwrap().grant.unwrap();
    setup.expect_copies(7, &[Tier::Database]);
    assert!(engine.release(claimed));
    setup.expect_copies(7, &[]);

    let (grant, ..) = take(&engine, 7);
    engine.discard_range(0..64).unwrap();
    assert!(!engine.evict(grant, &buffer, Eviction::Normal));
    assert!(take(&engine, 7).1 == [0; BLOCK_SIZE]);
}

#[test]
fn changed_bytes_and_late_notices_put_nothing_in_ram() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let first = engine.write(0, &content(0, 1), Placement::Keep).unwrap().grant.unwrap();
    let second = engine.write(0, &content(0, 2), Placement::Keep).unwrap().grant.unwrap();
    for late in [first, Grant(NonZeroU64::MIN), Grant(NonZeroU64::MAX)] {
        assert!(!engine.evict(late, &content(0, 1), Eviction::Normal) && !engine.holds(late));
    }
    setup.expect_copies(0, &[Tier::Database]);

    assert!(engine.evict(second, &content(0, 3), Eviction::Normal));
    setup.expect_copies(0, &[]);
    let claimed = engine.claim(0).unwrap().grant.unwrap();
    assert!(engine.evict(claimed, &content(0, 4), Eviction::Normal));
    let (_, buffer, source) = take(&engine, 0);
    assert!(buffer == content(0, 2) && source == Source::Flash);
}

#[test]
fn a_scans_ring_displaces_nothing_from_ram() {
    const PAST_RAM: u64 = 8192;
    let setup = Setup::new();
    setup.cluster.onecopy(&format!("volume resize {NAME} --size 64MiB")).ok();
    // So that RAM does run out.
    setup.cluster.onecopy(&format!("volume compression {NAME} off")).ok();
    let (engine, _) = sharer(&setup, 16);
    let pass = |block, eviction| {
        let (grant, buffer, _) = take(&engine, block);
        engine.evict(grant, &buffer, eviction);
    };
    pass(0, Eviction::Normal);
    (1..PAST_RAM).for_each(|block| pass(block, Eviction::Ring));
    setup.expect_copies(0, &[Tier::Ram]);
    setup.expect_copies(PAST_RAM - 1, &[]);
}

#[test]
fn a_write_that_fails_unsent_ends_its_blocks_grant() {
    let setup = Setup::new();
    let (engine, _) = sharer(&setup, 8);
    let (grant, ..) = take(&engine, 3);
    eventually("it holds the block", || engine.holds(grant));
    let hasty = engine.with_timeout(std::time::Duration::ZERO);
    assert!(hasty.write(3, &content(3, 1), Placement::Keep).is_err());
    assert!(!engine.holds(grant));
    setup.expect_copies(3, &[]);
}

#[test]
fn another_nodes_write_or_claim_recalls_a_buffer() {
    let setup = Setup::new();
    let ((engine, recalls), (rival, _), pool) =
        (sharer(&setup, 8), sharer(&setup, 8), setup.pool());
    let (grant, ..) = take(&engine, 3);
    pool.scan(3).unwrap();
    eventually("a scan has left the grant alone", || engine.holds(grant));

    pool.write(3, &content(3, 1)).unwrap();
    assert!(!engine.holds(grant));
    assert_eq!(recalls.recv_timeout(PATIENCE), Ok((3, grant)));

    let (grant, buffer, _) = take(&engine, 3);
    assert!(buffer == content(3, 1));
    assert!(rival.claim(3).unwrap().grant.is_some() && !engine.holds(grant));
    assert_eq!(recalls.recv_timeout(PATIENCE), Ok((3, grant)));
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn dropped_notices_cannot_fill_the_register() {
    let setup = Setup::new();
    let (engine, recalls) = sharer(&setup, 4);
    let grants = Vec::from_iter((0..20).map(|block| take(&engine, block).0));
    assert!(grants.iter().filter(|&&grant| engine.holds(grant)).count() <= 4);
    for _ in 0..16 {
        let (block, grant) = recalls.recv_timeout(PATIENCE).unwrap();
        assert_eq!(grants[block as usize], grant);
    }
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn a_batch_completes_through_its_descriptor() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    let (mut queue, bytes) = (engine.queue(6).unwrap(), content(1, 1));
    let requests = [
        EngineRequest::Claim(1),
        EngineRequest::Write(1, &bytes, Placement::Evict.into()),
        EngineRequest::Take(1),
        EngineRequest::Discard(2),
        EngineRequest::Write(2, b"short", Placement::Keep.into()),
        EngineRequest::Claim(BLOCKS),
    ];
    (0..).zip(requests).for_each(|(tag, request)| queue.submit(tag, request).unwrap());
    assert!(matches!(queue.submit(6, EngineRequest::Take(0)), Err(Error::QueueFull)));
    let mut results = [const { None }; 6];
    while queue.in_flight() > 0 {
        match queue.poll() {
            Some(done) => results[done.tag as usize] = Some(done.result),
            None => _ = poll(&mut [PollFd::new(&queue.descriptor().unwrap(), PollFlags::IN)], None),
        }
    }
    let [claimed, written, taken, discarded, short, past_end] = results.map(Option::unwrap);
    let (written, taken) = (written.unwrap(), taken.unwrap());
    assert!(claimed.unwrap().grant.is_some() && written.grant.is_none() && taken.grant.is_some());
    assert!(taken.version == written.version && *taken.page.unwrap() == bytes);
    assert!(discarded.is_ok() && matches!(short, Err(Error::WrongLength(5))));
    assert!(matches!(past_end, Err(Error::Failed { cause: Failure::OutOfRange { .. }, .. })));
}

#[test]
fn a_full_queue_refuses_until_collected_and_a_flush_sends_it() {
    let setup = Setup::new();
    let engine = setup.open(Access::Shared).unwrap();
    let mut queue = engine.queue(2).unwrap();
    for block in 0..2 {
        assert!(!queue.is_full());
        let bytes = content(block, 1);
        queue
            .submit(block, EngineRequest::Write(block, &bytes, Placement::Uncached.into()))
            .unwrap();
    }
    queue.flush();
    let other = setup.pool();
    eventually("another node sees both writes", || {
        (0..2).all(|block| other.scan(block).unwrap()[..] == content(block, 1))
    });

    assert!(queue.is_full());
    assert!(matches!(queue.submit(2, EngineRequest::Take(2)), Err(Error::QueueFull)));
    queue.wait(PATIENCE).unwrap().result.unwrap();
    assert!(!queue.is_full());
}

#[test]
fn any_clone_of_a_shared_queue_gets_what_another_has_submitted() {
    let setup = Setup::new();
    let engine = setup.open(Access::Shared).unwrap();
    let mut one = engine.shared_queue(std::task::Waker::noop().clone());
    let (other, bytes, mut ended) = (one.clone(), content(0, 1), Vec::new());
    one.submit(1, EngineRequest::Write(0, &bytes, Placement::Uncached.into())).unwrap();
    one.submit(2, EngineRequest::Take(0)).unwrap();
    one.submit(3, EngineRequest::Take(u64::MAX)).unwrap();
    one.flush();
    eventually("all have ended", || {
        other.receive();
        ended.extend(other.take());
        ended.len() == 3
    });
    ended.sort_by_key(|it| it.tag);
    assert!(ended.pop().unwrap().result.is_err() && one.take().is_none());
    assert!(ended.pop().unwrap().result.unwrap().page.unwrap()[..] == bytes);
}

/// An attached engine whose first `blocks` are in storage RAM.
fn with_blocks_in_ram(setup: &Setup, blocks: u64) -> EngineVolume {
    let engine = setup.open(Access::Exclusive).unwrap();
    for block in 0..blocks {
        engine.write(block, &content(block, 1), Placement::Evict).unwrap();
        setup.expect_copies(block, &[Tier::Ram]);
    }
    engine
}

#[test]
fn a_dropped_queue_gives_back_the_takes_that_were_not_collected() {
    let setup = Setup::new();
    let engine = with_blocks_in_ram(&setup, 5);
    let (mut queue, mut shared) =
        (engine.queue(4).unwrap(), engine.shared_queue(Waker::noop().clone()));
    queue.submit(0, EngineRequest::Take(0)).unwrap();
    queue.submit(0, EngineRequest::Claim(1)).unwrap();
    shared.submit(0, EngineRequest::Take(2)).unwrap();
    queue.flush();
    shared.flush();
    (0..3).for_each(|block| setup.expect_copies(block, &[Tier::Database]));
    // These are still on their way.
    queue.submit(0, EngineRequest::Take(3)).unwrap();
    queue.submit(0, EngineRequest::Write(4, &content(4, 2), Placement::Keep.into())).unwrap();
    drop((queue, shared));
    eventually("every take has ended", || engine.counters().ram_hits == 3);
    [0, 2, 3].into_iter().for_each(|block| setup.expect_copies(block, &[Tier::Ram]));
    setup.expect_copies(1, &[]);
    setup.expect_copies(4, &[Tier::Database]);
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn a_grant_that_takes_share_is_given_back_only_if_none_is_collected() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    // Behind a write, both takes wait for the same request.
    let take_twice = |block| {
        let mut queues = [(); 2].map(|()| engine.queue(2).unwrap());
        queues[0]
            .submit(0, EngineRequest::Write(block, &content(block, 1), Placement::Evict.into()))
            .unwrap();
        queues.iter_mut().for_each(|it| it.submit(0, EngineRequest::Take(block)).unwrap());
        queues
    };
    let [dropped, mut kept] = take_twice(0);
    let grant = kept.wait(PATIENCE).unwrap().result.unwrap().grant.unwrap();
    drop(dropped);
    setup.cluster.assert_audit_is_clean();
    setup.expect_copies(0, &[Tier::Database]);
    assert!(engine.release(grant));

    let hits = engine.counters().ram_hits;
    drop(take_twice(1));
    eventually("both takes have ended", || engine.counters().ram_hits == hits + 2);
    setup.expect_copies(1, &[Tier::Ram]);
}
