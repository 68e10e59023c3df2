//! A leader that misses the end of its set, and then reaches a member of the next.
//!
//! Each could make a majority without the other's entries. Random faults almost never get that far.

use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_cluster::VoterSet;
use tokio::time::{sleep, timeout};

use super::machine::{self, Machine};
use super::scheduler::{self, Owner};
use super::world::with;
use super::{HEALING, operators, start};
use crate::command::Command;

const NEWCOMER: u32 = 3;
/// Enough for an election, or for a new connection after a cut.
const SETTLING: Duration = Duration::from_secs(3);

pub async fn scenario() {
    with(|world| (world.pace.1, world.may_cross) = (0.0, true));
    start(3).await;
    sleep(SETTLING).await;
    let straggler = with(|world| world.leader()).expect("a calm cluster has a leader");
    let next = BTreeSet::from_iter((0..=NEWCOMER).filter(|&id| id != straggler.id));
    let file = with(|world| world.file_of(&next));
    with(|world| world.machines.insert(NEWCOMER, Machine::new(file.clone())));
    machine::start(NEWCOMER);

    // The others get the set's last entry. It hears no answer, and appends one more.
    let id = straggler.id;
    with(|world| world.cuts.extend(next.iter().map(|&other| (other, id))));
    let last = Command::HandOver(VoterSet { generation: 1, members: file.coordinators }, [].into());
    for command in [last, Command::Barrier] {
        let node = straggler.clone();
        scheduler::spawn(Owner::Generation(id), async move { node.commit(command).await });
        sleep(Duration::from_millis(50)).await;
    }
    with(|world| world.cuts.extend(next.iter().map(|&other| (id, other))));

    // The next set elects without this member, which so may still be in the straggler's term.
    if let Ok(member) = timeout(HEALING, last_to_vote(&next)).await {
        let others = next.iter().filter(|&&other| other != member);
        with(|world| world.cuts.extend(others.flat_map(|&it| [(it, member), (member, it)])));
        sleep(SETTLING).await;
        with(|world| world.cuts.retain(|cut| ![(id, member), (member, id)].contains(cut)));
        sleep(SETTLING).await;
    }

    with(|world| world.cuts.clear());
    let has_healed = timeout(HEALING, operators::create_volume()).await.is_ok();
    let verdict = has_healed.then_some(()).ok_or("no progress".into());
    with(|world| _ = world.verdict.get_or_insert(verdict));
}

/// Returns at the moment when it starts to.
async fn last_to_vote(set: &BTreeSet<u32>) -> u32 {
    let mut waiting = set.clone();
    loop {
        with(|world| world.tender.clone()).notified().await;
        let last = *waiting.first().expect("one is left");
        with(|world| waiting.retain(|id| world.machines[id].phase != Some((1, true))));
        if waiting.is_empty() {
            return last;
        }
    }
}
