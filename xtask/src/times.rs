//! When each test ran and how much CPU it used: the figures behind the order and the weights.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::time::UNIX_EPOCH;
use std::{env, io};

use anyhow::{Context, Result, bail};

use crate::TARGET;

const TICKS_PER_SECOND: f64 = 100.0;
const SHOWN: usize = 25;

/// Times are in seconds.
struct Timing<'a> {
    start: f64,
    wall: f64,
    cpu: f64,
    group: &'a str,
    binary: &'a str,
    name: &'a str,
}

fn path() -> PathBuf {
    TARGET.join("test-times.tsv")
}

pub fn clear() -> io::Result<()> {
    fs::write(path(), "")
}

/// Runs the test, and appends its line.
pub fn record(mut test: Command, group: &str) -> Result<ExitStatus> {
    let (binary, name) = (env::var("NEXTEST_BINARY_ID")?, env::var("NEXTEST_TEST_NAME")?);
    let start = UNIX_EPOCH.elapsed()?.as_secs_f64();
    let status = test.status()?;
    let (wall, cpu) = (UNIX_EPOCH.elapsed()?.as_secs_f64() - start, cpu_of_children()?);
    let line = format!("{start:.2}\t{wall:.2}\t{cpu:.2}\t{group}\t{binary}\t{name}\n");
    File::options().append(true).open(path())?.write_all(line.as_bytes())?;
    Ok(status)
}

/// `cutime` and `cstime` of proc(5), which miss any process that its parent did not wait for.
fn cpu_of_children() -> Result<f64> {
    let stat = fs::read_to_string("/proc/self/stat")?;
    let ticks = stat.split(' ').skip(15).take(2).map(str::parse::<f64>);
    Ok(ticks.sum::<Result<f64, _>>()? / TICKS_PER_SECOND)
}

fn parse(line: &str) -> Result<Timing<'_>> {
    let [start, wall, cpu, group, binary, name] = Vec::from_iter(line.split('\t'))[..] else {
        bail!("{} has a bad line: {line}", path().display());
    };
    Ok(Timing {
        start: start.parse()?,
        wall: wall.parse()?,
        cpu: cpu.parse()?,
        group,
        binary,
        name,
    })
}

pub fn report() -> Result<()> {
    let text = fs::read_to_string(path()).context("run `cargo xtask test` first")?;
    let mut tests = text.lines().map(parse).collect::<Result<Vec<_>>>()?;
    let first = tests.iter().map(|it| it.start).fold(f64::MAX, f64::min);
    tests.iter_mut().for_each(|it| it.start -= first);
    print_sums(&tests);
    print_top("The longest", &mut tests, |it| it.wall);
    print_top("The last to end", &mut tests, |it| it.start + it.wall);
    Ok(())
}

fn print_sums(tests: &[Timing]) {
    let mut sums = BTreeMap::new();
    for test in tests {
        for key in [(test.group, test.binary), ("total", "")] {
            let (count, wall, cpu) = sums.entry(key).or_insert((0, 0.0, 0.0));
            (*count, *wall, *cpu) = (*count + 1, *wall + test.wall, *cpu + test.cpu);
        }
    }
    println!(" tests  wall s   CPU s  cores each");
    for ((group, binary), (count, wall, cpu)) in sums {
        println!("{count:6} {wall:7.0} {cpu:7.0} {:11.2}  {group:14} {binary}", cpu / wall);
    }
}

fn print_top(title: &str, tests: &mut [Timing], key: fn(&Timing) -> f64) {
    tests.sort_by(|a, b| key(b).total_cmp(&key(a)));
    println!("\n{title}\n start  wall s   CPU s");
    for Timing { start, wall, cpu, group, binary, name } in tests.iter().take(SHOWN) {
        println!("{start:6.0} {wall:7.0} {cpu:7.0}  {group:14} {binary} {name}");
    }
}
