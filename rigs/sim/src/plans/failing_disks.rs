//! One disk fails its reads. No other server's trouble may leave it to take writes alone.

use onecopy_wire::block::STRIPE_BLOCKS;
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, VolumeId};

use crate::check::Verdict;
use crate::dice::{Dice, ms};
use crate::{Fault, Host, Load, Op, Sim, Wear};

const BLOCKS: u64 = 100;

/// The failure lasts until the repair that ends every run.
pub fn run(sim: &mut Sim, dice: &mut Dice, load: &Load) -> Verdict {
    sim.await_health()?;
    sim.excuse(&[Failure::Unavailable, Failure::OutcomeUnknown, Failure::Corrupt]);
    // No verdict comes from a few blocks.
    for number in 0..BLOCKS {
        let addr = BlockAddr::new(VolumeId(1), number * STRIPE_BLOCKS + 1);
        sim.perform(0, addr, Op::Write(Placement::Uncached))?;
    }
    sim.set_load(Some(load.clone()));
    sim.run_for(ms(1000))?;
    let (failing, count) = (dice.below(sim.servers.len()), sim.servers.len());
    for _ in 0..dice.below(3) {
        sim.inject(&[Fault::Wear(failing, Wear::ErrorBurst(dice.pick(&[3, 20, 100])))])?;
        sim.run_for(dice.any_scale(ms(10)..=ms(2000)))?;
    }
    let wear = dice.pick(&[Wear::FailReads(100), Wear::FailBlocks(100), Wear::FailNewBlocks(100)]);
    sim.inject(&[Fault::Wear(failing, wear)])?;
    sim.run_for(dice.any_scale(ms(100)..=ms(4000)))?;
    let other = (failing + 1 + dice.below(count - 1)) % count;
    let host = Host::Server(other);
    let slow = Fault::SerialReads(other, 30);
    sim.inject(&[dice.pick(&[
        Fault::Crash(host),
        Fault::Freeze(host),
        Fault::Leave(other),
        slow,
    ])])?;
    sim.run_for(dice.any_scale(ms(500)..=ms(6000)))?;
    if dice.chance(0.3) {
        sim.inject(&[Fault::Crash(Host::Server(failing)), Fault::Start(Host::Server(failing))])?;
        sim.run_for(ms(4000))?;
    }
    sim.inject(&[Fault::Thaw(host), Fault::Start(host), Fault::SerialReads(other, 0)])?;
    sim.run_for(ms(2000))
}
