//! A tool's blocking connection to one storage server.

use std::time::{Duration, Instant};

use onecopy_auth::{Credential, Holder, Pass};
use onecopy_wire::frame::{Caller, PartnerHello};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::lanes::Route;
use onecopy_wire::{Member, ServerId};

use crate::{Connection, NetError, handshake, socket};

/// How long a dial or an answer should be given. It is longer than a server waits
/// for a node, so a silent node shows as [`Answer::Unavailable`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// A status lists every node of every lane.
const MAX_ANSWER: usize = 32 << 20;

/// Asks one server questions. After an error, connect again.
pub struct ServerClient {
    connection: Connection,
    timeout: Duration,
}

impl ServerClient {
    /// Connects to `server` at `host:port`, allowing `timeout` for that and for each later answer.
    pub fn connect(
        address: &str,
        server: ServerId,
        credential: &Credential,
        timeout: Duration,
    ) -> Result<Self, NetError> {
        Ok(Self { connection: dial(address, server, Caller::Admin, credential, timeout)?, timeout })
    }

    /// The same, on a connection that has carried a block each way. If a `relay` is named, the
    /// address is its own.
    pub fn connect_probed(
        (address, relay): (&str, Option<ServerId>),
        server: ServerId,
        credential: &Credential,
        timeout: Duration,
    ) -> Result<Self, NetError> {
        let (deadline, wanted) = (Instant::now() + timeout, Holder::Server(server));
        let connection = match relay {
            Some(relay) => dial(address, relay, Caller::Relay(server), credential, timeout)?
                .enter_tunnel(wanted, deadline)?,
            None => Connection::dial(
                (socket::resolve(address)?, wanted),
                credential,
                timeout,
                deadline,
            )?,
        };
        connection.send(&handshake::hello(credential, Caller::Probe(Route::NOWHERE)))?;
        // After a refusal these may fail, and the reason is still to be read.
        _ = connection.send(&handshake::ballast());
        _ = connection.send(&handshake::hello(credential, Caller::Admin));
        let answer = connection.receive(handshake::MAX_BALLAST_FRAME, deadline)?;
        if handshake::read_echo(&answer).is_none() {
            handshake::read_greeting(&answer, server)?;
        }
        await_welcome(&connection, server, deadline)?;
        Ok(Self { connection, timeout })
    }

    /// A connection through the server to a coordinator, with TLS from end to end. Since version 6.
    pub fn into_tunnel(self, coordinator: u32, deadline: Instant) -> Result<Connection, NetError> {
        let Holder::Server(server) = self.peer().holder else {
            unreachable!("it dialled a server")
        };
        self.connection.send(&Query::Tunnel(coordinator))?;
        await_welcome(&self.connection, server, deadline)?;
        self.connection.enter_tunnel(Holder::Coordinator(coordinator), deadline)
    }

    /// What the server has shown.
    pub fn peer(&self) -> Pass {
        self.connection.peer()
    }

    /// The version that the connection speaks.
    pub fn version(&self) -> onecopy_wire::version::ClusterVersion {
        self.connection.version()
    }

    /// Whether neither side is known to have hung up. This one does so after an error.
    pub fn is_open(&self) -> bool {
        !self.connection.ends_within(Duration::ZERO)
    }

    /// Sends a query and waits for its answer.
    pub fn ask(&mut self, query: &Query) -> Result<Answer, NetError> {
        self.send(query)?;
        self.receive()
    }

    /// The server answers in order, but a query for a node gives way to the next one. Send no more
    /// ahead than the socket holds.
    pub fn send(&mut self, query: &Query) -> Result<(), NetError> {
        self.connection.send(query).inspect_err(|_| self.connection.hang_up())
    }

    /// Waits for the answer to the oldest open query.
    pub fn receive(&mut self) -> Result<Answer, NetError> {
        let connection = &self.connection;
        let answer = connection.receive(MAX_ANSWER, Instant::now() + self.timeout);
        // Otherwise a late answer could pass for that of the next query.
        let answer = answer.inspect_err(|_| connection.hang_up())?;
        handshake::check_not_dismissed(&answer)?;
        Ok(connection.version().decode(&answer)?)
    }
}

/// A server's connection to the gatherer in `server`, which it asks to be its own relay. Since version 7.
pub fn dial_gatherer(
    address: &str,
    server: ServerId,
    credential: &Credential,
    timeout: Duration,
) -> Result<Connection, NetError> {
    let connection = dial(address, server, Caller::Relay(server), credential, timeout)?;
    connection.enter_tunnel(Holder::Server(server), Instant::now() + timeout)
}

/// Whether another process of `me`'s server answers at `host:port`. It learns of this one.
pub fn runs_at(address: &str, me: Member, credential: &Credential, timeout: Duration) -> bool {
    // Only a process that has shown the server's credential gets as far as refusing.
    let outcome =
        dial(address, me.server, Caller::Server(PartnerHello::of(me)), credential, timeout);
    matches!(outcome, Err(NetError::Refused(_)))
}

fn dial(
    address: &str,
    server: ServerId,
    caller: Caller,
    credential: &Credential,
    timeout: Duration,
) -> Result<Connection, NetError> {
    let (deadline, to) =
        (Instant::now() + timeout, (socket::resolve(address)?, Holder::Server(server)));
    let connection = Connection::dial(to, credential, timeout, deadline)?;
    connection.send(&handshake::hello(credential, caller))?;
    await_welcome(&connection, server, deadline)?;
    Ok(connection)
}

fn await_welcome(
    connection: &Connection,
    server: ServerId,
    deadline: Instant,
) -> Result<(), NetError> {
    let greeting = connection.receive(handshake::MAX_FRAME, deadline)?;
    connection.agree_with(handshake::read_greeting(&greeting, server)?.1)
}
