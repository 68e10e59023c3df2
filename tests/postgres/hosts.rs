//! What PostgreSQL needs of its host: room on a disk, a log, a cluster file and certificates.

use std::fs;
use std::io::Read;
use std::process::Stdio;

use onecopy_launch::{Port, Process, spawn_tied};
use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::outages::{NO_ERROR, session};
use crate::rebuilds::{QUIET, ROWS, SUM};
use crate::site::{Site, fails, ok, run};

#[test]
#[ignore = "needs PostgreSQL"]
fn it_starts_on_a_full_disk() {
    let site = Site::new("4GiB");
    let here = site.path("").display().to_string();
    let paths =
        format!("onecopy.cluster = '{here}cluster.toml'\nunix_socket_directories = '{here}'");
    let postgres = site.set_up(&format!("{QUIET}\n{paths}"));
    site.sql(&format!("CREATE TABLE t AS {ROWS}"));
    postgres.end(Signal::INT);

    // The disk is reached through the process that holds its mount namespace.
    let mut holder = site.command("unshare --map-root-user --mount sh -ec");
    holder.arg("mount -t tmpfs -o size=96m none /mnt; cd /mnt; echo; read _");
    holder.stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut holder = Process(spawn_tied(holder).unwrap());
    if holder.0.stdout.take().unwrap().read_exact(&mut [0]).is_err() {
        return eprintln!("skipped: this user may not make a mount namespace");
    }
    let (data, moved) = (format!("data-{FIRST}"), format!("/proc/{}/cwd/data", holder.0.id()));
    site.sh(&format!("mv {data} {moved}; ln -s {moved} {data}"));

    let mut postgres = Instance::start(&site, FIRST);
    site.sh(&format!("mkdir {data}/base/pgsql_tmp"));
    for filler in ["base/pgsql_tmp/pgsql_tmp1.0", "base/5/t3_99", "the_hosts_own"] {
        fails(&mut site.command(&format!("dd if=/dev/zero of={data}/{filler} bs=1M")), &["space"]);
        postgres.end(Signal::QUIT);
        postgres = Instance::start(&site, FIRST);
        assert_eq!(site.sql("SELECT sum(n) FROM t"), SUM, "{filler}");
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn queries_and_backups_go_over_tls_and_a_new_host_brings_its_own_key() {
    let site = Site::new("4GiB");
    let port = Port::claim_any(1).unwrap().remove(0);
    let (host, number) = (port.address().ip(), port.address().port());
    let certify = format!(
        "openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={host} \
         -keyout data-{number}/server.key -out data-{number}/server.crt"
    );
    let server = format!(
        "'host={host} port={number} sslmode=verify-full sslrootcert=data-{number}/server.crt'"
    );
    let sql = |statement: &str| site.sh(&format!("psql -XqAt {server} -c \"{statement}\""));

    site.initdb(number, &format!("listen_addresses = '{host}'\nssl = on"));
    site.sh(&certify);
    let postgres = Instance::start(&site, number);
    sql(&format!("CREATE TABLE t AS {ROWS}"));
    postgres.end(Signal::KILL);

    site.rebuild(number, "pg");
    site.sh(&format!("test ! -e data-{number}/server.key; {certify}"));
    let _postgres = Instance::start(&site, number);
    let query = "SELECT sum(n), bool_and(ssl) FROM t, pg_stat_ssl WHERE pid = pg_backend_pid()";
    assert_eq!(sql(query), format!("{SUM}|t"));
    site.sh(&format!("pg_basebackup -d {server} -c fast -N -D backup; pg_verifybackup backup"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_file_that_cannot_grow_fails_only_its_statement() {
    let site = Site::new("4GiB");
    let postgres = site.set_up(&format!("{QUIET}\nwal_buffers = 16MB"));
    let table = "CREATE UNLOGGED TABLE t (n int, filler text); INSERT INTO t VALUES (0);";
    let mut writer = session(&site, "db", table);
    let backend = postgres.child(" db [local]").as_raw_nonzero();
    let insert = format!("INSERT INTO t {ROWS};");
    site.sh(&format!("prlimit --pid {backend} --fsize=100000:"));
    assert!(writer(&insert).contains("could not extend file"));
    site.sh(&format!("prlimit --pid {backend} --fsize=unlimited:"));
    assert_eq!(writer(&insert), NO_ERROR);
    assert_eq!(site.sql("SELECT sum(n) FROM t"), SUM);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn the_logging_collector_is_told_why_the_agent_ended() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, "logging_collector = on\nlog_filename = collected");
    let _postgres = Instance::start(&site, FIRST);
    site.sh(&format!("echo stray >data-{FIRST}/backup_label"));
    run(&mut site.psql(FIRST, "postgres", "CHECKPOINT")).expect_err("the agent has ended");
    let log = || fs::read_to_string(site.path(&format!("data-{FIRST}/log/collected"))).unwrap();
    eventually("it has the cause", || log().contains("backup_label was not written by PostgreSQL"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_hosts_cluster_file_stays_there_even_if_its_rebuild_could_not_read_the_settings() {
    let site = Site::new("4GiB");
    site.sh("touch host.conf; cp cluster.toml spare.toml");
    site.initdb(FIRST, "include '../host.conf'");
    Instance::start(&site, FIRST).end(Signal::INT);
    site.sh(&format!(
        "rm -r host.conf data-{FIRST}; {AGENT} rebuild --cluster spare.toml --volume pg data-{FIRST}
         touch host.conf"
    ));
    let cluster = || ok(&mut site.psql(FIRST, "postgres", "SHOW onecopy.cluster"));
    let postgres = Instance::start(&site, FIRST);
    assert!(cluster().ends_with("spare.toml"));
    postgres.end(Signal::INT);
    assert!(!site.sh(&format!("cat data-{FIRST}/*.conf")).contains("spare.toml"));
    site.sh("cp cluster.toml edited.toml");
    site.set(FIRST, "onecopy.cluster = '../edited.toml'");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(cluster(), "../edited.toml");
}
