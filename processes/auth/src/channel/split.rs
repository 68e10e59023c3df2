//! Cuts a stream of bytes into TLS records.

use std::borrow::Cow;
use std::mem;

use onecopy_wire::copy;

/// A record's header: its type, a version, and the length of what follows.
pub const HEADER: usize = 5;
/// The most bytes of messages in one record.
pub const MAX_CONTENT: usize = 1 << 14;
/// The longest record of TLS 1.3, header included.
pub const MAX_RECORD: usize = HEADER + MAX_CONTENT + 256;

/// Copies, and holds memory for, only a record that arrives in pieces.
#[derive(Default)]
pub struct Splitter {
    begun: Vec<u8>,
}

impl Splitter {
    /// How many bytes it has of a record that is not whole yet.
    pub fn kept(&self) -> usize {
        self.begun.len()
    }

    /// Takes the next record off `wire`. If that ends first, it keeps what there is.
    pub fn next<'a>(&mut self, wire: &mut &'a [u8]) -> Option<Cow<'a, [u8]>> {
        if self.begun.is_empty()
            && let Some(record) = wire.split_off(..length(wire))
        {
            return Some(record.into());
        }
        while let missing @ 1.. = length(&self.begun) - self.begun.len() {
            let piece = wire.split_off(..missing.min(wire.len())).filter(|it| !it.is_empty())?;
            self.begun.reserve_exact(missing);
            copy::append(&mut self.begun, piece);
        }
        Some(mem::take(&mut self.begun).into())
    }
}

/// Of the record that begins with `start`, as far as that tells. A header that is no record's
/// stands alone, so that it is refused without waiting for more.
fn length(start: &[u8]) -> usize {
    let [20..=23, 3, _, high, low, ..] = *start else { return HEADER };
    let length = HEADER + usize::from(u16::from_be_bytes([high, low]));
    if length <= MAX_RECORD { length } else { HEADER }
}
