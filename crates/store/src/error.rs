//! Why a store cannot open or go on.

use std::io;
use std::path::{Path, PathBuf};

use crate::format::FORMAT_VERSION;

/// Why a store cannot open or go on.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum StoreError {
    #[error("cannot open {path}: {cause}")]
    Open { path: PathBuf, cause: io::Error },
    #[error("{path} is already in use by another process; stop that one, or check --data")]
    InUse { path: PathBuf },
    #[error(
        "{path} has disk format {found}, and this build reads format {FORMAT_VERSION}; \
         run the release of onecopy that wrote it"
    )]
    OtherFormat { path: PathBuf, found: u32 },
    #[error(
        "{path} is damaged ({what}); move it away and start again, and the server will copy \
         its shards from their mirrors"
    )]
    Damaged { path: PathBuf, what: &'static str },
    #[error(
        "{path} is empty or older than the flash tier in front of it; mount the right disk there, \
         or empty the whole data directory, and the server will copy its shards from their mirrors"
    )]
    DiskBehindFlash { path: PathBuf },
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
}

impl Unusable {
    pub const CUT_SHORT: Self = Self::Damaged("the file is cut short");

    pub fn at(self, path: &Path) -> StoreError {
        let path = path.to_owned();
        match self {
            Self::Io(cause) => StoreError::Open { path, cause },
            Self::InUse => StoreError::InUse { path },
            Self::OtherFormat(found) => StoreError::OtherFormat { path, found },
            Self::Damaged(what) => StoreError::Damaged { path, what },
        }
    }
}

impl From<io::Error> for Unusable {
    fn from(cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::UnexpectedEof => Self::CUT_SHORT,
            _ => Self::Io(cause),
        }
    }
}
