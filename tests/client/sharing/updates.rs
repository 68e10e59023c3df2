//! `update`, and a block that many callers want at once.

use std::io::{BufRead, BufReader};
use std::panic::{self, AssertUnwindSafe};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Mutex, mpsc};
use std::{env, thread};

use onecopy_client::{
    Block, Change, Client, ClusterFile, Error, Failure, Options, Version, Volume,
};
use onecopy_launch::{Process, spawn_tied};
use rustix::process::{Pid, Signal, kill_process};

use crate::common::process::this_test_as;
use crate::common::{StopOnDrop, eventually, server};
use crate::{BLOCKS, NAME, Setup, counter, value_of};

/// Set, to a cluster file, in the copy of the test binary that plays a node.
const ADDER: &str = "ONECOPY_TEST_ADDER";

fn word(bytes: &Block, at: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[at])
}

fn add_to_word(bytes: &mut Block, at: usize) -> u64 {
    let sum = word(bytes, at) + 1;
    bytes.as_chunks_mut().0[at] = sum.to_le_bytes();
    sum
}

fn add_one(bytes: &mut Block) -> Change<u64> {
    let sum = word(bytes, 0) + 1;
    bytes.copy_from_slice(&counter(sum));
    Change::Write(sum)
}

#[test]
fn an_update_writes_declines_and_refuses_bad_input() {
    let setup = Setup::new();
    let (volume, other) = (setup.node(16), setup.node(0));
    let peek = |bytes: &mut Block| Change::Decline(add_to_word(bytes, 0) - 1);
    assert_eq!(volume.update(0, peek).unwrap().version, Version::ZERO);
    let first = volume.update(0, add_one).unwrap();
    assert!(first.value == 1 && first.is_written);
    let version = other.write(0, &counter(7)).unwrap();
    let declined = volume.update(0, peek).unwrap();
    assert_eq!((declined.value, declined.version, declined.is_written), (7, version, false));
    let runtime = tokio::runtime::Builder::new_multi_thread().build().unwrap();
    let tasks = [(); 50].map(|()| {
        let volume = volume.clone();
        runtime.spawn(async move { volume.update_async(0, add_one).await.unwrap().value })
    });
    let mut sums = tasks.map(|task| runtime.block_on(task).unwrap());
    sums.sort_unstable();
    assert!(sums.into_iter().eq(8..58));
    assert_eq!(value_of(&other.read(0).unwrap()), 57);

    let past_end = volume.update(BLOCKS, add_one);
    assert!(matches!(past_end, Err(Error::Failed { cause: Failure::OutOfRange { .. }, .. })));
    volume.client().close();
    assert!(matches!(volume.update(0, add_one), Err(Error::Closed)));
}

#[test]
fn a_function_that_panics_or_blocks_stops_nobody() {
    let setup = Setup::new();
    let nodes =
        [setup.node_with(Options { max_in_flight: 1, ..Options::default() }), setup.node(16)];
    let panics = || nodes[0].update::<()>(0, |_| panic!("on purpose"));
    assert!(panic::catch_unwind(AssertUnwindSafe(panics)).is_err());
    let ((has_begun, begun), (may_go_on, gate)) = (mpsc::channel(), mpsc::channel::<()>());
    thread::scope(|scope| {
        let volume = &nodes[0];
        let stuck = scope.spawn(move || {
            volume.update(0, |bytes| {
                let _ = (has_begun.send(()), gate.recv());
                add_one(bytes)
            })
        });
        begun.recv().unwrap();
        for (done, volume) in (0..).step_by(2).zip(&nodes) {
            assert_eq!(value_of(&volume.read(0).unwrap()), done);
            assert_eq!(volume.update(0, add_one).unwrap().value, done + 1);
            volume.write(0, &counter(done + 2)).unwrap();
        }
        drop(may_go_on);
        assert_eq!(stuck.join().unwrap().unwrap().value, 5);
    });
}

/// Adds to the block's total and to a word of its own, and says each time what that has reached.
fn add_for_ever(file: &str) {
    let client = Client::connect(&ClusterFile::load(file).unwrap(), Options::default()).unwrap();
    let volume = client.volume(NAME).unwrap();
    let own = volume.update(0, |bytes| Change::Write(add_to_word(bytes, 1))).unwrap().value;
    thread::scope(|scope| {
        for at in 4 * own as usize + CALLERS..4 * (own as usize + 1) + CALLERS {
            let volume = &volume;
            scope.spawn(move || {
                for count in 1.. {
                    let sum = add_as(volume, at, count, true);
                    println!("\nadded {at} {count} {sum}");
                }
            });
        }
    });
}

