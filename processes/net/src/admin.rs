//! A tool's blocking connection to one storage server.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use onecopy_auth::{Credential, Holder, Stream};
use onecopy_wire::frame::{self, Caller, MAX_FRAME, PREFIX};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{Member, ServerId};
use serde::Serialize;

use crate::{NetError, handshake, socket};

/// How long a dial or an answer should be given. It is longer than a server waits
/// for a node, so a silent node shows as [`Answer::Unavailable`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks one server questions, one at a time. After an error, connect again.
pub struct ServerClient {
    stream: Stream,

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
        Ok(Self { stream: dial(address, server, Caller::Admin, credential, timeout)?, timeout })
    }

    /// Sends a query and waits for its answer.
    pub fn ask(&mut self, query: &Query) -> Result<Answer, NetError> {
        let answer = exchange(&self.stream, query, MAX_FRAME, Instant::now() + self.timeout);
        if answer.is_err() {
            // Otherwise a late answer could pass for that of the next query.
            let _ = self.stream.socket().shutdown(std::net::Shutdown::Both);
        }
        let answer = answer?;
        handshake::check_not_dismissed(&answer)?;
        Ok(frame::decode(&answer)?)
    }
}

/// Whether another process of `me`'s server answers at `host:port`. It learns of this one.
pub fn runs_at(address: &str, me: Member, credential: &Credential, timeout: Duration) -> bool {
    // Only a process that has shown the server's credential gets as far as refusing.
    let outcome = dial(address, me.server, Caller::Server(me), credential, timeout);
    matches!(outcome, Err(NetError::Refused(_)))
}

fn dial(
    address: &str,
    server: ServerId,
    caller: Caller,
    credential: &Credential,
    timeout: Duration,
) -> Result<Stream, NetError> {
    let deadline = Instant::now() + timeout;
    let socket = TcpStream::connect_timeout(&socket::resolve(address)?, timeout)?;
    socket.set_write_timeout(Some(timeout))?;
    let stream = Stream::dial(socket, credential, Holder::Server(server), deadline)?;
    let hello = handshake::hello(credential, caller);
    let greeting = exchange(&stream, &hello, handshake::MAX_FRAME, deadline)?;
    handshake::read_greeting(&greeting, server)?;
    Ok(stream)
}

/// Sends one frame, and returns the body of the one that answers it.
fn exchange(
    stream: &Stream,
    message: &impl Serialize,
    limit: usize,
    deadline: Instant,
) -> Result<Vec<u8>, NetError> {
    stream.send(&frame::framed(message))?;
    let mut bytes = Vec::new();
    while frame::body(&bytes, limit)?.is_none() {
        stream.receive(&mut bytes, deadline)?;
    }
    Ok(bytes.split_off(PREFIX))
}
