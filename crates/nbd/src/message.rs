//! The requests and replies that follow the handshake.

use std::io;
use std::ops::Range;

use onecopy_client::{Error, Failure};
use smallvec::SmallVec;

/// The most bytes that one request may read or write.
pub const MAX_PAYLOAD: u32 = 32 << 20;
pub const REQUEST_HEADER: usize = 28;
/// What replies call the one context of block status.
pub const ALLOCATION_ID: u32 = 1;

const REQUEST_MAGIC: u32 = 0x2560_9513;
pub const SIMPLE_MAGIC: u32 = 0x6744_6698;
const CHUNK_MAGIC: u32 = 0x668e_33ef;
const FUA: u16 = 1;
const NO_HOLE: u16 = 1 << 1;
const ONE_EXTENT: u16 = 1 << 3;
/// Zeros are always discards, so it changes nothing.
const FAST_ZERO: u16 = 1 << 4;

const LAST_CHUNK: u16 = 1;
const EMPTY_CHUNK: u16 = 0;
const DATA_CHUNK: u16 = 1;
const STATUS_CHUNK: u16 = 5;
const ERROR_CHUNK: u16 = 1 << 15 | 1;
const NO_MESSAGE: [u8; 2] = [0; 2];
const HOLE_OF_ZEROS: u32 = 1 | 1 << 1;

pub type ReplyHead = SmallVec<[u8; 28]>;

/// What a client has asked for in its handshake.
#[derive(Clone, Copy, Default)]
pub struct Extensions {
    pub structured_replies: bool,
    pub block_status: bool,
}

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Command {
    Read,
    Write,
    Disconnect,
    Flush,
    Trim,
    WriteZeroes,
    Status,
    Unknown,
}

impl Command {
    pub fn reads(self) -> bool {
        matches!(self, Self::Read | Self::Status)
    }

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
            Error::Failed { cause: Failure::DiskFull, .. } | Error::NoRoomToKeep { .. } => {
                Self::NoSpace
            }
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
            7 => Command::Status,
            _ => Command::Unknown,
        };
        let (flags, length) = (field(4..6) as u16, field(24..28) as u32);
        Ok(Self { command, flags, cookie: field(8..16), offset: field(16..24), length })
    }

    /// The bytes that it covers in an export of `size`, or why it is refused.
    pub fn range(&self, size: u64) -> Result<Range<u64>, Errno> {
        let allowed = match self.command {
            Command::WriteZeroes => FUA | NO_HOLE | FAST_ZERO,
            Command::Status => FUA | ONE_EXTENT,
            _ => FUA,
        };
        let end = self.offset.checked_add(self.length.into()).filter(|&end| end <= size);
        match (self.command, end) {
            _ if self.flags & !allowed != 0 => Err(Errno::Invalid),
            (Command::Unknown, _) => Err(Errno::Invalid),
            (Command::Status, _) if self.length == 0 => Err(Errno::Invalid),
            (Command::Flush | Command::Disconnect, _) => Ok(0..0),
            (Command::Read | Command::Write, _) if self.length > MAX_PAYLOAD => Err(Errno::Invalid),
            (_, Some(end)) => Ok(self.offset..end),
            (Command::Write | Command::WriteZeroes, None) => Err(Errno::NoSpace),
            (Command::Read | Command::Trim | Command::Status, None) => Err(Errno::Invalid),
        }
    }

    /// How many bytes the gateway holds until it has answered.
    pub fn memory(&self) -> usize {
        let has_data = matches!(self.command, Command::Read | Command::Write);
        if has_data && self.length <= MAX_PAYLOAD { self.length as usize } else { 0 }
    }

    /// The fields that begin its reply, given how many bytes follow them.
    pub fn reply(&self, agreed: Extensions, result: Result<usize, Errno>) -> ReplyHead {
        let cookie = self.cookie.to_be_bytes();
        let errno = result.err().map_or(0, |errno| errno as u32).to_be_bytes();
        let join =
            |fields: &[&[u8]]| ReplyHead::from_iter(fields.iter().copied().flatten().copied());
        if !(agreed.structured_replies && self.command.reads()) {
            return join(&[&SIMPLE_MAGIC.to_be_bytes(), &errno, &cookie]);
        }
        let chunk = |kind: u16, first: &[u8]| {
            let length = ((first.len() + result.unwrap_or(0)) as u32).to_be_bytes();
            let (magic, flags) = (CHUNK_MAGIC.to_be_bytes(), LAST_CHUNK.to_be_bytes());
            join(&[&magic, &flags, &kind.to_be_bytes(), &cookie, &length, first])
        };
        match result {
            Ok(0) => chunk(EMPTY_CHUNK, &[]),
            Ok(_) if self.command == Command::Read => chunk(DATA_CHUNK, &self.offset.to_be_bytes()),
            Ok(_) => chunk(STATUS_CHUNK, &ALLOCATION_ID.to_be_bytes()),
            Err(_) => chunk(ERROR_CHUNK, &join(&[&errno, &NO_MESSAGE])),
        }
    }
}

/// A run of bytes, as block status describes it.
pub fn extent(length: u32, may_hold_data: bool) -> Vec<u8> {
    [length, if may_hold_data { 0 } else { HOLE_OF_ZEROS }].map(u32::to_be_bytes).concat()
}
