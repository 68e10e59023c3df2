//! Storage RAM: which blocks a lane holds, and in which frames.
//!
//! Its state is [`Ram`]: the frames, their index, the policy, and the blocks staged beside them. It
//! decides nothing about freshness. A primary may look a block up, and tell it what to keep and what
//! to drop. Every such change is reported to the observer of copies from here.
//!
//! [`Index`] and [`Sweep`] are plain containers, which a primary's directory uses too.

mod hot_block;
mod index;
mod lending;
mod lookahead;
mod ram;
mod ram_walk;
mod staging;
mod sweep;
mod warm_list;

pub(crate) use self::hot_block::{HotBlock, Hottest};
pub(crate) use self::index::Index;
pub(crate) use self::ram::{Ram, Resident};
pub use self::ram::{RamPool, ram_bytes};
pub(crate) use self::ram_walk::RamWalk;
pub(crate) use self::staging::Staged;
pub(crate) use self::sweep::Sweep;
pub use self::warm_list::WarmList;
