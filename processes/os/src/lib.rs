//! What onecopy asks of the operating system, besides sockets and the block device.
//!
//! Every crate that a database links takes its locks and threads from here. Its process may fork at
//! any moment, has its own plans for signals, and must not be aborted.

mod bell;
pub mod clock;
pub mod code;
pub mod durable;
pub mod file_system;
pub mod flush;
pub mod fork;
pub mod heap;
mod lease_clock;
mod overlap;
mod peer;
pub mod random;
pub mod reserve;
mod segment;
pub mod slots;
pub mod spin;
pub mod sync;
pub mod thread;
pub mod work;

pub use bell::Bell;
pub use lease_clock::{Jump, LeaseClock};
pub use peer::{peer_pid, process_start};
pub use segment::Segment;
