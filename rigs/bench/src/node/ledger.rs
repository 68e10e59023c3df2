//! What all nodes know of each page: the newest version that any of them has seen, and its write.
//!
//! A version enters once a write of it is acknowledged or a read has returned it. A read that
//! starts after that may not return an older one, whichever node or tier answers.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use onecopy_wire::{Block, BlockAddr, Version};

use crate::pages::Pages;
use crate::stamp::{Damage, Stamp};

/// Stands in an entry's write while a node changes the entry.
const CHANGING: u64 = u64::MAX;

/// Why an answer is wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Wrong {
    #[error(transparent)]
    Damaged(#[from] Damage),
    #[error("it is stale: version {got}, although {floor} was known before the request")]
    Stale { got: Version, floor: Version },
    #[error("it pairs version and write as {got:x?}, and an earlier answer as {known:x?}")]
    Mismatch { got: (Version, u64), known: (Version, u64) },
    #[error("it is stale: version {got} has the contents of an earlier write")]
    Revived { got: Version },
}

/// A page's version and write. Both start at zero, and no two writes have the same number.
pub(crate) struct Entry<'a>(pub &'a [AtomicU64; 2]);

impl Entry<'_> {
    /// The oldest version that a read may return. Take it before the request is issued.
    pub fn floor(&self) -> Version {
        Version(self.0[0].load(SeqCst))
    }

    /// Checks what a read returned. `is_entered` may claim only writes that have been checked.
    pub fn check_read(
        &self,
        (addr, pages): (BlockAddr, &Pages),
        floor: Version,
        version: Version,
        block: &Block,
        is_entered: impl FnOnce(u64) -> bool,
    ) -> Result<(), Wrong> {
        let stamp = Stamp::verify_from(pages, block, addr)?;
        if version < floor {
            return Err(Wrong::Stale { got: version, floor });
        }
        // The second look is needed, as the write may have entered just after the first.
        if version > self.floor() && is_entered(stamp.write) && version > self.floor() {
            return Err(Wrong::Revived { got: version });
        }
        self.observe(version, stamp.write)
    }

    /// Checks the version at which a write was acknowledged.
    pub fn check_write(&self, floor: Version, version: Version, write: u64) -> Result<(), Wrong> {
        if version <= floor {
            return Err(Wrong::Stale { got: version, floor });
        }
        self.observe(version, write)
    }

    /// One version has one write, and one write has one version.
    pub fn observe(&self, version: Version, write: u64) -> Result<(), Wrong> {
        let [newest_version, newest_write] = self.0;
        loop {
            // A write's number never returns, so it doubles as the counter of a sequence lock.
            let known_write = newest_write.load(SeqCst);
            let known = (Version(newest_version.load(SeqCst)), known_write);
            if known_write == CHANGING || newest_write.load(SeqCst) != known_write {
                std::thread::yield_now();
            } else if (version == known.0) != (write == known_write) {
                return Err(Wrong::Mismatch { got: (version, write), known });
            } else if version <= known.0 {
                return Ok(());
            } else if newest_write.compare_exchange(known_write, CHANGING, SeqCst, SeqCst).is_ok() {
                newest_version.store(version.0, SeqCst);
                newest_write.store(write, SeqCst);
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use onecopy_wire::{BLOCK_SIZE, ZERO_BLOCK};

    use super::*;

    const ADDR: BlockAddr = BlockAddr(9);

    fn contents(addr: BlockAddr, write: u64) -> Block {
        let mut block = ZERO_BLOCK;
        Stamp { addr, write }.fill(&mut block);
        block
    }

    /// Judges a read that starts after write 101 became version 1, and write 102 version 2.
    fn read_after_two_writes(version: u64, block: &Block) -> Result<(), Wrong> {
        let entry = Entry(&Default::default());
        entry.check_write(entry.floor(), Version(1), 101).unwrap();
        entry.check_write(entry.floor(), Version(2), 102).unwrap();
        entry.check_read(
            (ADDR, &Pages::default()),
            entry.floor(),
            Version(version),
            block,
            |write| write <= 102,
        )
    }

    #[test]
    fn the_last_write_or_a_newer_one_is_right() {
        assert_eq!(read_after_two_writes(2, &contents(ADDR, 102)), Ok(()));
        assert_eq!(read_after_two_writes(3, &contents(ADDR, 103)), Ok(()));
    }

    #[test]
    fn a_block_torn_at_any_sector_is_caught() {
        for cut in (512..BLOCK_SIZE).step_by(512) {
            let mut block = contents(ADDR, 102);
            block[cut..].copy_from_slice(&contents(ADDR, 101)[cut..]);
            assert_eq!(read_after_two_writes(2, &block), Err(Damage::Torn.into()));
        }
    }

    #[test]
    fn a_misplaced_or_lost_block_is_caught() {
        let other = BlockAddr(10);
        let misplaced = read_after_two_writes(2, &contents(other, 102));
        assert_eq!(misplaced, Err(Damage::Misplaced(other).into()));
        assert_eq!(read_after_two_writes(0, &ZERO_BLOCK), Err(Damage::Blank.into()));
    }

    #[test]
    fn a_stale_block_is_caught_under_either_version() {
        let old = contents(ADDR, 101);
        assert!(matches!(read_after_two_writes(1, &old), Err(Wrong::Stale { .. })));
        assert!(matches!(read_after_two_writes(2, &old), Err(Wrong::Mismatch { .. })));
    }

    #[test]
    fn a_write_applied_twice_is_caught() {
        for write in [101, 102] {
            let again = read_after_two_writes(3, &contents(ADDR, write));
            assert_eq!(again, Err(Wrong::Revived { got: Version(3) }));
        }
    }

    #[test]
    fn a_read_may_lag_only_behind_what_came_after_it_started() {
        let entry = Entry(&Default::default());
        let (old, new) = (contents(ADDR, 101), contents(ADDR, 102));
        entry.check_write(entry.floor(), Version(1), 101).unwrap();
        let early = entry.floor();
        entry
            .check_read((ADDR, &Pages::default()), entry.floor(), Version(2), &new, |_| false)
            .unwrap();
        assert_eq!(
            entry.check_read((ADDR, &Pages::default()), early, Version(1), &old, |_| true),
            Ok(())
        );
        let late =
            entry.check_read((ADDR, &Pages::default()), entry.floor(), Version(1), &old, |_| true);
        assert_eq!(late, Err(Wrong::Stale { got: Version(1), floor: Version(2) }));
    }

    #[test]
    fn racing_nodes_raise_no_false_alarm() {
        let words = Default::default();
        let observe_all = || {
            (1..=50_000).for_each(|n| assert_eq!(Entry(&words).observe(Version(n), n + 7), Ok(())));
        };
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(observe_all);
            }
        });
        assert_eq!(Entry(&words).floor(), Version(50_000));
    }
}
