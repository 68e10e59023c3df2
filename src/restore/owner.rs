//! Root may run a restore, while the processes run as their directories' owner.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Component, Path};

use onecopy_server::DISK_DIR;
use rustix::fs::{Mode, OFlags, openat};
use rustix::process::geteuid;

/// Gives what root has made in each tier of a data directory to the owner of that tier. The
/// directories that it has made below `existing` first go to that one's owner.
pub fn give_back(data: &Path, existing: &Path) -> io::Result<()> {
    // Any other directory was named by mistake.
    let is_claimed = |dir: &Path| dir.join("identity.toml").exists();
    if geteuid().is_root() && is_claimed(data) {
        give_new_dirs(existing, data.strip_prefix(existing).expect("it is an ancestor"))?;
    }
    for dir in [data, &data.join(DISK_DIR)] {
        if geteuid().is_root() && is_claimed(dir) {
            give_entries(dir)?;
        }
    }
    Ok(())
}

/// Like [`give_entries`], it follows no link.
fn give_new_dirs(existing: &Path, new: &Path) -> io::Result<()> {
    let mut dir = File::open(existing)?;
    let owner = dir.metadata()?;
    let names = new.components().take_while(|it| matches!(it, Component::Normal(_)));
    for name in names.filter(|_| owner.uid() != 0) {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::DIRECTORY;
        dir = File::from(openat(&dir, name.as_os_str(), flags, Mode::empty())?);
        if dir.metadata()?.uid() == 0 {
            fchown(&dir, Some(owner.uid()), Some(owner.gid()))?;
            dir.sync_all()?;
        }
    }
    Ok(())
}

/// The owner could put links there, so it follows none, and changes only what it has opened.
fn give_entries(path: &Path) -> io::Result<()> {
    let dir = File::open(path)?;
    let owner = dir.metadata()?;
    if owner.uid() == 0 {
        return Ok(());
    }
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let (kind, name) = (entry.file_type()?, entry.file_name());
        if kind.is_file() || kind.is_dir() && name == DISK_DIR {
            let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK;
            let file = File::from(openat(&dir, &name, flags, Mode::empty())?);
            let found = file.metadata()?;
            if found.uid() == 0 && (found.is_dir() || found.nlink() == 1) {
                fchown(&file, Some(owner.uid()), Some(owner.gid()))?;
                file.sync_all()?;
            }
        }
    }
    Ok(())
}
