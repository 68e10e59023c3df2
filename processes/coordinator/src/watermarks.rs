//! How far a process has got, kept where its next process finds that and no backup does.
//!
//! Each mark is raised before the process acts on it. So a disk that covers them all has everything
//! that the process promised, whatever was done to the directory since it died.
//!
//! ```text
//! words = current slot slot position*     `current` is 1 or 2, or 0 if there are no marks
//! slot  = record(Marks)                   written by turns, so that a kill tears neither
//! ```

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use onecopy_map_rules::witness::Positions;
use onecopy_protocol::guard::Guard;

use onecopy_wire::ShardId;
use onecopy_wire::history::MapMark;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::consensus::LogId;
use crate::image::Image;
use crate::lineage::Lineage;
use crate::log_file::{record, take_record};
use crate::vetting::Sightings;

/// Changes with the layout or the meaning of the marks, as it is part of the memory's key.
pub const FORMAT: u32 = 1;
const WORD: usize = size_of::<u64>();

/// Memory that outlives the process. Each slot is an eighth of it.
pub type Words = Arc<dyn Deref<Target = [AtomicU64]> + Send + Sync>;

/// Which slot is current, the slots, and the positions by shard.
type Parts<'a> = (&'a AtomicU64, [&'a [AtomicU64]; 2], &'a [AtomicU64]);

/// Those of one process, in one set of coordinators.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Marks {
    pub run: u64,
    pub generation: u64,
    pub lineage: Lineage,
    pub cold_start: Option<u64>,
    pub sightings: Sightings,
    /// Of its last durable vote.
    term: u64,
    /// The furthest that its durable log has reached. None until it has adopted an image.
    reached: Option<LogId>,
    /// Where that log ends now.
    stored: Option<MapMark>,
    /// The others may have committed this before its own disk had it.
    applied: Option<MapMark>,
}

impl Marks {
    pub fn of(run: u64, generation: u64, lineage: Lineage, cold_start: Option<u64>) -> Self {
        Self { run, generation, lineage, cold_start, ..Self::default() }
    }
}

/// What a log has, for when that is durable.
pub struct Extent {
    term: u64,
    last: LogId,
    tip: Option<MapMark>,
}

impl Extent {
    pub fn of(image: &Image) -> Self {
        Self { term: image.vote.leader_id().term, last: image.last(), tip: image.tip() }
    }
}

/// The default has no memory, and keeps nothing.
#[derive(Clone, Default)]
pub struct Watermarks {
    words: Option<Words>,
    /// This process's, from the end of its recovery. Until then the words are its predecessor's.
    own: Arc<Mutex<Option<Marks>>>,
}

impl Watermarks {
    pub fn new(words: Words) -> Self {
        Self { words: Some(words), own: Arc::default() }
    }

    /// The last process's marks, if this disk covers them. `image` is as a start has read it.
    pub fn covered_by(&self, image: &Image, positions: &Positions) -> Option<Marks> {
        let (current, slots, flushed) = self.parts()?;
        let slot = slots.get((current.load(SeqCst) as usize).checked_sub(1)?)?;
        let bytes = Vec::from_iter(slot.iter().flat_map(|it| it.load(Relaxed).to_le_bytes()));
        let marks: Marks = take_record(&mut &bytes[..])?;
        let mut flushed = (0..).map(ShardId).zip(flushed);
        // A start takes the vote after the one that it finds.
        let has_votes = image.vote.leader_id().term > marks.term;
        let has_log = image.last() >= marks.reached?
            && [marks.stored, marks.applied].into_iter().flatten().all(|it| image.holds(it));
        let has_positions = flushed.all(|(shard, it)| positions.of(shard).0 >= it.load(Relaxed));
        let is_covered = has_votes && has_log && has_positions;
        (is_covered || !Guard::DiskCoversWatermarks.holds()).then_some(marks)
    }

    /// Call it before the process flushes its positions and adopts its image.
    pub fn begin(&self, marks: Marks) {
        self.end();
        let Some((.., flushed)) = self.parts() else { return };
        flushed.iter().filter(|it| it.load(Relaxed) > 0).for_each(|it| it.store(0, Relaxed));
        *self.own.lock() = Some(marks);
    }

    /// No later process may go by them.
    pub fn end(&self) {
        let mut own = self.own.lock();
        *own = None;
        self.parts().inspect(|(current, ..)| current.store(0, SeqCst));
    }

    pub fn note_stored(&self, Extent { term, last, tip }: Extent) {
        self.change(|it| {
            (it.term, it.reached, it.stored) = (term, it.reached.max(Some(last)), tip)
        });
    }

    pub fn note_applied(&self, mark: MapMark) {
        self.change(|it| it.applied = Some(mark).filter(|_| Guard::WatermarksHaveApplied.holds()));
    }

    pub fn note_sightings(&self, sightings: &Sightings) {
        self.change(|it| it.sightings.clone_from(sightings));
    }

    pub fn note_flushed(&self, positions: &Positions) {
        let Some((.., flushed)) = self.parts() else { return };
        for (shard, position) in positions.iter() {
            match flushed.get(shard.0 as usize) {
                Some(mark) => _ = mark.fetch_max(position.0, SeqCst),
                None => self.end(),
            }
        }
    }

    fn change(&self, make: impl FnOnce(&mut Marks)) {
        let mut own = self.own.lock();
        let Some((marks, (current, slots, _))) = own.as_mut().zip(self.parts()) else { return };
        make(marks);
        let mut bytes = record(marks);
        bytes.resize(bytes.len().next_multiple_of(WORD), 0);
        let (spare, words) = (usize::from(current.load(Relaxed) == 1), bytes.as_chunks().0);
        slots[spare].iter().zip(words).for_each(|(it, &word)| {
            it.store(u64::from_le_bytes(word), Relaxed);
        });
        // The runs of some thousands of restarts outgrow it.
        current.store(if words.len() <= slots[spare].len() { spare as u64 + 1 } else { 0 }, SeqCst);
    }

    fn parts(&self) -> Option<Parts<'_>> {
        let (current, rest) = self.words.as_ref()?.split_first()?;
        let (slots, flushed) = rest.split_at(rest.len() / 8 * 2);
        Some((current, slots.split_at(slots.len() / 2).into(), flushed))
    }
}
