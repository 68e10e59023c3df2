//! The files that say where timelines branch off.

use std::fs;

use anyhow::{Context, Result};

use crate::instance::layout::{WAL, unless_missing};

/// A timeline's ancestors, oldest first, each with the LSN at which it was left.
pub fn switches(timeline: u32) -> Result<Option<Vec<(u32, u64)>>> {
    let path = format!("{WAL}/{timeline:08X}.history");
    let history = unless_missing(fs::read(&path)).context(path)?;
    Ok(history.map(|it| String::from_utf8_lossy(&it).lines().filter_map(switch).collect()))
}

pub fn is_well_formed(text: &str) -> bool {
    let mut lines = text.lines().filter(|it| !it.is_empty()).peekable();
    text.ends_with('\n') && lines.peek().is_some() && lines.all(|it| switch(it).is_some())
}

fn switch(line: &str) -> Option<(u32, u64)> {
    let (mut words, hex) = (line.split_whitespace(), |it| u64::from_str_radix(it, 16).ok());
    let parent = words.next()?.parse().ok()?;
    let (high, low) = words.next()?.split_once('/')?;
    Some((parent, hex(high)? << 32 | hex(low)?))
}
