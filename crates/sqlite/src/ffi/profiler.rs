//! Ends a [left-over transaction](super::stranded) before the statement that left it returns.
//!
//! SQLite calls its older profiler as each statement ends, if that was set when the statement began.
//! Any trace of the program's displaces it, so each lock sets it again.

use std::cell::Cell;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::fatal::runs_a_writer;
use super::stranded::{END, IS_REFUSING};
use super::{has_word, routines, running_statements, statements};

/// It reads no page, but as it ends SQLite ends any transaction that no cursor needs.
const IDLE_QUERY: &CStr = c"SELECT 'onecopy' FROM main.sqlite_master LIMIT 0";

/// A file control of the extension's own, which calls [`Watch::note_profiled`].
pub const PROFILED: c_int = END + 1;

thread_local! {
    /// SQLite reads the clock as it begins a statement that it will profile, and gives no other sign.
    static HAS_READ_CLOCK: Cell<bool> = const { Cell::new(false) };
}

/// Gives whether this SQLite has a profiler.
pub unsafe fn set(db: *mut sqlite3) -> bool {
    routines().profile.map(|set| set(db, Some(after_statement), db.cast())).is_some()
}

pub fn note_clock() {
    HAS_READ_CLOCK.set(true);
}

/// A connection's last lock, if that was for a statement that may write a temporary table.
/// No other rollback passes without a call to the VFS.
#[derive(Default)]
pub struct Watch {
    /// The address of its text, and its count of runs. A run reads the clock once, but locks again
    /// after each busy wait, and twice in a `VACUUM`.
    run: Option<(usize, c_int)>,
    has_restarted: bool,
}

impl Watch {
    /// Call it before each lock. Says whether the statement must begin again, as it began unwatched.
    pub unsafe fn set_for_lock(&mut self, db: *mut sqlite3) -> bool {
        let is_watched = HAS_READ_CLOCK.take();
        let may_matter = set(db) && sqlite3_db_readonly(db, c"temp".as_ptr()) == 0;
        // One that has given a row has all its locks.
        let is_writing = |&it: &_| sqlite3_stmt_readonly(it) == 0 && sqlite3_data_count(it) == 0;
        let writer = may_matter.then(|| running_statements(db).find(is_writing)).flatten();
        let runs = |it| sqlite3_stmt_status(it, SQLITE_STMTSTATUS_RUN, 0);
        let run = writer.map(|it| (sqlite3_sql(it).addr(), runs(it)));
        // Once is enough, as a `VACUUM` puts the program's trace back.
        self.has_restarted = run.is_some() && run != self.run && !is_watched && !self.has_restarted;
        self.run = run.filter(|_| !self.has_restarted);
        self.has_restarted
    }

    /// SQLite profiles a run once, though one that was busy can be stepped again.
    pub fn note_profiled(&mut self, text: *const c_void) {
        self.run.take_if(|(address, _)| *address == text.addr());
    }
}

unsafe extern "C" fn after_statement(db: *mut c_void, text: *const c_char, _: sqlite3_uint64) {
    let db = db.cast();
    if CStr::from_ptr(text) != IDLE_QUERY && is_reading_outside_begin(db) {
        let statement = statements(db).find(|&it| sqlite3_sql(it) == text);
        statement.inspect(|&it| finish_returning(it));
        end_transaction(db, statement);
    }
    sqlite3_file_control(db, c"main".as_ptr(), PROFILED, text.cast_mut().cast());
    HAS_READ_CLOCK.set(false);
}

unsafe fn is_reading_outside_begin(db: *mut sqlite3) -> bool {
    sqlite3_get_autocommit(db) != 0 && sqlite3_txn_state(db, c"main".as_ptr()) == SQLITE_TXN_READ
}

/// A reset calls the profiler before it commits. All is written by the first row, so stepping on only
/// commits sooner, and the reset still gives any error. The volume is only read, so that is never busy.
unsafe fn finish_returning(statement: *mut sqlite3_stmt) {
    if sqlite3_stmt_busy(statement) != 0
        && sqlite3_data_count(statement) > 0
        && sqlite3_stmt_readonly(statement) == 0
        && has_word(statement, "returning")
    {
        while sqlite3_step(statement) == SQLITE_ROW {}
    }
}

unsafe fn end_transaction(db: *mut sqlite3, ended: Option<*mut sqlite3_stmt>) {
    let has_cursor = running_statements(db).next().is_some();
    // The idle query would undo `PRAGMA defer_foreign_keys`.
    let is_query = |it| {
        sqlite3_stmt_readonly(it) != 0 && (sqlite3_column_count(it) > 0 || has_word(it, "pragma"))
    };
    let control = |it: c_int| sqlite3_file_control(db, c"main".as_ptr(), it, ptr::null_mut());
    if !is_reading_outside_begin(db)
        || has_cursor && ended.is_none_or(is_query)
        || runs_a_writer(db)
        || control(IS_REFUSING) == SQLITE_OK
    {
        return;
    }
    let idle = || sqlite3_exec(db, IDLE_QUERY.as_ptr(), None, ptr::null_mut(), ptr::null_mut());
    // If the statement ran out of memory, the first call only reports that.
    if idle() == SQLITE_NOMEM {
        idle();
    }
    // An authorizer has denied it, say.
    if is_reading_outside_begin(db) && running_statements(db).next().is_none() {
        control(END);
    }
}
