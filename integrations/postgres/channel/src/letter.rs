//! What backends ask of the agent, and its replies.

use std::ffi::CStr;
use std::fmt::{self, Display};

use onecopy_wire::{BLOCK_SIZE, Block};

/// One fork of one relation.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fork {
    /// The tablespace's OID.
    pub tablespace: u32,
    /// The database's OID.
    pub database: u32,
    /// The number in the relation's file name.
    pub relation: u32,
    /// PostgreSQL's `ForkNumber`, from 0 to 3.
    pub number: u32,
}

/// One page of a fork.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageId {
    /// The fork.
    pub fork: Fork,
    /// PostgreSQL's `BlockNumber`.
    pub block: u32,
}

impl Display for PageId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Fork { tablespace, database, relation, number } = self.fork;
        write!(f, "block {} of {tablespace}/{database}/{relation} fork {number}", self.block)
    }
}

/// A `buffer` is an index into shared_buffers. Sizes are in blocks.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Request {
    /// Is answered once the agent has attached the volume, and made the data directory from it.
    Start { is_restart: bool, retention: Retention },
    /// Reads into the letter, for a shared buffer or for one use.
    Read { page: PageId, buffer: Option<u32> },
    /// Writes the letter's bytes, which may also stay in a shared buffer.
    Write { page: PageId, buffer: Option<u32> },
    /// Says that a buffer holds a page that was not read.
    Claim { page: PageId, buffer: u32 },
    /// Says that a buffer has given up its page, whose bytes are in the letter.
    Evict { buffer: u32, from_ring: bool },
    /// Says that these pages will be read soon. Those past the fork's end are left out.
    Prefetch { first: PageId, count: u32 },
    /// Ends any trace, and starts one in the file whose path, this long, is in the letter's bytes.
    Record { path_length: u32 },
    /// Is answered once every earlier write, and every earlier change of a fork's size, is durable.
    Sync,
    /// Asks for a fork's length, after every earlier change of it.
    Measure { fork: Fork },
    /// Frees a fork.
    Unlink { fork: Fork },
    /// Keeps a fork's first `keep` blocks, and follows them with zeros up to `size`.
    Resize { fork: Fork, keep: u32, size: u32 },
    /// Frees all forks of a database in a tablespace.
    DropDatabase { tablespace: u32, database: u32 },
    /// Stores the start of `pg_control`, which is in the letter's bytes.
    SaveControl { length: u32 },
    /// Stores this part of the data directory.
    SaveFiles(Scope),
    /// Is answered once the files of the segment that starts at this LSN have what the volume has.
    Fetch { segment: u64 },
    /// Asks to begin this timeline, which it may if the reply names a lower one.
    ClaimTimeline(u32),
    /// Says how a change of the letter's path has ended.
    Changed(Change),
    /// Is answered if this part of the letter's path should have this checksum.
    Check { part: u32, checksum: u64 },
    /// Asks for the seals of so many pages of stored WAL, from the one with this LSN on.
    Seals { timeline: u32, lsn: u64, count: u32 },
    /// Says that the letter's path does not fit its seals. It ends the agent.
    Overwritten,
}

/// The settings that say which WAL is kept. Sizes are in bytes.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    /// Whether `archive_mode` is set.
    pub archives: bool,
    /// Whether `summarize_wal` is.
    pub summarizes: bool,
    /// Whether `default_transaction_read_only` is.
    pub is_read_only: bool,
    /// `wal_keep_size`.
    pub least: u64,
    /// `max_slot_wal_keep_size`, or all ones.
    pub most_for_slots: u64,
    /// `max_wal_size`.
    pub most_recycled: u64,
    /// `shared_buffers`.
    pub buffers: u64,
}

/// How much of a data directory is stored. It is as in the extension.
#[repr(C)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The replication slots, and what their decoding starts from.
    Slots,
    /// All but the bulk.
    Files,
    /// The list of relations too.
    All,
}

/// What PostgreSQL has done to a path.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the names say it")]
pub enum Change {
    None,
    Made,
    /// With all that was in it.
    Removed,
    /// A part is a page of an SLRU's file or of a mapping, or all of any other.
    Wrote {
        part: u32,
        checksum: u64,
    },
}

impl Request {
    /// The one fork whose size it sets, if any.
    pub fn resized_fork(self) -> Option<Fork> {
        match self {
            Self::Resize { fork, .. } | Self::Unlink { fork } => Some(fork),
            _ => None,
        }
    }
}

/// How a request ended. Writes, claims, evictions, prefetches, unlinks and changes get no reply.
#[repr(u32)]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reply {
    /// It succeeded.
    Done,
    /// A read was answered by storage RAM.
    FromRam,
    /// A read was answered by a slow tier.
    FromFlash,
    /// A read was answered by a block that its server had read ahead.
    FromAhead,
    /// A read was answered by a write of its page that was still under way.
    FromWrite,
    /// The fork has this many blocks.
    Length(u32),
    /// This was the highest timeline that the instance or a copy had used.
    UsedTimeline(u32),
    /// The letter's bytes start with a message of this length.
    Failed(u32),
}

/// The contents of a slot. All zeros are a valid letter.
#[repr(C, align(64))]
pub struct Letter {
    /// The page that is read, written or evicted.
    pub bytes: Block,
    /// Set by the backend.
    pub request: Request,
    /// Set by the agent.
    pub reply: Reply,
}

impl Letter {
    /// Puts a path of the data directory in the bytes.
    pub fn set_path(&mut self, path: &str) {
        self.bytes[..path.len()].copy_from_slice(path.as_bytes());
        self.bytes[path.len()] = 0;
    }

    /// What [`Self::set_path`] was given.
    pub fn path(&self) -> &str {
        let path = CStr::from_bytes_until_nul(&self.bytes).ok().and_then(|it| it.to_str().ok());
        path.expect("a path was set")
    }

    /// Sets the reply, or an error with its causes.
    pub fn set_outcome(&mut self, outcome: Result<Reply, impl Display>) {
        self.reply = outcome.unwrap_or_else(|error| {
            let message = format!("{error:#}");
            let length = message.floor_char_boundary(BLOCK_SIZE);
            self.bytes[..length].copy_from_slice(&message.as_bytes()[..length]);
            Reply::Failed(length as u32)
        });
    }

    /// What [`Self::set_outcome`] was given.
    pub fn outcome(&self) -> Result<Reply, String> {
        match self.reply {
            Reply::Failed(length) => {
                Err(String::from_utf8_lossy(&self.bytes[..length as usize]).into_owned())
            }
            reply => Ok(reply),
        }
    }
}
