//! Frames on an asynchronous, authenticated connection.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::task::{Poll, ready};
use std::time::Duration;

use onecopy_access_log::{Caller, Deed, Event, record};
use onecopy_auth::{AuthError, Channel, Credential, Holder, Pass};
use onecopy_cluster::messages::Reply;
use onecopy_net::{Connection, FRAME_PATIENCE, Framer, NetError, socket};
use onecopy_wire::frame::FrameError;
use onecopy_wire::version::{Build, ClusterVersion, Mismatch, Party};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWriteExt, ReadBuf};
use tokio::net::TcpStream;
use tokio::task::coop::consume_budget;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::permits::Permit;

/// How often a tunnel's caller is checked, whose messages this process cannot see.
const TUNNEL_CHECK: Duration = Duration::from_millis(250);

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
    /// The caller's credential has more than its share of places or of memory.
    #[error("too many callers use its credential")]
    Crowded,
    /// One side will not talk to the other, for a reason that a person should read.
    #[error("{0}")]
    Rejected(String),
    /// The same over a credential, which the access log has yet to hear of.
    #[error(transparent)]
    Refused(#[from] AuthError),
}

impl From<FrameError> for Ended {
    fn from(error: FrameError) -> Self {
        Self::Rejected(error.to_string())
    }
}

impl From<NetError> for Ended {
    fn from(error: NetError) -> Self {
        match error {
            NetError::Auth(error) => Self::Refused(error),
            other => Self::Rejected(other.to_string()),
        }
    }
}

impl From<Mismatch> for Ended {
    fn from(error: Mismatch) -> Self {
        Self::Rejected(error.to_string())
    }
}

pub struct Framed {
    stream: TcpStream,
    framer: Framer,
    /// A caller's, once it has been let in.
    permit: Option<Permit>,
    /// When a caller's unfinished frame must be whole.
    frame_due: Option<Instant>,
    /// How many revocations a caller has been told of.
    revocations_told: usize,
}

impl Framed {
    /// For a connection that we made to coordinator `id`. Shake hands next.
    #[cfg_attr(test, expect(dead_code, reason = "the simulation has no sockets"))]
    pub fn dialled(stream: TcpStream, credential: &Credential, id: u32) -> io::Result<Self> {
        let channel = Channel::dial(credential, stream.peer_addr()?.ip(), Holder::Coordinator(id));
        Self::new(stream, channel)
    }

    /// For a connection that we accepted. Shake hands next.
    pub fn accepted(stream: TcpStream, credential: &Credential) -> io::Result<Self> {
        let channel = Channel::accept(credential, stream.peer_addr()?.ip());
        Self::new(stream, channel)
    }

    fn new(stream: TcpStream, channel: Channel) -> io::Result<Self> {
        socket::tune(&stream, stream.peer_addr()?)?;
        Ok(Self {
            stream,
            framer: Framer::new(channel),
            permit: None,
            frame_due: None,
            revocations_told: 0,
        })
    }

    /// From now on it is held to a caller's limits.
    pub fn permit(&mut self, permit: Permit) -> io::Result<()> {
        self.permit = Some(permit);
        socket::limit_unsent(&self.stream)
    }

    pub async fn shake_hands(&mut self) -> Result<(), Ended> {
        while self.framer.channel().peer().is_none() {
            let wire = self.framer.pending();
            self.write(wire).await?;
            self.fill().await?;
        }
        Ok(())
    }

    /// Who is at the other end.
    pub fn peer(&self) -> &Pass {
        self.framer.channel().peer().expect("the handshake comes first")
    }

    /// See [`Framer::agree_with`].
    pub fn agree_with(&mut self, build: Build) -> Result<(), Ended> {
        Ok(self.framer.agree_with(build)?)
    }

    pub fn version(&self) -> ClusterVersion {
        self.framer.version()
    }

    /// Joins it to `other`, until either hangs up or the caller's credential ends. The caller must
    /// have sent nothing ahead.
    pub async fn pass_bytes(&mut self, mut other: TcpStream) -> Result<(), Ended> {
        for stream in [&self.stream, &other] {
            socket::limit_unsent(stream)?;
            socket::end_when_dead(stream)?;
        }
        let (own, caller) = (self.framer.channel().credential().clone(), self.peer().clone());
        let refused = async {
            while own.check(&caller).is_ok() {
                sleep(TUNNEL_CHECK).await;
            }
        };
        let (mut from_caller, mut to_caller) = self.stream.split();
        let (mut from_other, mut to_other) = other.split();
        let passed = async {
            tokio::select! {
                out = tokio::io::copy(&mut from_caller, &mut to_other) => out,
                back = tokio::io::copy(&mut from_other, &mut to_caller) => back,
                () = refused => Ok(0),
            }
        };
        unless_displaced(self.permit.as_ref(), passed).await??;
        Ok(own.check(&caller)?)
    }

    /// The process at the other end, and what it runs.
    pub fn caller(&self) -> io::Result<(Party, Build)> {
        let party = self.peer().holder.party(self.stream.peer_addr()?.ip());
        Ok((party, self.framer.build().expect("the welcome comes first")))
    }

    /// The other end, for the access log.
    pub fn logged_caller(&self) -> Caller {
        Caller::new(self.framer.channel().peer(), self.stream.peer_addr().ok())
    }

