//! What a library needs in order to live in someone else's process, which may fork at any moment,
//! has its own plans for signals, and must not be aborted.
//!
//! Every crate that a database links takes its locks and threads from here.

pub mod fork;
pub mod sync;
pub mod thread;
