//! Storage RAM: which blocks a lane holds, and in which frames.
//!
//! It decides nothing about freshness. A primary tells it what to keep and what to drop.

pub(crate) mod index;
pub(crate) mod lookahead;
pub(crate) mod ram;
pub(crate) mod sweep;
