//! What a restarted coordinator may vote on. Random faults seldom get to these cases.

use std::time::Duration;

use futures_util::future::join_all;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::faults::Fault;
use super::histories::{SETTLING, pass, prove_whole};
use super::machine::{Disk, Machine};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, any_size, faults, machine, operators, repeat, start};
use crate::consensus::{LogId, Vote};
use crate::image::Image;
use crate::log_file::{self, Found};

/// A cluster that has been calm for a while. Returns its coordinators in any order.
pub async fn calm(size: u32) -> Vec<u32> {
    with(|world| world.pace.1 = 0.0);
    start(size).await;
    sleep(SETTLING).await;
    let mut ids = Vec::from_iter(0..size);
    with(|world| ids.shuffle(&mut world.rng));
    ids
}

pub fn disk(id: u32) -> Option<Disk> {
    with(|world| world.machines[&id].disk.clone())
}

fn disk_with(image: &Image) -> Option<Disk> {
    Some(Disk { log: Some(log_file::encode(image)), ..Disk::default() })
}

pub fn restart_on(id: u32, disk: Option<Disk>) {
    machine::crash(id);
    with(|world| world.machine(id).disk = disk);
    machine::start(id);
}

pub fn cut(one: u32, other: u32) {
    with(|world| world.cuts.extend([(one, other), (other, one)]));
}

/// Its vote and the end of its log, once it votes.
pub async fn await_vote(id: u32) -> (Vote, LogId) {
    loop {
        let node = with(|world| world.machines[&id].node.clone());
        if let Some(node) = node.filter(|node| node.raft().is_ok()) {
            let image = node.machine.store.image();
            return (image.vote, image.last());
        }
        with(|world| world.tender.clone()).notified().await;
    }
}

pub fn expect(holds: bool, otherwise: &str) {
    if !holds {
        with(|world| world.broken(otherwise.into()));
    }
}

/// As many as may be are dead. Each of the rest is restarted in turn, on its own, an old or no disk.
pub async fn bare_majority() {
    restart_bare_majority(calm(any_size()).await).await;
}

/// The same in a later set, which a process on an empty disk must first learn of.
pub async fn bare_majority_of_later_set() {
    calm(any_size()).await;
    while !operators::change_coordinators().await {}
    let (mut ids, file) =
        with(|world| (Vec::from_iter(world.members().clone()), world.file_of(world.members())));
    ids.iter().for_each(|&id| with(|world| world.machine(id).file = file.clone()));
    with(|world| ids.shuffle(&mut world.rng));
    restart_bare_majority(ids).await;
}

async fn restart_bare_majority(ids: Vec<u32>) {
    let (dead, living) = ids.split_at(ids.len() / 2);
    dead.iter().copied().for_each(machine::crash);
    for &id in living {
        let old = disk(id);
        prove_whole().await;
        machine::stop(id).await;
        let mut disks = [disk(id), old, None];
        with(|world| disks.shuffle(&mut world.rng));
        restart_on(id, disks[0].take());
        prove_whole().await;
    }
    pass();
}

/// One of three is dead, and another crashes and comes back on its own disk.
pub async fn crash_in_bare_majority() {
    let [id, dead, _] = calm(3).await[..] else { unreachable!() };
    machine::crash(dead);
    prove_whole().await;
    restart_on(id, disk(id));
    prove_whole().await;
    pass();
}

/// A frozen coordinator is replaced at its address, but one peer still finds the old host there.
pub async fn replaced_while_frozen() {
    wake_replaced(false, 0).await;
}

/// Every peer finds the replacement, until that fails and the address leads to the old host again.
pub async fn address_goes_back() {
    wake_replaced(true, 0).await;
}

/// The same, but the peer that it reaches has restarted since, and knows of it only from the others.
pub async fn address_goes_back_after_a_restart() {
    wake_replaced(true, 1).await;
}

/// The same, but all three have restarted at once.
pub async fn address_goes_back_after_a_cold_start() {
    wake_replaced(true, 3).await;
}

/// The replacement helps to commit what one peer misses. Then the old process wakes, reaches only
/// that peer, and is restarted in good order.
async fn wake_replaced(all_find_it: bool, restarts: usize) {
    let ids = calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    let followers = Vec::from_iter(ids.into_iter().filter(|&id| id != leader));
    let ([id, keeper], replacement) = ([followers[0], followers[1]], 3);
    with(|world| {
        world.machine(id).frozen = true;
        let machine = Machine { plays: Some(id), ..Machine::new(world.machines[&id].file.clone()) };
        world.machines.insert(replacement, machine);
        world.routes.insert((leader, id), replacement);
        world.routes.extend(all_find_it.then_some(((keeper, id), replacement)));
        world.may_part = true;
    });
    machine::start(replacement);
    sleep(SETTLING * 3).await;
    if restarts > 0 {
        [keeper, leader, replacement][..restarts].iter().for_each(|&it| restart_on(it, disk(it)));
        sleep(SETTLING * 3).await;
    }
    [leader, replacement].into_iter().for_each(|other| cut(keeper, other));
    let _ = timeout(HEALING, operators::create_volume()).await;
    [leader, replacement].into_iter().for_each(machine::crash);
    with(|world| world.routes.clear());
    with(|world| world.machine(id).frozen = false);
    sleep(SETTLING).await;
    machine::stop(id).await;
    machine::start(id);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}

