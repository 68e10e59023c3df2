//! What a node's lanes put out.
//!
//! It can also do what an engine or a queue might: change a page before it is shipped, and deliver
//! a notice a second time, much later.

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_node_rules::{Grant, NodeNet, OpId, Outcome, Way};
use onecopy_pool::Page;
use onecopy_protocol::copies::CopyEvent;
use onecopy_wire::frame::Caller;
use onecopy_wire::lanes::{Route, ServerLane};
use onecopy_wire::session::{Action, Notice, Reason, Request, ToServer, Write};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Bytes, NodeId, NodeLane, Time};

use super::engine::Engine;
use super::network::End;
use crate::coverage::Path;
use crate::dice::ms;
use crate::stamp::Stamp;
use crate::timeline::Host;
use crate::world::World;

/// The node that is not told when its writes' callers leave, as a gateway's clients may just hang up.
pub const GATEWAY: usize = 2;
/// Here a held message holds up those behind it, so it cannot wait as long as it may.
const LAZIEST_SEND: Duration = ms(3);

/// The index of a node's lane, and the far end of its connection.
type Pair = (usize, ServerLane);

#[derive(Clone, Copy)]
pub(super) struct Connection {
    pub end: End,
    dial: u64,
    pub welcomed: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Probe {
    pub pair: Pair,
    pub way: Way,
    pub route: Route,
    pub dialled: Time,
    pub is_back: bool,
}

#[derive(Default)]
pub(super) struct Outputs {
    pub id: NodeId,
    pub connections: BTreeMap<Pair, Connection>,
    pub probes: BTreeMap<End, Probe>,
    pub completed: Vec<(OpId, Outcome<Page>)>,
    /// The writes whose callers have left.
    pub abandoned: Vec<OpId>,
    /// The library has forgotten these calls, so nothing may be asked about them.
    ended: std::collections::BTreeSet<u64>,
    /// The updates whose callers left before they had bytes to write.
    pub unwanted: Vec<OpId>,
    pub engine: Option<Engine>,
    pub kept_notice: Option<(Pair, Notice<'static>, Option<Stamp>)>,
}

/// The network and the callers, as one lane sees them.
pub(super) struct NodeWires<'a> {
    pub host: Host,
    pub lane: usize,
    pub world: &'a mut World,
    pub outputs: &'a mut Outputs,
}

impl NodeWires<'_> {
    fn note_dial(&mut self, server: ServerLane, end: End, dial: u64) {
        let connection = Connection { end, dial, welcomed: false };
        let older = self.outputs.connections.insert((self.lane, server), connection);
        assert!(older.is_none(), "a node's lane has one connection to a server's at most");
    }

    fn send_after(&mut self, hold: Duration, server: ServerLane, message: &ToServer<'_>) {
        let connection =
            self.outputs.connections.get(&(self.lane, server)).filter(|it| it.welcomed);
        let end = connection.expect("a node sends only to connected servers").end;
        if let ToServer::Notice(notice @ Notice { reason: Reason::Evicted, .. }) = *message {
            let stamp = notice.bytes.and_then(|bytes| Stamp::of(bytes.0));
            self.outputs.kept_notice =
                Some(((self.lane, server), Notice { bytes: None, ..notice }, stamp));
            if stamp.is_some() && self.world.dice.chance(self.world.config.dirty_evictions) {
                let dirty = Notice { bytes: Some(Bytes(&Stamp::DIRTY.block())), ..notice };
                return self.world.send_after(hold, end, &ToServer::Notice(dirty));
            }
        }
        if let ToServer::Request(request @ Request { action: Action::Write(write), .. }) = *message
            && self.world.coverage.note(Path::KeptFrame, write.keeps_frame.0)
            && self.version(server) < ClusterVersion(7)
        {
            let action = Action::Write(Write { keeps_frame: Default::default(), ..write });
            return self.world.send_after(
                hold,
                end,
                &ToServer::Request(Request { action, ..request }),
            );
        }
        self.world.send_after(hold, end, message);
    }
}

