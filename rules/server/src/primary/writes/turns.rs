//! Lets the nodes that contend for a block write it one after another, in the order that they came.
//!
//! A turn only spares its holder a conflict. Each write is still checked against its condition, so
//! no promise rests on a turn, and one that lasts too long is simply taken away. Reads ignore turns.

use std::collections::VecDeque;
use std::mem::{discriminant, take};
use std::time::Duration;

use onecopy_protocol::known_map::is_deleted;
use onecopy_protocol::timing::TICK;
use onecopy_wire::sequence::{LONGEST_TURN, TURN, WriteKind};
use onecopy_wire::session::{Reply, Source, Write};
use onecopy_wire::{BlockAddr, Time, Version};
use rustc_hash::FxHashMap;

use crate::ConnId;
use crate::lane::disk_work::ZEROS;
use crate::lane::host::Cx;
use crate::primary::cache::transits::Use;
use crate::primary::{Phase, Primary};
use crate::sessions::Caller;

/// Past this many blocks with a turn, those who would start another are pushed back.
const MAX_TURNS: usize = 4096;
/// Time to take in writes that were sent together, however many nodes wait.
const LEAST_CREDIT: Duration = Duration::from_millis(2);

/// What a request waits in line for. A write's bytes are not kept.
#[derive(Clone, Copy)]
enum Want {
    /// The block's bytes, to update it.
    Bytes,
    /// To be sent again, unless its condition has failed by then.
    Write(Option<Version>, WriteKind),
}

#[derive(Clone, Copy)]
struct Waiter {
    caller: Caller,
    want: Want,
    /// How long its turn is to last.
    length: Duration,
    /// A write's share of the time that updates have kept the line waiting.
    credit: Duration,
}

#[derive(Default)]
struct Turn {
    /// Who has it, and until when.
    holder: Option<(ConnId, Time)>,
    is_for_update: bool,
    /// Whether it was given for a write that has yet to come.
    awaits_write: bool,
    given: Time,
    /// How long its holder may keep it for a batch of plain writes.
    credit: Duration,
    line: VecDeque<Waiter>,
}

#[derive(Default)]
pub(in crate::primary) struct Turns {
    /// The blocks whose turn a node has or waits for.
    by_block: FxHashMap<BlockAddr, Turn>,
    /// When each turn was given that has lately run out before its write came. This outlasts the
    /// block's line, which may empty and form again while that write is on its way.
    missed: FxHashMap<(ConnId, BlockAddr), Time>,
}

impl Turns {
    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.by_block.values().flat_map(|turn| &turn.line).map(|waiter| waiter.caller)
    }

    /// Whether the block's next write is to be another connection's.
    pub fn bars(&self, conn: ConnId, addr: BlockAddr) -> bool {
        self.by_block.get(&addr).is_some_and(|turn| !turn.is_held_by(conn))
    }

    /// How long a turn the write that has just come would need. One that has missed its last gets
    /// twice the time that it took, or a distant node would miss them all.
    fn take_length(&mut self, now: Time, caller: Caller) -> Duration {
        let given = self.missed.remove(&(caller.sender.conn, caller.addr));
        given.map_or(TURN, |given| (2 * (now - given)).clamp(TURN, LONGEST_TURN))
    }
}

impl Turn {
    fn is_held_by(&self, conn: ConnId) -> bool {
        self.holder.is_some_and(|(holder, _)| holder == conn)
    }

    /// A narrow link may carry a batch's writes only one at a time.
    fn extend(&mut self, now: Time) {
        if let Some((_, until)) = &mut self.holder {
            *until = (now + TURN).min(self.given + LONGEST_TURN).max(*until);
        }
    }

    /// Divides the time that an update's turn took among the writes in line. A batch shares no
    /// commit with other nodes, so without this limit a round would take a turn for each of them.
    fn credit_writes(&mut self, now: Time) {
        let is_write = |waiter: &Waiter| matches!(waiter.want, Want::Write(..));
        let writes = self.line.iter().filter(|it| is_write(it)).count() as u32;
        for waiter in self.line.iter_mut().filter(|it| is_write(it)) {
            waiter.credit += (now - self.given) / writes;
        }
    }

