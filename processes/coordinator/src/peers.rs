//! Requests between coordinators, and the asking of them.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::select_ok;
use onecopy_auth::Credential;
use onecopy_cluster::CoordinatorEntry;
use onecopy_wire::ServerId;
use onecopy_wire::history::MapMark;
use onecopy_wire::version::Builds;
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout};

use crate::consensus::{LogId, PEER_TIMEOUT, Types, Vote};
use crate::floors::Report;
use crate::framed::Ended;
use crate::host::Line;
use crate::image::Image;
use crate::ledger::Ledger;
use crate::lineage::Lineage;
use crate::probes::Fitness;
use crate::recovery::Progress;
use crate::shutdown_images::{ShutdownImage, ShutdownPermit};
use crate::spares::Spares;
use crate::vetting::Vetted;

pub const REPLACED: &str = "the process there has been replaced";
/// A connection that has been idle for longer is not left as a spare. It may have died unnoticed.
const FRESH: Duration = Duration::from_millis(300);

/// Comes with every request.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Sender {
    pub id: u32,
    pub run: u64,
    /// The set that it means.
    pub generation: u64,
}

/// The comments name the answers. Each follows the run of the process that gives it.
#[derive(Serialize, Deserialize)]
pub enum Request {
    /// [`Appended`].
    Append(AppendEntriesRequest<Types>),
    /// [`VoteResponse`].
    Vote(VoteRequest<Types>),
    /// [`VoteResponse`].
    PreVote(VoteRequest<Types>),
    /// The receiver's [`Vote`].
    Snapshot(Vote, Box<Ledger>),
    /// [`Progress`]. The asker says how far it has committed.
    Progress(Option<MapMark>),
    /// A [`Report`], if the receiver would take the asker's other requests.
    Vet,
    /// The receiver's image as it is.
    Image,
    /// An image from a leader, after a majority has confirmed it.
    ConfirmedImage,
    /// [`TransferLeaderResponse`].
    TakeOver(TransferLeaderRequest<Types>),
    /// A [`ShutdownPermit`], if the receiver votes.
    ShutdownPermit,
    /// Nothing. The asker is about to exit.
    ShutdownImage(ShutdownPermit, Box<ShutdownImage>),
    /// The [`ShutdownImage`] of the asker's last process, if there is one.
    Withdraw,
    /// Nothing. The asker wants the lead.
    PassLead,
    /// Nothing. This run has been replaced.
    Dismiss(u64),
    /// Nothing, if the receiver is a voter of this lineage.
    Introduce(Lineage),
    /// The run that the receiver will have in this generation. It answers any set.
    RunIn(u64),
    /// [`Fitness`].
    Probe,
    /// A [`Report`]. If the set `is_closed`, only once the receiver knows that.
    Positions { is_closed: bool },
    /// The [`Builds`] that the receiver sees.
    Builds,
    /// The same padding, which is as long as a block. Since version 6.
    Echo(String),
    /// How long ago the receiver heard this server, if it has. It answers once it has applied the log
    /// up to this position. Since version 6.
    LastHeard(ServerId, u64),
}

impl Request {
    pub fn is_between_voters(&self) -> bool {
        use Request::*;
        match self {
            Append(_)
            | Vote(_)
            | PreVote(_)
            | Snapshot(..)
            | TakeOver(_)
            | ShutdownPermit
            | ShutdownImage(..)
            | PassLead
            | Positions { .. } => true,
            Progress(_) | Vet | Image | ConfirmedImage | Withdraw | Dismiss(_) | Introduce(_)
            | RunIn(_) | Probe | Builds | Echo(_) | LastHeard(..) => false,
        }
    }
}

/// An [`AppendResult`] that can travel.
#[derive(Serialize, Deserialize)]
pub enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

/// Only what is inside travels, as the asker knows which it is.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Response {
    Appended(Appended),
    Voted(VoteResponse<Types>),
    Installed(Vote),
    Progress(Box<Progress>),
    Vetted(()),
    Image(Box<Image>),
    TakesOver(TransferLeaderResponse<Types>),
    ShutdownPermit(ShutdownPermit),
    Kept(()),
    Run(u64),
    Considered(()),
    Withdrawn(Option<Box<ShutdownImage>>),
    Probed(Fitness),
    Report(Box<Report>),
    Builds(Builds),
    /// Since version 6.
    Echo(String),
    /// Since version 6.
    LastHeard(Option<Duration>),
}

pub fn rejected(reason: impl ToString) -> Ended {
    Ended::Rejected(reason.to_string())
}

/// A connection to another coordinator, made when it is needed.
pub struct Peer {
    credential: Credential,
    pub entry: CoordinatorEntry,
    sender: Sender,
    vetted: Arc<Vetted>,
    line: Option<Line>,
    answered: Option<Instant>,
    /// Where it looks before it dials, and leaves its connection in the end.
    spares: Option<Arc<Spares>>,
    is_hushed: Option<Arc<AtomicBool>>,
    /// The process there may be another than the one that it has met.
    has_failed: bool,
}

