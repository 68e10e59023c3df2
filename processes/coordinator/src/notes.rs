//! Answers servers' notes, whether or not it leads or has a leader. An answer is both a lease
//! ([`onecopy_map_rules::majority_lease`]) and a witness ([`onecopy_map_rules::witness`]).

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use onecopy_protocol::guard::Guard;
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::{Giver, MAX_NOTED, Note, Promise, ShardNote, ShardPromise};
use onecopy_wire::{ServerId, Version};

use crate::framed::Ended;
use crate::leading;
use crate::ledger::Ledger;
use crate::node::Node;

/// A note, from a server that has seen the map this far.
pub struct Arrival {
    server: ServerId,
    seen: MapMark,
    note: Note,
}

impl Arrival {
    pub fn new(server: ServerId, seen: MapMark, note: Note) -> Result<Self, Ended> {
        if note.shards.len() > MAX_NOTED {
            return Err(Ended::Rejected(format!("a note may cover {MAX_NOTED} shards at most")));
        }
        Ok(Self { server, seen, note })
    }

    /// Whether a new primary has heard of its term before this coordinator has applied it.
    pub fn is_early(&self, ledger: &Ledger) -> bool {
        let term_of =
            |part: &ShardNote| Some(ledger.state.map().shards.get(part.shard.0 as usize)?.term);
        let mut placed = self.note.shards.iter().filter(|part| part.position.is_some());
        placed.any(|part| term_of(part).is_some_and(|applied| applied < part.term))
    }
}

/// An answer whose positions may not be on the disk yet.
pub struct Taken(MapMark, Promise);

impl Taken {
    /// It witnesses only what has been flushed by now.
    pub fn into_promise(self, node: &Node) -> Promise {
        let Self(seen, mut promise) = self;
        node.machine.store.witness.limit_to_flushed(seen.history, &mut promise.shards);
        promise
    }

    pub fn is_flushed(&self, node: &Node) -> bool {
        node.machine.store.witness.has_flushed(self.0.history, &self.1.shards)
    }
}

/// Answers a heartbeat's note, and waits for no disk.
pub fn lease(node: &Node, arrival: &Arrival) -> Option<Promise> {
    let promise = take(node, &[arrival]).pop()??.into_promise(node);
    node.machine.store.witness.flush_if_left(node.uptime());
    Some(promise)
}

/// Raises the positions in memory. It gives an answer for each note, unless that is refused whole.
pub fn take(node: &Node, arrivals: &[&Arrival]) -> Vec<Option<Taken>> {
    let mut answers = raise(node, arrivals).unwrap_or_default();
    answers.resize(arrivals.len(), Vec::new());
    if answers.iter().flatten().any(|it| it.taken.position > Some(Version::ZERO)) {
        node.has_witnessed.store(true, Relaxed);
    }
    // Only now: if this names a process that is being replaced, its successor is told of the notes.
    let giver = giver(node);
    let taken = |(arrival, shards): (&&Arrival, Vec<ShardPromise>)| {
        let Note { author, asked, .. } = arrival.note;
        (!shards.is_empty())
            .then(|| Taken(arrival.seen, Promise { giver: giver.clone(), author, asked, shards }))
    };
    arrivals.iter().zip(answers).map(taken).collect()
}

fn raise(node: &Node, arrivals: &[&Arrival]) -> Option<Vec<Vec<ShardPromise>>> {
    // One that recovers may have forgotten an entry that committed with its help.
    if !node.votes() && Guard::GiverHasCaughtUp.holds() {
        return None;
    }
    let (store, ledger) = (&node.machine.store, node.machine.ledger.borrow());
    let history = ledger.history?;
    if ledger.next_set.is_some() && Guard::ClosedSetTakesNoNote.holds() {
        return None;
    }
    // Both stay locked, so no entry is stored or applied between the test and the taking.
    let image = match Guard::GiverReadsItsLog.holds() {
        true => Some(store.whole_after(ledger.applied)?),
        false => None,
    };
    let (mut next_terms, mut next_awaited) = (BTreeMap::new(), Vec::new());
    for command in image.iter().flat_map(|it| it.commands_after(ledger.position())) {
        if command.may_end_every_term() {
            return None;
        }
        next_awaited.extend(command.awaited());
        for (shard, term) in command.terms() {
            next_terms.entry(shard).and_modify(|it| *it = term.max(*it)).or_insert(term);
        }
    }
    let may_end = |part: &ShardNote| {
        let entry = ledger.state.map().shards.get(part.shard.0 as usize);
        next_terms.get(&part.shard) > Some(&part.term)
            || entry.is_some_and(|it| ledger.state.is_in_doubt(it))
    };
    let answer = |&&Arrival { server, seen, ref note }: &&Arrival| {
        // The log of a copy or of a restored cluster says nothing of the asker's.
        let is_ours = (history, ledger.epoch, ledger.epoch)
            == (seen.history, seen.epoch, note.epoch)
            && !leading::is_epoch_due(node, &ledger);
        if !is_ours && Guard::GiverOfOwnEpoch.holds() {
            return Vec::new();
        }
        // Its partner may have passed it on, so its heartbeats may not come here.
        let author = note.author.server;
        if ledger.state.map().servers.by_id.contains_key(&author) {
            node.heartbeats.note(author);
        }
        if ledger.state.awaited().contains_key(&author) || next_awaited.contains(&author) {
            return Vec::new();
        }
        store.witness.take(history, |it| it.take((server, note), ledger.state.map(), may_end))
    };
    Some(arrivals.iter().map(answer).collect())
}

/// Who it is, and whom it takes for the others.
pub fn giver(node: &Node) -> Giver {
    let (generation, voters) =
        (node.voter_set.generation, node.machine.ledger.borrow().voters.len());
    let fellows = node.vetted.fellows().into_keys().collect();
    Giver { id: node.id, run: node.run, generation, voters, fellows }
}
