//! One run of the tests, each in its own process. `.config/nextest.toml` orders and weighs them.

use anyhow::Result;
use xshell::{Shell, cmd};

use crate::{TARGET, prepare, shell, times};

pub fn run_full(selection: &[&str]) -> Result<()> {
    // A lint that fails stops no test, so that one run shows all that is wrong.
    let prepared = prepare::all();
    run(&["--profile=full", "--run-ignored=all"], selection).and(prepared)
}

pub fn run(options: &[&str], selection: &[&str]) -> Result<()> {
    let sh = shell()?;
    install_nextest(&sh)?;
    times::clear()?;
    let runner =
        format!("target.'cfg(unix)'.runner = [{:?}, 'runner']", TARGET.join("debug/xtask"));
    let tests = cmd!(sh, "cargo nextest run --workspace {options...} {selection...}");
    // These come first, so that the output ends with the causes of any failures.
    let examples =
        selection.is_empty().then(|| cmd!(sh, "cargo test --quiet --workspace --doc").run());
    tests.args(["--config", &runner]).run()?;
    Ok(examples.unwrap_or(Ok(()))?)
}

fn install_nextest(sh: &Shell) -> Result<()> {
    // This fails too if it is older than the configuration asks.
    if cmd!(sh, "cargo nextest show-config version").output().is_err() {
        let root = TARGET.join("tools/usr");
        cmd!(sh, "cargo install --locked --debug --root {root} cargo-nextest@0.9.143").run()?;
    }
    Ok(())
}
