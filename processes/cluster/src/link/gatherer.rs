//! Packs other servers' parcels into bundles for each coordinator, and hands the answers back.
//!
//! It has a thread of its own, which starts with the first member. No lane and no disk holds it up.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpStream;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use onecopy_auth::{Channel, Holder};
use onecopy_map_rules::witness::Bundler;
use onecopy_net::{Connection, Framer, NetError, Poller, Waker};
use onecopy_os::{clock, thread};
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::Time;
use onecopy_wire::version::Build;

use super::lines::SILENCE;
use super::{MapLink, Shared};
use crate::CoordinatorEntry;
use crate::bundles::{Bundle, FromGatherer, MAX_MEMBERS, MAX_PARCELS, Parcel, ToGatherer};
use crate::connection::{self, Failure, after};
use crate::messages::{Call, MAX_REPLY, Purpose, Reply};

/// So many bytes leave at once, whatever the pace.
const FULL_BUNDLE: usize = 128 << 10;
/// The poller's key for any connection to a coordinator. A member's is its place.
const TRUNK_KEY: u16 = MAX_MEMBERS as u16;

/// The way in to the thread.
#[derive(Clone)]
pub(super) struct Door(SyncSender<Arrival>, Waker);

enum Arrival {
    Member(TcpStream),
    /// A dial of this coordinator has ended.
    Trunk(u32, Option<Box<Connection>>),
}

struct Gatherer {
    shared: Weak<Shared>,
    door: Door,
    arrivals: Receiver<Arrival>,
    poller: Poller,
    /// By place.
    members: BTreeMap<u16, Member>,
    admitted: u64,
    /// By coordinator. It has none while that is dialled.
    trunks: BTreeMap<u32, Option<Trunk>>,
    groups: usize,
    next_tick: Time,
}

struct Member {
    /// Its low bits are its place.
    number: u64,
    connection: Connection,
    has_greeted: bool,
    heard: Time,
}

/// A connection to a coordinator.
struct Trunk {
    connection: Connection,
    bundler: Bundler<(u64, Parcel)>,
    bytes: usize,
    /// Since when it has owed an answer, and has said nothing.
    silent_since: Option<Time>,
}

impl MapLink {
    /// Gathers for the server that has been welcomed on this socket, and now shakes hands anew.
    pub fn gather_for(&self, socket: TcpStream) -> io::Result<()> {
        let mut slot = self.0.gatherer.lock();
        let door = match &mut *slot {
            Some(door) => door,
            none => none.insert(Gatherer::start(&self.0)?),
        };
        // One that finds no room dials again.
        door.0.try_send(Arrival::Member(socket)).into_iter().for_each(|()| door.1.wake());
        Ok(())
    }
}

impl Gatherer {
    fn start(shared: &Arc<Shared>) -> io::Result<Door> {
        let (poller, (sender, arrivals)) =
            (Poller::new(Duration::ZERO)?, mpsc::sync_channel(MAX_MEMBERS));
        let (door, shared) = (Door(sender, poller.waker()), Arc::downgrade(shared));
        let (members, admitted, trunks, groups, next_tick) = Default::default();
        let own = door.clone();
        let mut gatherer =
            Self { shared, door, arrivals, poller, members, admitted, trunks, groups, next_tick };
        thread::spawn("gatherer", move || while gatherer.round().is_some() {})?;
        Ok(own)
    }

    /// `None` once the link has gone.
    fn round(&mut self) -> Option<()> {
        let bundles = self.trunks.values().flatten().map(|it| it.bundler.deadline(self.groups));
        let tick = if self.members.is_empty() { Time::NEVER } else { self.next_tick };
        let ready = self.poller.wait(bundles.fold(tick, Time::min));
        let keys =
            Vec::from_iter(ready.expect("its descriptors are its own").iter().map(|it| it.key));
        let (shared, now) = (self.shared.upgrade()?, clock::now());
        while let Ok(arrival) = self.arrivals.try_recv() {
            self.admit(&shared, now, arrival);
        }
        for place in keys.iter().map(|&key| key as u16).filter(|&key| key < TRUNK_KEY) {
            if self.read_member(now, place).is_err() {
                self.members.remove(&place);
            }
        }
        let has_answers = keys.contains(&TRUNK_KEY.into());
        self.trunks.retain(|&id, trunk| {
            let Some(trunk) = trunk else { return true };
            let works = !has_answers || trunk.pass_back(id, &self.members).is_ok();
            if now >= trunk.bundler.deadline(self.groups) {
                trunk.send(now);
            }
            works
        });
        if now >= self.next_tick || self.members.is_empty() {
            self.tick(&shared, now);
        }
        Some(())
    }

