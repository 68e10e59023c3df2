//! Faults for tests to inject. A release build has none.

use std::path::Path;

#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(debug_assertions), allow(dead_code, reason = "only a debug build makes one"))]
pub enum Fault {
    /// No read or write starts or finishes.
    Hang,
    /// The next commit fails.
    FailSync,
    /// The store says that it is full.
    Full,
}

/// The fault that the file `fault`, beside the store's, names now.
#[cfg(debug_assertions)]
pub fn injected(store: &Path) -> Option<Fault> {
    match std::fs::read_to_string(store.with_file_name("fault")).ok()?.trim() {
        "hang" => Some(Fault::Hang),
        "fail-sync" => Some(Fault::FailSync),
        "full" => Some(Fault::Full),
        _ => None,
    }
}

#[cfg(not(debug_assertions))]
pub fn injected(_store: &Path) -> Option<Fault> {
    None
}
