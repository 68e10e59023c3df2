//! Looks at this thread's callers, through the unwinder that Rust's own panics use.

use std::ffi::{CStr, c_int, c_void};
use std::mem;

/// Enough to get through the extension and SQLite's parser. A host's frames may have no tables.
const DEPTH: usize = 32;
const GO_ON: c_int = 0;
const STOP: c_int = 4;

unsafe extern "C" {
    fn _Unwind_Backtrace(
        visit: unsafe extern "C" fn(*mut c_void, *mut c_void) -> c_int,
        argument: *mut c_void,
    ) -> c_int;
    fn _Unwind_GetRegionStart(frame: *mut c_void) -> *const c_void;
}

/// Where each calling function starts. It misses those that were inlined, or have no unwind tables.
pub unsafe fn callers() -> Vec<*const c_void> {
    unsafe extern "C" fn visit(frame: *mut c_void, starts: *mut c_void) -> c_int {
        let starts = &mut *starts.cast::<Vec<*const c_void>>();
        starts.push(_Unwind_GetRegionStart(frame));
        if starts.len() < DEPTH { GO_ON } else { STOP }
    }
    let mut starts = Vec::<*const c_void>::with_capacity(DEPTH);
    _Unwind_Backtrace(visit, (&raw mut starts).cast());
    starts
}

pub unsafe fn is_exported_as(function: *const c_void, name: &CStr) -> bool {
    let mut found = mem::zeroed::<libc::Dl_info>();
    libc::dladdr(function, &mut found);
    found.dli_sname.as_ref().is_some_and(|it| CStr::from_ptr(it) == name)
}
