//! The one source of ids, nonces and tokens.
//!
//! Each is drawn from the kernel. A generator in the process's own memory would be copied by `fork`
//! or with a virtual machine, and both copies would go on to draw the same numbers. So no crate
//! that names anything depends on `rand`.

/// Fresh random bytes.
pub fn bytes<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    fill(&mut bytes);
    bytes
}

/// Overwrites `bytes` with fresh random ones.
pub fn fill(bytes: &mut [u8]) {
    getrandom::fill(bytes).expect("the system has random numbers");
}

/// A fresh random number.
pub fn number() -> u64 {
    u64::from_ne_bytes(bytes())
}

/// A number from 0 up to 1, to spread retries out.
pub fn fraction() -> f64 {
    f64::from(u32::from_ne_bytes(bytes())) / 2f64.powi(32)
}
