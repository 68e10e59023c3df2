//! Replaces a block that the primary's disk has damaged with the in-sync mirror's copy.

use std::collections::VecDeque;

use onecopy_wire::peer::{Record, ToMirror};
use onecopy_wire::session::{Failure, Reply};
use onecopy_wire::{BlockAddr, Content, Version};

use super::Primary;
use crate::server::host::Cx;

const REMEMBERED: usize = 256;

/// The blocks that the mirror lately could not supply either.
#[derive(Default)]
pub(super) struct Damage(VecDeque<(BlockAddr, Version)>);

impl Primary {
    /// Readers are sent away rather than kept, so that no lost link can leave one waiting.
    pub(super) fn on_damaged(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, version: Version) {
        let is_current = self.is_current(cx, addr, version);
        let is_lost = is_current
            && (self.damage.0.contains(&(addr, version))
                || !self.follower.as_ref().is_some_and(|follower| follower.may_be_in_map()));
        if is_current && self.has_mirror(cx) {
            self.tell_follower(cx, ToMirror::Fetch(addr, version));
        }
        for reader in self.transits.take_readers(addr, version) {
            match is_lost {
                true => cx.reply(reader.caller, None, Reply::Failed(Failure::Corrupt)),
                false => cx.turn_away(reader.caller, Reply::Busy),
            }
        }
    }

    pub(super) fn repair(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        version: Version,
        content: Option<Content<'_>>,
    ) {
        if !self.is_current(cx, addr, version) {
            return;
        }
        let damage = &mut self.damage.0;
        damage.retain(|&block| block != (addr, version));
        if content.is_some_and(|content| content.is_intact()) {
            tracing::warn!(block = ?addr, "repaired a damaged block from the mirror");
            cx.apply(self.shard, &Record::Copy { addr, version, content });
            cx.host.counters.repairs += 1;
        } else {
            damage.truncate(REMEMBERED - 1);
            damage.push_front((addr, version));
        }
        cx.resume(self.shard);
    }
}
