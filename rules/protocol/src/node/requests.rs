//! Turns callers' operations into requests, and sends them again until they are answered.

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::session::{Action, Failure, Placement, Request, Source, Write};
use onecopy_wire::{BlockAddr, Bytes, Content, ShardId, Time, checksum};

use super::queue::{InFlight, Queue, SentWrite, Waiter};
use super::window::Direction;
use super::{Frames, Io, Node, OpId, Operation, Outcome};
use crate::guard::Guard;
use crate::known_map::is_deleted;

impl<F: Frames + ?Sized> Node<F> {
    /// Starts an operation. The caller bounds how many are outstanding.
    pub fn submit(
        &mut self,
        io: &mut Io<'_, F>,
        op: OpId,
        addr: BlockAddr,
        operation: Operation<F::Page>,
    ) {
        self.submit_by(io, op, addr, operation, io.now + self.settings.timeout);
    }

    /// The same, with a deadline of its own. See [`Self::next_deadline`].
    pub fn submit_by(
        &mut self,
        io: &mut Io<'_, F>,
        op: OpId,
        addr: BlockAddr,
        operation: Operation<F::Page>,
        deadline: Time,
    ) {
        if is_deleted(&self.volumes, addr) {
            return io.net.complete(op, Outcome::Failed(Failure::UnknownVolume));
        }
        self.deadlines.note(io.now, deadline, addr);
        let waiter = Waiter { op, operation, deadline, write: None, check: None };
        let mut queue = self.queues.remove(&addr).unwrap_or_default();
        let is_next = queue.is_idle()
            || queue.in_flight.is_none() && waiter.is_reader() && queue.awaits_checks();
        queue.waiters.push(waiter);
        if is_next {
            return self.advance(io, addr, queue);
        }
        self.send_check(io, addr, &mut queue);
        self.queues.insert(addr, queue);
    }

    /// Answers the waiters who now hit, and sends a request for the next. Puts the queue back.
    pub(super) fn advance(
        &mut self,
        io: &mut Io<'_, F>,
        addr: BlockAddr,
        mut queue: Queue<F::Page>,
    ) {
        assert!(queue.in_flight.is_none(), "a block has one request in flight");
        queue.is_deferred = false;
        let readers = queue.readers();
        if readers > 0
            && let Some((version, page)) = self.frames.hit(addr, io.now)
        {
            for waiter in queue.waiters.drain(..readers) {
                let outcome = Outcome::Read { page: page.clone(), version, source: Source::Local };
                io.net.complete(waiter.op, outcome);
            }
        }
        self.drop_abandoned(io, addr, &mut queue);
        if queue.waiters.is_empty() {
            return;
        }
        if let Some(server) = self.reach_primary(io, self.shard_of(addr))
            && !self.defer(io, server, addr, &mut queue)
        {
            queue.in_flight = Some(match queue.readers() {
                0 if matches!(queue.waiters[0].operation, Operation::Claim) => {
                    self.remove_frame(io, addr);
                    self.send_request(io, server, addr, Action::Claim, 1)
                }
                0 if matches!(queue.waiters[0].operation, Operation::Settle) => {
                    self.send_request(io, server, addr, Action::Settle, 1)
                }
                0 => {
                    // A block's writes go one at a time, so a wait would hold up all behind it.
                    if queue.waiters.len() > 1 {
                        self.link(server).hurry_next_request();
                    }
                    self.send_write(io, server, addr, &mut queue.waiters[0])
                }
                readers => self.send_read(io, server, addr, &queue.waiters[..readers]),
            });
        }
        self.queues.insert(addr, queue);
    }

    /// The shard's primary, if it is connected.
    pub(super) fn reach_primary(
        &mut self,
        io: &mut Io<'_, F>,
        shard: ShardId,
    ) -> Option<ServerLane> {
        self.shard(shard).primary().filter(|&server| self.reach(io, server))
    }

    /// Sends a request for each block of the chosen shards that has waiters and none in flight.
    pub(super) fn send_waiting(
        &mut self,
        io: &mut Io<'_, F>,
        chosen: impl Fn(&ShardEntry) -> bool,
    ) {
        let shards = &self.shards;
        self.busy_shards.retain(|shard| !chosen(&shards[shard.0 as usize].entry));
        let waiting = self.queues.extract_if(|addr, queue| {
            queue.in_flight.is_none()
                && !queue.is_deferred
                && chosen(&shards[addr.shard(shards.len()).0 as usize].entry)
        });
        let mut waiting: Vec<_> = waiting.collect();
        waiting.sort_by_key(|(_, queue)| queue.waiters.first().map(|waiter| waiter.deadline));
        for (addr, queue) in waiting {
            self.advance(io, addr, queue);
        }
    }

