//! One coordinator: what its tasks share, and its life from recovery to a fatal error.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_cluster::messages::{FOLLOWS, Reign};
use onecopy_cluster::{ClusterFile, CoordinatorEntry, CoordinatorState, VoterSet};
use onecopy_map_rules::health::Judge;
use onecopy_map_rules::link::Lists;
use onecopy_protocol::guard::Guard;
use onecopy_wire::Time;
use openraft::alias::SerdeInstantOf;
use openraft::raft::linearizable_read::LinearizerOption;
use openraft::rt::WatchReceiver;
use openraft::{Instant, LogIdOptionExt, ReadPolicy};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::abandoned::{self, Readers};
use crate::builds::Linked;
use crate::command::{Command, Stamped};
use crate::consensus::{self, LEADER_SILENCE, PEER_TIMEOUT, Raft, Types};
use crate::deciding::Proposals;
use crate::echoes::{self, Echoes};
use crate::expiries::Expiries;
use crate::folds::Folds;
use crate::image::Image;
use crate::ledger::Applied;
use crate::lineage::Lineage;
use crate::links::{Heartbeats, Refusers};
use crate::machine::Machine;
use crate::obstacle::Obstacle;
use crate::peers::{Dialler, Peer, Sender};
use crate::probes::{self, RoundTrips};
use crate::runs::Runs;
use crate::shutdown_images::ShutdownImages;
use crate::space::{self, Disks};
use crate::store::Store;
use crate::vetting::Vetted;
use crate::{Error, floors, host, leading, recovery, succession};

/// How long a caller waits for near coordinators to confirm their leader.
const CONFIRMATION: Duration = Duration::from_millis(600);
pub const HUNG_DISK: Duration = Duration::from_secs(4);
/// An entry may wait for the sync before its own.
const SLOWEST_COMMIT: Duration = HUNG_DISK.saturating_mul(2);
/// Time for an entry to reach Raft's task.
const LEASE_MARGIN: Duration = Duration::from_millis(20);
const NO_MAJORITY: &str = "it has no majority behind it";

pub struct Node {
    pub file: Arc<ClusterFile>,
    pub id: u32,
    /// A node lives for one generation.
    pub voter_set: VoterSet,
    pub majority: usize,
    pub credential: Credential,
    /// Tells this process from an earlier one with the same id.
    pub run: u64,
    pub machine: Machine,
    pub obstacle: Mutex<Obstacle>,
    /// Set while it leads and its ledger is up to date.
    pub reign: watch::Sender<Option<Reign>>,
    /// When it last took the lead, or offered it to a follower that asked.
    pub lead_moved: Mutex<tokio::time::Instant>,
    pub proposals: Proposals,
    pub runs: Runs,
    pub vetted: Arc<Vetted>,
    pub shutdown_images: ShutdownImages,
    pub refusers: Refusers,
    pub linked: Linked,
    pub expiries: Expiries,
    /// The last that any link was sent, for all of them to share.
    pub lists: Mutex<Lists>,
    pub heartbeats: Heartbeats,
    pub judge: Mutex<Judge>,
    pub disks: Disks,
    pub readers: Readers,
    pub folds: Folds,
    born: tokio::time::Instant,
    pub round_trips: RoundTrips,
    /// When it last passed the lead on for its slow links.
    pub resigned: Mutex<Option<tokio::time::Instant>>,
    pub echoes: Echoes,
    /// Where the log ended when the coordinators last started with none voting, if it took part.
    pub cold_start: OnceLock<u64>,
    /// Whether a request has come from a later set.
    pub is_outdated: AtomicBool,
    /// Whether a server has noted a position in this epoch.
    pub has_witnessed: AtomicBool,
    raft: OnceLock<Raft>,
}

impl Node {
    /// The judge's clock.
    pub fn uptime(&self) -> Time {
        Time::ZERO + self.born.elapsed()
    }

