//! A storage server's checksummed, crash-safe block store.
//!
//! One file holds slots of 8 KiB. A block goes to a free slot, a journal says which, and an index
//! in memory is the journal replayed. `docs/disk-format.md` has the layout. It keeps these true:
//!
//! - Nothing that a restart may need is overwritten, so a torn commit leaves the one before it whole.
//! - Several commits may be at the device. Each counts as durable only with all before it.
//! - Only a commit that is not known to be durable can be taken for torn. Any other damage to a block
//!   makes it read as damaged.
//! - A block's version stays readable until the write that replaced it is known to have committed.
//! - Every head and journal page has two copies. A store that has lost both opens with what is left,
//!   and none of its shards is complete.
//! - After [`Store::open`], the caller's thread does not wait for the device's reads or writes, and no call does work
//!   in proportion to the data stored.
//! - After a failed write or flush, nothing more is written or reported durable.
//!
//! Each lane of a server has a [`Store`] with its own shards' index and its own reads. The lanes share
//! the file, the journal and the free space, and take a lock only to change those.
//!
//! [`Tiers`] puts one store in front of another, as a flash cache for a disk.

mod aside;
mod buffers;
mod catalog;
mod damage;
mod device;
mod error;
mod fault;
mod format;
mod index;
mod journal;
mod lanes;
mod migrate;
mod reads;
mod recovery;
mod replaced;
mod scrub;
mod shared;
mod slot_set;
mod space;
mod store;
mod sync;
#[cfg(test)]
mod tests;
mod tiers;
mod upgrade;
mod watch;
mod workers;

pub use damage::{
    Findings, Target, damage, damage_block, damage_blocks, damage_one_in, find_damage, offsets_of,
};
pub use error::StoreError;
pub use format::Label;
pub use reads::FinishedRead;
pub use recovery::CommitInDoubt;
pub use store::{Store, StoreOptions};
pub use tiers::{DISK_DIR, Health, TierOptions, Tiers};
pub use upgrade::Upgrade;
pub use watch::Watch;
