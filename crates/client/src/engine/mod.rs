//! The node machine with its sockets. It never waits, and belongs to whichever thread locked it.

mod calls;
mod doubts;
mod refusals;
mod world;

use std::io;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

pub(crate) use calls::{Recipient, Released};
use doubts::Doubts;
use onecopy_cluster::ClusterFile;
use onecopy_net::{Inbox, Jump, LeaseClock, LinkEvent, NetError, Poller, Waker, clock};
use onecopy_pool::Page;
use onecopy_protocol::node::{Frames, Node, NodeIo, NodeNet, Operation, Outcome, Standing};
use onecopy_protocol::timing::TICK;
use onecopy_wire::map::{MapUpdate, Volumes};
use onecopy_wire::session::{Failure, ToNode};
use onecopy_wire::{Block, BlockAddr, ServerId, Time, frame};
pub(crate) use world::Identity;
use world::World;

use crate::Counters;

/// The library's pool, or the register of a database engine's own buffers.
pub(crate) type AnyFrames = dyn Frames<Page = Page> + Send;

pub(crate) struct Engine {
    node: Node<AnyFrames>,
    world: World,
    doubts: Doubts,
    poller: Poller,
    inbox: Inbox,
    next_tick: Time,
    lease_clock: Arc<LeaseClock>,
    /// One that the node has heard of, while other threads may still see its old leases.
    jump: Option<Jump>,
}

impl Engine {
    /// `doubt` is rung when the volumes should be fetched for [`Self::settle_doubts`].
    pub fn new(
        file: &ClusterFile,
        identity: Identity,
        node: Node<AnyFrames>,
        doubt: SyncSender<()>,
    ) -> io::Result<Self> {
        let poller = Poller::new(Duration::ZERO)?;
        let (world, doubts) = (World::new(file, identity, &poller), Doubts::new(doubt));
        let (inbox, next_tick, lease_clock, jump) = Default::default();
        Ok(Self { node, world, doubts, poller, inbox, next_tick, lease_clock, jump })
    }

    /// A descriptor that is readable while a socket needs a turn.
    pub fn sockets(&self) -> Waker {
        self.poller.waker()
    }

    /// When a turn is due even if no socket needs one.
    pub fn deadline(&self) -> Time {
        self.next_tick.min(self.world.links.deadline())
    }

    /// Starts an operation. Its request leaves with the next flush or turn.
    pub fn submit(&mut self, addr: BlockAddr, operation: Operation<&Block>, recipient: Recipient) {
        self.heed_clock();
        let op = self.world.calls.begin(addr.block(), recipient);
        if self.world.closed {
            return self.world.complete(op, Outcome::Failed(Failure::Unavailable));
        }
        let operation = match operation {
            Operation::Read => Operation::Read,
            Operation::Scan => Operation::Scan,
            Operation::Claim => Operation::Claim,
            Operation::Write { page, if_version, placement } => {
                let page = page.map(|bytes| self.node.page(bytes));
                Operation::Write { page, if_version, placement }
            }
        };
        if self.doubts.concern(self.node.volumes(), addr, &operation) {
            self.doubts.hold((op, addr, operation));
        } else {
            self.node.submit(&mut self.world.io(), op, addr, operation);
        }
    }

    /// How many operations wait for a volume's size to be confirmed.
    pub fn doubts(&self) -> usize {
        self.doubts.len()
    }

    /// Takes in the coordinators' answer, if any, and starts the operations held before it was asked.
    pub fn settle_doubts(&mut self, oldest: usize, volumes: Option<Volumes>) {
        self.on_map(MapUpdate { volumes, ..MapUpdate::default() });
        for (op, addr, operation) in self.doubts.release(oldest) {
            self.node.submit(&mut self.world.io(), op, addr, operation);
        }
    }