    pub fn new(file: ClusterFile, id: u32, credential: Credential, mut store: Store) -> Self {
        store.tell_versions_to(credential.clone());
        let ledger = watch::Sender::new(store.image().snapshot.clone());
        credential.note_revoked(&store.image().revoked());
        let (voter_set, majority) =
            (ledger.borrow().voter_set.clone(), ledger.borrow().voters.len() / 2 + 1);
        let (successor, epoch) = (watch::Sender::new(None), ledger.borrow().epoch);
        let epoch = watch::Sender::new(epoch);
        let run = match voter_set.generation {
            0 => host::random(),
            later => store.founders.own_run(later),
        };
        let vetted = Arc::new(Vetted::new(store.watermarks.clone()));
        Self {
            file: Arc::new(file),
            voter_set,
            majority,
            id,
            run,
            machine: Machine {
                ledger,
                epoch,
                applied: Arc::default(),
                snapshot_due: Arc::default(),
                edits_since_snapshot: 0,
                store,
                credential: credential.clone(),
                successor,
            },
            credential,
            obstacle: Mutex::new("it has only just started".into()),
            reign: watch::Sender::new(None),
            lead_moved: Mutex::new(tokio::time::Instant::now()),
            proposals: Proposals::default(),
            runs: Runs::default(),
            vetted,
            shutdown_images: ShutdownImages::default(),
            refusers: Refusers::default(),
            linked: Linked::default(),
            expiries: Expiries::default(),
            lists: Mutex::default(),
            heartbeats: Heartbeats::default(),
            judge: Mutex::default(),
            disks: Disks::default(),
            readers: Readers::default(),
            folds: Folds::default(),
            born: tokio::time::Instant::now(),
            round_trips: RoundTrips::default(),
            resigned: Mutex::default(),
            echoes: Echoes::default(),
            cold_start: OnceLock::new(),
            is_outdated: AtomicBool::new(false),
            has_witnessed: AtomicBool::new(false),
            raft: OnceLock::new(),
        }
    }

    /// Returns what the next generation starts from. Drop Raft's tasks before storing it.
    pub async fn live(&self) -> Result<Image, Error> {
        let mut successor = self.machine.successor.subscribe();
        tokio::select! {
            biased;
            image = successor.wait_for(Option::is_some) => {
                Ok(image.ok().and_then(|it| it.clone()).expect("`self` has the sender"))
            }
            () = self.vetted.until_replaced(self.run) => Err(Error::Replaced),
            Err(error) = self.take_part() => Err(error),
            Err(error) = self.machine.store.witness.watch_disk() => Err(error),
            never = succession::look_out(self) => match never {},
        }
    }

    async fn take_part(&self) -> Result<Infallible, Error> {
        let mut store = self.machine.store.clone();
        store.voter = Some(self.id);
        let image = if Guard::CoordinatorRecovers.holds() {
            recovery::recover(self).await
        } else {
            self.vetted.relatives.lineage.get_or_init(|| Lineage::of([0].into_iter()));
            store.image().clone()
        };
        tracing::info!("coordinator {} starts from entry {}", self.id, image.last());
        self.machine.adopt(image.snapshot.clone());
        store.adopt(image).await.map_err(fatal)?;

        let config = Arc::new(consensus::config());
        let links = Vec::from_iter(self.peers().into_iter().map(|peer| (peer, Arc::default())));
        let copies = links.iter().map(|(it, spares)| (self.peer(&it.entry), Arc::clone(spares)));
        let is_hushed = Arc::default();
        let dialler = Dialler { peers: copies.collect(), is_hushed: Arc::clone(&is_hushed) };
        let raft = Raft::new(self.id, config, dialler, store, self.machine.clone()).await;
        let raft = raft.map_err(fatal)?;
        let raft = self.raft.get_or_init(|| raft);
        // With a pre-vote, this disturbs no leader. Without one to wait for, it saves a timeout.
        raft.trigger().elect(true).await.map_err(fatal)?;
        tokio::select! {
            biased;
            result = leading::announce_reigns(self, raft) => result,
            never = leading::hush_without_majority(self, raft, &is_hushed) => match never {},
            never = leading::resign_if_disk_lags(self, raft) => match never {},
            never = leading::seek_lead_for_epoch(self) => match never {},
            result = consensus::campaign_on_silence(self, raft) => result,
            result = consensus::compact_by_size(raft, &self.machine) => result,
            never = probes::watch_links(self, raft, links) => match never {},
            never = echoes::ask_while_leading(self) => match never {},
            never = self.proposals.commit_in_batches(self) => match never {},
            never = floors::copy_while_leading(self) => match never {},
            never = space::plan_while_leading(self) => match never {},
            never = abandoned::delete_while_leading(self) => match never {},
            never = succession::hand_over_once_closed(self) => match never {},
        }
    }

