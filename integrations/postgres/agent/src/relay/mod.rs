//! Carries pages between backends and the volume, and never waits for one of them.
//!
//! A lane is a thread. It takes the ledger for as long as it needs to hand in its answers and the
//! new letters, and then does the copies and system calls that the ledger has decided on. The first
//! lane is always on duty, and the others join it while many backends wait.

mod lane;
mod ledger;
mod notices;
#[cfg(test)]
mod tests;
mod trace;

use std::convert::Infallible;
use std::num::NonZero;
use std::{mem, thread};

use anyhow::{Context, Result};
use crossbeam_channel::Sender;
use onecopy_client::{EngineCompletion, EngineVolume};
use onecopy_postgres_channel::{Channel, Inbox, Slot};
use onecopy_wire::Time;
use parking_lot::Mutex;

use self::lane::{Lane, Summons};
use self::ledger::{Ledger, Task};
use self::trace::Trace;
use crate::space::Space;

const CORES_A_LANE: usize = 3;
/// Tests get several on any machine.
const LEAST_LANES: usize = if cfg!(debug_assertions) { 3 } else { 1 };
const MOST_LANES: usize = 8;

/// Those that PostgreSQL may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// What one lane at a time has.
struct Desk {
    inbox: Inbox<'static>,
    ledger: Ledger,
    trace: Trace,
}

pub struct Relay {
    volume: EngineVolume,
    channel: &'static Channel,
    space: Space,
    keeper: Sender<Option<Slot<'static>>>,
    register: Sender<Slot<'static>>,
    desk: Mutex<Desk>,
    /// One for each lane.
    summonses: Vec<Summons>,
}

impl Relay {
    pub fn new(
        volume: EngineVolume,
        channel: &'static Channel,
        (space, keeper): (Space, Sender<Option<Slot<'static>>>),
        register: Sender<Slot<'static>>,
    ) -> Result<Self> {
        let (inbox, ledger) = (channel.inbox(), Ledger::new(channel));
        let desk = Mutex::new(Desk { inbox, ledger, trace: Trace::default() });
        let lanes = (cores() / CORES_A_LANE).clamp(LEAST_LANES, MOST_LANES);
        let summonses = (0..lanes).map(|_| Summons::new()).collect::<Result<_, _>>()?;
        Ok(Self { volume, channel, space, keeper, register, desk, summonses })
    }

    /// Each needs a thread that calls [`Self::run`].
    pub fn lanes(&self) -> usize {
        self.summonses.len()
    }

    /// Nothing is dropped after an error, as that would free slots that backends still wait for.
    pub fn run(&'static self, lane: usize) -> Result<Infallible> {
        Box::leak(Box::new(Lane::new(self, lane)?)).run()
    }

    /// Gives the ledger a lane's completions and the new letters. It fills the lane's `tasks`.
    fn decide(
        &self,
        completions: &mut Vec<EngineCompletion>,
        tasks: &mut Vec<Task>,
        (is_on_duty, now): (bool, Time),
    ) -> Result<()> {
        let Desk { inbox, ledger, trace } = &mut *self.desk.lock();
        let placement = &mut *self.space.placement();
        completions.drain(..).try_for_each(|it| ledger.complete(it, placement, now))?;
        while let Some(slot) = is_on_duty.then(|| inbox.receive()).flatten() {
            if let Some(slot) = trace.see(slot, placement) {
                ledger.receive(slot, placement, now)?;
            }
        }
        ledger.advance(self.channel.wal().stored.get());
        // These leave under the lock, as they must arrive in order.
        for letter in ledger.for_keeper.drain(..) {
            self.keeper.send(letter).ok().context("the keeper has ended")?;
        }
        for letter in ledger.for_register.drain(..) {
            self.register.send(letter).ok().context("the register has ended")?;
        }
        mem::swap(tasks, &mut ledger.tasks);
        Ok(())
    }
}
