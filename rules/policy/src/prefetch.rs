//! The only `unsafe` of this crate: hints to the processor.

/// Starts to bring an item into the processor's cache, without waiting for it. An index out of range
/// stands for the first item, since a branch here would often be mispredicted.
#[inline(always)]
pub fn prefetch<T>(items: &[T], index: usize) {
    let _item = items.as_ptr().wrapping_add(if index < items.len() { index } else { 0 });
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction has no effect that a program can see, whatever the address.
    unsafe {
        std::arch::x86_64::_mm_prefetch(_item.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
}

/// As [`prefetch`], but leaves the first level of the cache to what is wanted sooner.
#[inline(always)]
pub fn prefetch_far<T>(_item: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: the instruction has no effect that a program can see.
    unsafe {
        let item = std::ptr::from_ref(_item).cast();
        std::arch::x86_64::_mm_prefetch(item, std::arch::x86_64::_MM_HINT_T1);
    }
}