    /// The other voters, and those in the file that may have been added since. A drained one's host
    /// may be gone, and asking it would slow every start. The file's addresses stand.
    pub fn peers(&self) -> Vec<Peer> {
        let ledger = self.machine.ledger.borrow();
        let is_drained = |id| id <= ledger.highest_id && !ledger.voters.contains(&id);
        let unlisted =
            self.voter_set.members.iter().filter(|it| self.file.coordinator(it.id).is_err());
        let known = self.file.coordinators.iter().chain(unlisted);
        known.filter(|it| it.id != self.id && !is_drained(it.id)).map(|it| self.peer(it)).collect()
    }

    pub fn peer(&self, entry: &CoordinatorEntry) -> Peer {
        Peer::new(&self.credential, entry, self.sender(), &self.vetted)
    }

    pub fn sender(&self) -> Sender {
        Sender { id: self.id, run: self.run, generation: self.voter_set.generation }
    }

    /// Whether recovery has ended.
    pub fn votes(&self) -> bool {
        self.raft.get().is_some()
    }

    /// Raft, once recovery has ended.
    pub fn raft(&self) -> Result<&Raft, String> {
        self.raft.get().ok_or_else(|| format!("it does not vote yet: {}", self.obstacle.lock()))
    }

    /// Commits and applies an entry. After an error it may still commit.
    pub async fn commit(&self, command: Command) -> Result<Applied, String> {
        self.commit_within(PEER_TIMEOUT, command).await
    }

    /// The same, but it waits longer for slow disks while a majority answers.
    pub async fn commit_patiently(&self, command: Command) -> Result<Applied, String> {
        tokio::select! {
            biased;
            result = self.commit_within(SLOWEST_COMMIT, command) => result,
            () = self.lacks_majority_after(PEER_TIMEOUT) => Err(self.why_not_leading()),
        }
    }

    async fn lacks_majority_after(&self, wait: Duration) {
        sleep(wait).await;
        while self.state().0 == CoordinatorState::Leader {
            sleep(PEER_TIMEOUT / 20).await;
        }
    }

    async fn commit_within(&self, limit: Duration, command: Command) -> Result<Applied, String> {
        let raft = self.raft()?;
        let entry = Stamped { command, author: self.run };
        if self.majority > 1 {
            await_lease(raft).await;
        }
        match timeout(limit, raft.client_write(entry)).await {
            Ok(Ok(written)) => Ok(written.data),
            Ok(Err(_)) | Err(_) => Err(self.why_not_leading()),
        }
    }

    /// Succeeds once the ledger holds everything that any leader committed before this call.
    pub async fn confirm(&self) -> Result<(), String> {
        // Its heartbeat may wait for the one before, and the links may have slowed since they were timed.
        let usual = CONFIRMATION + 2 * self.round_trip();
        let option = LinearizerOption::from(ReadPolicy::ReadIndex).with_wait_timeout(PEER_TIMEOUT);
        let read = timeout(PEER_TIMEOUT, self.raft()?.ensure_linearizable(option));
        let is_confirmed = tokio::select! {
            biased;
            result = read => matches!(result, Ok(Ok(_))),
            () = self.lacks_majority_after(usual) => false,
        };
        let has_map = is_confirmed && self.machine.ledger.borrow().is_formed();
        has_map.then_some(()).ok_or_else(|| self.why_not_leading())
    }

