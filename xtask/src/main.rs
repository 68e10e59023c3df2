//! Developers' chores. `docs/testing.md` describes them.

mod cores;
mod next;
mod prepare;
mod runner;
mod suite;
mod times;
mod train;

use std::env;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::LazyLock;

use anyhow::{Result, bail};
use xshell::{Shell, cmd};

const USAGE: &str = "usage:
  cargo xtask test [NEXTEST ARGUMENTS]           the tests that need no other program
  cargo xtask test --full [NEXTEST ARGUMENTS]    the lints and all tests; needs Debian and root
  cargo xtask postgres                           builds PostgreSQL for tests/postgres
  cargo xtask next                               builds an invented next release, to upgrade to
  cargo xtask formats                            records the messages and formats of an unreleased version
  cargo xtask times                              where the time of the last run went
  cargo xtask train                              records the counts that guide a release build";

/// Cargo's target directory.
static TARGET: LazyLock<PathBuf> = LazyLock::new(|| {
    let program = env::current_exe().expect("/proc is mounted");
    program.ancestors().nth(2).expect("this is TARGET/debug/xtask").into()
});

fn main() -> Result<ExitCode> {
    let arguments = Vec::from_iter(env::args().skip(1));
    match &Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["test", "--full", selection @ ..] => suite::run_full(selection)?,
        ["test", selection @ ..] => suite::run(&[], selection)?,
        ["postgres"] => prepare::build_postgres(&shell()?)?,
        ["next"] => next::build(&shell()?)?,
        ["formats"] => record_formats(&shell()?)?,
        ["times"] => times::report()?,
        ["train"] => train::run(&shell()?)?,
        ["runner", program, arguments @ ..] => return runner::run(program, arguments),
        _ => bail!(USAGE),
    }
    Ok(ExitCode::SUCCESS)
}

fn record_formats(sh: &Shell) -> Result<()> {
    let test = cmd!(sh, "cargo test --quiet --package xtask --test formats");
    Ok(test.env("ONECOPY_RECORD_FORMATS", "1").run()?)
}

/// A shell at the top of the repository, which finds the programs in `TARGET/tools`.
fn shell() -> Result<Shell> {
    let shell = Shell::new()?;
    shell.change_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    shell.set_var("PATH", format!("{}/tools/usr/bin:{}", TARGET.display(), shell.var("PATH")?));
    Ok(shell)
}
