//! A server without its mirror has no node left to vouch for its writes, or for its link.

use std::fs;
use std::time::Duration;

use onecopy_client::Options;
use rustix::process::Signal;

use crate::callers::{Caller, VOLUME, final_reads, make_volume, open, open_with};
use crate::judge::{Outage, Outcome, judge, now};
use crate::rig::Process::{Library, Server};
use crate::rig::{Rig, within_a_minute};

#[test]
fn a_lone_server_that_is_set_back_serves_nothing_old() {
    // With two, only the coordinators can bear witness.
    [2, 3].repeat(crate::rounds()).into_iter().for_each(set_back);
}

#[test]
fn a_server_goes_on_without_its_silent_partner_while_no_node_runs() {
    let mut rig = Rig::start(2);
    make_volume(&rig.cli);
    rig.cli.settle().unwrap();
    rig.pause(Server(1));
    let is_alone = || rig.cli.json("status")["verdict"] == "degraded";
    assert!(within_a_minute(is_alone), "it waits; logs are in {:?}", rig.keep());
    rig.stop(Server(0));
    rig.spawn(Server(0));
    open(&rig.cli.file).read(2).unwrap();
}

fn set_back(servers: usize) {
    let (mut rig, mut caller) = (Rig::start(servers), Caller::new(Library));
    let (shards, lone) = (make_volume(&rig.cli), Server(0));
    let numbers = Vec::from_iter((2..2048).step_by(16));
    rig.kill(&[Server(1)]);
    let volume = open(&rig.cli.file);
    (0..20).for_each(|_| caller.write_batch(&volume, &numbers));
    rig.pause(lone);
    rig.save_disk(lone);
    rig.signal(lone, Signal::CONT);
    caller.write_batch(&volume, &numbers);
    rig.kill(&[lone]);
    volume.client().close();

    let [data, latest] = ["data", "latest"].map(|it| rig.path(lone, it));
    fs::rename(&data, &latest).unwrap();
    fs::rename(rig.path(lone, "saved"), &data).unwrap();
    rig.spawn(lone);
    let is_refusing = || rig.cli.json("status")["warnings"].to_string().contains("disk-behind");
    assert!(within_a_minute(is_refusing), "it serves; logs are in {:?}", rig.keep());
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    caller.read_batch(&open_with(&rig.cli.file, VOLUME, options), &numbers);
    assert!(caller.record.calls.iter().any(|call| call.outcome == Outcome::ReadFailed));

    rig.kill(&[lone]);
    fs::rename(latest, rig.path(lone, "saved")).unwrap();
    rig.set_disk_back(lone);
    rig.restart_cluster();
    caller.record.calls.extend(final_reads(&rig.cli.file));
    caller.record.copies.push(1);
    let broken = judge(&caller.record, &[Outage::of_everyone(Duration::ZERO, now())], &shards);
    assert!(broken.is_empty(), "{}\nlogs are in {:?}", broken.join("\n"), rig.keep());
}
