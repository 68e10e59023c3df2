//! Calls that find the node at `max_in_flight`: their order, their deadline and their memory.

use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::task::{Context, Waker};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_client::{BLOCK_SIZE, Error, Failure, Options, Placement, Request, Volume};
use tokio::runtime::Builder;

use crate::common::{PATIENCE, server};
use crate::{BLOCKS, Setup, cache, counter, value_of};

/// Polls a future once, which starts its call.
fn start<F: Future>(future: F) -> Pin<Box<F>> {
    let mut future = Box::pin(future);
    assert!(future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
    future
}

fn finish<F: Future>(future: F) -> F::Output {
    Builder::new_current_thread().build().unwrap().block_on(future)
}

impl Setup {
    fn narrow_node(&self, timeout: Duration) -> Volume {
        self.node_with(Options { max_in_flight: 1, timeout, ..Options::default() })
    }

    /// Runs `work` while no server answers, and a read takes up all of the node's room.
    fn while_full<T>(&self, volume: &Volume, work: impl FnOnce() -> T) -> T {
        self.cluster.freeze_together((0..3).map(server)).unwrap();
        let _occupant = start(volume.scan_async(BLOCKS - 1));
        let result = work();
        (0..3).for_each(|id| self.cluster.thaw(server(id)).unwrap());
        result
    }
}

#[test]
fn a_write_that_nobody_polls_is_not_passed_by_any_later_call() {
    let setup = Setup::new();
    let (volume, other) = (setup.narrow_node(PATIENCE), setup.node(0));
    let (first, second) = (counter(1), counter(2));
    let mut queue = volume.client().queue(1).unwrap();

    let (earlier, later) = setup.while_full(&volume, || {
        let earlier = [0, 1, 2, 3].map(|block| start(volume.write_async(block, &first)));
        queue.submit(&volume, 0, Request::Write(0, &second, Placement::Keep.into())).unwrap();
        (earlier, start(volume.write_async(1, &second)))
    });
    queue.wait(PATIENCE).unwrap().result.unwrap();
    finish(later).unwrap();
    volume.write(2, &second).unwrap();
    volume.discard_range(3..4).unwrap();
    earlier.into_iter().for_each(|write| assert!(finish(write).is_ok()));
    assert!(other.read_many(0..4).unwrap().iter().map(value_of).eq([2, 2, 2, 0]));
}

#[test]
fn a_read_of_a_cached_block_comes_after_a_write_that_waits() {
    let setup = Setup::new();
    let (volume, bytes) = (setup.narrow_node(PATIENCE), counter(1));
    cache(&volume, 0);
    let (_write, read) = setup.while_full(&volume, || {
        (start(volume.write_async(0, &bytes)), start(volume.read_async(0)))
    });
    assert_eq!(value_of(&finish(read).unwrap()), 1);
}

#[test]
fn all_of_a_batch_or_a_range_comes_before_a_later_call() {
    let setup = Setup::new();
    let (volume, other) = (setup.narrow_node(PATIENCE), setup.node(0));
    let (first, second) = (counter(1), counter(2));
    let writes = |blocks: std::ops::Range<u64>| blocks.map(|block| (block, &first[..]));

    let (batch, range, refill) = setup.while_full(&volume, || {
        let batch = start(volume.write_many_async(writes(0..200), Placement::Keep));
        let range = start(volume.discard_range_async(100..400));
        (batch, range, start(volume.write_many_async(writes(150..160), Placement::Keep)))
    });
    let rewritten = [99, 155, 199, 399];
    rewritten.iter().for_each(|&block| assert!(volume.write(block, &second).is_ok()));
    finish(refill).unwrap();
    finish(range).unwrap();
    assert_eq!(finish(batch).unwrap().len(), 200);
    for (block, page) in (0..).zip(other.read_many(0..400).unwrap()) {
        let expected = match block {
            _ if rewritten.contains(&block) => 2,
            0..100 | 150..160 => 1,
            _ => 0,
        };
        assert_eq!(value_of(&page), expected, "block {block}");
    }
}

#[test]
fn a_range_without_end_lets_other_calls_in_and_stops_when_dropped() {
    let setup = Setup::new();
    let volume = setup.node_with(Options { max_in_flight: 8, ..Options::default() });
    let range = start(volume.discard_range_async(0..1 << 36));
    volume.write(BLOCKS - 1, &counter(1)).unwrap();
    drop(range);
    volume.write(BLOCKS - 2, &counter(1)).unwrap();
    let writes = volume.client().counters().writes;
    for _ in 0..50 {
        assert_eq!(value_of(&volume.read(BLOCKS - 1).unwrap()), 1);
        volume.write(0, &counter(1)).unwrap();
    }
    assert!(volume.client().counters().writes <= writes + 50 + 8);
}

#[test]
fn futures_that_nobody_polls_keep_no_room() {
    let setup = Setup::new();
    let volume = setup.node_with(Options { max_in_flight: 4, ..Options::default() });
    let (done, ended) = mpsc::channel();
    thread::spawn(move || {
        let mut reads = Vec::from_iter((1..500).map(|block| Box::pin(volume.read_async(block))));
        let context = &mut Context::from_waker(Waker::noop());
        reads.retain_mut(|read| read.as_mut().poll(context).is_pending());
        finish(volume.write_async(0, &counter(1))).unwrap();
        done.send(reads.into_iter().all(|read| finish(read).is_ok())).unwrap();
    });
    assert_eq!(ended.recv_timeout(PATIENCE), Ok(true));
}

#[test]
fn a_call_that_never_gets_room_fails_at_its_timeout_and_has_changed_nothing() {
    let setup = Setup::new();
    let (volume, bytes) = (setup.narrow_node(Duration::from_millis(400)), counter(1));
    let is_unavailable = |error| matches!(error, Error::Failed { cause: Failure::Unavailable, .. });
    let unsent = setup.while_full(&volume, || {
        // If each had a timeout of its own once it got room, they would take 800 s.
        let writes = Vec::from_iter((0..2000).map(|it| start(volume.write_async(it, &bytes))));
        let batch = start(volume.read_many_async(0..2000));
        let range = start(volume.discard_range_async(2000..1 << 36));
        let (began, mut unsent) = (Instant::now(), Vec::new());
        for (block, write) in (0..).zip(writes) {
            let error = finish(write).unwrap_err();
            assert!(began.elapsed() < PATIENCE);
            if !error.is_outcome_unknown() {
                assert!(is_unavailable(error));
                unsent.push(block);
            }
        }
        assert!(is_unavailable(finish(batch).unwrap_err()));
        assert!(finish(range).is_err());
        unsent
    });
    assert!(unsent.len() > 1000, "only {} were never sent", unsent.len());
    assert!(setup.node(0).read_many(unsent).unwrap().iter().all(|page| **page == [0; BLOCK_SIZE]));
}

#[test]
fn a_loop_of_async_hits_lets_other_tasks_run() {
    let setup = Setup::new();
    let volume = setup.node(16);
    cache(&volume, 0);
    let runtime = Builder::new_current_thread().build().unwrap();
    for scans in [false, true] {
        let has_run = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&has_run);
        runtime.spawn(async move { flag.store(true, SeqCst) });
        runtime.block_on(pin!(async {
            for _ in 0..1000 {
                if scans { volume.scan_async(0).await } else { volume.read_async(0).await }
                    .unwrap();
            }
        }));
        assert!(has_run.load(SeqCst));
    }
}
