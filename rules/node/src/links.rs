//! The node's connections: dialling, renewing leases, and noticing a server that does not answer.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_wire::lanes::ServerLane;
use onecopy_wire::session::{Action, Request, ToNode, ToServer};
use onecopy_wire::version::Since;
use onecopy_wire::{LogicalTime, ServerId, ShardId, Time};

use super::congestion::Congestion;
use super::credit::WriteTime;
use super::flows::Flows;
use super::handshakes::MOST_IDLE;
use super::resting::Usage;
use super::retries::Retries;
use super::traffic::Traffic;
use super::ways::{Way, Ways};
use super::{Frames, Io, Node, NodeIo, Rank};
use onecopy_protocol::copies::CopyEvent;
use onecopy_protocol::timing::REDIAL;

/// A lease is renewed once less than this is left. Any later, and the server would no longer count
/// the node as heard lately.
const RENEW_BELOW: Duration = Duration::from_millis(525);
/// With less than this left, the renewal goes along with a request, and so needs no packet.
const RENEW_ALONG_BELOW: Duration = Duration::from_millis(800);
/// The least time between renewals, which also test a connection that has requests waiting.
const RENEW_GAP: Duration = Duration::from_millis(150);
/// A session is left once its lease has been out for this long.
const LAPSE_PATIENCE: Duration = Duration::from_secs(1);
/// A server's partners are asked who leads after it has been silent for this long.
const UNREACHABLE: Duration = Duration::from_secs(1);
const ASKING_GAP: Duration = Duration::from_millis(250);
/// A server is told when calls have waited this long to be sent.
const LONG_QUEUE: Duration = Duration::from_secs(2);
const MAX_BACK_OFF: Duration = Duration::from_millis(250);
/// The same after a dial that had no answer, if the server is in sync for none of the link's shards.
/// No call waits for it, and a crowd's dials could keep it from ever catching up.
pub(super) const MAX_IDLE_BACK_OFF: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum State {
    #[default]
    Unwanted,
    /// It is wanted, and waits for room for its first dial.
    Queued,
    Dialling(Time),
    Up,
    /// It has said its last word to leave a relay, and waits for the server to hang up.
    Parting,
    DownUntil(Time),
}

#[derive(Default)]
pub(super) struct Link {
    /// The shards that the server stores in this lane.
    pub shards: Vec<ShardId>,
    state: State,
    /// See [`MAX_IDLE_BACK_OFF`].
    rests_until: Time,
    /// When it was last wanted for a purpose, not just to know it.
    needed: Option<Time>,
    /// When it was last wanted to say who leads in place of a partner.
    consulted: Option<Time>,
    /// Since when it owes an answer, or a welcome.
    pub silent_since: Option<Time>,
    pub ways: Ways,
    /// When it was last dialled or probed.
    pub tried: Time,
    /// How many requests are in flight.
    pub requests: usize,
    /// The last that the server has told on this connection.
    pub time: LogicalTime,
    /// The server has been away, so an idle connection to it may be dead.
    pub is_in_doubt: bool,
    pub congestion: Congestion,
    pub flows: Flows,
    pub write_time: WriteTime,
    pub usage: Usage,
    /// By the server's word.
    pub is_crowded: bool,
    /// It is asked for no other lane's hot block until then.
    pub lends_from: Time,
    is_hurried: bool,
    /// The calls that have run out of time, and that the server has not been told of.
    timed_out: u32,
    /// Its sessions need no look before this, unless the server speaks.
    calm_until: Time,
    /// When the first lease that has frames ends, as of the last look since a renewal.
    first_lapse: Option<Time>,
    renewed: Time,
    /// When the last renewal that it answered was asked for.
    pub answered: Time,
    /// The least time that a renewal or a dial has taken.
    quickest: Option<Duration>,
    /// The time that the last took.
    pub round_trip: Duration,
    /// How long its last welcome took.
    dial_took: Duration,
    asked_partners: Time,
}

impl Link {
    pub fn is_wanted(&self) -> bool {
        self.state != State::Unwanted
    }

