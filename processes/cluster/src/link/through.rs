//! A server's way through one gatherer: a connection with a thread that reads it, and a tunnel in it to
//! each coordinator. Lanes send on it themselves.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use onecopy_auth::Credential;
use onecopy_map_rules::witness::{NoteKind, Target, Way};
use onecopy_net::{Connection, NetError, admin};
use onecopy_os::sync::Mutex;
use onecopy_os::thread;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::ServerId;
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::Note;
use onecopy_wire::version::Build;

use super::Shared;
use super::lines::SILENCE;
use crate::bundles::{
    FromGatherer, GatheredAnswer, GatheredNote, MAX_PARCELS, Parcel, ToGatherer, Tunnel,
};
use crate::connection::after;
use crate::messages::KEEPALIVE;

/// The most notes that wait for a tunnel to open. Later ones displace them.
const MAX_HELD: usize = 16;

pub(super) struct Through {
    pub gatherer: ServerId,
    credential: Credential,
    state: Mutex<State>,
}

struct State {
    connection: Option<Arc<Connection>>,
    lines: BTreeMap<u32, Line>,
    last_used: Instant,
}

/// To one coordinator.
#[derive(Default)]
struct Line {
    /// Whether the gatherer has said that it has a connection there.
    is_reached: bool,
    tunnel: Option<Tunnel>,
    /// How many it has had.
    tunnels: u32,
    /// Since when that has owed an answer, and has said nothing.
    silent_since: Option<Instant>,
    last_heard: Option<Instant>,
    held: VecDeque<GatheredNote>,
}

impl Through {
    /// If it gets no thread, the next request for a lease tries again.
    pub fn start(shared: &Arc<Shared>, gatherer: ServerId) {
        let lines = shared.roster.to_dial().iter().map(|it| (it.id, Line::default())).collect();
        let state = Mutex::new(State { connection: None, lines, last_used: Instant::now() });
        let way = Arc::new(Self { gatherer, credential: shared.credential.clone(), state });
        shared.notes.edit_lines(|lines| {
            let (own, shared) = (Arc::clone(&way), Arc::clone(shared));
            if lines.gathered.iter().all(|it| it.gatherer != gatherer)
                && thread::spawn("gathered", move || own.run(&shared)).is_ok()
            {
                lines.gathered.push(way);
            }
        });
    }

    pub fn coordinators(&self) -> Vec<u32> {
        self.state.lock().lines.keys().copied().collect()
    }

    /// Sends it to those of the `targets` that are meant for this way.
    pub fn send(&self, targets: &[Target], seen: MapMark, note: &Note) {
        let (mut state, mut urgency, mut parcels) =
            (self.state.lock(), NoteKind::Lease, Vec::new());
        for &Target { coordinator, kind, .. } in targets.iter().filter(|it| it.way == self.way()) {
            state.last_used = Instant::now();
            let line = state.lines.entry(coordinator).or_default();
            line.hold(GatheredNote(kind, seen, note.clone()));
            let own = line.take_due(&self.credential, coordinator);
            let is_opening = !own.is_empty() && !line.held.is_empty();
            urgency = urgency.max(if is_opening { NoteKind::Write } else { kind });
            parcels.extend(own);
        }
        state.send(urgency, parcels);
    }

    fn way(&self) -> Way {
        Way::Through(self.gatherer)
    }

    fn is_wanted(&self) -> bool {
        self.state.lock().last_used.elapsed() < SILENCE
    }

    fn run(self: Arc<Self>, shared: &Shared) {
        while self.is_wanted() {
            if let Err(error) = self.listen(shared) {
                tracing::debug!("the way through server {}: {error}", self.gatherer);
            }
            let mut state = self.state.lock();
            state.connection.take().inspect(|it| it.hang_up());
            state.lines.values_mut().for_each(|it| (it.is_reached, it.tunnel) = (false, None));
            drop(state);
            std::thread::sleep(HEARTBEAT);
        }
        shared.notes.edit_lines(|lines| lines.gathered.retain(|it| !Arc::ptr_eq(it, &self)));
    }

