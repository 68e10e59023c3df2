//! Writes that are still on their way when their node dies, or their callers leave.

use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::{Fault, Host, Sim};

/// Holds up what one node sends, ends its calls, and lets the packets through later.
pub fn strand(sim: &mut Sim, dice: &mut Dice) -> Verdict {
    let node = dice.below(sim.nodes.len());
    let host = Host::Node(node);
    sim.inject(&[Fault::Detain(host)])?;
    sim.burst();
    sim.run_for(dice.any_scale(us(100)..=ms(500)))?;
    let ends =
        [Fault::Crash(host), Fault::PowerCut(host), Fault::Close(node), Fault::Abandon(node)];
    sim.inject(&[dice.pick(&ends)])?;
    sim.inject_after(dice.any_scale(ms(1)..=ms(2000)), Fault::Start(host));
    sim.inject_after(dice.any_scale(ms(1)..=ms(4000)), Fault::Deliver(host));
    sim.burst();
    Ok(())
}
