//! A process of its own, as nothing may have called the library before the fork begins.

use std::os::fd::OwnedFd;
use std::os::unix::net::UnixDatagram;
use std::sync::OnceLock;

use onecopy_os::fork::private_socket;
use rustix::fs::{FileType, fstat};

static SOCKET: OnceLock<OwnedFd> = OnceLock::new();

extern "C" fn open_a_socket() {
    SOCKET.get_or_init(|| private_socket(|| Ok(UnixDatagram::unbound()?.into())).unwrap());
}

#[test]
#[should_panic(expected = "the child has the socket")]
fn a_fork_passes_on_no_socket_of_a_first_call_that_came_during_it() {
    let mut status = 0;
    // SAFETY: the child only asks about a descriptor whose number stays taken, and exits.
    unsafe {
        libc::pthread_atfork(Some(open_a_socket), None, None);
        if libc::fork() == 0 {
            let found = SOCKET.get().and_then(|it| fstat(it).ok());
            libc::_exit(
                found.is_some_and(|it| FileType::from_raw_mode(it.st_mode).is_socket()).into(),
            );
        }
        libc::wait(&raw mut status);
    }
    assert_eq!(status, 0, "the child has the socket");
}
