//! All that a full run compiles, installs and lints. The jobs run side by side, and each build has
//! its own directory, as Cargo locks that.

use std::path::PathBuf;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
use xshell::{Shell, cmd};

use crate::{TARGET, next, shell};

const PACKAGES: &str = "bison ethtool fio flex fuse3 gdb iproute2 libfuse3-dev libipc-run-perl libssl-dev \
                        nftables patchelf pkg-config python3 python3-libnbd python3-venv \
                        qemu-utils sqlite3 strace valgrind xfsprogs xz-utils";
const POSTGRES_OPTIONS: &str = "--with-ssl=openssl --without-icu --without-readline --without-zlib";

type Job = (&'static str, fn(&Shell) -> Result<()>);

/// What the tests wait for.
pub fn builds() -> Result<()> {
    side_by_side(&[
        ("the tests' build", build_tests),
        ("the next release", next::build),
        ("other programs", |sh| {
            install_packages(sh)?;
            side_by_side(&[
                ("PostgreSQL", build_postgres),
                ("Prometheus", unpack_prometheus),
                ("links, Ruff, mypy and the promise check's controls", check_python),
            ])
        }),
    ])
}

/// What no test needs.
pub fn lints() -> Result<()> {
    side_by_side(&[
        ("rustfmt and Clippy", lint_rust),
        ("cargo-deny", check_dependencies),
        ("the store's interleavings", check_interleavings),
    ])
}

fn side_by_side(jobs: &[Job]) -> Result<()> {
    thread::scope(|scope| {
        let threads = Vec::from_iter(jobs.iter().map(|&job| scope.spawn(move || timed(job))));
        threads.into_iter().try_for_each(|it| it.join().expect("no job panics"))
    })
}

fn timed((name, work): Job) -> Result<()> {
    let started = Instant::now();
    let result = work(&shell()?);
    let outcome = result.as_ref().map_or_else(|error| format!("FAILED: {error}"), |()| "ok".into());
    eprintln!("== {name}: {:.0?}, {outcome}", started.elapsed());
    result.context(name)
}

fn build_tests(sh: &Shell) -> Result<()> {
    // `--lib` adds SQLite's extension, which no test links.
    Ok(cmd!(sh, "cargo build --quiet --workspace --lib --bins --tests --examples").run()?)
}

fn lint_rust(sh: &Shell) -> Result<()> {
    sh.set_var("CARGO_TARGET_DIR", TARGET.join("lint"));
    let formatted = cmd!(sh, "cargo fmt --all --check").run();
    cmd!(sh, "cargo clippy --quiet --workspace --all-targets -- -D warnings").run()?;
    // Users build it without the features that tests turn on.
    cmd!(sh, "cargo check --quiet").run()?;
    Ok(formatted?)
}

fn check_dependencies(sh: &Shell) -> Result<()> {
    let root = TARGET.join("tools/usr");
    cmd!(sh, "cargo install --quiet --locked --debug --root {root} cargo-deny@0.22.3").run()?;
    Ok(cmd!(sh, "cargo deny check bans licenses sources").run()?)
}

/// These tests need a build of their own. Time stands still in them, so compilers do no harm.
fn check_interleavings(sh: &Shell) -> Result<()> {
    sh.set_var("CARGO_TARGET_DIR", TARGET.join("shuttle"));
    Ok(cmd!(sh, "cargo test --quiet -p onecopy-store --lib --features shuttle interleavings")
        .run()?)
}

fn install_packages(sh: &Shell) -> Result<()> {
    sh.set_var("DEBIAN_FRONTEND", "noninteractive");
    cmd!(sh, "apt-get update -qq").run()?;
    let packages = PACKAGES.split(' ');
    Ok(cmd!(sh, "apt-get install -qq --no-install-recommends --no-upgrade {packages...}").run()?)
}

/// Leaves it all where `tests/postgres` looks for it.
pub fn build_postgres(_: &Shell) -> Result<()> {
    side_by_side(&[
        ("PostgreSQL with onecopy", build_patched_postgres),
        ("stock PostgreSQL", build_stock_postgres),
        ("Patroni", unpack_patroni),
    ])
}

/// Gives the directory of the scripts that fetch and build it.
fn enter_postgres(sh: &Shell) -> Result<PathBuf> {
    let scripts = sh.current_dir().join("integrations/postgres");
    sh.change_dir(sh.create_dir(TARGET.join("tmp/postgres"))?);
    Ok(scripts)
}

/// Builds it as a user would.
fn build_patched_postgres(sh: &Shell) -> Result<()> {
    let scripts = enter_postgres(sh)?;
    let series = sh.read_dir(scripts.join("patches"))?;
    let patch = series.iter().map(|it| sh.read_file(it)).collect::<Result<String, _>>()?;
    if sh.read_file("patch").ok().as_ref() != Some(&patch) {
        sh.remove_path("source")?;
        cmd!(sh, "{scripts}/fetch-source source").run()?;
        sh.write_file("patch", patch)?;
    }
    sh.set_var("CARGO_TARGET_DIR", TARGET.join("postgres"));
    sh.set_var("ONECOPY_PROFILE", "dev");
    sh.set_var("CARGO_TERM_QUIET", "true");
    let options = POSTGRES_OPTIONS.split(' ');
    Ok(cmd!(sh, "{scripts}/build source install {options...} --enable-cassert CFLAGS=-O1").run()?)
}

fn unpack_patroni(sh: &Shell) -> Result<()> {
    enter_postgres(sh)?;
    if !sh.path_exists("patroni") {
        let packages = ["patroni[raft]==4.1.6", "psycopg[binary]==3.3.11"];
        cmd!(sh, "/usr/bin/python3 -m venv venv").run()?;
        cmd!(sh, "venv/bin/pip install --quiet --use-pep517 --target patroni {packages...}")
            .run()?;
    }
    Ok(())
}

/// Only the server, without the patches. Tests restore backups on it.
fn build_stock_postgres(sh: &Shell) -> Result<()> {
    let scripts = enter_postgres(sh)?;
    let (program, prefix) =
        (sh.current_dir().join("stock-postgres"), sh.current_dir().join("install"));
    if sh.path_exists(&program) {
        return Ok(());
    }
    let (work, options) = (sh.create_temp_dir()?, POSTGRES_OPTIONS.split(' '));
    let (source, jobs) = (work.path().join("source"), thread::available_parallelism()?.to_string());
    cmd!(sh, "{scripts}/fetch-source {source}").run()?;
    let _inside = sh.push_dir(source);
    cmd!(sh, "./configure --quiet --prefix={prefix} {options...} CFLAGS=-O0").run()?;
    cmd!(sh, "make -s -j{jobs} -C src/backend generated-headers").run()?;
    for part in ["port", "common", "backend"] {
        cmd!(sh, "make -s -j{jobs} -C src/{part}").run()?;
    }
    Ok(sh.copy_file("src/backend/postgres", program)?)
}

/// Installing it would start it as a service.
fn unpack_prometheus(sh: &Shell) -> Result<()> {
    let (download, tools) = (sh.create_temp_dir()?, TARGET.join("tools"));
    sh.change_dir(download.path());
    cmd!(sh, "apt-get download -qq prometheus").run()?;
    let package = sh.read_dir(".")?;
    Ok(cmd!(sh, "dpkg-deb -x {package...} {tools}").run()?)
}

fn check_python(sh: &Shell) -> Result<()> {
    cmd!(sh, "tests/links.py .").run()?;
    let venv = TARGET.join("ruff");
    cmd!(sh, "/usr/bin/python3 -m venv {venv}").run()?;
    cmd!(sh, "{venv}/bin/pip install --quiet ruff==0.17.8 mypy==2.5.0").run()?;
    let rig = "rigs/promise-check";
    let timers = ["integrations/postgres/compare.py", "rigs/compare/sqlite.py"];
    cmd!(sh, "{venv}/bin/mypy --cache-dir {venv}/cache --disallow-untyped-defs {rig} {timers...}")
        .run()?;
    cmd!(sh, "{venv}/bin/python -B {rig}/controls.py").run()?;
    Ok(cmd!(sh, "{venv}/bin/ruff check --no-cache . tests/cases/run").run()?)
}
