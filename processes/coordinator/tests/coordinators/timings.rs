//! Measurements, not checks:
//! `cargo test --release -p onecopy-coordinator timings -- --ignored --nocapture --test-threads 1`

mod notes;

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, thread};

use onecopy_cluster::Interest;
use onecopy_wire::map::{Change, Proposal, ShardEntry};
use onecopy_wire::{ServerId, ShardId, Version};

use crate::changes::prepare;
use crate::harness::{Cluster, EVENTUALLY, Watcher, start_link, takeover};
use crate::witness::Primary;

fn timed(work: impl FnOnce()) -> Duration {
    let started = Instant::now();
    work();
    started.elapsed()
}

fn report(what: &str, times: impl Iterator<Item = Duration>) {
    let mut times: Vec<_> = times.collect();
    times.sort_unstable();
    let (count, worst) = (times.len(), times[times.len() - 1]);
    let (median, p99) = (times[count / 2], times[count * 99 / 100]);
    println!("{what}: median {median:.1?}, p99 {p99:.1?}, worst {worst:.1?} of {count}");
}

fn report_cpu(cluster: &Cluster) {
    let nanoseconds = |id| -> u64 {
        let tasks = fs::read_dir(format!("/proc/{}/task", cluster.pid(id).as_raw_nonzero()));
        let stats = tasks.unwrap().flat_map(|it| fs::read_to_string(it?.path().join("schedstat")));
        stats.map(|text| text.split(' ').next().unwrap().parse::<u64>().unwrap()).sum()
    };
    let ids = cluster.settle();
    let before: Vec<_> = ids.iter().copied().map(nanoseconds).collect();
    thread::sleep(Duration::from_secs(5));
    let shares = ids.iter().zip(before).map(|(&id, it)| (nanoseconds(id) - it) as f64 / 5e7);
    println!("% of a core, leader first: {:.2?}", shares.collect::<Vec<_>>());
}

#[test]
#[ignore = "a measurement"]
fn forming_and_committing() {
    let form = |_| {
        let mut cluster = Cluster::new(3, 36);
        timed(|| {
            cluster.ids().for_each(|id| cluster.start(id));
            Watcher::new(&cluster.file, Interest::Everything);
        })
    };
    report("start to first map", (0..20).map(form));

    let cluster = Cluster::running(3, 36);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = server.first_entry(ShardId(0));
    report("proposal", (0..3000).map(|run| timed(|| entry = server.swap(takeover(&entry, run)))));
    report("read of the volumes", (0..200).map(|_| timed(|| drop(cluster.volume_names()))));
    report_cpu(&cluster);
    cluster.freeze(cluster.settle()[1]);
    report("the same, one frozen", (0..200).map(|_| timed(|| drop(cluster.volume_names()))));
}

#[test]
#[ignore = "a measurement"]
fn floors_and_failovers() {
    for servers in [36, 750] {
        let cluster = Cluster::running(3, servers);
        let (heard, hearings) = mpsc::channel();
        let link = start_link(&cluster.file, Interest::Server(ServerId(0)), move |update| {
            let _ = heard.send(update.shards);
        });
        let mut entries = link.first_map(EVENTUALLY).unwrap().shards;
        entries.retain(|it| it.home[0] == ServerId(0));
        let commit = |proposals: &[Proposal], is_answer: &dyn Fn(&ShardEntry) -> bool| {
            timed(|| {
                link.propose(link.mark().epoch, proposals);
                while !hearings.recv_timeout(EVENTUALLY).unwrap().iter().any(is_answer) {}
            })
        };
        let floors = (1..=2000).map(|floor| {
            let (shard, change) = (entries[0].shard, Change::Floor(Version(floor)));
            commit(&[Proposal { shard, revision: 0, change }], &|it| it.floor.0 == floor)
        });
        report(&format!("{servers} servers, a floor"), floors);
        let mut next = entries[1];
        let failovers = (0..1000).map(|round| {
            let revision = next.revision;
            next.begin_membership();
            let takeovers = entries[1..].iter().map(|it| takeover(it, round));
            let takeovers = Vec::from_iter(takeovers.map(|it| Proposal { revision, ..it }));
            commit(&takeovers, &|it| it.revision > revision)
        });
        report(&format!("{servers} servers, a takeover of 7 shards"), failovers);
    }
}

