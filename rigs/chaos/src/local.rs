//! A whole run on this machine: start, inject, read back, check.

use std::path::Path;
use std::time::Duration;
use std::{env, fs, mem, path};

use anyhow::{Context, Result, ensure};
use onecopy_check::record::Subject;
use onecopy_check::{Fault, Report, Verdict, values};
use onecopy_cluster::Control;
use onecopy_launch::Stop;
use onecopy_os::clock;
use onecopy_wire::BLOCK_SIZE;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::damage::Damage;
use crate::inject::Injection;
use crate::kind::Kind;
use crate::load::Load;
use crate::mixed::{self, Crowd, Mix, MixedLoad};
use crate::node::Task;
use crate::node_process::NodeProcess;
use crate::options::{CheckOptions, LocalOptions};
use crate::party::{GATEWAYS, Party};
use crate::stage::{Setup, Stage};
use crate::upkeep::hastened;

const VOLUME: &str = "chaos";
const FLASH_LATENCY: Duration = Duration::from_micros(250);

struct Run<'a> {
    options: &'a LocalOptions,
    kinds: Vec<Kind>,
    seed: u64,
    stop: Stop,
    stage: Stage,
    faults: Vec<Fault>,
    audits: Verdict,
    audited: usize,
    recovery: Verdict,
}

pub fn run(options: &LocalOptions) -> Result<Report> {
    let kinds = kinds(options)?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u16>().into());
    let dir =
        path::absolute(options.dir.clone().unwrap_or_else(|| format!("chaos-{seed}").into()))?;
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let is_new = fs::read_dir(&dir)?.next().is_none();
    ensure!(is_new, "{} is not empty; remove it, or choose another --dir", dir.display());
    eprintln!("seed {seed}; records and logs are in {}", dir.display());

    let stop = Stop::on_first_signal()?;
    let kinds = if options.faults == Some(0) { Vec::new() } else { kinds };
    let stage = Stage::start(&dir, &setup(options, &kinds)?)?;
    let (audits, recovery) = (Verdict::on("P1, P4 audits"), Verdict::on("P2 recovery"));
    let mut run =
        Run { options, kinds, seed, stop, stage, faults: Vec::new(), audits, audited: 0, recovery };
    run.recovery.examined = "every process ran on or came back, and every shard got in sync".into();
    let mut report = match options.mixed {
        Some(mix) => run.under_mixed_load(mix)?,
        None => run.under_nodes(&dir)?,
    };
    if run.stop.is_asked() {
        run.recovery.not_checked = Some("the run was interrupted".into());
    }
    run.audits.examined = format!("{} scans of every cache and of both mirrors", run.audited);
    report.verdicts.extend([run.audits, run.recovery]);
    report.verdicts.extend(run.stage.damage.take().into_iter().flat_map(Damage::verdicts));
    if report.passed() {
        run.stage.clear()?;
    }
    Ok(report)
}

fn kinds(options: &LocalOptions) -> Result<Vec<Kind>> {
    let (is_mixed, fits) =
        (options.mixed.is_some(), |kind: &Kind| options.servers > 2 || !kind.moves_shards());
    ensure!(options.kinds.iter().all(fits), "shards can move only with --servers 3 or more");
    for kind in &options.kinds {
        ensure!(
            kind.is_available(),
            "only a debug build can inject {kind}; use `cargo run -- chaos`"
        );
        ensure!(
            kind.suits(is_mixed),
            "{kind} runs only {} --mixed",
            if is_mixed { "without" } else { "with" }
        );
    }
    let mut kinds =
        if options.kinds.is_empty() { Kind::usual(is_mixed) } else { options.kinds.clone() };
    kinds.retain(fits);
    Ok(kinds)
}

fn setup(options: &LocalOptions, kinds: &[Kind]) -> Result<Setup> {
    let program = |named: &Option<_>| named.as_ref().map_or_else(env::current_exe, path::absolute);
    let mut setup = Setup::new(program(&options.release)?, options.servers);
    setup.next_release = program(&options.next_release)?;
    setup.settings = [hastened(kinds), options.set.clone()].concat();
    if options.mixed.is_none() {
        setup.is_mixed = false;
        setup.is_proxied = kinds.iter().any(|kind| kind.needs_proxies());
        setup.spec.ram = Some(options.size()? / 4 / u64::from(options.servers));
        setup.spec.flash_latency = Some(FLASH_LATENCY);
    }
    Ok(setup)
}

