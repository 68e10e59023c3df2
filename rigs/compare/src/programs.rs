//! Starts the programs that are compared, and reads what they print. None outlives its handle.

use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use onecopy_compare::Report;
use onecopy_launch::{Port, Process, spawn_tied};

use crate::Figures;
use crate::onecopy::{Build, Cluster, Layout};
use crate::peers::Dialect;

const START_CHECKS: u32 = 500;
const START_CHECK_GAP: Duration = Duration::from_millis(20);

/// The directory that holds this workspace's release build.
pub struct Programs(PathBuf);

impl Programs {
    pub fn build() -> Result<Self> {
        ensure!(!cfg!(debug_assertions), "a debug build times nothing of use; add --release");
        let build = "build --release -p onecopy -p onecopy-net --bin onecopy --example echo";
        output(command(env!("CARGO"), build))?;
        Ok(Self(env::current_exe()?.with_file_name("")))
    }

    pub fn up(&self, flags: &str) -> Result<Cluster> {
        Build::at(self.0.join("onecopy")).up(&Layout { flags: flags.into(), ..Layout::default() })
    }

    /// The waits are those of RAM hits.
    pub fn bench(&self, cluster: &Cluster, flags: &str) -> Result<Figures> {
        let report = cluster.bench(flags)?;
        Ok(Figures {
            reads_per_s: report.figure("/reads_per_s")? as u32,
            p50_us: report.figure("/latency_us/ram_hit/p50")?.round() as u32,
            p99_us: report.figure("/latency_us/ram_hit/p99")?.round() as u32,
            server_cpu: (100.0 * report.server_cores()?) as u32,
        })
    }

    /// Its servers poll, so each counts as a whole core.
    pub fn echo(&self, servers: u32, flags: &str) -> Result<Figures> {
        let flags = format!("--servers {servers} --poll 500us --duration 2s {flags}");
        let line = output(command(self.0.join("examples/echo"), &flags))?;
        let numbers = line.split(' ').filter_map(|word| word.parse::<f64>().ok());
        match numbers.map(|number| number.round() as u32).collect::<Vec<_>>()[..] {
            [reads_per_s, p50_us, p99_us, cores] => {
                Ok(Figures { reads_per_s, p50_us, p99_us, server_cpu: 100 * servers.min(cores) })
            }
            _ => bail!("the echo printed {line:?}"),
        }
    }
}

/// Runs the bare messages.
pub fn bare(flags: &str) -> Result<Report> {
    let run = command(env::current_exe()?, &format!("bare {flags}"));
    Report::of(spawn_tied(run)?.wait_with_output()?)
}

/// Starts memcached or Valkey on loopback. Valkey always has one serving thread.
pub fn peer(dialect: Dialect, threads: usize, cores: &[usize]) -> Result<(Process, SocketAddr)> {
    let address = Port::claim_any(1)?[0].address();
    let (program, flags) = match dialect {
        Dialect::Memcached | Dialect::MemcachedSettingBack => {
            ("memcached", &format!("-u nobody -t {threads} -m 1024 -l 127.0.0.1 -p")[..])
        }
        Dialect::Valkey => ("valkey-server", "--save  --loglevel nothing --bind 127.0.0.1 --port"),
    };
    let process =
        spawn_tied(command_on(cores, Path::new(program), &format!("{flags} {}", address.port())));
    let process = Process(process.with_context(|| format!("cannot start {program}; install it"))?);
    for _ in 0..START_CHECKS {
        if TcpStream::connect(address).is_ok() {
            return Ok((process, address));
        }
        thread::sleep(START_CHECK_GAP);
    }
    bail!("{program} does not listen on {address}; is it installed?")
}

/// Two spaces in a row make an empty argument.
pub fn command(program: impl Into<PathBuf>, arguments: &str) -> Command {
    let mut command = Command::new(program.into());
    command.args(arguments.trim().split(' ')).stdin(Stdio::null()).stdout(Stdio::piped());
    command
}

/// As [`command`], kept to `cores` unless there are none.
pub fn command_on(cores: &[usize], program: &Path, arguments: &str) -> Command {
    if cores.is_empty() {
        return command(program, arguments);
    }
    let cores = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
    let mut taskset = command("taskset", &format!("-c {cores}"));
    taskset.arg(program).args(arguments.trim().split(' '));
    taskset
}

pub fn output(command: Command) -> Result<String> {
    let line = format!("{command:?}");
    let output = spawn_tied(command)?.wait_with_output()?;
    ensure!(output.status.success(), "{line} failed");
    Ok(String::from_utf8(output.stdout)?)
}
