//! The goals whose reads are all of one kind.

use anyhow::{Result, ensure};
use onecopy_compare::Report;
use serde_json::json;

use super::table::*;
use super::{Contender, Contest, Setting};
use crate::onecopy::{Build, Layout};
use crate::peers::{Dialect, Peer};
use crate::{laps, programs};

const SERVER_CORES_OF_32: usize = 8;
/// Requests in flight at each caller, for each of the server's threads. With many more, nodes
/// find their links backed up and shed the evicted bytes.
const DEPTH_PER_THREAD: usize = 16;
const ONE_AT_A_TIME: &str = "--workload ram-hits --nodes 1 --depth 1";

/// The server has its cores to itself, and each of the others runs a caller.
pub fn beside_memcached(setting: &Setting) -> Result<Contest<'_>> {
    const EVICTIONS: Column = ("k evictions/s", |it| Ok(it.figure("/evictions_per_s")? / 1e3));
    const SHIPPED: Column = ("shipped %", |it| Ok(100.0 * it.figure("/shipped_share")?));
    ensure!(setting.cores.len() > 1, "this goal needs two cores");
    let (own, others) = setting.cores.split_at(setting.scaled(SERVER_CORES_OF_32));
    let mut thread_counts = vec![own.len(), 1];
    thread_counts.dedup();
    let mut contenders = Vec::<Contender<'_>>::new();
    for (name, build) in setting.builds() {
        for &threads in if build.has_threads()? { &thread_counts[..] } else { &[1] } {
            let run = move |seed| lone_server(setting, build, threads, (own, others), seed);
            contenders.push((format!("{name} x{threads}"), Box::new(run)));
        }
    }
    for threads in thread_counts {
        let run = move |_| memcached(setting, threads, (own, others));
        contenders.push((format!("memcached x{threads}"), Box::new(run)));
    }
    let conditions = format!("one server on {} cores, {} callers", own.len(), others.len());
    let columns =
        &[READS, EVICTIONS, SHIPPED, HIT_SHARE, NODE_WORK, SERVER_WORK, NODE_CORES, SERVER_CORES];
    Ok(Contest { conditions, columns, contenders })
}

/// A cluster has two servers at least, so one hands its shards over and stops.
fn lone_server(
    setting: &Setting,
    build: &Build,
    threads: usize,
    (own, others): (&[usize], &[usize]),
    seed: u32,
) -> Result<Report> {
    let flags = "--servers 2 --ram 1GiB".into();
    let layout = Layout { flags, threads: Some(threads), cores: own.into(), ..Layout::default() };
    let cluster = build.up(&layout)?;
    cluster.stop_server(1)?;
    // The caches have many more frames than requests in flight, so that every hit is granted.
    let (nodes, depth, duration) =
        (others.len(), DEPTH_PER_THREAD * threads, setting.duration_flag());
    let flags = format!("--nodes {nodes} --depth {depth} --cache 4MiB --size 512MiB {duration}");
    let run = cluster.start_bench(others, &format!("--workload ram-hits --seed {seed} {flags}"))?;
    let mut report = run.finish()?;
    let status = cluster.status()?;
    let reloaded = status.figure("/servers/0/reloads")? / status.figure("/servers/0/evictions")?;
    report.add("shipped_share", 1.0 - reloaded);
    Ok(report)
}

fn memcached(
    setting: &Setting,
    threads: usize,
    (own, others): (&[usize], &[usize]),
) -> Result<Report> {
    let dialect = Dialect::MemcachedSettingBack;
    let (server, address) = programs::peer(dialect, threads, own)?;
    let connect = |_| Peer::connect(dialect, address, true);
    let mut callers = others.iter().map(connect).collect::<Result<Vec<_>, _>>()?;
    let duration = setting.options.duration;
    let (reads, [node, server]) =
        laps::cycle(&mut callers, others, DEPTH_PER_THREAD * threads, duration, server.0.id())?;
    let seconds = duration.as_secs_f64();
    Ok(Report::from(json!({
        "seconds": seconds,
        "reads_per_s": reads as f64 / seconds,
        "evictions_per_s": reads as f64 / seconds,
        "node_cpu_seconds": node.as_secs_f64(),
        "server_cpu_seconds": server.as_secs_f64(),
    })))
}

pub fn one_caller(setting: &Setting, servers: u64) -> Contest<'_> {
    let layout = Layout {
        flags: format!("--servers {servers} --ram {}MiB", 1024 / servers),
        ..Layout::default()
    };
    let contenders = one_at_a_time(setting, "", &layout, "--size 256MiB");
    let columns = &[HIT_MEAN, HIT_P50, HIT_P99, HIT_SHARE, NODE_CORES, SERVER_CORES];
    Contest { conditions: format!("one hit at a time, {servers} servers"), columns, contenders }
}

pub fn disk_read(setting: &Setting) -> Contest<'_> {
    let flags = "--servers 2 --ram 16MiB --flash-latency 250us".into();
    let on_tmpfs = Layout { flags, ..Layout::default() };
    let on_disk = Layout { disk: Some(setting.options.disk.clone()), ..on_tmpfs.clone() };
    let uncached = "--size 32MiB --cache 0 --no-victim-cache";
    let mut contenders = one_at_a_time(setting, " disk", &on_disk, uncached);
    contenders.extend(one_at_a_time(setting, " tmpfs", &on_tmpfs, uncached));
    let columns = &[FLASH_MEAN, FLASH_P99, NODE_CORES, SERVER_CORES];
    Contest { conditions: "one read at a time, held to 250 us".into(), columns, contenders }
}

fn one_at_a_time<'a>(
    setting: &'a Setting,
    label: &str,
    layout: &Layout,
    flags: &str,
) -> Vec<Contender<'a>> {
    let layout = layout.clone();
    let flags = format!("{ONE_AT_A_TIME} {flags} {} --seed", setting.duration_flag());
    setting
        .each_build(label, move |build, seed| build.up(&layout)?.bench(&format!("{flags} {seed}")))
}
