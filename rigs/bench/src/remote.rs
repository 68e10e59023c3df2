//! The connections between a run and its nodes on other hosts.
//!
//! Nodes dial the run, and must be administrators. Only servers and coordinators can be dialled, so
//! the run shows the first coordinator's credential. All that travels is [`crate::orders`].

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::sync::Arc;
use std::sync::mpsc::sync_channel;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use onecopy_auth::{Credential, Holder, MAX_RECORD, Stream};
use onecopy_cluster::{ClusterFile, Control, Role};
use onecopy_net::socket::{self, ClosedPort};

use crate::progress::note;

/// For a handshake, for a write, and for a run that does not listen yet.
const REMOTE_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY: Duration = Duration::from_millis(100);

/// One end of a connection.
pub(crate) struct Line {
    stream: Arc<Stream>,
    unread: io::Cursor<Vec<u8>>,
}

impl Line {
    /// Joins the run at `address`, waiting for it to start if need be.
    pub fn dial(address: &str, cluster: &ClusterFile) -> Result<Self> {
        let credential = with_revocations(cluster)?.client_credential()?;
        let (address, give_up) = (socket::resolve(address)?, Instant::now() + REMOTE_TIMEOUT);
        let socket = loop {
            match TcpStream::connect_timeout(&address, REMOTE_TIMEOUT) {
                Err(_) if Instant::now() < give_up => thread::sleep(RETRY),
                outcome => break outcome?,
            }
        };
        rustix::net::sockopt::set_socket_keepalive(&socket, true)?;
        Self::new(Stream::dial(
            socket,
            &credential,
            role(cluster).into(),
            Instant::now() + REMOTE_TIMEOUT,
        )?)
    }

    /// Writes to the same connection, while this one reads.
    pub fn writer(&self) -> impl Write + 'static {
        Self { stream: self.stream.clone(), unread: io::Cursor::default() }
    }

    /// The host at the other end.
    pub fn host(&self) -> io::Result<IpAddr> {
        Ok(self.stream.socket().peer_addr()?.ip())
    }

    fn accept(socket: TcpStream, credential: &Credential) -> Result<Self> {
        let (stream, deadline) =
            (Stream::accept(socket, credential)?, Instant::now() + REMOTE_TIMEOUT);
        let pass = loop {
            match stream.peer() {
                Some(pass) => break pass,
                None => stream.receive(&mut Vec::new(), deadline)?,
            }
        };
        credential.check(&pass)?;
        ensure!(matches!(pass.holder, Holder::Admin(_)), "{} is no administrator", pass.holder);
        Self::new(stream)
    }

    fn new(stream: Stream) -> Result<Self> {
        stream.socket().set_write_timeout(Some(REMOTE_TIMEOUT))?;
        Ok(Self { stream: Arc::new(stream), unread: io::Cursor::default() })
    }
}

impl Read for Line {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.position() == self.unread.get_ref().len() as u64 {
            self.unread = io::Cursor::default();
            // Either end may have nothing to say for long. The kernel notices one that is gone.
            match self.stream.receive(self.unread.get_mut(), Instant::now() + REMOTE_TIMEOUT) {
                Err(error) if error.kind() == ErrorKind::TimedOut => {}
                outcome => outcome?,
            }
        }
        self.unread.read(into)
    }
}

impl Write for Line {
    /// A record at a time, as the reading side must wait its turn.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let record = &bytes[..bytes.len().min(MAX_RECORD)];
        self.stream.send(record).map(|()| record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn with_revocations(cluster: &ClusterFile) -> Result<ClusterFile> {
    Ok(cluster.as_of(&Control::new(cluster).map()?))
}

fn role(cluster: &ClusterFile) -> Role {
    Role::Coordinator(cluster.coordinators[0].id)
}

/// Waits until `nodes` have joined. `turn` can end the wait with an error.
pub(crate) fn gather(
    address: SocketAddr,
    cluster: &ClusterFile,
    nodes: u32,
    turn: impl Fn() -> Result<()>,
) -> Result<Vec<Line>> {
    let credential = with_revocations(cluster)?
        .credential_of(role(cluster))
        .context("--listen needs this key")?;
    socket::raise_open_files_limit()?;
    let listener = ClosedPort::claim(address)
        .and_then(ClosedPort::listen)
        .with_context(|| format!("cannot listen on {address}; choose another --listen"))?;
    note(&format!("waiting for {nodes} nodes; start each with `onecopy bench --join HOST:PORT`"));
    let (sender, joined) = sync_channel(nodes as usize);
    let mut lines = Vec::new();
    while lines.len() < nodes as usize {
        turn()?;
        while let Ok((socket, from)) = listener.accept() {
            let (sender, credential) = (sender.clone(), credential.clone());
            // On a thread, so that a caller that says nothing holds up no other.
            thread::Builder::new().spawn(move || match Line::accept(socket, &credential) {
                Ok(line) => drop(sender.send(line)),
                Err(cause) => note(&format!("turned away {from}: {cause}")),
            })?;
        }
        lines.extend(joined.recv_timeout(RETRY));
    }
    Ok(lines)
}
