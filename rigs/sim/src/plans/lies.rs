//! The failure detectors answer at random. That may cost time, and never a right answer.

use onecopy_wire::session::Failure;

use super::storm;
use crate::check::{Promise, Verdict, ensure};
use crate::dice::{Dice, ms};
use crate::{Fault, Load, Sim};

/// The lies last until the repair that ends every run.
pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    ensure(cfg!(debug_assertions), Promise::Contract, || {
        "the detectors of a release build cannot lie; leave out --release".into()
    })?;
    sim.await_health()?;
    let first_liar = dice.below(sim.servers.len());
    for server in 0..sim.servers.len() {
        if server == first_liar || dice.chance(0.7) {
            let (percent, millis) = (dice.pick(&[2, 10, 30, 100]), dice.pick(&[1, 100, 500, 3000]));
            sim.inject(&[Fault::Lie(server, percent, millis)])?;
        }
    }
    match dice.below(4) {
        0 => {
            sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown]);
            sim.set_load(Some(load.clone()));
            sim.run_for(ms(12_000))
        }
        1 => storm::run(sim, dice, load, &storm::MOVES),
        2 => storm::run(sim, dice, load, &storm::WIDE),
        _ => storm::run(sim, dice, load, &[]),
    }
}
