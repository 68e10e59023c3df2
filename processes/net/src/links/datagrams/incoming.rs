//! The receiving half of a stream: puts bytes in order, and knows which are missing.

use std::collections::BTreeMap;

use super::packet::{Gaps, MAX_GAPS};
use crate::links::buffers::Spares;

/// The most that may be sent and not yet read.
pub const WINDOW: u64 = 1 << 20;

#[derive(Default)]
pub struct Incoming {
    /// In order, and read up to `read`.
    bytes: Vec<u8>,
    read: usize,
    /// Where those end in the stream.
    received: u64,
    /// How far the other end has said that it has sent.
    announced: u64,
    /// Pieces behind a gap, and what they count as.
    early: BTreeMap<u64, Vec<u8>>,
    early_bytes: usize,
}

impl Incoming {
    pub fn received(&self) -> u64 {
        self.received
    }

    /// Where the window ends.
    pub fn limit(&self) -> u64 {
        self.received - self.readable().len() as u64 + WINDOW
    }

    pub fn readable(&self) -> &[u8] {
        &self.bytes[self.read..]
    }

    pub fn capacity(&self) -> usize {
        self.bytes.capacity() + self.early_bytes
    }

    pub fn consume(&mut self, count: usize, spares: &mut Spares) {
        self.read += count;
        if self.readable().is_empty() {
            spares.take_back(&mut self.bytes);
            self.read = 0;
        } else if self.read >= self.readable().len() {
            self.bytes.drain(..std::mem::take(&mut self.read));
        }
    }

    pub fn announce(&mut self, sent: u64) {
        self.announced = self.announced.max(sent.min(self.limit()));
    }

    /// Bytes that it has had are dropped, so a replay delivers nothing.
    pub fn take(&mut self, start: u64, piece: &[u8], spares: &mut Spares) {
        if piece.is_empty() || start + piece.len() as u64 > self.announced {
            return;
        }
        if start > self.received {
            if self.early_bytes < 2 * WINDOW as usize && !self.early.contains_key(&start) {
                self.early_bytes += weight(piece);
                self.early.insert(start, piece.to_vec());
            }
            return;
        }
        self.append(start, piece, spares);
        while let Some(first) = self.early.first_entry().filter(|it| *it.key() <= self.received) {
            let (start, piece) = first.remove_entry();
            self.early_bytes -= weight(&piece);
            self.append(start, &piece, spares);
        }
    }

    fn append(&mut self, start: u64, piece: &[u8], spares: &mut Spares) {
        if let Some(new @ [_, ..]) = piece.get((self.received - start) as usize..) {
            spares.lend(&mut self.bytes);
            self.bytes.extend_from_slice(new);
            self.received += new.len() as u64;
        }
    }

    pub fn has_gaps(&self) -> bool {
        self.received < self.announced
    }

    /// Whether later bytes have overtaken missing ones, which are then not merely on their way.
    pub fn is_overtaken(&self) -> bool {
        !self.early.is_empty()
    }

    pub fn gaps(&self) -> Gaps {
        let pieces = self.early.iter().map(|(&start, piece)| (start, piece.len() as u64));
        let mut covered = self.received;
        let gaps = pieces.chain([(self.announced, 0)]).map(|(start, length)| {
            let gap = covered..start;
            covered = covered.max(start + length);
            gap
        });
        gaps.filter(|gap| !gap.is_empty()).take(MAX_GAPS).collect()
    }
}

/// With its entry in the map.
fn weight(piece: &[u8]) -> usize {
    piece.len() + 64
}
