//! The coordinators, as one linearizable service around the production map rules.
//!
//! Proposals and updates may be late, lost, repeated and out of order. A watcher that could not be
//! reached gets the whole map once it can.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use onecopy_map_rules::health::Judge;
use onecopy_map_rules::link::{KEEPALIVE, Proposals};
use onecopy_map_rules::{Action, MapEdit, MapState, Order, VolumeEdit, VolumeRef};
use onecopy_protocol::guard::Guard;
use onecopy_wire::history::Epoch;
use onecopy_wire::map::{
    Change, ClusterMap, MapUpdate, Proposal, ServerInfo, Servers, ShardEntry, Volume, Volumes,
};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId, Term, Time, Version, VolumeId};

use crate::config::Config;
use crate::coverage::Path;
use crate::dice::ms;
use crate::model::workload::Cores;
use crate::timeline::{Event, Host, Input, Process};
use crate::trace::Short;
use crate::world::World;

const LATEST: Duration = ms(4000);
/// How often the leader copies its positions into the map.
const COPY_GAP: Duration = ms(1000);

/// Volumes are named for their ids.
pub fn volume_action(id: u32, edit: VolumeEdit) -> Action {
    Action::Volume { volume: VolumeRef { id: VolumeId(id), name: format!("v{id}") }, edit }
}

fn names_new_primary(proposal: &Proposal, entry: &ShardEntry) -> bool {
    proposal.shard == entry.shard
        && matches!(proposal.change, Change::Members { primary, .. } if entry.primary != Some(primary))
}

/// How many of these are not floors.
fn changes(proposals: &[Proposal]) -> usize {
    proposals.iter().filter(|it| !matches!(it.change, Change::Floor(_))).count()
}

pub struct Coordinators {
    state: MapState,
    /// Their ids count up here, so that the later is the greater.
    epoch: Epoch,
    /// Every update so far, to be sent again late.
    past: Vec<Rc<MapUpdate>>,
    /// How many of those each host has been sent.
    told: BTreeMap<Host, usize>,
    /// A copy of their disks, and how many updates there had been.
    backup: Option<(MapState, usize)>,
    /// Watchers that have missed an update.
    behind: BTreeSet<Host>,
    /// Processes that they neither tell nor hear, as another has taken their server's name, or as
    /// they refuse the map.
    barred: BTreeSet<Host>,
    /// Since when each server's heartbeats have not come.
    silent_since: BTreeMap<Host, Time>,
    /// Since when each server has heard nothing from them.
    deaf_since: BTreeMap<Host, Time>,
    in_flight: BTreeMap<Host, usize>,
    /// What each server's link holds while they have no power.
    pub unsent: BTreeMap<Host, Proposals>,
    /// How much longer than the rest a host's proposals and new positions take.
    pub detours: BTreeMap<Host, Duration>,
    /// The outdated maps that stopped servers will start on.
    held: BTreeMap<Host, ClusterMap>,
    /// They are stopped only for want of a leader.
    pub is_electing: bool,
    /// Their leader's, which goes with it.
    pub judge: Judge,
    pub cores: Cores,
    /// The entries for the next round of updates, while one is under way.
    unpushed: Option<Vec<ShardEntry>>,
    copied: Time,
    orders: u64,
    /// Calls that have reached them.
    pub calls: u64,
    /// Proposals to change an in-sync set that were sent.
    pub proposed: u64,
    /// The position in the last of them.
    pub claimed: Version,
    /// Those that were applied.
    pub applied: u64,
}

