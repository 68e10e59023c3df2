//! One client's connection. One thread takes it from request to storage to reply, with help for
//! long requests.

use std::io::{self, ErrorKind};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use onecopy_os::{clock, spin};
use onecopy_wire::BLOCK_SIZE;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::net::sockopt::set_socket_send_buffer_size;

use crate::Gateway;
use crate::handshake::{self, Export};
use crate::inbound::Inbound;
use crate::job::Order;
use crate::jobs::Jobs;
use crate::kernel::pair::Pair;
use crate::line::{Member, Place};
use crate::message::{Command, Errno, Extensions};
use crate::outbound::{Body, MAX_REQUESTS, Outbound};
use crate::runs::Runs;
use crate::tenancy::{Parting, Tenancy};
use crate::workers::Workers;

/// How long a client may be silent in its handshake.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(10);
const SEND_BUFFER: usize = 1 << 20;

struct Connection {
    stream: UnixStream,
    size: u64,
    is_read_only: bool,
    has_status: bool,
    inbound: Inbound,
    runs: Runs,
    jobs: Jobs,
    /// From the first request that needs them.
    workers: Option<Workers>,
    outbound: Outbound,
    /// The client has sent its last request.
    is_ending: bool,
    has_said_disc: bool,
    has_written: bool,
    has_hung_up: bool,
    /// Only in an exclusive gateway.
    place: Option<Place>,
    /// The connection that the received requests wait for.
    ahead: Option<Arc<Member>>,
}

/// Serves a client until it leaves. After any work, it polls for the file's `poll` before it sleeps.
/// Once the gateway `is_stopping` it answers nothing, so a client that reconnects asks again.
pub fn serve(stream: UnixStream, gateway: &Gateway) {
    // It closes only once the parting is noted, as its client may stop the gateway next.
    let served = Connection::open(stream, gateway).and_then(|opened| {
        opened.map_or(Ok(()), |mut it| it.run_as_guest(gateway, &gateway.tenancy))
    });
    match served {
        Err(error) if error.kind() == ErrorKind::WouldBlock => {
            tracing::warn!("closed a connection: the client stalled in its handshake")
        }
        Err(error) if !is_hang_up(&error) => tracing::warn!("closed a connection: {error}"),
        _ => {}
    }
}

/// Serves one of the kernel's connections, which have no handshake. Says whether it ended in `DISC`.
pub fn serve_kernel(stream: UnixStream, size: u64, gateway: &Gateway) -> io::Result<bool> {
    let place = gateway.line.as_ref().map(|it| it.join(&stream)).transpose()?;
    let mut connection = Connection::new((stream, place), size, Extensions::default(), gateway)?;
    connection.outbound.skip(Pair::SENT_AHEAD);
    match connection.run(gateway) {
        Err(error) if !is_hang_up(&error) => Err(error),
        _ => Ok(connection.has_said_disc),
    }
}

impl Connection {
    /// `None` if the client wants no export.
    fn open(stream: UnixStream, gateway: &Gateway) -> io::Result<Option<Self>> {
        gateway.tenancy.vet(onecopy_os::peer_pid(&stream)?).map_err(io::Error::other)?;
        let volume = &gateway.volume;
        let size = volume.confirmed_blocks().map_err(io::Error::other)? * BLOCK_SIZE as u64;
        stream.set_read_timeout(Some(HANDSHAKE_PATIENCE))?;
        stream.set_write_timeout(Some(HANDSHAKE_PATIENCE))?;
        let export = Export { name: volume.name(), size, read_only: volume.is_read_only() };
        let place = gateway.line.as_ref().map(|it| it.join(&stream)).transpose()?;
        let Some(agreed) = handshake::negotiate(&stream, &export)? else { return Ok(None) };
        Self::new((stream, place), size, agreed, gateway).map(Some)
    }

