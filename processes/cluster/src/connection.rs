//! Dials one coordinator, and makes calls on that connection.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use onecopy_auth::{AuthError, Credential, Holder};
use onecopy_net::admin::ServerClient;
use onecopy_net::{Connection, NetError, handshake};
use onecopy_wire::Serial;
use onecopy_wire::frame::FrameError;
use serde::de::DeserializeOwned;

use crate::messages::{Answer, Call, Caller, FOLLOWS, MAX_REPLY, Purpose, Reply, Welcome};
use crate::roster::{Report, Roster, Way};
use crate::{CoordinatorEntry, ServerEntry};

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
    #[error("{FOLLOWS}")]
    Follows(u32),
    #[error("it leads, but no majority of the coordinators that this process reaches is behind it")]
    Unconfirmed,
}

impl Failure {
    /// Whether waiting is of no use, because someone must correct something.
    pub fn needs_operator(&self) -> bool {
        matches!(self, Self::Frame(_) | Self::Auth(_) | Self::Rejected(_))
    }
}

impl From<NetError> for Failure {
    fn from(error: NetError) -> Self {
        match error {
            NetError::Io(error) => match error.kind() {
                ErrorKind::ConnectionRefused => Self::NotRunning,
                ErrorKind::WouldBlock => Self::Silent,
                _ => Self::Io(error),
            },
            NetError::TimedOut => Self::Silent,
            NetError::HungUp => Self::HungUp,
            NetError::Frame(error) => Self::Frame(error),
            NetError::Auth(error) => Self::Auth(error),
            other => Self::Rejected(other.to_string()),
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

/// Says hello, and notes what the welcome tells. Also gives whether that coordinator leads.
pub(crate) fn open(
    credential: &Credential,
    roster: &Roster,
    to: &CoordinatorEntry,
    purpose: Purpose,
    deadline: Instant,
) -> Result<(Connection, bool), Failure> {
    let connection = dial(credential, to, purpose, deadline)?;
    take_welcome(credential, roster, (to, Way::Direct), connection, deadline)
}

/// The same, but through a follower if `to` leads and cannot be reached.
pub(crate) fn open_by_any_way(
    credential: &Credential,
    roster: &Roster,
    to: &CoordinatorEntry,
    purpose: Purpose,
    deadline: Instant,
) -> Result<(Connection, bool), Failure> {
    let (dialled, way) = (Instant::now(), roster.detours.lock().way_to(to.id));
    let follower = roster.to_dial().into_iter().find(|it| Some(it.id) == way);
    let opened = match &follower {
        Some(follower) => open_through(credential, roster, [follower, to], purpose, deadline),
        None => open(credential, roster, to, purpose, deadline),
    };
    match (&opened, follower) {
        (Err(it), None) if !it.needs_operator() => roster.detours.lock().note_miss(to.id, dialled),
        (Ok(_), Some(_)) => {}
        _ => roster.detours.lock().forget_misses(to.id),
    }
    opened
}

/// The caller and the leader have their own TLS, so the follower can read and forge nothing.
fn open_through(
    credential: &Credential,
    roster: &Roster,
    [follower, to]: [&CoordinatorEntry; 2],
    purpose: Purpose,
    deadline: Instant,
) -> Result<(Connection, bool), Failure> {
    let (connection, _) = open(credential, roster, follower, Purpose::Call, deadline)?;
    ask(&connection, &Call::Tunnel(to.id), deadline)?;
    let connection = connection.enter_tunnel(Holder::Coordinator(to.id), deadline)?;
    connection.send(&handshake::plain_hello(credential, Caller { coordinator: to.id, purpose }))?;
    take_welcome(credential, roster, (to, Way::Tunnel), connection, deadline)
}

/// Asks a coordinator, through a server, which credentials are revoked.
pub(crate) fn revoked_through(
    credential: &Credential,
    to: &CoordinatorEntry,
    server: &ServerEntry,
    deadline: Instant,
) -> Result<BTreeSet<Serial>, Failure> {
    let timeout = deadline.saturating_duration_since(Instant::now());
    let relay = ServerClient::connect(server.address.as_str(), server.id, credential, timeout)?;
    let mut revoked = BTreeSet::new();
    let connection = relay.into_tunnel(to.id, deadline)?;
    let caller = Caller { coordinator: to.id, purpose: Purpose::Call };
    connection.send(&handshake::plain_hello(credential, caller))?;
    let _: Welcome = receive(&connection, None, deadline, |it| revoked = it)?;
    Ok(revoked)
}

fn take_welcome(
    credential: &Credential,
    roster: &Roster,
    (to, way): (&CoordinatorEntry, Way),
    connection: Connection,
    deadline: Instant,
) -> Result<(Connection, bool), Failure> {
    let mut revoked = BTreeSet::new();
    let Welcome { build, voter_set, epoch, leads } =
        receive(&connection, Some(credential), deadline, |it| revoked = it)?;
    connection.agree_with(build)?;
    let report = Report { pass: connection.peer(), voter_set, epoch, revoked, way };
    roster.note_welcome(credential, to.id, report);
    Ok((connection, leads))
}

/// Says hello. The welcome comes next.
fn dial(
    credential: &Credential,
    to: &CoordinatorEntry,
    purpose: Purpose,
    deadline: Instant,
) -> Result<Connection, Failure> {
    let whom = (to.address.resolve().map_err(NetError::from)?, Holder::Coordinator(to.id));
    let connection = Connection::dial(whom, credential, DIAL_PATIENCE, deadline)?;
    connection.send(&handshake::plain_hello(credential, Caller { coordinator: to.id, purpose }))?;
    Ok(connection)
}

/// Opens a further connection beside a link. The roster goes by the link's welcome, as only the link
/// is told what changes.
pub(crate) fn dial_aside(
    credential: &Credential,
    to: &CoordinatorEntry,
    purpose: Purpose,
    deadline: Instant,
) -> Result<Connection, Failure> {
    let connection = dial(credential, to, purpose, deadline)?;
    let welcome: Welcome = receive(&connection, None, deadline, drop)?;
    connection.agree_with(welcome.build)?;
    Ok(connection)
}

/// Makes a call on a new connection, which can then carry more.
pub(crate) fn call(
    credential: &Credential,
    roster: &Roster,
    to: &CoordinatorEntry,
    call: &Call,
    deadline: Instant,
) -> Result<(Answer, Connection), Failure> {
    let is_for_leader =
        !matches!(call, Call::Status | Call::Builds | Call::LastHeard(_) | Call::Refuse(_));
    let open = if is_for_leader { open_by_any_way } else { open };
    let (connection, leads) = open(credential, roster, to, Purpose::Call, deadline)?;
    let confirm = || roster.confirm(to.id, deadline.min(after(CONFIRMATION)));
    if leads && is_for_leader {
        confirm()?;
    }
    let answer = ask(&connection, call, deadline);
    if let Err(Failure::Follows(leader)) = answer {
        roster.detours.lock().note_follower(to.id, leader, Instant::now());
    }
    let answer = answer?;
    // It has been elected since its welcome, or that was false.
    if !leads && is_for_leader {
        confirm()?;
    }
    Ok((answer, connection))
}

pub(crate) fn ask(
    connection: &Connection,
    call: &Call,
    deadline: Instant,
) -> Result<Answer, Failure> {
    connection.send(call)?;
    match receive(connection, None, deadline, drop)? {
        Answer::TryAgain(reason) => Err(Failure::TryAgain(reason)),
        Answer::Follows(leader) => Err(Failure::Follows(leader)),
        answer => Ok(answer),
    }
}

/// The `keeper` gets what the coordinator attests.
pub(crate) fn receive<T: DeserializeOwned>(
    connection: &Connection,
    keeper: Option<&Credential>,
    deadline: Instant,
    mut on_revoked: impl FnMut(BTreeSet<Serial>),
) -> Result<T, Failure> {
    loop {
        match connection.version().decode(&connection.receive(MAX_REPLY, deadline)?)? {
            Reply::Message(message) => return Ok(message),
            Reply::Rejected(reason) => return Err(Failure::Rejected(reason)),
            Reply::Revoked(serials) => on_revoked(serials),
            Reply::Attested(signed) => keeper.map_or((), |it| it.keep_attestation(signed)),
        }
    }
}

/// The deadline for a caller's timeout, which may be [`Duration::MAX`].
pub(crate) fn after(timeout: Duration) -> Instant {
    Instant::now() + timeout.min(Duration::from_secs(u32::MAX.into()))
}
