//! Misses, for each interface and number of threads. Nearly each one evicts a block.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use onecopy_client::{Access, BLOCK_SIZE, Driver, EngineOptions, EngineVolume, Options};
use onecopy_os::clock::cpu_used;
use onecopy_os::random;

use crate::loads::Reads;
use crate::{BLOCKS, Scratch};

const WARM_UP: Duration = Duration::from_millis(400);
const RUN: Duration = Duration::from_secs(1);
const USUAL_ROWS: &str = "blocking:1 blocking:4 blocking:16 blocking:64 queue:1 queue:4 queue:16 \
    async:1 async:16 engine:1 engine:64 idle:1";

type Load<'a> = &'a (dyn Fn(&mut Reads<'_>) -> Result<()> + Sync);

pub fn measure(scratch: &Scratch, rows: &[String]) -> Result<()> {
    let rows = if rows.is_empty() { USUAL_ROWS.into() } else { rows.join(" ") };
    scratch.fill(BLOCKS)?;
    println!("| calls | misses/s | p50 µs | p99 µs | CPU µs a miss | cores | from flash |");
    for row in rows.split_whitespace() {
        let (kind, threads, options) = parse(row).with_context(|| format!("bad row {row:?}"))?;
        print!("| {row} ");
        let buffers = (options.cache as usize / BLOCK_SIZE / threads).max(1);
        if kind == "engine" {
            let options = EngineOptions { access: Access::Shared, node: options, on_recall: None };
            let engine = EngineVolume::open(&scratch.file, &scratch.name, options)?;
            time(scratch, threads, &|reads| reads.taken(&engine, buffers))?;
            engine.close();
        } else {
            through_pool(scratch, kind, threads, options)?;
        }
        // What a closed node had is in no cache.
        let reader =
            scratch.open(Options { cache: BLOCK_SIZE as u64 * 256, ..Options::default() })?;
        for first in (0..BLOCKS).step_by(256) {
            reader.read_many(first..first + 256)?;
        }
        (BLOCKS - 1024..BLOCKS).for_each(|block| reader.evict(block));
    }
    Ok(())
}

fn through_pool(scratch: &Scratch, kind: &str, threads: usize, options: Options) -> Result<()> {
    let volume = scratch.open(options)?;
    volume.read_many(0..8192)?;
    match kind {
        "blocking" => time(scratch, threads, &|reads| reads.blocking(&volume)),
        "queue" => time(scratch, threads, &|reads| reads.queued(&volume)),
        "async" => time(scratch, threads, &|reads| reads.awaited(&volume)),
        "idle" => {
            thread::sleep(RUN);
            let before = cpu_used();
            thread::sleep(3 * RUN);
            println!("| | | | | {:.4} | |", (cpu_used() - before).div_duration_f64(3 * RUN));
            Ok(())
        }
        _ => bail!("the kinds are blocking, queue, async, engine and idle"),
    }
}

fn parse(row: &str) -> Result<(&str, usize, Options)> {
    let (mut words, mut options) = (row.split([':', ',']), Options::default());
    let (kind, threads) = words.next().zip(words.next()).context("it has no number of threads")?;
    for word in words {
        match word.split_once('=') {
            Some(("lanes", count)) => options.lanes = Some(count.parse()?),
            Some(("poll", micros)) => options.poll = Some(Duration::from_micros(micros.parse()?)),
            None if word == "background" => options.driver = Driver::Background,
            _ => bail!("the settings are lanes=N, poll=MICROSECONDS and background"),
        }
    }
    Ok((kind, threads.parse::<usize>()?.max(1), options))
}

fn time(scratch: &Scratch, threads: usize, load: Load<'_>) -> Result<()> {
    run(scratch, (threads, WARM_UP), load)?;
    let before = cpu_used();
    let (mut waits, from_flash) = run(scratch, (threads, RUN), load)?;
    let (cpu, count) = (cpu_used() - before, waits.len());
    waits.sort_unstable();
    let micros = |time: Duration| time.as_secs_f64() * 1e6;
    println!(
        "| {:.0} | {:.0} | {:.0} | {:.1} | {:.1} | {:.1}% |",
        count as f64 / RUN.as_secs_f64(),
        micros(waits[count / 2]),
        micros(waits[count * 99 / 100]),
        micros(cpu) / count as f64,
        cpu.div_duration_f64(RUN),
        100.0 * from_flash as f64 / count as f64,
    );
    Ok(())
}

/// The waits of all threads' misses, and how many were for flash.
fn run(
    scratch: &Scratch,
    (threads, time): (usize, Duration),
    load: Load<'_>,
) -> Result<(Vec<Duration>, usize)> {
    let end = Instant::now() + time;
    let work = |index| {
        let (dice, thread) = (random::number() >> 1, (index as u64, threads as u64));
        let mut reads = Reads { scratch, dice, thread, end, waits: Vec::new(), from_flash: 0 };
        load(&mut reads).map(|()| (reads.waits, reads.from_flash))
    };
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..threads).map(|index| scope.spawn(move || work(index))));
        let (mut waits, mut from_flash) = (Vec::new(), 0);
        for worker in workers {
            let of_worker = worker.join().expect("no panic")?;
            waits.extend(of_worker.0);
            from_flash += of_worker.1;
        }
        Ok((waits, from_flash))
    })
}
