//! A process of its own, as its fork handler must be older than the library's.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_os::fork::Origin;

static HAS_FORKED: AtomicBool = AtomicBool::new(false);

extern "C" fn fork_again() {
    if !HAS_FORKED.swap(true, SeqCst) {
        // SAFETY: both processes only go on to exit.
        unsafe {
            libc::alarm(60);
            libc::fork();
        }
    }
}

#[test]
fn a_childs_handler_can_fork() {
    let mut status = 0;
    // SAFETY: no other thread is at work, and the descendants only exit.
    unsafe {
        libc::pthread_atfork(None, None, Some(fork_again));
        Origin::here();
        if libc::fork() == 0 {
            libc::_exit(0);
        }
        libc::wait(&raw mut status);
    }
    assert_eq!(status, 0, "its fork hung");
}
