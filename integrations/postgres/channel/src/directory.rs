//! What tells a tablespace's directory from any other. Paths start at the data directory.

use std::fs::{self, Metadata};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

/// The directory that has a link for each tablespace.
pub const LINKS: &str = "pg_tblspc";
/// PostgreSQL's own subdirectory, which has this name in every release of 17.
pub const CONTENTS: &str = "PG_17_202406281";
/// The file that holds the last checkpoint's stamp.
pub const STAMP: &str = "onecopy_checkpoint";

/// A device and an inode. No other file gets them while this one is open.
pub type Identity = (u64, u64);

/// Which file this describes.
pub fn identity(about: &Metadata) -> Identity {
    (about.dev(), about.ino())
}

/// The path of a tablespace's directory.
pub fn link(tablespace: u32) -> PathBuf {
    [LINKS, &tablespace.to_string()].iter().collect()
}

/// The stamp in a tablespace's directory. It is empty before the first checkpoint.
pub fn stamp(tablespace: u32) -> io::Result<String> {
    match fs::read_to_string(link(tablespace).join(STAMP)) {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(String::new()),
        found => found,
    }
}

/// Stands for a tablespace's directory that has these [`CONTENTS`] and this stamp.
pub fn fingerprint(tablespace: u32, contents: Identity, stamp: &str) -> u64 {
    let mut hasher = DefaultHasher::new();
    (tablespace, contents, stamp).hash(&mut hasher);
    hasher.finish()
}

/// The fingerprint of whichever directory is in a tablespace's place now.
pub fn observe(tablespace: u32) -> io::Result<u64> {
    let contents = identity(&fs::metadata(link(tablespace).join(CONTENTS))?);
    Ok(fingerprint(tablespace, contents, &stamp(tablespace)?))
}
