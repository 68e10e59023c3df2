//! The rules of earlier builds, where they differ from today's. Their logs must replay to the
//! map that their servers have seen.

use onecopy_wire::map::{Change, GivenUp, MapUpdate, Proposal};

use super::{MapState, NOBODY};

impl MapState {
    /// As [`Self::propose`], for proposals that a build up to 317d1f6 logged.
    pub fn propose_as_earlier(&mut self, proposals: &[Proposal], unix_seconds: u64) -> MapUpdate {
        self.propose_by(Self::apply_as_earlier, proposals, unix_seconds)
    }

    /// As [`Self::propose`], for proposals that a later build logged before release 0.3.0.
    pub fn propose_as_interim(&mut self, proposals: &[Proposal], unix_seconds: u64) -> MapUpdate {
        self.propose_by(Self::apply_as_interim, proposals, unix_seconds)
    }

    /// Only the server that stays could have the newcomer as its mirror.
    fn apply_as_interim(&mut self, proposal: &Proposal, unix_seconds: u64, update: &mut MapUpdate) {
        if let Change::Members { primary, mirror: Some(mirror), .. } = proposal.change
            && let Some(entry) = self.map.shards.get(proposal.shard.0 as usize)
            && entry.newcomer == Some(mirror.server)
            && entry.home[0] != primary.server
        {
            return;
        }
        self.apply(proposal, unix_seconds, update);
    }

    /// They barred a placeholder like any member, to no effect. Today that would banish its server.
    pub fn unbar_placeholders(&mut self) {
        self.lost.retain(|member| member.incarnation != NOBODY);
    }

    /// A merge ended with the next in-sync set, and only a mirror ended `given_up`, at once.
    fn apply_as_earlier(&mut self, proposal: &Proposal, unix_seconds: u64, update: &mut MapUpdate) {
        let index = proposal.shard.0 as usize;
        let before = self.map.shards.get(index).copied();
        self.apply_as_interim(proposal, unix_seconds, update);
        let Some((before, entry)) = before.zip(self.map.shards.get_mut(index)) else { return };
        match proposal.change {
            Change::Floor(_) => entry.awaits_merge = before.awaits_merge,
            Change::Checked { .. } => entry.given_up = before.given_up,
            Change::Members { mirror, .. } if entry.revision != before.revision => {
                entry.awaits_merge = false;
                if mirror.is_some() {
                    entry.given_up = GivenUp::default();
                }
            }
            _ => {}
        }
        update.shards.iter_mut().filter(|it| it.shard == entry.shard).for_each(|it| *it = *entry);
    }
}
