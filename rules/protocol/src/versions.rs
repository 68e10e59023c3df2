//! Where each term's versions start, so that they rise, are never reused and do not run out.
//!
//! A term may order any number of writes. The next one starts a step past all that is known of
//! it, and the step covers what is not. Each step is a share of the versions that are left, so
//! even a shard that has few left can fail over without end.

use onecopy_wire::gaps::Gaps;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Term, Version};

use crate::guard::Guard;

/// No write gets a later version. The rest is for terms to start in, so that reads go on.
pub const LAST: Version = Version(u64::MAX - (1 << 36));
/// More than a primary can have ordered that is not on every disk of its in-sync set.
pub const LEAST_STEP: u64 = 1 << 10;

/// Where the term after `entry`'s starts, if its primary's disk is at `position`. In a new shard
/// the step is 2³⁸, which also covers a disk that was set back unseen.
pub fn next_start(entry: &ShardEntry, position: Version) -> Version {
    match Guard::TermStartsPastEarlier.holds() {
        true => step(entry.start.max(entry.floor).max(position), 26),
        false => step(position, 26),
    }
}

/// How far to take a shard that has `reached` this, if no member has kept running. Its disks may be
/// old copies, and they tell such a term's gap from a failover's by its width.
pub fn past_restart(reached: Version) -> Version {
    reached.max(LAST.min(Version(reached.0 + Gaps::least_of_restart(reached))))
}

/// Past anything that a lost disk can have held, if the map knows that it had `reached` this.
/// The step must cover every write since the last report of the floor, and is 2⁵⁴ in a new shard.
pub fn past_loss(reached: Version) -> Version {
    step(reached, 10)
}

/// No term after this one has taken a write before `entry`'s accepted loss. The map skips a term to
/// say so, since one that `declare-lost` begins may never serve.
pub fn last_served(entry: &ShardEntry) -> Term {
    Term(entry.term.0.saturating_sub(2))
}

/// What a merge gives a block whose last write may have been dropped. No write ever had this version,
/// so no disk can supply it, and the block is lost until an operator chooses.
pub fn undecided(entry: &ShardEntry) -> Version {
    Version(entry.loss_accepted_below.0.saturating_sub(1))
}

/// Where the primary of `entry` starts with its disk at `position`. A mirror takes writes until it
/// learns that it has won, which may be any time after it proposed.
pub fn first_of(entry: &ShardEntry, position: Version) -> Version {
    match Guard::TermStartsPastDisk.holds() {
        true => entry.start.max(step(position, 63)),
        false => entry.start,
    }
}

/// Adds one part in 2 to the `power` of what is left. The store keeps the highest value for itself.
fn step(from: Version, power: u32) -> Version {
    let share = LAST.0.saturating_sub(from.0) >> power;
    Version(from.0.saturating_add(share.max(LEAST_STEP)).min(u64::MAX - 1))
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{ServerId, ShardId};

    use super::*;

    const MINUTES_IN_A_CENTURY: u64 = 100 * 365 * 24 * 60;

    /// The versions that are left after a century of a failover a minute and a lost disk a year.
    fn left_after_a_century(start: Version, writes_a_second: u64) -> u64 {
        let mut entry = ShardEntry { start, ..ShardEntry::unformed(ShardId(0), [ServerId(0); 2]) };
        for minute in 0..MINUTES_IN_A_CENTURY {
            let position = Version(entry.start.0 + 60 * writes_a_second);
            entry.start = match minute % (MINUTES_IN_A_CENTURY / 100) {
                0 => past_loss(position),
                _ => next_start(&entry, position),
            };
            assert!(entry.start.0 >= position.0 + LEAST_STEP);
        }
        LAST.0.saturating_sub(entry.start.0)
    }

    #[test]
    fn a_new_shard_outlasts_a_century_at_ten_million_writes_a_second() {
        assert!(left_after_a_century(Version::ZERO, 10_000_000) > u64::MAX / 3);
    }

    #[test]
    fn a_shard_in_the_last_term_of_format_1_outlasts_a_century() {
        assert!(left_after_a_century(Version(1_048_575 << 44), 3000) > 0);
    }

    #[test]
    fn terms_still_start_once_the_writes_have_used_every_version() {
        let entry = ShardEntry::unformed(ShardId(0), [ServerId(0); 2]);
        assert_eq!(next_start(&entry, LAST), Version(LAST.0 + LEAST_STEP));
        assert_eq!(next_start(&entry, Version(u64::MAX)), Version(u64::MAX - 1));
    }
}
