//! Stops the transactions that a forked child inherits.
//!
//! In one, SQLite answers from its private pages with no call to the VFS, and they are the
//! parent's, which goes on to commit or roll back. Statements are interrupted. A blob handle runs
//! none, so only a rollback stops it.

use std::ffi::{c_int, c_void};
use std::ptr;

use libsqlite3_sys::*;
use onecopy_os::fork::Origin;

use super::{attached, code, companions, inert, running_statements};
use crate::error::Error;

pub unsafe fn init() {
    // Its handler must run first, so that the parent's volumes refuse the child's rollback.
    Origin::here();
    libc::pthread_atfork(None, None, Some(in_child));
}

unsafe extern "C" fn in_child() {
    for db in companions::inherited_connections() {
        // If a thread that is not here has it, no statement can run.
        if sqlite3_mutex_try(sqlite3_db_mutex(db)) == SQLITE_OK {
            if sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE {
                if sqlite3_txn_state(db, ptr::null()) == SQLITE_TXN_WRITE && has_open_blob(db) {
                    without_global_locks(|| roll_back(db));
                }
                sqlite3_progress_handler(db, 1, Some(interrupt), ptr::null_mut());
            }
            sqlite3_mutex_leave(sqlite3_db_mutex(db));
        }
    }
}

/// A blob handle is a running statement with no text.
unsafe fn has_open_blob(db: *mut sqlite3) -> bool {
    running_statements(db).any(|it| sqlite3_sql(it).is_null())
}

/// The child may only want to `exec`, and must not wait for a thread that is not here. Of what
/// these locks guard, a rollback needs only counters and lists that change in one store.
unsafe fn without_global_locks(work: impl FnOnce()) {
    let is_held = |&mutex: &*mut sqlite3_mutex| {
        let is_free = sqlite3_mutex_try(mutex) == SQLITE_OK;
        if is_free {
            sqlite3_mutex_leave(mutex);
        }
        !is_free
    };
    let all =
        (SQLITE_MUTEX_STATIC_MAIN..=SQLITE_MUTEX_STATIC_VFS1).map(|id| sqlite3_mutex_alloc(id));
    let held = Vec::from_iter(all.filter(is_held));
    // Some builds keep all connections' pages in one list, which may be half changed.
    if held.contains(&sqlite3_mutex_alloc(SQLITE_MUTEX_STATIC_LRU)) {
        return;
    }
    held.iter().for_each(|&mutex| sqlite3_mutex_leave(mutex));
    work();
    held.iter().for_each(|&mutex| sqlite3_mutex_enter(mutex));
}

/// The rollback fails at its first call to a file, and SQLite then refuses all of that file's pages.
unsafe fn roll_back(db: *mut sqlite3) {
    // The program is not yet ready to be called.
    sqlite3_set_authorizer(db, None, ptr::null_mut());
    sqlite3_trace_v2(db, 0, None, ptr::null_mut());
    sqlite3_rollback_hook(db, None, ptr::null_mut());
    sqlite3_progress_handler(db, 0, None, ptr::null_mut());
    let Some(local) = attached::local_writes(db) else { return };
    local.files.iter().for_each(|&file| inert::cut_off(file));
    inert::with_private(&local.shared_memory, || {
        // A blob that is open for writing has a transaction even without `BEGIN`.
        for statement in [c"BEGIN", c"ROLLBACK"] {
            sqlite3_exec(db, statement.as_ptr(), None, ptr::null_mut(), ptr::null_mut());
        }
    });
}

unsafe extern "C" fn interrupt(_: *mut c_void) -> c_int {
    code(Err(Error::Inherited), SQLITE_INTERRUPT)
}
