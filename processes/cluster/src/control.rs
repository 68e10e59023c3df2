//! An operator's blocking calls to the coordinators.

mod volumes;

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use onecopy_auth::Credential;
use onecopy_map_rules::{
    Action, LossReport, NewServer, Order, Outcome, RECEIPTS, Refusal, Succession,
};
use onecopy_os::random;
use onecopy_os::sync::Mutex;
use onecopy_protocol::timing::LEASE;
use onecopy_wire::inspect::CUT_TOGETHER;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Serial, ServerId, ShardId};

use crate::messages::{Answer, Call};
use crate::patience::Patience;
use crate::race::{FirstTry, Racers};
use crate::roster::Roster;
use crate::{ClusterFile, ServerEntry, VoterSet};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest pause after losing a compare-and-swap to another operator.
const MAX_BACKOFF: Duration = Duration::from_millis(50);

/// Why a call to the coordinators failed.
#[derive(Debug, thiserror::Error)]
pub enum ControlError {
    /// The request was understood, and changed nothing.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The system refused a thread.
    #[error("cannot start a thread: {0}")]
    Thread(std::io::Error),
    /// No majority answered in time. A change may still take effect.
    #[error("no majority of the coordinators answers ({0}); start them, or check the cluster file")]
    Unavailable(String),
    /// The coordinators will not talk to this caller, such as one of another cluster or release.
    #[error("{0}")]
    Rejected(String),
    /// The coordinators' map does not descend from one that this process has seen.
    #[error(
        "its map lacks changes that this process has seen, so the coordinators' disks were set \
         back or this process comes from a copy of the cluster; \
         start the coordinators on their latest directories, or stop the copy"
    )]
    SetBack,
    /// The coordinators' map comes from another founding than one that this process has seen.
    #[error(
        "its map is of another history than this process has seen, so one of them started on an \
         empty directory; mount the right disks, and restart whichever did"
    )]
    OtherHistory,
}

/// Calls to the coordinators. Each finds the leader, retries until its time is up, sees every
/// change that was acknowledged before it, and applies at most once.
#[derive(Clone, Debug)]
pub struct Control {
    pub(crate) racers: Arc<Racers>,
    timeout: Duration,
}

impl Control {
    /// Dials nobody yet. Calls give up after 10 seconds. They show the file's
    /// [`ClusterFile::client_credential`], and if that cannot be read, each says so.
    pub fn new(file: &ClusterFile) -> Self {
        let credential = file.client_credential().map_err(|error| error.to_string());
        Self::of(Roster::new(file).into(), credential, FirstTry::Kept(Mutex::default()))
    }

    /// The same, with another credential.
    pub fn with_credential(file: &ClusterFile, credential: Credential) -> Self {
        Self::of(Roster::new(file).into(), Ok(credential), FirstTry::Kept(Mutex::default()))
    }

    pub(crate) fn of(
        roster: Arc<Roster>,
        credential: Result<Credential, String>,
        first_try: FirstTry,
    ) -> Self {
        Self {
            racers: Arc::new(Racers::new(roster, credential, first_try)),
            timeout: DEFAULT_TIMEOUT,
        }
    }

    /// Sets how long a call may take, not counting pauses of this process.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// `file`, with the coordinators that it has heard of since.
    pub fn follow(&self, file: &ClusterFile) -> ClusterFile {
        let mut file = file.clone();
        file.coordinators = self.racers.roster.voter_set().members;
        file
    }

    /// The whole map.
    pub fn map(&self) -> Result<ClusterMap, ControlError> {
        self.map_by(Call::Map)
    }

    /// The same, with floors that cover every write that was acknowledged before this call.
    pub fn witnessed_map(&self) -> Result<ClusterMap, ControlError> {
        self.map_by(Call::WitnessedMap)
    }

    fn map_by(&self, call: Call) -> Result<ClusterMap, ControlError> {
        match self.racers.call(call, &mut self.patience())? {
            Answer::Map(map) => Ok(map),
            _ => Err(wrong_answer()),
        }
    }

    /// The servers that have seen a later map than the coordinators'. Version 5 keeps no such list.
    pub fn servers_ahead(&self) -> Result<Vec<ServerId>, ControlError> {
        match self.racers.call(Call::Ahead, &mut self.patience())? {
            Answer::Ahead(servers) => Ok(servers),
            _ => Err(wrong_answer()),
        }
    }

    /// What declaring `server` lost would mean. Changes nothing.
    pub fn at_risk(&self, server: ServerId) -> Result<LossReport, ControlError> {
        Ok(LossReport::of(&self.map()?, server)?)
    }

    /// Declares a server lost, with no look at any disk. Shards at risk stay as they are, unless
    /// `accept_loss`: then each waits for all its other holders, and merges their disks.
    pub fn declare_lost(
        &self,
        server: ServerId,
        accept_loss: bool,
    ) -> Result<LossReport, ControlError> {
        self.declare_lost_with(server, || match accept_loss {
            true => Ok(Succession::all_without(&self.map()?, server)),
            false => Ok(Vec::new()),
        })
    }

    /// Declares a server lost, and passes on the shards that `choose` names. That runs again if any
    /// of the server's shards has changed since it began, as by the server's return. If the server
    /// still runs somewhere, its lease on those has run out by the time that this returns.
    pub fn declare_lost_with<E: From<ControlError>>(
        &self,
        server: ServerId,
        mut choose: impl FnMut() -> Result<Vec<Succession>, E>,
    ) -> Result<LossReport, E> {
        let mut passes_any = false;
        let choose = || choose().inspect(|it| passes_any = !it.is_empty());
        // The call for the order's basis has confirmed it.
        let epoch = || self.racers.roster.epoch().unwrap_or_default().id;
        let action = |successions| Action::DeclareLost { server, epoch: epoch(), successions };
        let report = self.pass_on(action, choose)?;
        if passes_any {
            thread::sleep(LEASE);
        }
        Ok(report)
    }

