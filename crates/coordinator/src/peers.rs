//! Requests between coordinators, both the asking and the answering.

use onecopy_auth::Credential;
use onecopy_cluster::messages::{Hello, MAX_REPLY, Purpose, Reply, VERSION};
use onecopy_cluster::{CoordinatorEntry, Panel};
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse, VoteRequest,
    VoteResponse,
};
use openraft::{EmptyNode, RaftNetworkFactory, RaftNetworkV2};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::consensus::{LogId, PATIENCE, Types, Vote};
use crate::framed::{Ended, Framed};
use crate::ledger::Ledger;
use crate::machine::as_snapshot;
use crate::node::Node;
use crate::recovery;

/// The comments name the answers.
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
    /// [`recovery::Standing`].
    Standing,
    /// The receiver's image as it is.
    Image,
    /// An image from a leader, after a majority has confirmed it.
    ConfirmedImage,
}

/// An [`AppendResult`] that can travel.
#[derive(Serialize, Deserialize)]
enum Appended {
    UpTo(Option<LogId>),
    Conflict(LogId, Option<Vec<LogId>>),
    HigherVote(Vote),
}

/// Answers another coordinator. Until recovery has ended, Raft's requests are all rejected.
pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    let raft = || node.raft().map_err(Ended::Rejected);
    loop {
        let (generation, request): (u64, _) = framed.receive(MAX_REPLY).await?;
        if generation != node.panel.generation && !matches!(request, Request::Standing) {
            return Err(rejected("it belongs to another set of coordinators"));
        }
        match request {
            Request::Append(request) => {
                let appended = match raft()?.append_entries(request).await.map_err(rejected)? {
                    Ok(last) => Appended::UpTo(last),
                    Err(AppendError::HigherVote(vote)) => Appended::HigherVote(vote),
                    Err(AppendError::Conflict { log_id, hint }) => {
                        Appended::Conflict(log_id, hint.map(|hint| hint.log_ids))
                    }
                };
                framed.reply(appended).await
            }
            Request::Vote(request) => {
                framed.reply(raft()?.vote(request).await.map_err(rejected)?).await
            }
            Request::PreVote(request) => {
                framed.reply(raft()?.pre_vote(request).await.map_err(rejected)?).await
            }
            Request::Snapshot(vote, ledger) => {
                let installed = raft()?.install_full_snapshot(vote, as_snapshot(*ledger)).await;
                framed.reply(installed.map_err(rejected)?.vote).await
            }
            Request::Standing => framed.reply(recovery::Standing::of(node)).await,
            Request::Image => {
                let image = node.machine.store.image().clone();
                framed.reply(image).await
            }
            Request::ConfirmedImage => {
                framed.reply(recovery::confirmed_image(node).await.map_err(rejected)?).await
            }
        }?;
    }
}

fn rejected(reason: impl ToString) -> Ended {
    Ended::Rejected(reason.to_string())
}

/// A connection to another coordinator, made when it is needed.
pub struct Peer {
    credential: Credential,
    pub entry: CoordinatorEntry,
    generation: u64,
    framed: Option<Framed>,
}

impl Peer {
    pub fn new(credential: &Credential, entry: &CoordinatorEntry, generation: u64) -> Self {
        Self { credential: credential.clone(), entry: entry.clone(), generation, framed: None }
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Ended> {
        let exchange = async {
            // It is put back only after a whole exchange, so no answer can pass for the next one's.
            let mut framed = match self.framed.take() {
                Some(framed) => framed,
                None => self.dial().await?,
            };
            let answer = exchange(&mut framed, (self.generation, request)).await?;
            self.framed = Some(framed);
            Ok(answer)
        };
        timeout(PATIENCE, exchange).await?
    }

    async fn dial(&self) -> Result<Framed, Ended> {
        let address = self.entry.address.clone();
        let address = spawn_blocking(move || address.resolve()).await.map_err(rejected)??;
        let (cluster, coordinator) = (self.credential.cluster(), self.entry.id);
        let stream = TcpStream::connect(address).await?;
        let mut framed = Framed::dialled(stream, &self.credential, coordinator)?;
        framed.shake_hands().await?;
        let hello = Hello { version: VERSION, cluster, coordinator, purpose: Purpose::Peer };
        exchange::<Panel>(&mut framed, hello).await?;
        Ok(framed)
    }

    async fn rpc<T: DeserializeOwned>(
        &mut self,
        request: Request,
    ) -> Result<T, Unreachable<Types>> {
        self.ask(request).await.map_err(|error| Unreachable::new(&error))
    }
}

async fn exchange<T: DeserializeOwned>(
    framed: &mut Framed,
    request: impl Serialize,
) -> Result<T, Ended> {
    framed.send(request).await?;
    match framed.receive(MAX_REPLY).await? {
        Reply::Message(answer) => Ok(answer),
        Reply::Rejected(reason) => Err(Ended::Rejected(reason)),
    }
}

pub struct Dialler(pub Vec<Peer>);

impl RaftNetworkFactory<Types> for Dialler {
    type Network = Peer;

    async fn new_client(&mut self, target: u32, _: &EmptyNode) -> Peer {
        let peer = self.0.iter().find(|peer| peer.entry.id == target);
        let peer = peer.expect("recovery ends only with an address for every voter");
        Peer::new(&peer.credential, &peer.entry, peer.generation)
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
        Ok(self.rpc(Request::PreVote(request)).await?)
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
