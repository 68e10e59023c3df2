//! Receives through io_uring: one standing request for each socket, into buffers that it is lent.

use std::io;
use std::net::TcpStream;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU16, Ordering};

use io_uring::types::{BufRingEntry, Fd};
use io_uring::{IoUring, cqueue, opcode};
use memmap2::MmapMut;

/// Few, so that they stay in the cache.
const BUFFERS: u16 = 8;
const BUFFER_BYTES: usize = 20 << 10;
const GET_EVENTS: u32 = 1;

pub struct Ring {
    ring: IoUring,
    entries: MmapMut,
    buffers: MmapMut,
    lent: u16,
}

impl Ring {
    /// Fails where io_uring is refused.
    pub fn new() -> io::Result<Self> {
        let mut builder = IoUring::builder();
        let ring =
            builder.setup_single_issuer().setup_defer_taskrun().setup_taskrun_flag().build(256)?;
        let entries = MmapMut::map_anon(4096)?;
        let buffers = MmapMut::map_anon(usize::from(BUFFERS) * BUFFER_BYTES)?;
        // SAFETY: the entries outlive the ring, which is dropped first.
        unsafe {
            ring.submitter().register_buf_ring_with_flags(entries.as_ptr() as u64, BUFFERS, 0, 0)?
        };
        let mut ring = Self { ring, entries, buffers, lent: 0 };
        (0..BUFFERS).for_each(|buffer| ring.lend(buffer));
        Ok(ring)
    }

    pub fn watch(&mut self, socket: &TcpStream, key: usize) -> io::Result<()> {
        let receive =
            opcode::RecvMulti::new(Fd(socket.as_raw_fd()), 0).build().user_data(key as u64);
        // SAFETY: it names no memory.
        unsafe { self.ring.submission().push(&receive) }.map_err(io::Error::other)?;
        self.ring.submit().map(drop)
    }

    /// A socket's key, the buffer and length of what it brought, and whether to watch it again.
    /// It makes no system call unless something has arrived.
    #[expect(clippy::type_complexity, reason = "a trial")]
    pub fn next(&mut self) -> io::Result<Option<(usize, Option<(u16, usize)>, bool)>> {
        if self.ring.completion().is_empty() && self.ring.submission().taskrun() {
            // SAFETY: it passes no memory.
            unsafe { self.ring.submitter().enter::<libc::sigset_t>(0, 0, GET_EVENTS, None)? };
        }
        let Some(done) = self.ring.completion().next() else { return Ok(None) };
        let bytes = cqueue::buffer_select(done.flags()).map(|it| (it, done.result() as usize));
        let goes_on = done.result() > 0 || done.result() == -libc::ENOBUFS;
        Ok(Some((done.user_data() as usize, bytes, goes_on && !cqueue::more(done.flags()))))
    }

    pub fn bytes(&self, buffer: u16, count: usize) -> &[u8] {
        &self.buffers[usize::from(buffer) * BUFFER_BYTES..][..count]
    }

    pub fn lend(&mut self, buffer: u16) {
        let entries = self.entries.as_mut_ptr().cast::<BufRingEntry>();
        // SAFETY: the page holds `BUFFERS` entries, and the kernel reads this one only after the tail.
        unsafe {
            let entry = &mut *entries.add(usize::from(self.lent % BUFFERS));
            entry.set_addr(self.bytes(buffer, 0).as_ptr() as u64);
            entry.set_len(BUFFER_BYTES as u32);
            entry.set_bid(buffer);
            self.lent = self.lent.wrapping_add(1);
            AtomicU16::from_ptr(BufRingEntry::tail(entries).cast_mut())
                .store(self.lent, Ordering::Release);
        }
    }
}
