//! Shows servers' notes to the [witness](onecopy_map_rules::witness), with what the log says by then.
//! It does so whether or not it leads or has a leader.

use std::sync::atomic::Ordering::Relaxed;

use onecopy_map_rules::witness::{Arrival, Taken, Unapplied, View};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::timing::HEARTBEAT;
use onecopy_wire::history::MapMark;
use onecopy_wire::notes::{Giver, MAX_NOTED, Note, Promise};
use onecopy_wire::{ServerId, Time};

use crate::framed::Ended;
use crate::leading;
use crate::node::Node;

/// The notes to take again once their terms are applied, until a request for a lease repeats them.
/// Each has a `T`, which says where its answer goes.
pub struct Early<T>(Vec<(Time, T, Arrival)>);

impl<T> Default for Early<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Early<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Keeps those of `taken` that have come before their terms.
    pub fn keep(&mut self, node: &Node, now: Time, taken: impl Iterator<Item = (T, Arrival)>) {
        let ledger = node.machine.ledger.borrow();
        let early = taken.filter(|(_, it)| it.is_early(ledger.state.map()));
        self.0.extend(early.map(|(from, it)| (now + HEARTBEAT, from, it)));
    }

    pub fn take_timely(&mut self, node: &Node, now: Time) -> Vec<(T, Arrival)> {
        let ledger = node.machine.ledger.borrow();
        self.0.retain(|&(until, ..)| now < until);
        let timely = self.0.extract_if(.., |(.., it)| !it.is_early(ledger.state.map()));
        timely.map(|(_, from, it)| (from, it)).collect()
    }
}

pub fn arrival(sender: ServerId, seen: MapMark, note: Note) -> Result<Arrival, Ended> {
    if note.shards.len() > MAX_NOTED {
        return Err(Ended::Rejected(format!("a note may cover {MAX_NOTED} shards at most")));
    }
    Ok(Arrival { sender, seen, note })
}

/// Answers a request for a lease, and waits for no disk.
pub fn lease(node: &Node, arrival: &Arrival) -> Option<Promise> {
    let (mut taken, giver) = take(node, &[arrival])?;
    let witness = &node.machine.store.witness;
    if witness.lock().is_flush_overdue(node.uptime()) {
        drop(witness.flush());
    }
    Some(witness.lock().promise(taken.pop()??, giver))
}

/// Raises the positions in memory, unless it takes no notes now. Gives what it took of each, and as whom.
pub fn take(node: &Node, arrivals: &[&Arrival]) -> Option<(Vec<Option<Taken>>, Giver)> {
    let taken = raise(node, arrivals)?;
    if taken.iter().flatten().any(Taken::has_write) {
        node.has_witnessed.store(true, Relaxed);
    }
    // Only now: if this names a process that is being replaced, its successor is told of the notes.
    Some((taken, giver(node)))
}

fn raise(node: &Node, arrivals: &[&Arrival]) -> Option<Vec<Option<Taken>>> {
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
    let mut unapplied = Unapplied::default();
    for command in image.iter().flat_map(|it| it.commands_after(ledger.position())) {
        if command.may_end_every_term() {
            return None;
        }
        unapplied.awaited.extend(command.awaited());
        for (shard, term) in command.terms() {
            unapplied.terms.entry(shard).and_modify(|it| *it = term.max(*it)).or_insert(term);
        }
    }
    let epoch = Some(ledger.epoch).filter(|_| !leading::is_epoch_due(node, &ledger));
    let view = View { history, epoch, state: &ledger.state, unapplied };
    let take = |arrival: &&Arrival| {
        // Another server may have passed it on, so its heartbeats may not come here.
        let author = arrival.note.author.server;
        if view.is_meant_by(arrival) && ledger.state.map().servers.by_id.contains_key(&author) {
            node.heartbeats.note(author);
        }
        store.witness.lock().take(&view, arrival)
    };
    Some(arrivals.iter().map(take).collect())
}

/// Who it is, and whom it takes for the others.
pub fn giver(node: &Node) -> Giver {
    let (generation, voters) =
        (node.voter_set.generation, node.machine.ledger.borrow().voters.len());
    let fellows = node.vetted.fellows().into_keys().collect();
    Giver { id: node.id, run: node.run, generation, voters, fellows }
}
