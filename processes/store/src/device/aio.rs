//! Linux AIO, to have a commit's writes at the device together, and to poll for their end.
//!
//! The crate's only `unsafe`.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::time::Duration;
use std::{io, mem, ptr};

use libc::{c_long, c_ulong};
use onecopy_os::spin;

use super::{Buffer, Slot, byte_offset};
use crate::space::runs;

/// Writes in flight. All processes on a machine share 65,536.
const DEPTH: usize = 64;
const IOCB_CMD_PWRITE: u16 = 1;
const IOCB_CMD_FDSYNC: u16 = 3;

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
pub struct Aio {
    context: c_ulong,
    /// How long a wait polls before it sleeps.
    poll: Duration,
}

impl Aio {
    pub fn new(poll: Duration) -> io::Result<Self> {
        let mut context: c_ulong = 0;
        // SAFETY: the kernel writes one word to `context`.
        check(unsafe { libc::syscall(libc::SYS_io_setup, DEPTH, &raw mut context) }).map_err(
            |cause| io::Error::other(format!("io_setup: {cause}; check sysctl fs.aio-max-nr")),
        )?;
        Ok(Self { context, poll })
    }

    /// Writes each buffer to its slot, neighbours in one request, and waits for all.
    pub fn write(&mut self, file: &File, slots: &[Slot], mut rest: &[Buffer]) -> io::Result<()> {
        let mut requests = Vec::from_iter(runs(slots).map(|run| {
            let buffers = rest.split_off(..run.len()).expect("a buffer for each slot");
            let mut request = request(IOCB_CMD_PWRITE, file);
            request.aio_buf = buffers.as_ptr() as u64;
            request.aio_nbytes = size_of_val(buffers) as u64;
            request.aio_data = request.aio_nbytes;
            request.aio_offset = byte_offset(run.start) as i64;
            request
        }));
        self.run(&mut requests)
    }

    /// As `fdatasync`, which could not be polled for.
    pub fn sync(&mut self, file: &File) -> io::Result<()> {
        self.run(&mut [request(IOCB_CMD_FDSYNC, file)])
    }

    fn run(&mut self, requests: &mut [libc::iocb]) -> io::Result<()> {
        let pointers: Vec<_> = requests.iter_mut().map(ptr::from_mut).collect();
        let mut unsent = &pointers[..];
        while !unsent.is_empty() {
            let count = unsent.len().min(DEPTH);
            // SAFETY: the requests and their buffers outlive `wait`, which sees all of them end.
            let sent =
                unsafe { libc::syscall(libc::SYS_io_submit, self.context, count, unsent.as_ptr()) };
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
        spin::until(self.poll, || {
            ended += self.collect(0, &mut events[ended..count]);
            (ended == count).then_some(())
        });
        while ended < count {
            ended += self.collect(count - ended, &mut events[ended..count]);
        }
        events[..count].iter().try_for_each(|event| match event.result {
            ..0 => Err(io::Error::from_raw_os_error(-event.result as i32)),
            written if written as u64 == event.data => Ok(()),
            _ => Err(io::ErrorKind::WriteZero.into()),
        })
    }

    /// Takes the requests that have ended, once there are `at_least` or a signal has come.
    fn collect(&self, at_least: usize, room: &mut [Event]) -> usize {
        let (at_most, into) = (room.len(), room.as_mut_ptr());
        let forever = ptr::null::<libc::timespec>();
        // SAFETY: the kernel writes at most `at_most` events.
        let got = unsafe {
            libc::syscall(libc::SYS_io_getevents, self.context, at_least, at_most, into, forever)
        };
        check(got).unwrap_or_else(|cause| {
            // Any other error means a bad argument, and the kernel still has the buffers.
            assert_eq!(cause.kind(), io::ErrorKind::Interrupted);
            0
        })
    }
}

impl Drop for Aio {
    fn drop(&mut self) {
        // SAFETY: the context is ours, and idle.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.context) };
    }
}

fn request(command: u16, file: &File) -> libc::iocb {
    // SAFETY: the struct holds only integers.
    let mut request: libc::iocb = unsafe { mem::zeroed() };
    request.aio_lio_opcode = command;
    request.aio_fildes = file.as_raw_fd() as u32;
    request
}

fn check(result: c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
