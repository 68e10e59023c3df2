//! A read transaction that SQLite keeps after a rollback, though the program has none open.
//!
//! It rolls the database back before its virtual tables, and keeps the lock for a blob handle that
//! one of those is about to close. The program's next statement would begin in that transaction,
//! and could read the first page with no call here, however long ago the lock was lost.

use std::ffi::c_int;

use libsqlite3_sys::*;

use super::fatal::runs_a_writer;
use super::shared::SharedDatabase;
use super::{code, expire_statements, has_word, running_statements, schemas, sole_writer, text_of};
use crate::error::Error;

/// A file control of the extension's own. It succeeds once [`note_rollback`] has failed an unlock.
pub const IS_REFUSING: c_int = c_int::from_be_bytes(*b"1cpy");
/// Another, which calls [`end`].
pub const END: c_int = IS_REFUSING + 1;

/// The texts of the open cursors that are known to read no table, and so to end no transaction.
/// Call it as the lock is taken.
pub unsafe fn tableless_cursors(db: *mut sqlite3) -> Vec<Box<[u8]>> {
    let earlier = running_statements(db).filter(|&it| sqlite3_data_count(it) > 0);
    earlier.filter(|_| has_only_main(db)).map(|it| text_of(it).into()).collect()
}

unsafe fn has_only_main(db: *mut sqlite3) -> bool {
    sqlite3_db_readonly(db, c"temp".as_ptr()) < 0
        && schemas::attached(db).is_ok_and(|it| it.is_empty())
}

/// Call it as a write begins. With no cursor, no virtual table has a blob handle yet, so those that
/// are open are the program's. The mark is a count of no runs, which a later handle at the same
/// address would not have.
pub unsafe fn mark_programs_handles(db: *mut sqlite3) {
    let is_handle = |it: &*mut sqlite3_stmt| text_of(*it).is_empty();
    let mut others = running_statements(db).filter(|it| !is_handle(it));
    let is_sole =
        others.next().is_none_or(|it| sqlite3_stmt_readonly(it) == 0) && others.next().is_none();
    for handle in running_statements(db).filter(|it| is_sole && is_handle(it) && has_only_main(db))
    {
        sqlite3_stmt_status(handle, SQLITE_STMTSTATUS_RUN, 1);
    }
}

unsafe fn is_programs_handle(statement: *mut sqlite3_stmt) -> bool {
    text_of(statement).is_empty() && sqlite3_stmt_status(statement, SQLITE_STMTSTATUS_RUN, 0) == 0
}

/// Call it as a rollback ends. Says whether to fail its unlock: SQLite tells nobody, but then refuses
/// every page until the read transaction has ended, which is at once unless it is left over.
pub unsafe fn note_rollback(database: &SharedDatabase, tableless: &[Box<[u8]>]) -> bool {
    let db = database.connection();
    let matters =
        |&it: &_| !is_programs_handle(it) && !tableless.iter().any(|text| **text == *text_of(it));
    let (handles, statements): (Vec<_>, Vec<_>) =
        running_statements(db).filter(matters).partition(|&it| text_of(it).is_empty());
    if handles.is_empty() {
        return false;
    }
    // A lock is also given up if a write cannot begin, and then the tables' transaction goes on.
    if sqlite3_txn_state(db, c"main".as_ptr()) != SQLITE_TXN_WRITE {
        return false;
    }
    if matches!(statements[..], [sole] if sqlite3_stmt_readonly(sole) == 0) {
        roll_back_virtual_tables(db);
        return false;
    }
    // The transaction has seen nothing yet, so it must not get a snapshot if the lock is lost.
    drop(database.if_open(|it| it.lock.strand()));
    // A cursor's transaction is the program's own, and `ROLLBACK` ends it after the tables.
    let ends_it = |&it| match sqlite3_column_count(it) {
        0 => sqlite3_stmt_readonly(it) != 0 && has_word(it, "rollback"),
        _ => sqlite3_data_count(it) > 0,
    };
    // A write that has given a row may be failing in its reset, which no call of the profiler follows.
    let is_reset = |&it: &_| sqlite3_stmt_readonly(it) == 0 && sqlite3_data_count(it) > 0;
    let has_owner =
        statements.iter().any(ends_it) || running_statements(db).any(|it| is_programs_handle(it));
    let may_be_left_over = statements.iter().any(is_reset) || !has_owner;
    // Private pages and prepared pragmas would answer with no call here. Expiry would end a cursor.
    sqlite3_db_release_memory(db);
    if may_be_left_over || statements.len() <= 1 {
        expire_statements(db);
    }
    may_be_left_over
}

/// The statement that a transaction is, if it may write a temporary table. A rollback of that makes no
/// call to the VFS, so the transaction may be left over unseen.
pub struct TemporaryWriter(Box<[u8]>);

impl TemporaryWriter {
    /// Call it once a transaction has begun. One with a lock needs no watching, as it gets no snapshot.
    pub unsafe fn watch(database: &SharedDatabase) -> Option<Self> {
        let db = database.connection();
        let may_be =
            sqlite3_db_readonly(db, c"temp".as_ptr()) == 0 && sqlite3_get_autocommit(db) != 0;
        let text = may_be.then(|| sole_writer(db)).flatten()?;
        let has_snapshot = database.if_open(|it| it.lock.has_snapshot()).ok()??;
        if !has_snapshot {
            drop(database.if_open(|it| it.lock.strand()));
        }
        has_snapshot.then(|| Self(text.into()))
    }

    /// Call it before each read. The watch ends once the statement gives a row, as it has then written all.
    pub unsafe fn check(self, database: &SharedDatabase) -> Option<Self> {
        let writer = running_statements(database.connection()).find(|&it| text_of(it) == &*self.0);
        if writer.is_none() {
            drop(database.if_open(|it| it.lock.strand()));
        }
        (sqlite3_data_count(writer?) == 0).then_some(self)
    }
}

/// Call it as a transaction ends whose unlock was failed. A write reports such a refusal before it has
/// done anything, but a query may be one of SQLite's own.
pub unsafe fn note_end(database: &SharedDatabase) {
    let db = database.connection();
    if running_statements(db).next().is_some() && !runs_a_writer(db) {
        end(database);
    }
}

pub unsafe fn end(database: &SharedDatabase) {
    code(Err(database.end(Error::Stranded)), SQLITE_IOERR_UNLOCK);
}

/// Has them close their handles now, so that SQLite unlocks. Call it only as the sole statement, which
/// writes, ends: then no table is in use, and a handle's end commits nothing.
unsafe fn roll_back_virtual_tables(db: *mut sqlite3) {
    // No other call does it. This one rolls them back and disconnects them, and then finds the statement.
    let refusal = sqlite3_close(db);
    debug_assert_ne!(refusal, SQLITE_OK);
    // A prepared statement would go on with a disconnected table.
    expire_statements(db);
}
