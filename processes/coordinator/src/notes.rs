//! Answers servers' notes, whether or not it leads or has a leader. An answer is both a lease
//! ([`onecopy_map_rules::majority_lease`]) and a witness ([`onecopy_map_rules::witness`]).

use std::collections::VecDeque;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::{Giver, MAX_NOTED, Note, Promise, ShardNote};
use onecopy_wire::{ServerId, Version};
use tokio::time::timeout;

use crate::leading;
use crate::ledger::Ledger;
use crate::node::Node;

/// How many shards' answers may wait for the disk on one link. A server repeats any that is dropped.
const MAX_WAITING: usize = 8 * MAX_NOTED;

/// One link's answers. Each leaves when it is ready, so that no lease waits for the disk.
#[derive(Default)]
pub struct Answers<'a> {
    ready: VecDeque<Promise>,
    waiting: FuturesUnordered<BoxFuture<'a, (usize, Option<Promise>)>>,
    waiting_shards: usize,
}

impl<'a> Answers<'a> {
    pub fn push(
        &mut self,
        shards: usize,
        answer: impl Future<Output = Option<Promise>> + Send + 'a,
    ) {
        let mut answer = answer.map(move |it| (shards, it)).boxed();
        if let Some((_, promise)) = (&mut answer).now_or_never() {
            self.ready.extend(promise);
        } else if self.waiting_shards < MAX_WAITING {
            self.waiting_shards += shards;
            self.waiting.push(answer);
        }
    }

    /// The link is not read meanwhile, which bounds them.
    pub fn are_ready(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Cancelling this loses nothing.
    pub async fn next(&mut self) -> Option<Promise> {
        while self.ready.is_empty() {
            let (shards, promise) = self.waiting.next().await?;
            self.waiting_shards -= shards;
            self.ready.extend(promise);
        }
        self.ready.pop_front()
    }
}

/// Takes a note from a `server` that has `seen` the map, at once. The answer comes once it is flushed.
pub fn take<'a>(
    node: &'a Node,
    server: ServerId,
    seen: MapMark,
    note: &Note,
) -> Option<impl Future<Output = Promise> + use<'a>> {
    // One that recovers may have forgotten an entry that committed with its help.
    if !node.votes() && Guard::GiverHasCaughtUp.holds() {
        return None;
    }
    let (store, ledger) = (&node.machine.store, node.machine.ledger.borrow());
    let history = ledger.history?;
    // The log of a copy or of a restored cluster says nothing of the asker's.
    let is_ours = (history, ledger.epoch, ledger.epoch) == (seen.history, seen.epoch, note.epoch)
        && !leading::is_epoch_due(node, &ledger);
    if !is_ours && Guard::GiverOfOwnEpoch.holds()
        || ledger.next_set.is_some() && Guard::ClosedSetTakesNoNote.holds()
    {
        return None;
    }
    // Both stay locked, so no entry is stored or applied between the test and the taking.
    let image = match Guard::GiverReadsItsLog.holds() {
        true => Some(store.whole_after(ledger.applied)?),
        false => None,
    };
    let may_end = |part: &ShardNote| {
        let mut pending = image.iter().flat_map(|it| it.commands_after(ledger.position()));
        pending.any(|command| command.may_end(part.shard, part.term))
    };
    let map = ledger.state.map();
    let shards = store.witness.take(history, |it| it.take((server, note), map, may_end));
    drop((image, ledger));
    if shards.iter().any(|it| it.taken.position > Some(Version::ZERO)) {
        node.has_witnessed.store(true, Relaxed);
    }
    // Only now: if this names a process that is being replaced, its successor is told of the note.
    let promise = Promise { giver: giver(node), author: note.author, asked: note.asked, shards };
    (!promise.shards.is_empty()).then_some(async move {
        store.witness.flushed(history, &promise.shards).await;
        promise
    })
}

/// Whether a new primary has heard of its term before this coordinator has applied it.
pub fn is_early(note: &Note, ledger: &Ledger) -> bool {
    let term_of =
        |part: &ShardNote| Some(ledger.state.map().shards.get(part.shard.0 as usize)?.term);
    let mut placed = note.shards.iter().filter(|part| part.position.is_some());
    placed.any(|part| term_of(part).is_some_and(|applied| applied < part.term))
}

/// Takes an early note again once its terms are applied, which saves a failover a heartbeat.
pub async fn take_again(
    node: &Node,
    server: ServerId,
    seen: MapMark,
    note: Note,
) -> Option<Promise> {
    let mut ledger = node.machine.ledger.subscribe();
    drop(timeout(HEARTBEAT, ledger.wait_for(|it| !is_early(&note, it))).await.ok()?);
    Some(take(node, server, seen, &note)?.await)
}

/// Who it is, and whom it takes for the others.
pub fn giver(node: &Node) -> Giver {
    let (generation, voters) =
        (node.voter_set.generation, node.machine.ledger.borrow().voters.len());
    let fellows = node.vetted.fellows().into_keys().collect();
    Giver { id: node.id, run: node.run, generation, voters, fellows }
}
