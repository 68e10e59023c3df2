//! The least NBD client: the default export, and one request at a time.

use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;

use onecopy_check::values::Register;

pub struct Nbd(UnixStream);

impl Nbd {
    pub fn connect(socket: &Path) -> io::Result<Self> {
        let mut stream = UnixStream::connect(socket)?;
        stream.set_read_timeout(Some(Duration::from_secs(60)))?;
        stream.read_exact(&mut [0; 18])?;
        // Fixed newstyle without padding, then EXPORT_NAME with an empty name.
        stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\0")?;
        stream.read_exact(&mut [0; 10])?;
        Ok(Self(stream))
    }

    pub fn read(&mut self, register: Register) -> io::Result<Vec<u8>> {
        self.request(0, register, &[])?;
        let mut bytes = vec![0; register.length];
        self.0.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    pub fn write(&mut self, register: Register, bytes: &[u8]) -> io::Result<()> {
        self.request(1, register, bytes)
    }

    /// Sends a write, and leaves its answer unread.
    pub fn post(&mut self, register: Register, bytes: &[u8]) -> io::Result<()> {
        self.send(1, register, bytes)
    }

    pub fn post_trim(&mut self, range: Register) -> io::Result<()> {
        self.send(4, range, &[])
    }

    /// Closing alone would leave it open in any child that another thread has just forked.
    pub fn hang_up(self) -> io::Result<()> {
        self.0.shutdown(Shutdown::Both)
    }

    fn send(&mut self, command: u8, register: Register, payload: &[u8]) -> io::Result<()> {
        let head = [0x25, 0x60, 0x95, 0x13, 0, 0, 0, command];
        let (offset, length) =
            (register.offset.to_be_bytes(), (register.length as u32).to_be_bytes());
        self.0.write_all(&[&head[..], &[0; 8], &offset, &length, payload].concat())
    }

    fn request(&mut self, command: u8, register: Register, payload: &[u8]) -> io::Result<()> {
        self.send(command, register, payload)?;
        let mut reply = [0; 16];
        self.0.read_exact(&mut reply)?;
        match reply[..8] {
            [0x67, 0x44, 0x66, 0x98, 0, 0, 0, 0] => Ok(()),
            _ => Err(io::Error::other(format!("NBD reply {reply:?}"))),
        }
    }
}
