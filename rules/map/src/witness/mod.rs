//! The witness of every write: a majority of the coordinators, with no leader.
//!
//! A shard's position only rises, so it needs no order. Each coordinator keeps the highest that it
//! has been told, and any majority has one that knows of every acknowledged write.
//!
//! A server's notes leave through its [`Outbox`]. Each coordinator's [`View`] gives the lease, and its
//! [`Witness`] keeps the position. The server's [`Tally`] counts their answers.
//!
//! In a large cluster, or around a cut, the notes pass another server's [`Bundler`]. [`Groups`] says whose.

mod backlog;
mod bundler;
mod doubts;
mod groups;
mod keeper;
mod outbox;
mod pace;
mod positions;
mod queue;
mod tally;
#[cfg(all(test, debug_assertions))]
mod tests;
mod view;
mod ways;
mod window;

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;

pub use self::bundler::{Bundler, LEASE_LINGER};
pub use self::groups::{FIRST_WITH_GATHERERS, Groups};
pub use self::keeper::{Flush, Taken, Witness};
pub use self::outbox::{Batch, Outbox, Target};
pub use self::pace::NoteKind;
pub use self::positions::Positions;
pub use self::tally::{Tally, Witnessed};
pub use self::view::{Arrival, Unapplied, View};
pub use self::ways::Way;

/// The floor of a shard of which coordinators have `highest`. An accepted loss voids what came before.
pub fn floor_of(entry: &ShardEntry, highest: Version) -> Version {
    let is_given_up = highest < entry.loss_accepted_below && Guard::LossVoidsPositions.holds();
    if is_given_up { entry.floor } else { entry.floor.max(highest) }
}
