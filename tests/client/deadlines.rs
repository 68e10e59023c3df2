//! Calls with deadlines of their own.

use std::pin::pin;
use std::task::{Context, Waker};
use std::time::{Duration, Instant};

use onecopy_client::{
    Access, BLOCK_SIZE, ClusterFile, EngineOptions, EngineRequest, EngineVolume, Error, Failure,
    Options, Placement, Request, Result, Source, Volume,
};
use rustix::event::{PollFd, PollFlags, poll};
use tokio::runtime::Builder;

use crate::common::{PATIENCE, eventually, server};
use crate::detour::Detour;
use crate::{NAME, Setup, cache, counter, value_of};

const SHORT: Duration = Duration::from_millis(5);

/// Only a deadline of its own ends a call while the servers are frozen.
fn patient() -> Options {
    Options { timeout: Duration::MAX, ..Options::default() }
}

impl Setup {
    fn while_frozen<T>(&self, work: impl FnOnce() -> T) -> T {
        self.cluster.freeze_together((0..3).map(server)).unwrap();
        let result = work();
        (0..3).for_each(|id| self.cluster.thaw(server(id)).unwrap());
        result
    }
}

fn is_unavailable<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Failed { cause: Failure::Unavailable, .. }))
}

#[track_caller]
fn assert_times_out<T>(call: impl FnOnce() -> Result<T>) {
    let began = Instant::now();
    let result = call();
    assert!(is_unavailable(&result) || result.is_err_and(|it| it.is_outcome_unknown()));
    assert!(began.elapsed() >= SHORT, "it ended early");
}

#[test]
fn an_earlier_error_of_write_many_hides_no_unknown_outcome() {
    let setup = Setup::new();
    let (volume, bytes) = (setup.node_with(patient()), counter(1));
    let writes = [(0, &bytes[..1]), (1, &bytes[..]), (2, &bytes[..2])];
    let hurried = volume.with_timeout(Duration::from_millis(300));
    // A write that finds no connection is never sent, and then its outcome is known.
    eventually("a write is sent and not answered", || {
        volume.write(1, &counter(0)).unwrap();
        let result = setup.while_frozen(|| hurried.write_many(writes, Placement::Keep));
        let is_unknown = result.unwrap_err().is_outcome_unknown();
        assert!(is_unknown || value_of(&volume.read(1).unwrap()) == 0, "it landed unannounced");
        is_unknown
    });
    assert!(matches!(volume.write_many(writes, Placement::Keep), Err(Error::WrongLength(1))));
}

fn make_every_call(volume: &Volume) {
    let (hurried, bytes) = (volume.with_timeout(SHORT), counter(1));
    let runtime = Builder::new_current_thread().build().unwrap();
    assert_times_out(|| hurried.read(0));
    assert_times_out(|| volume.with_deadline(Instant::now() + SHORT).scan(0));
    assert_times_out(|| hurried.write(1, &bytes));
    assert_times_out(|| hurried.read_many(0..2000));
    assert_times_out(|| hurried.discard_range(100..1 << 36));
    assert_times_out(|| hurried.settle());
    assert_times_out(|| runtime.block_on(hurried.settle_async()));
    assert_times_out(|| runtime.block_on(hurried.read_async(0)));
    assert_times_out(|| runtime.block_on(hurried.read_many_async(0..2000)));

    let mut queue = volume.client().queue(1).unwrap();
    assert_times_out(|| {
        queue.submit(&hurried, 0, Request::Read(0))?;
        queue.wait(PATIENCE).expect("it ends").result
    });
    assert_times_out(|| {
        queue.submit(&hurried, 0, Request::Read(0))?;
        loop {
            match queue.poll() {
                Some(completion) => break completion.result,
                None => poll(&mut [PollFd::new(&queue.descriptor()?, PollFlags::IN)], None).ok(),
            };
        }
    });
}

