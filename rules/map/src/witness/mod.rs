//! The witness of every write: a majority of the coordinators, with no leader.
//!
//! A shard's position only rises, so it needs no order. Each coordinator keeps the highest that it
//! has been told, and any majority has one that knows of every acknowledged write.

mod outbox;
mod pace;
mod positions;
mod tally;
#[cfg(all(test, debug_assertions))]
mod tests;

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;

pub use self::outbox::{Batch, Outbox};
pub use self::pace::NoteKind;
pub use self::positions::Positions;
pub use self::tally::{Tally, Witnessed};

/// The floor of a shard of which coordinators have `highest`. An accepted loss voids what came before.
pub fn floor_of(entry: &ShardEntry, highest: Version) -> Version {
    let is_given_up = highest < entry.loss_accepted_below && Guard::LossVoidsPositions.holds();
    if is_given_up { entry.floor } else { entry.floor.max(highest) }
}
