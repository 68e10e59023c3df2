//! An I/O error ends its connection: every later call and statement fails, until it is closed.
//!
//! SQLite runs statements of its own inside the program's, and passes over some of their errors. It
//! may have rolled the transaction back by then, or left a virtual table half made. A VFS cannot
//! tell which, so it trusts the connection with nothing more.

use std::ffi::c_int;

use libsqlite3_sys::*;

use super::{expire_statements, running_statements};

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
        if is_sole && is_autocommit && (is_writer || has_write_lock) {
            Self::WholeTransaction
        } else if has_write_lock && !(is_sole && is_writer) {
            Self::InsideWrite
        } else {
            Self::Other
        }
    }
}

/// Fails the statements that SQLite would answer from its memory, with no call here.
pub unsafe fn refuse_statements(db: *mut sqlite3) {
    // None that names a table or a pragma is so short. A hook could be replaced by the program.
    sqlite3_limit(db, SQLITE_LIMIT_SQL_LENGTH, "ROLLBACK;".len() as c_int);
    expire_statements(db);
    // An interrupt would roll a write back, which must be left for its commit to fail.
    if !runs_a_writer(db) {
        sqlite3_interrupt(db);
    }
}

unsafe fn runs_a_writer(db: *mut sqlite3) -> bool {
    running_statements(db).any(|it| sqlite3_stmt_readonly(it) == 0)
}
