//! Linux AIO, to have all of a commit's writes at the device at once. The crate's only `unsafe`.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, mem, ptr};

use libc::{c_long, c_ulong};

use super::{Buffer, Slot, byte_offset};

/// Writes in flight. All processes on a machine share 65,536.
const DEPTH: usize = 64;
const IOCB_CMD_PWRITE: u16 = 1;

/// The kernel's `struct io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Event {
    data: u64,
    request: u64,
    result: i64,
    result2: i64,
}

/// A context with nothing in flight between calls.
pub struct Aio(c_ulong);

impl Aio {
    pub fn new() -> io::Result<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: the kernel writes one word to `context`.
        check(unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut context) }).map_err(
            |cause| io::Error::other(format!("io_setup: {cause}; check sysctl fs.aio-max-nr")),
        )?;
        Ok(Self(context))
    }

    /// Writes each buffer to its slot, neighbours in one request, and waits for all.
    pub fn write(&mut self, file: &File, slots: &[Slot], mut rest: &[Buffer]) -> io::Result<()> {
        let mut requests = Vec::new();
        for run in slots.chunk_by(|slot, next| slot + 1 == *next) {
            let buffers = rest.split_off(..run.len()).expect("a buffer for each slot");
            // SAFETY: the struct holds only integers.
            let mut request: libc::iocb = unsafe { mem::zeroed() };
            request.aio_lio_opcode = IOCB_CMD_PWRITE;
            request.aio_fildes = file.as_raw_fd() as u32;
            request.aio_buf = buffers.as_ptr() as u64;
            request.aio_nbytes = size_of_val(buffers) as u64;
            request.aio_data = request.aio_nbytes;
            request.aio_offset = byte_offset(run[0]) as i64;
            requests.push(request);
        }
        let pointers: Vec<_> = requests.iter_mut().map(ptr::from_mut).collect();
        let mut unsent = &pointers[..];
        while !unsent.is_empty() {
            let count = unsent.len().min(DEPTH);
            // SAFETY: the requests and their buffers outlive `wait`, which sees all of them end.
            let sent =
                unsafe { libc::syscall(libc::SYS_io_submit, self.0, count, unsent.as_ptr()) };
            let sent = check(sent)?;
            self.wait(sent)?;
            unsent = &unsent[sent..];
        }
        Ok(())
    }

    /// Waits for `count` requests, even if some fail.
    fn wait(&mut self, count: usize) -> io::Result<()> {
        let mut events = [Event::default(); DEPTH];
        let mut ended = 0;
        while ended < count {
            let room = &mut events[ended..count];
            let (wanted, into) = (room.len(), room.as_mut_ptr());
            let forever = ptr::null::<libc::timespec>();
            // SAFETY: the kernel writes at most `wanted` events.
            let got = unsafe {
                libc::syscall(libc::SYS_io_getevents, self.0, wanted, wanted, into, forever)
            };
            match check(got) {
                Ok(got) => ended += got,
                // Any other error means a bad argument, and the kernel still has the buffers.
                Err(cause) => assert_eq!(cause.kind(), io::ErrorKind::Interrupted),
            }
        }
        events[..count].iter().try_for_each(|event| match event.result {
            ..0 => Err(io::Error::from_raw_os_error(-event.result as i32)),
            written if written as u64 == event.data => Ok(()),
            _ => Err(io::ErrorKind::WriteZero.into()),
        })
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: the context is ours, and idle.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

fn check(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
