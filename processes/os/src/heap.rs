//! The process's heap.

/// Gives the kernel the pages that have been freed. It can take milliseconds.
///
/// The C library keeps them otherwise, and only for the threads that had them before.
pub fn return_free_pages() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it has no preconditions, and takes the allocator's own locks.
    unsafe {
        libc::malloc_trim(0);
    }
}
