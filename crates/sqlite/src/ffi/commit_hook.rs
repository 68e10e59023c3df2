//! Stops a transaction that has lost its lock from committing to a database that [`super::local`]
//! cannot stop, such as one in memory.
//!
//! The hook is set before the program sees the connection, so it displaces none, and the program's
//! own replaces it. SQLite then hands over its argument, which must be null, as some bindings take
//! it for theirs. So each connection gets a function of its own.

use std::ffi::{c_int, c_void};
use std::ptr;

use libsqlite3_sys::*;

use super::{attached, code, companions};
use onecopy_os::slots::{Slot, Slots};

type Hook = unsafe extern "C" fn(*mut c_void) -> c_int;

static CONNECTIONS: Slots<()> = Slots::new();

/// An array of `$item`, with `$digit` from 0 to 7.
macro_rules! by_digit {
    ($digit:ident => $item:expr) => { by_digit!($digit => $item; 0 1 2 3 4 5 6 7) };
    ($digit:ident => $item:expr; $($value:literal)*) => {
        [$({ const $digit: usize = $value; $item }),*]
    };
}

static HOOKS: [[[Hook; 8]; 8]; 8] =
    by_digit!(A => by_digit!(B => by_digit!(C => hook::<{ 64 * A + 8 * B + C }>)));

pub unsafe fn set(db: *mut sqlite3) {
    let (number, slot) = CONNECTIONS.take(db.expose_provenance());
    // The connection can outlive its volume. A collation with no function only tells of its end.
    let (name, argument) = (c"onecopy".as_ptr(), ptr::from_ref(slot).cast_mut().cast());
    match sqlite3_create_collation_v2(db, name, SQLITE_UTF8, argument, None, Some(free)) {
        SQLITE_OK => {
            let hook = HOOKS.as_flattened().as_flattened().get(number).copied();
            sqlite3_commit_hook(db, hook, ptr::null_mut());
        }
        _ => slot.free(),
    }
}

unsafe extern "C" fn free(slot: *mut c_void) {
    (*slot.cast::<Slot<()>>()).free();
}

unsafe extern "C" fn hook<const NUMBER: usize>(_: *mut c_void) -> c_int {
    before_commit(NUMBER)
}

/// SQLite reports this refusal as a failed constraint. So a file that will refuse is left to do so.
#[inline(never)]
unsafe fn before_commit(number: usize) -> c_int {
    let slot = CONNECTIONS.numbered(number).expect("`set` has taken it");
    let db = ptr::with_exposed_provenance_mut(slot.key());
    if companions::has_changed_volume(db) {
        return SQLITE_OK;
    }
    // Each page was confirmed as it was read, and no other connection sees a temporary table.
    let confirmed = match attached::writes_only_temp(db) {
        true => companions::confirm_written_locks(db),
        false => companions::confirm_all(db),
    };
    match confirmed {
        Err(error) if attached::only_hook_can_refuse(db) => code(Err(error), SQLITE_IOERR_LOCK),
        _ => SQLITE_OK,
    }
}