impl Coordinators {
    pub fn new(config: &Config) -> Self {
        let unformed = |(shard, &home)| ShardEntry {
            term: Term(config.first_version.0 >> 44),
            start: config.first_version,
            loss_accepted_below: config.first_version,
            ..ShardEntry::unformed(ShardId(shard), home)
        };
        let shards = (0..).zip(&config.homes).map(unformed).collect();
        let info = |id: usize| {
            let domain = config.same_domain.contains(&id).then(|| "shared".into());
            (
                ServerId(id as u32),
                ServerInfo { address: id.to_string(), domain, ..ServerInfo::default() },
            )
        };
        let servers = Servers { revision: 0, by_id: (0..config.servers).map(info).collect() };
        let mut coordinators = Self {
            state: MapState::new(ClusterMap {
                shards,
                servers,
                version: config.version,
                ..ClusterMap::default()
            }),
            epoch: Epoch::default(),
            past: Vec::new(),
            told: BTreeMap::new(),
            backup: None,
            behind: BTreeSet::new(),
            barred: BTreeSet::new(),
            silent_since: BTreeMap::new(),
            deaf_since: BTreeMap::new(),
            in_flight: BTreeMap::new(),
            unsent: BTreeMap::new(),
            detours: BTreeMap::new(),
            held: BTreeMap::new(),
            is_electing: false,
            judge: Judge::default(),
            cores: Cores::default(),
            unpushed: None,
            copied: Time::ZERO,
            orders: 0,
            calls: 0,
            proposed: 0,
            claimed: Version::ZERO,
            applied: 0,
        };
        for (id, &cached) in (1..).zip(&config.volumes) {
            let (name, blocks) = (format!("v{id}"), config.volume_blocks);
            coordinators.execute(Action::CreateCompressedVolume { name, blocks, importing: false });
            coordinators.execute(volume_action(id, VolumeEdit::VictimCache(cached)));
        }
        coordinators
    }

    pub fn map(&self) -> &ClusterMap {
        self.state.map()
    }

    pub fn state(&self) -> &MapState {
        &self.state
    }

    pub fn holds_others_up(&self, server: usize) -> bool {
        self.state.holds_others_up(ServerId(server as u32))
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The map that a server starts on.
    pub fn first_map(&self, host: Host) -> &ClusterMap {
        self.held.get(&host).unwrap_or(self.map())
    }

    pub fn back_up(&mut self) {
        self.backup = Some((self.state.clone(), self.past.len()));
    }

    /// Whoever has heard of a later change refuses their map from now on. Returns the shards whose
    /// members it has forgotten.
    pub fn set_back(&mut self) -> Vec<ShardId> {
        let Some((state, updates)) = self.backup.take() else { return Vec::new() };
        let later = std::mem::replace(&mut self.state, state);
        self.past.truncate(updates);
        self.barred.extend(self.told.iter().filter(|it| *it.1 > updates).map(|it| *it.0));
        let entries = later.map().shards.iter().zip(&self.map().shards);
        entries.filter(|(new, old)| new.revision != old.revision).map(|it| it.0.shard).collect()
    }

    /// Lets a volume grow, though no order could.
    pub fn forget_shrink(&mut self, id: VolumeId) {
        let Volumes { revision, last_id, ref by_id, .. } = self.map().volumes;
        let changed = vec![Volume { shrinking: false, ..by_id[&id].clone() }];
        self.state.edit(MapEdit::Volumes { revision, last_id, changed, removed: Vec::new() });
    }

    /// It runs under their map.
    pub fn stop_awaiting(&mut self, server: ServerId) {
        self.state.edit(MapEdit::Awaited(server, None));
    }

    pub fn bar(&mut self, host: Host) {
        self.barred.insert(host);
    }

    pub fn unbar(&mut self, host: Host) {
        self.barred.remove(&host);
    }

    pub fn is_barred(&self, host: Host) -> bool {
        self.barred.contains(&host)
    }

    /// Whether a proposal of this host may still change more of the map than a floor.
    pub fn awaits(&self, host: Host) -> bool {
        self.in_flight.get(&host).is_some_and(|&count| count > 0)
    }

    /// Carries out an operator's action. One that is refused changes nothing.
    pub fn execute(&mut self, action: Action) -> MapUpdate {
        self.orders += 1;
        let order = Order { id: self.orders, basis: self.state.basis(&action), action };
        self.state.execute(&order, 0).map(|(_, update)| update).unwrap_or_default()
    }
}

impl World {
    pub fn reaches_map(&self, host: Host) -> bool {
        self.is_awake(Host::Coordinators) && self.would_hear_map(host)
    }

    pub(super) fn would_hear_map(&self, host: Host) -> bool {
        !self.network.is_cut(Host::Coordinators, host) && !self.coordinators.is_barred(host)
    }

    /// They have all restarted. Each watcher hears of that with the map that it is sent next.
    pub fn begin_epoch(&mut self) {
        self.coverage.note(Path::NewEpoch, true);
        self.coordinators.epoch.id += 1;
        let has_list = self.coordinators.map().version >= ClusterVersion(6);
        if has_list && self.config.awaits_heirs && Guard::ColdStartAwaitsHeirs.holds() {
            let state = &mut self.coordinators.state;
            state.edits_for_cold_start().into_iter().for_each(|edit| state.edit(edit));
        }
        for (host, mut held) in std::mem::take(&mut self.coordinators.unsent) {
            if self.is_awake(host) {
                self.release_proposals(host, &mut held);
            }
        }
        self.coordinators.behind.extend(self.config.hosts().chain([Host::Clone]));
    }

