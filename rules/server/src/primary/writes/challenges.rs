//! Holds a write that may be late until its sender has said that it still wants it.
//!
//! A write carries the last logical time that its node had heard when it was sent. If a rival has
//! arrived since, the node may have died or given the write up before that rival began. Only a node
//! that did neither can answer a challenge. A held write keeps its place among its block's writes.
//!
//! A write that waits in a hot block's line is held too, but counts as still on its way: the turns
//! ahead of it pass it, nothing waits for it, and it is challenged when they are over.

use std::collections::VecDeque;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::places;
use onecopy_wire::sequence::LONGEST_TURN;
use onecopy_wire::session::{Action, Reply, Request, ToNode, Write};
use onecopy_wire::{
    Block, BlockAddr, Bytes, Checksum, Content, LogicalTime, NodeId, Time, VolumeId,
};

use crate::ConnId;
use crate::admission::{Cover, Place};
use crate::lane::host::Cx;
use crate::primary::Primary;
use crate::sessions::Caller;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    /// It waits for other nodes' turns.
    InLine,
    /// Since then.
    Challenged(Time),
    /// It waits only for the writes ahead of it, or for the bytes that a snapshot is to keep.
    Wanted,
}

struct HeldWrite {
    caller: Caller,
    credential: Option<usize>,
    arrival: LogicalTime,
    /// Without its bytes, which are in `block`.
    request: Request<'static>,
    block: Option<(Checksum, Box<Block>)>,
    standing: Standing,
    _place: Place,
}

impl HeldWrite {
    fn write(&self) -> Write<'static> {
        let Action::Write(write) = self.request.action else {
            unreachable!("only writes are held")
        };
        write
    }

    fn cover(&self) -> Cover {
        Cover::of_keep(self.block.is_some())
    }

    fn is_in_line(&self, addr: BlockAddr) -> bool {
        self.caller.addr == addr && self.standing == Standing::InLine
    }

    fn is_of(&self, conn: ConnId, addr: BlockAddr) -> bool {
        (self.caller.sender.conn, self.caller.addr) == (conn, addr)
    }

    fn challenge(&mut self, cx: &mut Cx<'_>) {
        let Caller { sender, id, addr, .. } = self.caller;
        self.standing = Standing::Challenged(cx.now);
        cx.host.counters.challenges += 1;
        cx.net.to_node(sender.conn, &ToNode::Challenge { id, addr });
    }
}

/// The writes that have no version yet, in the order of their arrival.
#[derive(Default)]
pub(super) struct HeldWrites(VecDeque<HeldWrite>);

impl HeldWrites {
    /// Whether the block has one that is not in line.
    pub fn has(&self, addr: BlockAddr) -> bool {
        self.first_of(addr).is_some()
    }

    pub fn cover_of_first(&self, addr: BlockAddr) -> Option<Cover> {
        self.first_of(addr).map(|at| self.0[at].cover())
    }

    pub fn has_write_of(&self, conn: ConnId, addr: BlockAddr) -> bool {
        self.0.iter().any(|held| held.is_of(conn, addr))
    }

    /// When the first write in the block's line arrived.
    pub fn first_in_line(&self, addr: BlockAddr) -> Option<LogicalTime> {
        self.0.iter().find(|held| held.is_in_line(addr)).map(|held| held.arrival)
    }

    pub fn free_slack(&mut self) {
        crate::slack::free_slack(&mut self.0);
    }

    pub fn callers(&self) -> impl Iterator<Item = Caller> {
        self.0.iter().map(|held| held.caller)
    }

    /// The block and the arrival of each that is not in line.
    pub fn under_way(&self) -> impl Iterator<Item = (BlockAddr, LogicalTime)> {
        let arrived = self.0.iter().filter(|held| held.standing != Standing::InLine);
        arrived.map(|held| (held.caller.addr, held.arrival))
    }

    /// The arrival of the write that gives its place to a new one: another credential's, or else
    /// another connection's. It is the last of those, so no node's later write overtakes it.
    fn gives_way(&self, credential: Option<usize>, conn: ConnId) -> Option<LogicalTime> {
        let own = self.0.iter().filter(|held| held.credential == credential);
        places::gives_way(&credential, self.0.iter().map(|held| (held.credential, held.arrival)))
            .or_else(|| places::gives_way(&conn, own.map(|it| (it.caller.sender.conn, it.arrival))))
    }

