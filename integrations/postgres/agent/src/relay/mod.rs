//! Carries pages between backends and the volume, and never waits for one of them.
//!
//! A lane is a thread. It takes the ledger for as long as it needs to hand in its answers and the
//! new letters, and then does the copies and system calls that the ledger has decided on. Any lane
//! takes any letter or answer, and one that finds a backlog wakes another.

mod crew;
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
use onecopy_client::{EngineCompletion, EngineVolume, Error, Lease, SharedQueue};
use onecopy_postgres_channel::{Channel, Inbox, Slot};
use onecopy_wire::Time;
use parking_lot::Mutex;

use self::crew::{Crew, alarm};
use self::lane::Lane;
use self::ledger::{Ledger, Task};
use self::trace::Trace;
use crate::instance::Groups;
use crate::space::Space;

const CORES_A_LANE: usize = 3;
/// Tests get several on any machine.
const LEAST_LANES: usize = if cfg!(debug_assertions) { 3 } else { 1 };
const MOST_LANES: usize = 8;

/// Those that PostgreSQL may use.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// Each needs a thread that calls [`Relay::run`].
pub fn lanes() -> usize {
    (cores() / CORES_A_LANE).clamp(LEAST_LANES, MOST_LANES)
}

/// What one lane at a time has.
struct Desk {
    inbox: Inbox<'static>,
    ledger: Ledger,
    trace: Trace,
}

pub struct Relay {
    /// The WAL goes through it too, so that the lanes see to its answers.
    pub queue: SharedQueue,
    pub groups: Groups,
    volume: EngineVolume,
    channel: &'static Channel,
    space: Space,
    keeper: Sender<Option<Slot<'static>>>,
    register: Sender<Slot<'static>>,
    desk: Mutex<Desk>,
    crew: Crew,
    /// Keeps an older lease from being shown after a newer one.
    lease: Mutex<()>,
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
        let (queue, (groups, crew, lease)) =
            (volume.shared_queue(alarm(channel)), Default::default());
        Ok(Self { queue, groups, volume, channel, space, keeper, register, desk, crew, lease })
    }

    /// Nothing is dropped after an error, as that would free slots that backends still wait for.
    pub fn run(&'static self) -> Result<Infallible> {
        self.crew.join();
        Box::leak(Box::new(Lane::new(self))).run()
    }

    fn show_lease(&self) -> Result<(), Error> {
        let Some(_only) = self.lease.try_lock() else { return Ok(()) };
        self.channel.set_lease(|| match self.volume.lease() {
            Lease::Live(until) => Ok(Time::ZERO + until),
            Lease::Lapsed => Ok(Time::ZERO),
            Lease::Ended => Err(Error::Superseded),
        })
    }

    /// Gives the ledger a lane's completions and the new letters. It fills the lane's `tasks`.
    fn decide(
        &self,
        completions: &mut Vec<EngineCompletion>,
        tasks: &mut Vec<Task>,
        now: Time,
    ) -> Result<()> {
        let Desk { inbox, ledger, trace } = &mut *self.desk.lock();
        let placement = &mut *self.space.placement();
        completions.drain(..).try_for_each(|it| ledger.complete(it, placement, now))?;
        while let Some(slot) = inbox.receive() {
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
