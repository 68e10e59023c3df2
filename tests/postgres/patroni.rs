//! Patroni's recipe in docs/postgresql-backups.md: two members, each on a volume of its own.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::process::Child;

use onecopy_launch::{Port, spawn_tied};
use rustix::process::Signal;

use crate::common::eventually;
use crate::common::process::send_signal;
use crate::site::{BUILD, Site, ok, run};

const VOLUMES: [&str; 2] = ["pg", "restored"];

/// Where a member's Raft, its API and its PostgreSQL listen.
type Addresses = [SocketAddr; 3];

struct Member<'a> {
    site: &'a Site,
    name: &'static str,
    port: u16,
    patroni: Child,
}

impl<'a> Member<'a> {
    fn start(site: &'a Site, name: &'static str, own: Addresses, partner: SocketAddr) -> Self {
        let ([raft, api, postgres], here) = (own, site.path("").display().to_string());
        let settings = format!(
            "{{scope: test, name: {name},
            raft: {{self_addr: '{raft}', partner_addrs: ['{partner}'], data_dir: raft-{name}}},
            restapi: {{listen: '{api}', connect_address: '{api}'}},
            watchdog: {{mode: 'off'}},
            bootstrap: {{dcs: {{loop_wait: 1}}, initdb: [data-checksums, no-sync]}},
            postgresql: {{listen: '{postgres}', connect_address: '{postgres}', data_dir: {here}{name},
                pgpass: {here}pgpass-{name}, use_unix_socket: true, use_pg_rewind: false,
                pg_hba: [local all all trust, host replication copier 127.0.0.1/32 scram-sha-256],
                authentication: {{superuser: {{username: postgres}},
                    replication: {{username: copier, password: '{here}'}}}},
                basebackup: [checkpoint: fast],
                parameters: {{unix_socket_directories: {here}, shared_preload_libraries: onecopy,
                    onecopy.cluster: {here}cluster.toml, onecopy.volume: {name}}}}}}}"
        );
        fs::write(site.path(&format!("{name}.yml")), settings).unwrap();
        let mut patroni = site.command(&format!("python3 -m patroni {name}.yml"));
        let log = File::create(site.path(&format!("{name}.log"))).unwrap();
        patroni.env("PYTHONPATH", site.path("python")).stdout(log.try_clone().unwrap()).stderr(log);
        Self { site, name, port: postgres.port(), patroni: spawn_tied(patroni).unwrap() }
    }

    fn sql(&self, statements: &str) -> Result<String, String> {
        run(&mut self.site.psql(self.port, "postgres", statements))
    }

    fn has_a_replica(&self) -> bool {
        let query = "SELECT count(*) FROM pg_stat_replication WHERE replay_lsn IS NOT NULL";
        self.sql(query) == Ok("1".into())
    }
}

impl Drop for Member<'_> {
    fn drop(&mut self) {
        // Its PostgreSQL would outlive it.
        send_signal(&self.patroni, Signal::KILL);
        let _ = self.patroni.wait();
        let _ = run(&mut self.site.command(&format!("pg_ctl -D {} -m immediate stop", self.name)));
        if std::thread::panicking() {
            eprintln!("{}", self.site.sh(&format!("tail -n 40 {}.log", self.name)));
        }
    }
}

#[test]
#[ignore = "needs PostgreSQL"]
fn patroni_makes_a_replica_on_its_own_volume_and_switches_over_to_it() {
    let site = Site::new("4GiB");
    site.cluster.onecopy("volume create restored --size 4GiB").ok();
    site.copy(&BUILD.join("patroni"), "python");
    let ports = Port::claim_any(6).unwrap();
    let addresses = [[0, 1, 2], [3, 4, 5]].map(|own| own.map(|at: usize| ports[at].address()));
    let mut members =
        [0, 1].map(|at| Member::start(&site, VOLUMES[at], addresses[at], addresses[1 - at][0]));
    eventually("one leads", || members.iter().any(|it| it.sql("SELECT").is_ok()));
    eventually("the other follows", || members.iter().any(Member::has_a_replica));
    members.sort_by_key(Member::has_a_replica);
    let [replica, leader] = &members;
    leader.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n").unwrap();

    let switchover = format!("-c pg.yml switchover --force --candidate {}", replica.name);
    let mut patronictl = site.command(&format!("python3 python/bin/patronictl {switchover}"));
    ok(patronictl.env("PYTHONPATH", site.path("python")));
    eventually("the old leader follows the new", || replica.has_a_replica());
    replica.sql("INSERT INTO t VALUES (1)").unwrap();
    eventually("it has both changes", || leader.sql("SELECT sum(n) FROM t") == Ok("500501".into()));
    site.assert_audit_is_clean();
}
