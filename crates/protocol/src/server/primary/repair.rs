//! Replaces a block that the primary's disk has damaged with the in-sync mirror's copy.

use std::collections::VecDeque;

use onecopy_wire::peer::{Record, ToMirror};
use onecopy_wire::session::{Failure, Reply};
use onecopy_wire::{BlockAddr, Content, Version};

use super::Primary;
use crate::server::host::Cx;

const REMEMBERED: usize = 256;

/// What became of a damaged block.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    /// The mirror could not supply it either.
    Lost,
    /// It was rewritten, so further answers of the mirror are not needed.
    Mended,
    /// The same, while a load of the damaged bytes was on its way.
    MendedMidLoad,
}

/// The latest fates. Forgetting one costs another fetch.
#[derive(Default)]
pub(super) struct Damage(VecDeque<((BlockAddr, Version), Fate)>);

impl Damage {
    fn fate(&self, block: (BlockAddr, Version)) -> Option<Fate> {
        self.0.iter().find(|(known, _)| *known == block).map(|&(_, fate)| fate)
    }

    fn forget(&mut self, block: (BlockAddr, Version)) {
        self.0.retain(|(known, _)| *known != block);
    }

    fn note(&mut self, block: (BlockAddr, Version), fate: Fate) {
        self.forget(block);
        self.0.truncate(REMEMBERED - 1);
        self.0.push_front((block, fate));
    }
}

impl Primary {
    /// Readers are sent away rather than kept, so that no lost link can leave one waiting.
    pub(super) fn on_damaged(&mut self, cx: &mut Cx<'_>, addr: BlockAddr, version: Version) {
        let fate = self.damage.fate((addr, version));
        let is_outdated = fate == Some(Fate::MendedMidLoad);
        match fate {
            Some(Fate::MendedMidLoad) => self.damage.note((addr, version), Fate::Mended),
            Some(Fate::Mended) => self.damage.forget((addr, version)),
            Some(Fate::Lost) | None => {}
        }
        let is_current = !is_outdated && self.is_current(cx, addr, version);
        let is_lost = is_current
            && (fate == Some(Fate::Lost)
                || !self.followers.iter().any(|follower| follower.may_be_in_map()));
        if is_current && self.has_mirror(cx) {
            self.tell(cx, self.partner, ToMirror::Fetch(addr, version));
        }
        for reader in self.transits.take_readers(addr, version) {
            match is_lost {
                true => cx.reply(reader.caller, None, Reply::Failed(Failure::Corrupt)),
                false => cx.turn_away(reader.caller, Reply::Busy),
            }
        }
        if is_outdated {
            cx.resume(self.shard);
        }
    }

    pub(super) fn repair(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        version: Version,
        content: Option<Content<'_>>,
    ) {
        let is_mended = self.damage.fate((addr, version)).is_some_and(|fate| fate != Fate::Lost);
        if is_mended || !self.is_current(cx, addr, version) {
            return;
        }
        let fate = if content.is_some_and(|content| content.is_intact()) {
            tracing::warn!(block = ?addr, "repaired a damaged block from the mirror");
            cx.apply(self.shard, &Record::Copy { addr, version, content });
            cx.host.counters.repairs += 1;
            let is_loading = self.transits.update(addr, |it| it.loading.is_some()) == Some(true);
            if is_loading { Fate::MendedMidLoad } else { Fate::Mended }
        } else {
            Fate::Lost
        };
        self.damage.note((addr, version), fate);
        cx.resume(self.shard);
    }
}
