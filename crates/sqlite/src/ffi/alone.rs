//! A connection that uses a volume uses no other database that anybody else can change.
//!
//! SQLite tells a VFS nothing of another's files. So it could neither commit two of them as one, nor
//! keep a transaction that has lost its lock from going on in the other.

use std::ffi::{CStr, c_int};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use libsqlite3_sys::*;

use super::{has_word, running_statements, schemas};
use crate::error::{Error, Result};

/// All databases in memory have an empty path at one address. A temporary file's is its own.
static NAME_OF_MEMORY: AtomicUsize = AtomicUsize::new(0);

pub unsafe fn learn_name_of_memory(db: *mut sqlite3) {
    if !db.is_null() {
        NAME_OF_MEMORY.store(sqlite3_db_filename(db, c"main".as_ptr()).addr(), Relaxed);
    }
}

/// Nothing can be attached while this lasts.
pub struct Alone {
    db: *mut sqlite3,
    usual_limit: c_int,
}

impl Alone {
    /// Call it before a volume is locked. One that is itself attached is refused too.
    pub unsafe fn require(db: *mut sqlite3) -> Result<Self> {
        if !schemas::attached(db)?.iter().all(|name| is_private(db, name)) {
            return Err(Error::Attached);
        }
        Ok(Self { db, usual_limit: sqlite3_limit(db, SQLITE_LIMIT_ATTACHED, 0) })
    }
}

impl Drop for Alone {
    fn drop(&mut self) {
        // SAFETY: a connection closes its files before it is freed.
        unsafe {
            if sqlite3_limit(self.db, SQLITE_LIMIT_ATTACHED, -1) == 0 {
                sqlite3_limit(self.db, SQLITE_LIMIT_ATTACHED, self.usual_limit);
            }
        }
    }
}

/// A file that is declared never to change, or the one that `VACUUM` fills.
unsafe fn is_private(db: *mut sqlite3, name: &CStr) -> bool {
    let path = sqlite3_db_filename(db, name.as_ptr());
    let is_file = path.as_ref().is_some_and(|&first| first != 0);
    // One that is stopped early leaves its file attached. Later releases of SQLite number that.
    let is_left_over = |suffix: &[u8]| {
        (suffix == b"db" || suffix.len() == 16)
            && !is_file
            && path.addr() != NAME_OF_MEMORY.load(Relaxed)
    };
    is_file && sqlite3_uri_boolean(path, c"immutable".as_ptr(), 0) != 0
        || name.to_bytes().strip_prefix(b"vacuum_").is_some_and(|suffix| {
            is_left_over(suffix) || running_statements(db).any(|it| has_word(it, "vacuum"))
        })
}
