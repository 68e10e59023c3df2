//! Callers who contend for a block: they update it, write it many times at once, or try again.

use std::time::Duration;

use onecopy_node_rules::{OpId, Operation, Outcome, Update};
use onecopy_pool::Page;
use onecopy_wire::session::{Failure, Placement};
use onecopy_wire::{BlockAddr, Time};

use super::Op;
use crate::Sim;
use crate::check::{Promise, Verdict};
use crate::dice::{ms, us};
use crate::stamp::Stamp;
use crate::timeline::{Host, Input};

/// An update's runs have stamps from here on, as its call's number makes only one.
const FIRST_STAMP: u64 = 1 << 48;

/// What an update's function does each time that it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Function {
    /// How long it takes.
    pub time: Duration,
    /// What it decides.
    pub ending: Ending,
}

/// How an update's function ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// With bytes that no other write has.
    Write,
    /// With none.
    Decline,
    /// It gives the update up.
    Panic,
}

/// The last run of an update's function.
#[derive(Clone, Copy, Debug)]
pub(super) struct Run {
    update: Update,
    pub read: Stamp,
    began: Time,
    is_finished: bool,
}

impl Sim {
    /// How often updates' functions have run.
    pub fn function_runs(&self) -> u64 {
        self.callers.function_runs
    }

    /// Starts a contender's calls, or says that it is not time for one.
    pub(super) fn contend_at_random(&mut self, node: usize, addr: BlockAddr) -> Verdict<bool> {
        let load = self.callers.load.as_ref().expect("it is under load");
        let (dice, is_engine) = (&mut self.world.dice, self.nodes[node].engine().is_some());
        if is_engine {
            return Ok(false);
        } else if load.updates > 0.0 && dice.chance(load.updates) {
            let longest = if dice.chance(0.02) { ms(150) } else { ms(1) };
            let endings = [Ending::Write, Ending::Decline, Ending::Panic];
            let ending = endings[dice.weighted(&[20, 5, 1])];
            let function = Function { time: dice.any_scale(us(1)..=longest), ending };
            return self.call(node, addr, Op::Update(function)).map(|_| true);
        } else if load.pipelines == 0.0 || !dice.chance(load.pipelines) {
            return Ok(false);
        }
        for _ in 0..2 + dice.below(6) {
            let latest = self.world.history.latest(addr);
            let [keep, evict] = [Placement::Keep, Placement::Evict].map(Op::Write);
            let op = self.world.dice.pick(&[keep, keep, evict, Op::Discard, Op::WriteIf(latest)]);
            self.call(node, addr, op)?;
        }
        Ok(true)
    }

    /// A conditional write has lost. Its caller may try again.
    pub(super) fn note_loss(&mut self, node: usize, addr: BlockAddr) {
        let chance = self.callers.load.as_ref().map_or(0.0, |load| load.retries);
        if chance > 0.0 && self.nodes[node].engine().is_none() && self.world.dice.chance(chance) {
            let delay = self.world.dice.any_scale(us(1)..=ms(3));
            self.world.wake(Host::Node(node), delay, Input::Retry(addr));
        }
    }

    pub(crate) fn retry(&mut self, node: usize, addr: BlockAddr) -> Verdict {
        if !self.callers.is_loaded() {
            return Ok(());
        }
        self.call(node, addr, Op::WriteIf(self.world.history.latest(addr))).map(drop)
    }

    /// Takes an outcome after which an update goes on. Gives back any other.
    pub(super) fn continue_update(
        &mut self,
        (node, id): (usize, OpId),
        outcome: Outcome<Page>,
    ) -> Verdict<Option<Outcome<Page>>> {
        let Some(call) = self.callers.open.get_mut(&(node, id)) else { return Ok(Some(outcome)) };
        let (Op::Update(function), addr) = (call.op, call.addr) else { return Ok(Some(outcome)) };
        let delay = match outcome {
            Outcome::Turn { page, update } => {
                let torn = || Promise::Fresh.broken(format!("{addr:?} is torn"));
                let read = Stamp::of(&page).ok_or_else(torn)?;
                call.run = Some(Run {
                    update,
                    read,
                    began: self.world.timeline.now(),
                    is_finished: false,
                });
                self.callers.function_runs += 1;
                function.time
            }
            Outcome::Conflict(_) => {
                if let Some(stamp) = call.stamp.take() {
                    self.callers.late.answered(id, addr, None);
                    self.world.history.write_refused(addr, stamp)?;
                }
                if call.has_left {
                    return Ok(Some(Outcome::Failed(Failure::Unavailable)));
                }
                us(1)
            }
            outcome => return Ok(Some(outcome)),
        };
        self.world.wake(Host::Node(node), delay, Input::Updater(id));
        Ok(None)
    }

    /// An updater's function returns, or it begins again.
    pub(crate) fn wake_updater(&mut self, node: usize, id: OpId) -> Verdict {
        let call = self.callers.open.get_mut(&(node, id)).expect("its call is open");
        let (Op::Update(function), Some(run)) = (call.op, &mut call.run) else {
            unreachable!("its function has run")
        };
        let (addr, deadline, Run { update, read, began, .. }) = (call.addr, call.deadline, *run);
        self.world.trace(Host::Node(node), format_args!("goes on with {} {run:?}", id.0));
        if std::mem::replace(&mut run.is_finished, true) {
            let turn = Operation::Turn { last_try: Some(self.world.timeline.now() - began) };
            self.nodes[node]
                .drive(&mut self.world, addr, |it, io| it.submit_by(io, id, addr, turn, deadline));
        } else if function.ending == Ending::Panic {
            self.callers.open.remove(&(node, id));
            self.callers.ends[id.0 as usize] = Some(super::Done::GivenUp);
            self.nodes[node]
                .drive(&mut self.world, addr, |it, io| it.give_up_update(io, addr, update));
        } else {
            let stamp = (function.ending == Ending::Write).then(|| self.stamp_run((node, id)));
            if let Some(stamp) = stamp {
                self.world.history.update_called(addr, stamp, (read, update.version()));
            }
            self.nodes[node].drive(&mut self.world, addr, |node, io| {
                let page = stamp.map(|stamp| node.page(&stamp.block()));
                node.finish_update(io, (id, deadline), (addr, update), page);
            });
        }
        self.after_step(Host::Node(node))
    }

    /// Makes the call a write of new bytes.
    fn stamp_run(&mut self, key: (usize, OpId)) -> Stamp {
        self.callers.update_stamps += 1;
        let stamp = Stamp(FIRST_STAMP + self.callers.update_stamps);
        let addr = self.callers.open[&key].addr;
        let place = (addr, self.map().locate(addr).shard);
        let call = self.callers.open.get_mut(&key).expect("its call is open");
        (call.stamp, call.reliance) =
            (Some(stamp), self.callers.late.begin(key, place, Some(stamp)));
        stamp
    }

    /// Has the node woken for a deadline that comes before its next tick.
    pub(crate) fn set_alarm(&mut self, node: usize) {
        let (mut due, mut now) = (Time::NEVER, Time::ZERO);
        self.nodes[node].drive_all(&mut self.world, |it, io| {
            (due, now) = (due.min(it.next_deadline()), io.now)
        });
        if due - now < onecopy_protocol::timing::TICK
            && self.callers.alarms.insert(node, due) != Some(due)
        {
            // Its clock may be slow.
            self.world.wake(Host::Node(node), (due - now) * 9 / 8, Input::Alarm);
        }
    }
}
