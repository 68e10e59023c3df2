//! The async calls, on Tokio and with no runtime.

use std::pin::pin;
use std::task::{Context, Waker};

use onecopy_client::{BLOCK_SIZE, Error, Options, Placement, Request, Version};
use tokio::runtime::Builder;

use crate::common::pattern;
use crate::{Setup, assert_holds, counter, value_of};

/// Starts a future and drops it.
fn cancel(future: impl Future) {
    let _ = pin!(future).poll(&mut Context::from_waker(Waker::noop()));
}

#[test]
fn every_call_works_in_many_tasks_that_share_little_room() {
    let setup = Setup::new();
    let volume = setup.node_with(Options { max_in_flight: 16, ..Options::default() });
    let runtime = Builder::new_multi_thread().worker_threads(2).build().unwrap();
    let tasks = (0..64).map(|task| {
        let (volume, block) = (volume.clone(), 2 * task);
        runtime.spawn(async move {
            let (old, new) = (pattern(block, 1), pattern(block, 2));
            let version = volume.write_async(block, &old).await?;
            let stale = volume.write_if_async(block, &new, Version::ZERO).await;
            assert!(matches!(stale, Err(Error::Conflict { current }) if current == version));
            volume.write_with_async(block, &new, Placement::Evict).await?;
            assert_holds(&volume.scan_async(block).await?, &new);
            assert_holds(&volume.read_async(block).await?, &new);

            let writes = [(block, &old[..]), (block + 1, &new[..])];
            volume.write_many_async(writes, Placement::Uncached).await?;
            assert_holds(&volume.read_many_async([block, block + 1]).await?[1], &new);
            volume.discard_async(block).await?;
            volume.discard_range_async(block + 1..block + 2).await?;
            for result in volume.batch_async([Request::Read(block), Request::Scan(block + 1)]).await
            {
                assert_holds(&result?.into_page().unwrap(), &[0; BLOCK_SIZE]);
            }
            Ok::<_, Error>(())
        })
    });
    for task in Vec::from_iter(tasks) {
        runtime.block_on(task).unwrap().unwrap();
    }
}

#[test]
fn a_blocking_call_inside_a_task_does_not_wait_for_the_task_to_yield() {
    let setup = Setup::new();
    let volume = setup.node_with(Options { max_in_flight: 1, ..Options::default() });
    let runtime = Builder::new_current_thread().build().unwrap();
    let task = runtime.spawn(async move { volume.read_many(0..500) });
    assert_eq!(runtime.block_on(task).unwrap().unwrap().len(), 500);
}

#[test]
fn cancelled_calls_leak_no_room_and_no_grant_and_never_overtake_a_later_write() {
    let setup = Setup::new();
    let cache = 8 * BLOCK_SIZE as u64;
    let volume = setup.node_with(Options { cache, max_in_flight: 4, ..Options::default() });
    let other = setup.node(8);
    for round in 1..100 {
        let block = round % 20;
        cancel(volume.write_async(block, &counter(0)));
        cancel(volume.read_async(block + 1));
        cancel(volume.read_many_async(100..200));
        volume.write(block, &counter(round)).unwrap();
        assert_eq!(value_of(&other.read(block).unwrap()), round);
    }
    setup.cluster.assert_audit_is_clean();
}
