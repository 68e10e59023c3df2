//! Serves one process's map link: says when we lead, pushes changes, gives leases, and takes
//! proposals and calls.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use onecopy_auth::Holder;
use onecopy_cluster::Interest;
use onecopy_cluster::messages::{
    Answer, FromLink, KEEPALIVE, MAX_PROPOSALS, MAX_SERVER_REQUEST, MapMark, ToLink,
};
use onecopy_map_rules::MapEdit;
use onecopy_map_rules::link::Lists;
use onecopy_map_rules::runs::Run;
use onecopy_wire::health::Report;
use onecopy_wire::history::Epoch;
use onecopy_wire::map::{Change, MapUpdate, Proposal, ShardEntry};
use onecopy_wire::notes::Note;
use onecopy_wire::space::SpaceReport;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Version};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::framed::{Ended, Framed};
use crate::node::Node;
use crate::notes;
use crate::runs::ServerLock;
use crate::{calls, echoes, leading, rights, set_back, signs_of_life, space, tunnels};

/// How many frames of one link's proposals may be uncommitted. Later ones are gathered into one, and
/// only when that is full is the link no longer read. A server repeats its proposals during a slow
/// commit, and would take a leader that did not answer its pings for out of reach.
const IN_FLIGHT: usize = 32;
/// How many of one link's calls may be under way.
const MAX_CALLS: usize = 4;
/// Between a leader's tries to be confirmed for a watch.
const PAUSE: Duration = Duration::from_millis(100);
/// From this version on, a link takes edits of the lists, and primaries tell nodes their floors.
const FLAT_COSTS: ClusterVersion = ClusterVersion(7);
/// Before it, a node hears of a floor this often, if it has risen by [`FLOOR_STEP`]. Its retries then
/// reach back no further than a shard's receipts, however long it has been idle.
const FLOOR_PERIOD: Duration = Duration::from_millis(500);
const FLOOR_STEP: u64 = 256;
/// How long `status` tells of a server that refused the map. One that is restarted asks again.
const REFUSAL_LIFE: Duration = Duration::from_secs(60);

/// The servers that have refused this coordinator's map, and have not taken it since.
#[derive(Default)]
pub struct Refusers(Mutex<BTreeMap<ServerId, Refusal>>);

struct Refusal {
    at: Instant,
    /// It has seen a later map of the same history.
    is_ahead: bool,
}

impl Refusers {
    /// Those that have done so lately.
    pub fn list(&self) -> Vec<ServerId> {
        let all = self.0.lock();
        all.iter().filter(|(_, it)| it.at.elapsed() < REFUSAL_LIFE).map(|(&id, _)| id).collect()
    }

    /// Whether `change` goes on without a server that is ahead of the map. That one may have gone on
    /// alone, so its partner's blocks may be old.
    fn forbids(&self, entry: &ShardEntry, change: Change) -> bool {
        let is_ahead = |id| self.0.lock().get(&id).is_some_and(|it| it.is_ahead);
        entry.in_sync().any(|it| change.leaves_out(it.server) && is_ahead(it.server))
    }

    /// A refusal says whether the holder is ahead.
    fn note(&self, holder: &Holder, refusal: Option<bool>) {
        match (holder, refusal) {
            (&Holder::Server(id), Some(is_ahead)) => {
                self.0.lock().insert(id, Refusal { at: Instant::now(), is_ahead })
            }
            (Holder::Server(id), None) => self.0.lock().remove(id),
            _ => None,
        };
    }
}

/// When each server last showed this coordinator that it runs.
#[derive(Default)]
pub struct Heartbeats(Mutex<BTreeMap<ServerId, Instant>>);

impl Heartbeats {
    pub fn age(&self, server: ServerId) -> Option<Duration> {
        self.0.lock().get(&server).map(Instant::elapsed)
    }

    pub fn note(&self, server: ServerId) {
        self.0.lock().insert(server, Instant::now());
    }
}

pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    let _listing = node.linked.list(framed.caller()?);
    let _use = node.expiries.note_use(framed.peer(), framed.caller()?.0);
    let is_server = matches!(framed.peer().holder, Holder::Server(_));
    let longest =
        if is_server { MAX_SERVER_REQUEST } else { calls::longest_request(&framed.peer().holder) };
    let mut link = Link {
        node,
        framed,
        watch: None,
        lists: None,
        server_lock: ServerLock::default(),
        introduced: None,
        running: None,
        epoch: None,
        last_sent: Instant::now(),
        floors: BTreeMap::new(),
        floors_told: Instant::now(),
    };
    let mut reign = node.reign.subscribe();
    let mut ledger = node.machine.ledger.subscribe();
    let mut epoch = node.machine.epoch.subscribe();
    let mut in_flight = FuturesUnordered::new();
    let mut calls = FuturesUnordered::new();
    let mut pleas = FuturesUnordered::new();
    let mut vouches = FuturesUnordered::new();
    let mut gathered = Vec::new();
    // Setting a timer for each message would cost more than most messages do.
    let mut quiet = pin!(sleep(KEEPALIVE));
    link.announce().await?;
    loop {
        // They were meant for an earlier reign, or rest on another history.
        if link.watch.is_none() {
            gathered.clear();
        }
        while in_flight.len() < IN_FLIGHT && !gathered.is_empty() {
            link.server_lock.check()?;
            let frame = Vec::from_iter(gathered.drain(..gathered.len().min(MAX_PROPOSALS)));
            let server = rights::check_proposals(&link.framed.peer().holder, &frame)?;
            in_flight.push(propose(node, server, frame));
        }
        if vouches.is_empty() {
            vouches.extend(link.awaited_server().map(|server| vouch(node, server)));
        }
        let has_room = gathered.len() < MAX_PROPOSALS;
        tokio::select! {
            _ = reign.changed() => link.announce().await?,
            _ = epoch.changed() => link.tell_epoch().await?,
            _ = ledger.changed(), if link.watch.is_some() => link.push(BTreeSet::new()).await?,
            Some(shards) = in_flight.next() => link.push(shards).await?,
            Some(answer) = calls.next() => link.send(answer).await?,
            Some(_) = pleas.next() => {}
            Some(()) = vouches.next() => {}
            challenged = link.server_lock.challenged() => {
                challenged?;
                link.send(ToLink::Challenge).await?;
            }
            message = link.framed.receive(longest), if has_room => {
                match message? {
                    FromLink::Watch { interest, seen, told, has_map } => {
                        link.start(interest, seen, told, has_map).await?;
                    }
                    FromLink::Resume => {
                        let knows = || format!("{} has seen it", link.framed.peer().holder);
                        node.machine.store.earlier_run.get_or_init(knows);
                    }
                    FromLink::Introduce(run) => {
                        rights::check_run(&link.framed.peer().holder, &run)?;
                        link.introduced = Some(run);
                    }
                    FromLink::Alive(run) => link.server_lock.defend(node, link.framed, run).await?,
                    FromLink::Heartbeat => link.answer_heartbeat().await?,
                    FromLink::Call(number, _) if calls.len() == MAX_CALLS => {
                        let busy = Answer::TryAgain("the link has too many calls".into());
                        link.send(ToLink::Answer(number, busy)).await?;
                    }
                    FromLink::Call(number, call) => {
                        let answer = calls::answer_on_link(node, link.framed, call);
                        calls.push(answer.map(move |it| ToLink::Answer(number, it)));
                    }
                    FromLink::AskLease(seen, note) => link.give_lease(seen, note).await?,
                    FromLink::Stranded => {
                        let is_server = matches!(link.framed.peer().holder, Holder::Server(_));
                        if is_server && pleas.is_empty() {
                            pleas.push(leading::ask_for_lead(node));
                        }
                    }
                    FromLink::Health(report) => link.judge(&report).await?,
                    FromLink::Space(report) => link.note_space(report)?,
                    FromLink::Ping => link.keep_alive().await?,
                    FromLink::Propose(proposals) if proposals.len() > MAX_PROPOSALS => {
                        let reason = format!("a frame may hold {MAX_PROPOSALS} proposals at most");
                        return Err(Ended::Rejected(reason));
                    }
                    FromLink::Propose(proposals) => {
                        gathered.retain(|it| !proposals.iter().any(|later| replaces(later, it)));
                        gathered.extend(proposals);
                    }
                }
            }
            () = sleep_until(link.floors_told + FLOOR_PERIOD), if link.needs_floors() => {
                link.push_floors().await?;
            }
            () = &mut quiet => {
                if link.last_sent.elapsed() >= KEEPALIVE {
                    link.keep_alive().await?;
                }
                quiet.as_mut().reset(link.last_sent + KEEPALIVE);
            }
        }
    }
}

