//! Rebuilds the catalog from the journal's groups.
//!
//! Several threads decode a batch of groups each. Their results go, in the journal's order, to a
//! thread for each shard.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::thread::{Scope, ScopedJoinHandle};

use crossbeam_channel::{Sender, bounded};
use onecopy_wire::{ShardId, VolumeId};

use crate::catalog::Catalog;
use crate::error::Unusable;
use crate::format::Entry;
use crate::journal::decode;

/// Tests have short journals, and need several batches.
const BATCH_BYTES: usize = if cfg!(test) { 4 << 10 } else { 256 << 10 };
const DECODERS: usize = 6;
/// How many batches may wait for a shard's thread.
const BATCHES_AHEAD: usize = 4;

/// A stretch of the journal, in which only each shard's own order matters.
#[derive(Default)]
struct Stretch {
    by_shard: BTreeMap<ShardId, Vec<Entry<'static>>>,
    then_dropped: Option<VolumeId>,
}

fn sort_out(batch: &[u8]) -> Result<Vec<Stretch>, Unusable> {
    let (mut stretches, mut open) = (Vec::new(), Stretch::default());
    decode(batch, |entry| match entry {
        Entry::Block { shard, .. } | Entry::State { shard, .. } | Entry::Stripe { shard, .. } => {
            open.by_shard.entry(shard).or_default().push(entry);
        }
        Entry::Dropped(volume) => {
            stretches.push(Stretch { then_dropped: Some(volume), ..mem::take(&mut open) });
        }
    })?;
    stretches.push(open);
    Ok(stretches)
}

/// One shard's part.
struct Lane<'scope> {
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
        Self { batches, thread }
    }

    fn add(&self, entries: Vec<Entry<'static>>) {
        self.batches.send(entries).expect("the thread lasts as long as its lane");
    }

    fn finish(self) -> Catalog {
        drop(self.batches);
        self.thread.join().expect("replaying does not panic")
    }
}

pub struct Replay<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    batch: Vec<u8>,
    decoders: VecDeque<ScopedJoinHandle<'scope, Result<Vec<Stretch>, Unusable>>>,
    lanes: BTreeMap<ShardId, Lane<'scope>>,
}

impl<'scope, 'env> Replay<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>) -> Self {
        Self { scope, batch: Vec::new(), decoders: VecDeque::new(), lanes: BTreeMap::new() }
    }

    pub fn add(&mut self, group: &[u8]) -> Result<(), Unusable> {
        self.batch.extend(group);
        if self.batch.len() < BATCH_BYTES { Ok(()) } else { self.close_batch(DECODERS) }
    }

    pub fn finish(mut self) -> Result<Catalog, Unusable> {
        self.close_batch(0)?;
        let mut whole = Catalog::default();
        for mut part in self.lanes.into_values().map(Lane::finish) {
            whole.states.append(&mut part.states);
            whole.index.absorb(part.index);
        }
        Ok(whole)
    }

    /// Starts to decode the batch, and hands on earlier ones until only `running` are left.
    fn close_batch(&mut self, running: usize) -> Result<(), Unusable> {
        let batch = mem::take(&mut self.batch);
        self.decoders.push_back(self.scope.spawn(move || sort_out(&batch)));
        while self.decoders.len() > running
            && let Some(decoder) = self.decoders.pop_front()
        {
            let stretches = decoder.join().expect("decoding does not panic")?;
            stretches.into_iter().for_each(|stretch| self.hand_on(stretch));
        }
        Ok(())
    }

    fn hand_on(&mut self, Stretch { by_shard, then_dropped }: Stretch) {
        for (shard, entries) in by_shard {
            self.lanes.entry(shard).or_insert_with(|| Lane::start(self.scope)).add(entries);
        }
        if let Some(volume) = then_dropped {
            self.lanes.values().for_each(|lane| lane.add(vec![Entry::Dropped(volume)]));
        }
    }
}
