//! Servers hear the leading coordinator, or fail to, while a majority would say otherwise.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use onecopy_chaos::Party::{self, Coordinator, Doomed, Heir, Library, Server};
use onecopy_chaos::mixed::{block, bytes_of, decode, open_with};
use onecopy_chaos::{Harm, within_a_minute};
use onecopy_check::values::Outcome;
use onecopy_client::{Options, Volume};

use crate::refusals::{BLOCKS, write_all};
use crate::rig::Rig;

/// Gives the leader too.
fn written_pair() -> (Rig, Party) {
    let rig = Rig::start(2);
    rig.cli.ok("volume create v --size 1MiB").unwrap();
    write_all(&rig, 1);
    rig.cli.settle().unwrap();
    let leader = rig.find_leader().unwrap();
    (rig, leader)
}

fn followers(leader: Party) -> Vec<Party> {
    (0..3).map(Coordinator).filter(|&it| it != leader).collect()
}

fn open_uncached(rig: &Rig, node: Party, timeout: Duration) -> Volume {
    open_with(&rig.network.view_of(node), "v", Options { cache: 0, timeout, ..Options::default() })
        .unwrap()
}

fn cut(rig: &Rig, is_cut: impl Fn(Party, Party) -> bool + Send + 'static) {
    rig.network.harm(Harm::Cut, move |from, to| is_cut(from, to) || is_cut(to, from));
}

#[track_caller]
fn assert_serves(volume: &Volume) {
    for number in BLOCKS {
        assert_eq!(decode(block(number), &volume.read(number).unwrap()[..]), Outcome::Read(1));
        volume.write(number, bytes_of(block(number), 2)[..].try_into().unwrap()).unwrap();
    }
}

/// Sees that nothing is served, starts the coordinators that are `down`, and sees that all is.
fn assert_waits_for(rig: &mut Rig, down: &[Party], volume: &Volume) {
    let hasty = volume.with_timeout(Duration::from_secs(3));
    assert!(hasty.write(0, bytes_of(block(0), 1)[..].try_into().unwrap()).is_err());
    assert!(hasty.read(1).is_err());
    rig.revive(down).unwrap();
    assert_serves(volume);
}

const PATIENCE: Duration = Duration::from_secs(30);

#[test]
fn a_pair_goes_on_after_a_pause_just_as_the_followers_die_once_they_are_back() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    volume.read_many(BLOCKS).unwrap();
    rig.kill(&followers(leader)).unwrap();
    rig.freeze(&[Server(1)]).unwrap();
    sleep(Duration::from_secs(2));
    rig.thaw(&[Server(1)]).unwrap();
    assert_waits_for(&mut rig, &followers(leader), &volume);
}

#[test]
fn so_it_does_after_one_nodes_cut_under_a_leader_with_no_majority() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    let cut_off = open_uncached(&rig, Heir, Duration::from_secs(4));
    assert!(within_a_minute(|| cut_off.read_many(BLOCKS).is_ok()));
    rig.kill(&followers(leader)).unwrap();
    cut(&rig, |one, other| (one, other) == (Heir, Server(0)));
    assert!(cut_off.read_many(BLOCKS).is_err(), "server 0 leads none of the blocks");
    rig.network.heal();
    assert_waits_for(&mut rig, &followers(leader), &volume);
}

#[test]
fn a_node_writes_on_after_an_outage_while_most_nodes_stay_cut_from_one_server() {
    let (mut rig, leader) = written_pair();
    let volume = open_uncached(&rig, Library, PATIENCE);
    let cut_off = [Heir, Doomed].map(|it| open_uncached(&rig, it, Duration::from_secs(4)));
    assert!(within_a_minute(|| cut_off.iter().all(|it| it.read_many(BLOCKS).is_ok())));
    rig.kill(&followers(leader)).unwrap();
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
    rig.network.heal();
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
