//! The C interface: the extension's entry point, and how errors reach SQLite.
//!
//! SQLite calls each function with valid pointers, and one thread at a time for a connection. All
//! the `unsafe` code here rests on that.
#![allow(unsafe_op_in_unsafe_fn, reason = "these functions do little but follow SQLite's pointers")]

mod attached;
mod checks;
mod commit_hook;
mod companions;
mod copies;
mod file;
mod forks;
mod inert;
mod leftover;
mod local;
mod read_hook;
mod schemas;
mod serialize;
mod vfs;

use std::ffi::{CStr, CString, c_char, c_int};
use std::{iter, mem, ptr};

use libsqlite3_sys::*;
use onecopy_client::Failure;

use crate::error::{Error, Result, say};

type EntryPoint =
    unsafe extern "C" fn(*mut sqlite3, *mut *mut c_char, *mut sqlite3_api_routines) -> c_int;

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
    if sqlite3_vfs_find(vfs::NAME.as_ptr()).is_null() {
        schemas::init(api);
        forks::init();
        local::init();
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
    // SQLite reads pages in place only if it believes that the file is mapped.
    sqlite3_exec(db, c"PRAGMA mmap_size = 65536".as_ptr(), None, ptr::null_mut(), ptr::null_mut())
}

/// Call it as SQLite names the connection of the volume `file`, before the program can set any.
unsafe fn set_hooks(db: *mut sqlite3, file: *mut sqlite3_file) {
    // Such a build takes no call for a connection that is still opening.
    let is_too_early = sqlite3_compileoption_used(c"ENABLE_API_ARMOR".as_ptr()) != 0;
    if !is_too_early && attached::file_of(db, c"main") == file {
        commit_hook::set(db);
        read_hook::set(db);
    }
}

unsafe fn statements(db: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    let next = move |after| Some(sqlite3_next_stmt(db, after)).filter(|it| !it.is_null());
    iter::successors(next(ptr::null_mut()), move |&it| next(it))
}

/// Those that have begun, and have neither ended nor been reset.
unsafe fn running_statements(db: *mut sqlite3) -> impl Iterator<Item = *mut sqlite3_stmt> {
    statements(db).filter(|&it| sqlite3_stmt_busy(it) != 0)
}

/// Whether its text has one of the lower-case `words`, in any case and even inside another.
unsafe fn has_any_word(statement: *mut sqlite3_stmt, words: &[&str]) -> bool {
    let text = sqlite3_sql(statement);
    !text.is_null() && {
        let text = CStr::from_ptr(text).to_string_lossy().to_ascii_lowercase();
        words.iter().any(|word| text.contains(word))
    }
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
    let code = match error {
        Error::Storage(onecopy_client::Error::Failed {
            cause: Failure::OutOfRange { .. } | Failure::DiskFull,
            ..
        })
        | Error::NoRoom => SQLITE_FULL,
        Error::ReadOnly => SQLITE_READONLY,
        _ => otherwise,
    };
    let message = format!("onecopy: {error}");
    say(&error.to_string());
    sqlite3_log(code, c"%s".as_ptr(), CString::new(message).unwrap_or_default().as_ptr());
    code
}
