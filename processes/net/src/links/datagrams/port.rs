//! One UDP socket that many links share. One system call sends or receives several trains.

use std::io;
use std::mem::zeroed;
use std::net::{IpAddr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;

use libc::{c_int, cmsghdr, iovec, mmsghdr};
use onecopy_os::fork;
use rustix::event::epoll::{self, EventData, EventFlags};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::Waker;
use crate::socket::set_option;

/// The trains in one system call.
const BATCH: usize = 16;
const SLOT_BYTES: usize = (64 << 10) + 64;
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

/// What one read gave.
#[derive(Default)]
pub struct Arrivals {
    slots: Vec<u8>,
    /// Each train's length, and that of its packets.
    trains: Vec<(usize, usize)>,
}

impl Arrivals {
    pub fn packets(&self) -> impl Iterator<Item = &[u8]> {
        let trains = self.slots.chunks(SLOT_BYTES).zip(&self.trains);
        trains.flat_map(|(slot, &(length, packet))| slot[..length].chunks(packet))
    }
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
        epoll::add(poller.epoll(), &socket, EventData::new_u64(key), WATCHED_FOR)?;
        Ok(Self { socket, address, key, is_for_callers, wire: Vec::new(), departures: Vec::new() })
    }

    /// Addresses what was last added to [`Self::wire`].
    pub fn end_train(&mut self, to: SocketAddr, packet_bytes: usize) {
        let bytes = self.departures.last().map_or(0, |it| it.bytes.end)..self.wire.len();
        self.departures.push(Departure { to: to.into(), bytes, packet_bytes });
        if self.departures.len() == BATCH || self.wire.len() > SLOT_BYTES / 2 {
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

    /// Reads once. If that may have left something, the poller reports the port again.
    pub fn receive(&self, into: &mut Arrivals, poller: &Waker) {
        if into.slots.is_empty() {
            into.slots = vec![0; BATCH * SLOT_BYTES];
        }
        // SAFETY: these hold only numbers and pointers.
        let (mut messages, mut parts): ([mmsghdr; BATCH], [(iovec, Control<c_int>); BATCH]) =
            unsafe { zeroed() };
        for ((slot, message), (part, control)) in
            into.slots.chunks_mut(SLOT_BYTES).zip(&mut messages).zip(&mut parts)
        {
            let message = &mut message.msg_hdr;
            *part = iovec { iov_base: slot.as_mut_ptr().cast(), iov_len: slot.len() };
            (message.msg_iov, message.msg_iovlen) = (part, 1);
            // A lone packet comes with no size.
            control.packet_bytes = SLOT_BYTES as c_int;
            message.msg_controllen = size_of_val(control);
            message.msg_control = (&raw mut *control).cast();
        }
        let (socket, first) = (self.socket.as_raw_fd(), messages.as_mut_ptr());
        // SAFETY: each message points to memory of its own that outlives the call.
        let count = unsafe { libc::recvmmsg(socket, first, BATCH as _, 0, std::ptr::null_mut()) };
        let trains = messages.iter().zip(&parts).take(count.max(0) as usize);
        into.trains.clear();
        into.trains.extend(trains.map(|(it, part)| (it.msg_len as _, part.1.packet_bytes as _)));
        if into.trains.len() == BATCH {
            let key = EventData::new_u64(self.key);
            // Changing an entry allocates nothing, and so does not fail.
            let _ = epoll::modify(poller.epoll(), &self.socket, key, WATCHED_FOR);
        }
    }
}
