//! `demo`: the Larkspur load on a throwaway cluster, with the victim cache off and then on.

use std::num::NonZero;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use onecopy_bench::{Report, Workload};
use onecopy_launch::{LocalCluster, Spec, Stop};
use serde_json::json;

use crate::global::Global;
use crate::output::{or_dash, remark, table};
use crate::up::wait_until_serving;

/// Small, so that the caches fill in seconds. The data and the nodes' caches follow from it.
const RAM: u64 = 8 << 20;
const FLASH_LATENCY: Duration = Duration::from_micros(250);
const WARMUP: Duration = Duration::from_secs(4);
const DURATION: Duration = Duration::from_secs(5);

pub fn run(global: &Global) -> Result<()> {
    let stop = Stop::on_signal()?;
    let cores = thread::available_parallelism().map_or(1, NonZero::get) as u32;
    let (servers, nodes) = ((cores / 2).clamp(3, 12), (cores / 6).clamp(2, 4));
    let dir = tempfile::tempdir().context("cannot make a temporary directory; check TMPDIR")?;
    remark(format!("Starting 3 coordinators and {servers} storage servers on {cores} cores."));
    let spec = Spec {
        servers: Some(servers),
        ram: Some(RAM),
        flash_latency: Some(FLASH_LATENCY),
        ..Spec::default()
    };
    let mut cluster = LocalCluster::prepare(&env::current_exe()?, dir.path(), &spec)?;
    cluster.start_all()?;
    wait_until_serving(&mut cluster, &stop)?;
    // One request at a time cannot overload any machine, so the waits are those of the tiers.
    let load = onecopy_bench::Options {
        workload: Some(Workload::Larkspur),
        nodes: Some(nodes),
        depth: Some(1),
        makes_pages: true,
        warmup: Some(WARMUP),
        duration: Some(DURATION),
        seed: Some(rand::random()),
        ..Default::default()
    };
    let measure = |state, no_victim_cache| {
        stop.check()?;
        remark(format!("Running {nodes} database nodes with the victim cache {state}."));
        let load = onecopy_bench::Options { no_victim_cache, ..load.clone() };
        onecopy_bench::measure(cluster.file_path(), &load)
    };
    let (off, on) = (measure("off", true)?, measure("on", false)?);
    global.print(&json!({ "off": off, "on": on }), comparison(&off, &on))?;
    off.verdict().and(on.verdict())
}

fn comparison(off: &Report, on: &Report) -> String {
    let row = |name: &str, cell: &dyn Fn(&Report) -> String| [name.into(), cell(off), cell(on)];
    let share = |share: f64| format!("{:.1}%", 100.0 * share);
    let micros = |micros: f64| if micros > 0.0 { format!("{micros:.0} µs") } else { "-".into() };
    let rows = [
        row("reads answered by", &|_| String::new()),
        row("  the node's own cache", &|it| share(it.hit_shares.local)),
        row("  storage RAM", &|it| share(it.hit_shares.ram)),
        row("  another node's cache", &|it| share(it.hit_shares.peer)),
        row("  read-ahead", &|it| share(it.hit_shares.read_ahead)),
        row("  flash", &|it| share(it.hit_shares.flash)),
        row("wait for", &|_| String::new()),
        row("  storage RAM, median", &|it| micros(it.latency_us.ram_hit.p50)),
        row("  flash, median", &|it| micros(it.latency_us.flash.p50)),
        row("  any miss, median", &|it| micros(it.latency_us.all_misses.p50)),
        row("  any miss, mean", &|it| micros(it.latency_us.all_misses.mean)),
        row("  1,000 page accesses", &|it| format!("{:.1} ms", it.wait_us_per_1000_accesses / 1e3)),
        row("wrong answers", &|it| it.wrong_answers.to_string()),
    ];
    let table = table(["victim cache", "off", "on"], 1, rows);
    let audit = |report: &Report| or_dash(report.audit.as_ref());
    format!("\n{table}\n\naudit, cache off: {}\naudit, cache on:  {}", audit(off), audit(on))
}
