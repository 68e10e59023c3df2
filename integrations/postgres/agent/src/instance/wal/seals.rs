//! A seal for each page of WAL that the volume has. Those who pass WAL on undecoded check it by these.

use std::collections::BTreeMap;
use std::ops::Range;

use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::{Seal, Wal};
use parking_lot::{Mutex, MutexGuard};

use super::page::PAGE;
use super::{Segments, history, local};

#[derive(Default)]
struct State {
    /// By each file's timeline and first LSN.
    files: BTreeMap<(u32, u64), Vec<Seal>>,
    lost: Vec<(u32, Range<u64>)>,
    /// The timeline, LSN and position from which PostgreSQL last said that WAL goes on.
    followed: (u32, u64, u64),
}

pub struct Seals {
    pub segments: Segments,
    state: Mutex<State>,
}

impl Seals {
    pub fn new(segments: Segments) -> Self {
        Self { segments, state: Mutex::default() }
    }

    /// Says that a timeline's WAL now ends with these bytes, which begin a page and are in one file.
    pub fn note(&self, timeline: u32, start: u64, bytes: &[u8]) {
        let (state, (file, index)) = (&mut *self.state.lock(), self.place(timeline, start));
        self.cut(state, timeline, start);
        let seals = state.files.entry(file).or_default();
        seals.resize(index, Seal::NONE);
        seals.extend(bytes.chunks(BLOCK_SIZE).map(Seal::of));
    }

    /// Says that a file begins with these bytes, and leaves the others' seals as they are.
    pub fn note_file(&self, timeline: u32, start: u64, bytes: &[u8]) {
        let seals = bytes.chunks(BLOCK_SIZE).map(Seal::of).collect();
        self.state.lock().files.insert((timeline, start), seals);
    }

    pub fn note_lost(&self, timeline: u32, range: Range<u64>) {
        self.state.lock().lost.push((timeline, range.start - range.start % PAGE..range.end));
    }

    /// Gives the timeline's file that starts at this LSN these gaps, in place of those that it had.
    pub fn replace_lost(&self, timeline: u32, start: u64, gaps: Vec<Range<u64>>) {
        let (lost, end) = (&mut self.state.lock().lost, start + self.segments.0);
        for (_, gap) in Vec::from_iter(lost.extract_if(.., |it| it.0 == timeline)) {
            let outside = [gap.start..gap.end.min(start), gap.start.max(end)..gap.end];
            lost.extend(outside.into_iter().filter(|it| !it.is_empty()).map(|it| (timeline, it)));
        }
        lost.extend(gaps.into_iter().map(|it| (timeline, it.start - it.start % PAGE..it.end)));
    }

    /// Whether the timeline's file that starts at this LSN has a gap.
    pub fn has_lost(&self, timeline: u32, start: u64) -> bool {
        let overlaps = |gap: &Range<u64>| gap.start < start + self.segments.0 && start < gap.end;
        self.state.lock().lost.iter().any(|it| it.0 == timeline && overlaps(&it.1))
    }

    /// That of the page with this LSN.
    pub fn get(&self, wal: &Wal, timeline: u32, lsn: u64) -> Seal {
        let (file, index) = self.place(timeline, lsn);
        let state = self.catch_up(wal);
        let page = lsn - lsn % PAGE;
        let mut gaps = state.lost.iter().filter(|it| it.1.contains(&page));
        // A copy that another host has made may be whole.
        let is_inherited = |(other, gap): &(u32, Range<u64>)| {
            has_copied(timeline, *other, page)
                && local::read(self.segments, timeline, page..gap.end.min(page + PAGE)).is_none()
        };
        if gaps.any(|it| it.0 == timeline || is_inherited(it)) {
            return Seal::LOST;
        }
        state.files.get(&file).and_then(|it| it.get(index).copied()).unwrap_or(Seal::NONE)
    }

    /// PostgreSQL keeps no file that starts before this LSN.
    pub fn trim(&self, oldest: u64) {
        self.state.lock().files.retain(|&(_, start), _| start >= oldest);
    }

    /// PostgreSQL may write over what follows the point that it has gone back to.
    fn catch_up(&self, wal: &Wal) -> MutexGuard<'_, State> {
        let (mut state, (timeline, origin)) = (self.state.lock(), wal.followed());
        let followed = (timeline, origin, wal.position(origin));
        if std::mem::replace(&mut state.followed, followed) != followed {
            self.cut(&mut state, timeline, origin);
        }
        state
    }

    /// Drops the seals that reach past an LSN.
    fn cut(&self, state: &mut State, timeline: u32, end: u64) {
        let (file, index) = self.place(timeline, end);
        state.files.extract_if((timeline, file.1 + 1)..(timeline, u64::MAX), |_, _| true).count();
        if let Some(seals) = state.files.get_mut(&file) {
            let stays = seals.get(index).is_some_and(|it| it.length() as u64 <= end % PAGE);
            seals.truncate(index + usize::from(stays));
        }
    }

    fn place(&self, timeline: u32, lsn: u64) -> ((u32, u64), usize) {
        let offset = self.segments.offset(lsn);
        ((timeline, lsn - offset), (offset / PAGE) as usize)
    }
}

/// Whether a timeline has another's WAL at this LSN. A promotion copies a file with its gaps.
fn has_copied(timeline: u32, other: u32, lsn: u64) -> bool {
    let Ok(switches) = history::switches(timeline) else { return true };
    switches.into_iter().flatten().any(|(parent, switch)| parent == other && switch > lsn)
}
