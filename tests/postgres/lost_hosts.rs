//! Rounds of pgbench that each end with the loss of PostgreSQL's host, with a standby beside it.

use std::time::{Duration, Instant};
use std::{env, thread};

use onecopy_launch::freeze;
use onecopy_os::random;
use rustix::process::{Signal, kill_process};

use crate::common::{eventually, server};
use crate::faults::{BALANCES, Load, SETTINGS};
use crate::instance::{AGENT, FIRST, Instance};
use crate::site::{Site, ok, run};

const STANDBY: u16 = FIRST + 1;
/// For the rebuild and the start together.
const LONGEST_TAKEOVER: Duration = Duration::from_secs(10);

/// It ends the instance, and leaves a directory for the next. It says how long the rebuild took.
type Loss = fn(&mut Site, Instance) -> Duration;

const LOSSES: [Loss; 5] = [
    deleted_while_it_runs,
    with_a_killed_server,
    with_a_frozen_server,
    again_in_recovery,
    only_frozen,
];

fn some_moments() {
    thread::sleep(Duration::from_millis(random::number() % 500));
}

fn rebuild(site: &Site, port: u16) -> Duration {
    let started = Instant::now();
    site.rebuild(port, "pg");
    started.elapsed()
}

fn deleted_while_it_runs(site: &mut Site, postgres: Instance) -> Duration {
    let mut checkpoint = site.psql(FIRST, "db", "CHECKPOINT; CHECKPOINT").spawn().unwrap();
    some_moments();
    let _ = run(&mut site.command(&format!("rm -rf data-{FIRST}")));
    some_moments();
    postgres.end(Signal::KILL);
    checkpoint.wait().unwrap();
    rebuild(site, FIRST)
}

fn with_a_killed_server(site: &mut Site, postgres: Instance) -> Duration {
    let victim = server((random::number() % 3) as _);
    site.cluster.kill(victim);
    some_moments();
    postgres.end(Signal::KILL);
    site.cluster.restart(victim).unwrap();
    site.cluster.settle();
    rebuild(site, FIRST)
}

fn with_a_frozen_server(site: &mut Site, postgres: Instance) -> Duration {
    let victim = server((random::number() % 3) as _);
    site.cluster.freeze(victim).unwrap();
    some_moments();
    postgres.end(Signal::KILL);
    let took = rebuild(site, FIRST);
    site.cluster.thaw(victim).unwrap();
    site.cluster.settle();
    took
}

fn again_in_recovery(site: &mut Site, postgres: Instance) -> Duration {
    let before = postgres.log().len();
    postgres.end(Signal::KILL);
    let again = Instance::launch(site, FIRST, site.postgres(FIRST));
    eventually("it recovers", || again.log()[before..].contains("redo starts"));
    some_moments();
    again.leave_orphans();
    rebuild(site, FIRST)
}

fn only_frozen(site: &mut Site, mut postgres: Instance) -> Duration {
    let agent = postgres.child(AGENT);
    freeze(&[agent]).unwrap();
    let took = rebuild(site, 0);
    kill_process(agent, Signal::CONT).unwrap();
    eventually("the old host has stopped", || postgres.has_ended());
    site.sh(&format!("rm -r data-{FIRST}; mv data-0 data-{FIRST}"));
    took
}

/// `POSTGRES_ROUNDS=100` makes it longer.
#[test]
#[ignore = "needs PostgreSQL"]
fn no_acknowledged_commit_is_lost_with_the_host() {
    let rounds = env::var("POSTGRES_ROUNDS").map_or(LOSSES.len(), |it| it.parse().unwrap());
    lose_hosts(LOSSES.iter().cycle().take(rounds), "");
}

/// Recovery then builds on the pages that the volume has, each of which is old or new as a whole.
#[test]
#[ignore = "needs PostgreSQL"]
fn nor_without_full_page_writes() {
    lose_hosts(LOSSES.iter().step_by(3), "full_page_writes = off");
}

fn lose_hosts(losses: impl Iterator<Item = &'static Loss>, more: &str) {
    let mut site = Site::new("8GiB");
    let mut postgres =
        site.set_up(&format!("{SETTINGS}\nwal_retrieve_retry_interval = 100ms\n{more}"));
    site.sh("pgbench --initialize --quiet db");
    site.back_up_for_a_volume("-R --create-slot --slot standby");
    let _standby = Instance::start(&site, STANDBY);
    for lose in losses {
        let load = Load::start(&site);
        load.advance(&site);
        let rebuilding = lose(&mut site, postgres);
        let started = Instant::now();
        postgres = Instance::start(&site, FIRST);
        let (took, log) = (rebuilding + started.elapsed(), postgres.log());
        let redo =
            log.lines().rfind(|it| it.contains("redo done")).and_then(|it| it.rsplit_once(':'));
        println!("it served again after {took:?}, of which redo took{}", redo.unwrap().1);
        assert!(took < LONGEST_TAKEOVER, "the takeover took {took:?}");
        load.check_after_crash(&site);
        site.await_standby(STANDBY, FIRST);
        assert_eq!(ok(&mut site.psql(STANDBY, "db", BALANCES)), site.sql(BALANCES));
        assert_eq!(
            site.sh(&format!("pg_amcheck -p {STANDBY} --heapallindexed -r pgbench* db")),
            ""
        );
    }
}