    /// Cuts the turn to its holder's credit, and tells whether a batch may go on.
    fn admits_batch(&mut self, now: Time, kind: WriteKind) -> bool {
        let Some((_, until)) = &mut self.holder else { return false };
        *until = (now + self.credit.max(LEAST_CREDIT)).min(*until);
        // Turns expire at ticks, so a shorter limit can be kept only by a write that comes at once.
        (self.credit >= TICK || kind == WriteKind::Streamed) && now < *until
    }

    /// Whether the connection waits for the same kind of thing already.
    fn has_in_line(&self, conn: ConnId, want: Want) -> bool {
        let is_same = |other: &Want| discriminant(other) == discriminant(&want);
        self.line.iter().any(|it| it.caller.sender.conn == conn && is_same(&it.want))
    }
}

impl Primary {
    /// A node asks for the turn, to update the block.
    pub(in crate::primary) fn request_turn(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        length: Duration,
    ) {
        if self.phase != Phase::Open {
            return cx.turn_away(caller, Reply::Busy);
        }
        let (want, length, conn) = (Want::Bytes, length.min(LONGEST_TURN), caller.sender.conn);
        // A turn that it got for a write serves, and one that it had for updates is over.
        let turn = self.turns.by_block.get_mut(&caller.addr).filter(|turn| turn.is_held_by(conn));
        if let Some(turn) = turn.filter(|it| !it.is_for_update && !it.has_in_line(conn, want)) {
            turn.line.push_front(Waiter { caller, want, length, credit: Duration::ZERO });
            return self.end_turn(cx, conn, caller.addr);
        }
        self.end_turn(cx, conn, caller.addr);
        self.join_line(cx, caller, want, length);
    }

    /// Whether a write that has not been ordered before is kept from that for now. If so, this sees
    /// to its reply.
    pub(in crate::primary) fn awaits_turn(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        write: &Write<'_>,
    ) -> bool {
        let (addr, kind) = (caller.addr, write.sequence.kind);
        let length = self.turns.take_length(cx.now, caller);
        let turn = self.turns.by_block.get(&addr);
        if turn.map_or(kind != WriteKind::Contender, |it| it.is_held_by(caller.sender.conn)) {
            return false;
        }
        let is_taken = turn.is_some();
        let has_lost = self.fails_condition(cx, addr, write.if_version);
        match kind {
            WriteKind::Update => self.tell_last_version(cx, caller),
            WriteKind::Plain if has_lost => return false,
            WriteKind::Contender if !has_lost && !is_taken => return false,
            _ => self.join_line(cx, caller, Want::Write(write.if_version, kind), length),
        }
        true
    }

    /// A write has been ordered, or has failed for another reason than its condition.
    pub(in crate::primary) fn note_turn_used(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        kind: WriteKind,
    ) {
        let Caller { sender, addr, .. } = caller;
        let Some(turn) = self.turns.by_block.get_mut(&addr).filter(|it| it.is_held_by(sender.conn))
        else {
            return;
        };
        turn.awaits_write = false;
        match kind {
            WriteKind::Update => turn.extend(cx.now),
            WriteKind::Batched | WriteKind::Streamed if turn.admits_batch(cx.now, kind) => {}
            _ => self.end_turn(cx, sender.conn, addr),
        }
    }

    /// Gives the turn to the next in line, if this connection has it.
    pub fn end_turn(&mut self, cx: &mut Cx<'_>, conn: ConnId, addr: BlockAddr) {
        if let Some(turn) = self.turns.by_block.get_mut(&addr).filter(|turn| turn.is_held_by(conn))
        {
            turn.holder = None;
            self.give_turn(cx, addr);
        }
    }

    /// A node that is frozen or cut off costs each line one turn.
    pub(in crate::primary) fn expire_turns(&mut self, cx: &mut Cx<'_>) {
        let now = cx.now;
        self.turns.missed.retain(|_, given| now - *given < 2 * LONGEST_TURN);
        for (&addr, turn) in &mut self.turns.by_block {
            if let Some((conn, _)) = turn.holder.filter(|it| turn.awaits_write && it.1 <= now) {
                self.turns.missed.insert((conn, addr), turn.given);
            }
            // Its holder may be waiting for that commit.
            if turn.is_for_update && !self.transits.writes(addr).is_empty() {
                turn.extend(now);
            }
        }
        self.change_turns(cx, |turn| turn.holder.take_if(|(_, until)| *until <= now).is_some());
    }

