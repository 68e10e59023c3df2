//! A lone primary that the tool cannot reach is not declared lost while anyone else hears from it.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use onecopy_chaos::Party::{self, Coordinator, Heir, Library, Server};
use onecopy_chaos::mixed::{block, bytes_of, decode, open_with};
use onecopy_chaos::{Cli, Harm, within_a_minute};
use onecopy_check::values::Outcome;
use onecopy_client::Options;

use crate::refusals::{BLOCKS, read_all, write_all};
use crate::rig::Rig;

const DECLARE: &str = "declare-lost 0 --accept-data-loss --yes";

/// Cuts server 0 off from all but those of whom `hears` holds.
fn isolate(rig: &Rig, hears: fn(Party) -> bool) {
    rig.network.harm(Harm::Cut, move |from, to| {
        from == Server(0) && !hears(to) || to == Server(0) && !hears(from)
    });
}

/// Server 0 alone holds 2, and server 1 is back with 1. Gives a tool that goes through the switch.
fn lone_primary() -> (Rig, Cli) {
    let mut rig = Rig::start(2);
    let tool = Cli { file: rig.network.view_of(Heir), ..rig.cli.clone() };
    // The tool tries the map's address too.
    tool.ok("update-servers --yes").unwrap();
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    crate::common::let_disks_note_their_commits();
    rig.kill(&[Server(1)]).unwrap();
    write_all(&rig, 2);
    isolate(&rig, |other| other != Server(1));
    rig.revive(&[Server(1)]).unwrap();
    assert!(within_a_minute(|| rig.cli.json("status")["servers"][1]["state"] == "waiting"));
    (rig, tool)
}

#[track_caller]
fn assert_refused(tool: &Cli, hearer: &str) {
    let said = tool.run(DECLARE).expect_err("it still runs");
    assert!(said.contains("server 0 is running") && said.contains(hearer), "{said}");
}

#[test]
fn one_that_only_a_coordinator_or_its_partner_hears_is_not_declared_lost() {
    let (rig, tool) = lone_primary();
    isolate(&rig, |other| other == Coordinator(1));
    assert_refused(&tool, "coordinator 1");
    isolate(&rig, |other| other == Server(1));
    // The partner relays for the tool, or else says that it hears the server.
    let said = tool.run(DECLARE).expect_err("it still runs");
    let has_reason = said.contains("server 1") || said.contains("only a stopped server");
    assert!(said.contains("server 0 is running") && has_reason, "{said}");
    rig.network.heal();
    rig.cli.settle().unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(2))));
}

#[test]
fn one_that_only_a_node_hears_is_not_declared_lost_whether_that_is_idle_or_writes() {
    let (rig, tool) = lone_primary();
    let volume = open_with(&rig.network.view_of(Library), "v", Default::default()).unwrap();
    assert_eq!(decode(block(0), &volume.scan(0).unwrap()[..]), Outcome::Read(2));
    isolate(&rig, |other| other == Library);
    assert_refused(&tool, "node ");

    // No witness is in reach, so the writes wait.
    let saved = AtomicUsize::new(0);
    let write_round = || {
        for block_number in BLOCKS {
            volume.write(block_number, &bytes_of(block(block_number), 3)).unwrap();
            saved.fetch_add(1, SeqCst);
        }
    };
    let (said, saved_meanwhile) = thread::scope(|scope| {
        scope.spawn(write_round);
        let meanwhile = (tool.run(DECLARE), saved.load(SeqCst));
        rig.network.heal();
        meanwhile
    });
    assert!(said.expect_err("it still runs").contains("node "));
    assert_eq!(saved_meanwhile, 0);
    rig.cli.settle().unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(3))));
}

#[test]
fn one_that_has_just_vanished_without_hanging_up_is_declared_lost() {
    let (mut rig, tool) = lone_primary();
    let volume = open_with(&rig.network.view_of(Library), "v", Default::default()).unwrap();
    volume.scan(0).unwrap();
    isolate(&rig, |_| false);
    rig.kill(&[Server(0)]).unwrap();
    tool.ok(DECLARE).unwrap();
    assert_eq!(read_all(&rig), BLOCKS.map(|_| Ok(Outcome::Read(1))));
}

#[test]
fn status_warns_of_a_coordinator_that_is_cut_from_the_other_two() {
    let rig = Rig::start(2);
    let cut =
        if rig.find_leader().unwrap() == Coordinator(0) { Coordinator(1) } else { Coordinator(0) };
    rig.network.harm(Harm::Cut, move |from, to| {
        matches!((from, to), (Coordinator(_), Coordinator(_))) && (from == cut || to == cut)
    });
    assert!(within_a_minute(|| {
        let status = rig.cli.json("status");
        let mut warnings = status["warnings"].as_array().unwrap().iter();
        warnings.any(|it| it["code"] == "coordinator-cut-off") && status["settled"] == false
    }));
    rig.network.heal();
    rig.cli.settle().unwrap();
}

#[test]
fn a_node_that_is_late_to_hear_of_a_restart_of_everything_waits() {
    let mut rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    let options = Options { timeout: Duration::from_secs(120), ..Options::default() };
    let volume = open_with(&rig.network.view_of(Library), "v", options).unwrap();
    rig.network.harm(Harm::Cut, |from, to| {
        matches!((from, to), (Library, Coordinator(_)) | (Coordinator(_), Library))
    });
    rig.restart_cluster().unwrap();
    thread::scope(|scope| {
        let write = scope.spawn(|| volume.write(0, &bytes_of(block(0), 1)));
        // Over twice as long as a node bears any other refusal.
        thread::sleep(Duration::from_secs(5));
        rig.network.heal();
        write.join().unwrap().unwrap();
    });
}
