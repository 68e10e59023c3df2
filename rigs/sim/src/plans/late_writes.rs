//! Writes that are still on their way when their node dies, or their callers leave.

use onecopy_wire::session::{Failure, Placement};

use crate::check::Verdict;
use crate::dice::{Dice, ms, us};
use crate::{Fault, Host, Load, Op, Sim};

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

/// Another node settles and reads while a dead node's write is held up. It ends the faults and the
/// load first, since almost any other event has the write challenged too.
pub fn strand_before_a_settle(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.finish()?;
    sim.run_for(ms(2000))?;
    sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown]);
    let node = dice.below(sim.nodes.len());
    let (host, standby) = (Host::Node(node), (node + 1) % sim.nodes.len());
    if node == standby {
        return Ok(());
    }
    let addr = load.addr(0, 1);
    sim.inject(&[Fault::Detain(host)])?;
    sim.call(node, addr, Op::Write(Placement::Keep))?;
    sim.run_for(dice.any_scale(us(100)..=ms(50)))?;
    sim.inject(&[dice.pick(&[Fault::Crash(host), Fault::PowerCut(host)])])?;
    sim.perform(standby, addr, Op::Settle)?;
    sim.perform(standby, addr, Op::Read)?;
    sim.inject(&[Fault::Deliver(host)])?;
    sim.run_for(ms(500))
}
