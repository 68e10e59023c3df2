//! The node machine with its sockets. It never waits, and belongs to whichever thread locked it.

mod admission;
mod calls;
mod deletions;
mod recipient;
mod refusals;
mod remainder;
mod waiting;
mod world;

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use calls::Wakers;
use deletions::Deletions;
use onecopy_cluster::ClusterFile;
use onecopy_net::{Inbox, LinkEvent, NetError, Poller, Waker};
use onecopy_os::{Jump, LeaseClock, clock};
use onecopy_pool::Page;
use onecopy_protocol::node::{AttachmentState, Frames, Node, NodeIo, NodeNet};
use onecopy_protocol::timing::TICK;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::{MapUpdate, Volumes};
use onecopy_wire::session::ToNode;
use onecopy_wire::{Time, VolumeId, frame};
pub(crate) use recipient::Recipient;
pub(crate) use remainder::Remainder;
use waiting::Waiting;
pub(crate) use world::Identity;
use world::World;

use crate::limit::LONGEST_TIMEOUT;
use crate::{Counters, Error, Options};

/// The library's pool, or the register of a database engine's own buffers.
pub(crate) type AnyFrames = dyn Frames<Page = Page> + Send;

pub(crate) struct Runtime {
    node: Node<AnyFrames>,
    world: World,
    waiting: Waiting,
    deletions: Deletions,
    max_in_flight: usize,
    timeout: Duration,
    /// Has the volumes fetched. Dropping it ends the thread that does that.
    size_bell: Option<SyncSender<()>>,
    poller: Poller,
    inbox: Inbox,
    next_tick: Time,
    lease_clock: Arc<LeaseClock>,
    /// One that the node has heard of, while other threads may still see its old leases.
    jump: Option<Jump>,
}

impl Runtime {
    /// `size_bell` is rung when the volumes should be fetched for [`Self::confirm_sizes`].
    pub fn new(
        file: &ClusterFile,
        identity: Identity,
        node: Node<AnyFrames>,
        options: &Options,
        size_bell: SyncSender<()>,
    ) -> io::Result<Self> {
        let poller = Poller::new(Duration::ZERO)?;
        Ok(Self {
            node,
            world: World::new(file, identity, &poller),
            waiting: Waiting::default(),
            deletions: Deletions::default(),
            max_in_flight: options.max_in_flight,
            timeout: options.timeout.min(LONGEST_TIMEOUT),
            size_bell: Some(size_bell),
            poller,
            inbox: Inbox::default(),
            next_tick: Time::ZERO,
            lease_clock: Arc::default(),
            jump: None,
        })
    }

    /// A descriptor that is readable while a socket needs a turn.
    pub fn sockets(&self) -> Waker {
        self.poller.waker()
    }

    /// When a turn is due even if no socket needs one.
    pub fn deadline(&self) -> Time {
        self.next_tick.min(self.world.links.deadline())
    }

    /// When a turn is due to end an operation.
    pub fn next_expiry(&mut self) -> Time {
        self.node.next_deadline().min(self.waiting.next_deadline())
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
        self.deletions.publish(self.node.volumes());
    }

    /// A flag that is raised when the node hears that the volume was deleted.
    pub fn watch_deletion(&mut self, volume: VolumeId) -> Arc<AtomicBool> {
        self.deletions.watch(self.node.volumes(), volume)
    }

    pub fn flush(&mut self) {
        self.admit();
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
                if self.world.calls.is_copy {
                    tracing::error!("{}", Error::Cloned);
                    self.close();
                }
                // Before the next message, which may extend a lease.
                self.deletions.publish(self.node.volumes());
            } else if matches!(event, LinkEvent::Closed(_)) {
                self.world.disconnect(server);
            }
        }
        let now = clock::now();
        if now >= self.next_expiry() {
            self.drive(Node::expire);
            self.fail_waiting(now);
        }
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            self.tick();
            self.world.links.check_credentials(now);
        }
        self.admit();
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
                self.fail_waiting(Time::NEVER);
            }
        }
        if self.attachment_state() == Some(AttachmentState::Superseded) {
            self.close();
        }
    }

    /// Hides every frame, fails what is in flight, and tells the servers.
    pub fn close(&mut self) {
        if !std::mem::replace(&mut self.world.closed, true) {
            self.node.close(&mut self.world.io());
            self.fail_waiting(Time::NEVER);
            self.size_bell = None;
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

    pub fn attachment_state(&self) -> Option<AttachmentState> {
        self.node.attachment_state()
    }

    /// Until when an attached engine may trust its buffers, or `None` if it never may again.
    pub fn trusted_until(&self) -> Option<Time> {
        match self.attachment_state() {
            _ if self.world.closed => None,
            Some(AttachmentState::Superseded) => None,
            Some(AttachmentState::Started(until)) => Some(until),
            _ => Some(Time::ZERO),
        }
    }

    pub fn has_links(&self) -> bool {
        self.world.has_links()
    }

    pub fn take_wakers(&mut self) -> Wakers {
        self.world.calls.take_wakers()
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

fn on_event(
    node: &mut Node<AnyFrames>,
    world: &mut World,
    server: ServerLane,
    event: LinkEvent<'_>,
) {
    let error = match event {
        LinkEvent::Frame(body) => match frame::decode(body) {
            Ok(message) => {
                world.counters.recalls += u64::from(matches!(message, ToNode::Recall { .. }));
                return node.on_message(&mut world.io(), server, message);
            }
            Err(error) => NetError::from(error),
        },
        LinkEvent::Connected(_) => {
            world.note_connected(server.server);
            return node.on_connected(&mut world.io(), server);
        }
        LinkEvent::Closed(error @ NetError::Copy) => {
            world.note_lost(server, &error);
            world.calls.is_copy |= node.on_refused_as_copy(&mut world.io(), server);
            return;
        }
        LinkEvent::Closed(NetError::OtherLanes(table)) => {
            world.disconnect(server);
            return node.on_lanes(&mut world.io(), server, table);
        }
        LinkEvent::Closed(error) => error,
        LinkEvent::Hello(_) => unreachable!("a node accepts no connection"),
    };
    world.note_lost(server, &error);
    node.on_disconnected(&mut world.io(), server);
}
