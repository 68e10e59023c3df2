//! Asks each coordinator about itself, which needs no leader.

use std::collections::BTreeMap;
use std::thread;
use std::time::{Duration, Instant};

use onecopy_map_rules::space::Outlook;
use onecopy_wire::health::Finding;
use onecopy_wire::version::Builds;
use onecopy_wire::version::Since;
use onecopy_wire::{Serial, ServerId};
use serde::{Deserialize, Serialize};

use crate::connection::{self, Failure};
use crate::control::wrong_answer;
use crate::messages::{Answer, Call, Expiry};
use crate::{Address, Control, CoordinatorEntry};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A dial and a call take four round trips, and no link of over a second makes a majority.
const DISTANT_TIMEOUT: Duration = Duration::from_secs(4);
/// The most times that one roll call asks everybody.
const ROUNDS: usize = 4;

/// What a coordinator is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum CoordinatorState {
    /// It leads a majority.
    Leader,
    /// It follows a leader.
    Follower,
    /// It knows of no leader that has a majority.
    NoMajority,
    /// It has restarted, and does not vote until it has caught up.
    Recovering,
    /// It did not answer.
    Unreachable,
}

/// One coordinator, as `status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoordinatorStatus {
    /// Its id.
    pub id: u32,
    /// Where it was dialled.
    pub address: Address,
    /// Its process, if it answered.
    pub pid: Option<u32>,
    /// Whether it leads a majority.
    pub leader: bool,
    /// What it is doing.
    pub state: CoordinatorState,
    /// What it waits for, or why it did not answer.
    pub problem: Option<String>,
    /// How many entries of the leader's log it has yet to store, if there is a leader.
    pub lag: Option<u64>,
    /// The servers that have lately refused its map, as not descending from one that they have seen.
    pub refused_by: Vec<ServerId>,
    /// If it leads, its verdicts on the servers that are not up.
    pub findings: Vec<Finding>,
    /// From a leader: what the disks lack room for.
    #[serde(skip)]
    pub outlook: Outlook,
    /// The servers without whose word some shards get no lease.
    pub awaited: Since<6, Vec<ServerId>>,
    /// The credentials in use that expire, the earliest first.
    #[serde(skip)]
    pub expiring: Since<7, Vec<Expiry>>,
    /// It answered, but will not talk to this caller.
    #[serde(skip)]
    pub refuses: bool,
}

impl Control {
    /// Asks every coordinator at once how it is. Takes about a second at most.
    pub fn coordinators(&self) -> Vec<CoordinatorStatus> {
        let roster = &self.racers.roster;
        let (mut all, mut lags) = (Vec::new(), Vec::new());
        // The answers may name other members, or show that one came from a revoked key.
        for _ in 0..ROUNDS {
            let asked = roster.to_dial();
            (all, lags) = ask_all(&asked, |entry| self.ask_status(entry)).into_iter().unzip();
            let was_misled = all.iter().any(|it| it.pid.is_some() && !roster.has_report(it.id));
            if roster.to_dial() == asked && !was_misled {
                break;
            }
        }
        if let Some(leader) = all.iter().position(|it| it.leader) {
            all.iter_mut().for_each(|it| it.lag = lags[leader].get(&it.id).copied());
        }
        let members = roster.voter_set().ids();
        all.retain(|it| members.contains(&it.id));
        all
    }

    /// The coordinators that may still accept a revoked credential, now or after a restart, and why.
    pub fn unaware_of_revocation(&self, serial: Serial) -> Vec<(u32, String)> {
        let roster = &self.racers.roster;
        let tell = |entry: &CoordinatorEntry| {
            let credential = self.racers.credential().map_err(|it| it.to_string())?;
            let deadline = Instant::now() + STATUS_TIMEOUT;
            match connection::call(&credential, roster, entry, &Call::Refuse(serial), deadline) {
                Ok((Answer::Refusing { is_logged: true }, _)) => Ok(()),
                Ok(_) => Err("its log does not have the revocation yet".into()),
                Err(failure) => Err(failure.to_string()),
            }
        };
        let told = ask_all(&roster.voter_set().members, |it| Some((it.id, tell(it).err()?)));
        told.into_iter().flatten().collect()
    }

