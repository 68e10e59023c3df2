//! One of a server's event loops, with some of its shards: waits, hands each event to its state machine,
//! and sends the results.

mod connections;
mod marks;
mod messages;
mod questions;
mod relays;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;

use onecopy_net::{Chore, Inbox, LinkEvent, LinkId, Poller};
use onecopy_os::{LeaseClock, clock};
use onecopy_protocol::timing::TICK;
use onecopy_server_rules::disk::Ticket;
use onecopy_server_rules::{Server, ServerIo};
use onecopy_store::{StoreError, Tiers};
use onecopy_wire::frame::Caller;
use onecopy_wire::inspect::Answer;
use onecopy_wire::map::MapUpdate;
use onecopy_wire::{BlockAddr, Time};

use self::marks::Marks;
use self::relays::Relays;
use crate::ServerError;
use crate::mail::{Letter, News, ToFront};
use crate::network::Network;
use crate::origins::Origins;
use crate::process::Process;
use crate::threads::EventLoop;
use onecopy_os::trial::{self, on};
use std::time::Duration;

const STORE_KEY: u16 = 0;

/// The most letters that one round reads.
const LETTERS_PER_ROUND: usize = 64;

/// A resync brings copies from all partners at once, and nobody waits for them. So after this many,
/// whatever else runs on the core goes first.
const COPIES_PER_TURN: usize = 4;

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

/// What a lane does while it waits.
struct Compression<'a>(&'a mut Server);

impl Chore for Compression<'_> {
    fn is_due(&self) -> bool {
        self.0.is_compression_due()
    }

    fn step(&mut self) {
        self.0.compress_next();
    }
}

/// A lane that is ready to run.
pub struct Lane {
    machine: Machine,
    poller: Poller,
    process: Arc<Process>,
    letters: Receiver<Letter>,
    to_front: ToFront,
    marks: Marks,
    relays: Relays,
    origins: Origins,
    is_leaving: bool,
    is_evacuating: bool,
    has_left: bool,
    /// The hellos of nodes that seem to be connected already.
    held_hellos: BTreeMap<LinkId, Caller>,
    /// The blocks that the present turn's messages are about.
    upcoming: Vec<BlockAddr>,
    /// The highest ticket that the machine knows to be durable.
    durable: Ticket,
    /// How many copies a resync has brought since the loop last stepped aside.
    copies_taken: usize,
    next_tick: Time,
    store_by: Time,
    hop_at: Time,
}

impl Lane {
    pub fn new(
        machine: Machine,
        poller: Poller,
        letters: Receiver<Letter>,
        to_front: ToFront,
    ) -> io::Result<Self> {
        let waker = poller.waker();
        machine.store.wake_with(move || waker.wake());
        machine.store.descriptors().try_for_each(|it| poller.watch(it, STORE_KEY))?;
        Ok(Self {
            process: Arc::clone(&machine.net.process),
            machine,
            poller,
            letters,
            relays: Relays::new(to_front.clone()),
            to_front,
            marks: Marks::default(),
            origins: Origins::default(),
            is_leaving: false,
            is_evacuating: false,
            has_left: false,
            held_hellos: BTreeMap::new(),
            upcoming: Vec::new(),
            durable: Ticket::default(),
            copies_taken: 0,
            next_tick: Time::ZERO,
            store_by: Time::NEVER,
            hop_at: Time::ZERO,
        })
    }

    pub fn to_front(&self) -> ToFront {
        self.to_front.clone()
    }

    /// Call it before it runs, once every lane has claimed its RAM.
    pub fn take_first_ram(&mut self) {
        let mut pool = self.process.ram_pool.lock();
        self.machine.apply(|server, io| server.take_first_ram(io, &mut pool));
    }

    fn rough_deadline(&self) -> Time {
        self.next_tick.min(self.machine.net.links.deadline()).min(self.machine.server.deadline())
    }

