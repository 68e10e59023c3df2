//! Overlapping crashes, pauses, cuts and lost disks, most of them aimed at a change of the set.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{sleep, timeout};

use super::machine::{self, Disk};
use super::scheduler::{self, Owner};
use super::world::{World, with};

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    Crash,
    /// As at SIGTERM.
    Stop,
    OldDisk,
    EmptyDisk,
    DamagedDisk,
    Freeze,
    /// Cuts the victims off from the others, in both directions or in one.
    Split,
    Mute,
    Deafen,
}

/// Returns once the last fault has been undone.
pub async fn storm() {
    use Fault::*;
    let all =
        [Crash, Crash, Stop, OldDisk, OldDisk, EmptyDisk, DamagedDisk, Freeze, Split, Mute, Deafen];
    let longest = with(|world| Duration::from_secs(*[1, 3, 12].choose(&mut world.rng).unwrap()));
    let (kinds, count, calm) = with(|world| {
        let kinds = Vec::from_iter(all.choose_multiple(&mut world.rng, 5).copied());
        let calm = Duration::from_secs(world.rng.random_range(1..=6));
        (kinds, world.rng.random_range(4..=24), calm)
    });
    let mut faults = Vec::new();
    for _ in 0..count {
        await_tender_moment(calm).await;
        let (fault, victims) = with(|it| (*kinds.choose(&mut it.rng).unwrap(), it.draw_victims()));
        faults.push(scheduler::spawn(Owner::Harness, inject(fault, victims, longest)));
    }
    for fault in faults {
        fault.await.unwrap();
    }
}

/// Any time up to `most`, and then until just after a step of a change or a recovery, if one comes.
async fn await_tender_moment(most: Duration) {
    let (pause, tender) = with(|world| (world.any_span(most), world.tender.clone()));
    sleep(pause).await;
    let _ = timeout(most, tender.notified()).await;
    sleep(with(|world| world.any_span(world.pace.0 * 10))).await;
}

async fn inject(fault: Fault, victims: BTreeSet<u32>, longest: Duration) {
    with(|world| {
        world.faults += 1;
        world.note(format!("FAULT {fault:?} {victims:?}"));
    });
    match fault {
        Fault::Crash | Fault::OldDisk | Fault::EmptyDisk | Fault::DamagedDisk => {
            for &id in &victims {
                machine::crash(id);
                with(|world| world.set_disk_back(id, fault));
            }
            for id in victims {
                sleep(with(|world| world.any_span(longest))).await;
                machine::start(id);
            }
        }
        Fault::Stop => {
            for id in victims {
                if with(|world| world.machine(id).node.is_none()) {
                    continue;
                }
                machine::stop(id).await;
                await_tender_moment(longest).await;
                machine::start(id);
            }
        }
        Fault::Freeze => {
            let freeze = |frozen| {
                with(|world| victims.iter().for_each(|&id| world.machine(id).frozen = frozen));
            };
            freeze(true);
            await_tender_moment(longest).await;
            freeze(false);
        }
        Fault::Split | Fault::Mute | Fault::Deafen => {
            let cuts = with(|world| world.cut(&victims, fault));
            await_tender_moment(longest).await;
            with(|world| {
                for cut in cuts {
                    world.cuts.swap_remove(world.cuts.iter().position(|it| *it == cut).unwrap());
                }
            });
        }
    }
}

impl World {
    /// Mostly few, often the leader, and at times machines that are no longer in use.
    fn draw_victims(&mut self) -> BTreeSet<u32> {
        let (count, any) =
            (*[1, 1, 1, 2, 2, 3, 9].choose(&mut self.rng).unwrap(), self.rng.random_bool(0.3));
        let machines = self.machines.iter().filter(|(_, it)| any || !it.is_retired);
        let leads =
            |it: &machine::Machine| it.node.as_ref().is_some_and(|it| it.reign.borrow().is_some());
        let leader =
            machines.clone().find(|(_, it)| leads(it)).filter(|_| self.rng.random_bool(0.4));
        let others = machines.choose_multiple(&mut self.rng, count);
        leader.into_iter().chain(others).take(count).map(|(&id, _)| id).collect()
    }

    fn cut(&mut self, side: &BTreeSet<u32>, fault: Fault) -> Vec<(u32, u32)> {
        // Machines that are added meanwhile are on the other side.
        let others = (0..self.machines.len() as u32 + 4).filter(|id| !side.contains(id));
        let outward = others.flat_map(|other| side.iter().map(move |&id| (id, other)));
        let inward = outward.clone().map(|(from, to)| (to, from));
        let cuts: Vec<_> = match fault {
            Fault::Mute => outward.collect(),
            Fault::Deafen => inward.collect(),
            _ => outward.chain(inward).collect(),
        };
        self.cuts.extend(&cuts);
        cuts
    }

    pub fn set_disk_back(&mut self, id: u32, fault: Fault) {
        if matches!(fault, Fault::Crash) || !self.may_forget(id) {
            return;
        }
        let earlier = self.machines[&id].backups.choose(&mut self.rng).cloned();
        let disk = match fault {
            Fault::OldDisk => earlier,
            Fault::DamagedDisk => earlier.map(|it| Disk { log: Some(b"damaged".to_vec()), ..it }),
            _ => None,
        };
        let machine = self.machine(id);
        (machine.disk, machine.has_forgotten) = (disk, true);
        self.note(format!("{id} has lost its disk's state"));
    }

    /// What the manual asks: in each set, either a member knows that it has ended, or a majority
    /// remembers.
    fn may_forget(&self, id: u32) -> bool {
        (0..).zip(&self.sets).all(|(generation, set)| {
            let others = set.iter().filter(|&&it| it != id).map(|it| &self.machines[it]);
            !set.contains(&id)
                || others.clone().any(|it| it.stored_generation() > generation)
                || others.filter(|it| !it.has_forgotten).count() > set.len() / 2
        })
    }
}