/// Whether a proposal that waits can go, as a `later` one asks for as much.
fn replaces(later: &Proposal, earlier: &Proposal) -> bool {
    (later.shard, later.revision) == (earlier.shard, earlier.revision)
        && match (later.change, earlier.change) {
            (Change::Floor(later), Change::Floor(earlier)) => later >= earlier,
            (later, earlier) => later == earlier,
        }
}

/// Returns the shards whose entries answer the proposals: none, unless a majority has seen them.
async fn propose(node: &Node, server: ServerId, mut proposals: Vec<Proposal>) -> BTreeSet<ShardId> {
    let shards = proposals.iter().map(|proposal| proposal.shard).collect();
    proposals.retain(|it| {
        let ledger = node.machine.ledger.borrow();
        let (map, shard) = (ledger.state.map(), it.shard.0 as usize);
        rights::concerns(server, it, map)
            && !matches!(it.change, Change::Absent(id) if space::is_cut_from(node, id, server))
            && !map.shards.get(shard).is_some_and(|entry| node.refusers.forbids(entry, it.change))
    });
    if node.proposals.submit(proposals).await { shards } else { BTreeSet::new() }
}

async fn vouch(node: &Node, server: ServerId) {
    if !node.proposals.edit(MapEdit::Awaited(server, None)).await {
        sleep(PAUSE).await;
    }
}

struct Link<'a> {
    node: &'a Node,
    framed: &'a mut Framed,
    /// What it wants, and how far it has been told.
    watch: Option<(Interest, Option<MapMark>)>,
    /// Those that it has, once this watch has told it anything.
    lists: Option<Lists>,
    server_lock: ServerLock,
    /// The server's process, until its watch shows that it is of our history.
    introduced: Option<Run>,
    /// The server, once its lanes have spoken. Until then its store may yet refuse the first map.
    running: Option<ServerId>,
    /// The last that it was told.
    epoch: Option<Epoch>,
    last_sent: Instant,
    /// Those that a node has been told for their own sake.
    floors: BTreeMap<ShardId, Version>,
    floors_told: Instant,
}