    /// Sends what a link holds, unless that is of another epoch.
    pub fn release_proposals(&mut self, host: Host, held: &mut Proposals) {
        let leaving = held.release(Some(self.coordinators.epoch), self.clock(host));
        if !self.coverage.note(Path::ProposalOfOldEpoch, leaving.is_empty()) {
            self.propose(host, &leaving);
        }
    }

    /// Follows every change to who runs and what is cut.
    pub fn review_heartbeats(&mut self) {
        if !self.is_awake(Host::Coordinators) {
            self.coordinators.judge = Judge::default();
        }
        let now = self.timeline.now();
        for host in (0..self.config.servers).map(Host::Server).chain([Host::Clone]) {
            let is_heard = self.is_awake(host) && !self.network.is_cut(host, Host::Coordinators);
            let hears = self.reaches_map(host);
            if let (Host::Server(id), true) = (host, is_heard && hears) {
                self.coordinators.stop_awaiting(ServerId(id as u32));
            }
            let Coordinators { silent_since, deaf_since, .. } = &mut self.coordinators;
            for (works, since) in [(is_heard, silent_since), (hears, deaf_since)] {
                if works {
                    since.remove(&host);
                } else {
                    since.entry(host).or_insert(now);
                }
            }
        }
    }

    /// By when, on its own clock, a server should next hear them. That needs both directions.
    pub fn coordinators_due(&self, host: Host) -> Time {
        let Coordinators { silent_since, deaf_since, .. } = &self.coordinators;
        let broken = silent_since.get(&host).into_iter().chain(deaf_since.get(&host)).min();
        let ago = broken.map_or(Duration::ZERO, |&at| self.timeline.now() - at);
        Time((self.clock(host) + KEEPALIVE).0.saturating_sub(ago.as_nanos() as u64))
    }

    pub fn propose(&mut self, host: Host, proposals: &[Proposal]) {
        for proposal in proposals {
            if let Change::Members { position, .. } = proposal.change {
                self.coordinators.claimed = position;
            }
        }
        self.trace(host, format_args!("proposes {proposals:?}"));
        self.machine_mut(host).sent += 1;
        let is_change = |proposal: &&Proposal| matches!(proposal.change, Change::Members { .. });
        self.coordinators.proposed += proposals.iter().filter(is_change).count() as u64;
        let lost = self.network.is_cut(host, Host::Coordinators)
            || self.coordinators.is_barred(host)
            || self.mishap();
        if let (Some(process), false) = (self.process(host), lost) {
            *self.coordinators.in_flight.entry(host).or_default() += changes(proposals);
            let detour = self.coordinators.detours.get(&host).copied().unwrap_or_default();
            let delay = self.map_delay() + detour + self.work_at_leader(host, &proposals);
            self.timeline.after(delay, Event::Propose(process, proposals.to_vec()));
        }
    }

    /// Applies proposals that have arrived and answers them. Returns what watchers must hear of.
    pub fn decide(&mut self, from: Process, proposals: &[Proposal]) -> MapUpdate {
        *self.coordinators.in_flight.entry(from.host).or_default() -= changes(proposals);
        if !self.is_awake(Host::Coordinators) {
            return MapUpdate::default();
        }
        self.coordinators.calls += 1;
        self.raise_floors(|entry| proposals.iter().any(|it| names_new_primary(it, entry)));
        let state = &mut self.coordinators.state;
        let changed = state.propose(proposals, 0);
        let shards = proposals.iter().map(|it| state.map().shards[it.shard.0 as usize]).collect();
        if self.process(from.host) == Some(from) && !self.mishap() {
            self.tell(from.host, &Rc::new(MapUpdate { shards, ..MapUpdate::default() }));
        }
        changed
    }

    /// The leader copies its positions into the map, if that is due.
    pub fn copy_positions(&mut self) {
        let now = self.timeline.now();
        if self.is_awake(Host::Coordinators) && now - self.coordinators.copied >= COPY_GAP {
            self.coordinators.copied = now;
            self.witnesses.let_leader_read_others();
            self.raise_floors(|_| true);
        }
    }

