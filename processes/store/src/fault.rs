//! Faults for tests to inject. A release build has none.

use std::io;
use std::path::{Path, PathBuf};

use onecopy_os::random;

use crate::device::Slot;

#[derive(Clone, Copy, PartialEq, Eq)]
#[cfg_attr(not(debug_assertions), allow(dead_code, reason = "only a debug build makes one"))]
pub enum Fault {
    /// No read or write starts or finishes.
    Hang,
    /// The next commit fails.
    FailSync,
    /// The store says that it is full.
    Full,
    /// This many reads in a hundred give an error.
    FailReads(u64),
    /// Every read of this slot gives an error.
    BadSlot(Slot),
}

/// The file that names the faults of the store at `path`.
pub fn file_beside(path: &Path) -> PathBuf {
    path.with_file_name("fault")
}

/// The error that a read of `slot` should give, if any.
pub fn check_read(file: &Path, slot: Slot) -> io::Result<()> {
    let fails = match injected(file) {
        Some(Fault::FailReads(percent)) => random::number() % 100 < percent,
        other => other == Some(Fault::BadSlot(slot)),
    };
    if fails { Err(io::Error::from_raw_os_error(libc::EIO)) } else { Ok(()) }
}

/// The fault that `file` names now.
#[cfg(debug_assertions)]
pub fn injected(file: &Path) -> Option<Fault> {
    match std::fs::read_to_string(file).ok()?.trim() {
        "hang" => Some(Fault::Hang),
        "fail-sync" => Some(Fault::FailSync),
        "full" => Some(Fault::Full),
        other => match other.split_once(' ')? {
            ("fail-reads", percent) => percent.parse().ok().map(Fault::FailReads),
            ("bad-slot", slot) => slot.parse().ok().map(Fault::BadSlot),
            _ => None,
        },
    }
}

#[cfg(not(debug_assertions))]
pub fn injected(_file: &Path) -> Option<Fault> {
    None
}
