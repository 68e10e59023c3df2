//! Disks that spoil what they hold, in a storm or as the only fault.

use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Sim, Wear};

/// One disk wears while servers are drained and added. No call may fail.
pub fn run(sim: &mut Sim, dice: &mut Dice) -> Verdict {
    sim.repair()?;
    sim.await_health()?;
    let worn = dice.below(sim.servers.len());
    for _ in 0..3 {
        let (wear, _) = spoilage(dice);
        let server = dice.below(sim.servers.len());
        let change = dice.pick(&[Fault::Drain(server), Fault::Add(server)]);
        sim.inject(&[Fault::Wear(worn, wear), change])?;
        sim.keep_mirrors_for(dice.any_scale(ms(1)..=ms(2000)))?;
    }
    Ok(())
}

/// Some faults of a storm, and what ends them.
pub fn draw(sim: &Sim, dice: &mut Dice, at: usize) -> (Vec<Fault>, Vec<Fault>) {
    if dice.chance(0.15) {
        // The CRC of format 1 passes a wrong page, and so would a read before the comparison.
        let sound = (0..sim.servers.len()).filter(|&at| !sim.has_wrong_page(at));
        return sound.map(|at| (Fault::Wear(at, Wear::Migrate), restart(at))).unzip();
    }
    let (wear, end) = spoilage(dice);
    (vec![Fault::Wear(at, wear)], Vec::from_iter(end.map(|end| Fault::Wear(at, end))))
}

/// The servers lose their power, and one that was writing is torn. Another may have spoiled its last commit.
pub fn tear(sim: &Sim, dice: &mut Dice) -> (Vec<Fault>, Vec<Fault>) {
    let servers = 0..sim.servers.len();
    let writing = Vec::from_iter(servers.clone().filter(|&at| sim.servers[at].disk.unsynced() > 0));
    let torn = (!writing.is_empty()).then(|| dice.pick(&writing));
    let may_drop = |&at: &usize| !sim.servers[at].disk.is_sealed() && sim.can_spare_disk(at);
    let spoiled = servers.clone().find(may_drop);
    let spoilage = dice.pick(&[Wear::SpoilUnsealed, Wear::RotUnsealed]);
    let cut = |at| match torn == Some(at) {
        true => Fault::Wear(at, Wear::Tear),
        false if spoiled == Some(at) => Fault::Wear(at, spoilage),
        false => Fault::PowerCut(Host::Server(at)),
    };
    servers.map(|at| (cut(at), restart(at))).unzip()
}

fn restart(at: usize) -> Fault {
    Fault::Start(Host::Server(at))
}

/// A fault that stops no server, and its end if it lasts.
fn spoilage(dice: &mut Dice) -> (Wear, Option<Wear>) {
    let percent = dice.pick(&[10, 50, 100]);
    let lasting = |kind: fn(u8) -> Wear| (kind(percent), Some(kind(0)));
    dice.pick(&[
        (Wear::Rot(percent), None),
        (Wear::BadSectors(percent), None),
        lasting(Wear::FailReads),
        lasting(Wear::FailReads),
        lasting(Wear::LoseWrites),
        lasting(Wear::MisdirectWrites),
    ])
}