impl Link<'_> {
    /// The server, if it runs under this leader's map and that still waits for it.
    fn awaited_server(&self) -> Option<ServerId> {
        // The link of one that has frozen or vanished stays open, and must not unmute it.
        let is_heard = |&id: &ServerId| signs_of_life::is_lately(self.node.heartbeats.age(id));
        let server = self.running.filter(|_| self.watch.is_some())?;
        let is_awaited = self.node.machine.ledger.borrow().state.awaited().contains_key(&server);
        (is_awaited && self.node.reign.borrow().is_some()).then_some(server).filter(is_heard)
    }

    async fn announce(&mut self) -> Result<(), Ended> {
        self.watch = None;
        let reign = *self.node.reign.borrow();
        self.tell_epoch().await?;
        match reign {
            Some(reign) => self.send(ToLink::Leading(reign)).await,
            None => {
                self.send(ToLink::NotLeading(self.node.why_not_leading())).await?;
                let Some(leader) = tunnels::offer(self.node, self.framed) else { return Ok(()) };
                self.send(ToLink::Follows(leader)).await
            }
        }
    }

    async fn tell_epoch(&mut self) -> Result<(), Ended> {
        let epoch = *self.node.machine.epoch.borrow();
        if self.epoch.replace(epoch) == Some(epoch) {
            return Ok(());
        }
        self.send(ToLink::Epoch(epoch)).await
    }

    async fn keep_alive(&mut self) -> Result<(), Ended> {
        let leading = self.node.reign.borrow().is_some();
        // The reason for not leading may have changed, and a link that waits shows it.
        if leading { self.send(ToLink::StillHere).await } else { self.announce().await }
    }

    /// One that gives no lease yet does not answer, as a server counts on those that do.
    async fn answer_heartbeat(&mut self) -> Result<(), Ended> {
        let Holder::Server(server) = self.framed.peer().holder else { return Ok(()) };
        self.node.heartbeats.note(server);
        if self.node.raft().is_err() {
            return Ok(());
        }
        self.framed.reply(ToLink::Heard).await
    }

    /// Only a server that follows this leader's map is heard.
    async fn judge(&mut self, report: &Report) -> Result<(), Ended> {
        let (node, holder) = (self.node, &self.framed.peer().holder);
        if *holder != Holder::Server(report.author.server) {
            return Err(holder.may_not("reporting on a server's partners").into());
        }
        if self.watch.is_none() {
            return Ok(());
        }
        let judgement = {
            let ledger = node.machine.ledger.borrow();
            let mut judge = node.judge.lock();
            judge.note_heard_by_majority(
                echoes::heard_by_majority(node),
                echoes::heard_steadily(node),
            );
            let (now, map) = (node.uptime(), ledger.state.map());
            let judgement = judge.hear(now, report, map);
            judge.take_probes(now, report, map).into_iter().for_each(|it| node.runs.probe(it));
            judgement
        };
        if report.disputes.iter().any(|it| it.is_delayed.0 || it.fell_silent.0 || it.has_failed) {
            node.echoes.hurry();
        }
        self.send(ToLink::Judgement(judgement)).await
    }

    fn note_space(&mut self, report: SpaceReport) -> Result<(), Ended> {
        let holder = &self.framed.peer().holder;
        let Holder::Server(server) = *holder else {
            return Err(holder.may_not("reporting a server's space").into());
        };
        self.running = Some(server);
        if self.watch.is_some() {
            self.node.disks.note(server, report);
        }
        Ok(())
    }

    async fn give_lease(&mut self, seen: MapMark, note: Note) -> Result<(), Ended> {
        let (node, holder) = (self.node, &self.framed.peer().holder);
        let Holder::Server(server) = *holder else {
            return Err(holder.may_not("asking for a server's lease").into());
        };
        self.running = Some(server);
        match notes::lease(node, &notes::arrival(server, seen, note)?) {
            // It does not count as a keepalive, which also tells a link why nobody leads.
            Some(promise) => self.framed.reply(ToLink::Promise(promise)).await,
            None => Ok(()),
        }
    }

    async fn start(
        &mut self,
        interest: Interest,
        seen: Option<MapMark>,
        told: Option<MapMark>,
        has_map: bool,
    ) -> Result<(), Ended> {
        let ledger = &self.node.machine.ledger;
        let unknown = || seen.into_iter().chain(told).find(|&it| !ledger.borrow().has_passed(it));
        // A first map must be fresh. And only a true leader can say that a link knows too much.
        if (!has_map || unknown().is_some())
            && let Err(reason) = self.node.confirm().await
        {
            self.send(ToLink::NotLeading(reason)).await?;
            sleep(PAUSE).await;
            return self.announce().await;
        }
        let refusal = unknown().map(|mark| ledger.borrow().history == Some(mark.history));
        self.node.refusers.note(&self.framed.peer().holder, refusal);
        if let (Some(true), Holder::Server(server)) = (refusal, &self.framed.peer().holder) {
            set_back::note_refusal(self.node, *server).await;
        }
        if let Some(is_ours) = refusal {
            self.watch = None;
            return self.send(if is_ours { ToLink::SetBack } else { ToLink::OtherHistory }).await;
        }
        if let Some(run) = self.introduced.take() {
            set_back::check_memory(&ledger.borrow(), run.member.server, seen)?;
            self.server_lock.seek(self.node, self.framed, run).await?;
        }
        (self.watch, self.lists) = (Some((interest, seen.filter(|_| has_map))), None);
        self.push(BTreeSet::new()).await
    }

    fn needs_floors(&self) -> bool {
        matches!(self.watch, Some((Interest::Everything, _)))
            && self.framed.version().min(self.node.machine.ledger.borrow().state.map().version)
                < FLAT_COSTS
    }

    async fn push_floors(&mut self) -> Result<(), Ended> {
        let mut risen = BTreeSet::new();
        for entry in &self.node.machine.ledger.borrow().state.map().shards {
            let told = self.floors.get(&entry.shard).copied().unwrap_or_default();
            if entry.floor.0.abs_diff(told.0) >= FLOOR_STEP {
                self.floors.insert(entry.shard, entry.floor);
                risen.insert(entry.shard);
            }
        }
        self.floors_told = Instant::now();
        self.push(risen).await
    }

    /// Sends what has changed, and the entries of `asked` whether they have or not.
    async fn push(&mut self, mut asked: BTreeSet<ShardId>) -> Result<(), Ended> {
        let Some((interest, since)) = &mut self.watch else { return Ok(()) };
        let (mark, mut update, known) = {
            let ledger = self.node.machine.ledger.borrow();
            let mut update = ledger.changes(*since, *interest);
            for entry in &update.shards {
                asked.remove(&entry.shard);
            }
            let shards = &ledger.state.map().shards;
            update.shards.extend(asked.iter().filter_map(|shard| shards.get(shard.0 as usize)));
            let mut lists = self.node.lists.lock();
            lists.follow(ledger.state.map());
            (ledger.mark(), update, self.lists.replace(lists.clone()))
        };
        let knows_epoch = since.replace(mark).is_some_and(|known| known.epoch == mark.epoch);
        if update == MapUpdate::default() && knows_epoch {
            return Ok(());
        }
        let known = known.filter(|_| self.framed.version() >= FLAT_COSTS);
        match known.and_then(|it| it.shorten(&mut update)) {
            Some(basis) => self.send(ToLink::Edit(mark, update, basis)).await,
            None => self.send(ToLink::Update(mark, update)).await,
        }
    }

    async fn send(&mut self, message: ToLink) -> Result<(), Ended> {
        self.last_sent = Instant::now();
        self.framed.reply(message).await
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{Incarnation, Member};

    use super::*;

    #[test]
    fn no_shard_goes_on_without_a_server_that_has_seen_a_later_map() {
        let home = [ServerId(0), ServerId(1)];
        let [ahead, other] = home.map(|server| Member { server, incarnation: Incarnation(1) });
        let unformed = ShardEntry::unformed(ShardId(0), home);
        let entry = ShardEntry { primary: Some(ahead), mirror: Some(other), ..unformed };
        let takeover = Change::Members { primary: other, mirror: None, position: Version::ZERO };
        let refusers = Refusers::default();
        let forbidden = [Some(false), Some(true), None].map(|refusal| {
            refusers.note(&Holder::Server(ahead.server), refusal);
            refusers.forbids(&entry, takeover)
        });
        assert_eq!(forbidden, [false, true, false]);
    }
}