    pub fn drop_turns_of(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        self.change_turns(cx, |turn| {
            turn.line.retain(|waiter| waiter.caller.sender.conn != conn);
            turn.holder.take_if(|(holder, _)| *holder == conn);
            turn.holder.is_none()
        });
    }

    /// `change` says whether the turn may now be given.
    fn change_turns(&mut self, cx: &mut Cx<'_>, change: impl Fn(&mut Turn) -> bool) {
        let free =
            self.turns.by_block.iter_mut().filter_map(|(&addr, it)| change(it).then_some(addr));
        for addr in free.collect::<Vec<_>>() {
            self.give_turn(cx, addr);
        }
    }

    fn join_line(&mut self, cx: &mut Cx<'_>, caller: Caller, want: Want, length: Duration) {
        if self.turns.by_block.len() >= MAX_TURNS && !self.turns.by_block.contains_key(&caller.addr)
        {
            return cx.turn_away(caller, Reply::Busy);
        }
        let turn = self.turns.by_block.entry(caller.addr).or_default();
        // So asking again and again takes no memory.
        if turn.has_in_line(caller.sender.conn, want) {
            return cx.turn_away(caller, Reply::Busy);
        }
        turn.line.push_back(Waiter { caller, want, length, credit: Duration::ZERO });
        self.give_turn(cx, caller.addr);
    }

    /// Serves the line until someone has the turn, or must wait for a write under way.
    pub(in crate::primary) fn give_turn(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        if let Some(turn) = self.turns.by_block.get_mut(&addr).filter(|turn| turn.holder.is_none())
            && take(&mut turn.is_for_update)
        {
            turn.credit_writes(cx.now);
        }
        while let Some(turn) = self.turns.by_block.get(&addr).filter(|turn| turn.holder.is_none()) {
            let Some(&Waiter { caller, want, length, credit }) = turn.line.front() else {
                self.turns.by_block.remove(&addr);
                return;
            };
            let last = self.last_version(cx, addr);
            let has_lost = matches!(want, Want::Write(it, _) if self.fails_condition(cx, addr, it));
            // A held write would spoil the turn, and a loser can read only what has committed.
            if self.held.has(addr) || has_lost && !self.transits.writes(addr).is_empty() {
                return;
            }
            let may_serve = self.phase == Phase::Open
                && self.may_answer(cx.now, caller.sender)
                && !is_deleted(&cx.host.volumes, addr);
            // Its node lets the loser try again only after its updates.
            let has_updates = turn.has_in_line(caller.sender.conn, Want::Bytes);
            let length = match want {
                _ if !may_serve => None,
                Want::Write(_, kind) if has_lost && (kind == WriteKind::Plain || has_updates) => {
                    None
                }
                _ => Some(length),
            };
            let turn = self.turns.by_block.get_mut(&addr).expect("it was just found");
            turn.line.pop_front();
            (turn.given, turn.credit) = (cx.now, credit);
            turn.is_for_update = matches!(want, Want::Bytes);
            turn.awaits_write = !turn.is_for_update;
            turn.holder = length.map(|length| (caller.sender.conn, cx.now + length));
            match want {
                _ if !may_serve => cx.turn_away(caller, Reply::Busy),
                Want::Bytes => self.lend_last_version(cx, caller, last),
                Want::Write(..) if has_lost => cx.reply(caller, None, Reply::Conflict(last)),
                Want::Write(..) => cx.reply(caller, None, Reply::Again),
            }
        }
    }

    /// It need not have committed, since an update counts only once what it read has.
    fn lend_last_version(&mut self, cx: &mut Cx<'_>, caller: Caller, version: Version) {
        let Some(pending) = self.log.get(version) else {
            return self.read(cx, caller, Use::Update);
        };
        let content = pending.content().unwrap_or(*ZEROS);
        // It gets no proof, as a crash may yet undo this write.
        let reply = Reply::Block { version, source: Source::Ram, content };
        cx.net.to_node(caller.sender.conn, &caller.reply(cx.host.nodes.time(), None, reply));
    }
}
