//! A cold volume, read in order a block at a time, for each kind of read and of read-ahead.

use std::time::Instant;

use anyhow::Result;
use onecopy_client::{
    Access, BLOCK_SIZE, EngineOptions, EngineVolume, Options, Placement, ReadAhead,
};

use crate::{BLOCKS, Scratch};

const USUAL_ROWS: [&str; 4] = ["read", "backward", "scan", "engine"];

pub fn measure(scratch: &Scratch, rows: &[String]) -> Result<()> {
    println!("| µs a block | auto | stage | off |");
    for row in
        USUAL_ROWS.into_iter().filter(|row| rows.is_empty() || rows.iter().any(|it| it == row))
    {
        print!("| {row} |");
        for method in [ReadAhead::Auto, ReadAhead::Stage, ReadAhead::Off] {
            let count = if method == ReadAhead::Off { BLOCKS / 8 } else { BLOCKS };
            scratch.fill_to(count, Placement::Uncached)?;
            let options = Options { read_ahead: Some(method), ..Options::default() };
            print!(" {:.2} |", time(scratch, row, options, count)?);
        }
        println!();
    }
    Ok(())
}

fn time(scratch: &Scratch, row: &str, options: Options, count: u64) -> Result<f64> {
    let each = |read: &mut dyn FnMut(u64) -> Result<()>| {
        let started = Instant::now();
        (0..count).try_for_each(|at| read(if row == "backward" { count - 1 - at } else { at }))?;
        Ok(1e6 * started.elapsed().as_secs_f64() / count as f64)
    };
    if row == "engine" {
        let options = EngineOptions { access: Access::Shared, node: options, on_recall: None };
        let engine = EngineVolume::open(&scratch.file, &scratch.name, options)?;
        let mut buffer = [0; BLOCK_SIZE];
        return each(&mut |block| {
            engine.read_uncached(block, &mut buffer)?;
            scratch.check(block, &buffer)
        });
    }
    let volume = scratch.open(options)?;
    each(&mut |block| {
        let page = if row == "scan" { volume.scan(block) } else { volume.read(block) }?;
        scratch.check(block, &page)
    })
}