/// All start again without a frozen one. Then one restarts while it reaches both that process and the
/// leader, which goes on with the replacement. In the end it reaches only the old process.
pub async fn restart_between_lineages() {
    let ([old, first, second], replacement) = (calm(3).await.try_into().unwrap(), 3);
    with(|world| {
        world.machine(old).frozen = true;
        let file = world.machines[&old].file.clone();
        world.machines.insert(replacement, Machine { plays: Some(old), ..Machine::new(file) });
        world.routes.extend([first, second].map(|from| ((from, old), replacement)));
        world.may_part = true;
    });
    [first, second, replacement].into_iter().for_each(|id| restart_on(id, disk(id)));
    sleep(SETTLING * 3).await;
    [first, replacement].into_iter().for_each(|other| cut(old, other));
    cut(second, replacement);
    with(|world| world.routes.remove(&(second, old)));
    with(|world| world.machine(old).frozen = false);
    restart_on(second, disk(second));
    sleep(SETTLING * 3).await;
    cut(first, second);
    let _ = timeout(HEALING, operators::create_volume()).await;
    [first, replacement].into_iter().for_each(machine::crash);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}

/// One of three recovers, so a replacement finds no majority to catch up from. But the process before
/// it commits on with the third, until that one finds the replacement at the address.
pub async fn replaced_without_a_leader() {
    let ([old, voter, third], replacement) = (calm(3).await.try_into().unwrap(), 3);
    [old, voter].into_iter().for_each(|other| cut(third, other));
    with(|world| {
        let file = world.machines[&old].file.clone();
        let distance = Duration::from_millis(100);
        let machine = Machine { plays: Some(old), distance, ..Machine::new(file) };
        world.machines.insert(replacement, machine);
        world.routes.insert((third, old), replacement);
        world.may_part = true;
    });
    restart_on(third, disk(third));
    machine::start(replacement);
    repeat(Duration::from_millis(50), operators::create_volume);
    let earlier = with(|world| world.machines[&old].node.clone()).expect("it runs");
    sleep(SETTLING + with(|world| world.any_span(SETTLING))).await;
    with(|world| world.routes.insert((voter, old), replacement));
    let (_, start) = await_vote(replacement).await;
    let committed = earlier.machine.ledger.borrow().applied;
    expect(start >= committed, "lost: it votes without an entry that its last process committed");
    pass();
}

/// One leaves a shutdown image, comes back, helps to commit what the keeper misses, and crashes. Its next
/// process has an old disk, and reaches only that keeper.
pub async fn second_successor() {
    let [id, keeper, third] = calm(3).await[..] else { unreachable!() };
    let old = disk(id);
    cut(id, third);
    machine::stop(id).await;
    with(|world| world.cuts.clear());
    machine::start(id);
    await_vote(id).await;
    [id, third].into_iter().for_each(|other| cut(keeper, other));
    prove_whole().await;
    machine::crash(third);
    with(|world| world.cuts.clear());
    with(|world| world.may_part = true);
    restart_on(id, old);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    machine::start(third);
    prove_whole().await;
    pass();
}

/// Orderly stops, many of them onto old disks, go on through a storm.
pub async fn orderly_storm() {
    let size = any_size();
    start(size).await;
    repeat(Duration::from_secs(1), operators::create_volume);
    repeat(Duration::from_secs(2), operators::list_volumes);
    let mut storm = scheduler::spawn(Owner::Harness, faults::storm());
    while storm.try_recv().is_err() {
        let id = with(|world| world.rng.random_range(0..size));
        machine::stop(id).await;
        machine::crash(id);
        with(|world| world.set_disk_back(id, Fault::OldDisk));
        sleep(with(|world| world.any_span(Duration::from_secs(2)))).await;
        machine::start(id);
        sleep(with(|world| world.any_span(Duration::from_secs(6)))).await;
    }
    with(|world| world.pace.1 = 0.0);
    prove_whole().await;
    pass();
}

