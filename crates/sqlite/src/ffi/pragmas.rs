//! SQLite shows a VFS each pragma as it is prepared, and lets it refuse.

use std::ffi::{CStr, CString, c_char, c_int};

use libsqlite3_sys::*;

use super::shared::SharedDatabase;
use super::{dump, serialize};
use crate::error::{Error, Result};

/// Sets `is_dumping` from `writable_schema`, which the shell has on during `.dump` and `.clone`.
pub unsafe fn hear(
    database: &SharedDatabase,
    is_dumping: &mut bool,
    [error, name, value]: &mut [*mut c_char; 3],
) -> c_int {
    let text = |it: *mut c_char| {
        (!it.is_null()).then(|| CStr::from_ptr(it).to_bytes().to_ascii_lowercase())
    };
    let (name, value) = (text(*name).unwrap_or_default(), text(*value));
    let Err(refusal) = vet(database, is_dumping, &name, value.as_deref()) else {
        return SQLITE_NOTFOUND;
    };
    let message = CString::new(format!("onecopy: {refusal}")).unwrap_or_default();
    *error = sqlite3_malloc(message.count_bytes() as c_int + 1).cast();
    if !error.is_null() {
        error.copy_from(message.as_ptr(), message.count_bytes() + 1);
    }
    SQLITE_ERROR
}

unsafe fn vet(
    database: &SharedDatabase,
    is_dumping: &mut bool,
    name: &[u8],
    value: Option<&[u8]>,
) -> Result<()> {
    // It fails in a forked child.
    let is_open = database.if_open(|_| ())?.is_some();
    if is_open {
        database.with(|it| it.lock.confirm_if_stranded())?;
    }
    match (name, value) {
        (b"writable_schema", Some(value)) => {
            *is_dumping = value == b"on";
            if *is_dumping { dump::begin(database) } else { Ok(()) }
        }
        // Under the others another node could not recover, or private pages would live on.
        (b"journal_mode", Some(b"delete" | b"truncate" | b"persist")) => Ok(()),
        (b"journal_mode", Some(_)) => Err(Error::NoJournal),
        (b"locking_mode", Some(b"exclusive")) => Err(Error::LockingMode),
        // This is the last call that can fail `sqlite3_serialize`, which is not always recognized.
        (b"page_count", _) if is_open && serialize::is_caller() => {
            database.with(|it| it.prepare_whole_view())
        }
        (b"page_count", _) if is_open => database.with(|it| it.prepare_view()),
        _ => Ok(()),
    }
}
