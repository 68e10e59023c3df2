//! A process of its own, as its fork handler must be older than the library's.

use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Barrier;
use std::sync::atomic::AtomicI32;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;

use onecopy_os::fork::{Origin, private_socket};
use rustix::fs::{FileType, fstat};

/// The threads meet as the handler begins, once the socket is made, and after the fork.
static MEETING: Barrier = Barrier::new(2);
static DESCRIPTOR: AtomicI32 = AtomicI32::new(0);

extern "C" fn await_a_socket() {
    MEETING.wait();
    MEETING.wait();
}

#[test]
#[should_panic(expected = "the child has the socket")]
fn a_slow_fork_passes_on_no_socket_that_is_being_opened() {
    // SAFETY: the handler only waits.
    unsafe { libc::pthread_atfork(Some(await_a_socket), None, None) };
    Origin::here();
    let opener = thread::spawn(|| {
        MEETING.wait();
        private_socket(|| {
            let socket = UnixDatagram::unbound()?;
            DESCRIPTOR.store(socket.as_raw_fd(), SeqCst);
            MEETING.wait();
            MEETING.wait();
            Ok(socket.into())
        })
    });
    let mut status = 0;
    // SAFETY: the child only asks about a descriptor whose number stays taken, and exits.
    unsafe {
        if libc::fork() == 0 {
            let found = fstat(BorrowedFd::borrow_raw(DESCRIPTOR.load(SeqCst)));
            libc::_exit(
                found.is_ok_and(|it| FileType::from_raw_mode(it.st_mode).is_socket()).into(),
            );
        }
        libc::wait(&raw mut status);
    }
    MEETING.wait();
    opener.join().unwrap().unwrap();
    assert_eq!(status, 0, "the child has the socket");
}
