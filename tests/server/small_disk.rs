//! A file system that a test can fill to its last byte.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use onecopy_launch::{Process, spawn_tied};

/// A tmpfs in a mount namespace of its own, which is reached through the process that holds that.
pub struct SmallDisk {
    path: PathBuf,
    _holder: Process,
}

impl SmallDisk {
    /// `None` if this user may not make a mount namespace.
    pub fn new(mebibytes: u64) -> Option<Self> {
        let script =
            format!("mount -t tmpfs -o size={mebibytes}m none /mnt; cd /mnt; echo; read _");
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--mount", "sh", "-ec", &script]);
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut holder = Process(spawn_tied(command).unwrap());
        if holder.0.stdout.take().unwrap().read_exact(&mut [0]).is_err() {
            eprintln!("skipped: this user may not make a mount namespace");
            return None;
        }
        Some(Self { path: format!("/proc/{}/cwd", holder.0.id()).into(), _holder: holder })
    }

    /// Moves a stopped process's directory here, and leaves a link.
    pub fn take(&self, dir: &Path) {
        let new = self.path.join(dir.file_name().unwrap());
        assert!(Command::new("mv").arg(dir).arg(&new).status().unwrap().success());
        symlink(new, dir).unwrap();
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn free_bytes(&self) -> u64 {
        let usage = rustix::fs::statvfs(&self.path).unwrap();
        usage.f_bavail * usage.f_frsize
    }

    /// Has another file take up to that many more bytes.
    pub fn fill(&self, bytes: u64) {
        let file = File::options().append(true).create(true).open(self.path.join("filler"));
        let _ = io::copy(&mut io::repeat(1).take(bytes), &mut file.unwrap());
    }

    pub fn empty(&self) {
        fs::remove_file(self.path.join("filler")).unwrap();
    }
}
