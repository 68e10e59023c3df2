//! Accepts connections, checks who calls, and keeps their number bounded.

use std::sync::Arc;
use std::time::Duration;

use onecopy_auth::Holder;
use onecopy_cluster::messages::{Caller, Purpose, Welcome};
use onecopy_net::{Strangers, handshake};
use onecopy_wire::version::Build;
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::framed::{Ended, Framed};
use crate::node::Node;
use crate::note_lanes::NoteLanes;
use crate::permits::Permits;
use crate::{Error, calls, links, rights};

const MAX_CALLERS: u64 = 8192;
/// Connections that callers cannot take, so that a crowd never locks the other coordinators out.
const SPARE: usize = 128;
/// The most connections that have yet to say hello. Each further one displaces another.
const MAX_STRANGERS: usize = 2048;
/// Descriptors for the log, the runtimes, our own dials, and the callers of the metrics port.
const OWN_FILES: u64 = 128;
const HELLO_PATIENCE: Duration = Duration::from_secs(3);

/// Where connections are served, by who has made them.
#[derive(Clone)]
pub struct Runtimes {
    pub peers: Handle,
    /// For servers and administrators.
    pub callers: Handle,
    /// For limited credentials, so that nothing they send holds up a lease or a command.
    pub nodes: Handle,
}

pub async fn accept(
    node: Arc<Node>,
    listener: std::net::TcpListener,
    handshakes: Handle,
    runtimes: Runtimes,
    note_lanes: NoteLanes,
    open_files: u64,
) -> Result<(), Error> {
    let listener = TcpListener::from_std(listener)?;
    let limit = open_files.saturating_sub(SPARE as u64 + OWN_FILES).clamp(16, MAX_CALLERS) as usize;
    let sockets = Arc::new(Semaphore::new(limit + SPARE));
    let (note_lanes, permits) = (note_lanes.into(), Permits::new(limit));
    let door = Door { node, runtimes, note_lanes, permits, sockets: Arc::clone(&sockets) };
    let mut strangers = Strangers::<JoinHandle<()>>::default();
    loop {
        let most = if sockets.available_permits() == 0 { 1 } else { MAX_STRANGERS };
        if let Some(greeting) = strangers.displace(most, |greeting| !greeting.is_finished()) {
            greeting.abort();
        }
        let socket = Arc::clone(&sockets).acquire_owned().await.expect("it is never closed");
        match listener.accept().await {
            Ok((stream, from)) => {
                strangers.push(from.ip(), handshakes.spawn(door.clone().admit(stream, socket)))
            }
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

#[derive(Clone)]
struct Door {
    node: Arc<Node>,
    runtimes: Runtimes,
    note_lanes: Arc<NoteLanes>,
    permits: Arc<Permits>,
    sockets: Arc<Semaphore>,
}

impl Door {
    async fn admit(self, stream: TcpStream, socket: OwnedSemaphorePermit) {
        let Ok(mut framed) = Framed::accepted(stream, &self.node.credential) else { return };
        let purpose = match self.greet(&mut framed).await {
            Ok(admitted) => admitted,
            Err(ended) => return framed.finish(Err(ended)).await,
        };
        let runtime = match (purpose, &framed.peer().holder) {
            (Purpose::Peer, _) => self.runtimes.peers,
            (_, holder) if holder.is_limited() => self.runtimes.nodes,
            _ => self.runtimes.callers,
        };
        let (node, note_lanes, framed) = (self.node, self.note_lanes, framed.handed_over());
        let (sockets, permits) = (self.sockets, self.permits);
        let another_place = move |holder: &Holder| {
            Ok((sockets.try_acquire_owned().map_err(|_| Ended::Crowded)?, permits.take(holder)?))
        };
        runtime.spawn(async move {
            let _held = socket;
            let Ok(mut framed) = framed.await else { return };
            let result = match purpose {
                Purpose::Peer => crate::answering::serve(&node, &mut framed).await,
                Purpose::Link => links::serve(&node, &mut framed).await,
                Purpose::Call => calls::serve(&node, &mut framed, another_place).await,
                Purpose::Notes => return drop(note_lanes.serve(framed).await),
            };
            framed.finish(result).await;
        });
    }

    async fn greet(&self, framed: &mut Framed) -> Result<Purpose, Ended> {
        let hello = async {
            framed.shake_hands().await?;
            framed.body(handshake::MAX_FRAME).await
        };
        let (purpose, build) = self.check(&timeout(HELLO_PATIENCE, hello).await??)?;
        rights::check_purpose(&framed.peer().holder, purpose)?;
        self.node.credential.check_build(&framed.peer().holder, build)?;
        if purpose != Purpose::Peer {
            framed.permit(self.permits.take(&framed.peer().holder)?)?;
        }
        // In this order, since a reign begins after its epoch.
        let leads = self.node.reign.borrow().is_some();
        let epoch = *self.node.machine.epoch.borrow();
        let voter_set = self.node.voter_set.clone();
        framed.reply(Welcome { build: Build::THIS, voter_set, epoch, leads }).await?;
        framed.agree_with(build)?;
        Ok(purpose)
    }

    fn check(&self, hello: &[u8]) -> Result<(Purpose, Build), Ended> {
        let hello = handshake::decode_hello(hello, &self.node.credential)?;
        let (Caller { coordinator, purpose }, our_id) = (hello.caller, self.node.id);
        if coordinator != our_id {
            return Err(Ended::Rejected(format!(
                "coordinator {our_id} answers there, not {coordinator}; check the cluster file"
            )));
        }
        Ok((purpose, hello.build))
    }
}
