//! A shard's in-sync set: who may be in it, and what a new one changes.

use onecopy_wire::map::ShardEntry;
use onecopy_wire::{Member, Version};

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;

/// Whether these can be the shard's in-sync set, with the primary's disk at `position`.
pub(super) fn admits(
    entry: &ShardEntry,
    primary: Member,
    mirror: Option<Member>,
    position: Version,
) -> bool {
    let mirror_fits =
        mirror.is_none_or(|it| entry.peers_of(primary.server).any(|id| id == it.server));
    let is_behind = Guard::BehindDiskRefuses.holds() && position < entry.floor;
    entry.home.contains(&primary.server)
        && mirror_fits
        && (entry.primary == Some(primary) || !is_behind)
}

/// How far the shard may have got, if `primary` is to lead with its disk at `position`.
pub(super) fn may_have_reached(entry: &ShardEntry, primary: Member, position: Version) -> Version {
    let is_restart = entry.primary.is_some() && entry.in_sync().all(|it| it != primary);
    if !is_restart || !Guard::RestartSkipsMore.holds() {
        return position;
    }
    versions::past_restart(position)
}

/// `position` is how far the shard is known to have got, beyond what the entry says.
pub(super) fn set_members(
    entry: &mut ShardEntry,
    primary: Member,
    mirror: Option<Member>,
    position: Version,
    unix_seconds: u64,
) {
    let old = *entry;
    if entry.primary != Some(primary) {
        entry.term.0 += 1;
        entry.start = versions::next_start(entry, position);
    }
    if let Some(arrived) = entry.newcomer.take_if(|id| mirror.is_some_and(|it| it.server == *id)) {
        entry.former.push_front(std::mem::replace(&mut entry.home[1], arrived));
    }
    entry.primary = Some(primary);
    entry.mirror = mirror;
    entry.unprotected_since = match mirror {
        Some(_) => None,
        None => entry.unprotected_since.or(Some(unix_seconds)),
    };
    assert_stays_valid(&old, entry);
}

pub(super) fn raise_floor(entry: &mut ShardEntry, floor: Version) {
    entry.floor = entry.floor.max(floor);
    // Only now can the heir's disk from before the merge no longer pass.
    entry.awaits_merge &= floor < entry.start;
}

/// Checks a change of an entry's servers. One that was stored wrong must not stop every coordinator.
pub(super) fn assert_stays_valid(old: &ShardEntry, new: &ShardEntry) {
    assert!(is_valid(new) || !is_valid(old), "members are distinct home servers: {new:?}");
}

fn is_valid(entry: &ShardEntry) -> bool {
    let [first, second] = entry.home;
    first != second
        && entry.newcomer.is_none_or(|id| !entry.home.contains(&id))
        && entry.in_sync().all(|member| entry.home.contains(&member.server))
        && entry
            .mirror
            .is_none_or(|it| entry.primary.is_some_and(|other| other.server != it.server))
}
