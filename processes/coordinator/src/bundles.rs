//! Serves a gatherer. Each note comes through its server's own tunnel, and is judged as if it had
//! come directly. The gatherer's credential counts for nothing in it.
//!
//! The writer's thread does the flushes, so leases wait for no disk here either.

use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use onecopy_auth::Holder;
use onecopy_cluster::bundles::{
    Bundle, GatheredAnswer, GatheredNote, MAX_BUNDLE, MAX_MEMBERS, Parcel, Tunnel,
};
use onecopy_cluster::messages::KEEPALIVE;
use onecopy_map_rules::witness::{Arrival, LEASE_LINGER, NoteKind, Taken};
use onecopy_os::clock;
use onecopy_wire::Time;
use onecopy_wire::notes::Giver;
use tokio::time::{Instant, interval, sleep};

use crate::framed::{Ended, Framed};
use crate::node::Node;
use crate::notes::{self, Early};

/// A connection or a tunnel on which nothing has been read for this long is closed.
const SILENCE: Duration = KEEPALIVE.saturating_mul(5);
/// With so many bundles behind a disk that hangs, further ones are answered with what is flushed.
const MAX_WAITING: usize = 256;

/// The gatherer's number for a server's connection, and that one's for its tunnel.
type Origin = (u64, u32);

/// The writes' notes of one bundle, and as whom they were taken.
struct Waiting(Vec<(Origin, Taken)>, Giver);

struct Gathered<'a> {
    node: &'a Node,
    /// By the gatherer's number, each with when it was last read.
    tunnels: BTreeMap<u64, (Tunnel, Time)>,
    early: Early<Origin>,
    answer: Bundle,
}

pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    let (tunnels, early, answer) = Default::default();
    let mut gathered = Gathered { node, tunnels, early, answer };
    let (mut ledger, mut ticks) = (node.machine.ledger.subscribe(), interval(SILENCE));
    let (mut flushes, mut linger) = (FuturesOrdered::new(), pin!(sleep(Duration::ZERO)));
    let (mut heard, mut is_owed) = (clock::now(), false);
    loop {
        let mut is_due = false;
        let writes = tokio::select! {
            bundle = framed.receive(MAX_BUNDLE) => {
                heard = clock::now();
                if !std::mem::replace(&mut is_owed, true) {
                    linger.as_mut().reset(Instant::now() + LEASE_LINGER);
                }
                gathered.open(heard, bundle?)
            }
            _ = ledger.changed(), if !gathered.early.is_empty() => {
                gathered.early.take_timely(node, clock::now())
            }
            Some(done) = flushes.next() => {
                gathered.promise(done);
                while let Some(Some(done)) = flushes.next().now_or_never() {
                    gathered.promise(done);
                }
                is_due = true;
                Vec::new()
            }
            () = &mut linger, if is_owed => {
                is_due = true;
                Vec::new()
            }
            _ = ticks.tick() => {
                if clock::now() - heard >= SILENCE {
                    return Ok(());
                }
                gathered.tunnels.retain(|_, (_, read)| heard < *read + SILENCE);
                Vec::new()
            }
        };
        match gathered.take(writes) {
            Some(taken) if flushes.len() < MAX_WAITING && !gathered.has_flushed(&taken) => {
                flushes.push_back(node.machine.store.witness.flush().map(|()| taken));
            }
            taken => taken.into_iter().for_each(|it| gathered.promise(it)),
        }
        if (is_due || flushes.is_empty()) && (is_owed || !gathered.answer.parcels.is_empty()) {
            let parcels = std::mem::take(&mut gathered.answer.parcels);
            framed.reply(Bundle { parcels, ..gathered.answer }).await?;
            is_owed = false;
        }
    }
}

impl Gathered<'_> {
    /// Answers the requests for a lease, and gives the writes' notes.
    fn open(&mut self, now: Time, bundle: Bundle) -> Vec<(Origin, Arrival)> {
        self.answer.sent = bundle.sent;
        let mut writes = Vec::new();
        for (member, parcel) in bundle.parcels {
            let origin = (member, parcel.tunnel);
            // What one server has sent must not end the others' way. It finds its tunnel silent.
            for (kind, arrival) in self.read(now, member, parcel).unwrap_or_default() {
                match kind {
                    NoteKind::Write => writes.push((origin, arrival)),
                    NoteKind::Lease => {
                        self.send(origin, &GatheredAnswer(kind, notes::lease(self.node, &arrival)));
                    }
                }
            }
        }
        writes
    }

    fn read(&mut self, now: Time, member: u64, parcel: Parcel) -> Option<Vec<(NoteKind, Arrival)>> {
        let known = self.tunnels.get(&member).map(|(it, _)| it.number());
        // A server that dials again leaves a tunnel behind.
        if known.map_or(self.tunnels.len() < 4 * MAX_MEMBERS, |it| it < parcel.tunnel) {
            let tunnel = Tunnel::accept(parcel.tunnel, &self.node.credential);
            self.tunnels.insert(member, (tunnel, now));
        }
        let (tunnel, read) =
            self.tunnels.get_mut(&member).filter(|it| it.0.number() == parcel.tunnel)?;
        let Ok(notes) = tunnel.receive(&parcel.bytes) else {
            self.tunnels.remove(&member);
            return None;
        };
        *read = now;
        self.answer.parcels.extend(tunnel.pending().map(|it| (member, it)));
        let Holder::Server(server) = tunnel.peer()?.holder else { return None };
        let arrive = |GatheredNote(kind, seen, note): GatheredNote| {
            let is_own = note.author.server == server;
            Some((kind, notes::arrival(server, seen, note).ok().filter(|_| is_own)?))
        };
        notes.into_iter().map(arrive).collect()
    }

    fn take(&mut self, writes: Vec<(Origin, Arrival)>) -> Option<Waiting> {
        writes.first()?;
        let (taken, giver) =
            notes::take(self.node, &Vec::from_iter(writes.iter().map(|it| &it.1)))?;
        let taken = writes.iter().zip(taken).filter_map(|((origin, _), it)| Some((*origin, it?)));
        let waiting = Waiting(taken.collect(), giver);
        self.early.keep(self.node, clock::now(), writes.into_iter());
        Some(waiting)
    }

    fn has_flushed(&self, Waiting(taken, _): &Waiting) -> bool {
        let witness = self.node.machine.store.witness.lock();
        taken.iter().all(|(_, it)| witness.has_flushed(it))
    }

    fn promise(&mut self, Waiting(taken, giver): Waiting) {
        for (origin, taken) in taken {
            let promise = self.node.machine.store.witness.lock().promise(taken, giver.clone());
            self.send(origin, &GatheredAnswer(NoteKind::Write, Some(promise)));
        }
    }

    fn send(&mut self, (member, number): Origin, answer: &GatheredAnswer) {
        if let Some((tunnel, _)) =
            self.tunnels.get_mut(&member).filter(|it| it.0.number() == number)
        {
            self.answer.parcels.push((member, tunnel.seal(answer)));
        }
    }
}