    /// Gives the node an event, unless it is closed.
    pub fn drive<R>(
        &mut self,
        event: impl FnOnce(&mut Node<AnyFrames>, &mut NodeIo<'_, Page>) -> R,
    ) -> Option<R> {
        (!self.world.closed).then(|| event(&mut self.node, &mut self.world.io()))
    }

    pub fn on_map(&mut self, update: MapUpdate) {
        if let Some(servers) = &update.servers {
            self.world.file.learn_servers(servers);
        }
        self.drive(|node, io| node.on_map(io, update));
    }

    pub fn flush(&mut self) {
        self.world.links.flush(clock::now());
    }

    /// Handles what has arrived, lets time pass, and sends what that led to.
    pub fn turn(&mut self) {
        self.heed_clock();
        match self.poller.wait(Time::ZERO) {
            Ok(ready) => self.world.links.begin_round(ready),
            Err(error) => self.fail(&error),
        }
        while let Some((_, server, event)) = self.world.links.next_event(&mut self.inbox) {
            if !self.world.closed {
                on_event(&mut self.node, &mut self.world, server, event);
            } else if matches!(event, LinkEvent::Closed(_)) {
                self.world.disconnect(server);
            }
        }
        let now = clock::now();
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.tick();
            self.world.links.check_credentials(now);
        }
        self.world.links.flush(now);
    }

    /// The clock by which other threads must judge this node's leases.
    pub fn lease_clock(&self) -> Arc<LeaseClock> {
        Arc::clone(&self.lease_clock)
    }

    fn heed_clock(&mut self) {
        if let Some(jump) = self.lease_clock.jump(clock::now()) {
            self.drive(Node::on_clock_jump);
            self.jump = Some(jump);
        }
    }

    /// Other threads have been told of [`Self::trusted_until`].
    pub fn note_published(&mut self) {
        if let Some(jump) = self.jump.take() {
            self.lease_clock.accept(jump);
        }
    }

    fn tick(&mut self) {
        if !self.world.closed {
            for server in std::mem::take(&mut self.world.undialled) {
                self.node.on_disconnected(&mut self.world.io(), server);
            }
            self.node.tick(&mut self.world.io());
            if self.world.is_shut_out(clock::now()) {
                self.node.fail_all(&mut self.world.io());
            }
        }
        if self.standing() == Some(Standing::Superseded) {
            self.close();
        }
    }

    /// Hides every frame, fails what is in flight, and tells the servers.
    pub fn close(&mut self) {
        if !std::mem::replace(&mut self.world.closed, true) {
            self.node.close(&mut self.world.io());
            for (op, ..) in self.doubts.close() {
                self.world.complete(op, Outcome::Failed(Failure::Unavailable));
            }
            self.world.hang_up();
        }
    }

    /// Without a poller no recall would be heard, so the frames must go.
    pub fn fail(&mut self, error: &io::Error) {
        tracing::error!("the client closes, as it cannot wait for its sockets: {error}");
        self.close();
    }

    pub fn is_closed(&self) -> bool {
        self.world.closed
    }

    pub fn standing(&self) -> Option<Standing> {
        self.node.standing()
    }

    /// Until when an attached engine may trust its buffers, or `None` if it never may again.
    pub fn trusted_until(&self) -> Option<Time> {
        match self.standing() {
            _ if self.world.closed => None,
            Some(Standing::Superseded) => None,
            Some(Standing::Started(until)) => Some(until),
            _ => Some(Time::ZERO),
        }
    }

    pub fn has_links(&self) -> bool {
        self.world.has_links()
    }

    pub fn take_released(&mut self) -> Released {
        self.world.calls.take_released()
    }

    pub fn volumes(&self) -> &Volumes {
        self.node.volumes()
    }

    pub fn cached_blocks(&self) -> usize {
        self.node.frames().occupied()
    }

    pub fn counters(&self) -> Counters {
        self.world.counters
    }
}

fn on_event(node: &mut Node<AnyFrames>, world: &mut World, server: ServerId, event: LinkEvent<'_>) {
    let error = match event {
        LinkEvent::Frame(body) => match frame::decode(body) {
            Ok(message) => {
                world.counters.recalls += u64::from(matches!(message, ToNode::Recall { .. }));
                return node.on_message(&mut world.io(), server, message);
            }
            Err(error) => NetError::from(error),
        },
        LinkEvent::Connected(_) => {
            world.note_connected(server);
            return node.on_connected(&mut world.io(), server);
        }
        LinkEvent::Closed(error) => error,
        LinkEvent::Hello(_) => unreachable!("a node accepts no connection"),
    };
    world.note_lost(server, &error);
    node.on_disconnected(&mut world.io(), server);
}
