//! Measurements, which no run of the tests includes.

use crate::load::Load;
use crate::rig::{GATEWAYS, Process, Rig, SERVERS};
use crate::upgrade::Step;
use crate::{callers, judge};

/// Prints the longest wait. No node is killed here, as a failover would wait for that one's lease.
#[test]
#[ignore = "a measurement; needs `cargo xtask next`"]
fn an_upgrade() {
    let mut rig = Rig::start(SERVERS);
    rig.upgraded.insert(Process::Gateway(GATEWAYS - 1));
    let shards = callers::make_volume(&rig.cli);
    let sockets = Vec::from_iter((0..GATEWAYS).map(|id| rig.start_gateway(id)));
    let mut load = Load::start(&rig, &sockets);
    load.sweep(&shards);
    let outages = Step::ALL.map(|step| {
        let outage = step.take(&mut rig, rand::random_range(0..SERVERS));
        rig.settle().unwrap();
        outage
    });
    let record = load.stop();
    assert_eq!(judge::judge(&record, &outages, &shards), [""; 0]);
    let longest = outages.map(|step| {
        let calls = record.calls.iter().filter(|it| it.end >= step.start && it.start <= step.end);
        calls.map(|it| (it.end - it.start).as_millis()).max().unwrap()
    });
    println!("the longest call in each step, in ms: {longest:?}");
}
