//! Why a store cannot open or go on.

use std::io;
use std::path::{Path, PathBuf};

use crate::format::FORMAT_VERSION;
use crate::migrate::ACCEPT_DAMAGE;

/// The way on from a store that is beyond use. It may still hold the only copy of some blocks.
const SET_ASIDE: &str = "leave it as it is, since it may hold the last copy of some shards. \
     With its partners running, `onecopy declare-lost K`, for this server's id, lets them go on \
     where they have every write, and names the other shards. Once `onecopy status` shows every \
     shard served, move this server's directory aside and start it on an empty one, which it fills \
     from its mirrors. Keep the old one until the cluster is healthy";

/// Why a store cannot open or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum StoreError {
    #[error("cannot open {path}: {cause}")]
    Open { path: PathBuf, cause: io::Error },
    #[error("{path} is already in use by another process; stop that one, or check --data")]
    InUse { path: PathBuf },
    #[error(
        "{path} has disk format {found}, and this build reads formats up to {FORMAT_VERSION}; \
         run the release of onecopy that wrote it"
    )]
    OtherFormat { path: PathBuf, found: u32 },
    #[error("{path} is damaged ({what}); {SET_ASIDE}")]
    Damaged { path: PathBuf, what: &'static str },
    #[error(
        "reads of {path} keep failing, so nothing in it was changed; check the disk and its \
         connection, and start again. If they never succeed, copy this server's directory to a \
         sound disk, that file with `dd bs=8K conv=noerror,sync iflag=direct`, and start it there: \
         it keeps what could be read"
    )]
    Unsteady { path: PathBuf },
    #[error(
        "reads of {path} give other bytes than were written, so nothing in it was given up; check \
         the disk and its connection, and start again. If this message returns, copy this server's \
         directory to a sound disk and start it there, but keep the original until no block is lost"
    )]
    Misreads { path: PathBuf },
    #[error(
        "{path} needs its journal written anew, and its file system has no room for that; \
         no block has changed, so free {mebibytes} MiB there and start again"
    )]
    NoRoom { path: PathBuf, mebibytes: u64 },
    #[error(
        "{path} is empty, and the flash tier in front of it has moved blocks there; mount the right disk there. \
         If that is gone for good, the flash tier is of no use alone, but {SET_ASIDE}"
    )]
    DiskBehindFlash { path: PathBuf },
    #[error(
        "the last commit that an earlier release made in {path} does not read back, so the file \
         was not converted or changed. If the power failed, that commit was never acknowledged: run \
         that release's `onecopy server` on this directory for a moment, which drops it, and start \
         again. Otherwise, or if this message returns, the disk has failed: {SET_ASIDE}"
    )]
    BadLastCommit { path: PathBuf },
    #[error(
        "{path} was not converted or changed, as that would overwrite {blocks} blocks that fail \
         their CRC. A disk that misreads may still have them, so check it and start again. If they \
         are spoiled for good, run `touch {}` and start again, and they count as damaged",
        path.with_file_name(ACCEPT_DAMAGE).display()
    )]
    DamageInTheWay { path: PathBuf, blocks: usize },
    #[error("cannot write or sync {path}: {cause}; check the disk before starting again")]
    Failed { path: PathBuf, cause: String },
}

/// Why a device's contents cannot be used.
#[derive(Debug)]
pub enum Unusable {
    Io(io::Error),
    InUse,
    OtherFormat(u32),
    Damaged(&'static str),
    /// So many reads fail that a failure says nothing of its slot.
    Unsteady,
    /// Wrong bytes say nothing of their slot either, as the device gives them for right ones.
    Misreads,
    /// Something that a start needs gives errors, and no other copy of it is good.
    Unreadable {
        has_wrong_copy: bool,
    },
    /// Of format 1 or 2, which keep nothing to show whether that commit was acknowledged.
    BadLastCommit,
    /// This many blocks of format 1 lie where heads must go, and fail their CRC.
    DamageInTheWay(usize),
    NoRoom {
        mebibytes: u64,
    },
}

impl Unusable {
    pub const BROKEN_CHAIN: Self = Self::Damaged("a page of its journal is not what was written");
    pub const CUT_SHORT: Self = Self::Damaged("the file is cut short");
    pub const MALFORMED: Self = Self::Damaged("its journal holds an entry that is not understood");

    pub fn at(self, path: &Path) -> StoreError {
        let path = path.to_owned();
        match self {
            Self::Io(cause) => StoreError::Open { path, cause },
            Self::InUse => StoreError::InUse { path },
            Self::OtherFormat(found) => StoreError::OtherFormat { path, found },
            Self::Damaged(what) => StoreError::Damaged { path, what },
            Self::Unsteady | Self::Unreadable { .. } => StoreError::Unsteady { path },
            Self::Misreads => StoreError::Misreads { path },
            Self::BadLastCommit => StoreError::BadLastCommit { path },
            Self::DamageInTheWay(blocks) => StoreError::DamageInTheWay { path, blocks },
            Self::NoRoom { mebibytes } => StoreError::NoRoom { path, mebibytes },
        }
    }
}

impl From<io::Error> for Unusable {
    fn from(cause: io::Error) -> Self {
        Self::Io(cause)
    }
}
