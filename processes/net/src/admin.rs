//! A tool's blocking connection to one storage server.

use std::time::{Duration, Instant};

use onecopy_auth::{Credential, Holder, Pass};
use onecopy_wire::frame::{Caller, PartnerHello};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{Member, ServerId};

use crate::{Connection, NetError, handshake, socket};

/// How long a dial or an answer should be given. It is longer than a server waits
/// for a node, so a silent node shows as [`Answer::Unavailable`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);
/// A status lists every node of every lane.
const MAX_ANSWER: usize = 32 << 20;

/// Asks one server questions, one at a time. After an error, connect again.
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

    /// What the server has shown.
    pub fn peer(&self) -> Pass {
        self.connection.peer()
    }

    /// Sends a query and waits for its answer.
    pub fn ask(&mut self, query: &Query) -> Result<Answer, NetError> {
        let (connection, deadline) = (&self.connection, Instant::now() + self.timeout);
        let answer = connection.send(query).and_then(|()| connection.receive(MAX_ANSWER, deadline));
        // Otherwise a late answer could pass for that of the next query.
        let answer = answer.inspect_err(|_| connection.hang_up())?;
        handshake::check_not_dismissed(&answer)?;
        Ok(connection.version().decode(&answer)?)
    }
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
    let greeting = connection.receive(handshake::MAX_FRAME, deadline)?;
    connection.agree_with(handshake::read_greeting(&greeting, server)?.1)?;
    Ok(connection)
}
