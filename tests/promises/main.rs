//! A black-box check of the promises, written from the manual alone. It shares no code with
//! `onecopy chaos`, and uses only the command line, NBD, the client library and the servers' files.
//!
//! ```sh
//! cargo test --test promises    # every fault, once
//! PROMISES_ROUNDS=4 PROMISES_SEED=$RANDOM cargo test --test promises -- --show-output    # 12 minutes
//! PROMISES_BUSY=1 cargo test --test promises -- --include-ignored --show-output promises_hold
//! ```
//!
//! | promise | what checks it |
//! |---|---|
//! | Saved: an acknowledged write outlives any one disk | Disks are emptied or set back. At the end every process is killed, and new nodes read every block. |
//! | Degraded: the survivor acknowledges, and its partner catches up | Writes go on in each fault. Then the partner leads, or is the only one left. |
//! | Fresh: no stale read, and no value that flips back | Each register's history must be linearizable. |
//! | The same for a hot block, and on a slow network | `crowd`: 30 threads on five nodes share a block of the server that fails. One node is far away. |
//! | A block changes in one step | Every word of a value names its write and its place. |
//! | A retried write applies once, and a refused one never | No read may see a write that got `Conflict`, or any error of known outcome. |
//! | `write_if` writes only at its version | No other value may come between it and the one that it replaced. |
//! | A write to part of a block undoes no other | Each sector of the first blocks is its own register. |
//! | One copy | `where` on hot blocks and `audit` throughout, and a complete `audit` after each fault. |
//! | A primary that was cut off or paused shows no old RAM | `deposed` |
//! | Best effort: a lost eviction costs only time | Caches are far smaller than the volume, and the load has no pause. |
//! | Failover within 5 s, even as the coordinators' leader fails | Each shard is written, and no call waits, within 5 s. |
//! | The same with `init`'s shards, as a host fails with its coordinator | `hosts` |
//! | No error for a single failure | Only callers whose own node or whole cluster was hit are excused. |
//! | A returning server needs no command | The cluster must settle after each fault, and no process may stop. |
//! | A full disk fails writes, and reads go on | Only writes are excused, and only their errors. |
//! | Without a current disk, a clear refusal | `refusals` |
//! | Restarts, drains, re-mirroring, new credentials, new coordinators and changed bits cost only a wait | `upkeep`, encrypted and with a disk behind flash |
//! | So do an upgrade, the way back, and a finalize | `upgrade`, with libraries of both releases |
//! | No late write, and final reads, after a kill, a hang-up or a timeout | `succession` runs through every fault, and `late` judges it. |
//! | A node's calls on a block take effect in the order started | `order` runs through every fault. |
//! | Deadlines, pipelined writes, `update`, read-ahead and compressed RAM change none of this | `busy`, with `PROMISES_BUSY=1`. `evidence` counts how often the load met each. |
//! | A lane fails over alone, and a restart may change `threads` | `lanes` |
//! | One good copy is never lost, and no read gives other bytes | `damage`. Most blocks end in their own CRC-32C. |
//! | No cache answers for a deleted volume | `deleted` |
//! | A lone server that is set back refuses, though no node is left | `lone` |
//! | A cut from the leading coordinator alone costs only a wait | `stranded` |
//! | A leader counts only with a majority | `majority` |
//! | Damage that nobody reads is repaired | `scrub` |
//!
//! A kill keeps unsynced writes, so power cuts need separate machines: see `a_cluster_elsewhere`.

mod busy;
mod callers;
mod crowd;
mod cut_off;
mod damage;
mod deleted;
mod deposed;
mod detached;
mod evidence;
mod faults;
mod hosts;
mod judge;
mod lanes;
mod late;
mod load;
mod lone;
mod majority;
mod nbd;
mod one_way;
mod order;
mod planted;
mod refusals;
mod rig;
mod scrub;
mod stranded;
mod succession;
mod switch;
mod timings;
mod upgrade;
mod upkeep;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{env, mem, thread};

use callers::final_reads;
use crowd::Crowd;
use damage::Damage;
use faults::Fault;
use hosts::HostFault;
use judge::{Outage, now};
use lanes::LaneFault;
use load::Load;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rig::{Cli, GATEWAYS, Rig, SERVERS};
use upkeep::Upkeep;

fn setting(name: &str) -> Option<u64> {
    env::var(name).ok().map(|text| text.parse().unwrap_or_else(|_| panic!("{name} takes a number")))
}

fn rounds() -> usize {
    setting("PROMISES_ROUNDS").unwrap_or(1) as usize
}

#[test]
fn promises_hold_through_faults() {
    succession::play_if_asked();
    let faults = Fault::ALL.repeat(rounds());
    check(Rig::start(SERVERS), faults, Fault::inject);
}

#[test]
fn promises_hold_through_faults_of_whole_hosts_as_init_lays_them_out() {
    succession::play_if_asked();
    let faults = HostFault::all().repeat(rounds());
    check(Rig::start_with(SERVERS, hosts::SETTINGS), faults, HostFault::inject);
}