impl Peer {
    pub fn new(
        credential: &Credential,
        entry: &CoordinatorEntry,
        sender: Sender,
        vetted: &Arc<Vetted>,
    ) -> Self {
        let vetted = Arc::clone(vetted);
        let (credential, entry) = (credential.clone(), entry.clone());
        Self {
            credential,
            entry,
            sender,
            vetted,
            line: None,
            answered: None,
            spares: None,
            is_hushed: None,
            has_failed: false,
        }
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Ended> {
        if request.is_between_voters() {
            self.introduce().await?;
        }
        let answer = self.ask_standing(request).await;
        self.has_failed |= answer.is_err();
        Ok(answer?.1)
    }

    /// Takes a spare for the next request, so that none is idle until a firewall forgets it.
    pub fn change_line(&mut self, spares: &Spares) {
        self.line = self.line.take().map(|line| spares.swap(line));
    }

    /// Makes sure that the two know each other as voters, if this one votes.
    pub async fn introduce(&mut self) -> Result<(), Ended> {
        let is_due =
            self.has_failed || !self.vetted.fellows().values().any(|&id| id == self.entry.id);
        if let Some(own) = self.vetted.relatives.lineage.get().filter(|_| is_due) {
            let (run, ()) = self.ask_standing(Request::Introduce(own.clone())).await?;
            self.vetted.relatives.note(self.entry.id, run);
            self.has_failed = false;
        }
        Ok(())
    }

    async fn ask_standing<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<(u64, T), Ended> {
        let (run, answer) = self.exchange(request).await?;
        if self.vetted.is_replaced(run) {
            let _ = self.exchange::<()>(Request::Dismiss(run)).await;
            self.line = None;
            return Err(rejected(REPLACED));
        }
        Ok((run, answer))
    }

    async fn exchange<T: DeserializeOwned>(&mut self, request: Request) -> Result<(u64, T), Ended> {
        // It is put back only after a whole exchange, so no answer can pass for the next one's.
        let mut line = match self.line.take().or_else(|| self.spares.as_ref()?.take()) {
            Some(line) => line,
            None => Line::dial(&self.credential, &self.entry).await?,
        };
        let answer = timeout(PEER_TIMEOUT, line.ask(self.sender, request)).await??;
        (self.line, self.answered) = (Some(line), Some(Instant::now()));
        Ok(answer)
    }

    async fn rpc<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<T, Unreachable<Types>> {
        self.ask(request).await.map_err(|error| Unreachable::new(&error))
    }
}

impl Drop for Peer {
    fn drop(&mut self) {
        if let Some((spares, line)) = self.spares.as_ref().zip(self.line.take())
            && self.answered.is_some_and(|at| at.elapsed() < FRESH)
        {
            spares.offer(line);
        }
    }
}

pub struct Dialler {
    pub peers: Vec<(Peer, Arc<Spares>)>,
    /// While it is set, no heartbeat or entry leaves.
    pub is_hushed: Arc<AtomicBool>,
}

impl RaftNetworkFactory<Types> for Dialler {
    type Network = Peer;

    async fn new_client(&mut self, target: u32, _: &EmptyNode) -> Peer {
        let peer = self.peers.iter().find(|(peer, _)| peer.entry.id == target);
        let (peer, spares) = peer.expect("recovery ends only with an address for every voter");
        let mut client = Peer::new(&peer.credential, &peer.entry, peer.sender, &peer.vetted);
        client.spares = Some(Arc::clone(spares));
        client.is_hushed = Some(Arc::clone(&self.is_hushed));
        client
    }
}

// openraft suggests one heartbeat as the time limit, which one slow sync would exceed.
impl RaftNetworkV2<Types> for Peer {
    type SnapshotData = Ledger;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> Result<AppendResult<Types>, RPCError<Types>> {
        if self.is_hushed.as_ref().is_some_and(|it| it.load(Relaxed)) {
            return Err(Unreachable::new(&rejected("it makes way for an election")).into());
        }
        Ok(match self.rpc(Request::Append(request)).await? {
            Appended::UpTo(last) => Ok(last),
            Appended::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
            Appended::Conflict(log_id, hint) => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
        })
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        Ok(self.rpc(Request::Vote(request)).await?)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Result<VoteResponse<Types>, RPCError<Types>> {
        // The spares may have died with the leader's connection, and no probe can have shown that yet.
        let mut dialled = Peer::new(&self.credential, &self.entry, self.sender, &self.vetted);
        let ways = [&mut *self, &mut dialled];
        let asked = ways.map(|way| Box::pin(way.rpc(Request::PreVote(request.clone()))));
        let answer = select_ok(asked).await?.0;
        if let Some((spares, line)) = self.spares.as_ref().zip(dialled.line.take()) {
            spares.put_first(line, FRESH);
        }
        Ok(answer)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Result<TransferLeaderResponse<Types>, RPCError<Types>> {
        Ok(self.rpc(Request::TakeOver(request)).await?)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<Types, Ledger>,
        _: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        let request = Request::Snapshot(vote, snapshot.snapshot.into());
        Ok(SnapshotResponse::new(self.rpc(request).await?))
    }
}
