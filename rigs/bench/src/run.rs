//! A whole run, from making the volume to deleting it.

use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Status, Verdict};
use onecopy_launch::{Stop, UsageMeter, cores};
use onecopy_wire::ServerId;
use onecopy_wire::map::ClusterMap;
use onecopy_wire::map::Volume;

use crate::crew::Crew;
use crate::meter::Meter;
use crate::orders::{Home, Order, Phase, Setup, VOLUME_PREFIX};
use crate::pages::Pages;
use crate::plan::{Capacity, Load, Plan};
use crate::progress::{Progress, note};
use crate::remote::Line;
use crate::report::{PhaseReport, Record, Settings};
use crate::shared::SharedFile;
use crate::tally::Tally;
use crate::trace::Trace;
use crate::{Options, Report, remote};

/// Makes a volume, runs the load from node processes, audits, and cleans up.
///
/// The nodes are this executable, which must answer [`crate::NODE_COMMAND`] by calling
/// [`crate::serve_node`]. From here on SIGINT and SIGTERM no longer end the process: they end a
/// run, with an error. Wrong answers are no error here; see [`Report::verdict`].
pub fn measure(cluster_file: &Path, options: &Options) -> Result<Report> {
    let cluster = ClusterFile::load(cluster_file)?;
    let load = load(options)?;
    let pages = match &options.pages {
        Some(image) => Pages::sample(image)?,
        None if options.makes_pages => Pages::made(options.seed.unwrap_or_default()),
        None => Pages::default(),
    };
    let status = onecopy_inspect::status(&cluster);
    let plan = Plan::new(options, load, capacity(&status)?)?;
    // A few nodes find cores by themselves, and wake a sleeping server faster from beside it.
    let drivers = plan.nodes * plan.threads;
    let suits = |cores: &Vec<_>| (cores.len() / 2 + 1..=cores.len()).contains(&(drivers as usize));
    let cores = free_cores(&status).filter(suits);
    let settings = Settings::of(&plan, &cluster, options);
    note(&settings.to_string());

    let stop = Stop::on_signal()?;
    let volume = ScratchVolume::create(&cluster, plan.volume_blocks)?;
    if options.no_victim_cache {
        volume.control.set_victim_cache(&volume.record, false)?;
    }
    let other_shards = match options.apart_from {
        Some(server) => shards_not_led_by(ServerId(server), &volume.control.map()?)?,
        None => Vec::new(),
    };
    let shared = SharedFile::new(drivers, plan.pages).context("cannot make the ledger")?;
    let mut record = Record::default();
    let mut crew = match options.listen {
        None => {
            Crew::start(plan.nodes, &Home { cluster: cluster.to_toml(), shared: shared.path() })?
        }
        Some(address) => {
            let turn = || Ok(stop.check()?);
            let lines = remote::gather(address, &cluster, plan.nodes, turn)?;
            let hosts = lines.iter().map(Line::host).collect::<Result<_, _>>();
            record.node_hosts = hosts.context("a node has left again")?;
            Crew::joined(lines)?
        }
    };
    crew.set_up(|node| Setup {
        volume: volume.record.id,
        shape: plan.shape(node),
        cache_blocks: plan.cache_blocks,
        lanes: options.lanes,
        cores: cores
            .as_ref()
            .and_then(|all| all.chunks(plan.threads as usize).nth(node as usize))
            .map(Vec::from),
        script: plan.script(node),
        pages: pages.clone(),
        other_shards: other_shards.clone(),
    })?;
    let mut run = Run { plan: &plan, crew, stop, record };

    run.prepare()?;
    let (meter, tally) = Meter::during(&cluster, usage_meter(&status), || run.measure());
    let tally = tally?;
    let map = (!options.no_audit).then(|| Control::new(&cluster).map()).transpose()?;
    let audit = map.map(|map| onecopy_inspect::audit(&cluster.as_of(&map)));
    Ok(Report::new(settings, &tally, &meter, run.record, audit))
}

fn load(options: &Options) -> Result<Load> {
    let Some(path) = &options.trace else {
        return options.workload.map(Load::Generated).context("give --workload or --trace");
    };
    if options.warmup.or(options.duration).is_some() {
        note("a replay counts the whole file once, so --warmup and --duration do not apply");
    }
    Ok(Load::Replay(Trace::open(path)?))
}

