//! A read transaction that SQLite keeps after a rollback, though the program has none open.
//!
//! It rolls the database back before its virtual tables, and keeps the lock for a blob handle that
//! one of those is about to close. The program's next statement would begin in that transaction,
//! and could read the first page with no call here, however long ago the lock was lost.

use libsqlite3_sys::*;

use super::shared::SharedDatabase;
use super::{expire_statements, running_statements, text_of};

/// Call it as a rollback ends.
pub unsafe fn note_rollback(database: &SharedDatabase) {
    let db = database.connection();
    let (handles, statements): (Vec<_>, Vec<_>) =
        running_statements(db).partition(|&it| text_of(it).is_empty());
    if handles.is_empty() {
        return;
    }
    // A lock is also given up if a write cannot begin, and then the tables' transaction goes on.
    if sqlite3_txn_state(db, c"main".as_ptr()) != SQLITE_TXN_WRITE {
        return;
    }
    if matches!(statements[..], [sole] if sqlite3_stmt_readonly(sole) == 0) {
        return roll_back_virtual_tables(db);
    }
    // The transaction has seen nothing yet, so it must not get a snapshot if the lock is lost.
    drop(database.if_open(|it| it.lock.strand()));
    // Private pages and prepared pragmas would answer with no call here. Expiry would end a cursor.
    sqlite3_db_release_memory(db);
    if statements.len() <= 1 {
        expire_statements(db);
    }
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
