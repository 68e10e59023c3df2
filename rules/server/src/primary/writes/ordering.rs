//! Orders writes: each gets a version once, and goes to both disks and the holder at the same time.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::versions;
use onecopy_wire::receipts::{Attempt, Fingerprint, WriteId};
use onecopy_wire::sequence::WriteKind;
use onecopy_wire::session::{Demand, Failure, Reply, Request, Write};
use onecopy_wire::{BlockAddr, LogicalTime, Version};

use crate::disk::Ticket;
use crate::lane::host::Cx;
use crate::primary::log::pending::Pending;
use crate::primary::{Phase, Primary};
use crate::sessions::Caller;

fn id_of(caller: Caller, write: &Write<'_>) -> WriteId {
    let Write { number, confirmed_below, content, if_version, .. } = *write;
    let moment = if Guard::ReceiptNamesMoment.holds() { write.moment } else { 0 };
    let is_update = write.sequence.kind == WriteKind::Update;
    let if_version =
        if_version.filter(|_| !is_update || !Guard::UpdateReceiptHasNoCondition.holds());
    let fingerprint = match Guard::ReceiptNamesWrite.holds() {
        true => Fingerprint::of(caller.addr, content.map(|it| it.checksum), if_version, moment),
        false => Fingerprint::default(),
    };
    WriteId { node: caller.sender.node, number, confirmed_below, fingerprint }
}

impl Primary {
    /// `refusal` is the answer if the block is in no volume.
    pub(in crate::primary) fn write(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        (request, write): (&Request<'_>, Write<'_>),
        held: Option<LogicalTime>,
        refusal: Option<Reply<'static>>,
    ) {
        // With no mirror there are no repairs to show whether the disk gives back what it takes.
        if cx.wants_specimen()
            && !self.has_mirror(cx)
            && let Some(content) = write.content.filter(|it| it.is_intact())
        {
            cx.keep_specimen(self.shard, caller.addr, content);
        }
        if self.phase != Phase::Open
            || !self.hand_over.allows_writes()
            || cx.host.is_fileless
            || self.lacks_a_working_disk(cx)
        {
            return cx.turn_away(caller, Reply::Busy);
        }
        let id = id_of(caller, &write);
        let reply = match self.earlier_attempt(cx, id, write.retry_after) {
            Attempt::None => {
                refusal.or_else(|| self.take_in(cx, caller, (request, write), (id, held)))
            }
            Attempt::Unknown => Some(Reply::Failed(Failure::OutcomeUnknown)),
            Attempt::Ordered(version) => match self.log.get_mut(version) {
                Some(pending) if pending.caller.addr == caller.addr => {
                    pending.caller = caller;
                    None
                }
                _ => Some(Reply::Written(version)),
            },
        };
        if let Some(reply) = reply {
            cx.host.counters.busy += u64::from(reply == Reply::Busy);
            cx.reply(caller, None, reply);
        }
    }

    /// A first attempt has none, even if a restored node has made the very same write before.
    fn earlier_attempt(&self, cx: &Cx<'_>, id: WriteId, retry_after: Option<Version>) -> Attempt {
        let after = retry_after.or((!Guard::OnlyRetryHasReceipt.holds()).then_some(self.start));
        let Some(after) = after.filter(|_| Guard::RetryAppliesOnce.holds()) else {
            return Attempt::None;
        };
        let receipts = &cx.disk.state(self.shard).receipts;
        match receipts.find(id, after) {
            // It was ordered before the first attempt, so a restored node has repeated itself.
            Attempt::Ordered(version)
                if Some(version) <= retry_after && Guard::ReceiptFollowsAttempt.holds() =>
            {
                receipts.without_receipt(id, after)
            }
            attempt => attempt,
        }
    }

