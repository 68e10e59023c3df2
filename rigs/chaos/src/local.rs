//! A whole run on this machine: start, inject, read back, check.

use std::{fs, mem, path};

use anyhow::{Context, Result, bail, ensure};
use onecopy_check::{Report, Verdict};
use onecopy_launch::Stop;
use onecopy_os::clock;
use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::damage::Damage;
use crate::inject::Injection;
use crate::kind::Kind;
use crate::node_process::NodeProcess;
use crate::options::{CheckOptions, LocalOptions};
use crate::stage::Stage;

struct Run<'a> {
    options: &'a LocalOptions,
    stage: Stage,
    audits: Verdict,
    audited: usize,
}

pub fn run(options: &LocalOptions) -> Result<Report> {
    let fits = |kind: &Kind| options.servers > 2 || !kind.moves_shards();
    ensure!(options.kinds.iter().all(fits), "shards can move only with --servers 3 or more");
    let mut kinds = if options.kinds.is_empty() { Kind::all() } else { options.kinds.clone() };
    kinds.retain(fits);
    if let Some(kind) = kinds.iter().find(|kind| !kind.is_available()) {
        bail!("only a debug build can inject {kind}; use `cargo run -- chaos`");
    }
    let seed = options.seed.unwrap_or_else(|| rand::random::<u16>().into());
    let dir =
        path::absolute(options.dir.clone().unwrap_or_else(|| format!("chaos-{seed}").into()))?;
    fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
    let is_new = fs::read_dir(&dir)?.next().is_none();
    ensure!(is_new, "{} is not empty; remove it, or choose another --dir", dir.display());
    eprintln!("seed {seed}; records and logs are in {}", dir.display());

    let stop = Stop::on_first_signal()?;
    let is_quiet = options.faults == Some(0);
    let stage = Stage::start(&dir, options, if is_quiet { &[] } else { &kinds })?;
    let mut run = Run { options, stage, audits: Verdict::on("P1, P4 audits"), audited: 0 };
    let mut recovery = Verdict::on("P2 recovery");
    recovery.examined = "every process ran on or came back, and every shard got in sync".into();
    let injected = run.inject_all(&kinds, seed, &stop);
    let steadiness = is_quiet.then(|| run.no_failover());
    let stopped = NodeProcess::finish(mem::take(&mut run.stage.nodes));
    if let Err(error) = injected.and(stopped).and_then(|()| run.read_back()) {
        recovery.violated(|| format!("{error:#}"));
    }
    if stop.is_asked() {
        recovery.not_checked = Some("the run was interrupted".into());
    }
    run.stage.cluster.stop();

    let checked = crate::check(&CheckOptions { dirs: vec![dir], faults: None, timeline: None });
    let mut report = checked.with_context(|| recovery.to_string())?;
    run.audits.examined = format!("{} scans of every cache and of both mirrors", run.audited);
    report.verdicts.extend([run.audits, recovery].into_iter().chain(steadiness));
    report.verdicts.extend(run.stage.damage.take().into_iter().flat_map(Damage::verdicts));
    if report.passed() {
        run.stage.clear()?;
    }
    Ok(report)
}

impl Run<'_> {
    fn inject_all(&mut self, kinds: &[Kind], seed: u64, stop: &Stop) -> Result<()> {
        let LocalOptions { faults, calm, .. } = *self.options;
        let (count, mut rng) = (faults.unwrap_or(kinds.len()), StdRng::seed_from_u64(seed));
        let schedule = Kind::schedule(kinds, count, StdRng::from_rng(&mut rng));
        self.stage.settle()?;
        for (number, kind) in (1..).zip(schedule.take_while(|_| !stop.is_asked())) {
            if kind.needs_proxies() && self.stage.has_old_files {
                self.stage.restart_on_new_files().context("while processes got new files")?;
            }
            stop.sleep(calm);
            let name = format!("fault {number} of {count}, {kind}");
            let fault = Injection::plan(&mut self.stage, kind, self.options, &mut rng).perform();
            let fault = fault.with_context(|| format!("during {name}"))?;
            let name = format!("{name} ({})", fault.target);
            if let Some(damage) = self.stage.damage.as_mut().filter(|_| kind.damages()) {
                damage.check(&self.stage.cluster, &name)?;
            }
            self.stage.settle().with_context(|| format!("after {name}"))?;
            let (lasted, healed) = (fault.end - fault.start, clock::now() - fault.end);
            eprintln!("{name}: lasted {lasted:.1?}, healed in {healed:.1?}");
            self.audit(&name);
        }
        stop.sleep(calm);
        self.audit("the load");
        Ok(())
    }

    /// Load alone must not make a server seem to have failed.
    fn no_failover(&self) -> Verdict {
        let mut verdict = Verdict::on("no false failover");
        let servers = onecopy_inspect::status(self.stage.cluster.file()).servers;
        verdict.examined = format!("the counters of {} servers", servers.len());
        for server in servers.iter().filter(|it| it.pid.is_none() || it.counters.failovers > 0) {
            let (id, shards) = (server.id, server.counters.failovers);
            verdict.violated(|| format!("server {id} is silent, or failed over {shards} shards"));
        }
        verdict
    }

    /// After a crash of every process, only what is on disk can answer.
    fn read_back(&mut self) -> Result<()> {
        let everyone = [self.stage.servers(), self.stage.coordinators()].concat();
        self.stage.kill(&everyone)?;
        self.stage.revive(&everyone)?;
        self.stage.settle().context("after the last restart")?;
        NodeProcess::read_back(self.stage.direct.clone())?;
        self.audit("the last restart");
        Ok(())
    }

    /// Only an audit that reached every process counts, but any may find damage. A killed node
    /// stays on the servers' lists until its lease has run out, so some will not.
    fn audit(&mut self, after: &str) {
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
