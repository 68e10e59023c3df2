//! A node, a server's disk or its whole machine is cloned, and runs beside the original. No
//! call may fail and the map may not change.

use crate::check::{Promise, Verdict, ensure};
use crate::dice::{Dice, ms};
use crate::{Config, Fault, Host, Load, Sim};

pub fn run(sim: &mut Sim, dice: &mut Dice, config: Config, load: &Load) -> Verdict {
    let (at, age) = (dice.below(config.servers), dice.any_scale(ms(1)..=ms(2000)));
    let partner = Some(dice.below(config.servers)).filter(|&it| it != at && dice.chance(0.3));
    let run_up = |sim: &mut Sim| {
        sim.await_health()?;
        // Every node comes to know every server.
        sim.run_for(ms(500))?;
        if let Some(partner) = partner {
            sim.inject(&[Fault::Crash(Host::Server(partner))])?;
            sim.run_for(ms(3000))?;
        }
        sim.set_load(Some(load.clone()));
        sim.run_for(age)
    };
    run_up(sim)?;
    let mut clone = Host::Clone;
    if config.nodes > 1 && dice.chance(0.3) {
        clone = Host::Node(1);
        sim.inject(&[Fault::CloneNode(0, 1)])?;
    } else if dice.chance(0.5) {
        sim.inject(&[Fault::CloneDisk(at, dice.chance(0.5))])?;
    } else {
        let mut twin = Sim::boot(Config { trace: false, ..config })?;
        // Otherwise it would take another course, and have writes that this run never made.
        sim.snapshot_pace().into_iter().for_each(|pace| twin.work_on_snapshots(pace));
        twin.operators.makes_clones = sim.operators.makes_clones;
        run_up(&mut twin)?;
        sim.run_for(dice.any_scale(ms(1)..=ms(2000)))?;
        sim.clone_memory(twin, at)?;
    }
    sim.run_without_failover(ms(4000))?;
    ensure(!sim.is_running(clone), Promise::Progress, || "the clone still runs".into())
}
