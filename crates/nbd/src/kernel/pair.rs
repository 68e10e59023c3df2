//! A connection to the kernel, which shows whether the kernel reads it.
//!
//! The driver reads each connection in a work item that ends only with the connection. If threads are
//! slow to start, the kernel gives all waiting items to one rescuer thread, which runs only the first.
//! Replies on the others then go unread. Worse, once such a connection has timed out and been
//! replaced, its item may start, and take bytes from under the new one's reader.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::{Duration, Instant};

use rustix::io::ioctl_fionread;

use crate::message::SIMPLE_MAGIC;

pub struct Pair {
    pub own: UnixStream,
    pub kernels: UnixStream,
}

impl Pair {
    /// Every reply begins alike, so this much of the first can be sent before any request.
    pub const SENT_AHEAD: usize = 1;

    pub fn new() -> io::Result<Self> {
        let (mut own, kernels) = UnixStream::pair()?;
        own.write_all(&SIMPLE_MAGIC.to_be_bytes()[..Self::SENT_AHEAD])?;
        Ok(Self { own, kernels })
    }

    /// Whether the kernel has begun to read it by `deadline`.
    pub fn is_read_by(&self, deadline: Instant) -> io::Result<bool> {
        while ioctl_fionread(&self.kernels)? > 0 {
            if Instant::now() > deadline {
                return Ok(false);
            }
            thread::sleep(Duration::from_millis(2));
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Read;

    use super::*;

    #[test]
    fn it_shows_when_the_other_end_has_a_reader() {
        let mut pair = Pair::new().unwrap();
        assert!(!pair.is_read_by(Instant::now()).unwrap());
        pair.kernels.read_exact(&mut [0]).unwrap();
        assert!(pair.is_read_by(Instant::now()).unwrap());
    }
}