#[test]
fn every_kind_of_call_ends_at_its_own_deadline_behind_one_that_has_none() {
    let setup = Setup::new();
    // With room for one, the rest never start.
    for max_in_flight in [1024, 1] {
        let volume = setup.node_with(Options { max_in_flight, ..patient() });
        let mut earlier = pin!(volume.read_async(0));
        setup.while_frozen(|| {
            assert!(earlier.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_pending());
            make_every_call(&volume);
        });
        let page = Builder::new_current_thread().build().unwrap().block_on(earlier).unwrap();
        assert_eq!(value_of(&page), 0);
    }
}

#[test]
fn an_engines_calls_end_at_their_own_deadlines() {
    let setup = Setup::new();
    let options = EngineOptions { access: Access::Shared, node: patient(), on_recall: None };
    let engine = EngineVolume::open(setup.cluster.file(), NAME, options).unwrap();
    let (hurried, mut queue) = (engine.with_timeout(SHORT), engine.queue(1).unwrap());
    setup.while_frozen(|| {
        assert_times_out(|| hurried.take(0, &mut [0; BLOCK_SIZE]));
        assert_times_out(|| engine.with_deadline(Instant::now() + SHORT).claim(1));
        assert_times_out(|| {
            queue.submit_within(0, EngineRequest::Take(2), SHORT)?;
            queue.wait(PATIENCE).expect("it ends").result
        });
    });
    assert!(engine.take(0, &mut [0; BLOCK_SIZE]).is_ok());
}

#[test]
fn past_its_deadline_a_handle_still_hits_and_sends_no_write() {
    let setup = Setup::new();
    let volume = setup.node(16);
    cache(&volume, 0);
    let late = volume.with_deadline(Instant::now());
    assert!(is_unavailable(&late.write(1, &counter(1))));
    assert!(is_unavailable(&late.read(1)));
    eventually("it hits", || late.read(0).is_ok_and(|page| page.source() == Source::Local));
    assert_eq!(value_of(&volume.read(1).unwrap()), 0);
}

#[test]
fn a_write_that_timed_out_on_its_way_lands_on_no_later_one() {
    let setup = Setup::new();
    let (detour, other) = (Detour::new(&setup.cluster), setup.node(0));
    let file = ClusterFile::load(&detour.file).unwrap();
    let client = onecopy_client::Client::connect(&file, patient()).unwrap();
    let (volume, first) = (client.volume(NAME).unwrap(), counter(1));
    // The detour has taken a write's bytes only if that was sent, which a slow machine may not do in time.
    let mut timeout = SHORT;
    loop {
        volume.write_with(0, &counter(0), Placement::Uncached).unwrap();
        detour.hold();
        if volume.with_timeout(timeout).write(0, &first).unwrap_err().is_outcome_unknown() {
            break;
        }
        detour.release();
        timeout *= 2;
    }
    let behind = volume.with_timeout(SHORT).write(0, &counter(3));
    assert!(is_unavailable(&behind), "it was never sent");
    other.write(0, &counter(2)).unwrap();
    detour.release();
    assert_eq!(value_of(&volume.read(0).unwrap()), 2);
    assert_eq!(value_of(&other.read(0).unwrap()), 2);
}

#[test]
fn a_call_does_not_wait_behind_another_volumes_in_its_node() {
    let setup = Setup::new();
    setup.control.create_volume("quiet", 16).unwrap();
    let (bulk, bytes) = (setup.node_with(Options { max_in_flight: 1, ..patient() }), counter(1));
    let quiet = bulk.client().volume("quiet").unwrap();
    let mut writes = Vec::from_iter((0..20_000).map(|_| Box::pin(bulk.discard_range_async(0..1))));
    let mut write = pin!(quiet.write_async(0, &bytes));
    let mut context = Context::from_waker(Waker::noop());
    bulk.write(0, &bytes).unwrap();
    setup.while_frozen(|| {
        assert!(writes.iter_mut().all(|it| it.as_mut().poll(&mut context).is_pending()));
        assert!(write.as_mut().poll(&mut context).is_pending());
    });
    Builder::new_current_thread().build().unwrap().block_on(write).unwrap();
    assert!(writes[15_000].as_mut().poll(&mut context).is_pending());
}