    pub(super) fn send_request(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        action: Action<'_>,
        covers: usize,
    ) -> InFlight {
        let id = self.send_action(io, server, addr, action);
        let link = self.link(server);
        link.asked(io.now);
        link.requests += 1;
        let direction = Direction::of_action(&action);
        if let Some(direction) = direction {
            *link.window.in_flight(direction) += 1;
        }
        let is_reclaim = matches!(action, Action::Reclaim { .. });
        self.reclaimer.reclaims += usize::from(is_reclaim);
        InFlight { id, server, sent: io.now, covers, is_reclaim, direction }
    }

    /// Returns the id that the reply will have.
    pub(super) fn send_action(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        action: Action<'_>,
    ) -> u64 {
        let id = self.next_number();
        let term = self.shard(self.shard_of(addr)).entry.term;
        let (volumes_revision, generation) = (self.volumes.revision, self.generation());
        let request = Request { id, addr, term, volumes_revision, generation, action };
        self.traffic.note_request();
        self.link(server).send_request(io, server, request);
        id
    }

    /// Accounts for a request that is no longer in flight.
    pub(super) fn retire(&mut self, request: InFlight) {
        let link = self.link(request.server);
        link.requests = link.requests.checked_sub(1).expect("a request ends once");
        if let Some(direction) = request.direction {
            *link.window.in_flight(direction) -= 1;
        }
        self.reclaimer.reclaims = self.reclaimer.reclaims.strict_sub(request.is_reclaim.into());
    }

    pub(super) fn abandon_requests(&mut self, shards: &[ShardId]) {
        let mut abandoned = Vec::new();
        self.queues.retain(|addr, queue| {
            if shards.contains(&addr.shard(self.shards.len())) {
                abandoned.extend(queue.in_flight.take());
                queue.is_deferred = false;
                queue.waiters.iter_mut().for_each(|waiter| waiter.check = None);
            }
            !queue.is_idle()
        });
        for request in abandoned {
            self.retire(request);
        }
    }

    fn send_read(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        readers: &[Waiter<F::Page>],
    ) -> InFlight {
        // The request tells the primary that the grant is unused, so a suspended frame must go. A
        // hidden one stays, to be reclaimed if the answer is only a loan, unless it is an engine's.
        if self
            .frames
            .get(addr)
            .is_some_and(|(frame, page)| !self.is_hidden(frame) || page.is_none())
        {
            self.revoke_frame(io, addr);
        }
        let caches = self.frames.capacity() > 0
            && readers.iter().any(|waiter| matches!(waiter.operation, Operation::Read));
        let action = if caches { Action::Read } else { Action::Scan };
        self.send_request(io, server, addr, action, readers.len())
    }

    fn send_write(
        &mut self,
        io: &mut Io<'_, F>,
        server: ServerLane,
        addr: BlockAddr,
        waiter: &mut Waiter<F::Page>,
    ) -> InFlight {
        let Operation::Write { ref page, if_version, placement } = waiter.operation else {
            unreachable!("the first waiter is no reader")
        };
        if Guard::WriterHidesFrame.holds() {
            self.remove_frame(io, addr);
        }
        let shard = self.shard_of(addr);
        let sent = waiter.write.get_or_insert_with(|| {
            let number = self.next_number();
            let shard = self.shard(shard);
            assert!(shard.unconfirmed.back() < Some(&number), "write numbers rise");
            shard.unconfirmed.push_back(number);
            let checksum = page.as_deref().map(|bytes| checksum(bytes)).unwrap_or_default();
            SentWrite {
                number,
                moment: io.now.0 as u32,
                checksum,
                after: shard.seen.max(shard.entry.floor),
                open_attempts: 0,
            }
        });
        let write = Write {
            number: sent.number,
            confirmed_below: self.shard(shard).unconfirmed[0],
            moment: sent.moment,
            retry_after: (sent.open_attempts > 0).then_some(sent.after),
            heard: self.link(server).time,
            if_version,
            placement: match placement {
                Placement::Keep if self.frames.capacity() == 0 => Placement::Evict,
                placement => placement,
            },
            content: page
                .as_deref()
                .map(|it| Content { checksum: sent.checksum, bytes: Bytes(it) }),
        };
        sent.open_attempts += 1;
        self.send_request(io, server, addr, Action::Write(write), 1)
    }
}
