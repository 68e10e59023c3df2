//! A cluster with a volume, and an installation of PostgreSQL that a user other than root can run.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use onecopy_auth::{Access, Holder};
use tempfile::TempDir;

use crate::common::TestCluster;

const NOBODY: u32 = 65_534;
/// What PostgreSQL's credential allows. The others are for trying mistakes.
const VOLUMES: [&str; 4] = ["pg", "restored", "used", "missing"];

/// Holds `source` and `install`.
pub static BUILD: LazyLock<PathBuf> = LazyLock::new(|| {
    let dir = Path::new(env!("CARGO_TARGET_TMPDIR")).join("postgres");
    assert!(dir.join("install").exists(), "run `cargo xtask postgres` first");
    dir
});

pub struct Site {
    pub cluster: TestCluster,
    /// Not under the build's directory, which another user may be unable to enter.
    dir: TempDir,
}

impl Site {
    /// Makes the volume `pg`, and the directory `tablespace`.
    pub fn new(volume_size: &str) -> Self {
        Self::with_servers(3, volume_size)
    }

    pub fn with_servers(servers: u32, volume_size: &str) -> Self {
        Self::on(TestCluster::start(servers), volume_size)
    }

    pub fn on(cluster: TestCluster, volume_size: &str) -> Self {
        let (install, dir) = (BUILD.join("install"), TempDir::new().unwrap());
        let site = Self { cluster, dir };
        site.cluster.onecopy(&format!("volume create pg --size {volume_size} --compression")).ok();
        site.copy(&install, "install");
        site.copy(site.cluster.file_path(), "cluster.toml");
        site.allow_volumes(&VOLUMES.map(String::from));
        ok(&mut site.command("mkdir tablespace"));
        site
    }

    /// Gives PostgreSQL a credential for just these.
    pub fn allow_volumes(&self, names: &[String]) {
        let access = Access { volumes: names.iter().cloned().collect(), read_only: false };
        let authority = self.cluster.file().authority().unwrap();
        let (credential, _) =
            authority.issue(Holder::Node(names[0].clone(), access), None).unwrap();
        self.copy(&credential, "node.pem");
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Gives PostgreSQL's user a copy of a file or directory.
    pub fn copy(&self, from: &Path, name: &str) {
        ok(Command::new("cp").arg("-a").arg(from).arg(self.path(name)));
        if rustix::process::getuid().is_root() {
            ok(Command::new("chown").args(["-R", &NOBODY.to_string()]).arg(self.dir.path()));
        }
    }

    /// A command of PostgreSQL's user, in the site's directory. `line` is split at spaces.
    pub fn command(&self, line: &str) -> Command {
        let mut words = line.split_whitespace();
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir(self.dir.path()).stdin(Stdio::null()).env_clear();
        command.env("PATH", format!("{}:/usr/bin:/bin", self.path("install/bin").display()));
        command.env("ONECOPY_CREDENTIAL", self.path("node.pem"));
        command.env("LD_LIBRARY_PATH", self.path("install/lib"));
        command.env("PGHOST", self.dir.path()).env("PGUSER", "postgres").env("LANG", "C.UTF-8");
        if rustix::process::getuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }

    #[track_caller]
    pub fn assert_audit_is_clean(&self) {
        let audit = self.cluster.onecopy("audit").json();
        assert!(audit["copies"].as_u64().unwrap() > 0, "{audit}");
    }
}

/// What the command prints, or all its output if it fails.
pub fn run(command: &mut Command) -> Result<String, String> {
    let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
    let [out, err] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out.trim().into()) } else { Err(format!("{out}{err}")) }
}

#[track_caller]
pub fn ok(command: &mut Command) -> String {
    match run(command) {
        Ok(output) => output,
        Err(output) => panic!("{command:?} failed:\n{output}"),
    }
}

/// The command must fail, and say all of `expected`.
#[track_caller]
pub fn fails(command: &mut Command, expected: &[&str]) {
    let output = run(command).expect_err("it should have been refused");
    assert!(expected.iter().all(|text| output.contains(text)), "expected {expected:?}: {output}");
}
