//! Looks into a running cluster: its health ([`status()`]), one block's cached copy ([`locate()`]),
//! and every cached copy ([`audit()`]).
//!
//! Copies are found in the frames and slots themselves, and the directory is only checked against
//! them. Only [`Snapshots`] changes the map or holds a write up, no call waits without a limit, and a process
//! that does not answer is named instead of being taken for empty.

mod allowance;
mod audit;
mod background;
mod census;
mod contents;
mod damage;
mod deletion;
mod dialling;
mod expiry;
mod fileless;
mod findings;
mod kept;
mod last_copies;
mod last_heard;
mod lister;
mod locate;
mod lost_blocks;
mod parallel;
mod partner_disks;
mod placement;
mod plan;
mod revocation;
mod rewrites;
mod scanner;
mod server_report;
mod sickness;
mod snapshots;
mod space;
mod status;
mod suspect;
mod trial;
mod upgrade;
mod walk;
mod warnings;
mod watch;
mod words;

pub use self::audit::{Audit, audit};
pub use self::background::Background;
pub use self::damage::{Damage, damaged_copies};
pub use self::deletion::{Uninformed, await_deletion, await_leases};
pub use self::expiry::expires_soon;
pub use self::kept::{
    Aside, Keepers, Kept, KeptCopy, KeptKind, SETS_ASIDE, SetAside, volumes_aside,
};
pub use self::last_copies::last_copies;
pub use self::last_heard::{refusal_by, who_hears};
pub use self::lister::{ListError, Lister, Listing, Outdated};
pub use self::locate::{CachedCopy, Holder, Location, Tier, locate, locate_among};
pub use self::lost_blocks::{LostBlocks, heirs_of, lost_blocks};
pub use self::partner_disks::{PartnerDisks, partner_disks};
pub use self::placement::Placement;
pub use self::revocation::{spread_revocation, still_under, with_servers_revocations};
pub use self::rewrites::{Lag, lags};
pub use self::scanner::Unreachable;
pub use self::server_report::{LaneReport, ServerReport, ServerState};
pub use self::snapshots::{Deletion, Flattening, SnapshotError, Snapshots, Temporary};
pub use self::space::{VolumeUses, free_blocks, volume_uses};
pub use self::status::{Resync, Shards, Status, Verdict, status};
pub use self::suspect::clear_suspect;
pub use self::upgrade::{Release, Upgrade};
pub use self::warnings::Warning;
pub use self::watch::Watch;
pub use self::words::{count, name_some};