    /// To a majority, as last measured. Zero if none answers soon enough to be led.
    pub fn round_trip(&self) -> Duration {
        let measured = self.round_trips.to_reach(self.majority, 1);
        if measured < LEADER_SILENCE { measured } else { Duration::ZERO }
    }

    /// If it leads: by id, how many entries each voter has yet to store.
    pub fn lags(&self) -> Option<BTreeMap<u32, u64>> {
        let metrics = self.raft().ok()?.metrics();
        let metrics = metrics.borrow_watched();
        let (end, stored) = (metrics.last_log_index? + 1, metrics.replication.as_ref()?);
        Some(stored.iter().map(|(&id, it)| (id, end.saturating_sub(it.next_index()))).collect())
    }

    /// The leader, if that is another and is heard.
    pub fn followed(&self) -> Option<u32> {
        let leader = self.raft().ok()?.metrics().borrow_watched().current_leader;
        leader.filter(|_| self.state().0 == CoordinatorState::Follower)
    }

    pub fn why_not_leading(&self) -> String {
        match self.state() {
            (_, Some(problem)) => problem,
            (CoordinatorState::Leader, None) => NO_MAJORITY.into(),
            (_, None) => FOLLOWS.into(),
        }
    }

    /// Its state for an operator. With a hung disk it is part of no majority, whomever it hears.
    pub fn shown_state(&self) -> (CoordinatorState, Option<String>) {
        let (state, problem) = self.state();
        let lag = self.machine.store.lag();
        if lag < HUNG_DISK {
            return (state, problem);
        }
        let is_recovering = state == CoordinatorState::Recovering;
        let problem = format!("a write to its disk has waited for {} s", lag.as_secs());
        (if is_recovering { state } else { CoordinatorState::NoMajority }, Some(problem))
    }

    /// What it is doing, and what it waits for.
    pub fn state(&self) -> (CoordinatorState, Option<String>) {
        let metrics = match self.raft() {
            Ok(raft) => raft.metrics(),
            Err(obstacle) => return (CoordinatorState::Recovering, Some(obstacle)),
        };
        let metrics = metrics.borrow_watched();
        let (state, last_contact) = if metrics.state.is_leader() {
            (CoordinatorState::Leader, metrics.last_quorum_acked)
        } else {
            (CoordinatorState::Follower, metrics.last_leader_contact)
        };
        let alone = self.majority == 1 && metrics.state.is_leader();
        // A leader's contact dates from when its heartbeat left, and the next takes as long again.
        let travel =
            if state == CoordinatorState::Leader { self.round_trip() } else { Duration::ZERO };
        if alone || last_contact.is_some_and(|at| at.elapsed() < LEADER_SILENCE + travel) {
            (state, None)
        } else {
            (CoordinatorState::NoMajority, Some("it hears from no majority".into()))
        }
    }
}

/// Raft takes no entry without its lease, which runs from when an answered heartbeat left. The next
/// leaves only then, so a distant leader has gaps in it. This waits one out, and no longer.
async fn await_lease(raft: &Raft) {
    let mut metrics = raft.metrics();
    let Some(acked) = metrics.borrow_and_update().last_quorum_acked else { return };
    let renewed = async {
        let has_lapsed = |at: &SerdeInstantOf<Types>| at.elapsed() + LEASE_MARGIN >= LEADER_SILENCE;
        while metrics.borrow_and_update().last_quorum_acked.as_ref().is_some_and(has_lapsed) {
            metrics.changed().await.ok()?;
        }
        Some(())
    };
    let _ = timeout((2 * LEADER_SILENCE).saturating_sub(acked.elapsed()), renewed).await;
}

pub fn fatal(cause: impl ToString) -> Error {
    Error::Raft(cause.to_string())
}
