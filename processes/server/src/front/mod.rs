//! The server's first thread. It takes each connection as far as its hello, serves the tools, passes
//! the map on, and watches the lanes. It sleeps between events, and no request passes through it.

mod gate;
mod hellos;
mod inquiries;
mod lanes;
mod pulse;
mod relay;

use std::io;
use std::net::TcpListener;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use onecopy_net::{Inbox, LinkEvent, LinkId, Links, Poller};
use onecopy_os::clock;
use onecopy_wire::Time;
use onecopy_wire::map::MapUpdate;

use self::gate::Gate;
use self::inquiries::Inquiries;
use self::lanes::Lanes;
pub use self::lanes::add_update;
pub use self::pulse::Pulse;
pub use self::relay::Relay;
use crate::lane::Lane;
use crate::mail::News;
use crate::network::Remote;
use crate::process::Process;
use crate::{ServerError, running_copy};

const STOP_KEY: u16 = 0;
const GATE_KEY: u16 = 1;
const TICK: Duration = Duration::from_millis(100);

/// A running server.
pub struct Front {
    gate: Gate,
    relay: Relay,
    links: Links<Remote>,
    poller: Poller,
    map_updates: Receiver<MapUpdate>,
    inquiries: Inquiries,
    lanes: Lanes,
    process: Arc<Process>,
    is_evacuating: bool,
    next_tick: Time,
}

impl Front {
    pub fn new(
        process: Arc<Process>,
        mut lanes: Vec<Lane>,
        news: Receiver<(usize, News)>,
        (poller, links): (Poller, Links<Remote>),
        (listener, relay): (TcpListener, Relay),
        map_updates: Receiver<MapUpdate>,
        stop: BorrowedFd<'_>,
    ) -> io::Result<Self> {
        let gate = Gate::new(listener);
        poller.watch(stop, STOP_KEY)?;
        poller.watch(&gate, GATE_KEY)?;
        Ok(Self {
            gate,
            relay,
            links,
            poller,
            map_updates,
            inquiries: Inquiries::new(lanes.iter_mut().map(Lane::status).collect()),
            lanes: Lanes::start(Arc::clone(&process), lanes, news)?,
            process,
            is_evacuating: false,
            next_tick: Time::ZERO,
        })
    }

    /// Serves until it has been stopped and has handed its shards over, or a lane fails.
    pub fn run(mut self) -> Result<(), ServerError> {
        let mut inbox = Inbox::default();
        while !self.lanes.have_left() {
            self.wait()?;
            self.round(&mut inbox)?;
        }
        drop((self.gate, self.links, self.relay));
        let ended = self.lanes.end();
        self.process.map_ancestry.directories.check().map_err(ServerError::Gone)?;
        ended?;
        self.process.health_files.close()?;
        tracing::info!("server {} has stopped", self.process.me.server);
        Ok(())
    }

    fn wait(&mut self) -> io::Result<()> {
        let due = if self.gate.knocked { Time::ZERO } else { self.next_tick };
        let ready = self.poller.wait(due.min(self.links.deadline()))?;
        let is_ready = |key: u16| ready.iter().any(|ready| ready.key == u64::from(key));
        self.gate.knocked |= is_ready(GATE_KEY);
        self.links.begin_round(ready);
        if is_ready(STOP_KEY) {
            tracing::info!("server {} hands its shards over", self.process.me.server);
            self.process.flags.is_leaving.store(true, Relaxed);
            self.process.wake_lanes();
        }
        Ok(())
    }

    fn round(&mut self, inbox: &mut Inbox) -> Result<(), ServerError> {
        while let Ok(update) = self.map_updates.try_recv() {
            update.servers.iter().for_each(|servers| self.relay.learn(servers));
            self.lanes.pass_on(&update);
        }
        while let Some((lane, news)) = self.lanes.next_news() {
            match news {
                News::Answer(number, answer) => self.on_answer(lane, number, *answer),
                News::Relayed(number) => self.on_relayed(number),
                News::Ended(result) => result?,
                News::Left => {}
            }
        }
        while let Some((link, remote, event)) = self.links.next_event(inbox) {
            self.on_event(link, remote, event);
        }
        self.links.flush(clock::now());
        if self.gate.knocked
            && let Err(error) = self.gate.accept(&mut self.links)
        {
            self.process.complaints.log(format_args!("cannot accept a connection: {error}"));
        }
        if clock::now() >= self.next_tick { self.tick() } else { Ok(()) }
    }

    fn on_event(&mut self, link: LinkId, remote: Remote, event: LinkEvent<'_>) {
        match event {
            LinkEvent::Hello(caller) => self.on_hello(link, caller),
            LinkEvent::Frame(body) => match self.links.version(link).decode(body) {
                Ok(query) => self.on_query(link, query),
                Err(malformed) => self.refuse(link, &malformed),
            },
            LinkEvent::Closed(error) => {
                self.process.complaints.note_end(
                    &self.links,
                    remote,
                    (&self.gate.origins, link),
                    &error,
                );
                self.withdraw_query(link);
            }
            LinkEvent::Connected(_) => unreachable!("the front dials nobody"),
        }
    }

    fn tick(&mut self) -> Result<(), ServerError> {
        let now = clock::now();
        self.next_tick = now + TICK;
        self.process.front_pulse.beat(now);
        running_copy::check_not_displaced(&self.process.own_run)?;
        self.process.map_ancestry.check_written()?;
        if let Some(gone) =
            self.process.map_ancestry.directories.gone().filter(|_| !self.is_evacuating)
        {
            tracing::warn!(
                "{gone}; this server takes no more writes, and stops once its partners have its shards"
            );
            self.is_evacuating = true;
        }
        self.gate.retry();
        self.lanes.tick(now);
        self.links.check_credentials(now);
        self.relay.dismiss_revoked(self.links.credential());
        self.review_queries(now);
        Ok(())
    }
}
