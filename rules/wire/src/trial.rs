//! Switches of a trial, each a letter.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
/// Those that are on.
pub static MASK: AtomicU64 = AtomicU64::new(0);
/// Whether one is on.
#[inline]
pub fn on(letter: u8) -> bool {
    MASK.load(Relaxed) >> (letter - b'A') & 1 == 1
}

/// Copies a block, by vectors if `V` is on.
/// # Safety
/// `to` has room for it.
#[allow(unsafe_code)]
pub unsafe fn copy(from: &[u8], to: *mut u8) {
    // SAFETY: both have a block's length, and the trial's hosts have AVX2.
    unsafe {
        if !on(b'V') { return to.copy_from_nonoverlapping(from.as_ptr(), from.len()); }
        std::arch::asm!("2:",
            "vmovdqu ymm0, [{f}+{i}]", "vmovdqu ymm1, [{f}+{i}+32]",
            "vmovdqu ymm2, [{f}+{i}+4096]", "vmovdqu ymm3, [{f}+{i}+4128]",
            "vmovdqu [{t}+{i}], ymm0", "vmovdqu [{t}+{i}+32], ymm1",
            "vmovdqu [{t}+{i}+4096], ymm2", "vmovdqu [{t}+{i}+4128], ymm3",
            "add {i}, 64", "cmp {i}, 4096", "jne 2b", "vzeroupper",
            f = in(reg) from.as_ptr(), t = in(reg) to, i = inout(reg) 0usize => _,
            out("xmm0") _, out("xmm1") _, out("xmm2") _, out("xmm3") _);
    }
}

pub(crate) struct Sink<'a>(pub &'a mut Vec<u8>);

#[allow(unsafe_code)]
impl std::io::Write for Sink<'_> {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        if bytes.len() != 8192 {
            self.0.extend_from_slice(bytes);
            return Ok(());
        }
        self.0.reserve(8192);
        // SAFETY: the room was just reserved.
        unsafe {
            copy(bytes, self.0.as_mut_ptr().add(self.0.len()));
            self.0.set_len(self.0.len() + 8192);
        }
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}
