//! Misses, for each interface, driver and polling time. The cache is small, so each miss evicts.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use onecopy_client::{BLOCK_SIZE, Driver, Options, Request, Volume};
use onecopy_os::clock::cpu_used;

use crate::{BLOCKS, Scratch};

const RUN: Duration = Duration::from_secs(1);
const DEPTH: usize = 32;
/// Longer than a stripe, so that no two reads in a row are sure to share a server.
const STRIDE: u64 = 37;

/// Hands out blocks in a circle that is much longer than the cache, until the time is up.
struct Blocks {
    next: AtomicU64,
    end: Instant,
}

impl Iterator for &Blocks {
    type Item = u64;

    fn next(&mut self) -> Option<u64> {
        (Instant::now() < self.end).then(|| self.next.fetch_add(STRIDE, Relaxed) % BLOCKS)
    }
}

type Load = fn(&Volume, &Blocks) -> Result<Vec<Duration>>;

pub fn measure(scratch: &Scratch) -> Result<()> {
    let loads: [(&str, Load); 5] = [
        ("blocking", blocking),
        ("async", awaited),
        ("4 threads", threaded::<4>),
        ("16 threads", threaded::<16>),
        ("queue", queued),
    ];
    println!("| calls | driver | poll µs | p50 µs | p99 µs | reads/s | CPU µs a read | from RAM |");
    for (name, load) in loads {
        for poll in [500, 50, 0] {
            for driver in [Driver::Caller, Driver::Background] {
                print!("| {name} | {driver:?} | {poll} ");
                let (cache, poll) = (256 * BLOCK_SIZE as u64, Some(Duration::from_micros(poll)));
                scratch.fill()?;
                run(&scratch.open(Options { cache, poll, driver, ..Options::default() })?, load)?;
            }
        }
    }
    let idle = scratch.open(Options::default())?;
    idle.read_many(0..BLOCKS)?;
    let before = cpu_used();
    thread::sleep(5 * RUN);
    println!("idle: {:.2}% of a core", (cpu_used() - before).div_duration_f64(5 * RUN) * 100.0);
    print!("| lent by that idle node | Caller | default ");
    run(&scratch.open(Options { cache: 0, ..Options::default() })?, blocking)?;
    Ok(())
}

fn run(volume: &Volume, load: Load) -> Result<()> {
    let before = cpu_used();
    let mut waits = load(volume, &Blocks { next: 0.into(), end: Instant::now() + RUN })?;
    let (cpu, count) = (cpu_used() - before, waits.len());
    waits.sort_unstable();
    let micros = |time: Duration| time.as_secs_f64() * 1e6;
    let counters = volume.client().counters();
    println!(
        "| {:.0} | {:.0} | {count} | {:.1} | {}% |",
        micros(waits[count / 2]),
        micros(waits[count * 99 / 100]),
        micros(cpu) / count as f64,
        (counters.ram_hits + counters.peer_hits) * 100 / count as u64,
    );
    Ok(())
}

fn blocking(volume: &Volume, blocks: &Blocks) -> Result<Vec<Duration>> {
    let time = |block| {
        let start = Instant::now();
        volume.read(block)?;
        Ok(start.elapsed())
    };
    blocks.map(time).collect()
}

fn threaded<const THREADS: usize>(volume: &Volume, blocks: &Blocks) -> Result<Vec<Duration>> {
    thread::scope(|scope| {
        let workers = [(); THREADS].map(|()| scope.spawn(|| blocking(volume, blocks)));
        let waits = workers.map(|worker| worker.join().expect("no panic"));
        Ok(waits.into_iter().collect::<Result<Vec<_>>>()?.concat())
    })
}

fn awaited(volume: &Volume, blocks: &Blocks) -> Result<Vec<Duration>> {
    tokio::runtime::Builder::new_current_thread().build()?.block_on(async {
        let mut waits = Vec::new();
        for block in blocks {
            let start = Instant::now();
            volume.read_async(block).await?;
            waits.push(start.elapsed());
        }
        Ok(waits)
    })
}

fn queued(volume: &Volume, blocks: &Blocks) -> Result<Vec<Duration>> {
    let (mut queue, mut waits, start) = (volume.client().queue(DEPTH)?, Vec::new(), Instant::now());
    for block in blocks {
        if queue.is_full() {
            let mut completion = Some(queue.wait(10 * RUN).context("no answer")?);
            while let Some(done) = completion {
                done.result?;
                waits.push(start.elapsed() - Duration::from_nanos(done.tag));
                completion = queue.poll();
            }
        }
        queue.submit(volume, start.elapsed().as_nanos() as u64, Request::Read(block))?;
    }
    Ok(waits)
}
