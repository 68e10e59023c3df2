//! The sending half of a stream: keeps bytes until they are acknowledged, and decides which may
//! leave. Its congestion window follows TCP Reno, so that the two share a path.

use std::collections::VecDeque;
use std::ops::Range;

use super::incoming::WINDOW;
use crate::links::buffers::Spares;

/// In packets, as in RFC 6928.
const FIRST_WINDOW: u64 = 10;
const LEAST_WINDOW: u64 = 2;
/// So few bytes are copied behind the last, and get no buffer to themselves.
const SMALL_BYTES: usize = 2048;

#[derive(Default)]
pub struct Outgoing {
    /// The stream from `kept_from` to `written`.
    chunks: VecDeque<Vec<u8>>,
    kept_from: u64,
    acked: u64,
    sent: u64,
    written: u64,
    /// Where the receiver's window ends.
    limit: u64,
    packet: u64,
    window: u64,
    threshold: u64,
    /// Losses before this have already halved the window.
    recovery: u64,
    lost: VecDeque<Range<u64>>,
    /// The trains of resent bytes that the receiver has yet to speak of.
    resent: VecDeque<(u64, Range<u64>)>,
}

impl Outgoing {
    pub fn new(packet: usize) -> Self {
        let (packet, window) = (packet as u64, FIRST_WINDOW * packet as u64);
        Self { limit: WINDOW, packet, window, threshold: WINDOW, ..Self::default() }
    }

    pub fn acked(&self) -> u64 {
        self.acked
    }

    pub fn sent(&self) -> u64 {
        self.sent
    }

    pub fn unsent(&self) -> usize {
        (self.written - self.sent) as usize
    }

    pub fn has_waiting(&self) -> bool {
        self.sent < self.written || !self.lost.is_empty()
    }

    pub fn unacked(&self) -> Range<u64> {
        self.acked..self.written
    }

    /// Whether a late acknowledgement could soon hold it up.
    pub fn is_half_full(&self) -> bool {
        2 * (self.sent - self.acked) > self.window
    }

    pub fn write(&mut self, bytes: &mut Vec<u8>, spares: &mut Spares) {
        self.written += bytes.len() as u64;
        match self.chunks.back_mut() {
            Some(last) if bytes.len() <= SMALL_BYTES.min(last.capacity() - last.len()) => {
                last.extend_from_slice(bytes);
                spares.cold().take_back(bytes);
            }
            _ => self.chunks.push_back(std::mem::take(bytes)),
        }
    }

    /// The bytes of `range`, in order.
    pub fn pieces(&self, range: Range<u64>) -> impl Iterator<Item = &[u8]> {
        let mut next = self.kept_from;
        let pieces = self.chunks.iter().map(move |chunk| {
            let start = next;
            next += chunk.len() as u64;
            let [from, to] = [range.start, range.end].map(|it| it.clamp(start, next) - start);
            &chunk[from as usize..to as usize]
        });
        pieces.filter(|piece| !piece.is_empty())
    }

    /// What train `number` carries, of `most` bytes at most, and whether that is a resend.
    pub fn next_train(&mut self, number: u64, most: u64) -> Option<(Range<u64>, bool)> {
        while let Some(lost) = self.lost.pop_front() {
            let start = lost.start.max(self.acked);
            let end = lost.end.min(start + most);
            if end < lost.end {
                self.lost.push_front(end..lost.end);
            }
            if start < end {
                self.resent.push_back((number, start..end));
                return Some((start..end, true));
            }
        }
        let start = self.sent;
        let end = self.written.min(self.limit).min(self.acked + self.window).min(start + most);
        self.sent = end.max(start);
        (start < end).then_some((start..end, false))
    }

    /// Says whether that is more than before.
    pub fn acknowledge(&mut self, received: u64, room: u64, spares: &mut Spares) -> bool {
        self.limit = self.limit.max(received + room);
        if received <= self.acked || received > self.sent {
            return false;
        }
        if self.is_half_full() && received > self.recovery {
            let (count, is_starting) = (received - self.acked, self.window < self.threshold);
            let growth = if is_starting { count } else { count * self.packet / self.window };
            self.window = WINDOW.min(self.window + growth);
        }
        self.acked = received;
        while let Some(mut chunk) =
            self.chunks.pop_front_if(|it| self.kept_from + it.len() as u64 <= received)
        {
            self.kept_from += chunk.len() as u64;
            spares.cold().take_back(&mut chunk);
        }
        true
    }

    /// The receiver lacked `gaps` when it had seen train `seen`. No more than a window is resent.
    pub fn note_gaps(&mut self, seen: u64, gaps: impl Iterator<Item = Range<u64>>) {
        self.resent.retain(|(number, _)| *number > seen);
        self.lost.clear();
        let mut resending: u64 = self.resent.iter().map(|(_, it)| it.end - it.start).sum();
        for gap in gaps {
            let gap = gap.start.max(self.acked)..gap.end.min(self.sent);
            let overlaps = |(_, it): &(_, Range<u64>)| it.start < gap.end && gap.start < it.end;
            if gap.is_empty() || self.resent.iter().any(overlaps) {
                continue;
            }
            if gap.start >= self.recovery {
                self.window = (self.window / 2).max(LEAST_WINDOW * self.packet);
                (self.threshold, self.recovery) = (self.window, self.sent);
            }
            let count = (gap.end - gap.start).min(self.window.saturating_sub(resending));
            self.lost.push_back(gap.start..gap.start + count);
            resending += count;
        }
    }
}
