//! The shell's `.dump` and `.clone`, which take a failed lock or read for the end of a table.
//!
//! They are known by `PRAGMA writable_schema`, which is on while they run. They get a copy of the
//! whole database in place of a lock, and wait until it is made.

use std::{process, ptr, thread};

use libsqlite3_sys::*;

use super::shared::SharedDatabase;
use super::swallowed::RETRY;
use crate::control::Level;
use crate::error::{Error, Result, say};
use crate::lock::Lock;

/// Who has set `writable_schema`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Dumper {
    Shell,
    Program,
}

impl Dumper {
    /// Whatever its file is called, the shell gives its connections this function.
    pub unsafe fn of(db: *mut sqlite3) -> Self {
        let (sql, mut statement) = (c"SELECT shell_add_schema(0, 0, 0)", ptr::null_mut());
        let code = sqlite3_prepare_v2(db, sql.as_ptr(), -1, &raw mut statement, ptr::null_mut());
        sqlite3_finalize(statement);
        if code == SQLITE_OK { Self::Shell } else { Self::Program }
    }
}

/// It may join a transaction.
pub fn begin(database: &SharedDatabase) -> Result<()> {
    database.take_failure();
    if database.if_open(|_| ())?.is_some() {
        has_copied(database, Lock::copy_the_rest);
    }
    Ok(())
}

pub fn lock(database: &SharedDatabase, dumper: Dumper) -> Result<()> {
    if has_copied(database, Lock::begin_with_copy) {
        return Ok(());
    }
    loop {
        match wait_for(database, |it| it.enter(Level::Shared)) {
            Err(Error::Busy) if dumper == Dumper::Shell => say("a dump waits for a writer"),
            result => return result,
        }
        thread::sleep(RETRY);
    }
}

/// Ends SQLite's shell if it has passed over an error, since nothing else sets its exit status.
pub fn end(database: &SharedDatabase, dumper: Dumper) {
    if database.take_failure() && dumper == Dumper::Shell {
        say("the dump or clone is incomplete; mend the error above, and run it again");
        drop(database.unlock(false));
        process::exit(1);
    }
}

fn has_copied(database: &SharedDatabase, copy: fn(&Lock) -> Result<()>) -> bool {
    let warn = |error: &Error| say(&format!("a dump goes on without a copy of its own: {error}"));
    wait_for(database, copy).inspect_err(warn).is_ok()
}

fn wait_for(database: &SharedDatabase, step: fn(&Lock) -> Result<()>) -> Result<()> {
    loop {
        match database.attempt(|it| step(&it.lock)) {
            Err(error) if error.is_outage() => say(&format!("a dump waits for storage: {error}")),
            result => return result,
        }
        thread::sleep(RETRY);
    }
}
