//! A member of a new set fails in the moment when the old set hands the map over.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_cluster::VoterSet;
use onecopy_cluster::messages::Call;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::histories::{SETTLING, pass, prove_whole};
use super::machine::{self, Machine};
use super::restarts::{calm, cut};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, any_size, operators};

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