#[test]
fn promises_hold_through_upkeep() {
    succession::play_if_asked();
    let work = Upkeep::ALL.repeat(rounds());
    check(Rig::start_with(SERVERS, upkeep::SETTINGS), work, Upkeep::perform);
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn promises_hold_through_an_upgrade() {
    succession::play_if_asked();
    let mut rig = Rig::start(SERVERS);
    rig.upgraded.insert(rig::Process::Gateway(GATEWAYS - 1));
    check(rig, upgrade::Step::ALL.into(), upgrade::Step::take);
}

#[test]
fn promises_hold_through_damage() {
    check_damage(damage::SETTINGS[0]);
}

#[test]
fn promises_hold_through_damage_to_the_other_kind_of_disk() {
    check_damage(damage::SETTINGS[1]);
}

fn check_damage(settings: &'static str) {
    succession::play_if_asked();
    // The kinds of disk share the rounds.
    let damage = Damage::ALL.repeat(rounds().div_ceil(2));
    check(Rig::start_with(SERVERS, settings), damage, Damage::inflict);
}

#[test]
fn promises_hold_through_faults_of_lanes() {
    succession::play_if_asked();
    check(Rig::start(SERVERS), LaneFault::ALL.repeat(rounds()), LaneFault::inject);
}

#[test]
fn promises_hold_while_some_links_stall() {
    succession::play_if_asked();
    check(Rig::start(SERVERS), vec![LaneFault::CutSomeLinks; 3], LaneFault::inject);
}

/// Injects each fault under load, aimed at a random server, and judges the record.
fn check<F>(mut rig: Rig, faults: Vec<F>, inject: fn(F, &mut Rig, usize) -> Outage) {
    let seed = setting("PROMISES_SEED").unwrap_or(1);
    println!("seed {seed}");
    let shards = callers::make_volume(&rig.cli);
    let sockets: Vec<_> = (0..GATEWAYS).map(|id| rig.start_gateway(id)).collect();
    let mut load = Load::start(&rig, &sockets);
    load.sweep(&shards);
    load.hoard(&rig.cli);
    let crowd = Crowd::gather(&mut load, &sockets);
    succession::start(&mut load, &mut rig, &sockets[0]);
    order::start(&mut load, &rig);
    if setting("PROMISES_BUSY").is_some() {
        busy::start(&mut load, &rig);
        evidence::watch_servers(&mut load, &rig.cli);
    }

    let mut dice = StdRng::seed_from_u64(seed);
    let (mut outages, mut broken) = (Vec::new(), Vec::new());
    for fault in faults {
        let id = dice.random_range(0..SERVERS);
        crowd.move_to(&rig.cli, id);
        outages.push(inject(fault, &mut rig, id));
        broken.extend(rig.settle().and_then(|()| rig.cli.audit()).err());
        if !broken.is_empty() {
            break;
        }
    }
    let mut record = load.stop();
    record.merge(mem::take(&mut rig.caller.record));
    broken.extend(rig.cli.audit().err());
    broken.extend(rig.stopped_by_themselves());
    if broken.is_empty() {
        rig.restart_cluster();
        record.calls.extend(final_reads(&rig.cli.file));
    }

    broken.extend(judge::judge(&record, &outages, &shards));
    evidence::print();
    assert!(broken.is_empty(), "{}\nlogs are in {}", broken.join("\n"), rig.keep().display());
}

/// Loads the cluster of `PROMISES_CLUSTER` from this host for `PROMISES_SECONDS`, while you make
/// one machine fail at a time. `PROMISES_OUTAGES=1` excuses waits and errors, for a power cut of all.
#[test]
#[ignore = "needs a running cluster, and someone to inject the faults"]
fn a_cluster_elsewhere() {
    let file = env::var("PROMISES_CLUSTER").expect("PROMISES_CLUSTER names a cluster file");
    let cli = Cli { file: Arc::from(Path::new(&file)) };
    let shards = callers::make_volume(&cli);
    let mut rig = Rig::beside(cli);
    let sockets: Vec<_> = (0..GATEWAYS).map(|id| rig.start_gateway(id)).collect();
    let (start, mut load) = (now(), Load::start(&rig, &sockets));
    Crowd::gather(&mut load, &sockets);
    thread::sleep(Duration::from_secs(setting("PROMISES_SECONDS").unwrap_or(60)));
    let mut record = load.stop();
    let excused = setting("PROMISES_OUTAGES").map(|_| Outage::of_everyone(start, now()));

    let mut broken = Vec::from_iter(rig.cli.settle().and_then(|()| rig.cli.audit()).err());
    record.calls.extend(final_reads(&rig.cli.file));
    broken.extend(judge::judge(&record, excused.as_slice(), &shards));
    assert!(broken.is_empty(), "{}\nlogs are in {}", broken.join("\n"), rig.keep().display());
}
