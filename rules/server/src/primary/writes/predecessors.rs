//! Keeps a node's pipelined writes of a block in order: none is ordered before the one that it names.

use onecopy_protocol::guard::Guard;
use onecopy_wire::Version;
use onecopy_wire::sequence::{MAX_PIPELINED, Predecessor, WriteKind};
use onecopy_wire::session::{Reply, Write};

use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

impl Primary {
    /// The write with its condition spelled out, unless its predecessor has not been ordered.
    pub(super) fn after_predecessor<'a>(
        &self,
        cx: &Cx<'_>,
        caller: Caller,
        write: Write<'a>,
    ) -> Option<Write<'a>> {
        let before = match write.sequence.follows.map(|it| self.version_of(cx, caller, it)) {
            Some(None) if Guard::WriteAwaitsPredecessor.holds() => return None,
            before => before.flatten(),
        };
        if write.sequence.kind != WriteKind::Update {
            return Some(write);
        }
        // With neither, its node only wants to know whether an earlier attempt was ordered.
        let if_version = write.if_version.or(before).or(Some(Version::UNKNOWN));
        Some(Write {
            if_version: if_version.filter(|_| Guard::UpdateFollowsWhatItRead.holds()),
            ..write
        })
    }

    /// Tells an update that wrote nothing which version it should have read.
    pub(in crate::primary) fn confirm(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        follows: Option<Predecessor>,
    ) {
        self.writes.turns.note_use(cx.now, caller);
        if !self.log.is_open() || self.awaits_old_write(caller) {
            cx.turn_away(caller, Reply::Busy);
        } else if follows.is_some_and(|it| self.version_of(cx, caller, it).is_none()) {
            cx.reply(caller, None, Reply::Again);
        } else {
            self.tell_last_version(cx, caller);
        }
    }

    /// Answers with the block's last ordered version, once that has committed.
    pub(super) fn tell_last_version(&mut self, cx: &mut Cx<'_>, caller: Caller) {
        let last = self.log.last_version(cx, caller.addr);
        let Some(winner) = self.writes.writers.get_mut(last) else {
            return cx.reply(caller, None, Reply::Conflict(last));
        };
        winner.conflicts.retain(|other| cx.host.nodes.is_open(other.sender.conn));
        let own = winner.conflicts.iter().filter(|it| it.sender.conn == caller.sender.conn);
        match own.count() < MAX_PIPELINED {
            true => winner.conflicts.push(caller),
            false => cx.turn_away(caller, Reply::Busy),
        }
    }

    fn version_of(&self, cx: &Cx<'_>, caller: Caller, it: Predecessor) -> Option<Version> {
        let receipts = &cx.disk.state(self.shard).receipts;
        receipts.version_of(caller.sender.node, it.number, it.fingerprint)
    }
}
