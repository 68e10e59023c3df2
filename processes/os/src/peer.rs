//! Who is at the other end of a Unix socket.

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::{fs, io};

use onecopy_wire::Time;

/// It is 0 for a process that this one's namespace does not show, which rustix cannot represent.
pub fn peer_pid(socket: &UnixStream) -> io::Result<i32> {
    let mut peer = libc::ucred { pid: 0, uid: 0, gid: 0 };
    let (into, mut size) = ((&raw mut peer).cast(), size_of::<libc::ucred>() as libc::socklen_t);
    // SAFETY: `size` is the room behind `into`.
    let result = unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_SOCKET,
            libc::SO_PEERCRED,
            into,
            &raw mut size,
        )
    };
    if result == 0 { Ok(peer.pid) } else { Err(io::Error::last_os_error()) }
}

/// When a process started, by [`crate::clock::now`] and rounded up. `None` if `/proc` does not say.
pub fn process_start(pid: i32) -> Option<Time> {
    /// Linux counts that time in hundredths of a second.
    const TICK: u64 = 10_000_000;
    // In the `/proc` of another namespace, that number names another process.
    let shown = fs::read_link("/proc/self").ok()?;
    (shown.to_str()?.parse() == Ok(std::process::id())).then_some(())?;
    let stat = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let after_name = stat.rsplit(|&it| it == b')').next()?;
    let ticks: u64 = str::from_utf8(after_name).ok()?.split_whitespace().nth(19)?.parse().ok()?;
    Some(Time((ticks + 1) * TICK))
}
