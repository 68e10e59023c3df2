//! Holds a write that may be late until its sender has said that it still wants it.
//!
//! A write carries the last logical time that its node had heard when it was sent. If a rival has
//! arrived since, the node may have died or given the write up before that rival began. Only a node
//! that did neither can answer a challenge. A held write keeps its place among its block's writes.

use std::collections::VecDeque;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::places;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::session::{Action, Demand, Reply, Request, ToNode, Write};
use onecopy_wire::{Block, BlockAddr, Bytes, Checksum, Content, LogicalTime};

use crate::ConnId;
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

/// Past this many, the credential that has the most is pushed back.
const MAX_HELD: usize = 512;

struct HeldWrite {
    caller: Caller,
    credential: Option<usize>,
    arrival: LogicalTime,
    /// Without its bytes, which are in `block`.
    request: Request<'static>,
    block: Option<(Checksum, Box<Block>)>,
    /// It waits only for the writes ahead of it.
    is_wanted: bool,
}

/// The writes that have no version yet, in the order of their arrival.
#[derive(Default)]
pub(in crate::primary) struct HeldWrites(VecDeque<HeldWrite>);

impl HeldWrites {
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.first_of(addr).is_some()
    }

    /// Each one's caller, and when it arrived.
    pub fn all(&self) -> impl Iterator<Item = (Caller, LogicalTime)> {
        self.0.iter().map(|held| (held.caller, held.arrival))
    }

    /// The arrival of the write that gives its place to one with `credential`. It is the last of its
    /// own credential, so no node's later write overtakes it.
    fn gives_way(&self, credential: Option<usize>) -> Option<LogicalTime> {
        places::gives_way(&credential, self.0.iter().map(|held| (held.credential, held.arrival)))
    }

    fn first_of(&self, addr: BlockAddr) -> Option<usize> {
        self.0.iter().position(|held| held.caller.addr == addr)
    }
}

impl Primary {
    /// Takes in a write that has not been ordered before. Gives its arrival if it may be ordered at
    /// once, and otherwise sees to its reply.
    pub(in crate::primary) fn screen_write(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        request: &Request<'_>,
        write: Write<'_>,
    ) -> Option<LogicalTime> {
        let Caller { sender, addr, .. } = caller;
        let is_behind = self.held.has(addr) && Guard::HeldWriteKeepsPlace.holds();
        let arrival = cx.host.nodes.advance_time();
        // A conflict changes nothing, so it is not late and overtakes nobody.
        if !is_behind && self.fails_condition(cx, addr, write.if_version) {
            return Some(arrival);
        }
        let mut rival = self.arrivals.last_rival(sender.conn, addr);
        if Guard::ChallengeAfterConnect.holds() {
            rival = rival.max(cx.host.nodes.last_hello_besides(sender.node));
        }
        // It was sent after the welcome, whatever else its node had heard.
        let is_suspect = rival > write.heard.max(sender.connected);
        if write.content.is_some() || Guard::DiscardIsRival.holds() {
            self.arrivals.note_write(arrival, sender.conn, addr);
        }
        if !is_suspect && !is_behind {
            return Some(arrival);
        }
        let (credential, is_full) =
            (cx.net.credential_of(sender.conn), self.held.0.len() >= MAX_HELD);
        let displaced = is_full.then(|| self.held.gives_way(credential)).flatten();
        if is_full && displaced.is_none() {
            cx.turn_away(caller, Reply::Busy);
            return None;
        }
        if is_suspect {
            cx.host.counters.challenges += 1;
            cx.net.to_node(sender.conn, &ToNode::Challenge { id: caller.id, addr });
        }
        if write.if_version.is_none() {
            self.recall(cx, addr, Demand::Drop);
        }
        let Request { id, term, volumes_revision, generation, .. } = *request;
        let action = Action::Write(write.with_content(None));
        self.held.0.push_back(HeldWrite {
            caller,
            credential,
            arrival,
            request: Request { id, addr, term, volumes_revision, generation, action },
            block: write.content.map(|it| (it.checksum, Box::new(*it.bytes.0))),
            is_wanted: !is_suspect,
        });
        // Only now, as this write may be the next of its block.
        if let Some(displaced) = displaced {
            self.drop_held(cx, |held| held.arrival == displaced);
        }
        None
    }

    /// A node has answered a challenge.
    pub fn on_answer(
        &mut self,
        cx: &mut Cx<'_>,
        conn: ConnId,
        (id, addr): (u64, BlockAddr),
        is_wanted: bool,
    ) {
        let is_named = |it: &HeldWrite| {
            let is_own = (it.caller.sender.conn, it.caller.id) == (conn, id);
            it.caller.addr == addr && (is_own || !Guard::AnswerNamesChallenge.holds())
        };
        if !is_wanted {
            return self.drop_held(cx, is_named);
        }
        self.held.0.iter_mut().filter(|it| is_named(it)).for_each(|it| it.is_wanted = true);
        self.release_held(cx, addr);
    }

    /// Drops the held writes of a connection that has ended. Their node may send them on another.
    pub fn drop_writes_of(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        if Guard::HeldWriteEndsWithLink.holds() {
            self.drop_held(cx, |held| held.caller.sender.conn == conn);
        }
    }

    /// So a node that is frozen or cut off delays others by a lease at most, as its grants do.
    pub(in crate::primary) fn expire_challenges(&mut self, cx: &mut Cx<'_>) {
        let now = cx.now;
        self.drop_held(cx, |held| !held.is_wanted && now - held.caller.arrived >= LEASE);
    }

    fn drop_held(&mut self, cx: &mut Cx<'_>, chosen: impl Fn(&HeldWrite) -> bool) {
        let dropped = self.held.0.iter().filter(|held| chosen(held));
        let dropped: Vec<_> = dropped.map(|held| held.caller).collect();
        self.held.0.retain(|held| !chosen(held));
        for caller in dropped {
            cx.host.counters.dropped_writes += 1;
            cx.turn_away(caller, Reply::Busy);
            self.release_held(cx, caller.addr);
        }
    }

    /// Orders the block's held writes, as far as they are wanted.
    fn release_held(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while let Some(at) = self.held.first_of(addr).filter(|&at| self.held.0[at].is_wanted) {
            let HeldWrite { caller, arrival, request, block, .. } =
                self.held.0.remove(at).expect("it was just found");
            let Action::Write(write) = request.action else { unreachable!("only writes are held") };
            let content = block.as_ref().map(|it| Content { checksum: it.0, bytes: Bytes(&it.1) });
            let request = Request { action: Action::Write(write.with_content(content)), ..request };
            // The lease, the volume or its attachment may have changed meanwhile.
            self.admit(cx, caller, request, Some(arrival));
        }
        self.note_write_ended(cx, addr);
    }
}
