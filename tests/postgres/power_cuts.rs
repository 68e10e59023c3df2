//! PostgreSQL's host loses its power under `synchronous_commit = local`, and the volume lives on.

use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use onecopy_os::random;
use rustix::process::Signal;

use crate::common::server;
use crate::faults::Load;
use crate::instance::{AGENT, FIRST, Instance};
use crate::outages::{NO_ERROR, session};
use crate::rebuilds::QUIET;
use crate::site::Site;

/// Whether a page that was not flushed has reached the disk.
const NONE: fn(usize) -> bool = |_| false;
const SOME: fn(usize) -> bool = |_| random::number().is_multiple_of(2);
const FIRST_HALF: fn(usize) -> bool = |page| page < 128;

/// A crashed instance, on the volume. Small segments make flushes cross them.
fn moved(settings: &str) -> Site {
    let site = Site::new("8GiB");
    let source = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/postgres/flushes.c");
    site.copy(&source, "flushes.c");
    site.sh("cc -Wall -Werror -shared -fPIC -o flushes.so flushes.c; mkdir flushed");
    site.initdb(FIRST, &format!("synchronous_commit = local\n{settings}"));
    site.sh(&format!("pg_resetwal --wal-segsize 1 data-{FIRST}"));
    let mut plain = site.postgres(FIRST);
    plain.args(["-c", "shared_preload_libraries=", "-F"]);
    let plain = Instance::spawn(&site, FIRST, plain).unwrap();
    site.sh("psql postgres -c 'CREATE TABLE old AS SELECT generate_series(1, 30000)'");
    plain.end(Signal::QUIT);
    site.sh(&format!("{AGENT} move --cluster $PWD/cluster.toml --volume pg data-{FIRST}"));
    flush_all(&site);
    site
}

/// Each local file that has bytes, and where its flushed ones are kept.
fn files(site: &Site) -> Vec<(PathBuf, PathBuf)> {
    let birth = |it: &Metadata| it.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH);
    let found = site.sh(&format!("find data-{FIRST} -type f ! -name postmaster.pid"));
    let with_copy = |name| {
        let (path, about) = (site.path(name), site.path(name).metadata().unwrap());
        let copy = format!("flushed/{}-{}", about.ino(), birth(&about).unwrap().subsec_nanos());
        (about.blocks() > 0).then(|| (path, site.path(&copy)))
    };
    found.lines().filter_map(with_copy).collect()
}

fn flush_all(site: &Site) {
    files(site).into_iter().for_each(|(path, copy)| _ = fs::copy(path, copy).unwrap());
}

fn start(site: &Site) -> Instance {
    try_start(site).unwrap_or_else(|| panic!("{}", site.sh(&format!("tail log-{FIRST}"))))
}

fn try_start(site: &Site) -> Option<Instance> {
    let paths = ["flushes.so", "flushed"].map(|it| site.path(it).display().to_string());
    Instance::try_start(site, FIRST, &[("LD_PRELOAD", &paths[0]), ("FLUSHED", &paths[1])])
}

fn cut_power(site: &Site, postgres: Instance, has_landed: fn(usize) -> bool) {
    postgres.end(Signal::KILL);
    lose_unflushed(site, has_landed);
}

/// Names and lengths stay, as in a file system that journals only those.
fn lose_unflushed(site: &Site, has_landed: fn(usize) -> bool) {
    for (path, copy) in files(site) {
        let (written, mut left) = (fs::read(&path).unwrap(), fs::read(copy).unwrap_or_default());
        left.resize(written.len(), 0);
        let pages = left.chunks_mut(4096).zip(written.chunks(4096));
        let landed = pages.enumerate().filter(|(page, _)| has_landed(*page));
        landed.for_each(|(_, (left, written))| left.copy_from_slice(written));
        fs::write(path, left).unwrap();
    }
    flush_all(site);
}

/// The servers that are left keep the lease alive, while the WAL's next write hangs.
#[test]
#[ignore = "needs PostgreSQL"]
fn commits_that_only_the_local_disk_has_outlast_a_power_cut() {
    let site = moved(&format!("{QUIET}\nshared_buffers = 32MB\nbgwriter_lru_maxpages = 0"));
    let postgres = start(&site);
    site.sh("createdb db");
    let long = "SELECT pg_logical_emit_message(true, '', repeat('x', 8000000));";
    let mut ask = session(&site, "db", "CREATE TABLE t (n int); INSERT INTO t VALUES (0);");
    assert_eq!(ask(long), NO_ERROR);
    let servers = [0, 1].map(server);
    site.freeze_pair(servers);
    assert_eq!(ask(long), NO_ERROR);
    (0..20).for_each(|_| assert_eq!(ask("INSERT INTO t VALUES (1);"), NO_ERROR));
    cut_power(&site, postgres, NONE);
    servers.into_iter().for_each(|it| site.cluster.thaw(it).unwrap());

    cut_power(&site, start(&site), NONE);
    let _postgres = start(&site);
    assert_eq!(site.sql("SELECT sum(n) FROM t"), "20");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn pgbench_loses_no_commit_in_power_cuts() {
    let site = moved("shared_buffers = 6MB\nmin_wal_size = 4MB\nmax_wal_size = 4MB");
    let mut postgres = start(&site);
    site.sh("createdb db; pgbench --initialize --quiet db");
    for has_landed in [NONE, SOME] {
        let load = Load::start(&site);
        load.advance(&site);
        cut_power(&site, postgres, has_landed);
        postgres = start(&site);
        load.check_after_crash(&site);
    }
}

/// Recovery needs segments that the skeleton has, and the log has not.
#[test]
#[ignore = "needs PostgreSQL"]
fn segments_that_a_failed_start_has_copied_from_the_volume_outlast_a_power_cut() {
    let site = moved("");
    site.rebuild(FIRST, "pg");
    site.sh(&format!("echo wrong >>data-{FIRST}/pg_hba.conf"));
    flush_all(&site);
    assert!(try_start(&site).is_none());
    lose_unflushed(&site, FIRST_HALF);
    site.sh(&format!("sed -i /^wrong/d data-{FIRST}/pg_hba.conf"));
    let _postgres = start(&site);
    assert_eq!(site.sh("psql postgres -Atc 'SELECT count(*) FROM old'"), "30000");
}
