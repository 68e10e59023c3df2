//! The pointers that C passes, which are each null or valid for the length of the call.
//!
//! Rust cannot make one, so only the C caller's word stands behind the `unsafe` here.

use std::ffi::{CStr, c_char, c_void};

use onecopy_client::Block;

use crate::status::{Fault, Outcome};

pub fn required<T>(pointer: Option<T>, name: &str) -> Outcome<T> {
    pointer.ok_or_else(|| Fault::invalid(format!("`{name}` is null")))
}

/// UTF-8 that ends in a zero byte.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct OnecopyText(*const c_char);

impl OnecopyText {
    pub fn optional(&self, name: &str) -> Outcome<Option<&str>> {
        // SAFETY: it is not null, so it is a C string.
        let text = (!self.0.is_null()).then(|| unsafe { CStr::from_ptr(self.0) }.to_str());
        text.transpose().map_err(|_| Fault::invalid(format!("`{name}` is not UTF-8")))
    }

    pub fn get(&self, name: &str) -> Outcome<&str> {
        required(self.optional(name)?, name)
    }
}

/// `ONECOPY_BLOCK_SIZE` bytes to read.
#[repr(transparent)]
pub struct OnecopyBytes(*const c_void);

impl OnecopyBytes {
    pub fn get(&self) -> Outcome<&Block> {
        // SAFETY: it is null or points at a block.
        required(unsafe { self.0.cast::<Block>().as_ref() }, "bytes")
    }
}

/// `ONECOPY_BLOCK_SIZE` bytes to fill.
#[repr(transparent)]
pub struct OnecopyBuffer(*mut c_void);

impl OnecopyBuffer {
    pub fn get(&mut self) -> Outcome<&mut Block> {
        // SAFETY: it is null or points at a block that nothing else uses during the call.
        required(unsafe { self.0.cast::<Block>().as_mut() }, "buffer")
    }
}

/// Passed back to a callback, on another thread.
#[repr(transparent)]
#[derive(Clone, Copy)]
pub struct OnecopyContext(*mut c_void);

// SAFETY: it is never followed here, and the header says on which thread it comes back.
unsafe impl Send for OnecopyContext {}