    pub fn is_up(&self) -> bool {
        self.state == State::Up
    }

    pub fn is_dialling(&self) -> bool {
        matches!(self.state, State::Dialling(_))
    }

    /// A call that waits asks for its link at each tick.
    fn has_call(&self, now: Time) -> bool {
        self.requests > 0 || self.needed.is_some_and(|at| now - at < MAX_BACK_OFF)
    }

    /// A call may also wait for its word on a partner.
    pub fn is_awaited(&self, now: Time) -> bool {
        self.has_call(now) || self.consulted.is_some_and(|at| now - at < MAX_BACK_OFF)
    }

    pub fn is_parting(&self) -> bool {
        self.state == State::Parting
    }

    pub fn hear(&mut self, message: &ToNode<'_>) {
        if let ToNode::Reply { time, .. }
        | ToNode::Renewed { time, .. }
        | ToNode::Resume(_, time)
        | ToNode::Time(time) = *message
        {
            self.time = self.time.max(time);
        }
        // Only an answer shows that the connection works both ways.
        match message {
            ToNode::Reply { .. }
            | ToNode::Renewed { .. }
            | ToNode::Attended(_)
            | ToNode::Challenge { .. } => self.heard(),
            ToNode::Time(_) | ToNode::Saturated => {}
            _ => self.calm_until = Time::ZERO,
        }
    }

    fn heard(&mut self) {
        (self.silent_since, self.calm_until) = (None, Time::ZERO);
    }

    pub fn note_renewal(&mut self, asked: Time, now: Time) {
        self.answered = asked;
        self.note_round_trip(now - asked);
        self.flows.note_renewal(asked, now);
    }

    fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = took;
        self.flows.window.note_round_trip(took);
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
    }

    /// Its leases have changed without a word from the server.
    pub fn look_again(&mut self) {
        (self.calm_until, self.renewed) = (Time::ZERO, Time::ZERO);
    }

    pub fn asked(&mut self, now: Time) {
        self.silent_since.get_or_insert(now);
    }

    pub fn hurry_next_request(&mut self) {
        self.is_hurried = true;
    }

    pub fn send_request<P>(
        &mut self,
        io: &mut NodeIo<'_, P>,
        to: ServerLane,
        request: Request<'_>,
        traffic: &Traffic,
    ) {
        let patience = match std::mem::take(&mut self.is_hurried) {
            true => Duration::ZERO,
            false => self.patience(io.now, &request.action, traffic),
        };
        io.net.send_within(to, &ToServer::Request(request), patience);
        self.usage.note_use(io.now);
        if self.usage == Usage::Resting
            || self.first_lapse.is_some_and(|at| at - io.now < RENEW_ALONG_BELOW)
        {
            self.renew(io, (to, request.volumes_revision), patience);
        }
    }

    /// How long a request may wait for others to share its packet.
    fn patience(&self, now: Time, action: &Action<'_>, traffic: &Traffic) -> Duration {
        // A caller who asks one thing at a time would wait in vain.
        let of_any = if self.requests > 0 { self.congestion.patience(now) } else { Duration::ZERO };
        match action {
            // A conditional write that waits is likelier to lose.
            Action::Write(write) if write.if_version.is_none() && self.congestion.is_crowded() => {
                of_any.max(traffic.write_patience(self.write_time.slowest()))
            }
            _ => of_any,
        }
    }

    pub fn calm_until(&self) -> Time {
        self.calm_until
    }

    /// Whether a tick can pass it by, as it does most links of a large cluster.
    fn is_calm(&self, now: Time) -> bool {
        let is_idle = self.silent_since.is_none() && self.requests == 0 && !self.is_in_doubt;
        self.state == State::Up
            && is_idle
            && now < self.calm_until
            && self.flows.is_calm()
            && self.ways.is_calm()
    }

    /// Whether a renewal should show that the link works, or measure it for the calls that wait.
    fn wants_testing(&self, now: Time) -> bool {
        let is_quiet = self.silent_since.is_none_or(|since| now - since > RENEW_GAP);
        self.requests > 0 && is_quiet || self.flows.has_waiters()
    }

    pub fn note_timeout(&mut self) {
        if self.is_up() {
            (self.timed_out, self.is_in_doubt) = (self.timed_out.saturating_add(1), true);
        }
    }

    /// The server cannot see a wait for credit, nor that a caller has given up.
    fn tell_of_waits<P>(&mut self, io: &mut NodeIo<'_, P>, server: ServerLane) {
        if self.timed_out > 0 {
            io.net.send(server, &ToServer::TimedOut(std::mem::take(&mut self.timed_out)));
        }
        if let Some(wait) = self.flows.longest_wait(io.now).filter(|&wait| wait > LONG_QUEUE) {
            io.net.send(server, &ToServer::Queued(Since(wait)));
        }
    }

    pub fn renew<P>(
        &mut self,
        io: &mut NodeIo<'_, P>,
        (server, volumes_revision): (ServerLane, u64),
        patience: Duration,
    ) {
        (self.renewed, self.is_in_doubt, self.first_lapse) = (io.now, false, None);
        if self.usage == Usage::Resting {
            self.usage = Usage::Waking;
        }
        self.asked(io.now);
        io.net.send_within(server, &ToServer::Renew { asked: io.now, volumes_revision }, patience);
    }
}

