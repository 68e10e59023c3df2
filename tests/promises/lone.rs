//! A server without its mirror is set back by a few writes, and no node that saw them is left.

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
