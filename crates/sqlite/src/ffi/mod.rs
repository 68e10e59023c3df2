//! The C interface: the extension's entry point, and how errors reach SQLite.
//!
//! SQLite calls each function with valid pointers, and one thread at a time for a connection. All
//! the `unsafe` code here rests on that.
#![allow(unsafe_op_in_unsafe_fn, reason = "these functions do little but follow SQLite's pointers")]

mod alone;
mod copies;
mod dump;
mod fatal;
mod file;
mod locking_mode;
mod pragmas;
mod profiler;
mod registry;
mod schemas;
mod serialize;
mod shared;
mod stack;
mod stranded;
mod vfs;

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;
use std::{iter, mem, ptr};

use libsqlite3_sys::*;
use onecopy_client::Failure;

use crate::error::{Error, Result, say};

type EntryPoint =
    unsafe extern "C" fn(*mut sqlite3, *mut *mut c_char, *mut sqlite3_api_routines) -> c_int;

static ROUTINES: AtomicPtr<sqlite3_api_routines> = AtomicPtr::new(ptr::null_mut());

/// SQLite's functions, for those that a build may lack.
unsafe fn routines() -> &'static sqlite3_api_routines {
    &*ROUTINES.load(Relaxed)
}

/// The table of functions as SQLite 3.39 has it, which is later than the bindings.
#[repr(C)]
struct LaterRoutines {
    known: sqlite3_api_routines,
    unused: [*const c_void; 10],
    serialize: *const c_void,
    db_name: unsafe extern "C" fn(*mut sqlite3, c_int) -> *const c_char,
}

unsafe fn later_routines() -> Option<&'static LaterRoutines> {
    (sqlite3_libversion_number() >= 3_039_000).then(|| &*ROUTINES.load(Relaxed).cast())
}

/// Registers the VFS `onecopy`. SQLite finds this by the library's name.
#[unsafe(no_mangle)]
unsafe extern "C" fn sqlite3_onecopysqlite_init(
    db: *mut sqlite3,
    message: *mut *mut c_char,
    api: *mut sqlite3_api_routines,
) -> c_int {
    match copies::other_for(api) {
        Some(Ok(other)) => return other(db, message, api),
        Some(Err(cause)) => {
            say(&format!("cannot copy the extension for this process's second SQLite: {cause}"));
            return SQLITE_ERROR;
        }
        None => {}
    }
    if rusqlite_extension_init2(api).is_err() {
        return SQLITE_ERROR;
    }
    ROUTINES.store(api, Relaxed);
    if let failure @ 1.. = locking_mode::ask() {
        return failure;
    }
    if sqlite3_vfs_find(vfs::NAME.as_ptr()).is_null() {
        dump::init(db);
        sqlite3_vfs_register(vfs::create(), 0);
        sqlite3_auto_extension(Some(mem::transmute::<EntryPoint, unsafe extern "C" fn()>(on_open)));
    }
    SQLITE_OK_LOAD_PERMANENTLY
}

unsafe extern "C" fn on_open(
    db: *mut sqlite3,
    _: *mut *mut c_char,
    _: *mut sqlite3_api_routines,
) -> c_int {
    let mut used = ptr::null_mut::<sqlite3_vfs>();
    sqlite3_file_control(db, c"main".as_ptr(), SQLITE_FCNTL_VFS_POINTER, (&raw mut used).cast());
    if used != sqlite3_vfs_find(vfs::NAME.as_ptr()) {
        return SQLITE_OK;
    }
    profiler::set(db);
    // SQLite reads pages in place only if it believes that the file is mapped.
    sqlite3_exec(db, c"PRAGMA mmap_size = 65536".as_ptr(), None, ptr::null_mut(), ptr::null_mut())
}

unsafe fn statements(db: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    let next = move |after| Some(sqlite3_next_stmt(db, after)).filter(|it| !it.is_null());
    iter::successors(next(ptr::null_mut()), move |&it| next(it))
}

/// Those that have begun, and have neither ended nor been reset.
unsafe fn running_statements(db: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    statements(db).filter(|&it| sqlite3_stmt_busy(it) != 0)
}

/// Has each statement prepared anew before it next runs. A change to any setting does that, so one
/// that only concerns `EXPLAIN` goes there and back.
unsafe fn expire_statements(db: *mut sqlite3) {
    let mut setting: c_int = 0;
    sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &raw mut setting);
    for value in [1 - setting, setting] {
        sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, value, ptr::null_mut());
    }
}

/// The text of the only statement that runs, if that may write.
unsafe fn sole_writer<'a>(db: *mut sqlite3) -> Option<&'a [u8]> {
    let mut running = running_statements(db);
    let sole =
        running.next().filter(|&it| running.next().is_none() && sqlite3_stmt_readonly(it) == 0);
    sole.map(|it| text_of(it)).filter(|it| !it.is_empty())
}

/// A blob handle is a statement with no text.
unsafe fn text_of<'a>(statement: *mut sqlite3_stmt) -> &'a [u8] {
    sqlite3_sql(statement).as_ref().map_or(&[], |it| CStr::from_ptr(it).to_bytes())
}

unsafe fn has_word(statement: *mut sqlite3_stmt, word: &str) -> bool {
    let mut words = text_of(statement).split(|&it| !it.is_ascii_alphanumeric() && it != b'_');
    words.any(|it| it.eq_ignore_ascii_case(word.as_bytes()))
}

/// As [`code`], for a call that closing a connection makes. A child that only exits says nothing.
unsafe fn closing_code(result: Result<()>, otherwise: c_int) -> c_int {
    if matches!(result, Err(Error::Inherited)) { otherwise } else { code(result, otherwise) }
}

/// The result code for a call. A VFS can return no text, so the cause goes to standard error.
unsafe fn code(result: Result<()>, otherwise: c_int) -> c_int {
    let error = match result {
        Ok(()) => return SQLITE_OK,
        Err(Error::Busy) => return SQLITE_BUSY,
        Err(error) => error,
    };
    let code = code_of(&error, otherwise);
    let message = format!("onecopy: {error}");
    say(&error.to_string());
    sqlite3_log(code, c"%s".as_ptr(), CString::new(message).unwrap_or_default().as_ptr());
    code
}

fn code_of(error: &Error, otherwise: c_int) -> c_int {
    match (error, error.failure()) {
        // After an I/O error SQLite would roll back, perhaps unseen, and leave no commit to fail.
        (Error::Fatal { is_inside_write: true, .. }, _) => SQLITE_ABORT,
        (Error::Fatal { cause, .. }, _) => code_of(cause, otherwise),
        (Error::NoRoom, _) | (_, Some(Failure::OutOfRange { .. } | Failure::DiskFull)) => {
            SQLITE_FULL
        }
        (Error::ReadOnly, _) => SQLITE_READONLY,
        (Error::Attached, _) => SQLITE_CANTOPEN,
        _ => otherwise,
    }
}
