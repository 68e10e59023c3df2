//! Pins on hot frames, kept by the readers instead of in the frame.
//!
//! Counting pins in a header makes all threads that read one block fight over its cache line. So
//! once a frame's hit counts are saturated, a reader only writes its address into a claim of its
//! own, and then checks that the frame is still open. The owner closes the frame first, and then
//! turns every claim on it into a counted pin. One of the two always sees the other.

use std::ptr;
use std::sync::atomic::Ordering::{AcqRel, Relaxed, SeqCst};

use super::Header;
use crate::Striped;
use crate::sync::AtomicUsize;

const FREE: usize = 0;
/// The claim was turned into a counted pin, which its holder now has.
const COUNTED: usize = 1;

/// Free, counted, or the address of a header.
#[derive(Default)]
pub(super) struct Claim(AtomicUsize);

impl Claim {
    /// Frees it, and tells whether the caller has a counted pin to give up.
    #[inline]
    pub fn release(&self) -> bool {
        self.0.swap(FREE, AcqRel) == COUNTED
    }

    #[inline]
    fn change(&self, from: usize, to: usize) -> bool {
        self.0.compare_exchange(from, to, SeqCst, SeqCst).is_ok()
    }
}

/// A cache line of claims for each thread.
#[derive(Default)]
pub(super) struct Claims(Striped<[Claim; 8]>);

impl Claims {
    /// `None` if this thread's claims are all in use.
    #[inline]
    pub fn stake(&self, header: &Header) -> Option<&Claim> {
        let address = ptr::from_ref(header).addr();
        self.0.mine().iter().find(|it| it.0.load(Relaxed) == FREE && it.change(FREE, address))
    }

    /// Counts the claims on a closed header, which the caller keeps pinned meanwhile.
    pub fn count(&self, header: &Header) {
        let address = ptr::from_ref(header).addr();
        for claim in self.0.iter().flatten().filter(|claim| claim.0.load(SeqCst) == address) {
            header.pin_again();
            if !claim.change(address, COUNTED) {
                header.unpin();
            }
        }
    }
}