impl<F: Frames + ?Sized> Node<F> {
    /// A server welcomed the dial.
    pub fn on_connected(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let way = self.link(server).ways.in_use;
        self.retries(server).dials.success = Some(way);
        if let State::Dialling(at) = self.link(server).state {
            self.note_dial_time(io.now - at, true);
        }
        let link = self.link(server);
        if let State::Dialling(at) = link.state {
            link.note_round_trip(io.now - at);
            link.dial_took = io.now - at;
        }
        (link.state, link.time) = (State::Up, LogicalTime::default());
        link.heard();
        link.flows.note_connected();
        link.timed_out = 0;
        link.usage = Usage::Used(io.now);
        link.ways.note_connected(io.now);
        if let Way::Relay(relay) = link.ways.in_use {
            io.net.send(server, &ToServer::Relayed(relay));
        }
        for shard in self.led_by(server) {
            let entry = &self.shard(shard).entry;
            io.net.observe(CopyEvent::Accepts(shard, entry.term, entry.primary));
            io.net.send(server, &self.shard(shard).report());
        }
        self.send_waiting(io, |entry| entry.home.contains(&server.server));
    }

    /// A dial failed or a connection ended.
    pub fn on_disconnected(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let link = self.link(server);
        let was_up = link.state == State::Up;
        let away = io.now - *link.silent_since.get_or_insert(io.now);
        let down = State::DownUntil(io.now + away.min(MAX_BACK_OFF));
        if let State::Dialling(at) = std::mem::replace(&mut link.state, down)
            && io.now - at > MAX_BACK_OFF + link.quickest.unwrap_or_default()
        {
            // At random, or a crowd would come back all at once.
            let part = f64::from(io.net.nonce()) / f64::from(u32::MAX);
            link.rests_until = io.now + (8 * away).min(MAX_IDLE_BACK_OFF).mul_f64(part);
            // A full server ends the oldest dials. That must not bring the next any sooner.
            self.retries(server).dials.put_off(at + REDIAL);
            self.note_dial_time(io.now - at, false);
        }
        if was_up {
            // The next hello tells the server that these sessions are over.
            self.forget_primary(io, &self.led_by(server));
        }
        if self.link(server).ways.has_found(io.now) {
            self.dial(io, server);
        }
    }

    /// Whether it knows of every deletion that any primary knew of at `since`. Until then it asks
    /// them, so call it again.
    pub fn hear_of_deletions(&mut self, io: &mut Io<'_, F>, since: Time) -> bool {
        let primaries = BTreeSet::from_iter(self.shards.iter().filter_map(|it| it.primary()));
        let (mut has_heard, volumes_revision) = (!primaries.is_empty(), self.volumes.revision);
        for server in primaries {
            if self.link(server).answered >= since {
                continue;
            }
            has_heard = false;
            let renewed = self.link(server).renewed;
            if self.reach(io, server) && (renewed < since || io.now - renewed >= RENEW_GAP) {
                self.link(server).renew(io, (server, volumes_revision), Duration::ZERO);
            }
        }
        has_heard
    }