/// This process's callers have the words from 2 on.
const CALLERS: usize = 12;

/// Makes the `count`th addition of the caller whose word is `at`. Gives the total that it made.
fn add_as(volume: &Volume, at: usize, count: u64, updates: bool) -> u64 {
    let add = |bytes: &mut Block| (add_to_word(bytes, at), add_to_word(bytes, 0));
    let (own, total) = match updates {
        true => volume.update(0, |bytes| Change::Write(add(bytes))).unwrap().value,
        false => loop {
            let page = volume.read(0).unwrap();
            let mut bytes = *page;
            let sums = add(&mut bytes);
            match volume.write_if(0, &bytes, page.version()) {
                Err(Error::Conflict { .. }) => {}
                result => break result.map(|_| sums).unwrap(),
            }
        },
    };
    assert_eq!(own, count, "an addition of caller {at} was lost or doubled");
    total
}

#[test]
fn no_update_is_lost_or_doubled_and_nobody_starves_while_nodes_and_servers_fail() {
    if let Ok(file) = env::var(ADDER) {
        return add_for_ever(&file);
    }
    let mut setup = Setup::new();
    let nodes = [setup.node(64), setup.node(64), setup.node(0)];
    let (counts, stop) = (&[const { AtomicU64::new(0) }; CALLERS], &AtomicBool::new(false));
    // Each acknowledged addition: whose, its count, and the total that it made.
    let added = &Mutex::new(Vec::<[u64; 3]>::new());
    let all_go_on = || {
        let before = counts.each_ref().map(|it| it.load(SeqCst));
        eventually("every caller adds", || {
            assert!(!stop.load(SeqCst), "a thread failed");
            counts.iter().zip(before).all(|(count, before)| count.load(SeqCst) > before + 3)
        });
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(stop);
        for (caller, volume) in nodes.iter().cycle().take(CALLERS).enumerate() {
            scope.spawn(move || {
                let _stop = StopOnDrop(stop);
                for count in (1..).take_while(|_| !stop.load(SeqCst)) {
                    let total = add_as(volume, 2 + caller, count, caller < 9);
                    added.lock().unwrap().push([2 + caller as u64, count, total]);
                    counts[caller].store(count, SeqCst);
                }
            });
        }
        let addr = onecopy_wire::BlockAddr::new(nodes[0].id(), 0);
        let home = setup.control.map().unwrap().locate(addr).home.map(|it| server(it.0));
        for (round, role) in home.into_iter().cycle().take(4).enumerate() {
            let command = this_test_as(ADDER, setup.cluster.file_path());
            let mut adder = Process(spawn_tied(command).unwrap());
            let (pid, (has_added, first)) = (Pid::from_child(&adder.0), mpsc::channel());
            let lines = BufReader::new(adder.0.stdout.take().unwrap()).lines();
            scope.spawn(move || {
                for line in lines.map(Result::unwrap).filter(|line| line.starts_with("added ")) {
                    let numbers = line.split(' ').skip(1).map(|it| it.parse().unwrap());
                    added.lock().unwrap().push(Vec::from_iter(numbers).try_into().unwrap());
                    let _ = has_added.send(());
                }
            });
            first.recv().unwrap();
            for signal in [Signal::STOP, Signal::CONT] {
                kill_process(pid, signal).unwrap();
                all_go_on();
            }
            let cluster = &mut setup.cluster;
            if round < 2 {
                cluster.kill(role)
            } else {
                cluster.freeze(role).unwrap()
            }
            all_go_on();
            assert!(adder.0.try_wait().unwrap().is_none());
            drop(adder);
            if round < 2 {
                cluster.restart(role).unwrap()
            } else {
                cluster.thaw(role).unwrap()
            }
            cluster.settle();
            all_go_on();
        }
    });
    nodes[0].settle().unwrap();
    check_additions(&nodes[0].read(0).unwrap(), &mut added.lock().unwrap());
}

fn check_additions(last: &Block, added: &mut [[u64; 3]]) {
    added.sort_unstable_by_key(|&[.., total]| total);
    assert!(added.windows(2).all(|pair| pair[0][2] < pair[1][2]), "two made the same total");
    assert_eq!((2..100).map(|at| word(last, at)).sum::<u64>(), word(last, 0));
    for at in 2..100 {
        let acknowledged = added.iter().filter(|it| it[0] == at as u64).count() as u64;
        // A killed caller may have had one more under way.
        let unanswered = u64::from(at >= 2 + CALLERS);
        assert!((acknowledged..=acknowledged + unanswered).contains(&word(last, at)), "word {at}");
    }
}
