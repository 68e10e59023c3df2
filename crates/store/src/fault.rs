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

/// The fault that `file` names now.
#[cfg(debug_assertions)]
pub fn injected(file: &Path) -> Option<Fault> {
    match std::fs::read_to_string(file).ok()?.trim() {
        "hang" => Some(Fault::Hang),
        "fail-sync" => Some(Fault::FailSync),
        "full" => Some(Fault::Full),
        _ => None,
    }
}

#[cfg(not(debug_assertions))]
pub fn injected(_file: &Path) -> Option<Fault> {
    None
}