    fn raise_floors(&mut self, is_due: impl Fn(&ShardEntry) -> bool) {
        let due = self.coordinators.map().shards.iter().filter(|it| is_due(it));
        let floors = Vec::from_iter(due.filter_map(|it| self.witnesses.of_leader().floor_for(it)));
        self.coordinators.state.propose(&floors, 0);
    }

    pub fn broadcast(&mut self, update: MapUpdate) {
        for entry in &update.shards {
            self.ledger.note_term(entry.shard, entry.term);
            self.trace(Host::Coordinators, format_args!("commits {:?}", Short(entry)));
        }
        self.coordinators.applied += update.shards.len() as u64;
        if self.config.busy_coordinators && update.volumes.is_none() && update.servers.is_none() {
            let is_pushing = self.coordinators.unpushed.is_some();
            self.coordinators.unpushed.get_or_insert_default().extend(update.shards);
            if !is_pushing {
                self.push_round();
            }
            return;
        }
        self.coordinators.past.push(Rc::new(update));
        let newest = self.coordinators.past.len() - 1;
        let clone = self.machine(Host::Clone).running.then_some(Host::Clone);
        for host in self.config.hosts().chain(clone) {
            self.tell(host, &self.coordinators.past[newest].clone());
            if self.mishap() {
                let stale = self.coordinators.past[self.dice.below(newest + 1)].clone();
                self.tell(host, &stale);
            }
        }
    }

    pub fn hold_map(&mut self, host: Host) {
        if !self.machine(host).running {
            self.coordinators.held.insert(host, self.coordinators.map().clone());
        }
    }

    /// A server that has started on an outdated map gets the present one, some time later.
    pub fn release_map(&mut self, host: Host) {
        if self.coordinators.held.remove(&host).is_some() {
            let delay = self.dice.any_scale(ms(1)..=LATEST);
            let map = Rc::new(self.coordinators.map().clone().into());
            self.wake(host, delay, Input::Map(self.coordinators.epoch, map));
        }
    }

    /// A server has them from a partner, and its lanes hear of them once they are on its disk.
    pub fn take_volumes(&mut self, host: Host, volumes: Volumes) {
        let update = Rc::new(MapUpdate { volumes: Some(volumes), ..MapUpdate::default() });
        let delay = self.map_delay();
        self.wake(host, delay, Input::Map(self.machine(host).epoch, update));
    }

    /// Sends the whole map to the watchers that missed some of it.
    pub fn catch_watchers_up(&mut self) {
        for host in std::mem::take(&mut self.coordinators.behind) {
            self.tell(host, &Rc::new(self.coordinators.map().clone().into()));
        }
    }

    fn tell(&mut self, host: Host, update: &Rc<MapUpdate>) {
        if !self.reaches_map(host) {
            self.coordinators.behind.insert(host);
        } else if self.machine(host).running {
            self.machine_mut(Host::Coordinators).sent += 1;
            self.coordinators.told.insert(host, self.coordinators.past.len());
            let delay = self.map_delay() + self.work_at_leader(host, &**update);
            self.wake(host, delay, Input::Map(self.coordinators.epoch, Rc::clone(update)));
        }
    }

    /// As a real leader does, it goes round its watchers with all that has changed since the last
    /// round, and tells a server only what concerns it.
    pub fn push_round(&mut self) {
        let Some(shards) = self.coordinators.unpushed.take().filter(|it| !it.is_empty()) else {
            return;
        };
        let all = Rc::new(MapUpdate { shards, ..MapUpdate::default() });
        for host in self.config.hosts() {
            let Host::Server(id) = host else {
                self.tell(host, &all);
                continue;
            };
            let own = all.shards.iter().filter(|it| it.involves(ServerId(id as u32)));
            let own = MapUpdate { shards: own.copied().collect(), ..MapUpdate::default() };
            if !own.shards.is_empty() {
                self.tell(host, &Rc::new(own));
            }
        }
        self.coordinators.unpushed = Some(Vec::new());
        let took = self.work_at_leader(Host::Node(0), &());
        self.timeline.after(took, Event::PushRound);
    }

    pub(super) fn mishap(&mut self) -> bool {
        self.dice.chance(self.config.map_mishaps)
    }

    fn map_delay(&mut self) -> Duration {
        self.delay_around(self.config.map_delay)
    }

    pub(super) fn delay_around(&mut self, typical: Duration) -> Duration {
        if self.mishap() { self.dice.up_to(LATEST) } else { self.dice.around(typical) }
    }
}
