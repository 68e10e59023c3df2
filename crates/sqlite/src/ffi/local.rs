//! Lets a local file take part in the checks of a connection that has volumes.
//!
//! SQLite tells a VFS nothing of another's files, not even that one is attached. So the `unix`
//! family's `xOpen` is replaced. While a volume is open, it gives a database other methods, which
//! the file keeps only if SQLite then names a connection that has one.
//!
//! A VFS on top of `unix` may copy a file's name, move the file, or keep its methods and use them
//! for any other. So the methods last for ever, and only pass on the calls for a file not in `FILES`.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::hash::{DefaultHasher, Hasher};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicPtr, AtomicU64};
use std::{iter, ptr};

use libsqlite3_sys::*;
use once_cell::race::OnceBox;
use onecopy_os::sync::Mutex;

use super::{attached, code, companions};
use onecopy_os::slots::Slots;

type Open = unsafe extern "C" fn(
    *mut sqlite3_vfs,
    *const c_char,
    *mut sqlite3_file,
    c_int,
    *mut c_int,
) -> c_int;

const WAL_FRAME_HEADER: c_int = 24;
const WAL_WRITE_LOCK: c_int = 0;
const COMPLETE: &str = "a unix file has the method that this one replaced";

static UNIX_OPEN: OnceLock<Open> = OnceLock::new();
/// One for each way of locking: POSIX's, a dot file, and none.
static KINDS: [OnceBox<Kind>; 3] = [const { OnceBox::new() }; 3];
/// The databases of connections that have volumes, and the WALs at their paths.
static FILES: Slots<Local> = Slots::new();

thread_local! {
    /// The path of the database whose connection SQLite is about to name.
    static OPENED: Cell<u64> = const { Cell::new(0) };
}

struct Kind {
    unix: &'static sqlite3_io_methods,
    wrapped: sqlite3_io_methods,
}

#[derive(Default)]
struct Local {
    /// A hash of the database's path, which is all that ties a WAL to it.
    path: AtomicU64,
    /// Where SQLite keeps the connection that uses the database. Null for a WAL.
    connection: AtomicPtr<*mut sqlite3>,
    /// That connection, while it has the lock that lets it write the WAL.
    writer: AtomicPtr<sqlite3>,
    /// What follows only completes a commit to the WAL, or undoes a refused one from the journal.
    is_decided: AtomicBool,
    /// The transaction has written to the database itself.
    has_spilt: AtomicBool,
    /// Another connection has joined its cache, so one may read under the other's lock.
    is_shared: AtomicBool,
    /// The address and size of each region of the WAL's index, which other processes share.
    index: Mutex<Vec<(usize, usize)>>,
}

impl Local {
    unsafe fn connection(&self) -> *mut sqlite3 {
        self.connection.load(SeqCst).as_ref().map_or(ptr::null_mut(), |&db| db)
    }

    fn end_transaction(&self) {
        self.is_decided.store(false, SeqCst);
        self.has_spilt.store(false, SeqCst);
    }

    fn stop_writing(&self) {
        self.writer.store(ptr::null_mut(), SeqCst);
        self.end_transaction();
    }
}

pub unsafe fn init() {
    // A program may have put a VFS of its own under the name `unix`.
    let Some(unix) = sqlite3_vfs_find(c"unix-none".as_ptr()).as_ref().and_then(|it| it.xOpen)
    else {
        return;
    };
    let unix = *UNIX_OPEN.get_or_init(|| unix);
    for vfs in iter::successors(sqlite3_vfs_find(ptr::null()).as_mut(), |it| it.pNext.as_mut()) {
        if vfs.xOpen.is_some_and(|it| ptr::fn_addr_eq(it, unix)) {
            vfs.xOpen = Some(open);
        }
    }
}

/// The memory that a database shares with other processes. `None` if it is neither wrapped nor on
/// top of a file that is.
pub unsafe fn wal_index(
    db: *mut sqlite3,
    name: &CStr,
    file: *mut sqlite3_file,
) -> Option<Vec<*mut [u8]>> {
    let region = |&(address, size): &(usize, usize)| {
        ptr::slice_from_raw_parts_mut(ptr::with_exposed_provenance_mut(address), size)
    };
    let beneath = || {
        let path = CStr::from_ptr(sqlite3_db_filename(db, name.as_ptr()).as_ref()?);
        let is_in_use = |it: &&Local| it.connection() == db && !it.index.lock().is_empty();
        at_path(hash(path.to_bytes())).find(is_in_use)
    };
    Some(wrapped(file).or_else(beneath)?.index.lock().iter().map(region).collect())
}

/// Whether each transaction that reads the database makes a call here first.
pub unsafe fn sees_reads(file: *mut sqlite3_file) -> bool {
    wrapped(file).is_some_and(|it| !it.is_shared.load(SeqCst))
}

/// `None` if it is not wrapped.
pub unsafe fn has_spilt(file: *mut sqlite3_file) -> Option<bool> {
    Some(wrapped(file)?.has_spilt.load(SeqCst))
}

