//! An operator drains, adds, replaces and restarts servers, and callers see only short waits.

use std::time::Duration;

use crate::check::{Promise, Verdict, ensure};
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Load, Sim};

pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.await_health()?;
    sim.set_load(Some(load.clone()));
    for _ in 0..3 {
        for _ in 0..3 {
            let server = dice.below(sim.servers.len());
            sim.inject(&[dice.pick(&[
                Fault::Drain(server),
                Fault::Drain(server),
                Fault::Add(server),
            ])])?;
            let span = dice.any_scale(ms(1)..=ms(3000));
            sim.keep_mirrors_for(span)?;
        }
        sim.await_health()?;
        let server = dice.below(sim.servers.len());
        sim.inject(&[Fault::Leave(server)])?;
        sim.inject_after(dice.any_scale(ms(1)..=ms(4000)), Fault::Start(Host::Server(server)));
        sim.await_health()?;
    }
    replace(sim, dice)
}

/// Empties one server, and has it take the place of another, which may be dead.
fn replace(sim: &mut Sim, dice: &mut Dice) -> Verdict {
    let count = sim.servers.len();
    sim.inject(&Vec::from_iter((0..count).map(Fault::Add)))?;
    let new = dice.below(count);
    let old = (new + 1 + dice.below(count - 1)) % count;
    sim.inject(&[Fault::Drain(new)])?;
    sim.await_health()?;
    sim.inject(&[Fault::Replace(old, new)])?;
    let span = dice.any_scale(ms(1)..=ms(3000));
    sim.keep_mirrors_for(span)?;
    if dice.chance(0.5) {
        sim.inject(&[Fault::PowerCut(Host::Server(old))])?;
        sim.run_for(ms(4000))?;
    }
    Ok(())
}

impl Sim {
    /// Runs for a while, in which every shard must have two copies in sync.
    pub fn keep_mirrors_for(&mut self, span: Duration) -> Verdict {
        let lost =
            self.run_until(span, |sim| sim.map().shards.iter().any(|it| it.mirror.is_none()))?;
        ensure(!lost, Promise::Saved, || "a shard lost its mirror in a planned move".into())
    }
}