    /// Takes it off this runtime. The future puts it on the one that polls it.
    pub fn handed_over(self) -> impl Future<Output = io::Result<Self>> {
        let Self { stream, framer, permit, frame_due, revocations_told } = self;
        let stream = stream.into_std();
        async move {
            Ok(Self {
                stream: TcpStream::from_std(stream?)?,
                framer,
                permit,
                frame_due,
                revocations_told,
            })
        }
    }

    /// Takes it off every runtime. The caller keeps its place for as long as the permit is held.
    pub fn into_connection(self) -> io::Result<(Connection, Option<Permit>)> {
        Ok((Connection::of(self.stream.into_std()?, self.framer), self.permit))
    }

    /// The next frame's body. Cancelling this loses nothing.
    pub async fn body(&mut self, limit: usize) -> Result<Vec<u8>, Ended> {
        loop {
            // One read may bring thousands of frames, and the thread's other callers must get turns.
            consume_budget().await;
            if let Some(body) = self.framer.next_body(limit)? {
                self.frame_due = None;
                return Ok(body);
            }
            self.hold(0)?;
            if self.permit.is_some() && self.framer.is_in_frame() {
                let due = *self.frame_due.get_or_insert_with(|| Instant::now() + FRAME_PATIENCE);
                timeout_at(due, self.fill()).await??;
            } else {
                self.fill().await?;
            }
        }
    }

    /// Returns once the other side has hung up. What it has sent is kept, so cancelling this loses nothing.
    pub async fn ended(&mut self) -> Ended {
        loop {
            if let Err(ended) = self.fill().await.and_then(|()| self.hold(0)) {
                return ended;
            }
        }
    }

    pub async fn receive<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T, Ended> {
        Ok(self.framer.version().decode(&self.body(limit).await?)?)
    }

    pub async fn send(&mut self, message: impl Serialize) -> Result<(), Ended> {
        self.framer.check_build()?;
        let wire = self.framer.encode(message);
        self.write(wire).await
    }

    pub async fn reply(&mut self, message: impl Serialize) -> Result<(), Ended> {
        self.framer.channel().check_peer()?;
        let own = self.permit.as_ref().map(|_| self.framer.channel().credential());
        let Some(revoked) = own.and_then(|it| it.revoked_beyond(self.revocations_told)) else {
            return self.send(Reply::Message(message)).await;
        };
        self.framer.check_build()?;
        self.revocations_told = revoked.len();
        let channel = self.framer.channel();
        let is_server = channel.peer().is_some_and(|it| matches!(it.holder, Holder::Server(_)));
        let signed = is_server.then(|| Reply::Attested(channel.credential().attest(&revoked)));
        let replies = signed.into_iter().chain([Reply::Revoked(revoked), Reply::Message(message)]);
        let wire = replies.flat_map(|reply| self.framer.encode(reply)).collect();
        self.write(wire).await
    }

    /// Reads from the socket once. Cancelling this loses nothing.
    async fn fill(&mut self) -> Result<(), Ended> {
        // Unlike `try_read`, this needs no second call to learn that the socket is empty.
        let read = poll_fn(|context| {
            let mut room = [MaybeUninit::uninit(); 16 << 10];
            let mut wire = ReadBuf::uninit(&mut room);
            ready!(Pin::new(&mut self.stream).poll_read(context, &mut wire))?;
            Poll::Ready(match wire.filled() {
                [] => Err(io::Error::other("it hung up").into()),
                wire => Ok(self.framer.feed(wire)?),
            })
        });
        unless_displaced(self.permit.as_ref(), read).await?
    }

    async fn write(&mut self, wire: Vec<u8>) -> Result<(), Ended> {
        // What the socket takes at once is not held, so a crowd cannot stop a caller that keeps up.
        let sent = self.stream.try_write(&wire).unwrap_or(0);
        if sent < wire.len() {
            self.hold(wire.capacity())?;
            let rest = timeout(SEND_PATIENCE, self.stream.write_all(&wire[sent..]));
            unless_displaced(self.permit.as_ref(), rest).await???;
            self.hold(0)?;
        }
        Ok(())
    }

    /// Charges a caller for what it has sent ahead or left unfinished, and for `unsent` bytes.
    fn hold(&mut self, unsent: usize) -> Result<(), Ended> {
        let bytes = self.framer.buffer_bytes() + unsent;
        self.permit.as_mut().map_or(Ok(()), |permit| permit.hold(bytes))
    }

    /// Closes it. If we rejected the other side, it is first told why.
    pub async fn finish(mut self, result: Result<(), Ended>) {
        let reason = match result {
            Err(Ended::Rejected(reason)) => reason,
            Err(Ended::Refused(error)) => {
                let reason = error.to_string();
                record(Event::Refusal, self.logged_caller(), Deed::new("connect"), &reason);
                reason
            }
            _ => return,
        };
        tracing::debug!("rejected {:?}: {reason}", self.stream.peer_addr());
        let explain = async {
            let wire = self.framer.encode(Reply::<()>::Rejected(reason));
            self.write(wire).await?;
            self.stream.shutdown().await?;
            // Closing with bytes unread would reset the connection, and lose the reason.
            Ok::<_, Ended>(tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await?)
        };
        let _ = timeout(LINGER, explain).await;
    }
}

/// A caller loses its place only while it is waited for, so no order stops half-way.
pub async fn unless_displaced<T>(
    permit: Option<&Permit>,
    wait: impl Future<Output = T>,
) -> Result<T, Ended> {
    let Some(permit) = permit else { return Ok(wait.await) };
    tokio::select! {
        biased;
        () = permit.displaced() => Err(Ended::Crowded),
        outcome = wait => Ok(outcome),
    }
}
