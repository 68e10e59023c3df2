//! A read transaction that SQLite keeps after a rollback, though the program has none open.
//!
//! It rolls the database back before its virtual tables, and keeps the lock for a blob handle that
//! one of those is about to close. The program's next statement ends that transaction. It has seen
//! nothing yet, so it must not get a snapshot if the lock is lost meanwhile.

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
    drop(database.if_open(|it| it.lock.strand()));
    // Private pages and prepared pragmas would answer with no call here. Expiry would end a cursor.
    sqlite3_db_release_memory(db);
    if statements.len() <= 1 {
        expire_statements(db);
    }
}
