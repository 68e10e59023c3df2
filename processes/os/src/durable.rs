//! Changes to small files and to directories. Each is on the disk when its call returns, and a
//! crash before then leaves either the old state or the new.

use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::{self, Path};
use std::thread;
use std::time::Duration;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;

use crate::flush;

/// How often, and how far apart, an open is tried while no descriptor is free.
const OPEN_TRIES: usize = 1200;
const OPEN_PAUSE: Duration = Duration::from_millis(50);

/// Opens a file, and waits up to a minute for a free descriptor. A change that is half made cannot
/// simply be given up, and connections take descriptors only for a while.
pub fn open(path: &Path, options: &OpenOptions) -> io::Result<File> {
    let is_lack = |error: &io::Error| {
        matches!(Errno::from_io_error(error), Some(Errno::MFILE | Errno::NFILE))
    };
    for _ in 1..OPEN_TRIES {
        match options.open(path) {
            Err(error) if is_lack(&error) => thread::sleep(OPEN_PAUSE),
            opened => return opened,
        }
    }
    options.open(path)
}

/// Replaces a file, without showing it to anyone whom `mode` keeps out. Callers that may run at
/// once on one path must hold a lock.
pub fn replace(path: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    replace_with(path, mode, |draft| draft.write_all(contents))
}

/// The same for a file that only its owner may read, who is `owner` if the caller may give it away.
/// One that was shared with a group stays so.
pub fn replace_private(path: &Path, contents: &[u8], owner: Option<u32>) -> io::Result<()> {
    // A file that everyone could read was shared with nobody on purpose.
    let shared = path.metadata().ok().filter(|it| it.mode() & 0o006 == 0);
    replace_with(path, 0o600, |draft| {
        if let Some(old) = shared.filter(|it| fchown(&*draft, None, Some(it.gid())).is_ok()) {
            draft.set_permissions(Permissions::from_mode(0o600 | old.mode() & 0o060))?;
        }
        let _ = fchown(&*draft, owner, None);
        draft.write_all(contents)
    })
}

/// Replaces the contents of a file that people keep. It follows symbolic links, and keeps the
/// file's mode, and its owner and group as far as the caller may.
pub fn rewrite(path: &Path, contents: &[u8]) -> io::Result<()> {
    let path = fs::canonicalize(path)?;
    let old = path.metadata()?;
    replace_with(&path, 0o600, |draft| {
        // Only root may give a file away.
        let _ = fchown(&*draft, Some(old.uid()), None);
        let _ = fchown(&*draft, None, Some(old.gid()));
        draft.set_permissions(old.permissions())?;
        draft.write_all(contents)
    })
}

fn replace_with(
    path: &Path,
    mode: u32,
    fill: impl FnOnce(&mut File) -> io::Result<()>,
) -> io::Result<()> {
    let draft = path.with_added_extension("new");
    // A draft that a crash left may have another mode. If it stays, the next step fails.
    let _ = fs::remove_file(&draft);
    let mut file = open(&draft, File::options().write(true).create_new(true).mode(mode))?;
    fill(&mut file)?;
    flush::all(&file)?;
    rename(&draft, path)
}

/// Gives a file or a directory, whose contents are durable, another name in the same directory.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_parent(to)
}

/// Swaps the names of two files in one directory, whose contents are durable. Not every file system can.
pub fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?;
    sync_parent(other)
}

/// Makes a directory, and any that are missing above it. One that exists is left as it is.
pub fn create_dirs(path: &Path, mode: u32) -> io::Result<()> {
    let path = path::absolute(path)?;
    let missing = Vec::from_iter(path.ancestors().take_while(|dir| !dir.exists()));
    DirBuilder::new().recursive(true).mode(mode).create(&path)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Makes it durable that `path` has been made, renamed or removed.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    let path = path::absolute(path)?;
    flush::all(&open(path.parent().unwrap_or(&path), File::options().read(true))?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_draft_that_was_left_passes_on_neither_its_bytes_nor_its_mode() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("key");
        fs::write(dir.path().join("key.new"), "left by a crash").unwrap();
        replace(&path, b"secret", 0o600).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"secret");
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
    }
}
