//! Refuses a transaction that writes a second database, as the two commits would not be atomic.
//!
//! SQLite itself shows that only by a super-journal, which it leaves out if either database has
//! `synchronous = OFF` or is in WAL mode.

use std::ffi::{CStr, CString, c_int};
use std::ptr;

use libsqlite3_sys::*;

use super::file::database_in;
use super::schemas::names;
use super::{companions, local};
use crate::database::{FORMATS, WAL_FORMATS};
use crate::error::{Error, Result};

/// One of a connection's databases that is not temporary.
struct Attached {
    file: *mut sqlite3_file,
    is_locked_for_writing: bool,
}

impl Attached {
    /// A local file does not show whether anything has followed its lock.
    unsafe fn is_written(&self) -> bool {
        self.is_locked_for_writing
            && database_in(self.file).is_none_or(|it| it.lock().is_ok_and(|it| it.is_changed()))
    }
}

/// Call it before `file` is synced for a commit or a rollback.
pub unsafe fn vet_sync(db: *mut sqlite3, file: *mut sqlite3_file) -> Result<()> {
    if !may_commit(db) {
        return Ok(());
    }
    refuse_second_writer(&attached(db, file)?, file)?;
    companions::confirm_others(db, database_in(file).expect("it is this VFS's file"))
}

/// Call it before `file` gets its exclusive lock. Databases commit in their order, and one in WAL
/// mode or with no journal cannot go back, so this is the last call that is sure to come in time.
pub unsafe fn vet_exclusive_lock(db: *mut sqlite3, file: *mut sqlite3_file) -> Result<()> {
    let all = attached(db, file)?;
    for earlier in all.iter().take_while(|it| it.file != file).filter(|it| has_wal(it.file)) {
        if earlier.is_locked_for_writing {
            return Err(Error::SeveralDatabases);
        } else if !may_commit(db) {
            return Err(Error::BehindWal);
        }
    }
    if may_commit(db) { refuse_second_writer(&all, file) } else { Ok(()) }
}

/// Call it as a local `file` gets its exclusive lock. A volume that has spilt pages has its own
/// already, and would refuse only after an earlier file with no journal had been written.
pub unsafe fn vet_local_lock(db: *mut sqlite3, file: *mut sqlite3_file) -> Result<()> {
    match companions::has_changed_volume(db) && may_commit(db) {
        true => refuse_second_writer(&lasting(db)?, file),
        false => Ok(()),
    }
}

/// Whether a local `file` that is being synced may be committing, and has a journal.
pub unsafe fn can_undo_commit(db: *mut sqlite3, file: *mut sqlite3_file) -> bool {
    let can_undo = |name: &CString| file_of(db, name) == file && has_journal(db, name);
    may_commit(db) && names(db).is_some_and(|names| names.iter().any(can_undo))
}

/// Whether a commit writes a database that will not refuse it, and a rollback is known to ruin none.
pub unsafe fn only_hook_can_refuse(db: *mut sqlite3) -> bool {
    let Some(names) = names(db) else { return true };
    let mut is_needed = false;
    for name in names.iter().filter(|it| sqlite3_txn_state(db, it.as_ptr()) == SQLITE_TXN_WRITE) {
        let file = file_of(db, name);
        match (local::has_spilt(file), has_journal(db, name)) {
            (Some(true), false) => return false,
            (Some(false), false) | (None, true) => is_needed = true,
            (Some(_), true) | (None, false) => {}
        }
    }
    is_needed
}

/// Whether there is a database that can be read with no call to us. One that is in the transaction
/// counts too: a refused query puts it there, and a shared cache locks each table on its own.
pub unsafe fn may_read_unseen(db: *mut sqlite3) -> bool {
    let is_unseen = |name: &CString| {
        **name != *c"temp" && {
            let file = file_of(db, name);
            database_in(file).is_none() && !local::sees_reads(file)
        }
    };
    names(db).is_none_or(|names| names.iter().any(is_unseen))
}

pub unsafe fn writes_only_temp(db: *mut sqlite3) -> bool {
    let is_written = |name: &&CString| sqlite3_txn_state(db, name.as_ptr()) == SQLITE_TXN_WRITE;
    names(db).is_some_and(|names| names.iter().filter(is_written).all(|it| **it == *c"temp"))
}

