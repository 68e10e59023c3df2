//! Locks whose whole state lies in themselves.
//!
//! `parking_lot` keeps all waiters of a process in one table. A forked child would inherit that
//! table with the entries, and perhaps the locks, of threads that it does not have.

use std::num::NonZeroUsize;

use rustix_futex_sync::lock_api::GetThreadId;
pub use rustix_futex_sync::{Condvar, MappedMutexGuard, Mutex, MutexGuard, RwLock};

/// A lock that its holder may take again.
pub type ReentrantMutex<T> = rustix_futex_sync::ReentrantMutex<ThreadAddress, T>;

/// Tells threads apart for a [`ReentrantMutex`].
pub struct ThreadAddress;

// SAFETY: no two living threads have the same address for a thread-local that is not empty.
unsafe impl GetThreadId for ThreadAddress {
    const INIT: Self = Self;

    fn nonzero_thread_id(&self) -> NonZeroUsize {
        thread_local!(static PLACE: u8 = const { 0 });
        PLACE.with(|place| std::ptr::NonNull::from(place).addr())
    }
}
