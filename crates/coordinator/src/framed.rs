//! Frames on an asynchronous connection.

use std::io;
use std::time::Duration;

use onecopy_cluster::messages::Reply;
use onecopy_wire::frame::{self, FrameError, PREFIX};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

/// The other side must take a frame in this time.
const SEND_PATIENCE: Duration = Duration::from_secs(10);
/// How long a rejected caller has to read why.
const LINGER: Duration = Duration::from_secs(1);

/// Why a connection ends.
#[derive(Debug, thiserror::Error)]
pub enum Ended {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("no answer in time")]
    Silent(#[from] Elapsed),
    /// One side will not talk to the other, for a reason that a person should read.
    #[error("{0}")]
    Rejected(String),
}

impl From<FrameError> for Ended {
    fn from(error: FrameError) -> Self {
        Self::Rejected(error.to_string())
    }
}

pub struct Framed {
    stream: TcpStream,
    received: Vec<u8>,
}

impl Framed {
    pub fn new(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        Ok(Self { stream, received: Vec::new() })
    }

    /// Takes it off this runtime. The future puts it on the one that polls it.
    pub fn handed_over(self) -> impl Future<Output = io::Result<Self>> {
        let (stream, received) = (self.stream.into_std(), self.received);
        async { Ok(Self { stream: TcpStream::from_std(stream?)?, received }) }
    }

    /// The next frame's body. Cancelling this loses nothing.
    pub async fn body(&mut self, limit: usize) -> Result<Vec<u8>, Ended> {
        loop {
            if let Some(length) = frame::body(&self.received, limit)?.map(<[u8]>::len) {
                let rest = self.received.split_off(PREFIX + length);
                return Ok(std::mem::replace(&mut self.received, rest).split_off(PREFIX));
            }
            self.received.reserve(512);
            if self.stream.read_buf(&mut self.received).await? == 0 {
                return Err(io::Error::other("it hung up").into());
            }
        }
    }

    pub async fn receive<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T, Ended> {
        Ok(frame::decode(&self.body(limit).await?)?)
    }

    pub async fn send(&mut self, message: impl Serialize) -> Result<(), Ended> {
        let mut bytes = Vec::new();
        frame::encode(&message, &mut bytes);
        drop(message);
        Ok(timeout(SEND_PATIENCE, self.stream.write_all(&bytes)).await??)
    }

    pub async fn reply(&mut self, message: impl Serialize) -> Result<(), Ended> {
        self.send(Reply::Message(message)).await
    }

    /// Closes it. If we rejected the other side, it is first told why.
    pub async fn finish(mut self, result: Result<(), Ended>) {
        let Err(Ended::Rejected(reason)) = result else { return };
        tracing::debug!("rejected {:?}: {reason}", self.stream.peer_addr());
        let explain = async {
            self.send(Reply::<()>::Rejected(reason)).await?;
            self.stream.shutdown().await?;
            // Closing with bytes unread would reset the connection, and lose the reason.
            Ok::<_, Ended>(tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await?)
        };
        let _ = timeout(LINGER, explain).await;
    }
}
