//! A server without its mirror has no node left to vouch for its writes, or for its link.

use std::fs;
use std::time::Duration;

use onecopy_chaos::Party::{Library, Server};
use onecopy_chaos::mixed::{Caller, VOLUME, final_reads, make_volume, open, open_with};
use onecopy_chaos::within_a_minute;
use onecopy_check::values::Outcome;
use onecopy_check::{Excused, Fault};
use onecopy_client::Options;
use onecopy_os::clock::now;
use onecopy_wire::Time;

use crate::rig::{Rig, judge};

#[test]
fn a_lone_server_that_is_set_back_serves_nothing_old() {
    // With two, only the coordinators can bear witness.
    [2, 3].into_iter().for_each(set_back);
}

#[test]
fn a_server_goes_on_without_its_silent_partner_while_no_node_runs() {
    let mut rig = Rig::start(2);
    make_volume(&rig.cli).unwrap();
    rig.cli.settle().unwrap();
    rig.freeze(&[Server(1)]).unwrap();
    let is_alone = || rig.cli.json("status")["verdict"] == "degraded";
    assert!(within_a_minute(is_alone), "it waits");
    rig.stop(&[Server(0)]).unwrap();
    rig.revive(&[Server(0)]).unwrap();
    open(&rig.cli.file).unwrap().read(2).unwrap();
}

fn set_back(servers: u32) {
    let (mut rig, mut caller) = (Rig::start(servers), Caller::new(Library));
    let (shards, lone) = (make_volume(&rig.cli).unwrap(), Server(0));
    let numbers = Vec::from_iter((2..2048).step_by(16));
    rig.kill(&[Server(1)]).unwrap();
    let volume = open(&rig.cli.file).unwrap();
    (0..20).for_each(|_| caller.write_batch(&volume, &numbers));
    rig.freeze(&[lone]).unwrap();
    rig.save_disk(lone).unwrap();
    rig.thaw(&[lone]).unwrap();
    caller.write_batch(&volume, &numbers);
    rig.kill(&[lone]).unwrap();
    volume.client().close();

    let [data, latest] = [rig.disk(lone), rig.disk(lone).with_extension("latest")];
    fs::rename(&data, &latest).unwrap();
    fs::rename(rig.saved_disk(lone), &data).unwrap();
    rig.revive(&[lone]).unwrap();
    let is_refusing = || rig.cli.json("status")["warnings"].to_string().contains("disk-behind");
    assert!(within_a_minute(is_refusing), "it serves");
    let options = Options { timeout: Duration::from_secs(2), ..Options::default() };
    caller.read_batch(&open_with(&rig.cli.file, VOLUME, options).unwrap(), &numbers);
    assert!(caller.record.calls.iter().any(|call| call.outcome == Outcome::ReadFailed));

    rig.kill(&[lone]).unwrap();
    fs::rename(latest, rig.saved_disk(lone)).unwrap();
    rig.set_disk_back(lone).unwrap();
    rig.restart_cluster().unwrap();
    caller.record.calls.extend(final_reads(&rig.cli.file).unwrap());
    caller.record.copies.push(1);
    let (kind, target, excused) = ("set-back".into(), "all".into(), Excused::Everybody);
    let outage = Fault { kind, target, start: Time::ZERO, end: now(), excused };
    assert_eq!(judge(&caller.record, &[outage], &shards), [""; 0]);
}
