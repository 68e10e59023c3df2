//! Operators who make volumes, list them, and change the set of coordinators.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::future::select_all;
use onecopy_cluster::messages::{Answer, Call};
use onecopy_cluster::{ClusterFile, CoordinatorEntry, VoterSet};
use onecopy_map_rules::{Action, Order, Outcome, Refusal};
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{sleep, timeout};

use super::host::{self, visit};
use super::machine::{self, Machine};
use super::world::{World, with};
use crate::calls;

const PAUSE: Duration = Duration::from_millis(100);
const ATTEMPT: Duration = Duration::from_secs(3);
/// As long as a command waits for the coordinators.
const COMMAND: Duration = Duration::from_secs(10);

/// Asks every machine, drained ones too, until one answers. Also gives that one's set.
pub async fn call(call: Call) -> (Answer, u64) {
    let ask = async |id| loop {
        let call = call.clone();
        let asked = visit(id, |node| async move {
            calls::answer(&node, call).await.map(|answer| (answer, node.voter_set.generation))
        });
        if let Ok(Ok(answer)) = asked.await {
            return answer;
        }
        sleep(PAUSE).await;
    };
    loop {
        let asked =
            with(|world| world.asked.start..world.asked.end.min(world.machines.len() as u32));
        let race = select_all(asked.map(|id| Box::pin(ask(id))));
        if let Ok((answer, ..)) = timeout(ATTEMPT, race).await {
            return answer;
        }
    }
}

/// Every copy of the order may arrive, at any time.
pub async fn create_volume() {
    let id = host::random();
    let action = Action::CreateVolume { name: format!("{id:x}"), blocks: 1, importing: false };
    loop {
        let (Answer::Basis(basis), _) = call(Call::Basis(action.clone())).await else { panic!() };
        match call(Call::Execute(Order { id, basis, action: action.clone() })).await.0 {
            Answer::Executed(Err(Refusal::Stale)) => {}
            Answer::Executed(Ok(Outcome::Volume(volume))) => {
                return with(|world| {
                    if world.acknowledged.insert(volume.id, volume.name).is_some() {
                        world.broken(format!("lost: the id {} was given out again", volume.id));
                    }
                });
            }
            other => return with(|world| world.broken(format!("an order got {other:?}"))),
        }
    }
}

/// The list must have all that was acknowledged before the call. Returns the generation at work.
pub async fn list_volumes() -> u64 {
    let before = with(|world| world.acknowledged.clone());
    let (Answer::Volumes(volumes), generation) = call(Call::Volumes).await else { panic!() };
    let is_listed = |id, name: &String| volumes.by_id.get(id).is_some_and(|it| it.name == *name);
    if let Some((id, _)) = before.iter().find(|(id, name)| !is_listed(id, name)) {
        with(|world| world.broken(format!("lost: set {generation} lacks the volume {id}")));
    }
    generation
}

/// Follows `docs/growing.md`, but may give up on a change that then takes effect after all.
/// Says whether the change is known to be done.
pub async fn change_coordinators() -> bool {
    let generation = list_volumes().await;
    let (next, newcomers) = with(|world| world.draft(generation));
    newcomers.into_iter().for_each(machine::start);
    sleep(with(|world| world.any_span(Duration::from_secs(1)))).await;
    loop {
        with(|world| world.tender.notify_waiters());
        let answer = timeout(COMMAND, call(Call::ChangeVoters(next.clone()))).await;
        with(|world| world.note(format!("the change to {:?} got {answer:?}", next.ids())));
        if let Ok((Answer::VotersChanged(Ok(())), _)) = answer {
            with(|world| world.retire_all_but(&next.ids())).into_iter().for_each(machine::crash);
            return true;
        }
        if with(|world| world.rng.random_bool(0.3)) {
            return false;
        }
    }
}

impl World {
    pub fn file_of(&self, ids: &BTreeSet<u32>) -> ClusterFile {
        let address = |id| format!("coordinator-{id}:1").parse().unwrap();
        let entry = |&id| CoordinatorEntry { id, address: address(id), metrics: None };
        ClusterFile { coordinators: ids.iter().map(entry).collect(), ..self.file.clone() }
    }

    /// Hands out the file of `generation`, and draws any set that may follow it, with its newcomers.
    fn draft(&mut self, generation: u64) -> (VoterSet, Vec<u32>) {
        let old = self.sets[generation as usize].clone();
        let file = self.file_of(&old);
        old.iter().for_each(|&id| self.machine(id).file = file.clone());
        loop {
            let size = *[3, 3, 5].choose(&mut self.rng).unwrap();
            let count = self.rng.random_range(0..size);
            let newcomers = Vec::from_iter((self.machines.len() as u32..).take(count));
            let kept = old.iter().copied().choose_multiple(&mut self.rng, size - count);
            let ids = kept.into_iter().chain(newcomers.clone()).collect();
            let file = self.file_of(&ids);
            let next = VoterSet { generation: generation + 1, members: file.coordinators.clone() };
            if ids != old && next.check_after(&old).is_ok() {
                self.machines.extend(newcomers.iter().map(|&id| (id, Machine::new(file.clone()))));
                self.note(format!("an operator drafts {ids:?}"));
                return (next, newcomers);
            }
        }
    }

    /// Returns those that the operator remembers to stop.
    fn retire_all_but(&mut self, members: &BTreeSet<u32>) -> Vec<u32> {
        let others = self.machines.iter_mut().filter(|(id, _)| !members.contains(id));
        let retired = others.map(|(&id, machine)| {
            machine.is_retired = true;
            id
        });
        retired.filter(|_| self.rng.random_bool(0.6)).collect()
    }
}
