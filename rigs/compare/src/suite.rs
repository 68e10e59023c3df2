//! What each test runs.

use anyhow::Result;
use onecopy_client::{Client, ClusterFile, Options};
use onecopy_cluster::Control;
use onecopy_wire::BLOCK_SIZE;

use crate::laps::{self, BLOCKS};
use crate::onecopy::Cluster;
use crate::peers::{Dialect, Peer};
use crate::programs::{self, Programs};
use crate::{Figures, Test};

/// The fewest servers that a cluster can have.
const SMALL: &str = "--servers 2 --ram 512MiB";
const LARKSPUR: &str = "--servers 36 --ram 52MiB --flash-latency 250us";
/// Requests at once to each server.
const BATCH: usize = 16;
/// Enough to keep the servers busy.
const CALLERS: usize = 12;
const THOUSANDS_A_SECOND: [u32; 7] = [100, 200, 300, 400, 500, 700, 1000];

type Record<'a> = &'a mut dyn FnMut(&str, Figures) -> Result<()>;

pub fn run(programs: &Programs, test: Test, record: Record<'_>) -> Result<()> {
    match test {
        Test::Single => single(programs, record),
        Test::Batched => batched(programs, record),
        Test::Load => load(programs, record),
    }
}

fn single(programs: &Programs, record: Record<'_>) -> Result<()> {
    record("bare echo", programs.echo(1, "")?)?;
    let cluster = programs.up(SMALL)?;
    record("onecopy", onecopy(&cluster, 1, 1)?)?;
    let flags = "--workload ram-hits --duration 2s --nodes 1 --depth 1";
    record("onecopy evicting", programs.bench(&cluster, flags)?)?;
    for (name, dialect) in [("memcached", Dialect::Memcached), ("Valkey", Dialect::Valkey)] {
        record(name, peer(dialect, false, 1, 1)?)?;
        record(&format!("{name} polled"), peer(dialect, true, 1, 1)?)?;
    }
    Ok(())
}

fn batched(programs: &Programs, record: Record<'_>) -> Result<()> {
    record("bare echo", programs.echo(1, &format!("--clients {CALLERS} --depth {BATCH}"))?)?;
    let cluster = programs.up(SMALL)?;
    record("onecopy", onecopy(&cluster, CALLERS, 2 * BATCH)?)?;
    let flags = format!("--duration 2s --nodes {CALLERS} --depth {} --workload", 2 * BATCH);
    record("onecopy evicting", programs.bench(&cluster, &format!("{flags} ram-hits"))?)?;
    record(
        "onecopy larkspur",
        programs.bench(&cluster, &format!("{flags} larkspur --size 2GiB"))?,
    )?;
    record("memcached", peer(Dialect::Memcached, true, CALLERS, BATCH)?)?;
    record("Valkey", peer(Dialect::Valkey, true, CALLERS, BATCH)?)
}

fn load(programs: &Programs, record: Record<'_>) -> Result<()> {
    let cluster = programs.up(LARKSPUR)?;
    for rate in THOUSANDS_A_SECOND {
        let flags = format!("--workload larkspur --duration 3s --rate {rate}k");
        record("onecopy", programs.bench(&cluster, &flags)?)?;
        record("bare echo", programs.echo(36, &format!("--clients 12 --pin --rate {rate}000"))?)?;
    }
    Ok(())
}

/// The nodes' caches hold their whole share, so nothing is evicted.
fn onecopy(cluster: &Cluster, callers: usize, batch: usize) -> Result<Figures> {
    let file = ClusterFile::load(&cluster.file)?;
    let control = Control::new(&file);
    let created = control.set_compression(&control.create_volume("laps", BLOCKS)?, true)?;
    let cache = BLOCKS.div_ceil(callers as u64) * BLOCK_SIZE as u64;
    let open = |_| Client::connect(&file, Options { cache, ..Options::default() })?.volume("laps");
    let mut volumes = (0..callers).map(open).collect::<Result<Vec<_>, _>>()?;
    let status = onecopy_inspect::status(&file);
    let servers: Vec<_> = status.servers.iter().filter_map(|server| server.pid).collect();
    let figures = laps::measure(&mut volumes, batch, &servers)?;
    control.delete_volume(&created)?;
    Ok(figures)
}

fn peer(dialect: Dialect, polls: bool, callers: usize, batch: usize) -> Result<Figures> {
    let (server, address) = programs::peer(dialect, 1, &[])?;
    let connect = |_| Peer::connect(dialect, address, polls);
    let mut peers = (0..callers).map(connect).collect::<Result<Vec<_>, _>>()?;
    laps::measure(&mut peers, batch, &[server.0.id()])
}
