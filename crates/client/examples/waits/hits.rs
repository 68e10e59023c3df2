//! Hits in the node's own pool, through [`onecopy_client::Volume::read`].

use std::hint::black_box;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use onecopy_client::{Options, Volume};
use onecopy_wire::block::mix;

use crate::Scratch;

/// Half of the default cache.
const BLOCKS: u64 = 4096;

pub fn measure(scratch: &Scratch, _: &[String]) -> Result<()> {
    scratch.fill(BLOCKS)?;
    let volume = scratch.open(Options::default())?;
    for (block, page) in (0..).zip(volume.read_many(0..BLOCKS)?) {
        scratch.check(block, &page)?;
    }
    println!("| threads | ns a hit, own blocks | ns a hit, shared blocks |");
    for threads in [1, 2, 4, 8] {
        let own = time(&volume, threads, BLOCKS / 8)?;
        println!("| {threads} | {own:.0} | {:.0} |", time(&volume, threads, BLOCKS)?);
    }
    Ok(())
}

/// Each thread reads at random from `span` blocks, which follow those of the thread before it.
fn time(volume: &Volume, threads: u64, span: u64) -> Result<f64> {
    let work = |thread: u64| {
        let (start, mut count) = (Instant::now(), 0);
        while start.elapsed() < Duration::from_millis(500) {
            for step in count..count + 1024 {
                let offset = mix(thread << 48 | step) & (span - 1);
                black_box(volume.read((thread * span + offset) % BLOCKS)?);
            }
            count += 1024;
        }
        Ok(start.elapsed().as_nanos() as f64 / count as f64 / threads as f64)
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..threads).map(|it| scope.spawn(move || work(it))).collect();
        workers.into_iter().map(|worker| worker.join().expect("no panic")).sum()
    })
}
