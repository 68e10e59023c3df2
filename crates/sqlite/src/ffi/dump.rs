//! The shell's `.dump` and `.clone`, whose errors never reach its exit status.
//!
//! They are known by `PRAGMA writable_schema`, which is on while they run. They get a copy of the
//! whole database in place of a lock, and wait until it is made.

use std::ffi::c_void;
use std::ptr;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use libsqlite3_sys::*;

use super::shared::{SharedDatabase, pause};
use super::{routines, running_statements, stack, text_of};
use crate::control::Level;
use crate::error::{Error, Result, say};
use crate::lock::Lock;

static IS_SHELL: AtomicBool = AtomicBool::new(false);
static HAS_FAILED: AtomicBool = AtomicBool::new(false);

/// Takes the connection that loads the extension. Whatever its file is called, the shell has given
/// that this function.
pub unsafe fn init(db: *mut sqlite3) {
    let (sql, mut statement) = (c"SELECT shell_add_schema(0, 0, 0)", ptr::null_mut());
    if sqlite3_prepare_v2(db, sql.as_ptr(), -1, &raw mut statement, ptr::null_mut()) == SQLITE_OK {
        sqlite3_finalize(statement);
        IS_SHELL.store(true, Relaxed);
        libc::atexit(set_exit_status);
    } else {
        // This clears the error, which would fail a connection that is being opened.
        sqlite3_exec(db, c"".as_ptr(), None, ptr::null_mut(), ptr::null_mut());
    }
}

/// Its commands, such as `.import`, commit through `sqlite3_exec` and drop the result.
pub unsafe fn is_shells_own_statement() -> bool {
    let exec = routines().exec.map(|it| it as *const c_void);
    IS_SHELL.load(Relaxed) && exec.is_some_and(|it| stack::callers().contains(&it))
}

/// `.clone` goes on though its target cannot be locked.
pub unsafe fn begins_to_fill_clone(db: *mut sqlite3) -> bool {
    is_shells_own_statement() && running_statements(db).any(|it| text_of(it) == b"BEGIN EXCLUSIVE;")
}

/// Has the shell exit with status 1 in the end, as it does after a statement's error.
pub fn note_failure() {
    HAS_FAILED.store(true, Relaxed);
}

extern "C" fn set_exit_status() {
    if HAS_FAILED.load(Relaxed) {
        say("a connection has failed, so any dump or clone that used it is incomplete; \
             mend the error above, and run it again");
        // SAFETY: these are the last steps of `exit`, which may not be called again.
        unsafe {
            libc::fflush(ptr::null_mut());
            libc::_exit(1);
        }
    }
}

/// It may join a transaction.
pub fn begin(database: &SharedDatabase) -> Result<()> {
    if database.if_open(|_| ())?.is_some() {
        has_copied(database, Lock::copy_the_rest);
    }
    Ok(())
}

pub unsafe fn lock(database: &SharedDatabase) -> Result<()> {
    if has_copied(database, Lock::begin_with_copy) {
        return Ok(());
    }
    loop {
        match database.with(|it| it.lock.enter(Level::Shared)) {
            Err(Error::Busy) if IS_SHELL.load(Relaxed) => say("a dump waits for a writer"),
            result => return result,
        }
        pause();
    }
}

fn has_copied(database: &SharedDatabase, copy: fn(&Lock) -> Result<()>) -> bool {
    loop {
        match database.attempt(|it| copy(&it.lock)) {
            Ok(()) => return true,
            Err(error) if error.is_outage() => say(&format!("a dump waits for storage: {error}")),
            Err(error) => {
                say(&format!("a dump goes on without a copy of its own: {error}"));
                return false;
            }
        }
        pause();
    }
}
