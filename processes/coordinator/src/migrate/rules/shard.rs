//! One shard's entry: who holds it, and what a new in-sync set changed.

use onecopy_map_rules::stored::{Former, GivenUp, Member, ShardEntry};
use onecopy_wire::{ServerId, Version};

use super::NOBODY;

pub fn involves(entry: &ShardEntry, server: ServerId) -> bool {
    entry.home.contains(&server) || entry.newcomer == Some(server)
}

pub fn in_sync(entry: &ShardEntry) -> impl Iterator<Item = Member> + use<> {
    entry.primary.into_iter().chain(entry.mirror)
}

pub fn has_in_sync(entry: &ShardEntry, server: ServerId) -> bool {
    in_sync(entry).any(|member| member.server == server)
}

pub fn partner_of(entry: &ShardEntry, server: ServerId) -> ServerId {
    entry.home[usize::from(entry.home[0] == server)]
}

pub fn former_holders(entry: &ShardEntry) -> impl Iterator<Item = ServerId> + use<> {
    entry.former.servers.into_iter().flatten()
}

pub fn has_former(entry: &ShardEntry) -> bool {
    former_holders(entry).next().is_some()
}

pub fn is_former(entry: &ShardEntry, server: ServerId) -> bool {
    entry.former.servers.contains(&Some(server))
}

pub fn may_have_left_out(entry: &ShardEntry, server: ServerId) -> bool {
    entry.former.has_overflowed && !involves(entry, server) && !is_former(entry, server)
}

pub fn add_former(entry: &mut ShardEntry, server: ServerId) {
    remove_former(entry, server);
    let is_full = former_holders(entry).count() == entry.former.servers.len();
    let mut listed = [server].into_iter().chain(former_holders(entry).skip(is_full.into()));
    entry.former = Former {
        servers: std::array::from_fn(|_| listed.next()),
        has_overflowed: entry.former.has_overflowed || is_full,
        is_checked: false,
    };
}

pub fn remove_former(entry: &mut ShardEntry, server: ServerId) {
    let mut others = former_holders(entry).filter(|&it| it != server);
    entry.former.servers = std::array::from_fn(|_| others.next());
    entry.former.is_checked &= has_former(entry);
}

pub fn set_members(
    entry: &mut ShardEntry,
    primary: Member,
    mirror: Option<Member>,
    position: Version,
    now: u64,
) {
    if entry.primary != Some(primary) {
        entry.term.0 += 1;
        entry.start = step(entry.start.max(entry.floor).max(position), 26);
    }
    if let Some(arrived) = entry.newcomer.take_if(|id| mirror.is_some_and(|it| it.server == *id)) {
        if primary.server == entry.home[0] {
            let leaver = std::mem::replace(&mut entry.home[1], arrived);
            add_former(entry, leaver);
        } else {
            entry.newcomer = Some(std::mem::replace(&mut entry.home[0], arrived));
        }
    }
    entry.revision += 1;
    (entry.primary, entry.mirror) = (Some(primary), mirror);
    forget_given_up(entry);
    entry.unprotected_since = entry.unprotected_since.or(Some(now)).filter(|_| mirror.is_none());
}

pub fn forget_given_up(entry: &mut ShardEntry) {
    if entry.mirror.is_some() && entry.newcomer.is_none() && !has_former(entry) {
        entry.given_up = GivenUp::default();
    }
}

pub fn start_over(entry: &mut ShardEntry, server: ServerId, merges: bool, now: u64) {
    entry.primary = None;
    let lost = step(entry.start.max(entry.floor), 10);
    set_members(entry, Member { server, incarnation: NOBODY }, None, lost, now);
    (entry.floor, entry.loss_accepted_below) = (Version::ZERO, entry.start);
    entry.awaits_merge = merges;
}

fn step(from: Version, power: u32) -> Version {
    const LAST: u64 = u64::MAX - (1 << 36);
    let share = LAST.saturating_sub(from.0) >> power;
    Version(from.0.saturating_add(share.max(1 << 10)).min(u64::MAX - 1))
}
