//! What servers' proposals did.

use onecopy_map_rules::stored::{Former, GivenUp, Member, ShardEntry};
use onecopy_wire::Version;

use super::shard::{
    forget_given_up, has_former, has_in_sync, involves, is_former, partner_of, set_members,
};
use super::{NOBODY, moves};
use crate::migrate::Format;
use crate::migrate::types::{Change, MapState, Proposal};

impl MapState {
    pub fn propose(&mut self, proposals: &[Proposal], now: u64, format: Format) {
        let revisions = |it: &Self| it.map.shards.iter().map(|entry| entry.revision).sum::<u64>();
        let before = revisions(self);
        proposals.iter().for_each(|&proposal| self.apply(proposal, now, format));
        if revisions(self) != before {
            moves::plan(&mut self.map, format);
        }
    }

    fn apply(&mut self, Proposal { shard, revision, change }: Proposal, now: u64, format: Format) {
        let entry = self.map.shards.get_mut(shard.0 as usize).filter(|it| it.revision == revision);
        match (change, entry) {
            (Change::Returned(server), _) => self.readmit(server, revision),
            (_, None) => {}
            (Change::Floor(floor), Some(entry)) => {
                entry.floor = entry.floor.max(floor);
                entry.awaits_merge &= floor < entry.start || format == Format::Two;
            }
            (Change::Checked { is_whole }, Some(entry)) => {
                let checked = Former { is_checked: has_former(entry), ..entry.former };
                entry.former = if is_whole { Former::default() } else { checked };
                if format == Format::Three {
                    forget_given_up(entry);
                }
                entry.revision += 1;
            }
            (Change::Released, Some(entry)) => {
                let before = *entry;
                entry.former = Former::default();
                forget_given_up(entry);
                entry.revision += 1;
                self.banish_released(&before);
            }
            (Change::Withdrawn, Some(entry)) => entry.revision += 1,
            (Change::Absent(server), Some(entry)) => {
                if involves(entry, server) && !has_in_sync(entry, server) {
                    self.set_absent(server, true);
                }
            }
            (Change::Members { primary, mirror, position }, Some(entry)) => {
                let is_lost = mirror.iter().chain([&primary]).any(|it| self.lost.contains(it));
                if !is_lost && admits(entry, primary, mirror, position, format) {
                    note_heir(entry, position);
                    entry.awaits_merge &= mirror.is_none() && format == Format::Three;
                    set_members(entry, primary, mirror, position, now);
                    if mirror.is_some() && format == Format::Two {
                        entry.given_up = GivenUp::default();
                    }
                }
            }
        }
    }

    fn banish_released(&mut self, entry: &ShardEntry) {
        let mut released = Vec::from_iter(self.map.servers.by_id.keys().copied());
        released.retain(|&id| {
            (is_former(entry, id) || entry.former.has_overflowed) && !involves(entry, id)
        });
        if entry.given_up != GivenUp::default() {
            self.banish(&released);
        }
    }
}

fn admits(
    entry: &ShardEntry,
    primary: Member,
    mirror: Option<Member>,
    position: Version,
    format: Format,
) -> bool {
    let leads_pair =
        entry.mirror.is_some() && entry.primary.is_some_and(|it| it.server == primary.server);
    let may_copy = entry.home[0] == primary.server || leads_pair && format == Format::Three;
    let is_peer =
        |id| id == partner_of(entry, primary.server) || may_copy && Some(id) == entry.newcomer;
    entry.home.contains(&primary.server)
        && mirror.is_none_or(|it| is_peer(it.server))
        && (entry.primary == Some(primary) || position >= entry.floor)
}

fn note_heir(entry: &mut ShardEntry, position: Version) {
    if !entry.awaits_merge && entry.primary.is_some_and(|it| it.incarnation == NOBODY) {
        let is_first = entry.given_up == GivenUp::default();
        let above = if is_first { position } else { entry.given_up.above.min(position) };
        entry.given_up = GivenUp { above, below: entry.loss_accepted_below };
    }
}
