//! Knows the callers that pass over a failed read, and would call what is left a success.
//!
//! | caller | makes of the page | so |
//! |---|---|---|
//! | `PRAGMA integrity_check` | a finding | it is interrupted |
//! | `sqlite3_serialize` | zeros | it gets a copy of the whole database in place of its lock |
//! | the shell's `.dump` and `.clone` | the end of a table | they do too, and wait until it is made |

use std::thread;
use std::time::Duration;

use libsqlite3_sys::*;
use onecopy_client::Failure;

use super::{has_word, running_statements, text_of};
use crate::error::{Error, Result, say};

const RETRY: Duration = Duration::from_secs(1);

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
pub unsafe fn is_serializing(db: *mut sqlite3) -> bool {
    running_statements(db)
        .any(|it| text_of(it).eq_ignore_ascii_case(br#"PRAGMA "main".page_count"#))
}

/// Call it as `PRAGMA page_count` is prepared, which does not show its text.
pub unsafe fn may_be_serializing(db: *mut sqlite3) -> bool {
    // One that has a row is not in its step, and so is not the caller.
    let is_caller = |it| has_word(it, "pragma_page_count") && sqlite3_data_count(it) == 0;
    !running_statements(db).any(is_caller)
}

/// Repeats `copy` through an outage, since the shell passes over a failed lock as well.
pub fn copy_for_dump(mut copy: impl FnMut() -> Result<()>) -> Result<()> {
    loop {
        match copy() {
            Err(error) if error.is_outage() => say(&format!("a dump waits for storage: {error}")),
            result => return result,
        }
        thread::sleep(RETRY);
    }
}
