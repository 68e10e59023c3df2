//! Rebuilds the catalog from the journal's entries, with a thread for each shard.

use std::collections::BTreeMap;
use std::thread::{Scope, ScopedJoinHandle};

use crossbeam_channel::{Sender, bounded};
use onecopy_wire::ShardId;

use crate::catalog::Catalog;
use crate::format::Entry;

/// How many entries go to a thread at a time, and how many such batches may wait for it.
const BATCH: usize = 1024;
const BATCHES_AHEAD: usize = 4;

/// One shard's part.
struct Lane<'scope> {
    batch: Vec<Entry<'static>>,
    batches: Sender<Vec<Entry<'static>>>,
    thread: ScopedJoinHandle<'scope, Catalog>,
}

impl<'scope> Lane<'scope> {
    fn start(scope: &'scope Scope<'scope, '_>) -> Self {
        let (batches, received) = bounded(BATCHES_AHEAD);
        let thread = scope.spawn(move || {
            let mut catalog = Catalog::default();
            received.iter().flatten().for_each(|entry| catalog.replay(entry));
            catalog
        });
        Self { batch: Vec::new(), batches, thread }
    }

    fn add(&mut self, entry: Entry<'static>) {
        self.batch.push(entry);
        if self.batch.len() == BATCH {
            self.flush();
        }
    }

    fn flush(&mut self) {
        let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(BATCH));
        self.batches.send(batch).expect("the thread lasts as long as its lane");
    }

    fn finish(mut self) -> Catalog {
        self.flush();
        drop(self.batches);
        self.thread.join().expect("replaying does not panic")
    }
}

pub struct Replay<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    lanes: BTreeMap<ShardId, Lane<'scope>>,
}

impl<'scope, 'env> Replay<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>) -> Self {
        Self { scope, lanes: BTreeMap::new() }
    }

    pub fn add(&mut self, entry: Entry<'static>) {
        match entry {
            Entry::Block { shard, .. }
            | Entry::State { shard, .. }
            | Entry::Stripe { shard, .. } => {
                self.lanes.entry(shard).or_insert_with(|| Lane::start(self.scope)).add(entry);
            }
            Entry::Dropped(volume) => {
                self.lanes.values_mut().for_each(|lane| lane.add(Entry::Dropped(volume)));
            }
        }
    }

    pub fn finish(self) -> Catalog {
        let mut whole = Catalog::default();
        for mut part in self.lanes.into_values().map(Lane::finish) {
            whole.states.append(&mut part.states);
            whole.index.absorb(part.index);
        }
        whole
    }
}
