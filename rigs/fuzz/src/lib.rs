//! Feeds arbitrary bytes to every parser that reads from a socket or from a user's file.
//!
//! No input may panic, hang or take memory without a limit. `cargo test` tries seeded changes to
//! valid inputs, and the README here tells how to run the same targets under libFuzzer.

mod files;
mod handshake;
mod nbd;
mod records;
mod wire;

use rand::Rng;

/// A parser, and inputs that it accepts.
pub struct Target {
    /// What `FUZZ_TARGET` calls it.
    pub name: &'static str,
    /// Makes valid inputs to start from.
    pub samples: fn() -> Vec<Vec<u8>>,
    /// Says whether the input was accepted.
    pub parse: fn(&[u8]) -> bool,
}

/// All of them.
pub const TARGETS: [Target; 6] = [
    wire::TARGET,
    handshake::TARGET,
    records::TARGET,
    nbd::TARGET,
    files::TRACE,
    files::CLUSTER_FILE,
];

/// `sample` with a few bytes changed, added or removed, mostly near its start.
pub fn mutate(sample: &[u8], random: &mut impl Rng) -> Vec<u8> {
    let mut bytes = sample.to_vec();
    for _ in 0..random.random_range(1..4) {
        let reach = if random.random_bool(0.7) { bytes.len().min(128) } else { bytes.len() };
        let start = random.random_range(0..=reach);
        let end = bytes.len().min(start + random.random_range(0..4));
        let replacement = match random.random_range(0..6) {
            0 => Vec::new(),
            1 => vec![0; end - start],
            2 => vec![0xff; end - start],
            // The longest varint.
            3 => [[0xff; 9].as_slice(), &[1]].concat(),
            4 => bytes[start..end].repeat(2),
            _ => (start..end).map(|_| random.random()).collect(),
        };
        bytes.splice(start..end, replacement);
    }
    bytes
}