impl NodeNet<Page> for NodeWires<'_> {
    fn connect(&mut self, server: ServerLane, dial: u64, route: Route) {
        let caller = Caller::Node { node: self.outputs.id, dial, label: String::new(), route };
        let end = self.world.dial(self.host, server.server.into(), caller);
        self.note_dial(server, end, dial);
    }

    fn probe(&mut self, server: ServerLane, way: Way, route: Route) {
        let (first, caller) = match way {
            Way::Direct => (server.server, Caller::Probe(route)),
            Way::Relay(relay) => (relay, Caller::Relay(server.server)),
        };
        let end = self.world.dial(self.host, first.into(), caller);
        let (pair, dialled) = ((self.lane, server), self.world.timeline.now());
        self.outputs.probes.insert(end, Probe { pair, way, route, dialled, is_back: false });
    }

    fn connect_by(&mut self, way: Way, server: ServerLane, dial: u64, route: Route) {
        let fits = |_: &End, it: &mut Probe| {
            (it.pair, it.way, it.is_back) == ((self.lane, server), way, true)
        };
        let Some((end, _)) = self.outputs.probes.extract_if(.., fits).next() else {
            let end = self.world.fail_to_dial(self.host);
            return self.note_dial(server, end, dial);
        };
        self.world.coverage.note(Path::RelayedLink, way != Way::Direct);
        let caller = Caller::Node { node: self.outputs.id, dial, label: String::new(), route };
        self.world.say_hello(Duration::ZERO, end, caller);
        self.note_dial(server, end, dial);
    }

    fn drop_probes(&mut self, server: ServerLane) {
        for (end, _) in self.outputs.probes.extract_if(.., |_, it| it.pair == (self.lane, server)) {
            self.world.close(end);
        }
    }

    fn open_probes(&self) -> usize {
        self.outputs.probes.values().filter(|it| it.pair.0 == self.lane).count()
    }

    fn is_dialling(&self, server: ServerLane, dial: u64) -> bool {
        let lane = NodeLane::of_dial(dial).0.into();
        self.outputs.connections.get(&(lane, server)).is_some_and(|it| it.dial == dial)
    }

    fn disconnect(&mut self, server: ServerLane) {
        if let Some(connection) = self.outputs.connections.remove(&(self.lane, server)) {
            self.world.close(connection.end);
        }
    }

    fn end_when_dead(&mut self, server: ServerLane) {
        self.world.end_when_dead(self.outputs.connections[&(self.lane, server)].end);
    }

    fn send_within(&mut self, server: ServerLane, message: &ToServer<'_>, patience: Duration) {
        let hold = match patience {
            Duration::ZERO => patience,
            _ => self.world.dice.any_scale(LAZIEST_SEND / 1000..=LAZIEST_SEND),
        };
        self.send_after(hold, server, message);
    }

    fn is_backed_up(&self, server: ServerLane) -> bool {
        let backlog = |connection: &Connection| self.world.network.backlog(connection.end);
        let waiting = self.outputs.connections.get(&(self.lane, server)).map_or(0, backlog);
        waiting >= self.world.config.backed_up_bytes
    }

    /// True time never repeats, and takes nothing from the dice.
    fn nonce(&self) -> u32 {
        (self.world.timeline.now().0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
    }

    fn is_abandoned(&self, op: OpId) -> bool {
        self.outputs.abandoned.contains(&op)
    }

    fn is_tied(&self, op: OpId) -> bool {
        assert!(!self.outputs.ended.contains(&op.0), "{op:?} has ended");
        self.host == Host::Node(GATEWAY)
    }

    /// Servers are taken for old ones if the cluster starts in an old version.
    fn version(&self, _: ServerLane) -> ClusterVersion {
        self.world.config.version
    }

    fn is_unwanted(&self, op: OpId) -> bool {
        self.world.coverage.note(Path::UnwantedTurn, self.outputs.unwanted.contains(&op))
    }

    fn complete(&mut self, op: OpId, outcome: Outcome<Page>) {
        self.outputs.ended.insert(op.0);
        self.outputs.completed.push((op, outcome));
    }

    fn granted(&mut self, op: OpId, grant: Grant) {
        self.outputs
            .engine
            .as_mut()
            .expect("only an engine's frames have grants")
            .granted
            .insert(op, grant);
    }

    fn observe(&mut self, event: CopyEvent) {
        self.world.observe(self.host, event);
    }
}
