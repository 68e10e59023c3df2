//! Makes readers wait for the writes that a node which is gone may have left under way.
//!
//! Such a write that has yet to arrive will be challenged. One that has arrived will commit or be
//! dropped, and a settle is answered after that. A new connection needs no settle: each of its reads
//! waits for those of its own block.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_wire::session::{Failure, Reply};
use onecopy_wire::{BlockAddr, LogicalTime};

use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

/// Past this many, settles are pushed back.
const MAX_WAITING: usize = 4096;

#[derive(Default)]
pub(super) struct Settles {
    /// Each with its arrival, in that order.
    waiting: Vec<(Caller, LogicalTime)>,
    /// The blocks for which new connections were turned away. Each has a write under way.
    awaited: Vec<BlockAddr>,
    /// Every write that arrived up to here has ended, as of the last tick.
    ended_until: LogicalTime,
}

impl Settles {
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.waiting.iter().map(|&(caller, _)| caller)
    }
}

impl Primary {
    pub(in crate::primary) fn settle(&mut self, cx: &mut Cx<'_>, caller: Caller) {
        if !self.log.is_open() || self.writes.settles.waiting.len() >= MAX_WAITING {
            return cx.turn_away(caller, Reply::Busy);
        }
        let arrival = cx.host.nodes.advance_time();
        self.writes.arrivals.note_settle(arrival, caller.sender.conn);
        let last = self.writes.settles.waiting.last().map(|&(_, arrival)| arrival);
        assert!(last < Some(arrival), "settles wait in order");
        self.writes.settles.waiting.push((caller, arrival));
        self.answer_settles(cx);
    }

    /// Whether a reader must wait for a write of its block that is older than its connection.
    #[inline]
    pub(in crate::primary) fn awaits_old_write(
        &mut self,
        Caller { sender, addr, .. }: Caller,
    ) -> bool {
        let awaits = sender.connected > self.writes.settles.ended_until
            && Guard::NewConnectionAwaitsWrites.holds()
            && self.writes_under_way().any(|(of, at)| of == addr && at < sender.connected);
        if awaits && !self.writes.settles.awaited.contains(&addr) {
            self.writes.settles.awaited.push(addr);
        }
        awaits
    }

    /// A write of the block has committed or been dropped, or may have.
    pub(in crate::primary) fn note_write_ended(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if let Some(at) = self.writes.settles.awaited.iter().position(|&awaited| awaited == addr) {
            self.writes.settles.awaited.swap_remove(at);
            cx.resume(self.shard);
        }
        self.answer_settles(cx);
        self.serve_line(cx, addr);
    }

    /// Spares the reads of all but the newest connections a look at the writes under way.
    pub(super) fn note_ended_writes(&mut self, cx: &Cx<'_>) {
        self.writes.settles.ended_until = self.oldest_write().unwrap_or(cx.host.nodes.time());
    }

    fn answer_settles(&mut self, cx: &mut Cx<'_>) {
        if self.writes.settles.waiting.is_empty() {
            return;
        }
        let oldest = self.oldest_write().filter(|_| Guard::SettleAwaitsWrites.holds());
        let is_due = |&(_, arrival): &(_, _)| oldest.is_none_or(|oldest| arrival < oldest);
        let due = self.writes.settles.waiting.partition_point(is_due);
        for (caller, _) in self.writes.settles.waiting.drain(..due) {
            let reply = match is_deleted(&cx.host.volumes, caller.addr) {
                true => Reply::Failed(Failure::UnknownVolume),
                false => Reply::Settled(cx.version(self.shard, caller.addr)),
            };
            cx.reply(caller, None, reply);
        }
    }

    fn oldest_write(&self) -> Option<LogicalTime> {
        self.writes_under_way().map(|(_, arrival)| arrival).min()
    }

    /// The block and arrival of each write that is held, or ordered and not committed.
    pub(super) fn writes_under_way(&self) -> impl Iterator<Item = (BlockAddr, LogicalTime)> {
        let ordered = self.writes.writers.iter().map(|write| (write.caller.addr, write.arrival));
        ordered.chain(self.writes.held.under_way())
    }
}
