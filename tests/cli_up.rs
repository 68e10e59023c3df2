//! `up` and `demo`, and the life and death of the processes that they start.

mod common;

use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::net::TcpListener;
use std::path::Path;

use common::process::send_signal;
use common::{Onecopy, TestCluster, assert_no_errors_logged, eventually, pattern, scratch, server};
use onecopy_launch::Process;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

/// A running `onecopy up` that has said `ready`.
struct Up<'a> {
    dir: &'a Path,
    process: Process,
}

impl<'a> Up<'a> {
    fn start(dir: &'a Path, flags: &str) -> Self {
        let mut process = Onecopy::new(&format!("up {flags} --dir")).arg(dir).spawn();
        let mut line = String::new();
        BufReader::new(process.stdout.take().unwrap()).read_line(&mut line).unwrap();
        if !line.starts_with("ready") {
            process.stderr.take().unwrap().read_to_string(&mut line).unwrap();
            panic!("{line}");
        }
        Self { dir, process: Process(process) }
    }

    fn onecopy(&self, line: &str) -> Onecopy {
        Onecopy::new(line).cluster(&self.dir.join("cluster.toml"))
    }

    /// Returns whether it exited with success, once none of its children is left.
    fn end(mut self, signal: Signal) -> bool {
        send_signal(&self.process.0, signal);
        let succeeded = self.process.0.wait().unwrap().success();
        eventually("its children are gone", || processes_using(self.dir) == 0);
        assert_no_errors_logged(self.dir, &[]);
        succeeded
    }
}

/// How many live processes have `dir` on their command line.
fn processes_using(dir: &Path) -> usize {
    let dir = dir.to_str().unwrap();
    let entries = fs::read_dir("/proc").unwrap().flatten();
    let lines = entries.filter_map(|entry| fs::read(entry.path().join("cmdline")).ok());
    lines.filter(|line| String::from_utf8_lossy(line).contains(dir)).count()
}

fn signal(process: &Value, signal: Signal) {
    let pid = Pid::from_raw(process["pid"].as_i64().unwrap() as i32).unwrap();
    kill_process(pid, signal).unwrap();
}

#[test]
fn data_is_whole_however_up_ends() {
    let scratch = scratch();
    let dir = scratch.path().join("my cluster");
    let mut up = Up::start(&dir, "--servers 2 --ram 8MiB --flash-latency 250us");
    assert_eq!(up.onecopy("status").json()["healthy"], true);
    assert_eq!(up.onecopy("status").json()["shards"]["total"], 256, "as `init` gives");
    up.onecopy("volume create db --size 1GiB").ok();
    let blocks = (0..8).map(|stripe| stripe * 100);
    for (round, ending) in (0..).zip([Signal::INT, Signal::TERM, Signal::KILL]) {
        for block in blocks.clone() {
            up.onecopy(&format!("write db {block}")).stdin(&pattern(block, round)).ok();
        }
        assert_eq!(up.end(ending), ending != Signal::KILL);
        up = Up::start(&dir, "");
        for block in blocks.clone() {
            assert_eq!(up.onecopy(&format!("read db {block}")).bytes(), pattern(block, round));
        }
    }
    assert_eq!(up.onecopy("status").json()["servers"][1]["ram_capacity"], 1024);
    assert!(up.end(Signal::TERM));
    Onecopy::new("up --servers 3 --dir").arg(&dir).fails("has 2 servers, not 3");
    Onecopy::new("status").cluster(&dir.join("cluster.toml")).fails("no process of this cluster");
}

#[test]
fn the_number_of_threads_is_kept_until_a_flag_changes_it() {
    let dir = scratch();
    for (flags, lanes) in [("--servers 2 --ram 8MiB --threads 5", 5), ("", 5), ("--threads 2", 2)] {
        let up = Up::start(dir.path(), flags);
        let status = up.onecopy("status").json();
        for server in status["servers"].as_array().unwrap() {
            assert_eq!(server["lanes"].as_array().unwrap().len(), lanes);
        }
        assert!(up.end(Signal::TERM));
    }
}

