//! The C interface of the client library, in both its modes. `include/onecopy.h` is made from it.
//!
//! It only translates, and keeps these true:
//! - A null pointer, an unknown constant or text that is not UTF-8 gives an error.
//! - Nothing unwinds into the caller. Every function is `extern "C"`, so a panic, which is a bug
//!   that may have left a grant half given up, ends the process.
//! - No call that makes a system call can be cancelled in its midst.
//!
//! All `unsafe` blocks are in the `pointers` module.

mod answer;
mod engine;
mod options;
mod pointers;
mod pool;
mod queue;
mod status;
mod update;

/// The version of this interface. Any change to a layout or a signature raises it.
pub const ONECOPY_ABI_VERSION: u32 = 1;
/// The size of every block, in bytes.
pub const ONECOPY_BLOCK_SIZE: usize = 8192;
const _: () = assert!(ONECOPY_BLOCK_SIZE == onecopy_client::BLOCK_SIZE);

/// The library's `ONECOPY_ABI_VERSION`, which must equal the header's.
#[unsafe(no_mangle)]
pub extern "C" fn onecopy_abi_version() -> u32 {
    ONECOPY_ABI_VERSION
}
