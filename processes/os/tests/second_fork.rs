//! A process of its own, as its fork handlers must be older than the library's.

use std::os::unix::net::UnixDatagram;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use onecopy_os::fork::{Origin, private_socket};

static IS_CHILD: AtomicBool = AtomicBool::new(false);
static IS_WORKING: AtomicBool = AtomicBool::new(false);

extern "C" fn await_the_worker() {
    while IS_WORKING.load(SeqCst) {
        thread::sleep(Duration::from_millis(1));
    }
}

/// Its call mostly comes while the forking thread is taking over.
extern "C" fn start_a_worker() {
    if !IS_CHILD.swap(true, SeqCst) {
        IS_WORKING.store(true, SeqCst);
        thread::spawn(|| {
            thread::sleep(Duration::from_micros(100));
            Origin::here();
            IS_WORKING.store(false, SeqCst);
        });
    }
}

#[test]
fn a_child_can_fork_again_at_once_though_its_handler_waits_for_a_new_thread() {
    // SAFETY: the handlers only wait, and start a thread as the C library allows.
    unsafe { libc::pthread_atfork(Some(await_the_worker), None, Some(start_a_worker)) };
    // These make a takeover last.
    let open = |_| private_socket(|| Ok(UnixDatagram::unbound()?.into())).unwrap();
    let _sockets = Vec::from_iter((0..800).map(open));
    for _ in 0..50 {
        let mut status = 0;
        // SAFETY: no other thread is at work, and both descendants only exit.
        unsafe {
            if libc::fork() == 0 {
                libc::alarm(60);
                libc::fork();
                libc::_exit(0);
            }
            libc::wait(&raw mut status);
        }
        assert_eq!(status, 0, "the second fork hung");
    }
}