/// Whether each database that the transaction writes has a journal.
pub unsafe fn can_roll_back(db: *mut sqlite3) -> bool {
    let is_written = |name: &&CString| sqlite3_txn_state(db, name.as_ptr()) == SQLITE_TXN_WRITE;
    names(db).is_some_and(|names| names.iter().filter(is_written).all(|it| has_journal(db, it)))
}

/// A WAL counts as one.
unsafe fn has_journal(db: *mut sqlite3, name: &CStr) -> bool {
    journal_of(db, name).as_ref().is_some_and(|it| !it.pMethods.is_null())
}

/// What a rollback would change, other than volumes.
#[derive(Default)]
pub struct LocalWrites {
    /// Databases, even temporary ones, with their journals or WALs.
    pub files: Vec<*mut sqlite3_file>,
    pub shared_memory: Vec<*mut [u8]>,
}

/// `None` if some of it cannot be found.
pub unsafe fn local_writes(db: *mut sqlite3) -> Option<LocalWrites> {
    let mut writes = LocalWrites::default();
    for name in names(db)? {
        let file = file_of(db, &name);
        if sqlite3_txn_state(db, name.as_ptr()) == SQLITE_TXN_WRITE && database_in(file).is_none() {
            let is_open = !(*file).pMethods.is_null();
            match local::wal_index(db, &name, file) {
                Some(regions) => writes.shared_memory.extend(regions),
                None if is_open && has_wal(file) => return None,
                None => {}
            }
            writes.files.extend([file, journal_of(db, &name)]);
        }
    }
    Some(writes)
}

unsafe fn has_wal(file: *mut sqlite3_file) -> bool {
    let (mut formats, start) = ([0; 2], FORMATS.start as i64);
    let read = (*(*file).pMethods).xRead.filter(|_| database_in(file).is_none());
    read.inspect(|read| _ = read(file, formats.as_mut_ptr().cast(), 2, start));
    formats == WAL_FORMATS
}

pub unsafe fn file_of(db: *mut sqlite3, name: &CStr) -> *mut sqlite3_file {
    pointer(db, name, SQLITE_FCNTL_FILE_POINTER)
}

unsafe fn journal_of(db: *mut sqlite3, name: &CStr) -> *mut sqlite3_file {
    pointer(db, name, SQLITE_FCNTL_JOURNAL_POINTER)
}

unsafe fn pointer(db: *mut sqlite3, name: &CStr, request: c_int) -> *mut sqlite3_file {
    let mut file = ptr::null_mut::<sqlite3_file>();
    sqlite3_file_control(db, name.as_ptr(), request, (&raw mut file).cast());
    file
}

/// `COMMIT` returns to autocommit before its work, and `ROLLBACK` after.
unsafe fn may_commit(db: *mut sqlite3) -> bool {
    sqlite3_get_autocommit(db) != 0
}

unsafe fn refuse_second_writer(all: &[Attached], file: *mut sqlite3_file) -> Result<()> {
    let (own, others): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.file == file);
    match [own, others].iter().all(|some| some.iter().any(|it| it.is_written())) {
        true => Err(Error::SeveralDatabases),
        false => Ok(()),
    }
}

/// Gives none unless `own` is in a transaction that writes, since a recovery must not be refused.
unsafe fn attached(db: *mut sqlite3, own: *mut sqlite3_file) -> Result<Vec<Attached>> {
    let database = database_in(own).expect("it is this VFS's file");
    let is_writing = database.lock()?.lock.lock_entry().owns_journal();
    if is_writing { lasting(db) } else { Ok(Vec::new()) }
}

unsafe fn lasting(db: *mut sqlite3) -> Result<Vec<Attached>> {
    let lasting = |name: CString| {
        sqlite3_db_filename(db, name.as_ptr()).as_ref().filter(|&&first| first != 0)?;
        let file = file_of(db, &name);
        file.as_ref()?.pMethods.as_ref()?;
        let is_locked_for_writing = sqlite3_txn_state(db, name.as_ptr()) == SQLITE_TXN_WRITE;
        Some(Attached { file, is_locked_for_writing })
    };
    Ok(names(db).ok_or(Error::HiddenDatabases)?.into_iter().filter_map(lasting).collect())
}
