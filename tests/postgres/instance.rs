//! One running PostgreSQL.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::{Child, Command};

use onecopy_launch::spawn_tied;
use rustix::process::{Pid, Signal, kill_process};

use crate::common::eventually;
use crate::common::process::send_signal;
use crate::site::{Site, ok, run};

pub struct Instance {
    /// Its data directory is `data-PORT`, and its log `log-PORT`.
    port: u16,
    postmaster: Child,
    log: PathBuf,
}

pub const FIRST: u16 = 5432;
/// Past the highest id that Linux gives.
const NO_PROCESS: u32 = 1 << 22;
pub const AGENT: &str = "onecopy-postgres-agent";

impl Site {
    /// Makes a data directory, with checksums, that is set up for the volume.
    pub fn initdb(&self, port: u16, settings: &str) {
        ok(&mut self
            .command(&format!("initdb --data-checksums --no-sync -U postgres data-{port}")));
        let settings = format!(
            "shared_preload_libraries = onecopy\nonecopy.cluster = '../cluster.toml'\n\
             onecopy.volume = pg\nlisten_addresses = ''\nunix_socket_directories = '..'\n{settings}\n"
        );
        fs::write(self.path(&format!("data-{port}/postgresql.auto.conf")), settings).unwrap();
    }

    pub fn postgres(&self, port: u16) -> Command {
        self.command(&format!("postgres -D data-{port} -p {port}"))
    }

    /// A start that must be refused, and say all of `expected`.
    #[track_caller]
    pub fn assert_refused(&self, port: u16, expected: &[&str]) {
        let log = self.path(&format!("log-{port}"));
        let _ = fs::remove_file(&log);
        assert!(Instance::try_start(self, port, &[]).is_none(), "it should have been refused");
        let log = fs::read_to_string(log).unwrap();
        assert!(expected.iter().all(|text| log.contains(text)), "expected {expected:?}: {log}");
    }

    /// Runs a shell's command line as PostgreSQL's user.
    #[track_caller]
    pub fn sh(&self, line: &str) -> String {
        ok(self.command("sh -ec").arg(line))
    }

    /// Adds a line to an instance's settings, where the last of a name counts.
    pub fn set(&self, port: u16, setting: &str) {
        self.sh(&format!("echo \"\n{setting}\" >>data-{port}/postgresql.auto.conf"));
    }

    /// Deletes an instance's directory, and makes it again from a volume.
    #[track_caller]
    pub fn rebuild(&self, port: u16, volume: &str) {
        let remove = format!("rm -rf data-{port}");
        eventually("the directory is gone", || run(&mut self.command(&remove)).is_ok());
        self.sh(&format!(
            "ONECOPY_CLUSTER=cluster.toml {AGENT} rebuild --volume {volume} data-{port}"
        ));
    }

    /// Ends an instance with this signal, and starts it again from the volume `pg` alone.
    #[track_caller]
    pub fn lose_host(&self, instance: Instance, signal: Signal) -> Instance {
        let port = instance.port;
        instance.end(signal);
        self.rebuild(port, "pg");
        Instance::start(self, port)
    }

    /// Starts the first instance, whose database `db` is in the tablespace `volume`.
    pub fn set_up(&self, settings: &str) -> Instance {
        self.initdb(FIRST, settings);
        let instance = Instance::start(self, FIRST);
        let location = self.path("tablespace");
        for statement in [
            "CREATE EXTENSION onecopy",
            &format!("CREATE TABLESPACE volume LOCATION '{}'", location.display()),
            "CREATE DATABASE db TEMPLATE template0 TABLESPACE volume",
        ] {
            ok(&mut self.psql(FIRST, "postgres", statement));
        }
        instance
    }

    /// Runs statements, which are split at semicolons, in one session.
    pub fn psql(&self, port: u16, database: &str, statements: &str) -> Command {
        let mut psql = self.command(&format!("psql -XqAt -v ON_ERROR_STOP=1 -p {port} {database}"));
        psql.args(statements.split(';').flat_map(|statement| ["-c", statement]));
        psql
    }

    /// What the first instance answers in `db`.
    #[track_caller]
    pub fn sql(&self, statements: &str) -> String {
        ok(&mut self.psql(FIRST, "db", statements))
    }

    #[track_caller]
    pub fn stat(&self, name: &str) -> u64 {
        let query = format!("SELECT value FROM onecopy_stats WHERE name = '{name}'");
        ok(&mut self.psql(FIRST, "postgres", &query)).parse().unwrap()
    }

    #[track_caller]
    pub fn assert_amcheck_is_clean(&self) {
        let line = "pg_amcheck --install-missing --heapallindexed --parent-check db";
        assert_eq!(ok(&mut self.command(line)), "");
    }
}

impl Instance {
    pub fn start(site: &Site, port: u16) -> Self {
        Self::start_with(site, port, &[])
    }

    pub fn start_with(site: &Site, port: u16, env: &[(&str, &str)]) -> Self {
        let log = || fs::read_to_string(site.path(&format!("log-{port}"))).unwrap();
        Self::try_start(site, port, env).unwrap_or_else(|| panic!("{}", log()))
    }

