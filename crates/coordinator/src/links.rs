//! Serves one process's map link: says when we lead, pushes changes, and takes proposals.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use onecopy_cluster::Interest;
use onecopy_cluster::messages::{FromLink, KEEPALIVE, MAX_PROPOSALS, MAX_REQUEST, Mark, ToLink};
use onecopy_wire::map::{MapUpdate, Proposal};
use onecopy_wire::{ServerId, ShardId};
use tokio::time::{Instant, sleep, sleep_until};

use crate::framed::{Ended, Framed};
use crate::node::Node;
use crate::rights;
use crate::runs::Tenure;

/// How many frames of one link's proposals may be uncommitted before it is no longer read.
const IN_FLIGHT: usize = 32;
/// Between a leader's tries to be confirmed for a watch.
const PAUSE: Duration = Duration::from_millis(100);

pub async fn serve(node: &Node, framed: &mut Framed) -> Result<(), Ended> {
    let mut link =
        Link { node, framed, watch: None, tenure: Tenure::default(), last_sent: Instant::now() };
    let mut reign = node.reign.subscribe();
    let mut ledger = node.machine.ledger.subscribe();
    let mut in_flight = FuturesUnordered::new();
    link.announce().await?;
    loop {
        tokio::select! {
            _ = reign.changed() => link.announce().await?,
            _ = ledger.changed(), if link.watch.is_some() => link.push(BTreeSet::new()).await?,
            Some(shards) = in_flight.next() => link.push(shards).await?,
            challenged = link.tenure.challenged() => {
                challenged?;
                link.send(ToLink::Challenge).await?;
            }
            message = link.framed.receive(MAX_REQUEST), if in_flight.len() < IN_FLIGHT => {
                match message? {
                    FromLink::Watch { interest, seen, has_map } => {
                        link.start(interest, seen, has_map).await?;
                    }
                    FromLink::Introduce(run) => link.tenure.seek(node, link.framed, run).await?,
                    FromLink::Alive(run) => link.tenure.defend(node, link.framed, run).await?,
                    FromLink::Ping => link.keep_alive().await?,
                    FromLink::Propose(proposals) if proposals.len() > MAX_PROPOSALS => {
                        let reason = format!("a frame may hold {MAX_PROPOSALS} proposals at most");
                        return Err(Ended::Rejected(reason));
                    }
                    // They were meant for an earlier reign, or rest on another history.
                    FromLink::Propose(_) if link.watch.is_none() => {}
                    FromLink::Propose(proposals) => {
                        link.tenure.check()?;
                        let holder = &link.framed.peer().holder;
                        let server = rights::check_proposals(holder, &proposals)?;
                        in_flight.push(propose(node, server, proposals));
                    }
                }
            }
            () = sleep_until(link.last_sent + KEEPALIVE) => link.keep_alive().await?,
        }
    }
}

/// Returns the shards whose entries answer the proposals: none, unless a majority has seen them.
async fn propose(node: &Node, server: ServerId, mut proposals: Vec<Proposal>) -> BTreeSet<ShardId> {
    let shards = proposals.iter().map(|proposal| proposal.shard).collect();
    proposals.retain(|it| rights::concerns(server, it, node.machine.ledger.borrow().state.map()));
    if node.proposals.submit(proposals).await { shards } else { BTreeSet::new() }
}

struct Link<'a> {
    node: &'a Node,
    framed: &'a mut Framed,
    /// What it wants, and how far it has been told.
    watch: Option<(Interest, Option<Mark>)>,
    tenure: Tenure,
    last_sent: Instant,
}

impl Link<'_> {
    async fn announce(&mut self) -> Result<(), Ended> {
        self.watch = None;
        let reign = *self.node.reign.borrow();
        match reign {
            Some(reign) => self.send(ToLink::Leading(reign)).await,
            None => self.send(ToLink::NotLeading(self.node.why_not_leading())).await,
        }
    }

    async fn keep_alive(&mut self) -> Result<(), Ended> {
        let leading = self.node.reign.borrow().is_some();
        // The reason for not leading may have changed, and a link that waits shows it.
        if leading { self.send(ToLink::StillHere).await } else { self.announce().await }
    }

    async fn start(
        &mut self,
        interest: Interest,
        seen: Option<Mark>,
        has_map: bool,
    ) -> Result<(), Ended> {
        let covered = || seen.is_some_and(|it| self.node.machine.ledger.borrow().has_passed(it));
        // A first map must be fresh. And only a true leader can say that a link knows too much.
        if !has_map || !covered() {
            if let Err(reason) = self.node.confirm().await {
                self.send(ToLink::NotLeading(reason)).await?;
                sleep(PAUSE).await;
                return self.announce().await;
            }
            if seen.is_some() && !covered() {
                return self.send(ToLink::SetBack).await;
            }
        }
        self.watch = Some((interest, seen.filter(|_| has_map)));
        self.push(BTreeSet::new()).await
    }

    /// Sends what has changed, and the entries of `asked` whether they have or not.
    async fn push(&mut self, mut asked: BTreeSet<ShardId>) -> Result<(), Ended> {
        let Some((interest, since)) = &mut self.watch else { return Ok(()) };
        let (mark, update) = {
            let ledger = self.node.machine.ledger.borrow();
            let mut update = ledger.changes(*since, *interest);
            for entry in &update.shards {
                asked.remove(&entry.shard);
            }
            let shards = &ledger.state.map().shards;
            update.shards.extend(asked.iter().filter_map(|shard| shards.get(shard.0 as usize)));
            (ledger.mark(), update)
        };
        *since = Some(mark);
        if update == MapUpdate::default() {
            return Ok(());
        }
        self.send(ToLink::Update(mark, update)).await
    }

    async fn send(&mut self, message: ToLink) -> Result<(), Ended> {
        self.last_sent = Instant::now();
        self.framed.reply(message).await
    }
}
