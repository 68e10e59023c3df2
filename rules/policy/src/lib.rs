//! Which blocks stay cached: one replacement policy for the nodes' frames and storage RAM.
//!
//! A server sees every block of its shards come and go, so its [`RamPolicy`] keeps their history,
//! learns from it how soon each kind of block is read again, and keeps those that promise the most
//! hits for their time in RAM. It leans towards plain LRU unless that is seen to do worse. A grant
//! tells the node's [`FramePolicy`] what the history says, and the notice brings back the hits.
//!
//! Both work on numbered slots and hold no bytes, so `onecopy plan` runs them as they are. Neither
//! allocates once made, or reads a clock. No promise depends on what they decide.

mod curves;
mod duel;
mod forecast;
mod frames;
mod history;
mod kind;
pub mod prefetch;
mod ram;
mod rotation;
mod shadow;

pub use duel::Lookup;
pub use frames::{Cache, FramePolicy, FrameQueue, Look};
pub use ram::{RamPolicy, Rank};
pub use rotation::Rotation;