    /// The same for a server that runs on an old, empty or incomplete disk, and stays.
    pub fn accept_loss<E: From<ControlError>>(
        &self,
        server: ServerId,
        choose: impl FnMut() -> Result<Vec<Succession>, E>,
    ) -> Result<LossReport, E> {
        self.pass_on(|successions| Action::AcceptLoss { server, successions }, choose)
    }

    fn pass_on<E: From<ControlError>>(
        &self,
        action: impl Fn(Vec<Succession>) -> Action,
        mut choose: impl FnMut() -> Result<Vec<Succession>, E>,
    ) -> Result<LossReport, E> {
        Ok(as_loss(
            self.order_with(random::number(), &action(Vec::new()), || choose().map(&action))?,
        )?)
    }

    /// Adds a server and drains others, in one step. Returns the shards that are moving then.
    pub fn change_servers(
        &self,
        add: Option<&ServerEntry>,
        drain: &[ServerId],
    ) -> Result<Vec<ShardId>, ControlError> {
        let add = add.map(NewServer::from);
        match self.order(Action::Servers { add, drain: drain.to_vec() })? {
            Outcome::Moving(shards) => Ok(shards),
            _ => Err(wrong_answer()),
        }
    }

    /// Makes everyone refuse a credential for good, and close the connections that showed it.
    pub fn revoke(&self, serial: Serial) -> Result<(), ControlError> {
        self.order(Action::Revoke(serial)).map(drop)
    }

    /// Raises the cluster's version for good, unless some process holds that back.
    pub fn finalize(&self, version: ClusterVersion) -> Result<(), ControlError> {
        self.volumes()?;
        let first_leader = self.racers.last_winner();
        match self.order(Action::Finalize(version)) {
            // The first may have the order in its log, which bars its last release.
            Err(ControlError::Refused(Refusal::HeldBack(_)))
                if self.racers.last_winner() != first_leader =>
            {
                Err(ControlError::Rejected(
                    "the coordinators' leader changed during the finalize, which may have taken \
                     effect; start every process, run it again, and do not go back"
                        .into(),
                ))
            }
            outcome => outcome.map(drop),
        }
    }

    /// The set of coordinators that is at work.
    pub fn voter_set(&self) -> Result<VoterSet, ControlError> {
        self.racers
            .race(Call::Volumes, &mut self.patience())
            .map(|_| self.racers.roster.voter_set())
    }

    /// The highest id that a coordinator has had. A new one's must be above it.
    pub fn highest_coordinator_id(&self) -> Result<u32, ControlError> {
        match self.racers.call(Call::HighestId, &mut self.patience())? {
            Answer::HighestId(id) => Ok(id),
            _ => Err(wrong_answer()),
        }
    }

    /// Hands the map to the next set of coordinators, which must all be running.
    pub fn change_coordinators(&self, next: VoterSet) -> Result<(), ControlError> {
        match self.racers.race(Call::ChangeVoters(next), &mut self.patience())? {
            Answer::VotersChanged(result) => result.map_err(ControlError::Rejected),
            _ => Err(wrong_answer()),
        }
    }

    fn patience(&self) -> Patience {
        Patience::new(self.timeout)
    }

    /// Carries out `action` on whatever the map is by then.
    pub(crate) fn order(&self, action: Action) -> Result<Outcome, ControlError> {
        self.order_with(random::number(), &action, || Ok(action.clone()))
    }

    /// Carries out `action` on a map that has passed `check`, whose time does not count.
    fn order_with<E: From<ControlError>>(
        &self,
        id: u64,
        like: &Action,
        mut decide: impl FnMut() -> Result<Action, E>,
    ) -> Result<Outcome, E> {
        let patience = &mut self.patience();
        let mut basis = self.basis(like, patience)?;
        loop {
            let action = patience.aside(&mut decide)?;
            match self.execute(Order { id, basis, action }, patience) {
                Err(ControlError::Refused(Refusal::Stale)) => {}
                result => return Ok(result?),
            }
            thread::sleep(MAX_BACKOFF.mul_f64(random::fraction()));
            let before = std::mem::replace(&mut basis, self.basis(like, patience)?);
            // The order may have applied unseen, and its receipt be gone by now.
            if basis.abs_diff(before) > (RECEIPTS - CUT_TOGETHER) as u64 {
                return Err(outcome_unknown().into());
            }
        }
    }

    fn basis(&self, action: &Action, patience: &mut Patience) -> Result<u64, ControlError> {
        match self.racers.call(Call::Basis(action.clone()), patience)? {
            Answer::Basis(basis) => Ok(basis),
            _ => Err(wrong_answer()),
        }
    }

    fn execute(&self, order: Order, patience: &mut Patience) -> Result<Outcome, ControlError> {
        match self.racers.call(Call::Execute(order), patience)? {
            // It may have applied before the pause, and other orders have pushed its receipt out.
            Answer::Executed(Err(Refusal::Stale)) if patience.has_overrun() => {
                Err(outcome_unknown())
            }
            Answer::Executed(result) => Ok(result?),
            _ => Err(wrong_answer()),
        }
    }
}

fn outcome_unknown() -> ControlError {
    ControlError::Unavailable("the order's outcome is unknown".into())
}

fn as_loss(outcome: Outcome) -> Result<LossReport, ControlError> {
    match outcome {
        Outcome::Loss(report) => Ok(report),
        _ => Err(wrong_answer()),
    }
}

pub(crate) fn wrong_answer() -> ControlError {
    ControlError::Rejected(
        "a coordinator's answer does not fit the call; use the release that it runs".into(),
    )
}
