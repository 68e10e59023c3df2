//! TCP sockets, set up for short waits.

use std::ffi::c_int;
use std::io;
use std::mem::MaybeUninit;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::time::Duration;

use onecopy_os::{clock, fork};
use onecopy_protocol::timing::DEAD_AFTER;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, fcntl_dupfd_cloexec};
use rustix::net::{self, AddressFamily, SocketFlags, SocketType, sockopt};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::NetError;
pub use crate::names::look_up;

/// Room for every node of a large cluster to dial at once. The kernel may cap it.
const BACKLOG: i32 = 4096;
/// Few processes open more.
const USUAL_FILES: u64 = 16_384;
/// A silent connection is probed this often, so that a vanished caller's place is freed.
const KEEPALIVE: Duration = Duration::from_secs(10);
/// Without a limit, the kernel keeps up to 4 MiB for each caller that does not read.
const UNSENT_BYTES: usize = 256 << 10;
/// A node's receive window, which carries 2 GB/s at a round trip of 1 ms.
pub(crate) const WINDOW_BYTES: usize = 2 << 20;
/// What the sockets of one loop's callers share for the bytes that they receive.
const SHARED_BYTES: usize = 8 << 20;
/// The least part of that, which a few blocks and their packets fit in.
const LEAST_BYTES: usize = 32 << 10;
/// Every host lets a process fix a buffer of this size.
const FIXABLE_BYTES: usize = 256 << 10;
/// From Linux 6.15. Without them, a lost packet that no other follows costs 200 ms.
const TCP_RTO_MIN_US: (c_int, c_int) = (libc::IPPROTO_TCP, 45);
const TCP_DELACK_MAX_US: (c_int, c_int) = (libc::IPPROTO_TCP, 46);
/// From Linux 5.14. It says which buffers keep their size, and this is the bit of the receiving one.
const SO_BUF_LOCK: (c_int, c_int) = (libc::SOL_SOCKET, 72);
const RECEIVE_BUFFER: c_int = 2;
/// The kernel takes no less than two of its ticks, of which it has 100 to 1,000 a second.
const SHORT_TIMERS: [c_int; 2] = [5_000, 20_000];

/// [`look_up`], with an error that names the address.
pub fn resolve(address: &str) -> Result<SocketAddr, NetError> {
    look_up(address).map_err(|error| NetError::Unresolved {
        address: address.to_owned(),
        cause: error.to_string(),
    })
}

/// Whether this kernel has IPv6 at all.
pub fn has_ipv6() -> bool {
    net::socket_with(AddressFamily::INET6, SocketType::STREAM, SocketFlags::CLOEXEC, None).is_ok()
}

/// A port that is ours but still closed, so that a dial fails at once instead of waiting.
pub struct ClosedPort(OwnedFd);

impl ClosedPort {
    /// Fails if another process listens on `address`.
    pub fn claim(address: SocketAddr) -> io::Result<Self> {
        let socket = open(address)?;
        keep_alive(&socket, KEEPALIVE, KEEPALIVE)?;
        if address.is_ipv6() {
            // Whatever the host's default, as the owner of a name dials itself over IPv4.
            sockopt::set_ipv6_v6only(&socket, false)?;
        }
        net::bind(&socket, &address)?;
        Ok(Self(socket))
    }

    /// Listens without blocking. Accepted sockets inherit the options.
    pub fn listen(self) -> io::Result<TcpListener> {
        net::listen(&self.0, BACKLOG)?;
        Ok(self.0.into())
    }
}

/// Sets up a socket that listens on `address`, or whose other end is there, for short waits.
pub fn tune(socket: &impl AsFd, address: SocketAddr) -> io::Result<()> {
    sockopt::set_tcp_nodelay(socket, true)?;
    // Acknowledgements first: with only the second, a delayed one would look like a loss.
    SHORT_TIMERS.into_iter().any(|micros| {
        set_option(socket, TCP_DELACK_MAX_US, micros) && set_option(socket, TCP_RTO_MIN_US, micros)
    });
    if address.ip().is_loopback() {
        // Nothing can be congested, so take the cheapest control. A host may forbid it, and the
        // usual one then does as well, for a little more time.
        let _ = sockopt::set_tcp_congestion(socket, "reno");
    }
    Ok(())
}

/// Makes room for a window of so many `bytes`. A low-water mark does that past the limit on
/// `SO_RCVBUF`, and the room outlasts it. No memory is taken until bytes wait.
pub(crate) fn widen_receive_buffer(socket: &impl AsFd, bytes: usize) {
    for bytes in [bytes as c_int, 1] {
        set_option(socket, (libc::SOL_SOCKET, libc::SO_RCVLOWAT), bytes);
    }
}

