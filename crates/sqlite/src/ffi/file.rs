//! The methods of an open database or journal.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::{ptr, slice};

use libsqlite3_sys::*;
use onecopy_client::{BLOCK_SIZE, Page};
use onecopy_os::thread::without_cancellation;

use super::serialize::{self, Image};
use super::{attached, checks, closing_code, code, companions, set_hooks};
use crate::control::{File, Level};
use crate::database::Database;
use crate::error::{Error, Result};
use crate::registry::Registration;
use crate::shared::SharedDatabase;

pub struct Handle {
    registrations: Vec<Registration>,
    database: SharedDatabase,
    file: File,
    /// Where SQLite keeps the connection that uses this file.
    connection: *const *mut sqlite3,
    /// The pages that SQLite is reading in place.
    pinned: Vec<Page>,
    /// What `sqlite3_serialize` is reading.
    image: Option<Image>,
}

impl Handle {
    pub fn new(database: SharedDatabase, file: File, registration: Option<Registration>) -> Self {
        let registrations = Vec::from_iter(registration);
        Self {
            registrations,
            database,
            file,
            connection: ptr::null(),
            pinned: Vec::new(),
            image: None,
        }
    }
}

/// What SQLite's memory for a file holds.
#[repr(C)]
pub struct OpenFile {
    base: sqlite3_file,
    handle: Handle,
}

impl OpenFile {
    pub unsafe fn init(file: *mut sqlite3_file, handle: Handle) {
        file.cast::<Self>().write(Self { base: sqlite3_file { pMethods: &METHODS }, handle });
    }
}

static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 3,
    xClose: Some(close),
    xRead: Some(read),
    xWrite: Some(write),
    xTruncate: Some(truncate),
    xSync: Some(sync),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(unlock),
    xCheckReservedLock: Some(check_reserved),
    xFileControl: Some(control),
    xSectorSize: Some(sector_size),
    xDeviceCharacteristics: Some(characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: Some(fetch),
    xUnfetch: Some(unfetch),
};

unsafe fn handle<'a>(file: *mut sqlite3_file) -> &'a mut Handle {
    &mut (*file.cast::<OpenFile>()).handle
}

/// `None` if `file` is another VFS's.
pub unsafe fn database_in<'a>(file: *mut sqlite3_file) -> Option<&'a SharedDatabase> {
    ptr::eq(file.as_ref()?.pMethods, &METHODS).then(|| &handle(file).database)
}

/// Does something with the database that `file` belongs to, and tells it which file that is.
unsafe fn with<T>(
    file: *mut sqlite3_file,
    work: impl FnOnce(&mut Database, File) -> Result<T>,
) -> Result<T> {
    let Handle { database, file, .. } = handle(file);
    without_cancellation(|| work(&mut *database.lock()?, *file))
}

/// The same for a [`Database::change`].
unsafe fn change(
    file: *mut sqlite3_file,
    work: impl FnOnce(&mut Database, File) -> Result<()>,
) -> Result<()> {
    with(file, |it, file| it.change(|it| work(it, file)))
}

/// Call it as `sqlite3_serialize` begins on `file`. Does nothing unless that is a locked volume.
pub unsafe fn take_image(file: *mut sqlite3_file) -> Result<()> {
    if database_in(file).is_some() {
        handle(file).image = None;
        let image = with(file, |it, _| if it.lock.is_held() { Image::take(it) } else { Ok(None) });
        handle(file).image = image?;
    }
    Ok(())
}

unsafe fn is_being_serialized(file: *mut sqlite3_file) -> bool {
    handle(file).connection.as_ref().is_some_and(|&db| serialize::is_running(db, file))
}

/// Drops one whose call has ended.
unsafe fn image<'a>(file: *mut sqlite3_file) -> Option<&'a mut Image> {
    let is_in_use = |&db| serialize::is_prepared(db, file);
    if handle(file).image.is_some() && !handle(file).connection.as_ref().is_some_and(is_in_use) {
        handle(file).image = None;
    }
    handle(file).image.as_mut()
}

