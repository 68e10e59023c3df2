//! Stops a transaction that has lost its lock from reading a database that [`super::local`]
//! cannot stop, such as one in a shared cache.
//!
//! SQLite makes no call as such a read begins. So a trace sees each statement start, and a progress
//! handler, which SQLite calls once the statement has its locks and before it gives any result, then
//! confirms the volumes'. As with [`super::commit_hook`], the program's own replace them.
//! The trace also serves [`leftover`] and [`serialize`].

use std::cell::Cell;
use std::ffi::{c_int, c_uint, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::{
    attached, code, companions, file, has_any_word, leftover, running_statements, serialize,
};

/// Tells the next call of a connection's progress handler to confirm its locks.
#[derive(Clone, Copy)]
struct Mark {
    db: *mut sqlite3,
    /// The trace has failed to, and a second try could wait as long.
    is_refused: bool,
}

thread_local! {
    /// The latest first. A busy handler can run other connections while one is marked.
    static MARKS: Cell<[Option<Mark>; 4]> = const { Cell::new([None; 4]) };
}

fn put_mark(mark: Mark) {
    let mut marks = MARKS.get();
    let free = marks.iter().position(Option::is_none).unwrap_or(marks.len() - 1);
    marks[..=free].rotate_right(1);
    marks[0] = Some(mark);
    MARKS.set(marks);
}

fn take_mark(db: *mut sqlite3) -> Option<Mark> {
    let mut marks = MARKS.get();
    let mark = marks.iter_mut().find_map(|it| it.take_if(|mark| mark.db == db))?;
    MARKS.set(marks);
    Some(mark)
}

pub unsafe fn set(db: *mut sqlite3) {
    if sqlite3_compileoption_used(c"OMIT_TRACE".as_ptr()) == 0 {
        let events = (SQLITE_TRACE_STMT | SQLITE_TRACE_ROW | SQLITE_TRACE_PROFILE) as c_uint;
        sqlite3_trace_v2(db, events, Some(trace), ptr::null_mut());
        if sqlite3_compileoption_used(c"OMIT_PROGRESS_CALLBACK".as_ptr()) == 0 {
            sqlite3_progress_handler(db, 1, Some(progress), db.cast());
        }
    }
}

unsafe extern "C" fn trace(
    event: c_uint,
    _: *mut c_void,
    at: *mut c_void,
    text: *mut c_void,
) -> c_int {
    let statement = at.cast::<sqlite3_stmt>();
    if event == SQLITE_TRACE_PROFILE as c_uint {
        leftover::end_after(statement);
        return SQLITE_OK;
    }
    // A blob handle is a statement with no text. Only its row is traced.
    let is_row = event == SQLITE_TRACE_ROW as c_uint;
    if is_row && !sqlite3_sql(statement).is_null() {
        return SQLITE_OK;
    }
    let db = sqlite3_db_handle(statement);
    take_mark(db);
    if !is_row && leftover::stop_if_lost(db, statement) {
        return SQLITE_OK;
    }
    if !may_serialize(db, statement) {
        put_mark(Mark { db, is_refused: true });
        return SQLITE_OK;
    }
    // A statement that another runs is traced as a comment. A blob handle does not show that.
    let may_be_inner = is_row || !ptr::eq(text.cast(), sqlite3_sql(statement));
    let is_query = !is_row && sqlite3_stmt_readonly(statement) != 0;
    // A forked child can also read its parent's private pages with no call.
    let is_due = sqlite3_txn_state(db, ptr::null()) != SQLITE_TXN_NONE
        && (attached::may_read_unseen(db) || is_query && companions::is_inherited(db))
        && may_stop(db, statement, is_row)
        && (!may_be_inner || may_stop_outer(db));
    let is_refused = is_due && is_query && stop_without_progress(db, statement);
    if is_due && (!is_query || may_name_table(statement)) {
        put_mark(Mark { db, is_refused });
    }
    SQLITE_OK
}

/// Inside a transaction, the step of `sqlite3_serialize` makes no call to the volume.
unsafe fn may_serialize(db: *mut sqlite3, statement: *mut sqlite3_stmt) -> bool {
    let Some(name) = serialize::schema_of(statement) else { return true };
    let is_read =
        code(file::take_image(attached::file_of(db, &name)), SQLITE_INTERRUPT) == SQLITE_OK;
    // The progress handler may be the program's. An interrupt also rolls back an unfinished write.
    let is_writing = || running_statements(db).any(|it| sqlite3_stmt_readonly(it) == 0);
    if !is_read && (!is_writing() || attached::can_roll_back(db)) {
        sqlite3_interrupt(db);
    }
    is_read
}

/// A query with none of these words reads no database, and may run on beside a failed cursor.
unsafe fn may_name_table(query: *mut sqlite3_stmt) -> bool {
    sqlite3_sql(query).is_null() || has_any_word(query, &["from", "in", "pragma"])
}

/// `ROLLBACK` must go through. A write is left to its commit: each of its triggers is traced too,
/// and the next call of the progress handler may then come after its work stands.
unsafe fn may_stop(db: *mut sqlite3, statement: *mut sqlite3_stmt, is_blob: bool) -> bool {
    match sqlite3_stmt_readonly(statement) != 0 {
        true => is_blob || sqlite3_column_count(statement) > 0,
        false => is_blob && may_stop_write(db),
    }
}

/// SQLite then rolls back the transaction. A write outside one may be committing.
unsafe fn may_stop_write(db: *mut sqlite3) -> bool {
    sqlite3_get_autocommit(db) == 0 && attached::can_roll_back(db)
}

/// A full-text table runs queries inside a write, a `COMMIT` or a `SAVEPOINT`, which fail with them.
unsafe fn may_stop_outer(db: *mut sqlite3) -> bool {
    running_statements(db).all(|it| match sqlite3_stmt_readonly(it) != 0 {
        true => sqlite3_column_count(it) > 0 || sqlite3_sql(it).is_null(),
        false => may_stop_write(db),
    })
}

unsafe extern "C" fn progress(db: *mut c_void) -> c_int {
    match take_mark(db.cast()) {
        None => SQLITE_OK,
        Some(Mark { is_refused: true, .. }) => SQLITE_INTERRUPT,
        Some(Mark { db, .. }) => code(companions::confirm_all(db), SQLITE_INTERRUPT),
    }
}

/// Stops most queries though the program has set a progress handler of its own. Gives whether a lock
/// could not be confirmed.
unsafe fn stop_without_progress(db: *mut sqlite3, query: *mut sqlite3_stmt) -> bool {
    if code(companions::confirm_all(db), SQLITE_INTERRUPT) == SQLITE_OK {
        return false;
    }
    // An interrupt lasts until no statement runs, so beside a cursor it would stop `ROLLBACK`.
    // But a write that fails by expiry can keep the rows that it has written.
    if running_statements(db).any(|it| sqlite3_stmt_readonly(it) == 0) {
        if attached::can_roll_back(db) {
            sqlite3_interrupt(db);
        }
    } else if running_statements(db).all(|it| it == query) {
        sqlite3_interrupt(db);
    } else {
        expire_statements(db);
    }
    true
}

/// Those that are running fail with `SQLITE_ABORT` as they open a table, and the rest are prepared
/// anew. A change to any setting does this, so one that only concerns `EXPLAIN` goes there and back.
unsafe fn expire_statements(db: *mut sqlite3) {
    let mut setting = 0;
    sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, -1, &raw mut setting);
    for value in [1 - setting, setting] {
        sqlite3_db_config(db, SQLITE_DBCONFIG_TRIGGER_EQP, value, ptr::null_mut());
    }
}
