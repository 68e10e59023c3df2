//! The server's one thread: waits, hands each event to the state machine, and sends the results.

mod connections;
mod marks;
mod messages;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::time::Duration;

use onecopy_cluster::OwnRun;
use onecopy_net::{Inbox, LinkEvent, LinkId, Poller};
use onecopy_os::{LeaseClock, clock};
use onecopy_protocol::timing::TICK;
use onecopy_server_rules::disk::Ticket;
use onecopy_server_rules::{Server, ServerIo};
use onecopy_store::{StoreError, Tiers};
use onecopy_wire::frame::Caller;
use onecopy_wire::inspect::Answer;
use onecopy_wire::{BlockAddr, Member, Time};

use self::marks::Marks;
use crate::gate::Gate;
use crate::lineage::Lineage;
use crate::network::Network;
use crate::relays::Relays;
use crate::{ServerError, original};

const STOP_KEY: u16 = 0;
const GATE_KEY: u16 = 1;
const STORE_KEY: u16 = 2;

/// A resync brings copies from all partners at once, and nobody waits for them. So after this many,
/// whatever else runs on the core goes first.
const COPIES_PER_TURN: usize = 4;

/// A caller that is turned down dials again, so the log tells of one only this often.
const COMPLAINT_GAP: Duration = Duration::from_secs(1);

/// The state machine and the world that it acts on. On a drop the links close before the store, so
/// partners take over without waiting for a disk that may hang.
pub struct Machine {
    pub server: Server,
    pub net: Network,
    pub store: Tiers,
    pub lease_clock: LeaseClock,
}

impl Machine {
    /// Runs one event, with a time that is later than the arrival of everything received so far.
    fn apply<R>(&mut self, event: impl FnOnce(&mut Server, &mut ServerIo<'_>) -> R) -> R {
        let mut io = ServerIo { now: clock::now(), net: &mut self.net, disk: &mut self.store };
        if let Some(jump) = self.lease_clock.jump(io.now) {
            self.server.on_clock_jump(&mut io);
            self.lease_clock.accept(jump);
        }
        event(&mut self.server, &mut io)
    }
}

/// A running server.
pub struct EventLoop {
    me: Member,
    own_run: OwnRun,
    lineage: Arc<Lineage>,
    marks: Marks,
    is_evacuating: bool,
    gate: Gate,
    machine: Machine,
    poller: Poller,
    relays: Relays,
    /// The hellos of nodes that seem to be connected already.
    held_hellos: BTreeMap<LinkId, Caller>,
    /// The blocks that the present turn's messages are about.
    upcoming: Vec<BlockAddr>,
    /// The highest ticket that the machine knows to be durable.
    durable: Ticket,
    /// How many copies a resync has brought since the loop last stepped aside.
    copies_taken: usize,
    next_tick: Time,
    next_complaint: Time,
}

impl EventLoop {
    pub fn new(
        own_run: OwnRun,
        lineage: Arc<Lineage>,
        machine: Machine,
        gate: Gate,
        poller: Poller,
        stop: BorrowedFd<'_>,
    ) -> io::Result<Self> {
        poller.watch(stop, STOP_KEY)?;
        poller.watch(&gate, GATE_KEY)?;
        machine.store.descriptors().try_for_each(|it| poller.watch(it, STORE_KEY))?;
        Ok(Self {
            me: own_run.member(),
            own_run,
            lineage,
            marks: Marks::default(),
            is_evacuating: false,
            gate,
            machine,
            poller,
            relays: Relays::default(),
            held_hellos: BTreeMap::new(),
            upcoming: Vec::new(),
            durable: Ticket::default(),
            copies_taken: 0,
            next_tick: Time::ZERO,
            next_complaint: Time::ZERO,
        })
    }

    /// Serves until it has been stopped and has handed its shards over, or the store fails.
    pub fn run(mut self) -> Result<(), ServerError> {
        let mut inbox = Inbox::default();
        while !self.machine.server.has_left(self.next_tick) {
            self.wait()?;
            self.round(&mut inbox)?;
        }
        drop((self.gate, self.machine.net));
        let closed = self.machine.store.close();
        self.lineage.directories.check().map_err(ServerError::Gone)?;
        closed?;
        tracing::info!("server {} has stopped", self.me.server);
        Ok(())
    }

