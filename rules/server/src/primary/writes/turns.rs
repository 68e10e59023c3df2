//! A hot block's line: requests for its turn, and other nodes' writes, go in the order that they came.
//!
//! A turn only spares its holder a conflict. Each write is still checked against its condition, so
//! no promise rests on a turn, and one that lasts too long is simply taken away. Reads ignore turns.
//! The writes in line wait among the held ones, and need no turn.

use std::collections::VecDeque;
use std::time::Duration;

use onecopy_protocol::health::LATE;
use onecopy_protocol::known_map::is_deleted;
use onecopy_protocol::timing::TICK;
use onecopy_wire::sequence::{LONGEST_TURN, Purpose};
use onecopy_wire::session::{Reply, Source};
use onecopy_wire::{BlockAddr, LogicalTime, Time};
use rustc_hash::FxHashMap;

use crate::ConnId;
use crate::lane::disk_work::ZEROS;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::primary::directory::Use;
use crate::sessions::Caller;

/// Past this many blocks with a line, those who would start another are pushed back.
const MAX_LINES: usize = 4096;

struct Waiter {
    caller: Caller,
    arrival: LogicalTime,
    purpose: Purpose,
    patience: Duration,
}

struct Turn {
    conn: ConnId,
    given: Time,
    used: Time,
    /// How long it may go unused.
    patience: Duration,
}

#[derive(Default)]
struct Line {
    turn: Option<Turn>,
    waiting: VecDeque<Waiter>,
}

/// The blocks whose turn a node has or waits for.
#[derive(Default)]
pub(super) struct Turns(FxHashMap<BlockAddr, Line>);

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.0.values().flat_map(|line| &line.waiting).map(|waiter| waiter.caller)
    }

    /// Whether the block's next write is to be another connection's.
    pub fn bars(&self, conn: ConnId, addr: BlockAddr) -> bool {
        self.0.get(&addr).is_some_and(|line| line.turn.as_ref().is_none_or(|it| it.conn != conn))
    }

    /// Renews the caller's turn, if it has one.
    pub fn note_use(&mut self, now: Time, caller: Caller) {
        let turn = self.0.get_mut(&caller.addr).and_then(|line| line.turn.as_mut());
        if let Some(turn) = turn.filter(|it| it.conn == caller.sender.conn) {
            turn.used = now;
        }
    }
}

impl Primary {
    pub(in crate::primary) fn request_turn(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        purpose: Purpose,
        patience: Duration,
    ) {
        let (conn, addr) = (caller.sender.conn, caller.addr);
        self.end_turn(cx, conn, addr);
        let has_room = match self.writes.turns.0.get(&addr) {
            Some(line) => line.waiting.iter().all(|it| it.caller.sender.conn != conn),
            None => self.writes.turns.0.len() < MAX_LINES,
        };
        if !self.log.is_open() || !has_room {
            return cx.turn_away(caller, Reply::Busy);
        }
        let waiter = Waiter { caller, arrival: cx.host.nodes.time(), purpose, patience };
        self.writes.turns.0.entry(addr).or_default().waiting.push_back(waiter);
        self.serve_line(cx, addr);
    }

    /// Lets the line go on, if this connection has the turn.
    pub fn end_turn(&mut self, cx: &mut Cx<'_>, conn: ConnId, addr: BlockAddr) {
        let line = self.writes.turns.0.get_mut(&addr);
        if line.and_then(|line| line.turn.take_if(|it| it.conn == conn)).is_some() {
            self.answer_losers_in_line(cx, addr);
            self.serve_line(cx, addr);
        }
    }

    /// A node that is frozen or cut off costs each line one turn.
    pub(super) fn expire_turns(&mut self, cx: &mut Cx<'_>) {
        let mut expired = Vec::new();
        for (&addr, line) in &mut self.writes.turns.0 {
            let Some(turn) = &mut line.turn else { continue };
            // Its holder may be waiting for that commit.
            if self.log.is_writing(addr) {
                turn.used = cx.now;
            }
            // The next tick would be too late.
            if cx.now + TICK > (turn.used + turn.patience).min(turn.given + LONGEST_TURN) {
                expired.push((turn.conn, addr));
            }
        }
        for (conn, addr) in expired {
            self.end_turn(cx, conn, addr);
        }
    }

    pub fn drop_turns_of(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        for line in self.writes.turns.0.values_mut() {
            line.waiting.retain(|waiter| waiter.caller.sender.conn != conn);
        }
        for addr in Vec::from_iter(self.writes.turns.0.keys().copied()) {
            self.end_turn(cx, conn, addr);
        }
    }

    /// Goes on until someone has the turn, or writes wait for the answers to their challenges.
    pub(super) fn serve_line(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while let Some(line) = self.writes.turns.0.get_mut(&addr)
            && line.turn.is_none()
            && !self.writes.held.has(addr)
        {
            let write = self.writes.held.first_in_line(addr);
            match line.waiting.pop_front_if(|it| write.is_none_or(|write| it.arrival < write)) {
                Some(waiter) => self.give_turn(cx, waiter),
                None if write.is_some() => self.call_writes_in_line(cx, addr),
                None => drop(self.writes.turns.0.remove(&addr)),
            }
        }
    }

    fn give_turn(&mut self, cx: &mut Cx<'_>, Waiter { caller, purpose, patience, .. }: Waiter) {
        let Caller { sender, addr, .. } = caller;
        // A node that waits keeps renewing. Those that froze together would each use up a turn.
        let heard = cx.host.nodes.last_heard_on(sender.conn);
        if heard.is_some_and(|it| cx.host.stalls.waited(it) > LATE)
            || !self.log.is_open()
            || !self.log.may_answer(cx.now, sender.listed)
            || is_deleted(&cx.host.volumes, addr)
        {
            return cx.turn_away(caller, Reply::Busy);
        }
        let line = self.writes.turns.0.get_mut(&addr).expect("it has waited there");
        line.turn = Some(Turn { conn: sender.conn, given: cx.now, used: cx.now, patience });
        match purpose {
            Purpose::Update => self.lend_last_version(cx, caller),
            Purpose::Retry => self.tell_last_version(cx, caller),
        }
    }

    /// It need not have committed, since an update counts only once what it read has.
    fn lend_last_version(&mut self, cx: &mut Cx<'_>, caller: Caller) {
        let version = self.log.last_version(cx, caller.addr);
        let Some(pending) = self.log.uncommitted(version) else {
            return self.directory.read(cx, &self.log, caller, Use::Update);
        };
        let content = pending.content().unwrap_or(*ZEROS);
        // It gets no proof, as a crash may yet undo this write.
        let reply = Reply::Block { version, source: Source::Ram, content };
        cx.net.to_node(caller.sender.conn, &caller.reply(cx.host.nodes.time(), None, reply));
    }
}