    /// Returns once it takes connections, or has ended.
    pub fn try_start(site: &Site, port: u16, env: &[(&str, &str)]) -> Option<Self> {
        let mut postgres = site.postgres(port);
        postgres.envs(env.iter().copied());
        Self::spawn(site, port, postgres)
    }

    /// As [`Self::try_start`], for a command that becomes the postmaster.
    pub fn spawn(site: &Site, port: u16, postgres: Command) -> Option<Self> {
        let mut instance = Self::launch(site, port, postgres);
        instance.comes_up(site).then_some(instance)
    }

    /// The same, but it does not wait.
    pub fn launch(site: &Site, port: u16, mut postgres: Command) -> Self {
        let log = site.path(&format!("log-{port}"));
        postgres.stderr(File::options().create(true).append(true).open(&log).unwrap());
        Self { port, postmaster: spawn_tied(postgres).unwrap(), log }
    }

    fn comes_up(&mut self, site: &Site) -> bool {
        // Each connection forks two processes, which would take a core from the recovery.
        let lock = site.path(&format!("data-{}/postmaster.pid", self.port));
        let is_starting = || fs::read_to_string(&lock).is_ok_and(|it| it.contains("\nstarting"));
        eventually("PostgreSQL takes connections", || {
            self.has_ended()
                || !is_starting() && run(&mut site.psql(self.port, "postgres", "SELECT")).is_ok()
        });
        !self.has_ended()
    }

    pub fn has_ended(&mut self) -> bool {
        self.postmaster.try_wait().unwrap().is_some()
    }

    pub fn log(&self) -> String {
        fs::read_to_string(&self.log).unwrap()
    }

    pub fn postmaster(&self) -> Pid {
        Pid::from_child(&self.postmaster)
    }

    pub fn signal(&self, signal: Signal) {
        send_signal(&self.postmaster, signal);
    }

    /// Ends the postmaster with this signal, and waits until its children are gone too.
    pub fn end(mut self, signal: Signal) {
        // An open file stays that of its process, though another soon has the same id.
        let open = |child| File::open(title_path(child)).ok();
        let titles = Vec::from_iter(self.children().into_iter().filter_map(open));
        self.signal(signal);
        eventually("PostgreSQL has ended", || {
            self.has_ended() && titles.iter().all(|it| it.read_at(&mut [0], 0).unwrap_or(0) == 0)
        });
    }

    /// Kills the postmaster, and does not wait for its children.
    pub fn leave_orphans(mut self) {
        self.signal(Signal::KILL);
        self.postmaster.wait().unwrap();
    }

    /// Keeps the locks that it has left stale. PostgreSQL takes one for live once any process has its
    /// id, and the tests go through all ids in seconds.
    fn retire_id(&self) {
        let own = format!("{}\n", self.postmaster.id());
        let port = self.port;
        for name in [format!(".s.PGSQL.{port}.lock"), format!("data-{port}/postmaster.pid")] {
            let lock = self.log.with_file_name(name);
            if let Some(rest) = fs::read_to_string(&lock).unwrap_or_default().strip_prefix(&own) {
                let _ = fs::write(&lock, format!("{NO_PROCESS}\n{rest}"));
            }
        }
    }

    /// Kills a child, which makes the postmaster restart all and recover.
    pub fn crash(&mut self, site: &Site, child: &str) {
        let restarts = self.log().matches("reinitializing").count();
        kill_process(self.child(child), Signal::KILL).unwrap();
        eventually("PostgreSQL restarts", || {
            self.log().matches("reinitializing").count() > restarts
        });
        assert!(self.comes_up(site), "PostgreSQL ended");
    }

    /// The child whose title contains `name`.
    pub fn child(&self, name: &str) -> Pid {
        self.find_child(name).unwrap()
    }

    pub fn find_child(&self, name: &str) -> Option<Pid> {
        self.children().into_iter().find(|&child| title(child).contains(name))
    }

    fn children(&self) -> Vec<Pid> {
        let parent = format!("\nPPid:\t{}\n", self.postmaster.id());
        let processes = fs::read_dir("/proc").unwrap().filter_map(|entry| {
            let entry = entry.ok()?;
            let status = fs::read_to_string(entry.path().join("status")).ok()?;
            Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)
                .filter(|_| status.contains(&parent))
        });
        processes.collect()
    }
}

/// Empty once the process has ended.
fn title(process: Pid) -> String {
    fs::read_to_string(title_path(process)).unwrap_or_default()
}

fn title_path(process: Pid) -> String {
    format!("/proc/{}/cmdline", process.as_raw_nonzero())
}

impl Drop for Instance {
    fn drop(&mut self) {
        if !self.has_ended() {
            let _ = kill_process(self.postmaster(), Signal::QUIT);
            let _ = self.postmaster.wait();
        }
        self.retire_id();
        if std::thread::panicking() {
            let log = self.log();
            eprintln!("{}", &log[log.floor_char_boundary(log.len().saturating_sub(4000))..]);
        }
    }
}