    fn first_of(&self, addr: BlockAddr) -> Option<usize> {
        self.0.iter().position(|held| held.caller.addr == addr && !held.is_in_line(addr))
    }
}

impl Primary {
    /// Takes in a write that has not been ordered before. Gives its arrival if it may be ordered at
    /// once, and otherwise sees to its reply.
    pub(super) fn screen_write(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        request: &Request<'_>,
        write: Write<'_>,
    ) -> Option<LogicalTime> {
        let Caller { sender, addr, .. } = caller;
        let is_behind = self.writes.held.has(addr) && Guard::HeldWriteKeepsPlace.holds();
        let arrival = cx.host.nodes.advance_time();
        // A conflict changes nothing, so it is not late and overtakes nobody.
        if !is_behind && self.fails_condition(cx, addr, write.if_version) {
            return Some(arrival);
        }
        let mut rival = self.writes.arrivals.last_rival(sender.conn, addr);
        if Guard::ChallengeAfterConnect.holds() {
            rival = rival.max(cx.host.nodes.last_hello_besides(sender.node));
        }
        // It was sent after the welcome, whatever else its node had heard.
        let is_suspect = rival > write.heard.max(sender.connected);
        if write.content.is_some() || Guard::DiscardIsRival.holds() {
            self.writes.arrivals.note_write(arrival, sender.conn, addr, cx.host.stored_shards);
        }
        let lacks_old_bytes = self.lacks_old_bytes(cx, addr);
        if !is_suspect && !is_behind && !lacks_old_bytes {
            return Some(arrival);
        }
        // No credit holds a discard back, and its old bytes would be read in vain.
        if lacks_old_bytes
            && write.content.is_none()
            && !cx.host.admission.may_keep_own(addr.volume(), Cover::Uncredited)
        {
            cx.turn_away(caller, Reply::Busy);
            return None;
        }
        self.hold(cx, caller, (request, write), arrival, |primary, cx, held| {
            held.standing = Standing::Wanted;
            if is_suspect {
                held.challenge(cx);
            }
            if write.if_version.is_none() {
                primary.directory.expect_write(cx, addr);
            }
            primary.awaits_old_bytes(cx, addr, held.cover());
        });
        None
    }

    /// Takes in a write of a block whose turn is another node's.
    pub(super) fn put_in_line(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        request: &Request<'_>,
        write: Write<'_>,
    ) {
        let arrival = cx.host.nodes.advance_time();
        self.hold(cx, caller, (request, write), arrival, |_, _, _| {});
    }

    /// Keeps a write if there is room, in line unless `begin` changes that.
    fn hold(
        &mut self,
        cx: &mut Cx<'_>,
        caller: Caller,
        (request, write): (&Request<'_>, Write<'_>),
        arrival: LogicalTime,
        begin: impl FnOnce(&mut Self, &mut Cx<'_>, &mut HeldWrite),
    ) {
        let conn = caller.sender.conn;
        let credential = cx.net.credential_of(conn);
        let is_full = !cx.host.admission.may_hold(self.writes.held.0.len());
        let displaced = is_full.then(|| self.writes.held.gives_way(credential, conn)).flatten();
        if is_full && displaced.is_none() {
            return cx.turn_away(caller, Reply::Busy);
        }
        let Request { id, addr, term, volumes_revision, generation, .. } = *request;
        let action = Action::Write(write.with_content(None));
        let mut held = HeldWrite {
            caller,
            credential,
            arrival,
            request: Request { id, addr, term, volumes_revision, generation, action },
            block: write.content.map(|it| (it.checksum, Box::new(*it.bytes.0))),
            standing: Standing::InLine,
            _place: cx.host.admission.place_for_held(),
        };
        begin(self, cx, &mut held);
        self.writes.held.0.push_back(held);
        // Only now, as this write may be the next of its block.
        if let Some(displaced) = displaced {
            self.drop_held(cx, |held| held.arrival == displaced);
        }
    }

    /// Challenges all the writes in a block's line at once, so that they cost it one round trip.
    pub(super) fn call_writes_in_line(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        for held in self.writes.held.0.iter_mut().filter(|held| held.is_in_line(addr)) {
            (held.arrival, held.standing) = (cx.host.nodes.advance_time(), Standing::Wanted);
            let (conn, shards) = (held.caller.sender.conn, cx.host.stored_shards);
            self.writes.arrivals.note_write(held.arrival, conn, addr, shards);
            if Guard::ChallengeAfterLine.holds() {
                held.challenge(cx);
            }
        }
        self.release_held(cx, addr);
    }

    /// A write whose condition has failed has nothing more to wait for, nor have those that follow it.
    pub(super) fn answer_losers_in_line(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while let Some(at) = self.writes.held.0.iter().position(|held| {
            held.is_in_line(addr) && self.fails_condition(cx, addr, held.write().if_version)
        }) {
            let conn = self.writes.held.0[at].caller.sender.conn;
            self.admit_held(cx, at);
            let follows = |held: &HeldWrite| held.is_in_line(addr) && held.is_of(conn, addr);
            for held in self.writes.held.0.iter().filter(|held| follows(held)) {
                cx.reply(held.caller, None, Reply::Again);
            }
            self.writes.held.0.retain(|held| !follows(held));
        }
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
            it.caller.addr == addr
                && !it.is_in_line(addr)
                && (is_own || !Guard::AnswerNamesChallenge.holds())
        };
        if !is_wanted {
            return self.drop_held(cx, is_named);
        }
        self.writes
            .held
            .0
            .iter_mut()
            .filter(|it| is_named(it))
            .for_each(|it| it.standing = Standing::Wanted);
        self.release_held(cx, addr);
    }

