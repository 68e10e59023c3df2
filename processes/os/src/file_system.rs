//! What kind of file system a path is on.

use std::io;
use std::path::Path;

use rustix::fs::statfs;

/// Its name: "tmpfs", "ext4" and so on.
pub fn name_of(path: &Path) -> io::Result<&'static str> {
    const RAMFS_MAGIC: rustix::fs::FsWord = 0x8584_58f6;
    Ok(match statfs(path)?.f_type {
        libc::TMPFS_MAGIC => "tmpfs",
        RAMFS_MAGIC => "ramfs",
        libc::EXT4_SUPER_MAGIC => "ext4",
        libc::XFS_SUPER_MAGIC => "xfs",
        libc::BTRFS_SUPER_MAGIC => "btrfs",
        libc::OVERLAYFS_SUPER_MAGIC => "overlay",
        libc::FUSE_SUPER_MAGIC => "fuse",
        _ => "other",
    })
}

/// Whether a file system of that name is empty after a reboot.
pub fn is_memory(name: &str) -> bool {
    matches!(name, "tmpfs" | "ramfs")
}

/// Whether a write failed for want of room: on the disk, in a quota, or under a limit on a file's size.
pub fn is_no_space(cause: &io::Error) -> bool {
    use io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    matches!(cause.kind(), StorageFull | QuotaExceeded | FileTooLarge)
}
