//! The requests and replies that follow the handshake.

use std::io;
use std::ops::Range;

use onecopy_client::{Error, Failure};

/// The most bytes that one request may read or write.
pub const MAX_PAYLOAD: u32 = 32 << 20;
pub const REQUEST_HEADER: usize = 28;
pub const REPLY_HEADER: usize = 16;

const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;
const FUA: u16 = 1;
const NO_HOLE: u16 = 1 << 1;

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    WriteZeroes,
    Unknown,
}

impl Command {
    pub fn writes(self) -> bool {
        matches!(self, Self::Write | Self::Trim | Self::WriteZeroes)
    }
}

/// The error numbers that NBD allows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errno {
    Forbidden = 1,
    Io = 5,
    Invalid = 22,
    NoSpace = 28,
}

impl From<&Error> for Errno {
    fn from(error: &Error) -> Self {
        match error {
            Error::Failed { cause: Failure::DiskFull, .. } => Self::NoSpace,
            Error::Failed { cause: Failure::Forbidden | Failure::ReadOnly, .. } => Self::Forbidden,
            _ => Self::Io,
        }
    }
}

/// A request, without the bytes that follow a write.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    pub command: Command,
    pub offset: u64,
    pub length: u32,
    flags: u16,
    cookie: u64,
}

impl Header {
    /// Fails if these bytes are no request, as the next one cannot be found then.
    pub fn parse(bytes: &[u8; REQUEST_HEADER]) -> io::Result<Self> {
        let field = |at: Range<usize>| bytes[at].iter().fold(0, |n, &b| n << 8 | u64::from(b));
        if field(0..4) != u64::from(REQUEST_MAGIC) {
            return Err(io::Error::other("the client sent something other than an NBD request"));
        }
        let command = match field(6..8) {
            0 => Command::Read,
            1 => Command::Write,
            2 => Command::Disconnect,
            3 => Command::Flush,
            4 => Command::Trim,
            6 => Command::WriteZeroes,
            _ => Command::Unknown,
        };
        let (flags, length) = (field(4..6) as u16, field(24..28) as u32);
        Ok(Self { command, flags, cookie: field(8..16), offset: field(16..24), length })
    }

    /// The bytes that it covers in an export of `size`, or why it is refused.
    pub fn range(&self, size: u64) -> Result<Range<u64>, Errno> {
        let allowed = if self.command == Command::WriteZeroes { FUA | NO_HOLE } else { FUA };
        let end = self.offset.checked_add(self.length.into()).filter(|&end| end <= size);
        match (self.command, end) {
            _ if self.flags & !allowed != 0 => Err(Errno::Invalid),
            (Command::Unknown, _) => Err(Errno::Invalid),
            (Command::Flush | Command::Disconnect, _) => Ok(0..0),
            (Command::Read | Command::Write, _) if self.length > MAX_PAYLOAD => Err(Errno::Invalid),
            (_, Some(end)) => Ok(self.offset..end),
            (Command::Write | Command::WriteZeroes, None) => Err(Errno::NoSpace),
            (Command::Read | Command::Trim, None) => Err(Errno::Invalid),
        }
    }

    /// How many bytes the gateway holds until it has answered.
    pub fn memory(&self) -> usize {
        let has_data = matches!(self.command, Command::Read | Command::Write);
        if has_data && self.length <= MAX_PAYLOAD { self.length as usize } else { 0 }
    }

    /// A reply's header.
    pub fn reply(&self, error: Option<Errno>) -> [u8; REPLY_HEADER] {
        let mut reply = [0; REPLY_HEADER];
        reply[..4].copy_from_slice(&REPLY_MAGIC.to_be_bytes());
        reply[4..8].copy_from_slice(&error.map_or(0, |errno| errno as u32).to_be_bytes());
        reply[8..].copy_from_slice(&self.cookie.to_be_bytes());
        reply
    }
}
