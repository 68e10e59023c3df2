//! One block that every thread adds to. A row is a call, then nodes and threads in each: `update:12x1`.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use onecopy_client::{Block, Change, Error, Options, Volume};
use onecopy_os::clock::cpu_used;

use crate::Scratch;

const WARM_UP: Duration = Duration::from_millis(200);
const RUN: Duration = Duration::from_secs(1);
const USUAL_ROWS: &str = "write_if:1x1 write_if:1x64 write_if:12x1 write_if:4x16 update:1x1 update:1x64 update:12x1 update:4x16";

/// Adds one to the block's counter. Gives the sum, and how many tries it took.
type Add = fn(&Volume, u64) -> Result<(u64, u64)>;

#[derive(Default)]
struct Tally {
    sums: Vec<u64>,
    tries: u64,
    longest_wait: Duration,
}

pub fn measure(scratch: &Scratch, rows: &[String]) -> Result<()> {
    let rows = if rows.is_empty() { USUAL_ROWS.into() } else { rows.join(" ") };
    println!("| calls | adds/s | tries an add | longest wait ms | fewest | most | nodes' cores |");
    for (block, row) in (0..).zip(rows.split_whitespace()) {
        let (add, nodes, threads) = parse(row).with_context(|| format!("bad row {row:?}"))?;
        let nodes = (0..nodes).map(|_| scratch.open(Options::default()));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        let callers = Vec::from_iter(nodes.iter().cycle().take(nodes.len() * threads));
        let warm_up = run(&callers, (add, block), WARM_UP)?;
        let (before, began) = (cpu_used(), Instant::now());
        let tallies = run(&callers, (add, block), RUN)?;
        let (cpu, took) = (cpu_used() - before, began.elapsed());
        check(warm_up.iter().chain(&tallies), counter(&*nodes[0].scan(block)?))?;

        let counts = || tallies.iter().map(|it| it.sums.len());
        let adds = counts().sum::<usize>() as f64;
        println!(
            "| {row} | {:.0} | {:.2} | {:.1} | {} | {} | {:.1} |",
            adds / took.as_secs_f64(),
            tallies.iter().map(|it| it.tries).sum::<u64>() as f64 / adds,
            tallies.iter().map(|it| it.longest_wait).max().unwrap_or_default().as_secs_f64() * 1e3,
            counts().min().unwrap_or(0),
            counts().max().unwrap_or(0),
            cpu.div_duration_f64(took),
        );
    }
    Ok(())
}

fn parse(row: &str) -> Result<(Add, usize, usize)> {
    let (call, callers) = row.split_once(':').context("it has no colon")?;
    let (nodes, threads) = callers.split_once('x').context("give NODESxTHREADS")?;
    let add = match call {
        "write_if" => add_conditionally,
        "update" => add_by_update,
        _ => bail!("the calls are write_if and update"),
    };
    Ok((add, nodes.parse::<usize>()?.max(1), threads.parse::<usize>()?.max(1)))
}

/// Each sum up to the counter's must have been made once.
fn check<'a>(tallies: impl Iterator<Item = &'a Tally>, counter: u64) -> Result<()> {
    let mut sums = Vec::from_iter(tallies.flat_map(|it| it.sums.iter().copied()));
    sums.sort_unstable();
    ensure!(sums.iter().copied().eq(1..=counter), "{} adds made {counter}", sums.len());
    Ok(())
}

fn run(callers: &[&Volume], (add, block): (Add, u64), time: Duration) -> Result<Vec<Tally>> {
    let end = Instant::now() + time;
    let work = |volume: &Volume| {
        let (mut tally, mut began) = (Tally::default(), Instant::now());
        while began < end {
            let (sum, tries) = add(volume, block)?;
            let now = Instant::now();
            tally.sums.push(sum);
            tally.tries += tries;
            (tally.longest_wait, began) = (tally.longest_wait.max(now - began), now);
        }
        Ok(tally)
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter(callers.iter().map(|it| scope.spawn(|| work(it))));
        workers.into_iter().map(|worker| worker.join().expect("no panic")).collect()
    })
}

fn counter(bytes: &Block) -> u64 {
    u64::from_le_bytes(*bytes.first_chunk().expect("a block is longer"))
}

fn add_one(bytes: &mut Block) -> u64 {
    let sum = counter(bytes) + 1;
    bytes[..8].copy_from_slice(&sum.to_le_bytes());
    sum
}

fn add_conditionally(volume: &Volume, block: u64) -> Result<(u64, u64)> {
    let mut tries = 0;
    loop {
        tries += 1;
        let page = volume.read(block)?;
        let mut bytes = *page;
        let sum = add_one(&mut bytes);
        match volume.write_if(block, &bytes, page.version()) {
            Err(Error::Conflict { .. }) => {}
            result => return Ok(result.map(|_| (sum, tries))?),
        }
    }
}

fn add_by_update(volume: &Volume, block: u64) -> Result<(u64, u64)> {
    let mut tries = 0;
    let updated = volume.update(block, |bytes| {
        tries += 1;
        Change::Write(add_one(bytes))
    })?;
    Ok((updated.value, tries))
}
