//! The load that every cache gets: callers store their blocks, untimed, and then fetch each once in
//! a random order. That repeats, as a fetch may take the block away.

use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use onecopy_bench::stamp::Stamp;
use onecopy_launch::cores::keep_to;
use onecopy_os::clock::cpu_used;
use onecopy_wire::{Block, BlockAddr, ZERO_BLOCK};
use rand::seq::SliceRandom;

use crate::Figures;

/// 512 MiB in all, which is more than a processor caches.
pub const BLOCKS: u64 = 1 << 16;
const STORE_BATCH: usize = 64;
const MEASURED: Duration = Duration::from_secs(2);

/// One caller's connection to a cache.
pub trait Cache: Send {
    fn store(&mut self, blocks: &[(u64, Block)]) -> Result<()>;

    /// Asks for all of `keys` at once. Returns when the last answer arrived, having shown each.
    fn fetch(&mut self, keys: &[u64], show: Show<'_>) -> Result<Instant>;
}

pub type Show<'a> = &'a dyn Fn(u64, &Block) -> Result<()>;

/// Runs a thread for each of `callers`, against the processes `servers`.
pub fn measure(callers: &mut [impl Cache], batch: usize, servers: &[u32]) -> Result<Figures> {
    let mut keys: Vec<u64> = (0..BLOCKS).collect();
    let mut waits = Histogram::<u64>::new(3)?;
    let (mut elapsed, mut cpu) = (Duration::ZERO, Duration::ZERO);
    // The first lap only touches the memory.
    for lap in 0.. {
        keys.shuffle(&mut rand::rng());
        share_out(callers, &keys, |cache, keys| store(cache, keys, lap))?;
        keys.shuffle(&mut rand::rng());
        let (start, cpu_before) = (Instant::now(), cpu_time(servers)?);
        let timed = share_out(callers, &keys, |cache, keys| fetch(cache, keys, batch, lap))?;
        if lap > 0 {
            elapsed += start.elapsed();
            cpu += cpu_time(servers)? - cpu_before;
            timed.iter().flatten().for_each(|wait| waits += wait.as_nanos() as u64);
        }
        if elapsed >= MEASURED {
            break;
        }
    }
    let micros = |quantile| (waits.value_at_quantile(quantile) as f64 / 1e3).round() as u32;
    Ok(Figures {
        reads_per_s: (waits.len() as f64 * batch as f64 / elapsed.as_secs_f64()) as u32,
        p50_us: micros(0.5),
        p99_us: micros(0.99),
        server_cpu: (100.0 * cpu.div_duration_f64(elapsed)) as u32,
    })
}

/// Has each caller go round its blocks without a pause, on one of `cores`, for a cache that keeps
/// them. Gives the number of reads, and the CPU time of the callers and of the process `server`.
pub fn cycle(
    callers: &mut [impl Cache],
    cores: &[usize],
    batch: usize,
    duration: Duration,
    server: u32,
) -> Result<(usize, [Duration; 2])> {
    let mut keys: Vec<u64> = (0..BLOCKS).collect();
    keys.shuffle(&mut rand::rng());
    share_out(callers, &keys, |cache, keys| store(cache, keys, 0))?;
    keys.shuffle(&mut rand::rng());
    let (before, end) = ([cpu_used(), cpu_time(&[server])?], Instant::now() + duration);
    let reads = share_out(callers, &keys, |cache, keys| {
        keep_to(cores)?;
        let batches = keys.chunks(batch).cycle().take_while(|_| Instant::now() < end);
        let fetch =
            |keys| cache.fetch(keys, &|key, block| check(key, block, 0)).map(|_| keys.len());
        batches.map(fetch).sum::<Result<usize>>()
    })?;
    Ok((reads.iter().sum(), [cpu_used() - before[0], cpu_time(&[server])? - before[1]]))
}

fn share_out<C: Cache, T: Send>(
    callers: &mut [C],
    keys: &[u64],
    work: impl Fn(&mut C, &[u64]) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let shares = keys.chunks(keys.len().div_ceil(callers.len()));
    thread::scope(|scope| {
        let work = &work;
        let start = |(cache, keys)| scope.spawn(move || work(cache, keys));
        let threads: Vec<_> = callers.iter_mut().zip(shares).map(start).collect();
        threads.into_iter().map(|thread| thread.join().expect("a caller panicked")).collect()
    })
}

fn store(cache: &mut impl Cache, keys: &[u64], lap: u64) -> Result<()> {
    let stamped = |&key: &u64| {
        let mut block = ZERO_BLOCK;
        Stamp { addr: BlockAddr(key), write: lap }.fill(&mut block);
        (key, block)
    };
    let mut batches = keys.chunks(STORE_BATCH);
    batches.try_for_each(|keys| cache.store(&keys.iter().map(stamped).collect::<Vec<_>>()))
}

fn fetch(cache: &mut impl Cache, keys: &[u64], batch: usize, lap: u64) -> Result<Vec<Duration>> {
    let timed = |keys| {
        let start = Instant::now();
        Ok(cache.fetch(keys, &|key, block| check(key, block, lap))? - start)
    };
    let end = Instant::now() + MEASURED;
    keys.chunks_exact(batch).take_while(|_| Instant::now() < end).map(timed).collect()
}

fn check(key: u64, block: &Block, lap: u64) -> Result<()> {
    let stamp = Stamp::verify(block, BlockAddr(key))?;
    (stamp.write == lap).then_some(()).with_context(|| format!("block {key} is stale"))
}

/// Of all their threads, to the nanosecond.
fn cpu_time(processes: &[u32]) -> Result<Duration> {
    let mut nanos = 0;
    for process in processes {
        for thread in fs::read_dir(format!("/proc/{process}/task"))? {
            let times = fs::read_to_string(thread?.path().join("schedstat"))?;
            nanos += times.split(' ').next().unwrap_or_default().parse::<u64>()?;
        }
    }
    Ok(Duration::from_nanos(nanos))
}
