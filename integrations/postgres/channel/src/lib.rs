//! The shared memory through which PostgreSQL's processes reach their agent.
//!
//! A process writes a [`Letter`] into a free [`Slot`] and posts it. The crate keeps these true:
//! - The agent receives letters in the order that they were posted, whoever posted them. So a read
//!   sees every earlier write, and a buffer's eviction comes before that buffer's next use.
//! - One process at a time owns a slot. None need be recovered from a process that dies, because
//!   PostgreSQL then restarts them all with a new channel.
//! - Either side spins for a bounded time before it sleeps, and only while cores are spare.

mod branch;
mod census;
mod changes;
mod confirmed;
mod counters;
mod last_words;
pub mod layout;
mod letter;
mod memory;
mod sleepers;
mod wal;

pub use branch::{Branch, OwedBranch};
pub use changes::Changes;
pub use confirmed::Confirmed;
pub use counters::{Counter, Counters};
pub use last_words::LastWords;
pub use letter::{Change, Fork, Letter, PageId, Reply, Request, Retention, Scope};
pub use memory::{Channel, Inbox, Posted, SLOTS, Slot};
pub use wal::{Seal, Wal, Watermark};

/// The agent exits with this if its start failed for a cause that does not pass by itself.
pub const REFUSED: i32 = 3;

/// Both ends must be of this release, as the channel's layout and its letters change with each.
pub const RELEASE: &str = env!("CARGO_PKG_VERSION");
