//! Copies of blocks, quick at any alignment.
//!
//! glibc may copy anything over 2 KiB by `rep movsb`. On a Zen 3 that takes 25 times as long when the
//! target lies a few bytes further into its page than the source, as a block in a frame may.
//! So there that family gets shorter pieces, though they are slower for cold bytes.
//! See journal/copies-and-the-cipher.md.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// The longest copy that glibc always makes with vectors.
const VECTOR_PIECE: usize = 2048;
/// A target that is less far into its page than this, past the source, may be slow to copy to.
const NEAR: usize = 64;
const PAGE: usize = 4096;

/// The most bytes to copy at once between these places.
#[inline]
fn piece(to: *const u8, from: &[u8]) -> usize {
    let is_near = to.addr().wrapping_sub(from.as_ptr().addr()) % PAGE < NEAR;
    if is_near { piece_when_near() } else { usize::MAX }
}

fn piece_when_near() -> usize {
    // Not a `LazyLock`, which a fork could leave locked.
    static PIECE: AtomicUsize = AtomicUsize::new(0);
    let mut piece = PIECE.load(Relaxed);
    if piece == 0 {
        piece = if has_slow_string_moves() { VECTOR_PIECE } else { usize::MAX };
        PIECE.store(piece, Relaxed);
    }
    piece
}

#[cfg(target_arch = "x86_64")]
fn has_slow_string_moves() -> bool {
    const ZEN_3_AND_4: u32 = 0x19;
    let [maker, model] = [0, 1].map(std::arch::x86_64::__cpuid);
    let family = (model.eax >> 8 & 0xf) + (model.eax >> 20 & 0xff);
    maker.ebx.to_le_bytes() == *b"Auth" && family == ZEN_3_AND_4
}

#[cfg(not(target_arch = "x86_64"))]
fn has_slow_string_moves() -> bool {
    false
}

/// As `to.copy_from_slice(from)`.
#[inline]
pub fn fill(to: &mut [u8], from: &[u8]) {
    fill_by(piece(to.as_ptr(), from), to, from);
}

/// As `to.extend_from_slice(from)`.
#[inline]
pub fn append(to: &mut Vec<u8>, from: &[u8]) {
    match from.len() {
        ..=VECTOR_PIECE => to.extend_from_slice(from),
        _ => {
            to.reserve(from.len());
            append_by(piece(to.as_ptr_range().end, from), to, from);
        }
    }
}

/// Writes by [`append`].
pub(crate) struct Appender<'a>(pub &'a mut Vec<u8>);

impl io::Write for Appender<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> io::Result<()> {
        append(self.0, bytes);
        Ok(())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn fill_by(piece: usize, to: &mut [u8], from: &[u8]) {
    assert_eq!(to.len(), from.len());
    to.chunks_mut(piece).zip(from.chunks(piece)).for_each(|(to, from)| to.copy_from_slice(from));
}

fn append_by(piece: usize, to: &mut Vec<u8>, from: &[u8]) {
    from.chunks(piece).for_each(|it| to.extend_from_slice(it));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_processor_copies_the_same_bytes() {
        let bytes = Vec::from_iter((0..9000).map(|it| crate::block::mix(it) as u8));
        for piece in [VECTOR_PIECE, usize::MAX] {
            for length in [0, 1, 2048, 2049, 8192, 8250] {
                let from = &bytes[3..][..length];
                let (mut filled, mut appended) = (vec![0; length], vec![7]);
                fill_by(piece, &mut filled, from);
                append_by(piece, &mut appended, from);
                assert_eq!(filled, from);
                assert_eq!(appended, [&[7], from].concat());
            }
        }
    }
}
