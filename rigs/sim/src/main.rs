//! Runs many seeds in parallel, replays one with a trace, or runs a large cluster.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Result, ensure};
use clap::Parser;
use onecopy_sim::{Plan, Totals, run_seed, run_seed_in_one_lane, scale};
use rayon::prelude::*;

/// A search stops after this many failures.
const MOST_FAILURES: u64 = 40;

/// Runs onecopy's state machines in a seeded simulation.
#[derive(Parser)]
enum Command {
    /// Runs seeds of every plan on all cores, or on RAYON_NUM_THREADS.
    Search {
        /// How many.
        count: u64,
        /// Runs consecutive seeds instead, from this one on.
        #[arg(long)]
        from: Option<u64>,
        /// Gives every seed snapshots.
        // Searches them faster. Off, as a search should try plain volumes most. Give it after a
        // change to them. See journal/snapshots.md.
        #[arg(long, conflicts_with = "from")]
        snapshots: bool,
        /// Gives every seed snapshots and thin clones.
        // The same for clones. See journal/thin-clones.md.
        #[arg(long, conflicts_with_all = ["from", "snapshots"])]
        clones: bool,
        /// Begins every seed in the last release's version.
        // Off, as clusters are seldom in an upgrade. Give it after a change to a message.
        #[arg(long, conflicts_with_all = ["from", "snapshots", "clones"])]
        upgrades: bool,
    },
    /// Runs one seed and prints every step.
    Replay {
        /// Which.
        seed: u64,
        /// Gives every server one lane, as the seeds that failed before there were more had.
        // Off, as it hides faults between lanes. Give it to rule them out. See
        // journal/server-lanes.md.
        #[arg(long)]
        one_lane: bool,
    },
    /// Runs a large cluster and counts its messages.
    Scale {
        /// Database nodes.
        #[arg(long, default_value_t = 250, value_parser = clap::value_parser!(u16).range(1..))]
        nodes: u16,
        /// Storage servers.
        #[arg(long, default_value_t = 750, value_parser = clap::value_parser!(u16).range(2..))]
        servers: u16,
        /// Lanes in each server.
        #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=64))]
        lanes: u8,
    },
}

fn main() -> Result<()> {
    let totals = match Command::parse() {
        Command::Search { count, clones: true, .. } => {
            search(count, |index| Plan::WITH_CLONES + Plan::seed_without_snapshots(index))?
        }
        Command::Search { count, upgrades: true, .. } => {
            search(count, |index| Plan::IN_UPGRADE + Plan::seed_of_any(index))?
        }
        Command::Search { count, snapshots: true, .. } => {
            search(count, |index| Plan::WITH_SNAPSHOTS + Plan::seed_without_snapshots(index))?
        }
        Command::Search { count, from: Some(it), .. } => {
            search(count, |index| it.saturating_add(index))?
        }
        Command::Search { count, .. } => search(count, Plan::seed_of_any)?,
        Command::Replay { seed, one_lane: true } => run_seed_in_one_lane(seed, true)?,
        Command::Replay { seed, .. } => run_seed(seed, true)?,
        Command::Scale { nodes, servers, lanes } => {
            println!("{:28}messages a second of a       the leader's", "");
            println!(
                "phase             seconds    node  server  leader    MB/s  busy  queue  changes   wait"
            );
            scale::watch(nodes.into(), servers.into(), lanes.into(), print_phase)?
        }
    };
    let Totals { time, steps, calls, faults, map_changes, longest_wait, coverage, .. } = totals;
    println!(
        "passed: {} simulated seconds, {steps} steps, {calls} calls, {faults} faults, \
         {map_changes} map changes; longest wait under P6 {longest_wait:.2?}",
        time.as_secs()
    );
    println!("paths taken: {coverage}");
    println!("fingerprint of all messages: {:016x}", totals.fingerprint);
    Ok(())
}

fn search(count: u64, seed_at: impl Fn(u64) -> u64 + Copy + Send + Sync) -> Result<Totals> {
    let failures = AtomicU64::new(0);
    let run = |seed| {
        run_seed(seed, false).unwrap_or_else(|violation| {
            failures.fetch_add(1, Relaxed);
            println!("seed {seed} ({:?}): {violation}", Plan::of(seed));
            Totals::default()
        })
    };
    let mut plans = BTreeMap::<Plan, u64>::new();
    (0..count).for_each(|index| *plans.entry(Plan::of(seed_at(index))).or_default() += 1);
    println!("plans: {plans:?}");
    let seeds = (0..count).into_par_iter().map(seed_at);
    let seeds = seeds.take_any_while(|_| failures.load(Relaxed) < MOST_FAILURES);
    let totals = seeds.map(run).reduce(Totals::default, |sum, totals| sum + totals);
    let failures = failures.into_inner();
    ensure!(
        failures == 0,
        "{failures} failed; see one with `cargo run -p onecopy-sim replay SEED`"
    );
    Ok(totals)
}

fn print_phase(phase: scale::Phase) {
    let scale::Phase { name, time, per_node, per_server, leader, map_changes, longest_wait } =
        phase;
    let seconds = time.as_secs_f64();
    let [messages, megabytes, busy] =
        [leader.messages as f64, leader.bytes as f64 / 1e6, 100.0 * leader.busy.as_secs_f64()]
            .map(|sum| sum / seconds);
    let [queue, wait] = [leader.longest_queue, longest_wait].map(|it| it.as_secs_f64());
    println!(
        "{name:18}{seconds:7.1}{per_node:8.0}{per_server:8.0}{messages:8.0}{megabytes:8.1}\
             {busy:5.0}%{queue:7.2}{map_changes:9}{wait:7.2}"
    );
}