#[test]
fn ports_that_were_taken_meanwhile_are_replaced() {
    let dir = scratch();
    let up = Up::start(dir.path(), "--servers 2 --ram 8MiB");
    up.onecopy("volume create db --size 1MiB").ok();
    up.onecopy("write db 0").stdin(&pattern(0, 0)).ok();
    let before = up.onecopy("status").json();
    assert!(up.end(Signal::TERM));
    let take = |kind| TcpListener::bind(before[kind][0]["address"].as_str().unwrap());
    let _taken = [take("servers"), take("coordinators")];
    let up = Up::start(dir.path(), "");
    assert_eq!(up.onecopy("read db 0").bytes(), pattern(0, 0));
    assert_ne!(
        up.onecopy("status").json()["servers"][0]["address"],
        before["servers"][0]["address"]
    );
}

#[test]
fn a_killed_child_stays_dead_until_it_is_started_by_hand() {
    let dir = scratch();
    let up = Up::start(dir.path(), "--ram 8MiB");
    up.onecopy("volume create db --size 1MiB").ok();
    signal(&up.onecopy("status").json()["servers"][1], Signal::KILL);
    eventually("the mirrors serve", || up.onecopy("status").json()["verdict"] == "degraded");
    up.onecopy("write db 0").stdin(&pattern(0, 0)).ok();
    assert_eq!(up.onecopy("status").json()["servers"][1]["state"], "down");
    up.onecopy("status --wait 0").fails("not healthy");

    let mut by_hand = up.onecopy("server --id 1 --data").arg(dir.path().join("server-1")).spawn();
    up.onecopy("status --wait 90s").ok();
    assert_eq!(up.onecopy("status").json()["servers"][1]["pid"], by_hand.id());
    send_signal(&by_hand, Signal::TERM);
    assert!(by_hand.wait().unwrap().success());
    assert!(up.end(Signal::INT));
}

#[test]
fn a_directory_that_is_in_use_or_anothers_is_refused() {
    let (mut ours, theirs) = (TestCluster::start(2), TestCluster::start(2));
    ours.onecopy("volume create db --size 1MiB").ok();
    ours.onecopy("write db 0").stdin(&pattern(0, 0)).ok();
    Onecopy::new("up --dir").arg(ours.dir()).fails("already in use");
    ours.kill(server(1));
    for (line, dir, cause) in [
        ("server --id 0", ours.dir().join("server-0"), "already in use"),
        ("coordinator --id 0", ours.dir().join("coordinator-0"), "already in use"),
        ("server --id 1", theirs.dir().join("server-1"), "another cluster"),
        ("coordinator --id 1", theirs.dir().join("coordinator-1"), "another cluster"),
        ("server --id 0", ours.dir().join("server-1"), "belongs to server 1"),
        ("server --id 9", ours.dir().join("server-9"), "no server 9"),
        ("server --id 1", ours.file_path().to_owned(), "as a data directory"),
    ] {
        ours.onecopy(line).arg("--data").arg(dir).fails(cause);
    }
    assert_eq!(ours.onecopy("read db 0").bytes(), pattern(0, 0));
    theirs.onecopy("status --wait 90s").ok();
}

#[test]
fn the_demo_compares_audits_and_cleans_up() {
    let dir = scratch();
    let mut demo = Onecopy::new("demo");
    demo.command.env("TMPDIR", dir.path());
    let runs = demo.json();
    assert_eq!(runs["off"]["latency_us"]["ram_hit"]["count"], 0);
    assert!(runs["on"]["latency_us"]["ram_hit"]["count"].as_u64() > Some(0));
    let flash_reads = |policy| runs["model"][policy]["flash_reads"].as_u64().unwrap();
    assert!(flash_reads("onecopy") < flash_reads("inclusive_lru"));
    assert!(runs["on"]["audit"]["copies"].as_u64() > Some(0));
    assert_eq!((processes_using(dir.path()), fs::read_dir(&dir).unwrap().count()), (0, 0));
}

#[test]
fn an_interrupted_demo_cleans_up() {
    for cue in ["Starting", "Running"] {
        let dir = scratch();
        let mut demo = Onecopy::new("demo");
        demo.command.env("TMPDIR", dir.path());
        let mut demo = demo.spawn();
        let mut remarks = BufReader::new(demo.stderr.take().unwrap()).lines().map(Result::unwrap);
        assert!(remarks.any(|line| line.starts_with(cue)));
        send_signal(&demo, Signal::INT);
        assert!(remarks.any(|line| line.contains("interrupted")));
        assert_eq!(demo.wait().unwrap().code(), Some(1));
        assert_eq!((processes_using(dir.path()), fs::read_dir(&dir).unwrap().count()), (0, 0));
    }
}