#[test]
#[ignore = "a measurement"]
fn losing_the_leader() {
    let mut cluster = Cluster::running(3, 36);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = server.first_entry(ShardId(0));
    for (what, frozen) in [("leader killed", false), ("leader frozen", true)] {
        let outage = |run| {
            let leader = cluster.settle()[0];
            thread::sleep(Duration::from_millis(700));
            if frozen {
                cluster.freeze(leader)
            } else {
                cluster.kill(leader)
            }
            let time = timed(|| entry = server.swap(takeover(&entry, run)));
            if frozen {
                cluster.thaw(leader)
            } else {
                cluster.start(leader)
            }
            time
        };
        report(&format!("{what}, to a committed proposal"), (0..15).map(outage));
    }
}

#[test]
#[ignore = "a measurement"]
fn replacing_a_coordinator() {
    let mut cluster = Cluster::running(3, 36);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = server.first_entry(ShardId(0));
    let outage = |id| {
        let next = prepare(&mut cluster, &[id + 1, id + 2, id + 3]);
        cluster.freeze(id);
        cluster.volume_names();
        timed(|| {
            cluster.control.change_coordinators(next).unwrap();
            entry = server.swap(takeover(&entry, id.into()));
        })
    };
    report("a frozen one replaced, to a committed proposal", (0..15).map(outage));
}

#[test]
#[ignore = "a measurement"]
fn a_thousand_links() {
    onecopy_net::socket::raise_open_files_limit().unwrap();
    let cluster = Cluster::running(3, 750);
    let map = cluster.control.map().unwrap();
    let (heard, hearings) = mpsc::channel();
    let started = Instant::now();
    let servers: Vec<_> = (0..750)
        .map(|id| start_link(&cluster.file, Interest::Server(ServerId(id)), drop))
        .collect();
    let node = |heard: mpsc::Sender<_>| {
        start_link(&cluster.file, Interest::Everything, move |update| {
            let _ = heard.send(update.shards.len());
        })
    };
    let nodes: Vec<_> = (0..250).map(|_| node(heard.clone())).collect();
    servers.iter().chain(&nodes).for_each(|link| drop(link.first_map(EVENTUALLY).unwrap()));
    println!("1,000 first maps: {:.1?}", started.elapsed());

    let propose_and_wait = |entries: &[ShardEntry]| {
        timed(|| {
            for entry in entries {
                let link = &servers[entry.home[0].0 as usize];
                link.propose(link.mark().epoch, &[takeover(entry, 1)]);
            }
            let mut missing = entries.len() * nodes.len();
            while missing > 0 {
                missing -= hearings.recv_timeout(EVENTUALLY).unwrap();
            }
        })
    };
    let (singles, rest) = map.shards.split_at(100);
    report("one change, to all 250 nodes", singles.chunks(1).map(propose_and_wait));
    println!("5,900 changes at once, to all 250 nodes: {:.1?}", propose_and_wait(rest));
    report_cpu(&cluster);
}

#[test]
#[ignore = "a measurement"]
fn one_note_at_a_time() {
    let cluster = Cluster::running(3, 36);
    let mut primary = Primary::take_over(&cluster);
    let start = primary.entry.start;
    let position = |count| Version(start.0 + count);
    report("a witness", (0..2000).map(|count| timed(|| _ = primary.note(position(count)))));
}

/// Run it under `taskset -c 0,1`, and count the elections that `ONECOPY_LOG` shows.
#[test]
#[ignore = "a measurement"]
fn overloaded_machine() {
    let cluster = Cluster::running(3, 36);
    let server = Watcher::new(&cluster.file, Interest::Everything);
    let mut entry = server.first_entry(ShardId(0));
    let started = Instant::now();
    let going = move || started.elapsed() < Duration::from_secs(60);
    for _ in 0..100 {
        thread::spawn(move || while going() {});
    }
    let propose = |run| {
        thread::sleep(Duration::from_millis(100));
        timed(|| entry = server.swap(takeover(&entry, run)))
    };
    report("proposal beside 100 busy threads", (0..).take_while(|_| going()).map(propose));
}
