//! What only Rust programs can inherit through `fork`. `tests/c` has the rest.

use std::fs::{self, File};
use std::panic::{self, AssertUnwindSafe};
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use onecopy_client::{Error, Options, Recording, Request};
use rustix::process::{Pid, WaitOptions, waitpid};

use crate::common::{PATIENCE, scratch, server};
use crate::{Setup, cache, counter, value_of};

fn poll<F: Future>(future: &mut Pin<Box<F>>) -> Poll<F::Output> {
    future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
}

/// Runs `work` on `inherited` in a child, and gives the parent's back.
fn in_child<T>(inherited: T, work: impl FnOnce(T)) -> T {
    // SAFETY: the child calls only the library and the allocator, and ends without returning.
    unsafe {
        match Pid::from_raw(libc::fork()) {
            None => {
                libc::alarm(PATIENCE.as_secs() as u32);
                libc::_exit(
                    panic::catch_unwind(AssertUnwindSafe(|| work(inherited))).is_err().into(),
                )
            }
            child => {
                let (_, status) = waitpid(child, WaitOptions::empty()).unwrap().unwrap();
                assert_eq!(status.exit_status(), Some(0));
                inherited
            }
        }
    }
}

#[test]
fn calls_in_flight_fail_in_the_child_and_end_well_in_the_parent() {
    let (setup, dir) = (Setup::new(), scratch());
    let recording = Recording::new(File::create(dir.path().join("trace")).unwrap()).unwrap();
    let options = Options { max_in_flight: 2, poll: Some(Duration::ZERO), ..Options::default() };
    let (volume, bytes) = (setup.node_with(options), counter(1));
    cache(&volume, 0);
    let recorded = volume.recorded(&recording);
    let (page, mut queue) = (recorded.read(0).unwrap(), volume.client().queue(4).unwrap());

    setup.cluster.freeze_together((0..3).map(server)).unwrap();
    queue.submit(&volume, 77, Request::Read(5)).unwrap();
    let mut write = Box::pin(volume.write_async(1, &bytes));
    let mut batch = Box::pin(volume.batch_async([0, 2, 3, 4].map(Request::Read)));
    let mut range = Box::pin(volume.discard_range_async(10..20));
    assert!(poll(&mut write).is_pending() && poll(&mut batch).is_pending());
    assert!(poll(&mut range).is_pending());

    let all = in_child((write, batch, range, queue, recording, recorded), drop);
    let (mut write, _, _, mut queue, recording, _) = in_child(all, |all| {
        let (mut write, mut batch, mut range, mut queue, recording, _) = all;
        assert!(matches!(poll(&mut write), Poll::Ready(Err(Error::Inherited))));
        assert!(matches!(poll(&mut range), Poll::Ready(Err(Error::Inherited))));
        let Poll::Ready(results) = poll(&mut batch) else { panic!("the batch waits") };
        assert!(results.iter().map(|it| matches!(it, Err(Error::Inherited))).eq([true; 4]));
        let completion = queue.wait(PATIENCE).unwrap();
        assert!(completion.tag == 77 && matches!(completion.result, Err(Error::Inherited)));
        assert!(queue.in_flight() == 0 && queue.poll().is_none());

        assert!(volume.cached(0).is_none() && volume.prefetch(0..9) == 0);
        assert!(matches!(volume.read(0), Err(Error::Inherited)));
        assert!(matches!(volume.settle(), Err(Error::Inherited)));
        assert_eq!((volume.client().cached_blocks(), value_of(&page)), (0, 0));
        assert!(recording.finish().is_err());
        volume.client().close();
    });
    (0..3).for_each(|id| setup.cluster.thaw(server(id)).unwrap());

    assert!(queue.wait(PATIENCE).unwrap().result.is_ok());
    assert_eq!(value_of(&volume.read(1).unwrap()), 1);
    assert!(matches!(poll(&mut write), Poll::Ready(Ok(_))));
    recording.finish().unwrap();
    assert_eq!(fs::read_to_string(dir.path().join("trace")).unwrap(), "node,op,block\n0,R,0\n");
}