impl Run<'_> {
    /// Each node is a process, which records to a file in `dir`.
    fn under_nodes(&mut self, dir: &Path) -> Result<Report> {
        let direct = self.create_volume(dir)?;
        if self.kinds.iter().any(|kind| kind.damages()) {
            let at_rest = self.options.size()? / 2 / BLOCK_SIZE as u64;
            self.stage.damage = Some(Damage::prepare(self.stage.cluster.file(), at_rest)?);
        }
        self.stage.start_nodes(self.options.nodes.into(), &direct)?;
        let injected = self.inject_all(None);
        let steadiness = self.no_failover();
        let stopped = NodeProcess::finish(mem::take(&mut self.stage.nodes));
        let read_back =
            injected.and(stopped).and_then(|()| self.read_back(|_| NodeProcess::read_back(direct)));
        self.conclude(read_back);

        let checked =
            crate::check(&CheckOptions { dirs: vec![dir.into()], faults: None, timeline: None });
        let mut report = checked.with_context(|| self.recovery.to_string())?;
        report.verdicts.extend(steadiness);
        Ok(report)
    }

    /// Gives the task of a node that reaches the cluster directly.
    fn create_volume(&self, dir: &Path) -> Result<Task> {
        let control = Control::new(self.stage.cluster.file());
        let volume = control.create_volume(VOLUME, self.options.size()? / BLOCK_SIZE as u64)?;
        control.set_compression(&volume, true)?;
        let subject = Subject { volume: volume.id, shards: control.map()?.shards.len() as u32 };
        Load::new(subject, volume.blocks)?;
        Ok(Task {
            name: "the final pass".into(),
            cluster_file: self.stage.cli.file.clone(),
            subject,
            records: dir.into(),
            load: Some(self.options.load),
        })
    }

    fn under_mixed_load(&mut self, mix: Mix) -> Result<Report> {
        if self.kinds.contains(&Kind::UpgradeFirstHalf) {
            // So that there are libraries of both releases.
            self.stage.upgraded.insert(Party::Gateway(GATEWAYS - 1));
        }
        let shards = mixed::make_volume(&self.stage.cli)?;
        let load = MixedLoad::on(&mut self.stage, mix, &shards)?;
        let injected = self.inject_all(load.crowd.as_ref());
        let steadiness = self.no_failover();
        let mut record = load.stop();
        record.merge(mem::take(&mut self.stage.caller.record));
        self.audit("the last call");
        let read_back = injected.and_then(|()| {
            let ended = self.stage.take_ended();
            ensure!(ended.is_empty(), "{ended:?} stopped unbidden");
            self.read_back(|stage| {
                mixed::final_reads(&stage.cli.file).map(|it| record.calls.extend(it))
            })
        });
        self.conclude(read_back);

        mixed::tally::print();
        let mut report = values::check(&record, &self.faults, &shards);
        report.verdicts.extend(steadiness);
        Ok(report)
    }

    fn inject_all(&mut self, crowd: Option<&Crowd>) -> Result<()> {
        let LocalOptions { faults, calm, .. } = *self.options;
        let (count, mut rng) =
            (faults.unwrap_or(self.kinds.len()), StdRng::seed_from_u64(self.seed));
        let shuffler = (!self.stage.is_mixed).then(|| StdRng::from_rng(&mut rng));
        self.stage.settle()?;
        for (number, kind) in (1..).zip(Kind::schedule(self.kinds.clone(), count, shuffler)) {
            if self.stop.is_asked() {
                break;
            }
            if kind.needs_proxies() && self.stage.has_old_files {
                self.stage.restart_on_new_files().context("while processes got new files")?;
            }
            let injection = Injection::plan(&mut self.stage, kind, self.options, &mut rng);
            crowd.inspect(|crowd| injection.gather(crowd));
            self.stop.sleep(calm);
            let name = format!("fault {number} of {count}, {kind}");
            let fault =
                injection.perform(&mut self.faults).with_context(|| format!("during {name}"))?;
            let name = format!("{name} ({})", fault.target);
            if let Some(damage) = self.stage.damage.as_mut().filter(|_| kind.damages()) {
                damage.check(&self.stage.cluster, &name)?;
            }
            self.stage.settle().with_context(|| format!("after {name}"))?;
            let (lasted, healed) = (fault.end - fault.start, clock::now() - fault.end);
            eprintln!("{name}: lasted {lasted:.1?}, healed in {healed:.1?}");
            self.audit(&name);
        }
        self.stop.sleep(calm);
        self.audit("the load");
        Ok(())
    }

    /// Load alone must not make a server seem to have failed.
    fn no_failover(&self) -> Option<Verdict> {
        if !self.kinds.is_empty() {
            return None;
        }
        let mut verdict = Verdict::on("no false failover");
        let servers = onecopy_inspect::status(self.stage.cluster.file()).servers;
        verdict.examined = format!("the counters of {} servers", servers.len());
        for server in servers.iter().filter(|it| it.pid.is_none() || it.counters.failovers > 0) {
            let (id, shards) = (server.id, server.counters.failovers);
            verdict.violated(|| format!("server {id} is silent, or failed over {shards} shards"));
        }
        Some(verdict)
    }

    /// After a crash of every process, only what is on disk can answer.
    fn read_back(&mut self, read: impl FnOnce(&Stage) -> Result<()>) -> Result<()> {
        self.stage.restart_cluster().context("after the last restart")?;
        read(&self.stage)?;
        self.audit("the last restart");
        Ok(())
    }

    fn conclude(&mut self, result: Result<()>) {
        if let Err(error) = result {
            self.recovery.violated(|| format!("{error:#}"));
        }
        self.stage.cluster.stop();
    }

    /// Only an audit that reached every process counts, but any may find damage. A killed node
    /// stays on the servers' lists until its lease has run out, so some will not. The mixed load waits for one that does.
    fn audit(&mut self, after: &str) {
        if self.stage.is_mixed {
            return match self.stage.cli.audit() {
                Ok(()) => self.audited += 1,
                Err(error) => self.audits.violated(|| format!("after {after}, {error}")),
            };
        }
        let audit = onecopy_inspect::audit(self.stage.cluster.file());
        self.audited += usize::from(audit.unreachable.is_empty());
        if audit.found_damage() {
            self.audits
                .violated(|| format!("after {after}, {audit}:\n  {}", audit.findings.join("\n  ")));
        }
        let missed = audit.unreachable.first().map(|it| format!("{}: {}", it.node, it.cause));
        self.audits.not_checked = missed.map(|it| format!("the last audit missed {it}"));
    }
}
