//! The one `unsafe` of this crate: a hint to the processor.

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
