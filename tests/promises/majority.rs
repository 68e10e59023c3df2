//! Servers hear the leading coordinator, or fail to, while a majority would say otherwise.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use onecopy_client::{Options, Volume};
use rustix::process::Signal;

use crate::callers::{block, bytes_of, decode, open_with};
use crate::judge::Outcome;
use crate::refusals::{BLOCKS, write_all};
use crate::rig::Process::{self, Coordinator, Doomed, Heir, Library, Server};
use crate::rig::{Rig, within_a_minute};
use crate::switch::Harm;

/// Gives the leader too.
fn written_pair() -> (Rig, Process) {
    let rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB");
    write_all(&rig, 1);
    rig.cli.settle().unwrap();
    let leader = rig.leader();
    (rig, leader)
}

fn followers(leader: Process) -> Vec<Process> {
    (0..3).map(Coordinator).filter(|&it| it != leader).collect()
}

fn open_uncached(rig: &Rig, node: Process, timeout: Duration) -> Volume {
    open_with(&rig.file_of(node), "v", Options { cache: 0, timeout, ..Options::default() })
}

fn cut(rig: &Rig, is_cut: impl Fn(Process, Process) -> bool + Send + 'static) {
    rig.switch.harm(Harm::Cut, move |from, to| is_cut(from, to) || is_cut(to, from));
}

#[track_caller]
fn assert_serves(volume: &Volume) {
    for number in BLOCKS {
        assert_eq!(decode(block(number), &volume.read(number).unwrap()[..]), Outcome::Read(1));
        volume.write(number, bytes_of(block(number), 2)[..].try_into().unwrap()).unwrap();
    }
}

/// Sees that nothing is served, starts the coordinators that are `down`, and sees that all is.
fn assert_waits_for(rig: &mut Rig, down: &[Process], volume: &Volume) {
    let hasty = volume.with_timeout(Duration::from_secs(3));
    assert!(hasty.write(0, bytes_of(block(0), 1)[..].try_into().unwrap()).is_err());
    assert!(hasty.read(1).is_err());
    down.iter().for_each(|&it| rig.spawn(it));
    assert_serves(volume);
}

const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn a_pair_goes_on_after_a_pause_just_as_the_followers_die_once_they_are_back() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    volume.read_many(BLOCKS).unwrap();
    rig.kill(&followers(leader));
    rig.pause(Server(1));
    sleep(Duration::from_secs(2));
    rig.signal(Server(1), Signal::CONT);
    assert_waits_for(&mut rig, &followers(leader), &volume);
}

#[test]
fn so_it_does_after_one_nodes_cut_under_a_leader_with_no_majority() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    let cut_off = open_uncached(&rig, Heir, Duration::from_secs(4));
    assert!(within_a_minute(|| cut_off.read_many(BLOCKS).is_ok()));
    rig.kill(&followers(leader));
    cut(&rig, |one, other| (one, other) == (Heir, Server(0)));
    assert!(cut_off.read_many(BLOCKS).is_err(), "server 0 leads none of the blocks");
    rig.switch.heal();
    assert_waits_for(&mut rig, &followers(leader), &volume);
}

#[test]
fn a_node_writes_on_after_an_outage_while_most_nodes_stay_cut_from_one_server() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    let cut_off = [Heir, Doomed].map(|it| open_uncached(&rig, it, Duration::from_secs(4)));
    assert!(within_a_minute(|| cut_off.iter().all(|it| it.read_many(BLOCKS).is_ok())));
    rig.kill(&followers(leader));
    cut(&rig, |one, other| [Heir, Doomed].contains(&one) && other == Server(0));
    let (has_failed, is_done) = (AtomicBool::new(false), AtomicBool::new(false));
    scope(|scope| {
        for volume in &cut_off {
            scope.spawn(|| {
                while !is_done.load(Ordering::SeqCst) {
                    has_failed.fetch_or(volume.read_many(BLOCKS).is_err(), Ordering::SeqCst);
                }
            });
        }
        let writer = scope.spawn(|| {
            assert!(within_a_minute(|| has_failed.load(Ordering::SeqCst)));
            assert_waits_for(&mut rig, &followers(leader), &volume);
        });
        let outcome = writer.join();
        is_done.store(true, Ordering::SeqCst);
        outcome.unwrap();
    });
}

#[test]
fn the_partner_of_a_server_that_reaches_only_the_leader_may_not_be_stopped() {
    let (rig, leader) = written_pair();
    cut(&rig, move |one, other| one == Server(1) && followers(leader).contains(&other));
    let is_refused = within_a_minute(|| {
        let status = rig.cli.json("status");
        status["healthy"] == true
            && status["servers"][1]["misses_coordinators"] == true
            && rig.cli.run("ok-to-stop 0").is_err()
            && rig.cli.run("ok-to-stop 1").is_ok()
    });
    assert!(is_refused, "{}", rig.cli.json("status"));
    rig.switch.heal();
    rig.cli.settle().unwrap();
}

#[test]
fn a_deaf_server_does_not_win_by_the_leaders_word_alone() {
    let (rig, leader) = written_pair();
    let cuts = [(Server(0), Server(1)), (Server(0), Library), (Server(1), leader)];
    cut(&rig, move |one, other| cuts.contains(&(one, other)));
    // The leader calls server 1 silent within 5 s.
    sleep(Duration::from_secs(7));
    assert_serves(&open_uncached(&rig, Library, PATIENCE));
}
