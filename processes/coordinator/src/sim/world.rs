//! All that one run consists of, and what must hold after each step.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::hash::{DefaultHasher, Hash};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_cluster::messages::MapMark;
use onecopy_cluster::{ClusterFile, CoordinatorState};
use onecopy_wire::VolumeId;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::sync::Notify;
use tokio::time::Instant;

use super::machine::Machine;
use super::scheduler::Owner;
use crate::consensus::LogId;
use crate::node::Node;

pub struct World {
    pub rng: StdRng,
    pub started: Instant,
    pub file: ClusterFile,
    pub credential: Credential,
    pub machines: BTreeMap<u32, Machine>,
    /// Senders and receivers. Overlapping faults may list a pair twice.
    pub cuts: Vec<(u32, u32)>,
    /// How often a firewall has forgotten every connection, which then passes nothing for ever.
    pub firewall_resets: u32,
    /// The longest usual delay of a message or a write, and how often one takes far longer.
    pub pace: (Duration, f64),
    /// The share of crashes that leave the kernel running.
    pub kills: f64,
    /// Whether a run goes on after a request has crossed between sets, to show what comes of it.
    pub may_cross: bool,
    /// Whether the machines may be of more than one history.
    pub may_part: bool,
    /// The machine that one finds at a coordinator's address, if not the one of that number.
    pub routes: BTreeMap<(u32, u32), u32>,
    /// The machines that operators ask.
    pub asked: Range<u32>,
    /// Indexed by generation.
    pub sets: Vec<BTreeSet<u32>>,
    pub acknowledged: BTreeMap<VolumeId, String>,
    /// What each position of the log has stood for: an entry, a generation and a list of volumes.
    history: BTreeMap<u64, (LogId, MapMark, u64, u64)>,
    /// Signalled when a change or a recovery takes a step, for faults to aim at.
    pub tender: Arc<Notify>,
    pub faults: u64,
    pub fingerprint: DefaultHasher,
    pub is_traced: bool,
    pub verdict: Option<Result<(), String>>,
}

thread_local!(pub static WORLD: RefCell<Option<World>> = const { RefCell::new(None) });

pub fn with<T>(look: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| look(world.as_mut().expect("a run is under way")))
}

impl World {
    pub fn new(seed: u64, file: ClusterFile, credential: Credential, is_traced: bool) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let usual = Duration::from_millis(*[1, 4, 20].choose(&mut rng).unwrap());
        Self {
            pace: (usual, *[0.0, 0.002, 0.02].choose(&mut rng).unwrap()),
            rng,
            started: Instant::now(),
            file,
            credential,
            machines: BTreeMap::new(),
            cuts: Vec::new(),
            firewall_resets: 0,
            kills: 0.0,
            may_cross: false,
            may_part: false,
            routes: BTreeMap::new(),
            asked: 0..u32::MAX,
            sets: Vec::new(),
            acknowledged: BTreeMap::new(),
            history: BTreeMap::new(),
            tender: Arc::default(),
            faults: 0,
            fingerprint: DefaultHasher::new(),
            is_traced,
            verdict: None,
        }
    }

    pub fn machine(&mut self, id: u32) -> &mut Machine {
        self.machines.get_mut(&id).expect("machines are never removed")
    }

    pub fn members(&self) -> &BTreeSet<u32> {
        self.sets.last().expect("a run starts with a set")
    }

    pub fn leader(&self) -> Option<Arc<Node>> {
        let mut nodes = self.machines.values().filter_map(|it| it.node.clone());
        nodes.find(|it| it.state().0 == CoordinatorState::Leader)
    }

    /// Up to `most`, and as likely to be a hundredth of it as a tenth.
    pub fn any_span(&mut self, most: Duration) -> Duration {
        most.mul_f64(0.001_f64.powf(self.rng.random()))
    }

    pub fn delay(&mut self) -> Duration {
        let (usual, hiccups) = self.pace;
        let most = if self.rng.random_bool(hiccups) { Duration::from_secs(3) } else { usual };
        self.any_span(most)
    }

    pub fn note(&self, what: impl Display) {
        if self.is_traced {
            println!("{:8.3} {what}", self.started.elapsed().as_secs_f64());
        }
    }

    pub fn broken(&mut self, why: String) {
        self.note(&why);
        self.verdict.get_or_insert(Err(why));
    }

    pub fn after_step(&mut self, task: u64, owner: Owner) {
        (task, self.started.elapsed()).hash(&mut self.fingerprint);
        let Some(id) = owner.machine() else { return };
        let Some(node) = self.machines[&id].node.clone() else { return };
        let (ledger, generation) = (node.machine.ledger.borrow(), node.voter_set.generation);
        let votes = node.raft().is_ok();
        if self.machine(id).phase.replace((generation, votes)) != Some((generation, votes)) {
            let (voters, doing) = (&ledger.voters, if votes { "votes" } else { "recovers" });
            self.note(format!(
                "{id} {doing} in set {generation}, {voters:?}, at {}",
                ledger.applied
            ));
            self.tender.notify_waiters();
        }
        self.machine(id).has_forgotten &= !votes;
        if generation == self.sets.len() as u64 {
            self.sets.push(ledger.voters.clone());
        }
        let revision = ledger.state.map().volumes.revision;
        let state = (ledger.applied, ledger.mark(), ledger.voter_set.generation, revision);
        let first = *self.history.entry(ledger.position()).or_insert(state);
        if first != state && !self.may_part {
            self.broken(format!("two histories: coordinator {id} has {state:?}, not {first:?}"));
        }
    }
}
