//! One instance at a time has a volume, and a directory that is not its own never does.

use onecopy_launch::freeze;
use rustix::process::{Signal, kill_process};

use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::outages::session;
use crate::site::{Site, fails, ok};

const SECOND: u16 = FIRST + 1;

#[test]
#[ignore = "needs PostgreSQL"]
fn a_copy_and_a_rebuild_are_refused_while_the_first_runs() {
    let site = Site::new("4GiB");
    let first = site.set_up("autovacuum = off");
    site.sh(&format!("cp -a data-{FIRST} data-{SECOND}; rm data-{SECOND}/postmaster.pid"));
    site.assert_refused(SECOND, &["another instance is running"]);
    let rebuild = format!("{AGENT} rebuild --cluster cluster.toml --volume pg new");
    fails(&mut site.command(&rebuild), &["another instance is running"]);
    assert_eq!(site.sql("CREATE TABLE t AS SELECT 1; CHECKPOINT; TABLE t"), "1");
    assert!(!first.log().contains("reinitializing"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_stranger_is_refused_and_the_frozen_instance_goes_on() {
    let site = Site::new("4GiB");
    let mut production = site.set_up("autovacuum = off");
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    site.initdb(SECOND, "");
    site.initdb(SECOND + 1, "onecopy.volume = used");
    site.cluster.onecopy("volume create used --size 4GiB").ok();
    Instance::start(&site, SECOND + 1).end(Signal::INT);
    site.set(SECOND + 1, "onecopy.volume = pg");

    let agent = production.child(AGENT);
    freeze(&[agent]).unwrap();
    // The servers then take it for gone, so that anyone could attach.
    std::thread::sleep(onecopy_protocol::timing::LEASE * 3);
    site.assert_refused(SECOND, &["belongs to another data directory"]);
    site.assert_refused(SECOND + 1, &["has used another volume"]);
    kill_process(agent, Signal::CONT).unwrap();
    assert_eq!(site.sql("UPDATE t SET n = 2; CHECKPOINT; TABLE t"), "2");
    assert!(!production.has_ended() && !production.log().contains("reinitializing"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_volume_that_was_swapped_shrunk_or_made_anew_is_refused_and_so_is_none() {
    let site = Site::new("4GiB");
    site.set_up("").end(Signal::QUIT);
    site.cluster.onecopy("volume create used --size 4GiB").ok();
    fails(site.postgres(FIRST).args(["-c", "onecopy.volume=used"]), &["has used another volume"]);
    fails(site.postgres(FIRST).args(["-c", "shared_preload_libraries="]), &["Add onecopy to"]);

    site.detach();
    site.cluster.onecopy("volume resize pg --size 1MiB --yes").ok();
    site.assert_refused(FIRST, &["is smaller than"]);
    site.cluster.onecopy("volume delete pg --yes").ok();
    site.cluster.onecopy("volume create pg --size 4GiB").ok();
    site.assert_refused(FIRST, &["has used another volume"]);
    site.sh(&format!("rm data-{FIRST}/onecopy_run"));
    site.assert_refused(FIRST, &["has lost its record", "rebuild"]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_superseded_instance_answers_nothing_from_its_buffers_and_stops() {
    let site = Site::new("4GiB");
    let mut first = site.set_up("autovacuum = off");
    site.sql("CREATE TABLE t AS SELECT 1 AS n");
    let readers = ["TABLE t;", "COPY t TO STDOUT;"]
        .map(|read| (read, session(&site, "db", &format!("{read} BEGIN;"))));
    let mut writer = session(&site, "db", "BEGIN; INSERT INTO t VALUES (7);");
    let agent = first.child(AGENT);
    freeze(&[agent]).unwrap();
    let commit = std::thread::spawn(move || writer("COMMIT;"));

    site.rebuild(SECOND, "pg");
    let second = Instance::start(&site, SECOND);
    ok(&mut site.psql(SECOND, "db", "UPDATE t SET n = 2"));
    for (read, mut ask) in readers {
        let error = ask(&format!("SET statement_timeout = '1s';\n{read}"));
        assert!(error.contains("statement timeout"), "{error}");
    }

    kill_process(agent, Signal::CONT).unwrap();
    eventually("the first instance has stopped", || first.has_ended());
    assert!(first.log().contains("another engine has taken the volume over"));
    assert!(commit.join().is_err(), "its session ends with no answer");
    let _second = site.lose_host(second, Signal::KILL);
    assert_eq!(ok(&mut site.psql(SECOND, "db", "TABLE t")), "2");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_old_host_does_not_take_the_volume_back_after_a_crash() {
    let site = Site::new("4GiB");
    let mut first = site.set_up("autovacuum = off");
    let agent = first.child(AGENT);
    freeze(&[first.postmaster()]).unwrap();
    kill_process(agent, Signal::KILL).unwrap();
    site.rebuild(SECOND, "pg");
    let second = Instance::start(&site, SECOND);

    let agent = second.child(AGENT);
    freeze(&[agent]).unwrap();
    std::thread::sleep(onecopy_protocol::timing::LEASE * 3);
    first.signal(Signal::CONT);
    eventually("the first instance has stopped", || first.has_ended());
    assert!(first.log().contains("has taken it over"));
    kill_process(agent, Signal::CONT).unwrap();
    ok(&mut site.psql(SECOND, "db", "CREATE TABLE t (); CHECKPOINT"));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_agent_whose_postmaster_was_killed_as_it_started_takes_nothing() {
    let site = Site::new("4GiB");
    site.initdb(FIRST, "");
    site.sh(&format!(
        "cd install/bin; mv {AGENT} agent; cat >{AGENT} <<'END'; chmod +x {AGENT}\n#!/bin/sh
        touch ../held; while [ -e ../held ]; do sleep 0.1; done; exec agent \"$@\"\nEND"
    ));
    let mut postgres = Instance::launch(&site, FIRST, site.postgres(FIRST));
    eventually("the agent is about to start", || site.path("held").exists());
    postgres.signal(Signal::KILL);
    eventually("the postmaster has ended", || postgres.has_ended());
    site.sh("rm held");
    eventually("the agent says something", || postgres.log().ends_with('\n'));
    assert!(postgres.log().contains("the postmaster has ended"));
}