    /// Waits for something to do.
    fn wait(&mut self) -> io::Result<()> {
        let Machine { net, store, .. } = &mut self.machine;
        let roughly = if self.gate.knocked { Time::ZERO } else { self.next_tick };
        let roughly = roughly.min(net.links.deadline());
        let ready = self.poller.wait_exactly(store.deadline().unwrap_or(Time::NEVER), roughly)?;
        let is_ready = |key: u16| ready.iter().any(|ready| ready.key == u64::from(key));
        self.gate.knocked |= is_ready(GATE_KEY);
        net.links.begin_round(ready);
        if is_ready(STOP_KEY) {
            tracing::info!("server {} hands its shards over", self.me.server);
            self.machine.apply(Server::leave);
        }
        Ok(())
    }

    fn round(&mut self, inbox: &mut Inbox) -> Result<(), ServerError> {
        let woke = clock::now();
        while let Ok(update) = self.machine.net.map_updates.try_recv() {
            if let Some(servers) = &update.servers {
                self.machine.net.partners.file.learn_servers(servers);
            }
            self.tell_partners_of(&update);
            self.machine.apply(|server, io| server.on_map(io, update));
        }
        let mut store_due = self.machine.store.deadline();
        while let Some((link, remote, event)) = self.next_event(inbox) {
            match event {
                LinkEvent::Frame(body) => self.on_frame(link, remote, body),
                LinkEvent::Hello(caller) => self.on_hello(link, caller),
                LinkEvent::Connected(partner) => self.on_partner_up(link, partner),
                LinkEvent::Closed(error) => self.on_closed(link, remote, &error),
            }
            // A long round must not make a read from flash late.
            if store_due.is_some_and(|due| due <= clock::now()) {
                self.run_store()?;
                store_due = self.machine.store.deadline();
            }
            if self.copies_taken >= COPIES_PER_TURN {
                self.copies_taken = 0;
                self.run_store()?;
                self.poller.step_aside();
            }
        }
        self.answer_held_hellos();
        // The mirror's write starts before our own, so that the two overlap.
        self.machine.net.links.flush(clock::now());
        self.machine.server.note_hits_sent(|| clock::now() - woke);
        self.run_store()?;
        if self.gate.knocked {
            self.accept();
        }
        if clock::now() >= self.next_tick {
            original::check_not_displaced(&self.own_run)?;
            self.lineage.check_written()?;
            self.tick();
        }
        Ok(())
    }

    /// Starts the store's new work, and answers whoever waited for the work that it has finished.
    fn run_store(&mut self) -> Result<(), StoreError> {
        let machine = &mut self.machine;
        machine.store.poll(clock::now())?;
        while let Some(read) = machine.store.next_read(clock::now()) {
            if read.is_for_operator() {
                machine.net.links.send(LinkId(read.tag), &Answer::Kept(read.kept()));
            } else {
                machine.apply(|server, io| server.on_loaded(io, read.tag, read.loaded()));
            }
            machine.store.recycle(read);
            self.poller.stay_awake(clock::now());
        }
        if machine.store.durable() > self.durable && self.lineage.is_durable(self.marks.awaited) {
            self.durable = machine.store.durable();
            machine.apply(|server, io| server.on_durable(io, self.durable));
            self.poller.stay_awake(clock::now());
        }
        machine.net.links.flush(clock::now());
        Ok(())
    }

    fn tick(&mut self) {
        let now = clock::now();
        self.next_tick = now + TICK;
        self.gate.retry();
        self.review_files();
        self.review_marks(now);
        self.machine.apply(Server::tick);
        while let Some(partner) = self.machine.net.partners.find_silent(now) {
            self.lose_partner(partner, &"it has gone silent");
        }
        let Network { partners, links, .. } = &mut self.machine.net;
        partners.dial(now, links);
        links.check_credentials(now);
        self.relays.expire(now, links);
    }

    fn review_files(&mut self) {
        if let Some(gone) = self.lineage.directories.gone().filter(|_| !self.is_evacuating) {
            tracing::warn!(
                "{gone}; this server takes no more writes, and stops once its partners have its shards"
            );
            self.is_evacuating = true;
            self.machine.apply(Server::evacuate);
        }
    }

    /// Logs something that needs an operator, unless another such line has just gone out.
    fn complain(&mut self, complaint: impl Display) {
        let now = clock::now();
        if now >= self.next_complaint {
            self.next_complaint = now + COMPLAINT_GAP;
            tracing::warn!("{complaint}");
        }
    }
}
