//! Finds the leader by putting a call to every coordinator and taking the first answer.
//!
//! Only a leader that a majority confirms answers, and an order applies once however many copies
//! arrive. So nobody has to be found dead first, and a frozen coordinator delays no call.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::Credential;

use crate::connection::{Connection, Failure, describe};
use crate::messages::{Answer, Call};
use crate::roster::Roster;
use crate::{ControlError, CoordinatorEntry};

/// How long the last winner runs alone, which spares the others most calls.
const HEAD_START: Duration = Duration::from_millis(20);
const ATTEMPT: Duration = Duration::from_secs(3);
const PAUSE: Duration = Duration::from_millis(25);

type Report = (usize, Result<Answer, Failure>);

#[derive(Debug)]
pub(crate) struct Racers {
    /// Or why there is none.
    credential: Result<Credential, String>,
    pub roster: Arc<Roster>,
    last_winner: AtomicUsize,
}

impl Racers {
    pub fn new(roster: Arc<Roster>, credential: Result<Credential, String>) -> Self {
        Self { credential, roster, last_winner: AtomicUsize::new(usize::MAX) }
    }

    pub fn credential(&self) -> Result<Credential, ControlError> {
        self.credential.clone().map_err(ControlError::Rejected)
    }

    pub fn race(&self, call: Call, deadline: Instant) -> Result<Answer, ControlError> {
        // The runners stop when this is dropped.
        let call = Arc::new(call);
        let voter_set = self.roster.voter_set();
        let count = voter_set.members.len();
        let (reports, inbox) = mpsc::sync_channel(count);
        let favourite = self.last_winner.load(Ordering::Relaxed);
        for (index, to) in voter_set.members.iter().cloned().enumerate() {
            let (credential, roster) = (self.credential()?, Arc::clone(&self.roster));
            let (call, reports) = (Arc::downgrade(&call), reports.clone());
            let racer = move || {
                if favourite < count && index != favourite {
                    thread::sleep(HEAD_START);
                }
                run(&credential, &roster, index, &to, &call, &reports);
            };
            onecopy_os::thread::spawn("map-call", racer).map_err(ControlError::Thread)?;
        }
        let mut failures: Vec<_> = (0..count).map(|_| Failure::Silent).collect();
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && let Ok((index, result)) = inbox.recv_timeout(left)
        {
            match result {
                Ok(answer) => {
                    self.last_winner.store(index, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(failure) => failures[index] = failure,
            }
            if self.roster.generation() != voter_set.generation {
                return self.race(Arc::unwrap_or_clone(call), deadline);
            }
            if failures.iter().filter(|failure| failure.needs_operator()).count() > count / 2 {
                break;
            }
        }
        Err(ControlError::from_failures(voter_set.members.iter().zip(&failures)))
    }
}

fn run(
    credential: &Credential,
    roster: &Roster,
    index: usize,
    to: &CoordinatorEntry,
    call: &Weak<Call>,
    reports: &SyncSender<Report>,
) {
    while let Some(call) = call.upgrade().as_deref().cloned() {
        let result = Connection::call(credential, roster, to, &call, Instant::now() + ATTEMPT);
        let answered = result.is_ok();
        if reports.send((index, result)).is_err() || answered {
            return;
        }
        thread::sleep(PAUSE);
    }
}

impl ControlError {
    /// Sums up why each coordinator gave no answer.
    pub(crate) fn from_failures<'a>(
        failures: impl Iterator<Item = (&'a CoordinatorEntry, &'a Failure)>,
    ) -> Self {
        let (coordinators, failures): (Vec<_>, Vec<_>) = failures.unzip();
        let problems: Vec<_> = failures.iter().map(ToString::to_string).collect();
        let all = coordinators.into_iter().zip(problems.iter().map(String::as_str));
        let rejections = failures.iter().filter(|failure| failure.needs_operator()).count();
        match failures.iter().position(|failure| failure.needs_operator()) {
            Some(first) if rejections > failures.len() / 2 => {
                Self::Rejected(describe(all.skip(first).take(1)))
            }
            _ => Self::Unavailable(describe(all)),
        }
    }
}
