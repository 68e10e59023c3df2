//! The methods of an open database or journal.

use std::ffi::{c_int, c_void};
use std::{mem, ptr, slice};

use libsqlite3_sys::*;
use onecopy_client::BLOCK_SIZE;
use onecopy_os::thread::without_cancellation;

use super::alone::Alone;
use super::registry::Registration;
use super::shared::SharedDatabase;
use super::stranded::TemporaryWriter;
use super::{
    closing_code, code, dump, pragmas, profiler, running_statements, serialize, sole_writer,
    stranded,
};
use crate::control::{File, Level};
use crate::database::Database;
use crate::error::{Error, Result};
use crate::snapshot::Stored;

pub struct Handle {
    _registration: Option<Registration>,
    database: SharedDatabase,
    file: File,
    /// The pages that SQLite is reading in place.
    pinned: Vec<Stored>,
    /// It lasts as long as the lock.
    alone: Option<Alone>,
    is_dumping: bool,
    /// The open could not read the header, and no statement has run since.
    has_guessed_page_size: bool,
    /// See [`stranded::note_rollback`].
    has_failed_unlock: bool,
    watch: profiler::Watch,
    tableless_cursors: Vec<Box<[u8]>>,
    temporary_writer: Option<TemporaryWriter>,
    /// The statement that last asked to write. If it comes again, as in a busy timeout, it skips
    /// the shared lock, which a rival's commit would have to wait for.
    last_writer: Option<Box<[u8]>>,
}

impl Handle {
    pub fn new(database: SharedDatabase, file: File, registration: Option<Registration>) -> Self {
        let (pinned, alone, is_dumping, has_guessed_page_size) = Default::default();
        Self {
            _registration: registration,
            database,
            file,
            pinned,
            alone,
            is_dumping,
            has_guessed_page_size,
            has_failed_unlock: false,
            watch: profiler::Watch::default(),
            tableless_cursors: Vec::new(),
            temporary_writer: None,
            last_writer: None,
        }
    }

    unsafe fn begin_transaction(&mut self) -> Result<()> {
        let db = self.database.connection();
        self.alone = None;
        self.database.require_alive()?;
        let alone = Alone::require(db)?;
        // SQLite's private pages would be second copies, so each transaction starts without any.
        sqlite3_db_release_memory(db);
        if serialize::has_begun(db) {
            // The call takes the size before it reads the schema.
            if mem::take(&mut self.has_guessed_page_size) {
                return Err(Error::GuessedPageSize);
            }
            self.database.with(|it| it.lock.begin_with_copy())?;
        } else if self.is_dumping {
            dump::lock(&self.database)?;
        } else {
            let will_write =
                self.last_writer.as_deref().is_some_and(|it| Some(it) == sole_writer(db));
            let wanted = if will_write { Level::Reserved } else { Level::Shared };
            self.database.with(|it| it.lock.enter(wanted))?;
        }
        self.has_guessed_page_size =
            self.has_guessed_page_size && running_statements(db).next().is_none();
        self.alone = Some(alone);
        self.database.note_lock();
        self.tableless_cursors = stranded::tableless_cursors(db);
        self.temporary_writer = TemporaryWriter::watch(&self.database);
        Ok(())
    }