    fn new(
        (stream, place): (UnixStream, Option<Place>),
        size: u64,
        agreed: Extensions,
        gateway: &Gateway,
    ) -> io::Result<Self> {
        stream.set_nonblocking(true)?;
        set_socket_send_buffer_size(&stream, SEND_BUFFER)?;
        Ok(Self {
            runs: Runs::new(gateway.cache_bytes),
            jobs: Jobs::new(gateway, tie(&place, &stream))?,
            workers: None,
            stream,
            size,
            is_read_only: gateway.volume.is_read_only(),
            has_status: agreed.block_status,
            inbound: Inbound::default(),
            outbound: Outbound::new(agreed),
            is_ending: false,
            has_said_disc: false,
            has_written: false,
            has_hung_up: false,
            place,
            ahead: None,
        })
    }

    fn run_as_guest(&mut self, gateway: &Gateway, tenancy: &Tenancy) -> io::Result<()> {
        let pid = onecopy_os::peer_pid(&self.stream)?;
        if let Err(error) = tenancy.arrive(pid) {
            tenancy.part(pid, Parting::Left { has_written: false });
            return Err(io::Error::other(error));
        }
        let ending = self.run(gateway);
        self.workers = None;
        // A reader can never show by a write that it was no probe.
        let is_no_probe = self.has_written || gateway.volume.is_read_only();
        // A client that a stop has cut off may close its other connections, and come back.
        let has_written = is_no_probe && !gateway.is_stopping.load(SeqCst);
        let has_left = ending.as_ref().map_or_else(is_hang_up, |&it| it);
        tenancy.part(pid, if has_left { Parting::Left { has_written } } else { Parting::Cut });
        ending.map(drop)
    }

    /// Returns whether it was the client that ended it.
    fn run(&mut self, gateway: &Gateway) -> io::Result<bool> {
        let mut last_work = clock::now();
        while !self.is_done() {
            let mut progressed = self.receive(gateway)? | self.advance()?;
            if gateway.is_stopping.load(SeqCst) {
                break;
            }
            progressed |= self.send()?;
            let now = clock::now();
            if progressed {
                last_work = now;
            } else if !spin::goes_on(now, last_work + gateway.spin) {
                self.sleep()?;
            }
        }
        Ok(self.is_ending || self.has_hung_up)
    }

    fn is_done(&self) -> bool {
        self.is_ending
            && match self.has_hung_up {
                true => writes(&self.jobs, &self.workers) == 0,
                false => {
                    self.jobs.is_empty()
                        && self.workers.as_ref().is_none_or(Workers::is_empty)
                        && self.outbound.is_empty()
                }
            }
    }

    /// Fails, unless the client said `DISC` and others can be made to wait for its writes.
    fn outlast_client(&mut self) -> io::Result<()> {
        self.has_hung_up = true;
        self.jobs.abandon_reads();
        self.workers.iter().for_each(Workers::abandon_reads);
        // One that has only stopped reading must count as gone for the others too.
        let _ = self.stream.shutdown(Shutdown::Both);
        let goes_on = self.place.is_some()
            && (self.has_said_disc || self.inbound.rest_ends_in_disc(&self.stream));
        goes_on.then_some(()).ok_or(ErrorKind::BrokenPipe.into())
    }

    fn wants_bytes(&self) -> bool {
        !self.is_ending && self.ahead.is_none() && self.inbound.is_hungry()
    }

    /// Like the other steps, returns whether it got anywhere.
    fn receive(&mut self, gateway: &Gateway) -> io::Result<bool> {
        let mut progressed = false;
        if self.wants_bytes()
            && let Some(count) = unless_blocked(self.inbound.fill(&self.stream))?
        {
            (progressed, self.is_ending) = (true, count == 0);
        }
        self.ahead =
            self.place.as_ref().filter(|_| self.inbound.has_bytes()).and_then(Place::ahead);
        while !self.is_ending
            && self.ahead.is_none()
            && let Some((header, payload)) = self.inbound.next(|it| match self.has_hung_up {
                // Reads that nobody awaits take no room, and those that have some keep no write out.
                true => {
                    !it.command.writes()
                        || self.outbound.admit(it, writes(&self.jobs, &self.workers) < MAX_REQUESTS)
                }
                false => self.outbound.admit(it, false),
            })?
        {
            self.has_written |= header.command.writes();
            match header.range(self.size) {
                _ if header.command == Command::Disconnect => {
                    (self.is_ending, self.has_said_disc) = (true, true)
                }
                _ if self.has_hung_up && !header.command.writes() => {}
                Ok(_) if self.is_read_only && header.command.writes() => {
                    self.outbound.push((header, Err(Errno::Forbidden)));
                }
                Ok(_) if header.command == Command::Status && !self.has_status => {
                    self.outbound.push((header, Err(Errno::Invalid)));
                }
                Ok(range) if !range.is_empty() => {
                    let is_in_long_run = self.runs.extend(header.command, &range);
                    self.start(Order { header, range, payload, is_in_long_run }, gateway);
                }
                nothing_to_do => {
                    self.outbound.push((header, nothing_to_do.map(|_| Body::Bytes(Vec::new()))))
                }
            }
            progressed = true;
        }
        Ok(progressed)
    }

