//! One build of `onecopy`. It is driven only through its command line, as it may be another release.

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fmt, fs, process, thread};

use anyhow::{Context, Result, ensure};
use onecopy_compare::{CLUSTER_TIMEOUT, Report};
use onecopy_launch::{Process, Stop, UsageMeter, spawn_tied};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::programs::{command, command_on, output};
use crate::sampler::Sampler;

pub const TMPFS: &str = "/dev/shm";

#[derive(Clone)]
pub struct Build {
    path: PathBuf,
    /// What each of its clusters is started with.
    up_flags: String,
}

/// How a cluster is to be run.
#[derive(Clone, Default)]
pub struct Layout {
    /// For `up`.
    pub flags: String,
    /// For builds that have the setting, and were not given it.
    pub threads: Option<usize>,
    /// The data is on tmpfs without this directory.
    pub disk: Option<PathBuf>,
    pub is_encrypted: bool,
    /// The cores of the servers, or none for any.
    pub cores: Vec<usize>,
}

/// A cluster that `onecopy up` runs.
pub struct Cluster {
    pub file: PathBuf,
    pub binary: PathBuf,
    up: Process,
    _dir: TempDir,
}

impl Build {
    pub fn at(path: PathBuf) -> Self {
        Self { path, up_flags: String::new() }
    }

    /// A path, and after a space any flags for `up`.
    pub fn parse(text: &str) -> Result<Self, String> {
        let (path, flags) = text.split_once(' ').unwrap_or((text, ""));
        let build = Self { path: path.into(), up_flags: flags.into() };
        build.path.is_file().then_some(build).ok_or(format!("there is no file {path}"))
    }

    /// Another program of the same build.
    pub fn beside(&self, name: &str) -> PathBuf {
        self.path.with_file_name(name)
    }

    pub fn has_threads(&self) -> Result<bool> {
        Ok(output(command(&self.path, "up --help"))?.contains("--threads"))
    }

    pub fn up(&self, layout: &Layout) -> Result<Cluster> {
        let parent = layout.disk.as_deref().unwrap_or(Path::new(TMPFS));
        let dir = TempDir::with_prefix_in(dir_prefix(), parent)?;
        let file = dir.path().join("cluster.toml");
        let mut flags = format!("up {}", layout.flags);
        if let Some(threads) = layout.threads
            && !self.up_flags.contains("--threads")
            && self.has_threads()?
        {
            flags += &format!(" --threads {threads}");
        }
        let start = || {
            let mut up = command_on(&layout.cores, &self.path, &flags);
            up.args(self.up_flags.split_whitespace()).arg("--dir").arg(dir.path());
            wait_until_ready(up, &dir.path().join("up.log"))
        };
        let mut up = start()?;
        if layout.is_encrypted {
            // `up` has no flag for it, but keeps to the file that it finds.
            stop_in_order(&mut up)?;
            let text = fs::read_to_string(&file)?;
            let others = text.lines().filter(|line| !line.starts_with("encryption"));
            let others = Vec::from_iter(others).join("\n");
            fs::write(&file, format!("encryption = \"always\"\n{others}\n"))?;
            up = start()?;
        }
        Ok(Cluster { file, binary: self.path.clone(), up, _dir: dir })
    }
}

impl fmt::Display for Build {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(format!("{} {}", self.path.display(), self.up_flags).trim_end())
    }
}

fn stop_in_order(Process(up): &mut Process) -> Result<()> {
    kill_process(Pid::from_child(up), Signal::TERM)?;
    Ok(up.wait().map(drop)?)
}

fn dir_prefix() -> String {
    format!("onecopy-compare-{}-", process::id())
}

/// Has SIGINT and SIGTERM delete the clusters' data, which can fill tmpfs, before they end this
/// process and with it the clusters.
pub fn clean_up_on_signal(disk: PathBuf) -> Result<()> {
    let stop = Stop::on_signal()?;
    thread::spawn(move || {
        while !stop.is_asked() {
            thread::sleep(Duration::from_millis(200));
        }
        let entries =
            [PathBuf::from(TMPFS), disk].into_iter().flat_map(fs::read_dir).flatten().flatten();
        for entry in
            entries.filter(|it| it.file_name().to_string_lossy().starts_with(&dir_prefix()))
        {
            let _ = fs::remove_dir_all(entry.path());
        }
        process::exit(1);
    });
    Ok(())
}

/// Its remarks go to `log`, as it tells at length of each server that a goal stops.
fn wait_until_ready(mut up: Command, log: &Path) -> Result<Process> {
    up.stderr(fs::File::create(log)?);
    let (text, mut line) = (format!("{up:?}"), String::new());
    let mut up = Process(spawn_tied(up)?);
    BufReader::new(up.0.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
    ensure!(line.starts_with("ready"), "{text} failed: {}", fs::read_to_string(log)?);
    Ok(up)
}

/// A run of `onecopy bench` that is under way.
pub struct Bench {
    process: Child,
    sampler: Sampler,
}

impl Bench {
    pub fn is_running(&mut self) -> Result<bool> {
        Ok(self.process.try_wait()?.is_none())
    }

    pub fn finish(self) -> Result<Report> {
        let mut report = Report::of(self.process.wait_with_output()?)?;
        self.sampler.add_to(&mut report)?;
        Ok(report)
    }
}

impl Cluster {
    pub fn bench(&self, flags: &str) -> Result<Report> {
        self.start_bench(&[], flags)?.finish()
    }

    /// With its nodes on `cores`, or on any if there are none.
    pub fn start_bench(&self, cores: &[usize], flags: &str) -> Result<Bench> {
        let status = self.status()?;
        let meter = UsageMeter::new(&status.pids("servers"), &status.pids("coordinators"));
        let process = spawn_tied(self.command(cores, &format!("bench {flags}")))?;
        Ok(Bench { process, sampler: Sampler::start(meter) })
    }

    /// Lets each process end by itself, which a drop does not.
    pub fn stop(mut self) -> Result<()> {
        stop_in_order(&mut self.up)
    }

    /// Has a server hand its shards over and stop.
    pub fn stop_server(&self, id: usize) -> Result<()> {
        kill_process(self.server(id)?, Signal::TERM)?;
        let started = Instant::now();
        loop {
            let status = self.status()?;
            let leads = (0..).map_while(|id| status.figure(&format!("/servers/{id}/leads")).ok());
            if status.figure(&format!("/servers/{id}/pid")).is_err()
                && leads.sum::<f64>() == status.figure("/shards/total")?
            {
                return Ok(());
            }
            ensure!(started.elapsed() < CLUSTER_TIMEOUT, "nobody took server {id}'s shards");
            thread::sleep(Duration::from_millis(50));
        }
    }

    pub fn status(&self) -> Result<Report> {
        Report::of(spawn_tied(self.command(&[], "status"))?.wait_with_output()?)
    }

    /// Runs one, whatever it finds. It is incomplete while nodes come and go.
    pub fn audit(&self) -> Result<()> {
        Ok(spawn_tied(self.command(&[], "audit"))?.wait_with_output().map(drop)?)
    }

    /// Its process, which stays this cluster's child until `up` sees it end.
    pub fn server(&self, id: usize) -> Result<Pid> {
        let pid = self.status()?.figure(&format!("/servers/{id}/pid"))?;
        Pid::from_raw(pid as i32).context("a server has no process")
    }

    fn command(&self, cores: &[usize], arguments: &str) -> Command {
        let mut command = command_on(cores, &self.binary, arguments);
        command.args(["--json", "--cluster"]).arg(&self.file).stderr(Stdio::piped());
        command
    }
}