    /// A dial failed as another process has this node's id there. Unless some lane
    /// [`Self::has_link_below`] the result, this one is the copy and must be closed. So where each
    /// got to some servers first, the one that has the lowest stays.
    pub fn on_refused_as_copy(&mut self, io: &mut Io<'_, F>, server: ServerLane) -> Rank {
        self.on_disconnected(io, server);
        self.rank_of(server)
    }

    /// Whether it has a connection of a lower rank. Ask every lane.
    pub fn has_link_below(&mut self, refused: Rank) -> bool {
        let open = self.links.iter().filter(|(_, link)| link.state == State::Up);
        let lower = Vec::from_iter(open.map(|it| *it.0).filter(|&it| self.rank_of(it) < refused));
        // A copy also believes in the original's connections, until it tries them.
        lower.iter().for_each(|&server| self.link(server).is_in_doubt = true);
        !lower.is_empty()
    }

    /// How long ago it sent the last renewal that `server` answered. An idle connection carries
    /// none, so this also has it tried, for the next question.
    pub fn last_heard(&mut self, now: Time, server: ServerId) -> Option<Duration> {
        let mut answered = Time::ZERO;
        for lane in self.links_with(server) {
            let link = self.link(lane);
            (link.is_in_doubt, answered) = (true, answered.max(link.answered));
        }
        (answered > Time::ZERO).then(|| now - answered)
    }

    /// Whether the server is connected. If it was never needed before, it is dialled.
    pub(super) fn reach(&mut self, io: &mut Io<'_, F>, server: ServerLane) -> bool {
        self.link(server).needed = Some(io.now);
        self.want(io, server)
    }

    fn want(&mut self, io: &mut Io<'_, F>, server: ServerLane) -> bool {
        let state = self.link(server).state;
        if state == State::Unwanted {
            self.dial_or_queue(io, server);
        }
        state == State::Up
    }

    fn dial_or_queue(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        match self.has_room_to_dial(io, self.links[&server].is_awaited(io.now)) {
            true => self.dial(io, server),
            false => self.link(server).state = State::Queued,
        }
    }

    pub(super) fn tend_links(&mut self, io: &mut Io<'_, F>) {
        if self.links.is_calm(io.now) {
            return;
        }
        // A server that stores nothing has no session and no request, and may be gone for good.
        let lends = |at: &ServerLane| self.hot.values().any(|it| it.server == at.server);
        for (server, _) in self.links.extract_if(|at, link| link.shards.is_empty() && !lends(at)) {
            io.net.disconnect(server);
        }
        // Two partners that lose each other tell by their nodes which of them is cut off, so a node
        // that stays comes to know every server, one in each tick.
        let is_new = |node: &Self, it| !node.links[&it].is_wanted() && node.keeps_in_touch(it);
        let may_dial = self.may_get_in_touch();
        let find = || self.links.iter().find(|(at, link)| !link.is_wanted() && is_new(self, **at));
        let first_new = may_dial.then(find).flatten().map(|(&at, _)| at);
        if let Some(first) = first_new {
            for lane in self.links_with(first.server) {
                if is_new(self, lane) {
                    self.dial_or_queue(io, lane);
                }
            }
        }
        let wanted =
            self.links.iter().filter(|(_, link)| link.is_wanted() && !link.is_calm(io.now));
        let mut due = Vec::from_iter(wanted.map(|(&server, _)| server));
        if due.is_empty() && may_dial && first_new.is_none() && self.retries.is_empty() {
            self.links.calm_down();
        }
        self.count_late_servers(&due);
        // With room for only some handshakes, those that have waited longest go first.
        if due.len() > MOST_IDLE || self.handshakes.are_many_late {
            due.sort_by_cached_key(|server| self.links[server].tried);
        }
        due.into_iter().for_each(|server| self.tend_link(io, server));
        self.retries.retain(|_, it| it.end_tick(io.now));
    }

