//! One run of the tests, each in its own process. `.config/nextest.toml` orders and weighs them.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::thread;

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::{TARGET, prepare, shell, times};

const FULL: [&str; 2] = ["--profile=full", "--run-ignored=all"];
/// With fewer cores, a few busy tests at once would starve the rest, so nothing overlaps.
const MANY_CORES: usize = 16;

/// A lint that fails stops no test, so that one run shows all that is wrong.
pub fn run_full(selection: &[&str]) -> Result<()> {
    let cores = thread::available_parallelism()?.get();
    if cores < MANY_CORES || !selection.is_empty() {
        let prepared = beside(prepare::lints, prepare::builds);
        return run(&FULL, selection).and(prepared);
    }
    beside(prepare::lints, || {
        let built = prepare::builds();
        run_in_passes(cores).and(built)
    })
}

pub fn run(options: &[&str], selection: &[&str]) -> Result<()> {
    begin()?;
    // These come first, so that the output ends with the causes of any failures.
    let examples = if selection.is_empty() { run_examples() } else { Ok(()) };
    Pass::run(&[options, selection].concat())?.result().and(examples)
}

/// First all that no crowd can fail, then the tests with cores of their own, and then the others.
///
/// Idle priority does not keep the first from harming the rest: a virtual machine whose cores are
/// all busy gets less of each from its host.
fn run_in_passes(cores: usize) -> Result<()> {
    begin()?;
    let pass = |filter: &str, at_once: usize| {
        Pass::run(&[&FULL[..], &["-E", filter, "--test-threads", &at_once.to_string()]].concat())
    };
    let (mut computed, mut passes) = (Vec::new(), Vec::new());
    let compute = || {
        computed.push(pass("group(background)", cores)?);
        run_examples()
    };
    let ran = beside(compute, || {
        passes.push(pass("group(any-*)", cores)?);
        Ok(())
    });
    passes.extend(computed);
    passes.push(pass("group(cores-*)", cores)?);
    passes.push(pass("not (group(cores-*) | group(any-*) | group(background))", cores)?);
    passes.iter().for_each(|pass| eprint!("{}", pass.summary));
    passes.iter().flat_map(Pass::panics).for_each(|line| eprintln!("{line:.300}"));
    passes.iter().try_for_each(Pass::result).and(ran)
}

/// `spare` and its children get only the time in which a core would otherwise be idle.
fn beside(
    spare: impl FnOnce() -> Result<()> + Send,
    work: impl FnOnce() -> Result<()>,
) -> Result<()> {
    thread::scope(|scope| {
        let spare = scope.spawn(|| {
            let (sh, thread) = (shell()?, rustix::thread::gettid().to_string());
            cmd!(sh, "chrt --idle --pid 0 {thread}").quiet().run()?;
            spare()
        });
        work().and(spare.join().expect("no job panics"))
    })
}

/// One call of nextest.
struct Pass {
    has_passed: bool,
    /// The end of its output, with the causes of any failures.
    summary: String,
}

impl Pass {
    fn run(arguments: &[&str]) -> Result<Self> {
        let sh = shell()?;
        let runner =
            format!("target.'cfg(unix)'.runner = [{:?}, 'runner']", TARGET.join("debug/xtask"));
        let tests = cmd!(sh, "cargo nextest run --workspace --config {runner} {arguments...}");
        let mut nextest = Command::from(tests).stderr(Stdio::piped()).spawn()?;
        let mut summary = String::new();
        for line in BufReader::new(nextest.stderr.take().expect("it is piped")).split(b'\n') {
            let line = String::from_utf8_lossy(&line?).into_owned() + "\n";
            eprint!("{line}");
            if !summary.is_empty() || line.trim_start().starts_with("Summary [") {
                summary += &line;
            }
        }
        Ok(Self { has_passed: nextest.wait()?.success(), summary })
    }

    /// Each panic with the start of its message, which the processes' logs would bury.
    fn panics(&self) -> impl Iterator<Item = &str> {
        let mut left = 0_usize;
        self.summary.lines().filter(move |line| {
            left = if line.contains(" panicked at ") { 3 } else { left.saturating_sub(1) };
            left > 0
        })
    }

    fn result(&self) -> Result<()> {
        ensure!(self.has_passed, "the tests have failed");
        Ok(())
    }
}

fn begin() -> Result<()> {
    install_nextest(&shell()?)?;
    Ok(times::clear()?)
}

fn run_examples() -> Result<()> {
    let sh = shell()?;
    Ok(cmd!(sh, "cargo test --quiet --workspace --doc").run()?)
}

fn install_nextest(sh: &Shell) -> Result<()> {
    // This fails too if it is older than the configuration asks.
    if cmd!(sh, "cargo nextest show-config version").output().is_err() {
        let root = TARGET.join("tools/usr");
        cmd!(sh, "cargo install --locked --debug --root {root} cargo-nextest@0.9.143").run()?;
    }
    Ok(())
}
