//! What all lanes know of their disks' health. The server keeps it in files beside the store.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::thread::Thread;

use onecopy_server_rules::disk::{RereadPlace, SUSPECT_AFTER, ScrubPlace};
use onecopy_wire::{ServerId, ShardId};

use crate::format::PAGE_BYTES;

/// More blocks than a page of the journal moves, as each entry has a place and a write's id.
const MOVED_BY_A_PAGE: u64 = PAGE_BYTES as u64 / 16;

/// The health of both tiers together.
#[derive(Default)]
pub struct Health {
    /// It stops at [`SUSPECT_AFTER`].
    failed_reads: AtomicU32,
    /// How many more blocks this start's salvage may have left in slots that were reused.
    stale_slots: AtomicU64,
    scrub_places: Mutex<BTreeMap<ShardId, ScrubPlace>>,
    reread_places: Mutex<BTreeMap<ShardId, RereadPlace>>,
    current_pass: AtomicU32,
    converted: OnceLock<BTreeMap<ShardId, Option<ServerId>>>,
    may_keep_barriers: AtomicBool,
    /// What the disk lacks, it may once have had.
    was_salvaged: bool,
    saver: OnceLock<Thread>,
}

impl Health {
    pub(super) fn new(was_salvaged: bool) -> Self {
        Self { was_salvaged, ..Self::default() }
    }

    /// Has `saver` unparked whenever the count of failed reads changes.
    pub fn wake_on_change(&self, saver: Thread) {
        self.saver.set(saver).expect("one thread saves it");
    }

    /// Since the disk was new or cleared, and no more than make it suspect.
    pub fn failed_reads(&self) -> u32 {
        self.failed_reads.load(SeqCst)
    }

    /// Replaces that count.
    pub fn set_failed_reads(&self, count: u32) {
        self.change_count(|_| Some(count));
    }

    /// Says whether this one makes the disk suspect.
    pub(super) fn note_failed_read(&self) -> bool {
        self.change_count(|it| (it < SUSPECT_AFTER).then(|| it + 1)) == Some(SUSPECT_AFTER - 1)
    }

    pub(super) fn allow_for_lost_pages(&self, pages: u64) {
        self.stale_slots.store(pages * MOVED_BY_A_PAGE, SeqCst);
    }

    /// Says whether the lost pages can account for one more wrong block.
    pub(super) fn take_stale_slot(&self) -> bool {
        self.stale_slots.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(1)).is_ok()
    }

    /// Says whether the disk was suspect.
    pub(super) fn clear_suspect(&self) -> bool {
        let was_suspect = self.change_count(|it| (it >= SUSPECT_AFTER).then_some(0)).is_some();
        // The server may stop before any lane has begun the pass that this asks for.
        self.reread_places().retain(|_, _| !was_suspect);
        was_suspect
    }

    /// Every lane takes this lock at its tick, so do no I/O under it.
    pub fn scrub_places(&self) -> MutexGuard<'_, BTreeMap<ShardId, ScrubPlace>> {
        self.scrub_places.lock().expect("nothing panics under this lock")
    }

    /// As [`Self::scrub_places`], while the disk is read in full.
    pub fn reread_places(&self) -> MutexGuard<'_, BTreeMap<ShardId, RereadPlace>> {
        self.reread_places.lock().expect("nothing panics under this lock")
    }

    /// What earlier passes have read does not count.
    pub fn current_pass(&self) -> u32 {
        self.current_pass.load(SeqCst)
    }

    pub(super) fn outdate_passes_before(&self, pass: u32) {
        self.current_pass.fetch_max(pass, SeqCst);
    }

    /// Notes the shards that the disk held in format 1, and with whom. Call it once, at the start.
    pub fn set_converted(&self, shards: BTreeMap<ShardId, Option<ServerId>>) {
        self.converted.set(shards).expect("a server starts once");
    }

    /// Notes whether release 0.3.0 may have left writes in doubt. Call it at the start.
    pub fn set_may_keep_barriers(&self, may: bool) {
        self.may_keep_barriers.store(may, SeqCst);
    }

    pub(super) fn may_keep_barriers(&self) -> bool {
        self.may_keep_barriers.load(SeqCst)
    }

    pub(super) fn was_converted(&self, shard: ShardId) -> bool {
        !self.was_salvaged && self.converted.get().is_some_and(|shards| shards.contains_key(&shard))
    }

    pub(super) fn partner_in_format_1(&self, shard: ShardId) -> Option<ServerId> {
        *self.converted.get()?.get(&shard)?
    }

    /// Returns the count before, if it has changed.
    fn change_count(&self, change: impl FnMut(u32) -> Option<u32>) -> Option<u32> {
        let before = self.failed_reads.fetch_update(SeqCst, SeqCst, change).ok()?;
        self.saver.get().into_iter().for_each(Thread::unpark);
        Some(before)
    }
}
