//! The listening socket and its file.

use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{Mode, fchmod};
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};

use crate::Error;

const BACKLOG: i32 = 128;

/// Removes the socket's file when dropped, unless another has taken its place.
pub struct SocketFile {
    path: PathBuf,
    inode: u64,
}

/// Listens at `path`, replacing a socket that a dead process left there.
pub fn listen(path: &Path) -> Result<(UnixListener, SocketFile), Error> {
    let failed = |cause| Error::Listen { path: path.into(), cause };
    if let Ok(existing) = fs::symlink_metadata(path) {
        if !existing.file_type().is_socket() {
            return Err(Error::NotASocket(path.into()));
        }
        if is_live(path).map_err(failed)? {
            return Err(Error::SocketInUse(path.into()));
        }
        fs::remove_file(path).map_err(failed)?;
    }
    let listener = bind_privately(path).map_err(failed)?;
    let inode = fs::symlink_metadata(path).map_err(failed)?.ino();
    Ok((listener, SocketFile { path: path.into(), inode }))
}

fn socket(flags: SocketFlags) -> Result<OwnedFd, Errno> {
    net::socket_with(AddressFamily::UNIX, SocketType::STREAM, flags | SocketFlags::CLOEXEC, None)
}

fn is_live(path: &Path) -> io::Result<bool> {
    match net::connect(socket(SocketFlags::NONBLOCK)?, &SocketAddrUnix::new(path)?) {
        Ok(()) | Err(Errno::AGAIN) => Ok(true),
        Err(Errno::CONNREFUSED) => Ok(false),
        Err(errno) => Err(errno.into()),
    }
}

fn bind_privately(path: &Path) -> io::Result<UnixListener> {
    let socket = socket(SocketFlags::empty())?;
    // The file takes its mode from the socket, so it is never open to others.
    fchmod(&socket, Mode::RUSR | Mode::WUSR)?;
    net::bind(&socket, &SocketAddrUnix::new(path)?)?;
    net::listen(&socket, BACKLOG)?;
    Ok(socket.into())
}

impl Drop for SocketFile {
    fn drop(&mut self) {
        if fs::symlink_metadata(&self.path).is_ok_and(|file| file.ino() == self.inode) {
            let _ = fs::remove_file(&self.path);
        }
    }
}