    /// Takes a write that has not been ordered before. Returns its reply, if that is due now.
    fn take_in(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        (request, write): (&Request<'_>, Write<'_>),
        (id, held): (WriteId, Option<LogicalTime>),
    ) -> Option<Reply<'static>> {
        let Caller { sender, addr, .. } = caller;
        self.turns.note_use(cx.now, caller);
        let is_barred = held.is_none() && self.turns.bars(sender.conn, addr);
        let may_wait = write.sequence.kind == WriteKind::Plain;
        let Some(write) = self.after_predecessor(cx, caller, write) else {
            // Its predecessor may be among the held writes, and then it joins them.
            if is_barred && may_wait && self.held.has_write_of(sender.conn, addr) {
                self.put_in_line(cx, caller, request, write);
                return None;
            } else if held.is_none() && !is_barred && self.held.has(addr) {
                self.screen_write(cx, caller, request, write)?;
            }
            return Some(Reply::Again);
        };
        if is_barred {
            match may_wait && !self.fails_condition(cx, addr, write.if_version) {
                true => self.put_in_line(cx, caller, request, write),
                false => self.tell_last_version(cx, caller),
            }
            return None;
        }
        let arrival = held.or_else(|| self.screen_write(cx, caller, request, write))?;
        let last = self.last_version(cx, addr);
        if self.fails_condition(cx, addr, write.if_version) {
            self.tell_last_version(cx, caller);
            return None;
        }
        self.order(cx, caller, (id, arrival), (write, last))
    }

    /// Returns the reply, unless that must wait for a commit. `last` is the block's version.
    fn order(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        (id, arrival): (WriteId, LogicalTime),
        (write, last): (Write<'_>, Version),
    ) -> Option<Reply<'static>> {
        let addr = caller.addr;
        match write.content {
            // Trimming a thin volume must not fill it with tombstones.
            None if last == Version::ZERO => return Some(Reply::Written(last)),
            _ if self.log.next_version() > versions::LAST => {
                return Some(Reply::Failed(Failure::OutOfVersions));
            }
            None if !cx.disk.has_room_to_discard(self.shard, addr) => {
                return Some(Reply::Failed(Failure::DiskFull));
            }
            Some(_) if self.is_out_of_space(cx) => return Some(Reply::Failed(Failure::DiskFull)),
            content if self.pushes_back(cx, caller, id, content.is_some()) => {
                return Some(Reply::Busy);
            }
            _ => {}
        }
        let block = write.content.and_then(|content| cx.disk.take_in(content));
        if block.is_none() && write.content.is_some() {
            return Some(Reply::Failed(Failure::DamagedInTransit));
        }
        if let Some(block) =
            block.as_ref().filter(|_| cx.disk.is_suspect() && !self.keeps_mirror(cx))
            && !cx.may_store_alone(self.shard, addr, block.content())
        {
            cx.turn_away(caller, Reply::Busy);
            return None;
        }
        let mut pending = Pending {
            version: self.log.next_version(),
            id,
            arrival,
            ticket: Ticket::default(),
            stored: None,
            block,
            placement: write.placement,
            caller,
            conflicts: Vec::new(),
        };
        self.append(cx, pending.after(), pending.record());
        pending.ticket = cx.stage(self.shard, &pending.record());
        let writes = &mut self.transits.begin(addr).writes;
        assert!(writes.last() < Some(&pending.version), "a block's pending versions rise");
        writes.push(pending.version);
        self.log.push(pending);
        cx.host.admission.note_ordered();
        self.recall(cx, addr, Demand::Drop);
        None
    }

    /// Whether a write with this condition would meet a conflict now.
    pub(in crate::primary) fn fails_condition(
        &self,
        cx: &Cx<'_>,
        addr: BlockAddr,
        if_version: Option<Version>,
    ) -> bool {
        let is_lost = || {
            self.transits.writes(addr).is_empty()
                && cx.disk.condition(self.shard, addr).flaw.is_some_and(|it| it.is_lost)
        };
        if_version.is_some_and(|expected| {
            let last = self.last_version(cx, addr);
            expected != last && !(expected == last.while_lost() && is_lost())
        })
    }

    /// That of the block's last ordered write, committed or not.
    pub(in crate::primary) fn last_version(&self, cx: &Cx<'_>, addr: BlockAddr) -> Version {
        let uncommitted = self.transits.writes(addr).last().copied();
        uncommitted.unwrap_or_else(|| cx.disk.version(self.shard, addr))
    }

    /// Whether an uncommitted write is to one of the chosen blocks.
    pub fn is_writing(&self, chosen: impl Fn(BlockAddr) -> bool) -> bool {
        self.log.pending().any(|write| chosen(write.caller.addr))
    }

    fn is_out_of_space(&self, cx: &Cx<'_>) -> bool {
        cx.disk.is_full()
            || self.followers.iter().any(|it| it.is_in_sync() && it.is_full(cx, self.shard))
    }
}