    fn start(&mut self, order: Order, gateway: &Gateway) {
        // With one request at a time, nothing would overlap.
        if !gateway.workforce.wants(&order.header) || self.outbound.has_one_request() {
            return self.jobs.add(order);
        }
        // Workers only add speed, so without files or threads for them it goes on alone.
        let start = || Workers::start(gateway, tie(&self.place, &self.stream)).ok();
        self.workers = self.workers.take().or_else(start);
        match &mut self.workers {
            Some(workers) => workers.add(order),
            None => self.jobs.add(order),
        }
    }

    fn advance(&mut self) -> io::Result<bool> {
        let mut progressed = self.jobs.advance();
        self.jobs.replies().for_each(|reply| self.outbound.push(reply));
        while let Some(workers) = &mut self.workers
            && let Some(reply) = workers.next_reply()?
        {
            self.outbound.push(reply);
            progressed = true;
        }
        Ok(progressed)
    }

    fn send(&mut self) -> io::Result<bool> {
        if self.outbound.is_empty() {
            return Ok(false);
        }
        match self.outbound.send(&self.stream) {
            Err(error) if is_hang_up(&error) => {
                if !self.has_hung_up {
                    self.outlast_client()?;
                }
                self.outbound.send(io::sink()).map(|()| true)
            }
            sent => Ok(unless_blocked(sent)?.is_some()),
        }
    }

    fn sleep(&mut self) -> io::Result<()> {
        let mut interest = PollFlags::empty();
        interest.set(PollFlags::IN, self.wants_bytes());
        interest.set(PollFlags::OUT, !self.outbound.is_empty());
        // A hang-up is reported whatever the interest.
        let socket = (!self.has_hung_up).then(|| PollFd::new(&self.stream, interest));
        let ahead = self.ahead.as_ref().map(|it| PollFd::new(&it.life, PollFlags::empty()));
        let (storage, listings) = self.jobs.sources()?;
        let worked = self.workers.as_ref().map(Workers::descriptor);
        let others = [storage, listings.map(AsFd::as_fd), worked]
            .map(|source| source.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN)));
        let mut sources: Vec<_> = [socket, ahead].into_iter().chain(others).flatten().collect();
        unless_blocked(poll(&mut sources, None).map_err(Into::into))?;
        listings.inspect(|it| it.note_wake_up());
        self.workers.iter().for_each(Workers::note_wake_up);
        if !self.has_hung_up && sources[0].revents().intersects(PollFlags::HUP | PollFlags::ERR) {
            self.outlast_client()?;
        }
        Ok(())
    }
}

impl Drop for Connection {
    /// Writes that are still under way keep the socket open, and must see that it has ended.
    fn drop(&mut self) {
        let _ = self.stream.shutdown(Shutdown::Both);
    }
}

/// The socket whose hang-up ends a connection's writes.
fn tie<'a>(place: &'a Option<Place>, stream: &'a UnixStream) -> BorrowedFd<'a> {
    place.as_ref().map_or(stream, |it| &it.member.life).as_fd()
}

fn writes(jobs: &Jobs, workers: &Option<Workers>) -> usize {
    jobs.writes() + workers.as_ref().map_or(0, Workers::writes)
}

fn is_hang_up(error: &io::Error) -> bool {
    use ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
    matches!(error.kind(), UnexpectedEof | BrokenPipe | ConnectionReset)
}

fn unless_blocked<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    result.map(Some).or_else(|error| match error.kind() {
        ErrorKind::WouldBlock | ErrorKind::Interrupted => Ok(None),
        _ => Err(error),
    })
}
