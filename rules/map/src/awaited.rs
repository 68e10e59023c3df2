//! The servers that may have led in a later map, which the coordinators have lost.
//!
//! A server can lose a shard unknown to it: to its partner, or by an operator's order. Under a backup
//! from before that, it would serve old blocks, and only its heir could tell. A backup starts as
//! coordinators do after a power cut, so every such start waits for the word of each possible heir.

use std::collections::BTreeMap;

use onecopy_wire::ServerId;
use onecopy_wire::map::ShardEntry;
use serde::{Deserialize, Serialize};

use super::{MapEdit, MapState};

/// Why a server is awaited. It is stored by position, so new kinds go last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Doubt {
    /// It could have gone on with a shard, and has not run since the coordinators all restarted.
    Unheard,
    /// It has seen a later map, in which any shard may have moved to it.
    Ahead,
    /// An order is about to give it up, unless it has run. This casts no doubt on others.
    Muted,
}

impl MapState {
    /// Each is awaited until it runs under this map, or an operator gives it up.
    pub fn awaited(&self) -> &BTreeMap<ServerId, Doubt> {
        &self.awaited.0
    }

    /// Whether the shard's in-sync servers may have old blocks, and so must get no lease. One of a
    /// pair needs none of this while it waits for the other, and is in doubt if it drops that.
    pub fn is_in_doubt(&self, entry: &ShardEntry) -> bool {
        self.awaited().iter().any(|(&id, why)| match why {
            Doubt::Unheard => may_be_heir(entry, id),
            Doubt::Ahead => true,
            Doubt::Muted => false,
        })
    }

    /// Those that have seen a later map. Any shard may have writes that only they hold.
    pub fn ahead(&self) -> impl Iterator<Item = ServerId> {
        self.awaited().iter().filter(|(_, why)| **why == Doubt::Ahead).map(|(&id, _)| id)
    }

    /// Whether other servers may have to wait for it.
    pub fn holds_others_up(&self, server: ServerId) -> bool {
        self.awaited().get(&server).is_some_and(|&why| why != Doubt::Muted)
    }

    /// What mutes `server`, or ends that. No coordinator takes any awaited server's notes.
    pub fn edit_to_mute(&self, server: ServerId, is_muted: bool) -> Option<MapEdit> {
        let [from, to] = [!is_muted, is_muted].map(|it| it.then_some(Doubt::Muted));
        (self.awaited().get(&server).copied() == from).then_some(MapEdit::Awaited(server, to))
    }

    /// What coordinators that may be a backup must commit, before they give any lease. One that the
    /// map calls lost counts too, as it may have returned since.
    pub fn edits_for_cold_start(&self) -> Vec<MapEdit> {
        let may_have_led = |entry: &ShardEntry, id| match entry.mirror {
            Some(_) => entry.involves(id),
            None => entry.primary.is_some() && may_be_heir(entry, id),
        };
        let others = self.map.servers.by_id.keys().filter(|&&id| !self.holds_others_up(id));
        let heirs =
            others.filter(|&&id| self.map.shards.iter().any(|entry| may_have_led(entry, id)));
        heirs.map(|&id| MapEdit::Awaited(id, Some(Doubt::Unheard))).collect()
    }

    /// What follows if `server` has seen a later map of this history, unless an operator has given it
    /// up in this `epoch`, or could not.
    pub fn edit_for_refusal(&self, server: ServerId, epoch: u64) -> Option<MapEdit> {
        let is_news = self.awaited().get(&server) != Some(&Doubt::Ahead)
            && self.map.servers.lost_in(server) != Some(epoch)
            && super::LossReport::of(&self.map, server).is_ok();
        is_news.then_some(MapEdit::Awaited(server, Some(Doubt::Ahead)))
    }
}

fn may_be_heir(entry: &ShardEntry, server: ServerId) -> bool {
    entry.may_be_on(server) && !entry.has_in_sync(server)
}
