//! Keeps `PRAGMA integrity_check` from calling a sound database damaged.
//!
//! SQLite's checker turns a failed read into a finding, and the statement succeeds.

use libsqlite3_sys::*;
use onecopy_client::Failure;

use super::{has_any_word, running_statements};
use crate::error::Error;

/// Interrupts a check that `db` is running, unless the read's `error` is damage.
pub unsafe fn stop_after(error: &Error, db: *mut sqlite3) {
    use onecopy_client::Error::Failed;
    match error {
        Error::Storage(Failed { cause: Failure::Corrupt, .. }) => {}
        _ if running_statements(db).any(|it| is_check(it)) => sqlite3_interrupt(db),
        _ => {}
    }
}

/// A pragma's table-valued function runs the pragma as a statement of its own. Another statement
/// that has these words only fails with another code.
unsafe fn is_check(statement: *mut sqlite3_stmt) -> bool {
    has_any_word(statement, &["pragma"])
        && has_any_word(statement, &["integrity_check", "quick_check"])
}
