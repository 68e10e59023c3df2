//! A storage server's checksummed, crash-safe block store.
//!
//! One file holds slots of 8 KiB. A block goes to a free slot, a journal says which, and an index
//! in memory is the journal replayed. `docs/disk-format.md` has the layout. It keeps these true:
//!
//! - Nothing that either of the last two commits refers to is overwritten, so a torn commit leaves
//!   the one before it whole.
//! - Only the very last commit can be taken for torn. Any other damage is reported: a block reads
//!   as damaged, and a store with a damaged journal does not open.
//! - After [`Store::open`], the caller's thread never waits for a device, and no call does work
//!   in proportion to the data stored.
//! - After a failed write or flush, nothing more is written or reported durable.
//!
//! [`Tiers`] puts one store in front of another, as a flash cache for a disk.

mod catalog;
mod damage;
mod device;
mod error;
mod fault;
mod format;
mod index;
mod journal;
mod reads;
mod recovery;
mod replay;
mod slot_set;
mod space;
mod store;
#[cfg(test)]
mod tests;
mod tiers;
mod workers;

pub use damage::{damage_block, damage_one_in};
pub use error::StoreError;
pub use reads::FinishedRead;
pub use store::{Store, StoreOptions};
pub use tiers::{DISK_DIR, TierOptions, Tiers};
