//! The bytes of the writes that a mirror has not seen commit.
//!
//! If it takes over, those count as made, though the other disk may lack them and its own may have
//! lost them. So it keeps them in memory, as a source of repairs, until it has a mirror again.

use std::collections::VecDeque;

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::map::ShardEntry;

use crate::disk::{Intact, Ticket};
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};
use crate::repair::search::Wanted;

#[derive(Default)]
pub(crate) struct Inherited {
    /// In the order of their versions. The primary's log bounds their number.
    writes: VecDeque<(Wanted, Intact)>,
    /// That of the last, until they have been read back.
    unread: Option<Ticket>,
}

impl Inherited {
    pub fn add(&mut self, wanted: Wanted, block: Intact, ticket: Ticket) {
        if Guard::InheritedIsKept.holds() {
            self.writes.push_back((wanted, block));
            self.unread = Some(ticket);
        }
    }

    pub fn note_committed(&mut self, committed: Version) {
        while self.writes.pop_front_if(|((_, version), _)| *version <= committed).is_some() {}
    }

    pub fn find(&self, wanted: Wanted) -> Option<Intact> {
        self.writes.iter().find(|it| it.0 == wanted).map(|it| it.1.clone())
    }

    /// Reads each from the disk once, so that a lost one is repaired while this process lasts.
    pub fn read_back(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        if self.unread.take_if(|ticket| cx.is_durable(*ticket)).is_none() {
            return;
        }
        for &((addr, version), _) in &self.writes {
            if cx.disk.version(entry.shard, addr) == version {
                let purpose = Purpose::Unmirrored { is_replaced: false };
                cx.load(Load::of(entry, addr, version, purpose));
            }
        }
    }
}
