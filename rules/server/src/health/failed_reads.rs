//! Tells a disk that has some damaged blocks from one that fails most of its reads.
//!
//! Each kind of read has its own record, as a disk may fail all of one kind and none of another.
//! Only good reads of the kind that failed clear it. But a new block that is read later counts as
//! stored, so a disk whose last read-back failed must also give one back.

/// A disk counts as failing from the first of these many failures in 32 reads, down to the second.
const FAILING_FROM: u32 = 24;
const SOUND_FROM: u32 = 8;
/// After this many good reads in a row, a disk's errors are no longer fresh.
const PROVEN_FROM: u32 = 128;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadKind {
    /// Of a block that the disk holds.
    Stored,
    /// Of a block that it has just been given.
    ReadBack,
    /// Of the store's own records.
    Bookkeeping,
}

#[derive(Clone, Copy, Default)]
struct Window {
    /// A bit for each read that failed, the latest lowest.
    latest: u32,
    fails: bool,
}

impl Window {
    fn note(&mut self, has_failed: bool) {
        self.latest = self.latest << 1 | u32::from(has_failed);
        let limit = if self.fails { SOUND_FROM + 1 } else { FAILING_FROM };
        self.fails = self.latest.count_ones() >= limit;
    }
}

#[derive(Default)]
pub(crate) struct FailedReads {
    windows: [Window; 3],
    fails: bool,
    /// The last read of any kind.
    has_just_failed: bool,
    /// Since the last failure, or the start.
    good_in_a_row: u32,
    has_failed_in_pass: bool,
}

impl FailedReads {
    /// Says whether the disk has begun or ceased to count as failing.
    pub(super) fn note(&mut self, kind: ReadKind, has_failed: bool, is_rereading: bool) -> bool {
        self.windows[kind as usize].note(has_failed);
        self.fails = self.windows.iter().any(|it| it.fails)
            || self.fails && self.failed_last(ReadKind::ReadBack);
        self.has_just_failed = has_failed;
        self.good_in_a_row = if has_failed { 0 } else { self.good_in_a_row.saturating_add(1) };
        let has_failed_in_pass = self.fails_now() || self.has_failed_in_pass && is_rereading;
        std::mem::replace(&mut self.has_failed_in_pass, has_failed_in_pass) != has_failed_in_pass
    }

    /// Whether most of the latest reads of some kind have failed, and it has yet to recover.
    pub(super) fn fails_now(&self) -> bool {
        self.fails
    }

    /// It fails now, or did during the rereading that is under way.
    pub(super) fn has_failed_in_pass(&self) -> bool {
        self.has_failed_in_pass
    }

    /// Whether a block that keeps failing is at fault itself, and not the whole disk.
    pub fn reads_others(&self) -> bool {
        !self.fails_now() && !self.has_just_failed
    }

    /// Whether it has read well for long, since its last error and since the start.
    pub(super) fn is_proven(&self) -> bool {
        self.good_in_a_row >= PROVEN_FROM
    }

    pub(super) fn has_just_failed(&self) -> bool {
        self.has_just_failed
    }

    /// Whether reads of that kind fail, or the last one did.
    pub(super) fn doubts(&self, kind: ReadKind) -> bool {
        self.windows[kind as usize].fails || self.failed_last(kind)
    }

    pub(super) fn failed_last(&self, kind: ReadKind) -> bool {
        self.windows[kind as usize].latest & 1 == 1
    }
}

#[cfg(test)]
mod tests {
    use super::ReadKind::*;
    use super::*;

    #[test]
    fn good_and_bad_stretches_of_one_rereading_change_the_verdict_once() {
        let mut reads = FailedReads::default();
        let changes = (0..400).filter(|read| reads.note(Stored, read / 40 % 2 == 0, true)).count();
        assert_eq!((changes, reads.has_failed_in_pass, reads.fails_now()), (1, true, false));
        assert!(reads.note(Stored, false, false) && !reads.has_failed_in_pass);
    }

    #[test]
    fn old_blocks_do_not_clear_a_disk_whose_last_read_back_failed() {
        let mut reads = FailedReads::default();
        reads.note(ReadBack, true, false);
        (0..FAILING_FROM).for_each(|_| _ = reads.note(Stored, true, false));
        (0..100).for_each(|_| _ = reads.note(Stored, false, false));
        assert!(reads.fails_now());
        assert!(reads.note(ReadBack, false, false) && !reads.fails_now());
    }

    #[test]
    fn good_reads_of_another_kind_neither_hide_nor_clear_failures() {
        let kinds = [Stored, ReadBack, Bookkeeping];
        for bad in kinds {
            let mut reads = FailedReads::default();
            for _ in 0..FAILING_FROM {
                for kind in kinds {
                    reads.note(kind, kind == bad, false);
                }
            }
            for kind in kinds.repeat(100).into_iter().filter(|it| *it != bad) {
                reads.note(kind, false, false);
            }
            assert!(reads.fails_now());
            assert_eq!((0..32).filter(|_| reads.note(bad, false, false)).count(), 1);
            assert!(!reads.has_failed_in_pass());
        }
    }
}
