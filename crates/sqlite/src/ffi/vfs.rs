//! Opens, finds and deletes files. Temporary ones stay with SQLite's default VFS.

use std::ffi::{CStr, c_char, c_int};
use std::path::{self, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::{env, ptr};

use libsqlite3_sys::*;

use super::file::{Handle, OpenFile};
use super::registry::Registry;
use super::shared::SharedDatabase;
use super::{closing_code, code, locking_mode, profiler};
use crate::connect::Uri;
use crate::control::File;
use crate::error::{Error, Result};

pub const NAME: &CStr = c"onecopy";

/// The open databases, by the address of their journal's name. SQLite passes that same pointer
/// whenever it means the journal, which tells two connections to one volume apart.
static BY_JOURNAL: Registry = Registry::new();

/// SQLite's own.
static CLOCK: OnceLock<unsafe extern "C" fn(*mut sqlite3_vfs, *mut sqlite3_int64) -> c_int> =
    OnceLock::new();

pub unsafe fn create() -> *mut sqlite3_vfs {
    let local = sqlite3_vfs_find(ptr::null());
    // The default may be a shim, whose methods would look for its state in this VFS. SQLite's own
    // clock, sleep, randomness and loader keep none.
    let system = sqlite3_vfs_find(c"unix-none".as_ptr()).as_ref().unwrap_or(&*local);
    system.xCurrentTimeInt64.map(|it| CLOCK.set(it));
    Box::into_raw(Box::new(sqlite3_vfs {
        iVersion: 2,
        szOsFile: (*local).szOsFile.max(size_of::<OpenFile>() as c_int),
        pNext: ptr::null_mut(),
        zName: NAME.as_ptr(),
        pAppData: local.cast(),
        xOpen: Some(open),
        xDelete: Some(delete),
        xAccess: Some(access),
        xFullPathname: Some(full_pathname),
        xCurrentTimeInt64: Some(current_time),
        ..*system
    }))
}

unsafe extern "C" fn current_time(vfs: *mut sqlite3_vfs, now: *mut sqlite3_int64) -> c_int {
    profiler::note_clock();
    CLOCK.get().map_or(SQLITE_ERROR, |clock| clock(vfs, now))
}

fn database_of(journal: *const c_char) -> Option<SharedDatabase> {
    BY_JOURNAL.at(journal.addr())
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    if name.is_null() {
        let local = (*vfs).pAppData.cast::<sqlite3_vfs>();
        return (*local)
            .xOpen
            .map_or(SQLITE_CANTOPEN, |open| open(local, name, file, flags, granted));
    }
    (*file).pMethods = ptr::null();
    let handle = match database_of(name) {
        Some(database) => open_journal(database, flags),
        None if flags & SQLITE_OPEN_MAIN_DB != 0 => Ok(open_database(name)),
        // It is a super-journal.
        None => Err(Error::Attached),
    };
    if let Some(granted) = granted.as_mut() {
        *granted = flags;
    }
    code(handle.map(|handle| OpenFile::init(file, handle)), SQLITE_IOERR_WRITE)
}

unsafe fn open_database(name: *const c_char) -> Handle {
    let parameter = |key: &CStr| {
        let value = sqlite3_uri_parameter(name, key.as_ptr());
        (!value.is_null()).then(|| CStr::from_ptr(value).to_string_lossy().into_owned())
    };
    let cluster = parameter(c"cluster").map(PathBuf::from);
    let cluster = cluster.or_else(|| Some(env::var_os("ONECOPY_CLUSTER")?.into()));
    let database = SharedDatabase::new(Uri {
        volume: volume_of(name),
        cluster: cluster.map(|it| path::absolute(&it).unwrap_or(it)),
        pool: parameter(c"pool"),
        unlocked: unlocked_setting(name).map(|it| it.to_string_lossy().into()),
    });
    let registration = BY_JOURNAL.add(sqlite3_filename_journal(name).addr(), &database);
    Handle::new(database, File::Database, Some(registration))
}

unsafe fn unlocked_setting(name: *const c_char) -> Option<&'static CStr> {
    let is_set = |key: &&CStr| sqlite3_uri_boolean(name, key.as_ptr(), 0) != 0;
    ([c"immutable", c"nolock"].into_iter().find(is_set))
        .or((!locking_mode::is_normal()).then_some(c"SQLITE_DEFAULT_LOCKING_MODE=1"))
}

unsafe fn open_journal(database: SharedDatabase, flags: c_int) -> Result<Handle> {
    // A writer that died before it touched the database may have left one.
    if flags & SQLITE_OPEN_CREATE != 0 {
        database.with(|it| it.truncate(File::Journal, 0))?;
    }
    Ok(Handle::new(database, File::Journal, None))
}

unsafe extern "C" fn delete(_: *mut sqlite3_vfs, name: *const c_char, _: c_int) -> c_int {
    let empty = |it: SharedDatabase| it.with(|it| it.change(|it| it.truncate(File::Journal, 0)));
    closing_code(database_of(name).map_or(Ok(()), empty), SQLITE_IOERR_DELETE)
}

unsafe extern "C" fn access(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    _: c_int,
    exists: *mut c_int,
) -> c_int {
    let found = match database_of(name) {
        Some(database) => database.with(|it| Ok(it.length(File::Journal) > 0)),
        // A journal whose super-journal is gone counts as committed. None such ever commits here.
        None => Ok(CStr::from_ptr(name).to_bytes().starts_with(b"/")),
    };
    closing_code(found.map(|found| *exists = found.into()), SQLITE_IOERR_ACCESS)
}

/// Gives `VOLUME:NUMBER`, never the same twice. Connections with one path may share a cache, in which
/// a transaction begins under another's lock, with no call here to find that broken.
unsafe extern "C" fn full_pathname(
    _: *mut sqlite3_vfs,
    name: *const c_char,
    room: c_int,
    out: *mut c_char,
) -> c_int {
    static OPENED: AtomicU64 = AtomicU64::new(0);
    let path = format!("{}:{}\0", volume_of(name), OPENED.fetch_add(1, Relaxed));
    if path.len() > room as usize {
        return SQLITE_CANTOPEN;
    }
    out.copy_from(path.as_ptr().cast(), path.len());
    SQLITE_OK
}

unsafe fn volume_of(path: *const c_char) -> String {
    let path = CStr::from_ptr(path).to_string_lossy();
    let numbered = path.rsplit_once(':').filter(|(_, number)| number.parse::<u64>().is_ok());
    numbered.map_or(&*path, |(volume, _)| volume).to_owned()
}
