//! What PostgreSQL needs of its host: room on a disk, and certificates.

use std::io::Read;
use std::process::Stdio;

use onecopy_launch::{Port, Process, spawn_tied};
use rustix::process::Signal;

use crate::instance::{FIRST, Instance};
use crate::rebuilds::{QUIET, ROWS, SUM};
use crate::site::{Site, fails};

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
