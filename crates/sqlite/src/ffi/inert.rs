//! Cuts a forked child off from its parent's local files, so that its rollback changes none of them.

use std::ffi::{c_int, c_void};
use std::ptr;

use libc::{MAP_ANONYMOUS, MAP_FAILED, MAP_PRIVATE, MREMAP_FIXED, MREMAP_MAYMOVE};
use libsqlite3_sys::*;

/// From now on, every call to the file fails or does nothing.
pub unsafe fn cut_off(file: *mut sqlite3_file) {
    if let Some(file) = file.as_mut().filter(|it| !it.pMethods.is_null()) {
        file.pMethods = &METHODS;
    }
}

/// Runs `work` with private copies in the place of shared `regions`, unless they cannot be made.
pub unsafe fn with_private(regions: &[*mut [u8]], work: impl FnOnce()) {
    // Where a page is larger than a region, SQLite maps whole pages all the same.
    let page = libc::sysconf(libc::_SC_PAGESIZE) as usize;
    let starts_page = |it: &&*mut [u8]| it.addr().is_multiple_of(page);
    let whole = |it: &*mut [u8]| (it.cast(), it.len().next_multiple_of(page));
    with_private_pages(&Vec::from_iter(regions.iter().filter(starts_page).map(whole)), work);
}

unsafe fn with_private_pages(runs: &[(*mut c_void, usize)], work: impl FnOnce()) {
    let Some((&(place, size), rest)) = runs.split_first() else { return work() };
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let copy = libc::mmap(ptr::null_mut(), size, access, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    // From a size of zero, this maps the same shared pages once more.
    let shared = libc::mremap(place, 0, size, MREMAP_MAYMOVE);
    if copy == MAP_FAILED || shared == MAP_FAILED {
        return;
    }
    copy.copy_from(shared, size);
    let put = |from| libc::mremap(from, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, place);
    if put(copy) != MAP_FAILED {
        with_private_pages(rest, work);
    }
    put(shared);
}

/// A method with these arguments after the file, which only returns a code.
macro_rules! returning {
    ($code:expr $(, $argument:ty)*) => {{
        extern "C" fn method(_: *mut sqlite3_file $(, _: $argument)*) -> c_int {
            $code
        }
        Some(method)
    }};
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xClose: returning!(SQLITE_OK),
    xRead: returning!(SQLITE_IOERR, *mut c_void, c_int, i64),
    xWrite: returning!(SQLITE_IOERR, *const c_void, c_int, i64),
    xTruncate: returning!(SQLITE_IOERR, i64),
    xSync: returning!(SQLITE_IOERR, c_int),
    xFileSize: returning!(SQLITE_IOERR, *mut i64),
    xLock: returning!(SQLITE_IOERR, c_int),
    xUnlock: returning!(SQLITE_OK, c_int),
    xCheckReservedLock: returning!(SQLITE_IOERR, *mut c_int),
    xFileControl: returning!(SQLITE_NOTFOUND, c_int, *mut c_void),
    xSectorSize: returning!(0),
    xDeviceCharacteristics: returning!(0),
    xShmMap: returning!(SQLITE_IOERR, c_int, c_int, c_int, *mut *mut c_void),
    xShmLock: returning!(SQLITE_IOERR, c_int, c_int, c_int),
    xShmBarrier: Some(barrier),
    xShmUnmap: returning!(SQLITE_OK, c_int),
    xFetch: returning!(SQLITE_IOERR, i64, c_int, *mut *mut c_void),
    xUnfetch: returning!(SQLITE_OK, i64, *mut c_void),
};

extern "C" fn barrier(_: *mut sqlite3_file) {}
