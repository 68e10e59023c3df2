//! One UDP socket that many links share. One system call sends several trains.

use std::io;
use std::mem::zeroed;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::slice::Chunks;

use libc::{c_int, cmsghdr, iovec, mmsghdr};
use onecopy_os::fork;
use rustix::event::epoll::{self, EventData, EventFlags};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::Waker;
use crate::socket::set_option;

/// The trains in one system call.
const BATCH: usize = 4;
/// More than this would leave the CPU's cache before the kernel copies it.
const BATCH_BYTES: usize = 8 << 10;
const BUFFER_BYTES: usize = 16 << 20;
const WATCHED_FOR: EventFlags = EventFlags::IN.union(EventFlags::ET);

/// The size of a train's packets, as the kernel takes and gives it.
#[repr(C)]
struct Control<N> {
    header: cmsghdr,
    packet_bytes: N,
}

struct Departure {
    to: SockAddr,
    bytes: Range<usize>,
    packet_bytes: usize,
}

pub struct Port {
    socket: Socket,
    pub address: SocketAddr,
    pub key: u64,
    /// A server reads its nodes before its partners, so each kind has a port.
    pub is_for_callers: bool,
    /// The trains that leave with the next [`Self::send`].
    pub wire: Vec<u8>,
    departures: Vec<Departure>,
}

impl Port {
    pub fn open(ip: IpAddr, is_for_callers: bool, key: u64, poller: &Waker) -> io::Result<Self> {
        let address = SocketAddr::new(ip, 0);
        let open = || Socket::new(Domain::for_address(address), Type::DGRAM.nonblocking(), None);
        let socket = Socket::from(fork::private_socket(|| Ok(open()?.into()))?);
        let options = [
            ((libc::SOL_UDP, libc::UDP_GRO), 1),
            ((libc::SOL_IP, libc::IP_MTU_DISCOVER), libc::IP_PMTUDISC_DO),
        ];
        if !options.into_iter().all(|(option, value)| set_option(&socket, option, value)) {
            return Err(io::Error::last_os_error());
        }
        socket.set_recv_buffer_size(BUFFER_BYTES)?;
        socket.set_send_buffer_size(BUFFER_BYTES)?;
        socket.bind(&address.into())?;
        let address = socket.local_addr()?.as_socket().expect("it was bound to one");
        if super::offers::TRIAL.contains("poll")
            && (is_for_callers || !std::env::args().any(|it| it == "server"))
        {
            poller
                .ports()
                .iter()
                .find(|it| it.set((socket.try_clone().unwrap().into(), key)).is_ok())
                .unwrap();
        } else {
            epoll::add(poller.epoll(), &socket, EventData::new_u64(key), WATCHED_FOR)?;
        }
        Ok(Self { socket, address, key, is_for_callers, wire: Vec::new(), departures: Vec::new() })
    }

    /// Addresses what was last added to [`Self::wire`].
    pub fn end_train(&mut self, to: SocketAddr, packet_bytes: usize) {
        let bytes = self.departures.last().map_or(0, |it| it.bytes.end)..self.wire.len();
        self.departures.push(Departure { to: to.into(), bytes, packet_bytes });
        if self.departures.len() == BATCH || self.wire.len() > BATCH_BYTES {
            self.send();
        }
    }

    /// A train that the kernel refuses is as good as lost.
    pub fn send(&mut self) {
        let count @ 1.. = self.departures.len() else { return };
        // SAFETY: these hold only numbers and pointers.
        let (mut messages, mut parts): ([mmsghdr; BATCH], [(iovec, Control<u16>); BATCH]) =
            unsafe { zeroed() };
        for ((train, message), (part, control)) in
            self.departures.iter().zip(&mut messages).zip(&mut parts)
        {
            let (message, bytes) = (&mut message.msg_hdr, &self.wire[train.bytes.clone()]);
            *part = iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() };
            (message.msg_iov, message.msg_iovlen) = (part, 1);
            message.msg_name = train.to.as_ptr().cast_mut().cast();
            message.msg_namelen = train.to.len();
            if bytes.len() > train.packet_bytes {
                control.header.cmsg_len = size_of::<cmsghdr>() + size_of::<u16>();
                control.header.cmsg_level = libc::SOL_UDP;
                control.header.cmsg_type = libc::UDP_SEGMENT;
                control.packet_bytes = train.packet_bytes as u16;
                message.msg_controllen = size_of_val(control);
                message.msg_control = (&raw mut *control).cast();
            }
        }
        let (socket, mut rest) = (self.socket.as_raw_fd(), &mut messages[..count]);
        while !rest.is_empty() {
            // SAFETY: each message points to memory that outlives the call.
            let sent = unsafe { libc::sendmmsg(socket, rest.as_mut_ptr(), rest.len() as _, 0) };
            rest = &mut rest[sent.max(1) as usize..];
        }
        self.departures.clear();
        self.wire.clear();
    }

    /// The packets of the next train, if one waits.
    pub fn receive<'a>(&self, room: &'a mut [u8]) -> Option<Chunks<'a, u8>> {
        // SAFETY: these hold only numbers and pointers.
        let (mut message, mut control): (libc::msghdr, Control<c_int>) = unsafe { zeroed() };
        let mut part = iovec { iov_base: room.as_mut_ptr().cast(), iov_len: room.len() };
        (message.msg_iov, message.msg_iovlen) = (&mut part, 1);
        // A lone packet comes with no size.
        control.packet_bytes = c_int::MAX;
        message.msg_controllen = size_of_val(&control);
        message.msg_control = (&raw mut control).cast();
        // SAFETY: the message points to memory that outlives the call.
        let length = unsafe { libc::recvmsg(self.socket.as_raw_fd(), &mut message, 0) };
        Some(room[..usize::try_from(length).ok()?].chunks(control.packet_bytes as usize))
    }

    /// Has the poller report it again, if trains still wait.
    pub fn rewatch(&self, poller: &Waker) {
        // Changing an entry allocates nothing, and so does not fail.
        let _ =
            epoll::modify(poller.epoll(), &self.socket, EventData::new_u64(self.key), WATCHED_FOR);
    }
}
