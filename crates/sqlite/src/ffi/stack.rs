//! Looks at this thread's callers, through the unwinder that Rust's own panics use.

use std::ffi::{c_int, c_void};

/// Enough to get through the extension and SQLite's parser. A host's frames may have no tables.
const DEPTH: usize = 32;
const GO_ON: c_int = 0;
const STOP: c_int = 4;

unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        argument: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetRegionStart(frame: *mut c_void) -> usize;
}

/// False too if the function was inlined, or was built without unwind tables.
pub unsafe fn has_call_of(function: *const c_void) -> bool {
    unsafe extern "C" fn visit(frame: *mut c_void, starts: *mut c_void) -> c_int {
        let starts = &mut *starts.cast::<Vec<usize>>();
        starts.push(_Unwind_GetRegionStart(frame));
        if starts.len() < DEPTH { GO_ON } else { STOP }
    }
    let mut starts = Vec::<usize>::with_capacity(DEPTH);
    _Unwind_Backtrace(visit, (&raw mut starts).cast());
    !function.is_null() && starts.contains(&function.addr())
}
