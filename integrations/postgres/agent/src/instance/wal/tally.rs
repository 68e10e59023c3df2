//! A running checksum of the WAL that the shipper has read since it last went back or began.
//!
//! A block with room has it. Any two show whether local files have the very bytes between them.

use crc_fast::CrcAlgorithm::Crc64Nvme;
use crc_fast::Digest;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The LSN from which it counts. No WAL is at zero.
    pub origin: u64,
    pub checksum: u64,
}

impl Tally {
    pub fn at(origin: u64) -> Self {
        Self { origin, checksum: u64::MAX }
    }

    pub fn add(&mut self, bytes: &[u8]) {
        let mut digest = Digest::new_with_init_state(Crc64Nvme, self.checksum);
        digest.update(bytes);
        self.checksum = digest.get_state();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_is_fixed_and_the_same_wherever_the_bytes_are_cut() {
        for cut in 0..=9 {
            let (mut tally, (first, rest)) = (Tally::at(8), b"123456789".split_at(cut));
            tally.add(first);
            tally.add(rest);
            assert_eq!(!tally.checksum, 0xae8b_1486_0a79_9888);
        }
    }
}
