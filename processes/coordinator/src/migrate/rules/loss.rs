//! What the orders about lost servers and disks did.

use onecopy_map_rules::stored::{Servers, ShardEntry, Standing};
use onecopy_wire::{ServerId, ShardId, Version};

use super::shard::{
    add_former, former_holders, has_in_sync, in_sync, may_have_left_out, partner_of, remove_former,
    set_members, start_over,
};
use crate::migrate::types::MapState;

impl MapState {
    pub(super) fn declare_lost(&mut self, server: ServerId, accept: bool, now: u64) -> Option<()> {
        for entry in held_by(&mut self.map.shards, server)? {
            match in_sync(entry).find(|member| member.server != server) {
                Some(survivor) => set_members(entry, survivor, None, Version::ZERO, now),
                None if accept => start_over(entry, partner_of(entry, server), false, now),
                None => {}
            }
        }
        Some(())
    }

    pub(super) fn accept_disk_loss(
        &mut self,
        server: ServerId,
        alone: &[ShardId],
        now: u64,
    ) -> Option<()> {
        for entry in held_only_by(&mut self.map.shards, server)? {
            start_over(entry, server, !alone.contains(&entry.shard), now);
        }
        Some(())
    }

    pub(super) fn prefer_partners(
        &mut self,
        server: ServerId,
        shards: &[ShardId],
        now: u64,
    ) -> Option<()> {
        let held = held_only_by(&mut self.map.shards, server)?;
        for entry in held.filter(|it| shards.contains(&it.shard)) {
            start_over(entry, partner_of(entry, server), true, now);
        }
        Some(())
    }

    pub(super) fn give_up_holders(
        &mut self,
        server: ServerId,
        shards: &[ShardId],
        holders: &[ServerId],
    ) -> Option<()> {
        let held = held_only_by(&mut self.map.shards, server)?;
        for entry in held.filter(|it| shards.contains(&it.shard)) {
            entry.newcomer.take_if(|id| holders.contains(id));
            holders.iter().for_each(|&id| remove_former(entry, id));
            refill_former(entry, &self.map.servers, holders);
            if holders.contains(&partner_of(entry, server))
                && let Some(other) = entry.newcomer.take().or(former_holders(entry).next())
            {
                remove_former(entry, other);
                entry.home = [server, other];
            }
            entry.revision += 1;
        }
        self.banish(holders);
        Some(())
    }
}

/// `None` if no shard has `server` among its two.
fn held_by(
    shards: &mut [ShardEntry],
    server: ServerId,
) -> Option<impl Iterator<Item = &mut ShardEntry>> {
    shards.iter().find(|entry| entry.home.contains(&server))?;
    Some(shards.iter_mut().filter(move |entry| has_in_sync(entry, server)))
}

fn held_only_by(
    shards: &mut [ShardEntry],
    server: ServerId,
) -> Option<impl Iterator<Item = &mut ShardEntry>> {
    Some(held_by(shards, server)?.filter(|entry| entry.mirror.is_none()))
}

fn refill_former(entry: &mut ShardEntry, servers: &Servers, given_up: &[ServerId]) {
    let before = *entry;
    let present = servers.by_id.iter().filter(|(_, info)| info.standing != Standing::Absent);
    let mut unlisted = present
        .map(|(&id, _)| id)
        .filter(|&id| may_have_left_out(&before, id) && !given_up.contains(&id));
    while former_holders(entry).count() < 2 && entry.former.has_overflowed {
        match unlisted.next() {
            Some(id) => add_former(entry, id),
            None => entry.former.has_overflowed = false,
        }
    }
}