    /// Drops the held writes of a connection that has ended. Their node may send them on another.
    pub fn drop_writes_of(&mut self, cx: &mut Cx<'_>, conn: ConnId) {
        if Guard::HeldWriteEndsWithLink.holds() {
            self.drop_held(cx, |held| held.caller.sender.conn == conn);
        }
    }

    /// Drops the held writes of a volume that `holder` has attached, but for its own.
    pub fn drop_writes_but_of(&mut self, cx: &mut Cx<'_>, holder: NodeId, volume: VolumeId) {
        self.drop_held(cx, |HeldWrite { caller, .. }| {
            caller.addr.volume() == volume && caller.sender.node != holder
        });
    }

    /// So a node that is frozen or cut off delays others no longer than with a turn.
    pub(super) fn expire_challenges(&mut self, cx: &mut Cx<'_>) {
        let now = cx.now;
        self.drop_held(
            cx,
            |held| matches!(held.standing, Standing::Challenged(at) if now - at >= LONGEST_TURN),
        );
    }

    fn drop_held(&mut self, cx: &mut Cx<'_>, chosen: impl Fn(&HeldWrite) -> bool) {
        let dropped = self.writes.held.0.iter().filter(|held| chosen(held));
        let dropped: Vec<_> = dropped.map(|held| held.caller).collect();
        self.writes.held.0.retain(|held| !chosen(held));
        for caller in dropped {
            cx.host.counters.dropped_writes += 1;
            cx.turn_away(caller, Reply::Busy);
            self.release_held(cx, caller.addr);
        }
    }

    /// Answers the block's held writes, of which none can be ordered. Those in line stay.
    pub(in crate::primary) fn refuse_held(
        &mut self,
        cx: &mut Cx<'_>,
        addr: BlockAddr,
        with: Reply<'_>,
    ) {
        while let Some(held) =
            self.writes.held.first_of(addr).and_then(|at| self.writes.held.0.remove(at))
        {
            cx.turn_away(held.caller, with);
        }
        self.note_write_ended(cx, addr);
    }

    /// Orders the block's held writes, as far as they are wanted.
    pub(in crate::primary) fn release_held(&mut self, cx: &mut Cx<'_>, addr: BlockAddr) {
        while let Some(at) = self.writes.held.first_of(addr)
            && self.writes.held.0[at].standing == Standing::Wanted
            && !self.awaits_old_bytes(cx, addr, self.writes.held.0[at].cover())
        {
            self.admit_held(cx, at);
        }
        self.note_write_ended(cx, addr);
    }

    fn admit_held(&mut self, cx: &mut Cx<'_>, at: usize) {
        let held = self.writes.held.0.remove(at).expect("it was just found");
        let content = held.block.as_ref().map(|it| Content { checksum: it.0, bytes: Bytes(&it.1) });
        let action = Action::Write(held.write().with_content(content));
        // The lease, the volume or its attachment may have changed meanwhile.
        self.admit(cx, held.caller, Request { action, ..held.request }, Some(held.arrival));
    }
}
