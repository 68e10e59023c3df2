//! SQLite shows a VFS each pragma as it is prepared, and lets it refuse.

use std::ffi::{CStr, CString, c_char, c_int};

use libsqlite3_sys::*;

use super::dump::{self, Dumper};
use super::shared::SharedDatabase;
use crate::error::{Error, Result};

/// Sets `dumper` from `writable_schema`, which the shell has on during `.dump` and `.clone`.
pub unsafe fn hear(
    database: &SharedDatabase,
    dumper: &mut Option<Dumper>,
    [error, name, value]: &mut [*mut c_char; 3],
) -> c_int {
    let text = |it: *mut c_char| {
        (!it.is_null()).then(|| CStr::from_ptr(it).to_bytes().to_ascii_lowercase())
    };
    let (name, value) = (text(*name).unwrap_or_default(), text(*value));
    let Err(refusal) = vet(database, dumper, &name, value.as_deref()) else {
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
    dumper: &mut Option<Dumper>,
    name: &[u8],
    value: Option<&[u8]>,
) -> Result<()> {
    // It fails in a forked child.
    database.if_open(|_| ())?;
    if let (b"writable_schema", Some(value)) = (name, value) {
        if value == b"on" {
            *dumper = Some(Dumper::of(database.connection()));
            dump::begin(database)?;
        } else if let Some(dumper) = dumper.take() {
            dump::end(database, dumper);
        }
    }
    let is_lost = || database.if_open(|it| it.lock.is_stranded_and_lost());
    match (name, value) {
        _ if database.is_stale() || is_lost()? == Some(true) => Err(Error::Stale),
        // Under the others another node could not recover, or private pages would live on.
        (b"journal_mode", Some(b"delete" | b"truncate" | b"persist")) => Ok(()),
        (b"journal_mode", Some(_)) => Err(Error::NoJournal),
        (b"locking_mode", Some(b"exclusive")) => Err(Error::LockingMode),
        // This may be `sqlite3_serialize`, and then it is the last call that can fail it.
        (b"page_count", _) => database.if_open(|it| it.lock.require_readable())?.unwrap_or(Ok(())),
        _ => Ok(()),
    }
}
