//! Values of which each thread has its own, so that threads share no cache line.

use std::array;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

const STRIPES: usize = 64;

/// A value on two cache lines of its own, since a core fetches them in pairs.
#[derive(Default)]
#[repr(align(128))]
pub struct Padded<T>(pub T);

/// A fixed number of values, dealt out to threads in turn. Beyond 64 threads, some share one.
pub struct Striped<T>([Padded<T>; STRIPES]);

impl<T: Default> Default for Striped<T> {
    fn default() -> Self {
        Self(array::from_fn(|_| Padded::default()))
    }
}

impl<T> Striped<T> {
    /// This thread's value.
    #[inline]
    pub fn mine(&self) -> &T {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static STRIPE: usize = THREADS.fetch_add(1, Relaxed));
        &self.0[STRIPE.with(|stripe| stripe % STRIPES)].0
    }

    /// Every thread's.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|padded| &padded.0)
    }
}
