//! The `onecopy` command line: one binary for every role and tool.
//!
//! Results go to standard output, as tables or as JSON, and everything else to standard error. A
//! failure exits non-zero with its cause and the next step.

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};
use tracing_subscriber::EnvFilter;

/// Extends a database's buffer cache into the RAM of its mirrored storage servers.
#[derive(Parser)]
#[command(version, after_help = "New here? Run `onecopy demo`.")]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

/// The options that every command takes, anywhere on the line.
#[derive(clap::Args)]
#[command(next_help_heading = "Options of every command")]
struct Global {
    /// The cluster file, as `up` or `init` wrote it
    #[arg(long, global = true, env = "ONECOPY_CLUSTER", value_name = "FILE")]
    cluster: Option<PathBuf>,
    /// Print JSON instead of tables
    #[arg(long, global = true)]
    json: bool,
}

#[derive(Subcommand)]
enum Command {}

fn run(command: Command, _global: &Global) -> Result<()> {
    match command {}
}

#[allow(unreachable_code, unused_variables)]
fn main() -> ExitCode {
    let Cli { global, command } = Cli::parse();
    log_to_stderr();
    match run(command, &global) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let _ = writeln!(io::stderr(), "error: {error:#}");
            ExitCode::FAILURE
        }
    }
}

fn log_to_stderr() {
    let filter = EnvFilter::try_from_env("ONECOPY_LOG").unwrap_or_else(|_| "warn".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(io::stderr().is_terminal())
        .with_writer(io::stderr)
        .log_internal_errors(false)
        .init();
}
