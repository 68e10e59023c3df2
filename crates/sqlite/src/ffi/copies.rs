//! Gives each further copy of SQLite in the process its own copy of this library.
//!
//! The bindings keep one table of SQLite's functions, and one SQLite cannot be given another's
//! connections or files.

use std::ffi::{CStr, CString, OsStr, c_void};
use std::fs::File;
use std::os::fd::{AsRawFd, IntoRawFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::{io, mem};

use libsqlite3_sys::sqlite3_api_routines;
use rustix::fs::{MemfdFlags, memfd_create};

use super::EntryPoint;
use crate::spool::above_standard_streams;
use onecopy_os::slots::Slots;

/// The address of the functions of the SQLite that this copy serves, and where this copy is.
static OWN: OnceLock<(usize, Option<PathBuf>)> = OnceLock::new();
static OTHERS: Slots<OnceLock<Result<EntryPoint, String>>> = Slots::new();

/// The entry point of the copy that serves this SQLite, or why there is none. `None` for this copy.
pub unsafe fn other_for(api: *mut sqlite3_api_routines) -> Option<Result<EntryPoint, String>> {
    let (own, path) = OWN.get_or_init(|| (api.addr(), own_path()));
    (*own != api.addr()).then(|| {
        let slot = OTHERS.find_or_take(api.addr());
        let load = || load_copy(path.as_ref().ok_or(io::ErrorKind::NotFound)?);
        slot.value.get_or_init(|| load().map_err(|it| it.to_string())).clone()
    })
}

unsafe fn own_path() -> Option<PathBuf> {
    let mut found = mem::zeroed::<libc::Dl_info>();
    libc::dladdr((&raw const OWN).cast(), &mut found);
    let name = CStr::from_ptr(found.dli_fname.as_ref()?);
    std::path::absolute(OsStr::from_bytes(name.to_bytes())).ok()
}

unsafe fn load_copy(path: &Path) -> io::Result<EntryPoint> {
    let mut copy = above_standard_streams(memfd_create("libonecopy_sqlite", MemfdFlags::CLOEXEC)?)?;
    io::copy(&mut File::open(path)?, &mut copy)?;
    let name = CString::new(format!("/proc/self/fd/{}", copy.as_raw_fd()))?;
    let library = libc::dlopen(name.as_ptr(), libc::RTLD_NOW | libc::RTLD_LOCAL);
    if library.is_null() {
        return Err(io::Error::other(CStr::from_ptr(libc::dlerror()).to_string_lossy()));
    }
    // The loader knows a library by its name, so no other may get this number.
    let _ = copy.into_raw_fd();
    let entry = libc::dlsym(library, c"sqlite3_onecopysqlite_init".as_ptr());
    mem::transmute::<*mut c_void, Option<EntryPoint>>(entry).ok_or(io::ErrorKind::NotFound.into())
}
