//! Knows the callers that pass over a failed read, and would call what is left a success.
//!
//! | caller | makes of the page | so |
//! |---|---|---|
//! | `PRAGMA integrity_check` | a finding | it is interrupted |
//! | `sqlite3_serialize` | zeros | it gets a copy of the whole database in place of its lock, or waits under an earlier lock |
//! | the shell's `.dump` and `.clone` | the end of a table | see [`super::dump`] |

use std::thread;
use std::time::Duration;

use libsqlite3_sys::*;
use onecopy_client::Failure;

use super::shared::SharedDatabase;
use super::{has_word, running_statements, text_of};
use crate::database::Database;
use crate::error::{Error, Result, say};

pub const RETRY: Duration = Duration::from_secs(1);

/// Interrupts a check that `db` is running, unless the read's `error` is damage.
pub unsafe fn stop_check_after(error: &Error, db: *mut sqlite3) {
    // A pragma's table-valued function runs the pragma as a statement of its own.
    let is_check = |it| {
        has_word(it, "pragma") && (has_word(it, "integrity_check") || has_word(it, "quick_check"))
    };
    if error.failure() != Some(Failure::Corrupt) && running_statements(db).any(is_check) {
        sqlite3_interrupt(db);
    }
}

/// The call steps this very statement, and reads each page under its lock.
unsafe fn serializing(db: *mut sqlite3) -> Option<*mut sqlite3_stmt> {
    running_statements(db)
        .find(|&it| text_of(it).eq_ignore_ascii_case(br#"PRAGMA "main".page_count"#))
}

pub unsafe fn is_serializing(db: *mut sqlite3) -> bool {
    serializing(db).is_some()
}

/// Once its statement has a row, nothing can fail `sqlite3_serialize`.
pub unsafe fn would_give_zeros(db: *mut sqlite3) -> bool {
    !db.is_null() && serializing(db).is_some_and(|it| sqlite3_data_count(it) > 0)
}

/// Repeats a read, or a spill that makes room for one, until it succeeds.
pub fn wait_for_serialize<T>(
    database: &SharedDatabase,
    error: &Error,
    mut work: impl FnMut(&mut Database) -> Result<T>,
) -> Result<T> {
    say(&format!(
        "sqlite3_serialize cannot fail inside a transaction, and waits; \
         end this process unless the cause can be mended: {error}"
    ));
    // Damage may last, so a reader lets writers in.
    if error.failure() == Some(Failure::Corrupt) {
        drop(database.attempt(|it| it.lock.copy_the_rest()));
    }
    loop {
        thread::sleep(RETRY);
        if let done @ (Ok(_) | Err(Error::Busy)) = database.attempt(&mut work) {
            return done;
        }
    }
}
