//! A tool's blocking connection to one storage server.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use onecopy_wire::frame::{self, Caller, MAX_FRAME, PREFIX};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{ClusterId, Member};
use serde::Serialize;

use crate::{NetError, handshake, socket};

/// How long [`ServerClient::connect`] and each answer may take. It is longer than a server waits
/// for a node, so a silent node shows as [`Answer::Unavailable`].
pub const DEFAULT_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks one server questions, one at a time. After an error, connect again.
#[derive(Debug)]
pub struct ServerClient {
    stream: TcpStream,
    member: Member,
    timeout: Duration,
}

impl ServerClient {
    /// Connects to `host:port` with the [`DEFAULT_TIMEOUT`].
    pub fn connect(address: &str, cluster: ClusterId) -> Result<Self, NetError> {
        Self::connect_within(address, cluster, DEFAULT_TIMEOUT)
    }

    /// Connects to `host:port`, allowing `timeout` for that and for each later answer.
    pub fn connect_within(
        address: &str,
        cluster: ClusterId,
        timeout: Duration,
    ) -> Result<Self, NetError> {
        let deadline = Instant::now() + timeout;
        let stream = TcpStream::connect_timeout(&socket::resolve(address)?, timeout)?;
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(timeout))?;
        let hello = handshake::hello(cluster, Caller::Admin);
        let greeting = exchange(&stream, &hello, handshake::MAX_FRAME, deadline)?;
        Ok(Self { member: handshake::read_greeting(&greeting)?, stream, timeout })
    }

    /// The process that answered.
    pub fn member(&self) -> Member {
        self.member
    }

    /// Sends a query and waits for its answer.
    pub fn ask(&mut self, query: &Query) -> Result<Answer, NetError> {
        let answer = exchange(&self.stream, query, MAX_FRAME, Instant::now() + self.timeout);
        if answer.is_err() {
            // Otherwise a late answer could pass for that of the next query.
            let _ = self.stream.shutdown(std::net::Shutdown::Both);
        }
        let answer = answer?;
        handshake::check_not_dismissed(&answer)?;
        Ok(frame::decode(&answer)?)
    }
}

/// Sends one frame, and returns the body of the one that answers it.
fn exchange(
    mut stream: &TcpStream,
    message: &impl Serialize,
    limit: usize,
    deadline: Instant,
) -> Result<Vec<u8>, NetError> {
    let mut bytes = Vec::new();
    frame::encode(message, &mut bytes);
    stream.write_all(&bytes)?;
    bytes.clear();
    let mut chunk = [0; 16 << 10];
    while frame::body(&bytes, limit)?.is_none() {
        let left = deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(NetError::TimedOut);
        }
        stream.set_read_timeout(Some(left))?;
        match stream.read(&mut chunk).map_err(|error| (error.kind(), error)) {
            Ok(0) => return Err(NetError::HungUp),
            Ok(count) => bytes.extend_from_slice(&chunk[..count]),
            Err((io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted, _)) => {}
            Err((_, error)) => return Err(error.into()),
        }
    }
    Ok(bytes.split_off(PREFIX))
}
