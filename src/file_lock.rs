//! Makes the commands that rewrite a cluster file take turns.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};

/// Waits for its turn, which lasts until the result is dropped or the file is replaced.
pub fn lock(path: &Path) -> Result<File> {
    lock_current(path).with_context(|| format!("cannot lock the cluster file {path:?}"))
}

fn lock_current(path: &Path) -> io::Result<File> {
    loop {
        // NFS locks only a file that is open for writing.
        let file = File::options().write(true).open(path).or_else(|_| File::open(path))?;
        file.lock()?;
        // The last holder may have put another file in its place.
        let (locked, current) = (file.metadata()?, fs::metadata(path)?);
        if (locked.dev(), locked.ino()) == (current.dev(), current.ino()) {
            return Ok(file);
        }
    }
}
