//! Keeps `sqlite3_serialize` from giving zeros for the pages that it fails to read.
//!
//! It steps one pragma, and then reads each page under that statement's lock. Only the step can fail
//! the call. So the whole file is read during the step, and the later reads are answered from that.

use std::ffi::{CStr, CString};

use libsqlite3_sys::*;
use onecopy_client::BLOCK_SIZE;

use super::{attached, running_statements, statements};
use crate::control::File;
use crate::database::Database;
use crate::error::{Error, Result};

/// SQLite allocates nothing this large, so the call fails before it reads.
const TOO_LARGE: u64 = 1 << 31;

/// The database that `statement` serializes, if its text is the very one that SQLite uses for that.
pub unsafe fn schema_of(statement: *mut sqlite3_stmt) -> Option<CString> {
    let text = CStr::from_ptr(sqlite3_sql(statement).as_ref()?).to_bytes();
    let name = text.strip_prefix(b"PRAGMA \"")?.strip_suffix(b"\".page_count")?;
    CString::new(str::from_utf8(name).ok()?.replace("\"\"", "\"")).ok()
}

pub unsafe fn is_running(db: *mut sqlite3, file: *mut sqlite3_file) -> bool {
    running_statements(db).any(|it| serializes(it, file))
}

/// The statement does not run while SQLite reads a changed schema for it, and then restarts untraced.
pub unsafe fn is_prepared(db: *mut sqlite3, file: *mut sqlite3_file) -> bool {
    statements(db).any(|it| serializes(it, file))
}

unsafe fn serializes(statement: *mut sqlite3_stmt, file: *mut sqlite3_file) -> bool {
    let db = sqlite3_db_handle(statement);
    schema_of(statement).is_some_and(|name| attached::file_of(db, &name) == file)
}

/// The bytes of a database's file, all read under one lock.
pub struct Image(Vec<u8>);

impl Image {
    pub fn take(database: &mut Database) -> Result<Option<Self>> {
        let length = database.length(File::Database);
        if length >= TOO_LARGE {
            return Ok(None);
        }
        let mut bytes = Vec::new();
        bytes.try_reserve_exact(length as usize).map_err(|_| Error::NoMemory)?;
        bytes.resize(length as usize, 0);
        for (index, block) in bytes.chunks_mut(BLOCK_SIZE).enumerate() {
            database.read(File::Database, (index * BLOCK_SIZE) as u64, block)?;
        }
        // The length may be that of a later transaction, if the lock was broken.
        database.lock.lock_entry().confirm()?;
        Ok(Some(Self(bytes)))
    }

    pub fn get(&self, offset: usize, size: usize) -> Option<&[u8]> {
        self.0.get(offset..offset + size)
    }

    /// To make room for the pages that it reads, SQLite can spill one that it has changed.
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        let end = offset + bytes.len();
        self.0.resize(self.0.len().max(end), 0);
        self.0[offset..end].copy_from_slice(bytes);
    }
}