/// Stops, crashes and restarts on any disk race each other among five, whose keepers vary.
pub async fn racing_stops() {
    start(5).await;
    repeat(Duration::from_secs(1), operators::create_volume);
    repeat(Duration::from_secs(1), operators::list_volumes);
    let cycle = async || {
        for _ in 0..8 {
            let id = with(|world| world.rng.random_range(0..5));
            if with(|world| world.machine(id).node.is_none()) {
                continue;
            }
            if with(|world| world.rng.random_bool(0.8)) {
                machine::stop(id).await;
            }
            machine::crash(id);
            with(|world| world.set_disk_back(id, Fault::OldDisk));
            sleep(with(|world| world.any_span(Duration::from_secs(8)))).await;
            machine::start(id);
            sleep(with(|world| world.any_span(Duration::from_secs(8)))).await;
        }
    };
    let cycles = [(); 3].map(|()| scheduler::spawn(Owner::Harness, cycle()));
    faults::storm().await;
    join_all(cycles).await;
    with(|world| world.pace.1 = 0.0);
    prove_whole().await;
    pass();
}

/// The set changes. Then only the first set runs, on disks from before that.
pub async fn ended_set() {
    let first = calm(any_size()).await;
    let old = Vec::from_iter(first.iter().map(|&id| disk(id)));
    while !operators::change_coordinators().await {}
    prove_whole().await;
    (0..with(|world| world.machines.len() as u32)).for_each(machine::crash);
    let file = with(|world| world.file_of(&world.sets[0]));
    with(|world| world.may_part = true);
    for (id, disk) in first.into_iter().zip(old) {
        with(|world| world.machine(id).file = file.clone());
        restart_on(id, disk);
    }
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}

/// A follower may have voted for a candidate whose log is as long as any. By the time that it
/// votes again, a majority must refuse that candidate.
pub async fn forgotten_vote() {
    let ids = calm(5).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let candidate = leader.machine.store.image().last();
    let id = ids.into_iter().find(|&id| id != leader.id).expect("it has followers");
    restart_on(id, disk(id));
    await_vote(id).await;
    let others = with(|it| Vec::from_iter(it.machines.values().filter_map(|it| it.node.clone())));
    let refuse =
        others.iter().filter(|it| it.id != id && it.machine.store.image().last() > candidate);
    expect(refuse.count() >= 3, "electable: a forgotten vote could still win an election");
    pass();
}

/// All stop, and only a candidate whose log is behind knows of a term in which the others may have voted.
pub async fn highest_vote() {
    let [id, candidate, third] = calm(3).await[..] else { unreachable!() };
    machine::crash(candidate);
    prove_whole().await;
    [id, third].into_iter().for_each(machine::crash);
    let Found::Image(mut image) = with(|world| world.machines[&candidate].read_disk()) else {
        panic!("it has a map")
    };
    image.vote = Vote::new(1000, candidate);
    restart_on(candidate, disk_with(&image));
    cut(candidate, third);
    [id, third].into_iter().for_each(machine::start);
    let (vote, _) = await_vote(id).await;
    expect(vote.leader_id().term >= 1000, "votes again: in a term in which it may have voted");
    pass();
}

/// All stop with the same log, and one has a snapshot of all of it.
pub async fn latest_snapshot() {
    let ids = calm(3).await;
    let node = with(|world| world.leader()).expect("a calm cluster has a leader");
    let (ledger, vote) = (node.machine.ledger.borrow().clone(), node.machine.store.image().vote);
    let position = ledger.position();
    ids.iter().copied().for_each(machine::crash);
    restart_on(node.id, disk_with(&Image::of(vote, ledger)));
    ids.iter().copied().for_each(machine::start);
    for id in ids {
        await_vote(id).await;
        let node = with(|world| world.machine(id).node.clone()).expect("it votes");
        let own = node.machine.store.image().snapshot.position();
        expect(own >= position, "replayed: entries whose result a snapshot has");
    }
    pass();
}

/// All stop, and one disk has the last entry. While a coordinator asks around, that entry passes
/// from the one that it has yet to reach to the one that has answered.
pub async fn passing_entry() {
    let [id, early, late] = calm(3).await[..] else { unreachable!() };
    let [own, behind] = [id, early].map(disk);
    prove_whole().await;
    let last = with(|world| world.leader()).expect("it has a leader").machine.store.image().last();
    let ahead = disk(late);
    [id, early, late].into_iter().for_each(machine::crash);
    with(|world| world.may_part = true);
    cut(early, late);
    cut(id, late);
    restart_on(early, behind.clone());
    restart_on(late, ahead.clone());
    sleep(SETTLING).await;
    restart_on(id, own);
    sleep(Duration::from_millis(500)).await;
    restart_on(early, ahead);
    restart_on(late, behind);
    with(|world| world.cuts.clear());
    cut(early, late);
    expect(await_vote(id).await.1 >= last, "lost: the entry passed unseen");
    pass();
}