/// Keeps the window below the free room. The kernel then acknowledges a block as it arrives, and
/// not inside the `recv` of a caller that waits for it. Now and then it forgets this.
pub(crate) fn hold_window(socket: &impl AsFd, bytes: usize) {
    set_option(socket, (libc::IPPROTO_TCP, libc::TCP_WINDOW_CLAMP), bytes as c_int);
}

/// The shortest that the kernel has lately measured, so no queue counts.
pub(crate) fn round_trip(socket: &impl AsFd) -> Duration {
    let mut info = MaybeUninit::<libc::tcp_info>::zeroed();
    let (socket, mut size) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let value = info.as_mut_ptr().cast();
    // SAFETY: the descriptor is open, `value` has room for `size` bytes, and any bytes are valid.
    let info = unsafe {
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, value, &raw mut size);
        info.assume_init()
    };
    Duration::from_micros(info.tcpi_min_rtt.into())
}

/// How much the kernel may hold for one socket, as a cgroup counts that against the process.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Room {
    part: usize,
    /// So much more is for the bytes that it receives.
    lent: usize,
}

impl Room {
    /// For each end of a relayed connection.
    pub const OF_TUNNEL: Self = Self { part: 2 * LEAST_BYTES, lent: 0 };

    /// An equal part, in steps that are seldom crossed.
    pub(crate) fn for_one_of(callers: usize) -> Self {
        Self { part: (SHARED_BYTES / callers.next_power_of_two()).max(LEAST_BYTES), lent: 0 }
    }

    pub(crate) fn with(self, lent: usize) -> Self {
        Self { lent, ..self }
    }

    pub(crate) fn lent(self) -> usize {
        self.lent
    }

    pub(crate) fn bytes(self) -> usize {
        self.part + self.lent
    }

    /// Whether its buffer is to be fixed. A larger one is held by its window, as hosts may not
    /// let a process ask for it.
    pub(crate) fn is_tight(self) -> bool {
        self.part <= FIXABLE_BYTES
    }

    /// Bounds what a socket has received, and to a quarter of its part what waits to be sent.
    pub fn apply(self, socket: &impl AsFd, fixes_buffer: bool) {
        let unsent = UNSENT_BYTES.min(self.part / 4);
        set_option(socket, (libc::IPPROTO_TCP, libc::TCP_NOTSENT_LOWAT), unsent as c_int);
        if fixes_buffer {
            fix_receive_buffer(socket, self.bytes());
        }
        hold_window(socket, self.bytes());
    }
}

/// Before Linux 5.14, it gets no more than the host's limit on `SO_RCVBUF`.
fn fix_receive_buffer(socket: &impl AsFd, bytes: usize) {
    // The kernel doubles it.
    let ask = |bytes| set_option(socket, (libc::SOL_SOCKET, libc::SO_RCVBUF), bytes as c_int / 2);
    ask(bytes);
    if bytes > FIXABLE_BYTES && set_option(socket, SO_BUF_LOCK, 0) {
        widen_receive_buffer(socket, bytes / 2);
        set_option(socket, SO_BUF_LOCK, RECEIVE_BUFFER);
    }
}

/// Sets an option that `rustix` lacks, and tells whether the kernel took it.
fn set_option(socket: &impl AsFd, (level, name): (c_int, c_int), value: c_int) -> bool {
    let (socket, size) = (socket.as_fd().as_raw_fd(), size_of::<c_int>() as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads only `size` bytes of `value`.
    unsafe { libc::setsockopt(socket, level, name, (&raw const value).cast(), size) == 0 }
}

/// Bounds the bytes that wait in the kernel. Those on their way do not count.
pub fn limit_unsent(socket: &impl AsFd) -> io::Result<()> {
    socket2::SockRef::from(socket).set_tcp_notsent_lowat(UNSENT_BYTES as u32)
}

fn keep_alive(socket: &impl AsFd, first: Duration, gap: Duration) -> io::Result<()> {
    sockopt::set_socket_keepalive(socket, true)?;
    sockopt::set_tcp_keepidle(socket, first)?;
    Ok(sockopt::set_tcp_keepintvl(socket, gap)?)
}

/// For a connection on which nobody here awaits an answer. It ends once the other side has taken
/// neither bytes nor three probes in a row.
pub fn end_when_dead(socket: &impl AsFd) -> io::Result<()> {
    let gap = Duration::from_secs(1);
    keep_alive(socket, DEAD_AFTER - 3 * gap, gap)?;
    Ok(sockopt::set_tcp_user_timeout(socket, DEAD_AFTER.as_millis() as u32)?)
}

/// Lets this process open as many files as its hard limit allows, and returns that number.
pub fn raise_open_files_limit() -> io::Result<u64> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let limit = maximum.unwrap_or(u64::MAX);
    // Each doubling of the kernel's table would pause the thread that causes it, for tens of ms.
    fcntl_dupfd_cloexec(io::stderr(), limit.min(USUAL_FILES) as i32 - 1)?;
    Ok(limit)
}

