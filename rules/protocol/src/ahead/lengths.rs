//! How long a reader's runs get.

const REMEMBERED: usize = 64;
/// With fewer runs that got as far, they say nothing.
const LEAST_WITNESSES: usize = 3;
/// A block is read ahead if, of the runs that got as far as this one, at most one in so many ended
/// before it.
const ODDS: usize = 8;
/// Without witnesses, two or three neighbours may be chance.
const SHORTEST_UNKNOWN: u64 = 4;

/// The lengths of the last runs that have ended.
pub(super) struct Lengths {
    ring: [u32; REMEMBERED],
    next: usize,
}

impl Default for Lengths {
    fn default() -> Self {
        Self { ring: [0; REMEMBERED], next: 0 }
    }
}

impl Lengths {
    pub fn note(&mut self, length: u64) {
        self.ring[self.next] = length.try_into().unwrap_or(u32::MAX);
        self.next = (self.next + 1) % REMEMBERED;
    }

    /// The length that a run which has reached `length` is likely to reach.
    pub fn likely(&self, length: u64) -> u64 {
        let (mut witnesses, mut count) = ([0; REMEMBERED], 0);
        for &other in &self.ring {
            witnesses[count] = other;
            count += usize::from(u64::from(other) >= length);
        }
        match count {
            LEAST_WITNESSES.. => (*witnesses[..count].select_nth_unstable(count / ODDS).1).into(),
            _ if length < SHORTEST_UNKNOWN => length,
            _ => length + length / 2,
        }
    }
}
