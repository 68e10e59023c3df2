//! An I/O error ends its connection: every later call and statement fails, until it is closed.
//!
//! SQLite runs statements of its own inside the program's, and passes over some of their errors. It
//! may have rolled the transaction back by then, or left a virtual table half made. A VFS cannot
//! tell which, so it trusts the connection with nothing more.

use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::{expire_statements, has_word, routines, running_statements, text_of};

/// Who meets an error that SQLite is given now.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caller {
    /// The only statement, which is a commit or a whole transaction that writes. So the program is
    /// told, nothing can follow in that transaction, and SQLite unlocks and forgets every page.
    WholeTransaction,
    /// Perhaps a statement of SQLite's own, in a transaction that writes.
    InsideWrite,
    Other,
}

impl Caller {
    pub unsafe fn of(db: *mut sqlite3, has_write_lock: bool) -> Self {
        let is_sole = running_statements(db).count() <= 1;
        let (is_writer, is_autocommit) = (runs_a_writer(db), sqlite3_get_autocommit(db) != 0);
        // SQLite reopens the transaction of a `RELEASE` that has failed, though it has rolled that back.
        let is_release = || !is_writer && running_statements(db).any(|it| has_word(it, "release"));
        // Such a write, or a blob handle, may commit as it is reset or closed. Programs drop that result.
        let gives_rows = || {
            has_write_lock
                && running_statements(db)
                    .any(|it| sqlite3_column_count(it) > 0 || text_of(it).is_empty())
        };
        let is_whole = is_sole && is_autocommit && (is_writer || has_write_lock);
        if is_whole && !is_release() && !gives_rows() {
            Self::WholeTransaction
        } else if has_write_lock && !(is_sole && is_writer) {
            Self::InsideWrite
        } else {
            Self::Other
        }
    }
}

/// Fails the statements that SQLite would answer from its memory, with no call here.
///
/// Either hook is enough, since the program may replace one. SQLite skips the first and expects the
/// second as it loads a schema, whereas any limit's error there would pass for damage.
pub unsafe fn refuse_statements(db: *mut sqlite3) {
    // A build may omit either.
    if let Some(set_authorizer) = routines().set_authorizer {
        set_authorizer(db, Some(allow_only_rollback), ptr::null_mut());
    }
    if let Some(progress_handler) = routines().progress_handler {
        progress_handler(db, 1, Some(runs_only_queries), db.cast());
    }
    // Without both, a query still fails at the first page that is not in use.
    sqlite3_db_release_memory(db);
    expire_statements(db);
    // An interrupt would roll a write back, which must be left for its commit to fail.
    if !runs_a_writer(db) {
        sqlite3_interrupt(db);
    }
}

/// A `COMMIT` could succeed, if SQLite has nothing left of the transaction.
unsafe extern "C" fn allow_only_rollback(
    _: *mut c_void,
    action: c_int,
    kind: *const c_char,
    _: *const c_char,
    _: *const c_char,
    _: *const c_char,
) -> c_int {
    let is_rollback = action == SQLITE_TRANSACTION && CStr::from_ptr(kind) == c"ROLLBACK";
    if is_rollback { SQLITE_OK } else { SQLITE_DENY }
}

/// Interrupts them. Neither a write nor the end of a transaction is stopped.
unsafe extern "C" fn runs_only_queries(db: *mut c_void) -> c_int {
    let is_query = |it| {
        sqlite3_stmt_readonly(it) != 0 && (sqlite3_column_count(it) > 0 || text_of(it).is_empty())
    };
    // It is also called once a statement has ended.
    let mut running = running_statements(db.cast()).peekable();
    (running.peek().is_some() && running.all(is_query)).into()
}

pub unsafe fn runs_a_writer(db: *mut sqlite3) -> bool {
    running_statements(db).any(|it| sqlite3_stmt_readonly(it) == 0)
}
