//! Coordinators whose process dies while their kernel runs on.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::{sleep, timeout};

use super::faults::{self, Fault};
use super::histories::{SETTLING, pass, prove_whole};
use super::machine::{self, Disk, Machine};
use super::restarts::{await_vote, calm, cut, disk, expect, restart_on};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, always, any_size, operators, repeat, start};
use crate::consensus::Vote;
use crate::log_file::{self, Found};

/// From now on, this share of the crashes are kills.
pub fn kill(share: f64) {
    with(|world| world.kills = share);
}

/// A calm cluster of three, leader first.
async fn calm_with_kills() -> [u32; 3] {
    kill(1.0);
    calm(3).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader").id;
    [0, 1, 2].map(|step| (leader + step) % 3)
}

/// As many as may be are dead. The others are killed in turn, at any moment of steady changes.
async fn bare_majority() {
    kill(1.0);
    let ids = calm(any_size()).await;
    let (dead, living) = ids.split_at(ids.len() / 2);
    dead.iter().copied().for_each(machine::crash);
    prove_whole().await;
    repeat(Duration::from_millis(300), operators::create_volume);
    for _ in 0..4 {
        sleep(with(|world| world.any_span(SETTLING))).await;
        let id = with(|world| *living.choose(&mut world.rng).unwrap());
        restart_on(id, disk(id));
        prove_whole().await;
    }
    pass();
}

/// One helps to commit what the third misses. It comes back on an old disk, and reaches only that one.
async fn old_disk(kills: f64) {
    let [leader, id, third] = calm_with_kills().await;
    let old = disk(id);
    [leader, id].into_iter().for_each(|other| cut(third, other));
    sleep(SETTLING).await;
    operators::create_volume().await;
    let latest = disk(id);
    kill(kills);
    machine::crash(leader);
    restart_on(id, old);
    with(|world| (world.may_part, world.cuts) = (true, Vec::new()));
    let _ = timeout(HEALING, operators::list_volumes()).await;
    restart_on(id, latest);
    machine::start(leader);
    prove_whole().await;
    pass();
}

/// Its disk lacks only its last vote.
async fn old_vote() {
    let [_, id, dead] = calm_with_kills().await;
    [dead, id].into_iter().for_each(machine::crash);
    let Found::Image(mut image) = with(|world| world.machines[&id].read_disk()) else { panic!() };
    let voted = *image.vote.leader_id();
    image.vote = Vote::new(voted.term - 1, id);
    restart_on(id, disk(id).map(|it| Disk { log: Some(log_file::encode(&image)), ..it }));
    expect(timeout(HEALING, await_vote(id)).await.is_err(), "votes again: it has forgotten a vote");
    pass();
}

/// It applies an entry that its own disk never gets.
async fn applied_ahead_of_its_disk() {
    let [_, id, other] = calm_with_kills().await;
    with(|world| world.machine(id).slow = HEALING);
    operators::create_volume().await;
    sleep(Duration::from_secs(1)).await;
    let node = with(|world| world.machine(id).node.clone()).expect("it runs");
    let applied = node.machine.ledger.borrow().applied;
    with(|world| world.machine(id).slow = Duration::ZERO);
    machine::crash(other);
    restart_on(id, disk(id));
    if let Ok((_, start)) = timeout(HEALING, await_vote(id)).await {
        expect(start >= applied, "forgotten: it votes without an entry that it has acted on");
    }
    pass();
}

/// Another host takes the address of `id`, and with the leader commits what `third` misses. Then
/// those two die, and the address leads back.
async fn replace_for_a_while([leader, id, third]: [u32; 3], disk: Option<Disk>) {
    const REPLACEMENT: u32 = 3;
    with(|world| {
        let blank = Machine::new(world.machines[&id].file.clone());
        world.machines.insert(REPLACEMENT, Machine { plays: Some(id), disk, ..blank });
        world.routes.extend([leader, third].map(|from| ((from, id), REPLACEMENT)));
        world.may_part = true;
    });
    machine::start(REPLACEMENT);
    await_vote(REPLACEMENT).await;
    [leader, REPLACEMENT].into_iter().for_each(|other| cut(third, other));
    operators::create_volume().await;
    [leader, REPLACEMENT].into_iter().for_each(machine::crash);
    with(|world| world.routes.clear());
}

/// Its directory is copied while it is down, and runs elsewhere. Its own disk and kernel still agree.
async fn copy_ran_meanwhile() {
    let ids @ [_, id, _] = calm_with_kills().await;
    machine::crash(id);
    replace_for_a_while(ids, disk(id)).await;
    machine::start(id);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}

/// The only voter that it finds is one that its killed process knew to be replaced.
async fn beside_a_replaced_voter() {
    let ids @ [_, replaced, id] = calm_with_kills().await;
    with(|world| world.machine(replaced).frozen = true);
    replace_for_a_while(ids, None).await;
    machine::crash(id);
    with(|world| world.machine(replaced).frozen = false);
    sleep(SETTLING).await;
    machine::start(id);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}

/// Through a storm, a minority is mostly down, and the others are killed onto any disk.
pub async fn kills_beside_the_dead(size: u32) {
    kill(0.9);
    let mut storm = scheduler::spawn(Owner::Harness, faults::storm());
    let any = || with(|world| world.rng.random_range(0..size));
    let pause = |seconds| sleep(with(|world| world.any_span(Duration::from_secs(seconds))));
    while storm.try_recv().is_err() {
        let dead = Vec::from_iter((0..size / 2).map(|_| any()));
        dead.iter().copied().for_each(machine::crash);
        for id in [any(), any()] {
            pause(6).await;
            machine::crash(id);
            if with(|world| world.rng.random_bool(0.3)) {
                with(|world| world.set_disk_back(id, Fault::OldDisk));
            }
            machine::start(id);
        }
        sleep(SETTLING).await;
        dead.into_iter().for_each(machine::start);
        sleep(SETTLING).await;
    }
}

async fn storm() {
    let size = any_size();
    start(size).await;
    repeat(Duration::from_secs(1), operators::create_volume);
    repeat(Duration::from_secs(2), operators::list_volumes);
    kills_beside_the_dead(size).await;
    with(|world| world.pace.1 = 0.0);
    prove_whole().await;
    pass();
}

#[test]
fn one_that_was_killed_makes_a_majority_again_on_its_own_disk() {
    always(bare_majority);
}

#[test]
fn kills_in_a_storm_lose_nothing() {
    always(storm);
}

#[test]
fn nor_do_kills_while_the_set_changes() {
    always(|| async {
        kill(0.7);
        super::scenario().await;
    });
}

super::cases! {
    a_power_cut_leaves_nothing_to_vouch: after_a_power_cut, OnlyWatermarksVouch, "lost";
    a_disk_that_is_set_back_is_not_vouched_for: after_a_kill, DiskCoversWatermarks, "lost";
    nor_is_one_that_lacks_a_vote: old_vote, DiskCoversWatermarks, "votes again";
    nor_one_that_lacks_what_was_applied: applied_ahead_of_its_disk, WatermarksHaveApplied, "forgotten";
    nor_one_whose_copy_has_voted_since: copy_ran_meanwhile, ResumerFollowsDirectly, "lost";
    a_kill_forgives_no_replaced_voter: beside_a_replaced_voter, ResumerKeepsItsFellows, "lost";
}

async fn after_a_power_cut() {
    old_disk(0.0).await;
}

async fn after_a_kill() {
    old_disk(1.0).await;
}
