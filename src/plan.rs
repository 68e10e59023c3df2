//! `plan`: how many reads would reach flash, for each size of storage RAM.

use anyhow::{Context, Result};
use bytesize::ByteSize;
use indicatif::HumanCount;
use onecopy_plan::{Counts, Options, Report, Row};

use crate::global::Global;
use crate::output::{percent, table};

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let report = onecopy_plan::predict(options)?;
    let text = [heading(&report), flash_reads(&report), waits(&report)].join("\n\n");
    global.print(&report, text)?;
    let Some(path) = &options.plot else { return Ok(()) };
    std::fs::write(path, onecopy_plan::draw(&report)?)
        .with_context(|| format!("cannot write the plot to {}", path.display()))
}

fn heading(
    &Report { ref load, accesses, skipped, data, nodes, cache, servers, ratio, .. }: &Report,
) -> String {
    let [accesses, skipped] = [accesses, skipped].map(|count| HumanCount(count as u64));
    let (data, cache) = (ByteSize(data), ByteSize(cache));
    format!(
        "{load}: {accesses} accesses to {data}, after {skipped} to warm up\n\
         database nodes: {nodes}, with {cache} of cache each; storage servers: {servers}, \
         whose RAM compresses {ratio:.2} to 1"
    )
}

fn flash_reads(report: &Report) -> String {
    let cells = |row: &Row| {
        let reads = row.counts().map(|counts| counts.flash_per_1000_accesses);
        let [lru, demote, onecopy, belady] = reads.map(|reads| format!("{reads:.1}"));
        let [ram, share] = size(row);
        [ram, share, lru, demote, onecopy, belady, change(reads[0], reads[2])]
    };
    let [lru, demote, onecopy, belady] = Row::POLICIES;
    let header = ["RAM each", "of data", lru, demote, onecopy, belady, "against LRU"];
    format!("Flash reads for 1,000 accesses\n{}", table(header, 0, report.rows.iter().map(cells)))
}

fn waits(report: &Report) -> String {
    let cells = |row: &Row| {
        let waits = row.counts().map(|counts| counts.wait_us_per_1000_accesses);
        let [lru, demote, onecopy, _] = waits.map(|wait| format!("{:.1}", wait / 1000.0));
        let ([ram, share], to_flash) = (size(row), percent(row.onecopy.flash_share));
        [ram, share, lru, demote, onecopy, change(waits[0], waits[2]), to_flash]
    };
    let [lru, demote, onecopy, _] = Row::POLICIES;
    let header = ["RAM each", "of data", lru, demote, onecopy, "against LRU", "misses to flash"];
    let [ram, peer, flash] = Counts::WAITS_US;
    format!(
        "Wait in ms for 1,000 accesses, if RAM takes {ram} us, a peer {peer} and flash {flash}\n{}",
        table(header, 0, report.rows.iter().map(cells))
    )
}

fn size(row: &Row) -> [String; 2] {
    [ByteSize(row.ram).to_string(), percent(row.ram_share)]
}

fn change(from: f64, to: f64) -> String {
    if from > 0.0 { format!("{:+.0}%", (to / from - 1.0) * 100.0) } else { "-".into() }
}
