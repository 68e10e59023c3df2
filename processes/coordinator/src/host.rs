//! What a coordinator takes from its machine, besides its disk. The simulation has its own.

use std::time::SystemTime;

use onecopy_auth::Credential;
use onecopy_cluster::CoordinatorEntry;
use onecopy_cluster::messages::{Caller, MAX_REPLY, Purpose, Reply, Welcome};
use onecopy_net::handshake;
pub use onecopy_os::random::number as random;
pub use openraft::TokioRuntime as Runtime;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::consensus::PEER_TIMEOUT;
use crate::framed::{Ended, Framed};
use crate::peers::{Request, Sender, rejected};

pub fn unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

/// A connection to another coordinator.
pub struct Line(Framed);

impl Line {
    /// Each step has its own time limit, as all of them together outlast one on a slow link.
    pub async fn dial(credential: &Credential, to: &CoordinatorEntry) -> Result<Self, Ended> {
        let address = to.address.clone();
        let address = timeout(PEER_TIMEOUT, spawn_blocking(move || address.resolve()))
            .await?
            .map_err(rejected)??;
        let stream = timeout(PEER_TIMEOUT, TcpStream::connect(address)).await??;
        let mut line = Self(Framed::dialled(stream, credential, to.id)?);
        timeout(PEER_TIMEOUT, line.0.shake_hands()).await??;
        let hello = handshake::plain_hello(
            credential,
            Caller { coordinator: to.id, purpose: Purpose::Peer },
        );
        let welcome: Welcome = timeout(PEER_TIMEOUT, line.exchange(hello)).await??;
        line.0.agree_with(welcome.build)?;
        Ok(line)
    }

    pub async fn ask<T: DeserializeOwned>(
        &mut self,
        sender: Sender,
        request: Request,
    ) -> Result<T, Ended> {
        self.exchange((sender, request)).await
    }

    async fn exchange<T: DeserializeOwned>(&mut self, request: impl Serialize) -> Result<T, Ended> {
        self.0.send(request).await?;
        match self.0.receive(MAX_REPLY).await? {
            Reply::Message(answer) => Ok(answer),
            Reply::Rejected(reason) => Err(Ended::Rejected(reason)),
            Reply::Revoked(_) | Reply::Attested(_) => {
                Err(Ended::Rejected("it took a coordinator for a caller".into()))
            }
        }
    }
}