/// Connects within `patience`, and gives a socket that blocks. No forked child shares it.
pub fn connect(address: SocketAddr, patience: Duration) -> io::Result<TcpStream> {
    let (socket, give_up) = (dial(address)?, clock::now() + patience);
    loop {
        let left = Timespec::try_from(give_up - clock::now()).map_err(io::Error::other)?;
        match poll(&mut [PollFd::new(&socket, PollFlags::OUT)], Some(&left)) {
            Ok(0) => return Err(io::ErrorKind::TimedOut.into()),
            Ok(_) => break,
            Err(Errno::INTR) => {}
            Err(errno) => return Err(errno.into()),
        }
    }
    socket.take_error()?.map_or(Ok(()), Err)?;
    socket.set_nonblocking(false)?;
    Ok(socket)
}

/// Starts to connect. The first send reports how that went. No forked child shares the socket.
pub fn dial(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = fork::private_socket(|| open(address))?;
    match net::connect(&socket, &address) {
        Ok(()) | Err(Errno::INPROGRESS) => Ok(socket.into()),
        Err(errno) => Err(errno.into()),
    }
}

fn open(address: SocketAddr) -> io::Result<OwnedFd> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
    let socket = net::socket_with(family, SocketType::STREAM, flags, None)?;
    tune(&socket, address)?;
    // On dials too: one may be given the port of a stopped server, which must still get it back.
    sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(socket)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fixed_buffer_is_widened_past_the_hosts_limit_and_narrowed_again() {
        let limit = |name| std::fs::read_to_string(format!("/proc/sys/net/{name}")).unwrap();
        let last = |name| limit(name).split_whitespace().last().unwrap().parse::<usize>().unwrap();
        let wide = (3 * last("core/rmem_max")).min(last("ipv4/tcp_rmem"));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        for bytes in [LEAST_BYTES, wide, LEAST_BYTES] {
            fix_receive_buffer(&socket, bytes);
            let size = sockopt::socket_recv_buffer_size(&socket).unwrap();
            assert!((bytes * 3 / 4..=bytes).contains(&size), "{size} for {bytes}");
        }
    }

    /// The list of allowed controls is the whole host's, so a route's lock stands in for it.
    #[test]
    #[ignore = "needs root and ip"]
    fn a_socket_that_may_not_choose_its_congestion_control_is_tuned_all_the_same() {
        let in_own_network = || {
            // SAFETY: it takes no pointer, and moves only this thread.
            assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
            let lock = "route change table local local 127.0.0.1 dev lo congctl lock reno";
            for line in ["link set lo up", lock] {
                let status = std::process::Command::new("ip").args(line.split(' ')).status();
                assert!(status.unwrap().success());
            }
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = listener.local_addr().unwrap();
            let socket = TcpStream::connect(address).unwrap();
            assert_eq!(sockopt::set_tcp_congestion(&socket, "reno"), Err(Errno::PERM));
            tune(&socket, address).unwrap();
        };
        std::thread::spawn(in_own_network).join().unwrap();
    }

    #[test]
    fn accepted_and_dialled_sockets_resend_within_milliseconds_where_the_kernel_can() {
        let port = ClosedPort::claim("127.0.0.1:0".parse().unwrap()).unwrap();
        let is_offered =
            set_option(&open("127.0.0.1:0".parse().unwrap()).unwrap(), TCP_RTO_MIN_US, 20_000);
        let listener = port.listen().unwrap();
        listener.set_nonblocking(false).unwrap();
        let dialled = connect(listener.local_addr().unwrap(), Duration::from_secs(60)).unwrap();
        for socket in [dialled, listener.accept().unwrap().0] {
            for (level, name) in [TCP_RTO_MIN_US, TCP_DELACK_MAX_US] {
                let (mut micros, mut size) = (c_int::MAX, size_of::<c_int>() as libc::socklen_t);
                let (socket, value) = (socket.as_raw_fd(), (&raw mut micros).cast());
                // SAFETY: the descriptor is open, and `value` has room for `size` bytes.
                unsafe { libc::getsockopt(socket, level, name, value, &raw mut size) };
                assert_eq!(micros <= 20_000, is_offered, "option {name} is {micros}");
            }
        }
    }
}
