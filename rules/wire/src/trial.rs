//! Switches of a trial, each a letter.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
/// Those that are on.
pub static MASK: AtomicU64 = AtomicU64::new(0);
/// Whether one is on.
#[inline]
pub fn on(letter: u8) -> bool {
    MASK.load(Relaxed) >> (letter - b'A') & 1 == 1
}