    /// Serves one connection until it fails, or has been silent for long.
    fn listen(&self, shared: &Shared) -> Result<(), NetError> {
        let Some(address) = shared.address_of(self.gatherer) else { return Ok(()) };
        let (address, credential) = (address.as_str(), &self.credential);
        let connection = admin::dial_gatherer(address, self.gatherer, credential, KEEPALIVE)?;
        let receive = |connection: &Connection| connection.receive(MAX_PARCELS, after(SILENCE));
        connection.send(&Build::THIS)?;
        connection.agree_with(connection.version().decode(&receive(&connection)?)?)?;
        let connection = Arc::clone(self.state.lock().connection.insert(connection.into()));
        loop {
            let (from, answers) =
                self.take(shared, connection.version().decode(&receive(&connection)?)?);
            for GatheredAnswer(kind, promise) in answers {
                promise
                    .into_iter()
                    .for_each(|it| shared.note_promise(from, (self.way(), kind), it));
                (kind == NoteKind::Write).then(|| shared.release_notes(None));
            }
        }
    }

    /// Gives a coordinator, and its answers.
    fn take(&self, shared: &Shared, message: FromGatherer) -> (u32, Vec<GatheredAnswer>) {
        let (FromGatherer::Reached(from) | FromGatherer::Parcel(from, _)) = message;
        let mut state = self.state.lock();
        let line = state.lines.entry(from).or_default();
        let mut answers = Vec::new();
        match message {
            FromGatherer::Reached(_) => (line.is_reached, line.tunnel) = (true, None),
            FromGatherer::Parcel(_, parcel) => answers = line.receive(&parcel),
        }
        let pass = line.tunnel.as_ref().and_then(Tunnel::peer);
        if !pass.is_some_and(|it| shared.roster.trusts_pass(it)) {
            answers.clear();
        }
        let parcels = line.take_due(&self.credential, from);
        state.send(NoteKind::Write, parcels);
        (from, answers)
    }
}

impl State {
    fn send(&self, kind: NoteKind, parcels: Vec<(u32, Parcel)>) {
        if let Some(connection) = self.connection.as_ref().filter(|_| !parcels.is_empty()) {
            connection.send_or_hang_up(&ToGatherer { kind, parcels });
        }
    }
}

impl Line {
    fn hold(&mut self, note: GatheredNote) {
        self.held.drain(..self.held.len().saturating_sub(MAX_HELD - 1));
        self.held.push_back(note);
    }

    /// One that has failed stays silent, and so is replaced in a while.
    fn receive(&mut self, parcel: &Parcel) -> Vec<GatheredAnswer> {
        let tunnel = self.tunnel.as_mut().filter(|it| it.number() == parcel.tunnel);
        let Some(Ok(answers)) = tunnel.map(|it| it.receive(&parcel.bytes)) else {
            return Vec::new();
        };
        (self.silent_since, self.last_heard) = (None, Some(Instant::now()));
        answers
    }

    /// Opens a tunnel if notes wait for one. A coordinator forgets one that is idle.
    fn take_due(&mut self, credential: &Credential, to: u32) -> Vec<(u32, Parcel)> {
        let is_lost =
            self.silent_since.or(self.last_heard).is_some_and(|at| at.elapsed() >= SILENCE);
        if self.is_reached && !self.held.is_empty() && (self.tunnel.is_none() || is_lost) {
            self.tunnels += 1;
            self.tunnel = Some(Tunnel::dial(self.tunnels, credential, to));
            self.silent_since = None;
        }
        let Some(tunnel) = &mut self.tunnel else { return Vec::new() };
        let mut parcels = Vec::from_iter(tunnel.pending());
        if tunnel.peer().is_some() {
            parcels.extend(self.held.drain(..).map(|it| tunnel.seal(&it)));
        }
        if !parcels.is_empty() {
            self.silent_since.get_or_insert_with(Instant::now);
        }
        parcels.into_iter().map(|it| (to, it)).collect()
    }
}
