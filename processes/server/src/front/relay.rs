//! Passes bytes between a caller and a server or a coordinator that it is cut from.
//!
//! The two have their own TLS, so the relay can read and forge nothing. It has a thread of its own,
//! which starts with the first tunnel, and no lane knows of it.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{io, net};

use onecopy_auth::{Credential, Pass};
use onecopy_cluster::{Address, ClusterFile};
use onecopy_net::{HANDSHAKE_TIMEOUT, socket};
use onecopy_protocol::places::gives_way;
use onecopy_wire::ServerId;
use onecopy_wire::map::Servers;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{AbortHandle, spawn_blocking};
use tokio::time::timeout;

use crate::connection_limits::Full;

/// The most that one direction of a tunnel holds.
const BUFFER_BYTES: usize = 32 << 10;
/// How long one direction goes on after the other has ended, for a last word.
const LINGER: Duration = HANDSHAKE_TIMEOUT;

/// Why a caller gets no tunnel.
#[derive(Debug, thiserror::Error)]
pub enum NoTunnel {
    #[error("it relays only to the other servers in the map, and server {0} is none")]
    Unknown(ServerId),
    #[error("it knows of no coordinator {0}")]
    NoCoordinator(u32),
    #[error(transparent)]
    Full(Full),
    #[error("it cannot start to relay: {0}")]
    Thread(#[from] io::Error),
}

pub struct Relay {
    me: ServerId,
    file: ClusterFile,
    /// The servers in the map, and that list's revision.
    mapped: (BTreeSet<ServerId>, u64),
    limit: usize,
    /// Each with its caller's pass, the oldest first.
    tunnels: Vec<(Pass, AbortHandle)>,
    thread: Option<Runtime>,
}

impl Relay {
    pub fn new(me: ServerId, file: &ClusterFile, servers: &Servers, limit: usize) -> Self {
        let (mapped, tunnels, thread) = Default::default();
        let mut relay = Self { me, file: file.clone(), mapped, limit, tunnels, thread };
        relay.learn(servers);
        relay
    }

    pub fn learn(&mut self, servers: &Servers) {
        if servers.revision >= self.mapped.1 {
            self.mapped = (servers.by_id.keys().copied().collect(), servers.revision);
            self.file.learn_servers(servers);
        }
    }

    pub fn address_of(&self, to: ServerId) -> Result<Address, NoTunnel> {
        let entry = self.file.server(to).ok().filter(|_| self.mapped.0.contains(&to));
        Ok(entry.filter(|_| to != self.me).ok_or(NoTunnel::Unknown(to))?.address.clone())
    }

    /// Finds a place for a tunnel, and only then has the caller welcomed.
    pub fn open(
        &mut self,
        (pass, to): (Pass, Address),
        welcome: impl FnOnce() -> Option<net::TcpStream>,
    ) -> Result<(), NoTunnel> {
        let address = to.as_str().to_owned();
        self.make_room(pass.holder.to_string())?;
        let thread = match &mut self.thread {
            Some(thread) => thread,
            none => none.insert(start_thread()?),
        };
        if let Some(caller) = welcome() {
            self.tunnels.push((pass, thread.spawn(tunnel(caller, address)).abort_handle()));
        }
        Ok(())
    }

    /// Ends the tunnels whose caller's credential has been revoked or has expired.
    pub fn dismiss_revoked(&mut self, own: &Credential) {
        let invalid = self.tunnels.extract_if(.., |(pass, _)| own.check(pass).is_err());
        invalid.for_each(|(_, task)| task.abort());
    }

    fn make_room(&mut self, owner: String) -> Result<(), NoTunnel> {
        self.tunnels.retain(|(_, task)| !task.is_finished());
        if self.tunnels.len() >= self.limit {
            let taken =
                self.tunnels.iter().enumerate().map(|(at, (it, _))| (it.holder.to_string(), at));
            let full = NoTunnel::Full(Full::of_tunnels(self.limit));
            self.tunnels.remove(gives_way(&owner, taken).ok_or(full)?).1.abort();
        }
        Ok(())
    }
}

impl Drop for Relay {
    /// A name server that hangs must not keep the process.
    fn drop(&mut self) {
        self.thread.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn start_thread() -> io::Result<Runtime> {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(8).thread_name("relay").enable_all().build()
}

async fn tunnel(caller: net::TcpStream, address: String) -> io::Result<()> {
    let mut caller = TcpStream::from_std(caller)?;
    let mut server = timeout(HANDSHAKE_TIMEOUT, dial(address)).await??;
    for socket in [&caller, &server] {
        socket::Room::OF_TUNNEL.apply(socket, true);
        socket::end_when_dead(socket)?;
    }
    let ((from_caller, to_caller), (from_server, to_server)) = (caller.split(), server.split());
    let (out, back) = (pass(from_caller, to_server), pass(from_server, to_caller));
    tokio::pin!(out, back);
    tokio::select! {
        _ = &mut out => timeout(LINGER, back).await?,
        _ = &mut back => timeout(LINGER, out).await?,
    }
}

async fn dial(address: String) -> io::Result<TcpStream> {
    let address = spawn_blocking(move || socket::look_up(&address)).await??;
    let server = TcpStream::from_std(socket::dial(address)?)?;
    server.writable().await?;
    server.take_error()?.map_or(Ok(server), Err)
}

async fn pass(from: ReadHalf<'_>, mut to: WriteHalf<'_>) -> io::Result<()> {
    let passed = copy(from, &mut to).await;
    passed.and(to.shutdown().await)
}

/// It has a buffer only while bytes wait. A crowd's probes open hundreds of tunnels to a slow server.
async fn copy(from: ReadHalf<'_>, to: &mut WriteHalf<'_>) -> io::Result<()> {
    loop {
        from.readable().await?;
        let mut bytes = Vec::with_capacity(BUFFER_BYTES);
        match from.try_read_buf(&mut bytes) {
            Ok(0) => return Ok(()),
            Ok(_) => to.write_all(&bytes).await?,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            Err(error) => return Err(error),
        }
    }
}
