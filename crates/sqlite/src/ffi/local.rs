//! Lets a local file take part in the checks of a connection that has volumes.
//!
//! SQLite tells a VFS nothing of another's files, not even that one is attached. So the `unix`
//! family's `xOpen` is replaced, and each database or WAL that it opens gets methods of its own.
//! For a connection with no volume they only pass the calls on.

use std::ffi::{c_char, c_int, c_void};
use std::sync::OnceLock;
use std::{iter, ptr, slice};

use libsqlite3_sys::*;

use super::{attached, code, companions};

type Open = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    *const c_char,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

static UNIX_OPEN: OnceLock<Open> = OnceLock::new();
const WAL_FRAME_HEADER: c_int = 24;
const COMPLETE: &str = "a unix file has the method that this one replaced";

/// What a file's pointer to its methods leads to.
#[repr(C)]
struct Local {
    methods: sqlite3_io_methods,
    unix: &'static sqlite3_io_methods,
    /// The file itself, or the one whose WAL it is.
    database: *mut sqlite3_file,
    /// Where SQLite keeps the connection that uses the database.
    connection: *const *mut sqlite3,
    /// The commit has been allowed or refused, and what follows only completes or undoes it.
    is_decided: bool,
    /// The regions of the WAL's index, which other processes share.
    index: Vec<*mut [u8]>,
}

pub unsafe fn init() {
    let Some(unix) = sqlite3_vfs_find(c"unix".as_ptr()).as_ref().and_then(|it| it.xOpen) else {
        return;
    };
    UNIX_OPEN.get_or_init(|| unix);
    for vfs in iter::successors(sqlite3_vfs_find(ptr::null()).as_mut(), |it| it.pNext.as_mut()) {
        if vfs.xOpen.is_some_and(|it| ptr::fn_addr_eq(it, unix)) {
            vfs.xOpen = Some(open);
        }
    }
}

/// The memory that a database shares with other processes. `None` if it was not opened here.
pub unsafe fn wal_index(file: *mut sqlite3_file) -> Option<Vec<*mut [u8]>> {
    is_local(file).then(|| local(file).index.clone())
}

unsafe fn is_local(file: *mut sqlite3_file) -> bool {
    let ours: unsafe extern "C" fn(*mut sqlite3_file) -> c_int = close;
    (*file).pMethods.as_ref().and_then(|it| it.xClose).is_some_and(|it| ptr::fn_addr_eq(it, ours))
}

unsafe fn local<'a>(file: *mut sqlite3_file) -> &'a mut Local {
    &mut *(*file).pMethods.cast::<Local>().cast_mut()
}

/// Null until SQLite has named it.
unsafe fn connection(file: *mut sqlite3_file) -> *mut sqlite3 {
    local(file).connection.as_ref().map_or(ptr::null_mut(), |&db| db)
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    let result = UNIX_OPEN.get().expect("`init` has set it")(vfs, name, file, flags, granted);
    if result != SQLITE_OK || flags & (SQLITE_OPEN_MAIN_DB | SQLITE_OPEN_WAL) == 0 {
        return result;
    }
    let unix = &*(*file).pMethods;
    let mut methods = sqlite3_io_methods { iVersion: unix.iVersion.min(3), ..*unix };
    let mut database = file;
    methods.xClose = Some(close);
    if flags & SQLITE_OPEN_WAL == 0 {
        methods.xLock = Some(lock);
        methods.xUnlock = Some(unlock);
        methods.xFileControl = Some(control);
        methods.xShmMap = unix.xShmMap.and(Some(map_index));
        methods.xShmLock = unix.xShmLock.and(Some(lock_index));
        methods.xShmUnmap = unix.xShmUnmap.and(Some(unmap_index));
    } else {
        database = sqlite3_database_file_object(name);
        methods.xWrite = Some(write_wal);
    }
    let (connection, is_decided, index) = (ptr::null(), false, Vec::new());
    let local = Box::new(Local { methods, unix, database, connection, is_decided, index });
    (*file).pMethods = Box::into_raw(local).cast();
    SQLITE_OK
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    let unix = Box::from_raw(local(file)).unix;
    (*file).pMethods = unix;
    unix.xClose.expect(COMPLETE)(file)
}

