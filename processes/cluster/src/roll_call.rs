//! Asks each coordinator about itself, which needs no leader.

use std::thread;
use std::time::{Duration, Instant};

use onecopy_wire::ServerId;
use serde::{Deserialize, Serialize};

use crate::connection::{self, Failure};
use crate::control::wrong_answer;
use crate::messages::{Answer, Call};
use crate::{Address, Control, CoordinatorEntry};

const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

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
    /// The servers that have lately refused its map, as not descending from one that they have seen.
    pub refused_by: Vec<ServerId>,
    /// It answered, but will not talk to this caller.
    #[serde(skip)]
    pub refuses: bool,
}

impl Control {
    /// Asks every coordinator at once how it is. Takes about a second at most.
    pub fn coordinators(&self) -> Vec<CoordinatorStatus> {
        let voter_set = self.racers.roster.voter_set();
        let all = thread::scope(|scope| {
            let ask = |entry| scope.spawn(move || self.status_of(entry));
            let asked: Vec<_> = voter_set.members.iter().map(ask).collect();
            asked.into_iter().map(|thread| thread.join().expect("asking does not panic")).collect()
        });
        if self.racers.roster.generation() == voter_set.generation {
            all
        } else {
            self.coordinators()
        }
    }

    /// How long ago each coordinator last heard from `server`, for those that answer and ever have.
    pub fn last_heard(&self, server: ServerId) -> Vec<(u32, Duration)> {
        let (roster, deadline) = (&self.racers.roster, Instant::now() + STATUS_TIMEOUT);
        let ask = |entry: &CoordinatorEntry| {
            let (credential, call) = (self.racers.credential().ok()?, Call::LastHeard(server));
            match connection::call(&credential, roster, entry, &call, deadline) {
                Ok((Answer::LastHeard(ago), _)) => Some((entry.id, ago?)),
                _ => None,
            }
        };
        let members = roster.voter_set().members;
        thread::scope(|scope| {
            let asked = Vec::from_iter(members.iter().map(|it| scope.spawn(move || ask(it))));
            asked.into_iter().filter_map(|it| it.join().expect("asking does not panic")).collect()
        })
    }

    /// Asks one coordinator how it is, whether or not it is a member.
    pub fn status_of(&self, entry: &CoordinatorEntry) -> CoordinatorStatus {
        let deadline = Instant::now() + STATUS_TIMEOUT;
        let unreachable = |problem| (None, CoordinatorState::Unreachable, Some(problem), vec![]);
        let credential = self.racers.credential().map_err(|it| Failure::Rejected(it.to_string()));
        let answer = credential.and_then(|it| {
            connection::call(&it, &self.racers.roster, entry, &Call::Status, deadline)
        });
        let refuses = answer.as_ref().is_err_and(Failure::needs_operator);
        let (pid, state, problem, refused_by) = match answer {
            Ok((Answer::Status { pid, state, problem, refusers }, _)) => {
                (Some(pid), state, problem, refusers)
            }
            Ok(_) => unreachable(wrong_answer().to_string()),
            Err(failure) => unreachable(failure.to_string()),
        };
        let leader = state == CoordinatorState::Leader;
        CoordinatorStatus {
            id: entry.id,
            address: entry.address.clone(),
            pid,
            leader,
            state,
            problem,
            refused_by,
            refuses,
        }
    }
}
