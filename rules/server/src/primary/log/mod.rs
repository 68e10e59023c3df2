//! The stream of writes to the other disks, and what a write needs to commit.

pub(super) mod absence;
pub(super) mod commit;
pub(super) mod follower;
pub(super) mod pending;
pub(super) mod resync;
pub(super) mod term_record;
pub(super) mod witness;
