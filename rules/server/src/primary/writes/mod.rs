//! Which write is ordered next, and which must wait or be dropped.

pub(super) mod arrivals;
pub(super) mod challenges;
pub(super) mod ordering;
pub(super) mod predecessors;
pub(super) mod retries;
mod room;
pub(super) mod settles;
pub(super) mod turns;
