//! `onecopy chaos --mixed`, through each family of faults.

use serde_json::Value;

use crate::common::{Onecopy, TestCluster, scratch};

pub const NEXT: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../next/debug/onecopy");
/// There, back, there again, and past the point of no return.
pub const UPGRADE: &str = "upgrade-first-half,kill-and-switch,upgrade-second-half,kill-and-switch,\
                           go-back-first-half,go-back-second-half,upgrade-second-half,\
                           upgrade-first-half,finalize,go-back-too-late";
const DAMAGE: &str = "rot-in-drain,lost-writes,stalls,scribble,split-in-drain,misplaced,\
                      rot-and-kill-in-drain,split-in-absence,truncate,split-in-fault,failing-reads";

/// Gives the report of a run that has kept every promise. One that has not leaves its directory.
pub fn passes(run: Onecopy) -> Value {
    let mut dir = scratch();
    dir.disable_cleanup(true);
    let output = run.arg("--seed=1").arg("--json").arg("--dir").arg(dir.path()).output();
    let [report, progress] = [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it));
    println!("{progress}\n{report}");
    assert!(
        output.status.success(),
        "{}: {}",
        output.status,
        progress.lines().last().unwrap_or("")
    );
    dir.disable_cleanup(false);
    serde_json::from_str(&report).unwrap()
}

fn check(flags: &str) {
    passes(Onecopy::new(&format!("chaos --mixed full {flags}")));
}

#[test]
fn promises_hold_through_faults() {
    check("--calm 500ms");
}

#[test]
fn promises_hold_through_faults_of_whole_hosts() {
    check(
        "--calm 500ms --kinds kill-host,cut-host-inbound,freeze-host,cut-host-outbound,cut-host,\
         empty-host,kill-other-host,cut-other-host-inbound",
    );
}

/// Most blocks are on the disk behind flash, and everything that runs in the background is hurried.
#[test]
fn promises_hold_through_upkeep() {
    check(
        "--calm 0 --set encryption=always --set flash_cache=2MiB --set scrub_period=3s --kinds \
         checked-restart,drain-and-erase,kill-in-drain,stay-away-and-kill,rotate,reboot,new-leader,\
         bad-cable",
    );
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn promises_hold_through_an_upgrade() {
    let line = format!("chaos --mixed full --calm 0 --kinds {UPGRADE} --next-release");
    passes(Onecopy::new(&line).arg(NEXT));
}

#[test]
fn promises_hold_through_damage() {
    check(&format!("--calm 0 --kinds {DAMAGE} --set flash_cache=2MiB"));
}

/// With `up`'s few shards, so that each has many damaged blocks.
#[test]
fn promises_hold_through_damage_to_the_other_kind_of_disk() {
    check(&format!("--calm 0 --kinds {DAMAGE} --set shards=32"));
}

#[test]
fn promises_hold_through_faults_of_lanes() {
    check(
        "--calm 500ms --kinds freeze-lane,kill-and-recut,recut-all,stall-lanes,recut-at-once,\
         freeze-lane-kill-leader,cut-open-links",
    );
}

#[test]
fn promises_hold_while_some_links_stall() {
    check("--calm 500ms --kinds cut-some-links --faults 3");
}

#[test]
fn promises_hold_for_increments_rollbacks_and_replicas() {
    passes(Onecopy::new("chaos --mixed copies --kinds kill-with-leader"));
}

#[test]
fn a_running_cluster_takes_the_load_once() {
    let (cluster, dir) = (TestCluster::start(2), scratch());
    let run = || cluster.onecopy("chaos mixed --duration 3s --dir").arg(dir.path());
    assert!(run().ok().contains("P3 linearizable        ok"));
    run().fails("already exists");
}

#[test]
fn a_kind_of_the_other_load_is_refused() {
    Onecopy::new("chaos --kinds snaps").fails("only with --mixed");
    Onecopy::new("chaos --mixed full --kinds rot").fails("only without --mixed");
}
