//! Puts a call to the leader: on a connection that is open already, or else to every coordinator,
//! taking the first answer.
//!
//! Only a leader that a majority confirms answers, and an order applies once however many copies
//! arrive. So nobody has to be found dead first, and a frozen coordinator delays a call only
//! for a moment.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_auth::Credential;
use onecopy_map_rules::{Action, Order};
use onecopy_net::Connection;
use onecopy_os::sync::Mutex;

use crate::connection::{self, Failure, after, describe};
use crate::link::LinkCalls;
use crate::messages::{Answer, Call};
use crate::patience::Patience;
use crate::roster::Roster;
use crate::{ControlError, CoordinatorEntry};

/// How long the last winner runs alone, which spares the others most calls.
const HEAD_START: Duration = Duration::from_millis(20);
/// How long a call on an open connection runs alone.
const ALONE: Duration = Duration::from_millis(100);
const ATTEMPT: Duration = Duration::from_secs(3);
/// For the calls in which the leader dials a majority, up to three times.
const LONG_ATTEMPT: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(25);

type Report = (usize, Result<(Answer, Connection), Failure>);

/// The connection that a call tries first.
pub(crate) enum FirstTry {
    Link(LinkCalls),
    /// That of the last answer, unless a call is using it.
    Kept(Mutex<Option<Box<Connection>>>),
}

impl fmt::Debug for FirstTry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(if matches!(self, Self::Link(_)) { "Link" } else { "Kept" })
    }
}

impl FirstTry {
    fn call(&self, call: &Call, deadline: Instant) -> Option<Answer> {
        match self {
            Self::Link(link) => link.call(call, deadline),
            Self::Kept(kept) => {
                let connection = kept.lock().take()?;
                let answer = connection::ask(&connection, call, deadline).ok()?;
                self.keep(connection);
                Some(answer)
            }
        }
    }

    fn keep(&self, connection: Box<Connection>) {
        if let Self::Kept(kept) = self {
            *kept.lock() = Some(connection);
        }
    }
}

#[derive(Debug)]
pub(crate) struct Racers {
    /// Or why there is none.
    credential: Result<Credential, String>,
    pub roster: Arc<Roster>,
    first_try: FirstTry,
    last_winner: AtomicUsize,
}

impl Racers {
    pub fn new(
        roster: Arc<Roster>,
        credential: Result<Credential, String>,
        first_try: FirstTry,
    ) -> Self {
        Self { credential, roster, first_try, last_winner: AtomicUsize::new(usize::MAX) }
    }

    /// Which coordinator answered the last race.
    pub fn last_winner(&self) -> usize {
        self.last_winner.load(Ordering::Relaxed)
    }

    pub fn credential(&self) -> Result<Credential, ControlError> {
        // A command may run for longer than a rotation takes.
        self.credential.clone().inspect(Credential::refresh).map_err(ControlError::Rejected)
    }

    pub fn call(&self, call: Call, patience: &mut Patience) -> Result<Answer, ControlError> {
        // Half of a short timeout is left for the others.
        let alone = ALONE.min(patience.left() / 2);
        self.first_try.call(&call, after(alone)).map_or_else(|| self.race(call, patience), Ok)
    }

    /// On new connections, whose welcomes tell of the present set of coordinators.
    pub fn race(&self, call: Call, patience: &mut Patience) -> Result<Answer, ControlError> {
        // The runners stop when this is dropped.
        let call = Arc::new(call);
        let members = self.roster.to_dial();
        let count = members.len();
        let (reports, inbox) = mpsc::sync_channel(count);
        let favourite = self.last_winner.load(Ordering::Relaxed);
        for (index, to) in members.iter().cloned().enumerate() {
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
        while let Some(wait) = patience.next_wait() {
            let Ok((index, result)) = inbox.recv_timeout(wait) else { continue };
            match result {
                Ok((answer, connection)) => {
                    self.first_try.keep(connection.into());
                    self.last_winner.store(index, Ordering::Relaxed);
                    return Ok(answer);
                }
                Err(failure) => failures[index] = failure,
            }
            if self.roster.to_dial() != members {
                return self.race(Arc::unwrap_or_clone(call), patience);
            }
            if failures.iter().filter(|failure| failure.needs_operator()).count() > count / 2 {
                break;
            }
        }
        Err(ControlError::from_failures(members.iter().zip(&failures)))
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
        let result = connection::call(credential, roster, to, &call, after(attempt_at(&call)));
        let answered = result.is_ok();
        if reports.send((index, result)).is_err() || answered {
            return;
        }
        thread::sleep(PAUSE);
    }
}

fn attempt_at(call: &Call) -> Duration {
    match call {
        Call::WitnessedMap
        | Call::Execute(Order {
            action: Action::DeclareLost { .. } | Action::AcceptLoss { .. },
            ..
        }) => LONG_ATTEMPT,
        _ => ATTEMPT,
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
