//! Coordinators on disks that are not the ones they had: empty, restored, or copied.

use std::collections::BTreeMap;
use std::mem::{swap, take};
use std::time::Duration;

use onecopy_wire::VolumeId;
use rand::Rng;
use rand::seq::SliceRandom;
use tokio::time::{sleep, timeout};

use super::machine::{self, Machine};
use super::world::with;
use super::{HEALING, any_size, faults, operators, repeat, start};

/// Enough for every coordinator to hear of the last commit.
pub const SETTLING: Duration = Duration::from_secs(3);

/// The disks of a cluster that is not the one in use, and the volumes that it has acknowledged.
#[derive(Default)]
struct Other {
    disks: BTreeMap<u32, Option<machine::Disk>>,
    acknowledged: BTreeMap<VolumeId, String>,
}

impl Other {
    /// Restarts each machine on its other disk, at once or in any order and at any pace.
    async fn swap_in(&mut self, at_once: bool) {
        let mut ids = Vec::from_iter(self.disks.keys().copied());
        with(|world| ids.shuffle(&mut world.rng));
        ids.iter().filter(|_| at_once).for_each(|&id| machine::crash(id));
        for id in ids {
            machine::crash(id);
            with(|world| swap(&mut world.machine(id).disk, self.disks.get_mut(&id).unwrap()));
            machine::start(id);
            sleep(with(|world| world.any_span(Duration::from_secs(10)))).await;
        }
        self.swap_volumes();
    }

    fn erase(&mut self) {
        self.disks.values_mut().for_each(|disk| *disk = None);
        self.acknowledged.clear();
    }

    fn swap_volumes(&mut self) {
        with(|world| swap(&mut world.acknowledged, &mut self.acknowledged));
    }
}

/// A calm cluster, and a copy of its disks from before its last change.
async fn start_and_copy() -> Other {
    with(|world| (world.pace.1, world.may_part) = (0.0, true));
    start(any_size()).await;
    sleep(SETTLING).await;
    let copy = with(|world| Other {
        disks: world.machines.iter().map(|(&id, it)| (id, it.disk.clone())).collect(),
        acknowledged: world.acknowledged.clone(),
    });
    prove_whole().await;
    copy
}

/// Every acknowledged volume must be there, and one more is made.
pub async fn prove_whole() {
    let work = async { (operators::list_volumes().await, operators::create_volume().await) };
    if timeout(HEALING, work).await.is_err() {
        with(|world| world.broken("no progress".into()));
    }
    sleep(SETTLING).await;
}

pub fn pass() {
    with(|world| _ = world.verdict.get_or_insert(Ok(())));
}

/// All start on empty disks or on a backup, and nothing shows that they ran. The true disks return
/// one by one, and then the others again.
pub async fn late_mounts() {
    let mut other = start_and_copy().await;
    if with(|world| world.rng.random_bool(0.5)) {
        other.erase();
    }
    for at_once in [true, false, false] {
        other.swap_in(at_once).await;
        prove_whole().await;
    }
    pass();
}

/// All start on empty disks, and one host remembers that it ran.
pub async fn remembered() {
    let mut other = start_and_copy().await;
    other.erase();
    with(|world| {
        let witness = world.rng.random_range(0..other.disks.len() as u32);
        world.machine(witness).has_run = true;
    });
    other.swap_in(true).await;
    if timeout(HEALING, operators::create_volume()).await.is_ok() {
        with(|world| world.broken("founded again".into()));
    }
    other.swap_in(false).await;
    prove_whole().await;
    pass();
}

/// One machine fails before the others, and so lacks the last volume. All start on empty disks, and
/// their hosts remember how far they were.
pub async fn staggered_power_cut() {
    let mut other = start_and_copy().await;
    other.erase();
    let first = with(|world| world.rng.random_range(0..other.disks.len() as u32));
    let cut_power = |id| {
        with(|world| {
            let machine = world.machine(id);
            let mark = machine.node.as_ref().map(|node| node.machine.ledger.borrow().mark());
            (machine.has_run, machine.remembered) = (true, mark.or(machine.remembered));
        });
        machine::crash(id);
    };
    cut_power(first);
    prove_whole().await;
    other.disks.keys().copied().for_each(cut_power);
    other.swap_in(true).await;
    other.swap_in(false).await;
    prove_whole().await;
    pass();
}

/// A copy of one coordinator runs where nobody dials it, through a storm.
pub async fn twin() {
    let size = any_size();
    start(size).await;
    with(|world| {
        let id = world.rng.random_range(0..size);
        let original = &world.machines[&id];
        let (file, disk) = (original.file.clone(), original.disk.clone());
        world.machines.insert(size, Machine { disk, plays: Some(id), ..Machine::new(file) });
        world.asked = 0..size;
    });
    machine::start(size);
    repeat(Duration::from_secs(1), operators::create_volume);
    repeat(Duration::from_secs(2), operators::list_volumes);
    faults::storm().await;
    with(|world| world.pace.1 = 0.0);
    prove_whole().await;
    pass();
}

/// A copy of the whole cluster runs on machines of its own. Then addresses of either lead to the
/// other's machines, which restart meanwhile. Both must be whole once the addresses are right again.
pub async fn crossed_addresses() {
    let mut other = start_and_copy().await;
    let size = other.disks.len() as u32;
    with(|world| {
        for (id, disk) in take(&mut other.disks) {
            let (file, plays) = (world.machines[&id].file.clone(), Some(id));
            world.machines.insert(size + id, Machine { disk, plays, ..Machine::new(file) });
        }
    });
    let mut change_sides = || {
        other.swap_volumes();
        with(|it| it.asked = if it.asked.start == 0 { size..2 * size } else { 0..size });
    };
    route(size, 0.0);
    (size..2 * size).for_each(machine::start);
    change_sides();
    prove_whole().await;
    for _ in 0..8 {
        route(size, 0.4);
        let victim = with(|world| world.rng.random_range(0..2 * size));
        machine::crash(victim);
        machine::start(victim);
        sleep(with(|world| world.any_span(Duration::from_secs(10)))).await;
    }
    route(size, 0.0);
    // An open connection outlasts its address.
    (0..2 * size).for_each(machine::crash);
    (0..2 * size).for_each(machine::start);
    for _ in 0..2 {
        change_sides();
        prove_whole().await;
    }
    pass();
}

/// Each address leads to its own cluster's machine, or by this chance to the other's.
fn route(size: u32, crossed: f64) {
    with(|world| {
        for (from, id) in (0..2 * size).flat_map(|from| (0..size).map(move |id| (from, id))) {
            let is_copy = (from >= size) != world.rng.random_bool(crossed);
            world.routes.insert((from, id), if is_copy { size + id } else { id });
        }
    });
}