    fn tend_link(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let link = &self.links[&server];
        let silence = link.silent_since.map_or(Duration::ZERO, |at| self.stalls.waited(at));
        let dial_time = (silence > UNREACHABLE).then(|| self.dial_time()).flatten();
        // A node that reaches nobody may be far from all.
        let patience = REDIAL + dial_time.unwrap_or(2 * REDIAL);
        match link.state {
            State::Up | State::Parting if silence > patience => self.hang_up(io, server),
            State::Up => {
                self.tell_demands(io, server);
                self.tend_leases(io, server);
            }
            State::Dialling(at) if self.stalls.waited(at) > patience => self.hang_up(io, server),
            State::Queued => self.dial_or_queue(io, server),
            State::DownUntil(_) if io.now < link.rests_until && !self.is_in_sync(server) => {}
            State::DownUntil(at) if io.now >= at => self.redial(io, server, silence),
            _ => {}
        }
        self.tend_ways(io, server, silence);
        self.send_deferred(io, server);
        if silence > UNREACHABLE + dial_time.unwrap_or_default() {
            self.ask_partners(io, server);
        }
    }

    pub(super) fn retries(&mut self, at: ServerLane) -> &mut Retries {
        self.retries.entry(at.server).or_default()
    }

    /// Lets the servers free all its grants, even those of sessions that it has yet to hear of.
    pub(super) fn say_goodbye(&self, io: &mut Io<'_, F>) {
        for (&server, _) in self.links.iter().filter(|(_, link)| link.state == State::Up) {
            io.net.send(server, &ToServer::Goodbye);
        }
    }

    /// The quickest dial of its open connections. So much of a silence is the node's own distance.
    pub(super) fn dial_time(&self) -> Option<Duration> {
        self.links.values().filter(|it| it.state == State::Up).map(|it| it.dial_took).min()
    }

    /// Its round trip to the nearest server, with no queue on the way.
    pub(super) fn distance(&self) -> Duration {
        self.links.values().filter_map(|link| link.quickest).min().unwrap_or_default()
    }

    /// Those that share its requests.
    pub(super) fn links_in_use(&self) -> usize {
        match self.shares.count() {
            1 => self.links.len(),
            _ => self.links.wanted(),
        }
    }

    pub(super) fn led_by(&self, server: ServerLane) -> Vec<ShardId> {
        let stored = self.links[&server].shards.iter().copied();
        stored.filter(|shard| self.shards[shard.0 as usize].primary() == Some(server)).collect()
    }

    pub(super) fn is_in_sync(&self, server: ServerLane) -> bool {
        let mut shards = self.links[&server].shards.iter();
        shards.any(|shard| self.shards[shard.0 as usize].entry.has_in_sync(server.server))
    }

    fn redial(&mut self, io: &mut Io<'_, F>, server: ServerLane, silence: Duration) {
        // Nodes begin at different lanes, so that those fill together.
        let lane = self.ticks % self.lanes.of(server.server).lanes().count();
        let is_awaited = self.links[&server].is_awaited(io.now);
        // Once the server has welcomed one, calls wait for no more dials than their own.
        let is_freed = is_awaited && self.retries(server).dials.success.is_some();
        if (usize::from(server.lane.0) == lane || is_awaited)
            && self.has_room_to_dial(io, is_awaited)
            && (is_freed || !self.is_behind_a_dial(io.now, server))
            && self.retries(server).dials.take(io.now, server.lane, silence.min(MAX_BACK_OFF))
        {
            self.dial(io, server);
        }
    }

    /// Whether a link that is down lets a dial of its server end first, so that a slow one sets the
    /// pace. A call waits only behind another call's.
    pub(super) fn is_behind_a_dial(&self, now: Time, server: ServerLane) -> bool {
        let is_awaited = self.links[&server].is_awaited(now);
        let mut siblings = self.links_with(server.server).into_iter().map(|it| &self.links[&it]);
        siblings.any(|it| it.is_dialling() && it.is_awaited(now) >= is_awaited)
    }

