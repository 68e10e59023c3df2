//! Times onecopy beside memcached, Valkey and a bare echo on this machine, and draws the plots.
//!
//! ```text
//! cargo run --release -p onecopy-compare
//! target/release/onecopy-compare goal peak OLD/onecopy target/release/onecopy
//! ```
//!
//! The caches all get the same load from the same code, and every answer is checked. The systems
//! take turns, so that a noisy minute does not fall on one of them. Every run is kept.

mod bare;
mod goals;
mod laps;
mod onecopy;
mod peers;
mod plots;
mod programs;
mod sampler;
mod suite;
mod training;

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand, ValueEnum};
use serde::{Deserialize, Serialize};

use crate::onecopy::Build;
use crate::programs::Programs;

/// Needs `memcached` and `valkey-server` on the PATH. The load test wants 32 cores and 24 GiB.
#[derive(Parser)]
#[command(args_conflicts_with_subcommands = true)]
struct Options {
    #[command(subcommand)]
    command: Option<Command>,
    /// Where runs.csv and the plots go
    #[arg(long, default_value = "docs/performance")]
    out: PathBuf,
    /// How often each is run
    #[arg(long, default_value_t = 3)]
    runs: usize,
    /// Which tests to run
    #[arg(long, value_delimiter = ',', default_value = "single,batched,load")]
    tests: Vec<Test>,
    /// Measure nothing, and draw the runs.csv that is there
    #[arg(long)]
    redraw: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Time one speed goal, scaled down to the cores that this may use
    Goal(goals::Options),
    /// Send the messages of the Larkspur load over TCP with no protocol, and print JSON
    Bare {
        #[command(flatten)]
        options: bare::Options,
        #[command(flatten)]
        hosts: bare::hosts::Hosts,
    },
    /// Run the loads whose counts guide a release build
    Train {
        /// An `onecopy` that counts, with the example `waits` of the same build
        build: PathBuf,
        /// A directory on a real disk
        disk: PathBuf,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
enum Test {
    /// One hit at a time.
    Single,
    /// Hits for each server core, 16 to a batch.
    Batched,
    /// The Larkspur cluster in an open loop, at rising rates.
    Load,
}

/// What one run of one system measured.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Figures {
    reads_per_s: u32,
    p50_us: u32,
    p99_us: u32,
    /// The CPU that the servers used, as a percentage of one core.
    server_cpu: u32,
}

/// A line of `runs.csv`.
#[derive(Serialize, Deserialize)]
struct Run(Test, String, Figures);

const HEADER: [&str; 6] = ["test", "system", "reads_per_s", "p50_us", "p99_us", "server_cpu"];

fn main() -> Result<()> {
    let options = Options::parse();
    match options.command {
        Some(Command::Goal(options)) => goals::run(options),
        Some(Command::Bare { options, hosts }) => {
            let report =
                if hosts.are_given() { hosts.run(options)? } else { Some(bare::run(options)?) };
            report.inspect(|report| println!("{report:#}"));
            Ok(())
        }
        Some(Command::Train { build, disk }) => training::run(&Build::at(build), &disk),
        None => compare_and_draw(options),
    }
}

fn compare_and_draw(Options { out, runs, tests, redraw, .. }: Options) -> Result<()> {
    let path = out.join("runs.csv");
    if !redraw {
        let programs = Programs::build()?;
        std::fs::create_dir_all(&out)?;
        let mut table = csv::WriterBuilder::new().has_headers(false).from_path(&path)?;
        table.write_record(HEADER)?;
        for &test in tests.iter().cycle().take(runs * tests.len()) {
            suite::run(&programs, test, &mut |system, it| {
                let Figures { reads_per_s, p50_us, p99_us, .. } = it;
                eprintln!("{system}: {reads_per_s} reads/s, p50 {p50_us} µs, p99 {p99_us} µs");
                table.serialize(Run(test, system.to_owned(), it))?;
                Ok(table.flush()?)
            })?;
        }
    }
    let table = csv::Reader::from_path(&path);
    let mut table = table.with_context(|| format!("cannot read {}", path.display()))?;
    let runs = table.records().map(|record| record?.deserialize(None));
    plots::draw(&runs.collect::<Result<Vec<Run>, _>>()?, &out)
}