    fn admit(&mut self, shared: &Shared, now: Time, arrival: Arrival) {
        let watch = |it: &Connection, key| it.watch(&self.door.1, key).is_ok();
        match arrival {
            Arrival::Member(socket) => {
                let tls = Channel::accept_relayed(&shared.credential);
                let connection = Connection::of(socket, Framer::new(tls));
                let place = (0..TRUNK_KEY).find(|it| !self.members.contains_key(it));
                let Some(place) = place.filter(|&it| watch(&connection, it)) else { return };
                self.admitted += 1;
                let number = self.admitted << u16::BITS | u64::from(place);
                self.members
                    .insert(place, Member { number, connection, has_greeted: false, heard: now });
                // Its coordinators are dialled at once.
                self.next_tick = now;
            }
            Arrival::Trunk(id, Some(connection)) if watch(&connection, TRUNK_KEY) => {
                let (connection, (bundler, bytes, silent_since)) =
                    (*connection, Default::default());
                self.trunks.insert(id, Some(Trunk { connection, bundler, bytes, silent_since }));
                let members = self.members.values().filter(|it| it.has_greeted);
                members.for_each(|it| it.connection.send_or_hang_up(&FromGatherer::Reached(id)));
            }
            Arrival::Trunk(id, _) => drop(self.trunks.remove(&id)),
        }
    }

    fn read_member(&mut self, now: Time, place: u16) -> Result<(), NetError> {
        let Some(member) = self.members.get_mut(&place) else { return Ok(()) };
        for body in member.connection.receive_now(MAX_PARCELS)? {
            let (connection, version) = (&member.connection, member.connection.version());
            member.heard = now;
            if !std::mem::replace(&mut member.has_greeted, true) {
                let reached = self.trunks.iter().filter(|(_, it)| it.is_some());
                greet(connection, version.decode(&body)?, reached.map(|(&id, _)| id))?;
                continue;
            }
            let ToGatherer { kind, parcels } = version.decode(&body)?;
            for (to, parcel) in parcels {
                let Some(Some(trunk)) = self.trunks.get_mut(&to) else { continue };
                trunk.bytes += size_of::<Parcel>() + parcel.bytes.len();
                trunk.bundler.add((member.number, parcel), kind);
                (trunk.bytes >= FULL_BUNDLE).then(|| trunk.send(now));
            }
        }
        Ok(())
    }

    /// It dials the coordinators that its own link reaches and trusts, for as long as it has members.
    fn tick(&mut self, shared: &Arc<Shared>, now: Time) {
        (self.next_tick, self.groups) = (now + HEARTBEAT, shared.count_groups());
        self.members.retain(|_, it| now - it.heard < SILENCE);
        let is_wanted = !self.members.is_empty();
        let works = |it: &Trunk| it.silent_since.is_none_or(|since| now - since < SILENCE);
        self.trunks.retain(|_, it| it.as_ref().is_none_or(|it| is_wanted && works(it)));
        for to in shared.roster.to_dial().into_iter().filter(|_| is_wanted) {
            let id = to.id;
            if !self.trunks.contains_key(&id)
                && shared.state.lock().lines.contains_key(&id)
                && shared.roster.trust(id, Instant::now()).is_ok()
            {
                let (shared, door) = (Arc::clone(shared), self.door.clone());
                let dial = move || {
                    let _ = door.0.send(Arrival::Trunk(id, dial(&shared, &to).ok().map(Box::new)));
                    door.1.wake();
                };
                self.trunks.extend(thread::spawn("trunk", dial).map(|_| (id, None)));
            }
        }
    }
}

fn greet(
    member: &Connection,
    build: Build,
    reached: impl Iterator<Item = u32>,
) -> Result<(), NetError> {
    let holder = member.peer().holder;
    if !matches!(holder, Holder::Server(_)) {
        return Err(holder.may_not("noting a server's positions").into());
    }
    member.send_or_hang_up(&Build::THIS);
    member.agree_with(build)?;
    reached.for_each(|id| member.send_or_hang_up(&FromGatherer::Reached(id)));
    Ok(())
}

fn dial(shared: &Shared, to: &CoordinatorEntry) -> Result<Connection, Failure> {
    let connection = connection::dial_aside(&shared.credential, to, Purpose::Call, after(SILENCE))?;
    connection.send(&Call::Gather)?;
    Ok(connection)
}

impl Trunk {
    fn send(&mut self, now: Time) {
        self.bytes = 0;
        self.silent_since.get_or_insert(now);
        self.connection.send_or_hang_up(&Bundle { sent: now, parcels: self.bundler.take(now) });
    }

    fn pass_back(&mut self, from: u32, members: &BTreeMap<u16, Member>) -> Result<(), NetError> {
        for body in self.connection.receive_now(MAX_REPLY)? {
            let reply = self.connection.version().decode(&body)?;
            let Reply::Message(Bundle { sent, parcels }) = reply else { continue };
            self.silent_since = None;
            self.bundler.note_answer(sent);
            for (number, parcel) in parcels {
                let member = members.get(&(number as u16)).filter(|it| it.number == number);
                member.inspect(|it| {
                    it.connection.send_or_hang_up(&FromGatherer::Parcel(from, parcel))
                });
            }
        }
        Ok(())
    }
}