fn capacity(status: &Status) -> Result<Capacity> {
    match status.verdict {
        // The nodes wait for the coordinators themselves.
        Verdict::Healthy | Verdict::Unverified => {}
        Verdict::Degraded => note(&format!("the cluster is degraded: {}", status.summary())),
        Verdict::Unavailable => {
            bail!("the cluster does not serve ({}); see `onecopy status`", status.summary())
        }
    }
    let ram_blocks = status.servers.iter().map(|server| server.ram_capacity).sum();
    Ok(Capacity { servers: status.servers.len() as u32, ram_blocks })
}

fn shards_not_led_by(server: ServerId, map: &ClusterMap) -> Result<Vec<bool>> {
    let leaders = map.shards.iter().map(|entry| entry.primary.map(|it| it.server));
    let others = Vec::from_iter(leaders.map(|leader| leader != Some(server)));
    ensure!(others.contains(&false), "server {server} leads no shard; see `onecopy status`");
    Ok(others)
}

/// The servers' processes, if all of them are on this machine.
fn local_servers(status: &Status) -> Option<Vec<u32>> {
    let servers = status.servers.iter();
    let all_are_local = servers.clone().all(|it| it.address.listen_on().ip().is_loopback());
    all_are_local.then(|| servers.filter_map(|it| it.pid).collect())
}

/// The cores that the servers keep off, if they can be seen.
fn free_cores(status: &Status) -> Option<Vec<usize>> {
    cores::left_by(local_servers(status)?).ok()
}

fn usage_meter(status: &Status) -> Option<UsageMeter> {
    let coordinators = Vec::from_iter(status.coordinators.iter().filter_map(|it| it.pid));
    Some(UsageMeter::new(&local_servers(status)?, &coordinators))
}

struct Run<'a> {
    plan: &'a Plan,
    crew: Crew,
    stop: Stop,
    record: Record,
}

impl Run<'_> {
    fn prepare(&mut self) -> Result<()> {
        self.crew.collect(|_| Ok(self.stop.check()?))?;
        self.carry_out("filling", Order::Fill, (self.plan.pages.into(), Duration::MAX))?;
        if let Some(cause) = self.record.faults.examples.first() {
            bail!("cannot fill the volume: {cause}");
        }
        for &warmup in &self.plan.warmups {
            self.phase("warming up", warmup, Order::Run(warmup))?;
        }
        Ok(())
    }

    fn measure(&mut self) -> Result<Tally> {
        let phase = self.plan.measured;
        let at_share = |share| Order::RunAtShare(share, phase.duration);
        self.phase("measuring", phase, self.plan.share.map_or(Order::Run(phase), at_share))
    }

    fn phase(&mut self, step: &'static str, phase: Phase, order: Order) -> Result<Tally> {
        self.carry_out(step, order, (self.plan.accesses_in(phase), phase.duration))
    }

    /// The order ends after those accesses or that time.
    fn carry_out(
        &mut self,
        name: &'static str,
        order: Order,
        (accesses, time): (u64, Duration),
    ) -> Result<Tally> {
        let started_at = UNIX_EPOCH.elapsed()?.as_secs_f64();
        self.crew.order(order)?;
        let mut progress = Progress::new(name, accesses, time);
        let (tally, nodes) = self.crew.collect(|accesses| {
            self.stop.check()?;
            progress.show(accesses);
            Ok(())
        })?;
        self.record.faults.add(&tally.faults);
        self.record.phases.push(PhaseReport { name, started_at, nodes });
        Ok(tally)
    }
}

/// A volume that is deleted when this is dropped.
struct ScratchVolume {
    control: Control,
    record: Volume,
}

impl ScratchVolume {
    fn create(cluster: &ClusterFile, blocks: u64) -> Result<Self> {
        let (control, name) =
            (Control::new(cluster), format!("{VOLUME_PREFIX}{:08x}", rand::random::<u32>()));
        let record =
            control.create_volume(&name, blocks).context("cannot make the benchmark's volume")?;
        let made = Self { control, record };
        made.control.set_compression(&made.record, true)?;
        Ok(made)
    }
}

impl Drop for ScratchVolume {
    fn drop(&mut self) {
        if let Err(cause) = self.control.delete_volume(&self.record) {
            note(&format!("{cause}; later, run `onecopy volume delete {}`", self.record.name));
        }
    }
}