    fn round(&mut self, inbox: &mut Inbox) -> Result<(), ServerError> {
        let woke = clock::now();
        trial::update(woke);
        trial::slice(if on(b'q') { 100_000 } else { 0 });
        let limit = Duration::from_micros(if on(b'M') { 1000 } else { 3000 });
        if (on(b'm') || on(b'M'))
            && woke > self.hop_at
            && woke - self.machine.net.links.last_idle() > limit
        {
            self.hop_at = woke + Duration::from_millis(10);
            if woke.0 >> 10 & 1 == 0 {
                trial::hop(woke);
            }
        }
        self.read_letters();
        let mut store_due = self.machine.store.deadline();
        while let Some((link, remote, event)) = self.next_event(inbox) {
            match event {
                LinkEvent::Frame(body) => self.on_frame(link, remote, body),
                LinkEvent::Hello(_) => unreachable!("only the front accepts"),
                LinkEvent::Connected(partner) => self.on_welcome(link, remote, partner),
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
        if self.machine.server.deadline() <= woke {
            self.machine.apply(Server::on_deadline);
        }
        // The mirror's write starts before our own, so that the two overlap.
        self.machine.net.links.flush(clock::now());
        self.machine.server.note_hits_sent(|| clock::now() - woke);
        let is_due =
            self.machine.store.deadline().is_some_and(|it| it <= woke) || self.next_tick <= woke;
        if on(b'h') && is_due && woke < self.store_by && self.poller.has_news() {
            self.store_by = self.store_by.min(woke + Duration::from_micros(100));
            return Ok(());
        }
        self.store_by = Time::NEVER;
        self.run_store()?;
        if clock::now() >= self.next_tick {
            self.tick();
        }
        self.review_leaving();
        Ok(())
    }

    fn read_letters(&mut self) {
        for _ in 0..LETTERS_PER_ROUND {
            match self.letters.try_recv() {
                Ok(Letter::Arrival(arrival)) => self.on_arrival(arrival.0, arrival.1),
                Ok(Letter::Map(update)) => self.on_map(*update),
                Ok(Letter::Question(question)) => self.on_question(*question),
                Ok(Letter::Withdrawal(number)) => self.relays.withdraw(number),
                Ok(Letter::Promise(promise)) => {
                    self.machine.apply(|server, io| server.on_promise(io, &promise));
                }
                Err(_) => return,
            }
        }
        self.poller.waker().wake();
    }

    fn on_map(&mut self, update: MapUpdate) {
        if let Some(servers) = &update.servers {
            self.machine.net.partners.file.learn_servers(servers);
        }
        self.tell_partners_of(&update);
        self.machine.apply(|server, io| server.on_map(io, update));
    }

    /// Starts the store's new work, and answers whoever waited for the work that it has finished.
    fn run_store(&mut self) -> Result<(), StoreError> {
        let machine = &mut self.machine;
        machine.store.poll(clock::now())?;
        while let Some(read) = machine.store.next_read(clock::now()) {
            if read.is_for_operator() {
                self.to_front.answer(read.tag, Answer::Kept(read.kept()));
            } else {
                machine.apply(|server, io| server.on_loaded(io, read.tag, read.loaded()));
            }
            machine.store.recycle(read);
            self.poller.stay_awake(clock::now());
        }
        while let Some(durable) = self.next_durable() {
            self.durable = durable;
            self.machine.apply(|server, io| server.on_durable(io, durable));
            self.poller.stay_awake(clock::now());
        }
        self.machine.net.links.flush(clock::now());
        self.machine.net.release_notes();
        Ok(())
    }

    fn tick(&mut self) {
        let now = clock::now();
        self.next_tick = now + TICK * (1 + u32::from(on(b't')));
        self.process.mailboxes[self.to_front.lane].note_tick(now);
        if self.process.flags.was_dialled.load(Relaxed) {
            self.machine.server.note_dialled();
        }
        if !self.is_evacuating && self.process.map_ancestry.directories.gone().is_some() {
            self.is_evacuating = true;
            self.machine.apply(Server::evacuate);
        }
        self.review_marks(now);
        let reports = self.process.mailboxes.iter().filter_map(|it| it.report.load_full());
        reports.for_each(|report| self.machine.server.on_report(report));
        let recording_since = self.process.map_ancestry.writing_since();
        self.machine.server.note_disk(self.machine.store.queueing(), recording_since);
        self.machine.apply(Server::tick);
        self.process.map_link.release_notes();
        if let Some(mut pool) = self.process.ram_pool.try_lock() {
            self.machine.server.share_ram(&mut pool);
        }
        while let Some(partner) = self.machine.net.partners.find_silent(now) {
            self.lose_partner(partner, &"it has gone silent");
        }
        let Network { partners, links, .. } = &mut self.machine.net;
        partners.dial(now, links);
        links.check_credentials(now);
        self.relays.expire(now);
    }

    fn review_leaving(&mut self) {
        if !self.is_leaving && self.process.flags.is_leaving.load(Relaxed) {
            self.is_leaving = true;
            self.machine.apply(Server::leave);
        }
        if !self.has_left && self.machine.server.has_left(self.next_tick) {
            self.has_left = true;
            self.to_front.tell(News::Left);
        }
    }
}

impl EventLoop for Lane {
    fn poller(&self) -> &Poller {
        &self.poller
    }

    fn deadline(&self) -> Time {
        self.rough_deadline().min(self.machine.store.deadline().unwrap_or(Time::NEVER))
    }

    fn has_chore(&self) -> bool {
        self.machine.server.is_compression_due()
    }

    fn wait_and_run(&mut self, inbox: &mut Inbox, limit: Time) -> Result<(), ServerError> {
        let roughly = self.rough_deadline().min(limit);
        let Machine { server, net, store, .. } = &mut self.machine;
        let exactly = store.deadline().unwrap_or(Time::NEVER);
        let ready = self.poller.wait_doing(exactly, roughly, &mut Compression(server))?;
        net.links.begin_round(ready);
        self.round(inbox)
    }

    fn run_now(&mut self, inbox: &mut Inbox) -> Result<(), ServerError> {
        let deadline = if self.has_chore() { self.deadline() } else { Time::ZERO };
        let Machine { server, net, .. } = &mut self.machine;
        net.links.begin_round(self.poller.look(deadline, &mut Compression(server))?);
        self.round(inbox)
    }

    fn close(self) -> Result<(), ServerError> {
        drop(self.machine.net);
        Ok(self.machine.store.close()?)
    }
}