/// After an error, SQLite unlocks the file as it ends the transaction.
unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let (result, db) = (local(file).unix.xLock.expect(COMPLETE)(file, level), connection(file));
    if result != SQLITE_OK || level == SQLITE_LOCK_RESERVED {
        return result;
    }
    let allowed = match level {
        SQLITE_LOCK_EXCLUSIVE => attached::vet_local_lock(db, file),
        _ => Ok(()),
    };
    code(allowed.and_then(|()| companions::confirm_all(db)), SQLITE_IOERR_LOCK)
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    local(file).is_decided = false;
    local(file).unix.xUnlock.expect(COMPLETE)(file, level)
}

unsafe extern "C" fn control(
    file: *mut sqlite3_file,
    request: c_int,
    argument: *mut c_void,
) -> c_int {
    let db = connection(file);
    match request {
        SQLITE_FCNTL_PDB => local(file).connection = argument.cast(),
        SQLITE_FCNTL_COMMIT_PHASETWO => local(file).is_decided = false,
        // A large transaction took its lock long ago. The pages are written, so it needs a journal.
        SQLITE_FCNTL_SYNC if companions::has_volume(db) && attached::can_undo_commit(db, file) => {
            let result = decide(file, SQLITE_IOERR_FSYNC);
            if result != SQLITE_OK {
                return result;
            }
        }
        _ => {}
    }
    local(file).unix.xFileControl.expect(COMPLETE)(file, request, argument)
}

unsafe fn decide(database: *mut sqlite3_file, refusal: c_int) -> c_int {
    match std::mem::replace(&mut local(database).is_decided, true) {
        true => SQLITE_OK,
        false => code(companions::confirm_all(connection(database)), refusal),
    }
}

/// A frame commits if its header has the database's size.
unsafe extern "C" fn write_wal(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    let Local { unix, database, .. } = *local(file);
    let bytes = slice::from_raw_parts(from.cast::<u8>(), size as usize);
    let commits = size == WAL_FRAME_HEADER && bytes[4..8] != [0; 4] && is_local(database);
    match if commits { decide(database, SQLITE_IOERR_WRITE) } else { SQLITE_OK } {
        SQLITE_OK => unix.xWrite.expect(COMPLETE)(file, from, size, offset),
        refusal => refusal,
    }
}

/// A reader takes a shared lock here once it has chosen its snapshot.
unsafe extern "C" fn lock_index(
    file: *mut sqlite3_file,
    first: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    local(file).is_decided = false;
    let unix = local(file).unix.xShmLock.expect(COMPLETE);
    let result = unix(file, first, count, flags);
    if result != SQLITE_OK || flags != SQLITE_SHM_LOCK | SQLITE_SHM_SHARED {
        return result;
    }
    let confirmed = companions::confirm_all(connection(file));
    if confirmed.is_err() {
        unix(file, first, count, SQLITE_SHM_UNLOCK | SQLITE_SHM_SHARED);
    }
    code(confirmed, SQLITE_IOERR_SHMLOCK)
}

unsafe extern "C" fn map_index(
    file: *mut sqlite3_file,
    number: c_int,
    size: c_int,
    may_extend: c_int,
    at: *mut *mut c_void,
) -> c_int {
    let result = local(file).unix.xShmMap.expect(COMPLETE)(file, number, size, may_extend, at);
    let region = ptr::slice_from_raw_parts_mut((*at).cast(), size as usize);
    if result == SQLITE_OK && !region.is_null() && !local(file).index.contains(&region) {
        local(file).index.push(region);
    }
    result
}

unsafe extern "C" fn unmap_index(file: *mut sqlite3_file, delete: c_int) -> c_int {
    local(file).index.clear();
    local(file).unix.xShmUnmap.expect(COMPLETE)(file, delete)
}