    unsafe fn read<T>(&mut self, work: impl FnMut(&mut Database) -> Result<T>) -> Result<T> {
        self.temporary_writer =
            self.temporary_writer.take().and_then(|it| it.check(&self.database));
        serialize::read(&self.database, work)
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

/// Does something with the database that `file` belongs to, and tells it which file that is.
unsafe fn with<T>(
    file: *mut sqlite3_file,
    mut work: impl FnMut(&mut Database, File) -> Result<T>,
) -> Result<T> {
    let Handle { database, file, .. } = handle(file);
    database.with(|it| work(it, *file))
}

/// The same for a [`Database::change`].
unsafe fn change(
    file: *mut sqlite3_file,
    mut work: impl FnMut(&mut Database, File) -> Result<()>,
) -> Result<()> {
    let changed = with(file, |it, file| it.change(|it| work(it, file)));
    // SQLite keeps a page in memory if its spill is refused.
    if serialize::is_cut_off(&handle(file).database, &changed) { Err(Error::Busy) } else { changed }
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
    // SQLite looks at the header as it opens the file, which must not fail.
    if handle(file).database.connection().is_null() {
        into.fill(0);
        let peeked = code(with(file, |it, _| it.peek(into)), SQLITE_CANTOPEN);
        handle(file).has_guessed_page_size = peeked != SQLITE_OK;
        return SQLITE_OK;
    }
    let which = handle(file).file;
    match handle(file).read(|it| it.read(which, offset as u64, into)) {
        Ok(false) => SQLITE_IOERR_SHORT_READ,
        result => code(result.map(drop), SQLITE_IOERR_READ),
    }
}

unsafe extern "C" fn write(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    let from = slice::from_raw_parts(from.cast(), size as usize);
    code(change(file, |it, file| it.write(file, offset as u64, from)), SQLITE_IOERR_WRITE)
}

unsafe extern "C" fn truncate(file: *mut sqlite3_file, length: i64) -> c_int {
    closing_code(change(file, |it, file| it.truncate(file, length as u64)), SQLITE_IOERR_TRUNCATE)
}

/// In a commit, the journal waits for the database's sync, to share its round trips with the ring.
unsafe extern "C" fn sync(file: *mut sqlite3_file, _: c_int) -> c_int {
    let may_commit = sqlite3_get_autocommit(handle(file).database.connection()) != 0;
    let synced = change(file, |it, file| match file {
        File::Database => it.sync_to_commit(),
        File::Journal if may_commit => Ok(()),
        File::Journal => it.sync(),
    });
    code(synced, SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn size(file: *mut sqlite3_file, length: *mut i64) -> c_int {
    let found = match with(file, |it, file| it.measure(file)) {
        // An `immutable` file is measured as it is opened. This makes SQLite read it, which fails.
        Err(Error::Unlocked(_)) => Ok(BLOCK_SIZE as u64),
        // A rollback begins here. Only an I/O error makes SQLite distrust the pages that it keeps.
        Err(Error::Fatal { cause, .. }) => Err(Error::Fatal { cause, is_inside_write: false }),
        found => found,
    };
    closing_code(found.map(|found| *length = found as i64), SQLITE_IOERR_FSTAT)
}

unsafe extern "C" fn lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let code = raise_lock(file, level);
    if code != SQLITE_OK && dump::begins_to_fill_clone(handle(file).database.connection()) {
        dump::note_failure();
    }
    code
}

unsafe fn raise_lock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let level = match level {
        SQLITE_LOCK_SHARED => {
            // `sqlite3_step` answers this by beginning again.
            if handle(file).watch.set_for_lock(handle(file).database.connection()) {
                return SQLITE_SCHEMA;
            }
            let begun = handle(file).begin_transaction();
            if begun.is_err() && handle(file).is_dumping {
                dump::note_failure();
            }
            return code(begun, SQLITE_IOERR_LOCK);
        }
        SQLITE_LOCK_RESERVED => Level::Reserved,
        _ => Level::Exclusive,
    };
    if level == Level::Reserved {
        let handle = handle(file);
        // A dump begins no write, though it may spill an earlier one.
        handle.is_dumping = false;
        stranded::mark_programs_handles(handle.database.connection());
        handle.last_writer = sole_writer(handle.database.connection()).map(Box::from);
    }
    let locked = with(file, |it, _| match it.lock.acquire(level) {
        Err(error) if error.is_disk_full() && level == Level::Reserved => Err(Error::NoRoom),
        locked => locked,
    });
    // The spill's next step is refused instead, with no busy timeout.
    if serialize::is_cut_off(&handle(file).database, &locked) {
        return SQLITE_OK;
    }
    if level == Level::Reserved && locked.is_ok() {
        handle(file).database.set_write_lock(true);
    }
    code(locked, SQLITE_IOERR_LOCK)
}

unsafe extern "C" fn unlock(file: *mut sqlite3_file, level: c_int) -> c_int {
    let (handle, keep_shared) = (handle(file), level == SQLITE_LOCK_SHARED);
    handle.alone.take_if(|_| !keep_shared);
    if handle.database.set_write_lock(false) && keep_shared {
        handle.has_failed_unlock =
            stranded::note_rollback(&handle.database, &handle.tableless_cursors);
    } else if !keep_shared && mem::take(&mut handle.has_failed_unlock) {
        stranded::note_end(&handle.database);
    }
    let code = closing_code(handle.database.unlock(keep_shared), SQLITE_IOERR_UNLOCK);
    if handle.has_failed_unlock { SQLITE_IOERR_UNLOCK } else { code }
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
            handle(file).database.set_connection(*argument.cast());
            SQLITE_OK
        }
        // This comes before each commit, even with `synchronous = OFF`.
        SQLITE_FCNTL_SYNC if argument.is_null() => sync(file, 0),
        SQLITE_FCNTL_SYNC => code(Err(Error::Attached), SQLITE_IOERR_FSYNC),
        SQLITE_FCNTL_COMMIT_PHASETWO => {
            handle(file).database.set_write_lock(false);
            // It is the only call of a commit whose changes never reached a page.
            code(handle(file).database.require_alive(), SQLITE_IOERR_FSYNC)
        }
        SQLITE_FCNTL_PRAGMA => {
            let Handle { database, is_dumping, has_failed_unlock, .. } = handle(file);
            // A check or `sqlite3_serialize` would take the refused pages for data.
            if *has_failed_unlock {
                stranded::end(database);
            }
            pragmas::hear(database, is_dumping, &mut *argument.cast())
        }
        stranded::IS_REFUSING if handle(file).has_failed_unlock => SQLITE_OK,
        profiler::PROFILED => {
            handle(file).watch.note_profiled(argument);
            SQLITE_OK
        }
        stranded::END => {
            stranded::end(&handle(file).database);
            SQLITE_OK
        }
        _ => SQLITE_NOTFOUND,
    }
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
    let page = handle(file).read(|it| it.pin(offset as u64, size as usize));
    let pinned = &mut handle(file).pinned;
    let lend = |page: Stored| {
        *at = page[offset as usize % BLOCK_SIZE..].as_ptr().cast_mut().cast();
        pinned.push(page);
    };
    code(page.map(|page| page.map_or((), lend)), SQLITE_IOERR_MMAP)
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