    /// How long ago each coordinator last heard from `server`, for those that answer and ever have.
    /// `None` unless a majority answers. Members that it learns of are asked from the next call on.
    pub fn last_heard(&self, server: ServerId) -> Option<Vec<(u32, Duration)>> {
        // A frozen minority costs only the short wait, and a distant majority gets the long one.
        [STATUS_TIMEOUT, DISTANT_TIMEOUT]
            .into_iter()
            .find_map(|it| self.last_heard_within(server, it))
    }

    fn last_heard_within(
        &self,
        server: ServerId,
        timeout: Duration,
    ) -> Option<Vec<(u32, Duration)>> {
        let (roster, deadline) = (&self.racers.roster, Instant::now() + timeout);
        let ask = |entry: &CoordinatorEntry| {
            let (credential, call) = (self.racers.credential().ok()?, Call::LastHeard(server));
            match connection::call(&credential, roster, entry, &call, deadline) {
                Ok((Answer::LastHeard(ago), _)) => Some((entry.id, ago)),
                _ => None,
            }
        };
        let answers = ask_all(&roster.to_dial(), ask).into_iter().flatten();
        let answers = Vec::from_iter(answers.filter(|&(id, _)| roster.has_report(id)));
        let heard = answers.iter().filter_map(|&(id, ago)| Some((id, ago?)));
        let members = roster.voter_set().ids();
        let answered = answers.iter().filter(|(id, _)| members.contains(id)).count();
        (answered > members.len() / 2).then(|| heard.collect())
    }

    /// The builds of the coordinators that have answered, and of all that have a link to one of them.
    pub fn builds(&self, coordinators: &[CoordinatorStatus]) -> Builds {
        let (roster, deadline) = (&self.racers.roster, Instant::now() + STATUS_TIMEOUT);
        let ask = |entry: &CoordinatorEntry| {
            let credential = self.racers.credential().ok()?;
            match connection::call(&credential, roster, entry, &Call::Builds, deadline) {
                Ok((Answer::Builds(builds), _)) => roster.has_report(entry.id).then_some(builds),
                _ => None,
            }
        };
        let mut present = roster.to_dial();
        present.retain(|entry| coordinators.iter().any(|it| it.id == entry.id && it.pid.is_some()));
        ask_all(&present, ask).into_iter().flatten().flatten().collect()
    }

    /// Asks one coordinator how it is, whether or not it is a member.
    pub fn status_of(&self, entry: &CoordinatorEntry) -> CoordinatorStatus {
        self.ask_status(entry).0
    }

    /// Also gives what it knows of the others' lags.
    fn ask_status(&self, entry: &CoordinatorEntry) -> (CoordinatorStatus, BTreeMap<u32, u64>) {
        let deadline = Instant::now() + STATUS_TIMEOUT;
        let unreachable = |problem| (None, CoordinatorState::Unreachable, Some(problem), vec![]);
        let credential = self.racers.credential().map_err(|it| Failure::Rejected(it.to_string()));
        let answer = credential.and_then(|it| {
            connection::call(&it, &self.racers.roster, entry, &Call::Status, deadline)
        });
        let refuses = answer.as_ref().is_err_and(Failure::needs_operator);
        let (mut others, mut findings, mut outlook, mut awaited) = Default::default();
        let mut expiring = Since::default();
        let (pid, state, problem, refused_by) = match answer {
            Ok((
                Answer::Status {
                    pid,
                    state,
                    problem,
                    refusers,
                    lags,
                    findings: found,
                    outlook: room,
                    awaited: listed,
                    expiring: ends,
                },
                _,
            )) => {
                (others, findings, outlook, awaited) = (lags, found, room, listed);
                expiring = ends;
                (Some(pid), state, problem, refusers)
            }
            Ok(_) => unreachable(wrong_answer().to_string()),
            Err(failure) => unreachable(failure.to_string()),
        };
        let leader = state == CoordinatorState::Leader;
        let status = CoordinatorStatus {
            id: entry.id,
            address: entry.address.clone(),
            pid,
            leader,
            state,
            problem,
            lag: None,
            refused_by,
            findings,
            outlook,
            awaited,
            expiring,
            refuses,
        };
        (status, others)
    }
}

fn ask_all<T: Send>(
    members: &[CoordinatorEntry],
    ask: impl Fn(&CoordinatorEntry) -> T + Sync,
) -> Vec<T> {
    thread::scope(|scope| {
        let asked = Vec::from_iter(members.iter().map(|it| scope.spawn(|| ask(it))));
        asked.into_iter().map(|it| it.join().expect("asking does not panic")).collect()
    })
}
