//! `sqlite3_serialize` has no way to fail once it has begun to read, and takes zeros for a failed page.

use libsqlite3_sys::*;

use super::shared::{SharedDatabase, pause};
use super::{later_routines, running_statements, stack, text_of};
use crate::database::Database;
use crate::error::{Error, Result, say};

/// The call steps this very statement, and reads each page under its lock.
unsafe fn statement(db: *mut sqlite3) -> Option<*mut sqlite3_stmt> {
    running_statements(db).find(|&it| text_of(it) == br#"PRAGMA "main".page_count"#)
}

/// Until that statement is prepared, only the stack tells it from a program's count of the pages.
pub unsafe fn is_caller() -> bool {
    stack::callers().into_iter().any(|caller| match later_routines() {
        Some(routines) => !caller.is_null() && caller == routines.serialize,
        None => stack::is_exported_as(caller, c"sqlite3_serialize"),
    })
}

pub unsafe fn has_begun(db: *mut sqlite3) -> bool {
    statement(db).is_some()
}

pub unsafe fn cannot_fail(db: *mut sqlite3) -> bool {
    statement(db).is_some_and(|it| sqlite3_data_count(it) > 0)
}

/// As [`SharedDatabase::with`]. The call's own reads outlast their connection, and go on until they succeed.
pub unsafe fn read<T>(
    database: &SharedDatabase,
    mut work: impl FnMut(&mut Database) -> Result<T>,
) -> Result<T> {
    let result = database.with(&mut work);
    if !is_cut_off(database, &result) {
        return result;
    }
    database.attempt(&mut work).or_else(|error| {
        say(&format!(
            "sqlite3_serialize cannot fail inside a transaction, and waits; \
             end this process unless the cause can be mended: {error}"
        ));
        loop {
            pause();
            if let done @ Ok(_) = database.attempt(&mut work) {
                return done;
            }
        }
    })
}

/// Whether the connection has ended under the call.
pub unsafe fn is_cut_off<T>(database: &SharedDatabase, result: &Result<T>) -> bool {
    matches!(result, Err(Error::Fatal { .. })) && cannot_fail(database.connection())
}
