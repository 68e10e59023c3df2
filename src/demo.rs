//! `demo`: the Larkspur load on a throwaway cluster, with the victim cache off and then on.

use std::num::NonZero;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use onecopy_bench::{Report, Workload};
use onecopy_cluster::units::Amount;
use onecopy_launch::{LocalCluster, Spec, Stop};
use onecopy_plan::{Counts, Row};
use serde_json::json;

use crate::global::Global;
use crate::output::{or_dash, percent, remark, table};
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
        can_grow: true,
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
    let model = model_of(&on)?;
    let text = [comparison(&off, &on, &model.inclusive_lru), conclusion(&off, &on, &model)];
    global.print(
        &json!({ "off": off, "on": on, "model": model }),
        format!("\n{}", text.join("\n\n")),
    )?;
    off.verdict().and(on.verdict())
}

/// What `plan` makes of a run's load and caches.
fn model_of(Report { settings, .. }: &Report) -> Result<Row> {
    let options = onecopy_plan::Options {
        workload: Some(Workload::Larkspur),
        size: settings.data_bytes,
        seed: settings.seed,
        nodes: Some(settings.nodes),
        servers: settings.servers as u32,
        cache: Amount::Bytes(settings.cache_bytes),
        ram: vec![Amount::Bytes(RAM)],
        trace: None,
        ratio: None,
        pages: None,
        skip: None,
        plot: None,
    };
    Ok(onecopy_plan::predict(&options)?.rows[0])
}

/// The shares of all reads: the node's own cache, storage RAM, and flash.
fn shares(counts: &Counts) -> [f64; 3] {
    let reads = counts.local_hits + counts.ram_hits + counts.peer_hits + counts.flash_reads;
    [counts.local_hits, counts.ram_hits, counts.flash_reads].map(|it| it as f64 / reads as f64)
}

fn comparison(off: &Report, on: &Report, ordinary: &Counts) -> String {
    let heading = |name: &str| [name, "", "", ""].map(String::from);
    let share = |name: &str, modelled, share: fn(&Report) -> f64| {
        [name.into(), percent(share(off)), percent(modelled), percent(share(on))]
    };
    let micros = |micros: f64| or_dash((micros > 0.0).then(|| format!("{micros:.0} µs")));
    let wait = |name: &str, wait: fn(&Report) -> f64| {
        [name.into(), micros(wait(off)), String::new(), micros(wait(on))]
    };
    let [local, ram, flash] = shares(ordinary);
    let [wrong_off, wrong_on] = [off, on].map(|it| it.wrong_answers.to_string());
    let rows = [
        heading("reads answered by"),
        share("  the node's own cache", local, |it| it.hit_shares.local + it.hit_shares.queued),
        share("  storage RAM", ram, |it| it.hit_shares.ram),
        share("  another node's cache", 0.0, |it| it.hit_shares.peer),
        share("  flash, read ahead", 0.0, |it| it.hit_shares.read_ahead),
        share("  flash", flash, |it| it.hit_shares.flash),
        heading("a read waits for"),
        wait("  storage RAM, median", |it| it.latency_us.ram_hit.p50),
        wait("  flash, median", |it| it.latency_us.flash.p50),
        wait("  any miss, median", |it| it.latency_us.all_misses.p50),
        wait("  any miss, mean", |it| it.latency_us.all_misses.mean),
        heading("a write waits for"),
        wait("  both mirrors, median", |it| it.latency_us.write.p50),
        wait("  both mirrors, mean", |it| it.latency_us.write.mean),
        ["wrong answers".into(), wrong_off, String::new(), wrong_on],
    ];
    table(["cache in storage RAM", "none", "ordinary", "onecopy"], 1, rows)
}

fn conclusion(off: &Report, on: &Report, model: &Row) -> String {
    let [audit_off, audit_on] = [off, on].map(|it| or_dash(it.audit.as_ref()));
    let [wait_off, wait_on] = [off, on].map(|it| it.latency_us.all_misses.mean);
    let [flash_off, flash_on] = [off, on].map(|it| percent(it.hit_shares.flash));
    let [ordinary, plain] = [model.inclusive_lru, model.onecopy].map(|it| percent(shares(&it)[2]));
    format!(
        "audit, no cache: {audit_off}\n\
         audit, onecopy:  {audit_on}\n\n\
         Flash is slowed to {} µs. The ordinary cache is a model: an LRU of the same size, which keeps\n\
         what is read. It neither compresses nor reads ahead, and on those terms onecopy sends {plain} to flash.\n\n\
         With onecopy {flash_on} of reads wait for flash, against {ordinary} with an ordinary cache and \
         {flash_off} with none,\nand a miss takes {wait_on:.0} µs, against {wait_off:.0} with none.",
        FLASH_LATENCY.as_micros()
    )
}
