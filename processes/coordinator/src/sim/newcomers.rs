//! A member of a new set fails in the moment when the old set hands the map over.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_cluster::VoterSet;
use onecopy_cluster::messages::Call;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::histories::{SETTLING, pass, prove_whole};
use super::host::visit;
use super::machine::{self, Machine};
use super::restarts::{calm, cut, expect};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, any_size, operators};
use crate::consensus::PEER_TIMEOUT;
use crate::leading::is_epoch_due;

/// Has a newcomer take any member's place. Returns the new set in any order, as soon as some
/// coordinator has applied the change.
async fn hand_over(size: u32) -> Vec<u32> {
    let mut ids = calm(size).await;
    ids[0] = size;
    let file = with(|world| world.file_of(&BTreeSet::from_iter(ids.iter().copied())));
    with(|world| world.machines.insert(size, Machine::new(file.clone())));
    machine::start(size);
    sleep(SETTLING).await;
    let change = Call::ChangeVoters(VoterSet { generation: 1, members: file.coordinators });
    scheduler::spawn(Owner::Harness, operators::call(change));
    while with(|world| world.sets.len()) == 1 {
        sleep(Duration::from_millis(1)).await;
    }
    with(|world| ids.shuffle(&mut world.rng));
    ids
}

/// As many die as a set can do without.
pub async fn death() {
    let ids = hand_over(any_size()).await;
    ids[..ids.len() / 2].iter().copied().for_each(machine::crash);
    prove_whole().await;
    pass();
}

/// Servers take nothing over in a new epoch until they have heard their partners in it.
pub async fn same_epoch() {
    let ids = hand_over(any_size()).await;
    let dead = with(|world| world.rng.random_range(0..=ids.len() / 2));
    ids[..dead].iter().copied().for_each(machine::crash);
    prove_whole().await;
    expect(!has_new_epoch().await, "a set that was handed over has begun an epoch");
    pass();
}

/// Most members restart just then, and so may come from a backup, though one runs on.
pub async fn restarted_majority() {
    let ids = hand_over(3).await;
    sleep(with(|world| world.delay() * world.rng.random_range(0..30))).await;
    for &id in &ids[1..] {
        machine::crash(id);
        machine::start(id);
    }
    prove_whole().await;
    sleep(SETTLING * 5).await;
    for id in ids {
        let is_due = visit(id, async |node| is_epoch_due(&node, &node.machine.ledger.borrow()));
        expect(matches!(is_due.await, Ok(false)), "no progress: a coordinator awaits an epoch");
    }
    pass();
}

/// Two members cannot reach each other.
pub async fn cut_link() {
    let (ids, began) = (hand_over(3).await, Instant::now());
    cut(ids[0], ids[1]);
    while operators::list_volumes().await == 0 {}
    expect(began.elapsed() < PEER_TIMEOUT, "slow: a new set has waited for a silent member");
    pass();
}

/// Whether the epoch is a later one than the cluster's first.
async fn has_new_epoch() -> bool {
    while operators::list_volumes().await == 0 {}
    sleep(SETTLING).await;
    let leader = with(|world| world.leader()).expect("a calm cluster has a leader");
    let ledger = leader.machine.ledger.borrow();
    ledger.authors.front().is_none_or(|&(_, author)| author != ledger.epoch.id)
}

/// One freezes before it votes, and another process takes its address and helps to commit what a
/// peer misses. Then the old one wakes, and that peer finds it at the address.
pub async fn replaced_founder() {
    let ([old, behind, third], replacement) = (hand_over(3).await.try_into().unwrap(), 4);
    with(|world| {
        world.machine(old).frozen = true;
        let file = world.file_of(&[old, behind, third].into());
        world.machines.insert(replacement, Machine { plays: Some(old), ..Machine::new(file) });
        world.routes.extend([behind, third].map(|from| ((from, old), replacement)));
        world.may_part = true;
    });
    (0..=replacement).for_each(|other| cut(old, other));
    machine::start(replacement);
    sleep(SETTLING * 5).await;
    [third, replacement].into_iter().for_each(|other| cut(behind, other));
    let _ = timeout(HEALING, operators::create_volume()).await;
    [third, replacement].into_iter().for_each(machine::crash);
    with(|world| (world.routes.clear(), world.cuts.clear()));
    with(|world| world.machine(old).frozen = false);
    let _ = timeout(HEALING, operators::list_volumes()).await;
    pass();
}
