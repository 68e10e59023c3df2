//! Starts the programs that are compared, and reads what they print. None outlives its handle.

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use onecopy_compare::{Report, bench};
use onecopy_launch::{Port, Process, spawn_tied};
use tempfile::TempDir;

use crate::Figures;
use crate::peers::Dialect;

const START_CHECKS: u32 = 500;
const START_CHECK_GAP: Duration = Duration::from_millis(20);

/// The directory that holds this workspace's release build.
pub struct Programs(PathBuf);

/// A cluster that `onecopy up` runs on tmpfs.
pub struct Cluster {
    pub file: PathBuf,
    _up: Process,
    _dir: TempDir,
}

impl Programs {
    pub fn build() -> Result<Self> {
        ensure!(!cfg!(debug_assertions), "a debug build times nothing of use; add --release");
        let build = "build --release -p onecopy -p onecopy-net --bin onecopy --example echo";
        output(command(env!("CARGO"), build))?;
        Ok(Self(env::current_exe()?.with_file_name("")))
    }

    pub fn up(&self, flags: &str) -> Result<Cluster> {
        let dir = TempDir::with_prefix_in("onecopy-compare-", "/dev/shm")?;
        let mut up = command(self.0.join("onecopy"), &format!("up {flags}"));
        up.arg("--dir").arg(dir.path());
        let (mut up, mut line) = (Process(spawn_tied(up)?), String::new());
        BufReader::new(up.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        ensure!(line.starts_with("ready"), "`onecopy up {flags}` failed");
        Ok(Cluster { file: dir.path().join("cluster.toml"), _up: up, _dir: dir })
    }

    /// The waits are those of RAM hits.
    pub fn bench(&self, cluster: &Cluster, flags: &str) -> Result<Figures> {
        let mut run = bench(&self.0.join("onecopy"), &cluster.file, flags);
        run.stdout(Stdio::piped());
        let report = Report::of(spawn_tied(run)?.wait_with_output()?)?;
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

/// Starts memcached or Valkey on loopback, with one serving thread.
pub fn peer(dialect: Dialect) -> Result<(Process, SocketAddr)> {
    let address = Port::claim_any(1)?[0].address();
    let (program, flags) = match dialect {
        Dialect::Memcached => ("memcached", "-u nobody -t 1 -m 1024 -l 127.0.0.1 -p"),
        Dialect::Valkey => ("valkey-server", "--save  --loglevel nothing --bind 127.0.0.1 --port"),
    };
    let process = spawn_tied(command(program, &format!("{flags} {}", address.port())));
    let process = Process(process.with_context(|| format!("cannot start {program}; install it"))?);
    for _ in 0..START_CHECKS {
        if TcpStream::connect(address).is_ok() {
            return Ok((process, address));
        }
        thread::sleep(START_CHECK_GAP);
    }
    bail!("{program} does not listen on {address}")
}

/// Two spaces in a row make an empty argument.
fn command(program: impl Into<PathBuf>, arguments: &str) -> Command {
    let mut command = Command::new(program.into());
    command.args(arguments.trim().split(' ')).stdin(Stdio::null()).stdout(Stdio::piped());
    command
}

fn output(command: Command) -> Result<String> {
    let line = format!("{command:?}");
    let output = spawn_tied(command)?.wait_with_output()?;
    ensure!(output.status.success(), "{line} failed");
    Ok(String::from_utf8(output.stdout)?)
}