unsafe fn wrapped(file: *mut sqlite3_file) -> Option<&'static Local> {
    local(file).filter(|_| kind_of(file).is_some())
}

unsafe fn kind_of(file: *mut sqlite3_file) -> Option<&'static Kind> {
    KINDS.iter().filter_map(OnceBox::get).find(|it| ptr::eq(&it.wrapped, (*file).pMethods))
}

fn local(file: *mut sqlite3_file) -> Option<&'static Local> {
    FILES.find(file.addr()).map(|it| &it.value)
}

fn watch(file: *mut sqlite3_file, path: u64, connection: *mut *mut sqlite3) {
    let local = &FILES.take(file.addr()).1.value;
    local.path.store(path, SeqCst);
    local.connection.store(connection, SeqCst);
    local.is_shared.store(false, SeqCst);
    local.index.lock().clear();
}

fn forget(file: *mut sqlite3_file) {
    if let Some(slot) = FILES.find(file.addr()) {
        slot.value.stop_writing();
        slot.free();
    }
}

fn at_path(path: u64) -> impl Iterator<Item = &'static Local> {
    FILES.taken().map(|it| &it.value).filter(move |it| it.path.load(SeqCst) == path)
}

fn hash(path: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    hasher.write(path);
    hasher.finish()
}

unsafe extern "C" fn open(
    vfs: *mut sqlite3_vfs,
    name: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    let result = UNIX_OPEN.get().expect("`init` has set it")(vfs, name, file, flags, granted);
    if result != SQLITE_OK || name.is_null() || !companions::is_any_volume_open() {
        return result;
    }
    // One that was moved, or cut off in a forked child, was not closed at this address.
    forget(file);
    let name = CStr::from_ptr(name).to_bytes();
    if flags & SQLITE_OPEN_MAIN_DB != 0 {
        OPENED.set(hash(name));
        wrap(file);
    } else if flags & SQLITE_OPEN_WAL != 0
        && let Some(path) = name.strip_suffix(b"-wal").map(hash)
        && at_path(path).next().is_some()
        && wrap(file)
    {
        watch(file, path, ptr::null_mut());
    }
    SQLITE_OK
}

unsafe fn wrap(file: *mut sqlite3_file) -> bool {
    wrap_as::<0>(file) || wrap_as::<1>(file) || wrap_as::<2>(file)
}

unsafe fn wrap_as<const KIND: usize>(file: *mut sqlite3_file) -> bool {
    let unix = &*(*file).pMethods;
    let kind = KINDS[KIND].get_or_init(|| {
        let wrapped = sqlite3_io_methods {
            iVersion: unix.iVersion.min(3),
            xClose: Some(close::<KIND>),
            xWrite: Some(write::<KIND>),
            xLock: Some(lock::<KIND>),
            xUnlock: Some(unlock::<KIND>),
            xFileControl: Some(control::<KIND>),
            xShmMap: unix.xShmMap.and(Some(map_index::<KIND>)),
            xShmLock: unix.xShmLock.and(Some(lock_index::<KIND>)),
            xShmUnmap: unix.xShmUnmap.and(Some(unmap_index::<KIND>)),
            ..*unix
        };
        Box::new(Kind { unix, wrapped })
    });
    let fits = ptr::eq(kind.unix, unix);
    if fits {
        (*file).pMethods = &kind.wrapped;
    }
    fits
}

fn unix(kind: usize) -> &'static sqlite3_io_methods {
    KINDS[kind].get().expect("its methods are in use").unix
}

unsafe extern "C" fn close<const KIND: usize>(file: *mut sqlite3_file) -> c_int {
    forget(file);
    unix(KIND).xClose.expect(COMPLETE)(file)
}

/// After an error, SQLite unlocks the file as it ends the transaction.
unsafe extern "C" fn lock<const KIND: usize>(file: *mut sqlite3_file, level: c_int) -> c_int {
    let result = unix(KIND).xLock.expect(COMPLETE)(file, level);
    let Some(local) = local(file).filter(|_| result == SQLITE_OK && level != SQLITE_LOCK_RESERVED)
    else {
        return result;
    };
    let (db, mut allowed) = (local.connection(), Ok(()));
    if level == SQLITE_LOCK_EXCLUSIVE {
        local.writer.store(db, SeqCst);
        allowed = attached::vet_local_lock(db, file);
    }
    code(allowed.and_then(|()| companions::confirm_all(db)), SQLITE_IOERR_LOCK)
}

unsafe extern "C" fn unlock<const KIND: usize>(file: *mut sqlite3_file, level: c_int) -> c_int {
    local(file).inspect(|it| it.stop_writing());
    unix(KIND).xUnlock.expect(COMPLETE)(file, level)
}