    fn dial(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let dial = self.lane.dial(self.next_number());
        self.handshakes.dialling.insert(server);
        let link = self.link(server);
        (link.state, link.tried) = (State::Dialling(io.now), io.now);
        link.asked(io.now);
        let (probed, route) = (link.ways.note_dial(io.now), self.lanes.route_to(server));
        let Some(way) = probed else { return io.net.connect(server, dial, route) };
        io.net.connect_by(way, server, dial, route);
        io.net.drop_probes(server);
    }

    /// Leaves a relay. Without the node's own word, the server would wait out its lease.
    pub(super) fn part(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        self.forget_primary(io, &self.led_by(server));
        io.net.send(server, &ToServer::Parting);
        let link = self.link(server);
        link.state = State::Parting;
        link.asked(io.now);
    }

    pub(super) fn hang_up(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        io.net.disconnect(server);
        self.on_disconnected(io, server);
    }

    fn tend_leases(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let link = &self.links[&server];
        if io.now - link.renewed < RENEW_GAP {
            return;
        }
        let mut is_suspect = link.is_in_doubt || link.wants_testing(io.now);
        let (mut lapsed, mut first_lapse, mut first_end) = (Vec::new(), Time::NEVER, Time::NEVER);
        for &id in &link.shards {
            let shard = &self.shards[id.0 as usize];
            // A mirror gets its shard back only once it hears a node, and an idle connection may be dead.
            if shard.entry.mirror.is_some_and(|it| it.server == server.server)
                && shard.entry.home[0] == server.server
            {
                is_suspect |= io.now - link.renewed >= REDIAL;
                first_end = first_end.min(link.renewed + REDIAL);
            }
            if let Some(session) = shard.session.filter(|session| session.server == server)
                && matches!(link.usage, Usage::Used(_))
            {
                if shard.held > 0 {
                    first_lapse = first_lapse.min(session.until);
                }
                first_end = first_end.min(session.until + LAPSE_PATIENCE);
                if self.stalls.waited(session.until) > LAPSE_PATIENCE {
                    lapsed.push(id);
                }
            }
        }
        for shard in lapsed {
            self.leave_session(io, shard);
        }
        let volumes_revision = self.volumes.revision;
        let (link, left) = (self.link(server), first_lapse - io.now);
        link.first_lapse = Some(first_lapse);
        link.calm_until = first_end.min(io.now + left.saturating_sub(RENEW_BELOW));
        if is_suspect || left < RENEW_BELOW && !self.try_rest(io, server) {
            let link = self.link(server);
            link.tell_of_waits(io, server);
            link.renew(io, (server, volumes_revision), Duration::ZERO);
        }
    }

    /// Only while a call waits, and until it knows that they have taken over. A silent partner's own
    /// partners are not asked, or one call would come to wait for every link, for as long as they are down.
    fn ask_partners(&mut self, io: &mut Io<'_, F>, server: ServerLane) {
        let link = self.link(server);
        if !link.has_call(io.now) || io.now - link.asked_partners < ASKING_GAP {
            return;
        }
        link.asked_partners = io.now;
        let mut partners = BTreeMap::<ServerLane, Vec<ShardId>>::new();
        for &shard in &self.links[&server].shards {
            let entry = &self.shards[shard.0 as usize].entry;
            let partner = entry.partner_of(server.server);
            if entry.primary.is_none_or(|it| it.server != partner) {
                partners.entry(self.lanes.locate(partner, shard)).or_default().push(shard);
            }
        }
        for (partner, shards) in partners {
            self.link(partner).consulted = Some(io.now);
            if self.want(io, partner) {
                io.net.send(partner, &ToServer::WhoLeads(shards));
                if self.finds_no_way(server) {
                    io.net.send(partner, &ToServer::NoWay(server));
                }
                // A link that speaks and does not hear would keep out the dials of other lanes.
                self.link(partner).is_in_doubt = true;
            }
        }
    }
}
