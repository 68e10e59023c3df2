//! Rebuilds the catalog from the journal's entries.
//!
//! Several threads decode a batch each. Their results go, in the journal's order, to a few
//! threads that divide the shards.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::thread::{self, Scope, ScopedJoinHandle};

use crossbeam_channel::{Sender, bounded};
use onecopy_wire::block::mix;
use onecopy_wire::{BlockAddr, ShardId, Version};

use crate::catalog::Catalog;
use crate::error::Unusable;
use crate::format::Entry;
use crate::journal::Visit;

const BATCH_BYTES: usize = 256 << 10;
const DECODERS: usize = 6;
/// With a thread for each of hundreds of shards, each would be woken for a few entries.
const PARTS: u32 = 8;
/// How many batches may wait for a part's thread.
const BATCHES_AHEAD: usize = 4;

/// Visits a series of whole entries of some format.
type Decode = fn(&[u8], &mut dyn FnMut(Entry)) -> Result<(), Unusable>;

/// Replays what `read` visits. The writes in `unreadable` are noted as torn.
pub fn replay<T>(
    decode: Decode,
    unreadable: &[(BlockAddr, Version)],
    read: impl FnOnce(Visit<'_>) -> Result<T, Unusable>,
) -> Result<(Catalog, T), Unusable> {
    thread::scope(|scope| {
        let (batch, decoders, parts, whole) = Default::default();
        let mut replay = Replay { scope, decode, unreadable, batch, decoders, parts, whole };
        let result = read(&mut |entries| replay.add(entries))?;
        Ok((replay.finish()?, result))
    })
}

/// A segment of the journal, in which only each shard's own order matters.
#[derive(Default)]
struct Segment {
    by_part: BTreeMap<u32, Vec<Entry>>,
    of_no_shard: Vec<Entry>,
    then_dropped: Option<u32>,
}

/// A server's shards may lie at even steps.
fn part_of(shard: ShardId) -> u32 {
    mix(shard.0.into()) as u32 % PARTS
}

fn sort_out(decode: Decode, batch: &[u8]) -> Result<Vec<Segment>, Unusable> {
    let (mut segments, mut open) = (Vec::new(), Segment::default());
    decode(batch, &mut |entry| match (entry.shard(), entry) {
        (Some(shard), entry) => open.by_part.entry(part_of(shard.id())).or_default().push(entry),
        (None, Entry::Dropped { volume }) => {
            segments.push(Segment { then_dropped: Some(volume), ..mem::take(&mut open) });
        }
        (None, entry) => open.of_no_shard.push(entry),
    })?;
    segments.push(open);
    Ok(segments)
}

/// Some shards' part.
struct Part<'scope> {
    batches: Sender<Vec<Entry>>,
    thread: ScopedJoinHandle<'scope, Catalog>,
}

impl<'scope> Part<'scope> {
    fn start(scope: &'scope Scope<'scope, '_>, unreadable: &'scope [(BlockAddr, Version)]) -> Self {
        let (batches, received) = bounded(BATCHES_AHEAD);
        let thread = scope.spawn(move || {
            let mut catalog = Catalog::default();
            received.iter().flatten().for_each(|entry| catalog.replay(entry, unreadable));
            catalog
        });
        Self { batches, thread }
    }

    fn add(&self, entries: Vec<Entry>) {
        self.batches.send(entries).expect("the thread lasts as long as its part");
    }

    fn finish(self) -> Catalog {
        drop(self.batches);
        self.thread.join().expect("replaying does not panic")
    }
}

struct Replay<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    decode: Decode,
    unreadable: &'env [(BlockAddr, Version)],
    batch: Vec<u8>,
    decoders: VecDeque<ScopedJoinHandle<'scope, Result<Vec<Segment>, Unusable>>>,
    parts: BTreeMap<u32, Part<'scope>>,
    /// What belongs to no shard, until the parts join it.
    whole: Catalog,
}

impl Replay<'_, '_> {
    fn add(&mut self, entries: &[u8]) -> Result<(), Unusable> {
        self.batch.extend(entries);
        if self.batch.len() < BATCH_BYTES { Ok(()) } else { self.close_batch(DECODERS) }
    }

    fn finish(mut self) -> Result<Catalog, Unusable> {
        self.close_batch(0)?;
        for mut part in self.parts.into_values().map(Part::finish) {
            self.whole.states.append(&mut part.states);
            self.whole.torn.append(&mut part.torn);
            self.whole.replaced.absorb(part.replaced);
            self.whole.aside.0.append(&mut part.aside.0);
            self.whole.index.absorb(part.index);
        }
        Ok(self.whole)
    }

    /// Starts to decode the batch, and hands on earlier ones until only `running` are left.
    fn close_batch(&mut self, running: usize) -> Result<(), Unusable> {
        let (batch, decode) = (mem::take(&mut self.batch), self.decode);
        self.decoders.push_back(self.scope.spawn(move || sort_out(decode, &batch)));
        while self.decoders.len() > running
            && let Some(decoder) = self.decoders.pop_front()
        {
            let segments = decoder.join().expect("decoding does not panic")?;
            segments.into_iter().for_each(|segment| self.hand_on(segment));
        }
        Ok(())
    }

    fn hand_on(&mut self, Segment { by_part, of_no_shard, then_dropped }: Segment) {
        for (part, entries) in by_part {
            let start = || Part::start(self.scope, self.unreadable);
            self.parts.entry(part).or_insert_with(start).add(entries);
        }
        of_no_shard.into_iter().for_each(|entry| self.whole.replay(entry, &[]));
        if let Some(volume) = then_dropped {
            self.parts.values().for_each(|part| part.add(vec![Entry::Dropped { volume }]));
        }
    }
}
