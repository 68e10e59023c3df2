//! A database node's buffer pool: each lane changes its part, and any thread hits it without a lock.
//!
//! A [`Register`] stands in its place for an engine that has buffers of its own.
//!
//! It keeps these true:
//! - A [`Page`]'s bytes never change, and stay valid for as long as it is held.
//! - Once the owner has removed a frame or ended its lease, no hit that starts later returns it.
//! - No pin holds up the owner. A pinned frame is evicted like any other, and its page lives on.
//! - It reads no clock and does no I/O, so the same calls always give the same results.
//!
//! All `unsafe` code is in the `arena` module.

mod arena;
mod budget;
mod grant_slots;
mod index;
mod leases;
mod pool;
mod register;
mod search;
mod striped;
mod sync;
#[cfg(test)]
mod tests;

pub use arena::Page;
pub use budget::Budget;
pub use grant_slots::Checker;
pub use pool::{Pool, Reader};
pub use register::Register;
pub use striped::{Padded, Striped};
