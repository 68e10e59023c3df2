//! `volume replicate`: keeps a replica of a volume in another cluster, a round at a time.

mod pair;
mod round;

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Lister, Snapshots};

pub use self::pair::OWN_MOMENT;
use self::pair::Pair;
use super::PRIMARY_TIMEOUT;
use super::older_libraries::OlderLibraries;
use crate::global::Global;
use crate::output::{confirm, remark};

#[derive(clap::Args)]
pub struct Options {
    /// The volume. Its replica has the same name
    name: String,
    /// The other cluster's file
    #[arg(long, value_name = "CLUSTER_FILE")]
    to: PathBuf,
    /// Begin a round this often, and go on through faults. Without it, there is one round. The other
    /// cluster warns of late rounds until you give `never`
    // Bounds the lag: 11 s at worst with 10s. Off, as the command then never ends, and each round
    // uses up an id. Give it in a service. See journal/rollback-and-replicas.md.
    #[arg(long, value_name = "T", value_parser = parse_every)]
    every: Option<Every>,
    /// Copy every block in the first round, as is needed after a loss or a restore
    // Gets a replica going again; it gains no speed. Off, as the replica may have the only copy of
    // what was lost. Give it once that is saved. See journal/rollback-and-replicas.md.
    #[arg(long)]
    full: bool,
    /// Overwrite what only the other cluster may have without asking. With no terminal, that needs this
    // Lets a script go on; no gain was measured. Off, as a script once put stale data over the live
    // site. Give it for one round by hand. See journal/bugs/3006-the-move-back-overwrote-the-live-site.md.
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    older: OlderLibraries,
}

/// `None` ends the repeating for good.
#[derive(Clone, Copy)]
struct Every(Option<Duration>);

/// A refusal that no later try would pass.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Final(String);

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let mut pair = Some(Pair::connect(options, global, None)?);
    let (mut nodes, mut is_full) = (Vec::from_iter(pair.iter().map(Pair::node)), options.full);
    let (every, mut is_agreed) = (options.every.and_then(|it| it.0), options.yes);
    // A promotion asks only while the replica's holder runs, and after failed rounds it lacks the most.
    let mut failed: Option<Pair> = None;
    loop {
        let began = Instant::now();
        let mut round = || {
            let connected = pair.take().map(Ok);
            let mut it =
                connected.unwrap_or_else(|| Pair::connect(options, global, Some(&mut nodes)))?;
            let round = it.round(is_full.then_some(&mut is_agreed), began);
            let round = round.map_err(|error| it.replica.explain(error));
            match round {
                Ok(_) => (pair, failed, is_full) = (Some(it), None, false),
                Err(_) => failed = Some(it),
            }
            round
        };
        match (round(), every) {
            (Ok(round), _) => round.print(global)?,
            (Err(error), Some(_)) if !error.is::<Final>() => {
                remark(format!("a round failed, and the next will make up for it: {error:#}"));
                // A source that is gone is no reason to ask.
                failed.take_if(|it| Control::new(&it.file).map().is_err());
            }
            (Err(error), _) => return Err(error.context("the replica has no newer moment")),
        }
        let Some(every) = every else { return Ok(()) };
        thread::sleep(every.saturating_sub(began.elapsed()));
    }
}

/// A "no" ends the command.
fn agree(question: &str) -> Result<()> {
    Ok(confirm(question).map_err(|error| Final(error.to_string()))?)
}

fn snapshots(file: &ClusterFile) -> Snapshots {
    Snapshots::new(file, PRIMARY_TIMEOUT)
}

fn lister(file: &ClusterFile) -> Result<Lister> {
    Ok(Lister::new(file, PRIMARY_TIMEOUT)?)
}

fn parse_every(text: &str) -> Result<Every> {
    if text == "never" {
        return Ok(Every(None));
    }
    let interval = humantime::parse_duration(text)?;
    ensure!(interval >= Duration::from_secs(1), "rounds are at least 1s apart");
    Ok(Every(Some(interval)))
}