/// As [`code`], for a read of `file`.
unsafe fn read_code(file: *mut sqlite3_file, result: Result<()>, otherwise: c_int) -> c_int {
    if let Err(error) = &result
        && let Some(&db) = handle(file).connection.as_ref()
    {
        checks::stop_after(error, db);
    }
    code(result, otherwise)
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    let handle = ptr::read(handle(file));
    without_cancellation(|| drop(handle));
    SQLITE_OK
}

unsafe extern "C" fn read(
    file: *mut sqlite3_file,
    into: *mut c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    let into = slice::from_raw_parts_mut(into.cast(), size as usize);
    // A transaction begins with the first page, once any journal has been rolled back.
    if offset == 0
        && is_being_serialized(file)
        && let Err(error) = take_image(file)
    {
        return code(Err(error), SQLITE_IOERR_READ);
    }
    if let Some(bytes) = image(file).and_then(|it| it.get(offset as usize, into.len())) {
        into.copy_from_slice(bytes);
        return SQLITE_OK;
    }
    match with(file, |it, file| it.read(file, offset as u64, into)) {
        Ok(false) => SQLITE_IOERR_SHORT_READ,
        result => read_code(file, result.map(drop), SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    let from = slice::from_raw_parts(from.cast(), size as usize);
    if let Some(image) = image(file) {
        image.write(offset as usize, from);
    }
    code(change(file, |it, file| it.write(file, offset as u64, from)), SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, length: i64) -> c_int {
    closing_code(change(file, |it, file| it.truncate(file, length as u64)), SQLITE_IOERR_TRUNCATE)
}

unsafe extern "C" fn sync(file: *mut sqlite3_file, _: c_int) -> c_int {
    code(change(file, |it, _| it.sync()), SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn size(file: *mut sqlite3_file, length: *mut i64) -> c_int {
    let found = with(file, |it, file| Ok(it.length(file)));
    closing_code(found.map(|found| *length = found as i64), SQLITE_IOERR_FSTAT)
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let level = match level {
        SQLITE_LOCK_SHARED => Level::Shared,
        SQLITE_LOCK_RESERVED => Level::Reserved,
        _ => Level::Exclusive,
    };
    if level == Level::Shared
        && let Some(&connection) = handle(file).connection.as_ref()
    {
        if !has_volume_as_main(connection) {
            return code(Err(Error::ForeignMain), SQLITE_CANTOPEN);
        }
        // SQLite's private pages would be second copies, so each transaction starts without any.
        sqlite3_db_release_memory(connection);
    }
    let allowed = match handle(file).connection.as_ref() {
        Some(&db) if level == Level::Exclusive => attached::vet_exclusive_lock(db, file),
        _ => Ok(()),
    };
    let locked = allowed.and_then(|()| with(file, |it, _| it.acquire(level)));
    let Handle { database, connection, .. } = handle(file);
    let confirm = |&db| companions::confirm_others(db, database);
    code(locked.and_then(|()| connection.as_ref().map_or(Ok(()), confirm)), SQLITE_IOERR_LOCK)
}

/// A pragma that names no schema applies to every database, but only the main one may refuse it.
unsafe fn has_volume_as_main(connection: *mut sqlite3) -> bool {
    let mut main = ptr::null_mut::<sqlite3_file>();
    sqlite3_file_control(
        connection,
        ptr::null(),
        SQLITE_FCNTL_FILE_POINTER,
        (&raw mut main).cast(),
    );
    database_in(main).is_some()
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    handle(file).image = None;
    let unlocked = with(file, |it, _| {
        it.unlock(level == SQLITE_LOCK_SHARED);
        Ok(())
    });
    closing_code(unlocked, SQLITE_IOERR_UNLOCK)
}

unsafe extern "C" fn check_reserved(file: *mut sqlite3_file, is_reserved: *mut c_int) -> c_int {
    let refreshed = with(file, |database, _| {
        let mut lock_entry = database.lock.lock_entry();
        let refreshed = lock_entry.refresh();
        *is_reserved =
            c_int::from(lock_entry.others().chain(lock_entry.mine()).any(|it| it.owns_journal));
        refreshed
    });
    code(refreshed, SQLITE_IOERR_CHECKRESERVEDLOCK)
}

unsafe extern "C" fn control(
    file: *mut sqlite3_file,
    request: c_int,
    argument: *mut c_void,
) -> c_int {
    match request {
        SQLITE_FCNTL_PDB => {
            handle(file).connection = argument.cast();
            let registration = companions::add(*argument.cast(), &handle(file).database);
            handle(file).registrations.push(registration);
            set_hooks(*argument.cast(), file);
            SQLITE_OK
        }
        // This comes before each commit, even with `synchronous = OFF`.
        SQLITE_FCNTL_SYNC if argument.is_null() => {
            let db = handle(file).connection.as_ref();
            let allowed = db.map_or(Ok(()), |&db| attached::vet_sync(db, file));
            code(allowed.and_then(|()| change(file, |it, _| it.sync())), SQLITE_IOERR_FSYNC)
        }
        SQLITE_FCNTL_SYNC => code(Err(Error::SeveralDatabases), SQLITE_IOERR_FSYNC),
        SQLITE_FCNTL_PRAGMA => vet_pragma(&mut *argument.cast()),
        _ => SQLITE_NOTFOUND,
    }
}

/// Refuses the settings under which another node could not recover, or private pages would live on.
unsafe fn vet_pragma([error, name, value]: &mut [*mut c_char; 3]) -> c_int {
    let text = |it: *mut c_char| {
        (!it.is_null()).then(|| CStr::from_ptr(it).to_bytes().to_ascii_lowercase())
    };
    let message = match (text(*name).as_deref(), text(*value).as_deref()) {
        (Some(b"journal_mode"), Some(b"delete" | b"truncate" | b"persist")) => {
            return SQLITE_NOTFOUND;
        }
        (Some(b"journal_mode"), Some(_)) => c"onecopy needs journal_mode DELETE or TRUNCATE",
        (Some(b"locking_mode"), Some(b"exclusive")) => c"onecopy needs locking_mode NORMAL",
        _ => return SQLITE_NOTFOUND,
    };
    *error = sqlite3_malloc(message.count_bytes() as c_int + 1).cast();
    if !error.is_null() {
        error.copy_from(message.as_ptr(), message.count_bytes() + 1);
    }
    SQLITE_ERROR
}

/// This also makes a block the default page size, and has all the pages of a block journalled together.
extern "C" fn sector_size(_: *mut sqlite3_file) -> c_int {
    BLOCK_SIZE as c_int
}

extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    SQLITE_IOCAP_SAFE_APPEND
}

unsafe extern "C" fn fetch(
    file: *mut sqlite3_file,
    offset: i64,
    size: c_int,
    at: *mut *mut c_void,
) -> c_int {
    *at = ptr::null_mut();
    if image(file).is_some() {
        return SQLITE_OK;
    }
    let Handle { database, pinned, .. } = handle(file);
    let page = without_cancellation(|| database.lock()?.pin(offset as u64, size as usize));
    let lend = |page: Page| {
        *at = page[offset as usize % BLOCK_SIZE..].as_ptr().cast_mut().cast();
        pinned.push(page);
    };
    read_code(file, page.map(|page| page.map_or((), lend)), SQLITE_IOERR_MMAP)
}

unsafe extern "C" fn unfetch(file: *mut sqlite3_file, _: i64, at: *mut c_void) -> c_int {
    let pinned = &mut handle(file).pinned;
    if let Some(index) =
        pinned.iter().rposition(|page| page.as_ptr_range().contains(&at.cast_const().cast()))
    {
        pinned.swap_remove(index);
    }
    SQLITE_OK
}