unsafe extern "C" fn control<const KIND: usize>(
    file: *mut sqlite3_file,
    request: c_int,
    argument: *mut c_void,
) -> c_int {
    match (request, local(file)) {
        (SQLITE_FCNTL_PDB, _) => meet_connection(file, argument.cast()),
        (SQLITE_FCNTL_COMMIT_PHASETWO, Some(local)) => local.end_transaction(),
        (SQLITE_FCNTL_SYNC, Some(local)) => match vet_sync(file, local) {
            SQLITE_OK => {}
            refusal => return refusal,
        },
        _ => {}
    }
    unix(KIND).xFileControl.expect(COMPLETE)(file, request, argument)
}

unsafe fn meet_connection(file: *mut sqlite3_file, connection: *mut *mut sqlite3) {
    // A shared cache is named again for each connection that joins it.
    if let Some(local) = local(file).filter(|it| it.connection.load(SeqCst) == connection) {
        return local.is_shared.store(true, SeqCst);
    }
    forget(file);
    if connection.as_ref().is_some_and(|&db| companions::has_volume(db)) {
        watch(file, OPENED.take(), connection);
    } else if let Some(kind) = kind_of(file) {
        (*file).pMethods = kind.unix;
    }
}

/// A large transaction took its lock long ago. The pages are written, so it needs a journal.
unsafe fn vet_sync(file: *mut sqlite3_file, local: &Local) -> c_int {
    let (db, follows_refusal) = (local.connection(), local.is_decided.swap(false, SeqCst));
    if follows_refusal || !companions::has_volume(db) || !attached::can_undo_commit(db, file) {
        return SQLITE_OK;
    }
    let confirmed = companions::confirm_all(db);
    local.is_decided.store(confirmed.is_err(), SeqCst);
    code(confirmed, SQLITE_IOERR_FSYNC)
}

unsafe extern "C" fn write<const KIND: usize>(
    file: *mut sqlite3_file,
    from: *const c_void,
    size: c_int,
    offset: i64,
) -> c_int {
    match local(file) {
        Some(database) if !database.connection().is_null() => {
            database.has_spilt.store(true, SeqCst);
        }
        // A frame commits if its header has the database's size.
        Some(wal) if size == WAL_FRAME_HEADER && *from.cast::<[u8; 4]>().add(1) != [0; 4] => {
            match vet_commit_frame(wal) {
                SQLITE_OK => {}
                refusal => return refusal,
            }
        }
        _ => {}
    }
    unix(KIND).xWrite.expect(COMPLETE)(file, from, size, offset)
}

unsafe fn vet_commit_frame(wal: &Local) -> c_int {
    let is_due = |it: &&Local| !it.writer.load(SeqCst).is_null() && !it.is_decided.load(SeqCst);
    let Some(database) = at_path(wal.path.load(SeqCst)).find(is_due) else { return SQLITE_OK };
    let confirmed = companions::confirm_all(database.writer.load(SeqCst));
    database.is_decided.store(confirmed.is_ok(), SeqCst);
    code(confirmed, SQLITE_IOERR_WRITE)
}

/// A reader takes a shared lock here once it has chosen its snapshot.
unsafe extern "C" fn lock_index<const KIND: usize>(
    file: *mut sqlite3_file,
    first: c_int,
    count: c_int,
    flags: c_int,
) -> c_int {
    let unix = unix(KIND).xShmLock.expect(COMPLETE);
    let Some(local) = local(file) else { return unix(file, first, count, flags) };
    if first == WAL_WRITE_LOCK {
        local.stop_writing();
    }
    let result = unix(file, first, count, flags);
    if result != SQLITE_OK || flags & SQLITE_SHM_LOCK == 0 {
        return result;
    }
    if first == WAL_WRITE_LOCK {
        local.writer.store(local.connection(), SeqCst);
    }
    if flags & SQLITE_SHM_SHARED == 0 {
        return result;
    }
    let confirmed = companions::confirm_all(local.connection());
    if confirmed.is_err() {
        unix(file, first, count, SQLITE_SHM_UNLOCK | SQLITE_SHM_SHARED);
    }
    code(confirmed, SQLITE_IOERR_SHMLOCK)
}

unsafe extern "C" fn map_index<const KIND: usize>(
    file: *mut sqlite3_file,
    number: c_int,
    size: c_int,
    may_extend: c_int,
    at: *mut *mut c_void,
) -> c_int {
    let result = unix(KIND).xShmMap.expect(COMPLETE)(file, number, size, may_extend, at);
    if let Some(local) = local(file).filter(|_| result == SQLITE_OK && !(*at).is_null()) {
        let (region, mut index) = (((*at).expose_provenance(), size as usize), local.index.lock());
        if !index.contains(&region) {
            index.push(region);
        }
    }
    result
}

unsafe extern "C" fn unmap_index<const KIND: usize>(
    file: *mut sqlite3_file,
    delete: c_int,
) -> c_int {
    local(file).inspect(|it| it.index.lock().clear());
    unix(KIND).xShmUnmap.expect(COMPLETE)(file, delete)
}
