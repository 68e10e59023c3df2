//! The note that a server has closed its store, which spares the next start reading every block.
//!
//! A copy that was made piece by piece while the server ran lists blocks that it lacks, and nothing
//! in it tells it from a disk that crashed. So the note names the very files, as they were left.

use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use crate::directories::{BLOCKS, Directories};

const NAME: &str = "blocks.closed";

/// Call it once every lane has closed the store. Losing the note costs only the reading.
/// Returns how it has named the files.
pub fn note(directories: &Directories) -> Option<String> {
    directories.stop_watching_stores();
    let path = directories.data.path().join(NAME);
    let noted = describe(directories).and_then(|files| fs::write(&path, &files).map(|()| files));
    if let Err(cause) = &noted {
        tracing::info!("cannot write {}, so the next start rereads: {cause}", path.display());
    }
    noted.ok()
}

/// Removes the note, and returns it if the store is as that left it. Call it before opening the store.
pub fn take(directories: &Directories) -> Option<String> {
    let path = directories.data.path().join(NAME);
    let noted = fs::read_to_string(&path);
    fs::remove_file(path).ok()?;
    noted.ok().filter(|noted| describe(directories).is_ok_and(|files| files == *noted))
}

/// No copy can keep a file's change time.
fn describe(directories: &Directories) -> io::Result<String> {
    let files = directories.each().map(|dir| match fs::metadata(dir.path().join(BLOCKS)) {
        Ok(it) => Ok(format!("{} {}.{:09}\n", it.ino(), it.ctime(), it.ctime_nsec())),
        Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(String::new()),
        Err(cause) => Err(cause),
    });
    files.collect()
}
