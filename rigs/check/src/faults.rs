//! The faults of a run, and the file in which a user lists them.

use std::fs;
use std::path::Path;
use std::time::Duration;

use onecopy_wire::{ShardId, Time};
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::record::{Header, Outcome};

/// Whose waits and errors the promises do not cover while a fault lasts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Excused {
    /// Every node must be served.
    #[default]
    Nobody,
    /// The fault hit the nodes of these names.
    Nodes(Vec<String>),
    /// Writes may fail, as on a full disk, but reads must go on.
    Writes,
    /// The fault left no server for some blocks.
    Everybody,
    /// Calls to these shards may wait, but not fail.
    Shards(Vec<ShardId>),
}

impl Excused {
    pub(crate) fn covers(&self, node: &str, shard: ShardId, outcome: &Outcome) -> bool {
        match self {
            Self::Nobody => false,
            Self::Nodes(names) => names.iter().any(|name| name == node),
            Self::Writes => outcome.is_write(),
            Self::Everybody => true,
            Self::Shards(shards) => shards.contains(&shard) && !outcome.is_error(),
        }
    }
}

/// One fault, with times of type `T`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault<T = Time> {
    /// Faults of one kind are summed up together.
    pub kind: String,
    /// What it hit, for a person to read.
    #[serde(default)]
    pub target: String,
    /// When it was injected.
    pub start: T,
    /// When it had been undone.
    pub end: T,
    /// See [`Excused`].
    #[serde(default)]
    pub excused: Excused,
}

/// Reads one JSON fault a line. Its Unix seconds are put on the clock that wrote `anchor`.
pub(crate) fn read_file(path: &Path, anchor: &Header) -> Result<Vec<Fault>, Error> {
    let text = fs::read_to_string(path).map_err(Error::io(path))?;
    let on_clock = |unix: f64| {
        let since_boot = Duration::try_from_secs_f64(unix)
            .ok()
            .and_then(|unix| unix.checked_add(anchor.started - Time::ZERO))
            .and_then(|shifted| shifted.checked_sub(anchor.started_unix));
        let problem = || format!("{unix} is not a time of this run; give Unix seconds");
        since_boot.map(|span| Time::ZERO + span).ok_or_else(|| Error::invalid(path, problem()))
    };
    let parse = |fault: serde_json::Result<Fault<f64>>| {
        let Fault { kind, target, start, end, excused } =
            fault.map_err(|error| Error::invalid(path, error))?;
        if end < start {
            return Err(Error::invalid(
                path,
                format!("the {kind} at {start} ends before it starts"),
            ));
        }
        Ok(Fault { kind, target, start: on_clock(start)?, end: on_clock(end)?, excused })
    };
    serde_json::Deserializer::from_str(text.trim_start_matches('\u{feff}'))
        .into_iter()
        .map(parse)
        .collect()
}
