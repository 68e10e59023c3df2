//! A blocking connection to one coordinator, on which no step waits past its deadline.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use onecopy_auth::{AuthError, Credential, Holder, Stream};
use onecopy_net::socket;
use onecopy_wire::frame::{self, FrameError, PREFIX};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::CoordinatorEntry;
use crate::messages::{Answer, Call, Hello, MAX_REPLY, Purpose, Reply, VERSION, Welcome};
use crate::roster::Roster;

/// A fresh dial gets through a healed network sooner than the kernel's next try would.
const DIAL_PATIENCE: Duration = Duration::from_secs(1);
/// How long a call to a leader waits for the others to show their epoch, before it tries again.
const CONFIRMATION: Duration = Duration::from_millis(100);

/// Why one coordinator gave no answer.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Failure {
    #[error("not running")]
    NotRunning,
    #[error("no answer in time")]
    Silent,
    #[error("it hung up")]
    HungUp,
    #[error(transparent)]
    Io(io::Error),
    #[error(transparent)]
    Frame(#[from] FrameError),
    #[error(transparent)]
    Auth(AuthError),
    #[error("{0}")]
    Rejected(String),
    #[error("{0}")]
    TryAgain(String),
    #[error("it leads, but no majority of the coordinators that this process reaches is behind it")]
    Unconfirmed,
}

impl Failure {
    /// Whether waiting is of no use, because someone must correct something.
    pub fn needs_operator(&self) -> bool {
        matches!(self, Self::Frame(_) | Self::Auth(_) | Self::Rejected(_))
    }
}

impl From<io::Error> for Failure {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            ErrorKind::ConnectionRefused => Self::NotRunning,
            ErrorKind::TimedOut | ErrorKind::WouldBlock => Self::Silent,
            ErrorKind::UnexpectedEof => Self::HungUp,
            _ => error.downcast().map_or_else(Self::Io, Self::Auth),
        }
    }
}

/// Names each coordinator with what is wrong with it.
pub(crate) fn describe<'a>(
    problems: impl Iterator<Item = (&'a CoordinatorEntry, &'a str)>,
) -> String {
    let line = |(entry, problem): (&CoordinatorEntry, _)| {
        format!("coordinator {} at {}: {problem}", entry.id, entry.address)
    };
    problems.map(line).collect::<Vec<_>>().join("; ")
}

pub(crate) struct Connection {
    stream: Arc<Stream>,
    received: Vec<u8>,
    leads: bool,
}

impl Connection {
    pub fn open(
        credential: &Credential,
        roster: &Roster,
        to: &CoordinatorEntry,
        purpose: Purpose,
        deadline: Instant,
    ) -> Result<Self, Failure> {
        let address = to.address.resolve()?;
        let socket = socket::connect(address, left(deadline)?.min(DIAL_PATIENCE))?;
        socket.set_write_timeout(Some(left(deadline)?))?;
        let stream = Stream::dial(socket, credential, Holder::Coordinator(to.id), deadline)?;
        let cluster = credential.cluster();
        let mut connection = Self { stream: Arc::new(stream), received: Vec::new(), leads: false };
        connection.send(&Hello { version: VERSION, cluster, coordinator: to.id, purpose })?;
        let Welcome { voter_set, epoch, leads } = connection.receive(deadline)?;
        roster.learn(voter_set);
        roster.note_epoch(to.id, epoch);
        Ok(Self { leads, ..connection })
    }

    /// Makes one call on a connection of its own.
    pub fn call(
        credential: &Credential,
        roster: &Roster,
        to: &CoordinatorEntry,
        call: &Call,
        deadline: Instant,
    ) -> Result<Answer, Failure> {
        let mut connection = Self::open(credential, roster, to, Purpose::Call, deadline)?;
        if connection.leads && !matches!(call, Call::Status) {
            roster.confirm(to.id, deadline.min(after(CONFIRMATION)))?;
        }
        connection.send(call)?;
        match connection.receive(deadline)? {
            Answer::TryAgain(reason) => Err(Failure::TryAgain(reason)),
            answer => Ok(answer),
        }
    }

    pub fn stream(&self) -> Arc<Stream> {
        Arc::clone(&self.stream)
    }

    pub fn send(&self, message: &impl Serialize) -> io::Result<()> {
        self.stream.send(&frame::framed(message))
    }

    pub fn receive<T: DeserializeOwned>(&mut self, deadline: Instant) -> Result<T, Failure> {
        loop {
            if let Some(body) = frame::body(&self.received, MAX_REPLY)? {
                let reply = frame::decode(body)?;
                self.received = self.received[PREFIX + body.len()..].to_vec();
                return match reply {
                    Reply::Message(message) => Ok(message),
                    Reply::Rejected(reason) => Err(Failure::Rejected(reason)),
                };
            }
            self.stream.receive(&mut self.received, deadline)?;
        }
    }
}

fn left(deadline: Instant) -> Result<Duration, Failure> {
    let left = deadline.saturating_duration_since(Instant::now());
    if left.is_zero() { Err(Failure::Silent) } else { Ok(left) }
}

/// The deadline for a caller's timeout, which may be [`Duration::MAX`].
pub(crate) fn after(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(u32::MAX.into()))
}
