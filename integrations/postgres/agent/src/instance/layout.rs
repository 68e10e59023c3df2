//! Finds the paths in a data directory, which start at the working directory.

use std::ops::Range;
use std::{fs, io};

use anyhow::{Context, Result};
pub use onecopy_postgres_channel::layout::*;

/// The paths in a directory, which are none if it is gone. The data directory's own path is empty.
pub fn children(directory: &str) -> Result<Vec<String>> {
    let unreadable = || format!("cannot list {directory:?} in the data directory");
    let entries =
        unless_missing(fs::read_dir(format!("./{directory}"))).with_context(unreadable)?;
    let mut paths = Vec::new();
    for entry in entries.into_iter().flatten() {
        if let Ok(name) = entry.with_context(unreadable)?.file_name().into_string() {
            paths.push(if directory.is_empty() { name } else { format!("{directory}/{name}") });
        }
    }
    Ok(paths)
}

/// The paths in a directory and below it, among sorted ones.
pub fn inside(directory: &str) -> Range<String> {
    format!("{directory}/")..format!("{directory}0")
}

pub fn unless_missing<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(cause) if cause.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
