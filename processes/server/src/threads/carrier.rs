//! The loop of a thread that runs several lanes. It never sleeps, and holds no lane while it polls.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_net::{Inbox, LoopSet};
use onecopy_os::{clock, spin, work};
use onecopy_wire::Time;

use super::patience::Debt;
use super::roles::{GROUP, LaneSet, Role};
use super::{EventLoop, Group};
use crate::ServerError;

/// What the carrier knows of a lane from its last round.
#[derive(Clone, Copy, Default)]
struct Carried {
    due: Time,
    has_chore: bool,
    debt: Debt,
    /// Its part of the last sweep.
    took: Duration,
}

struct Carrier<'a, L> {
    group: &'a Group<L>,
    own: usize,
    inbox: &'a mut Inbox,
    lanes: [Carried; GROUP],
    awake_until: Time,
    /// How long the rounds of the last sweep took.
    took: Duration,
}

/// Runs the lanes that `own` carries, and its own, until it carries none.
pub(super) fn carry(
    group: &Group<impl EventLoop>,
    own: usize,
    inbox: &mut Inbox,
) -> Result<(), ServerError> {
    let (lanes, awake_until, took) = Default::default();
    let mut carrier = Carrier { group, own, inbox, lanes, awake_until, took };
    while let Role::Carrier(carried) = group.roles.of(own)
        && !group.is_ending()
    {
        carrier.poll_while_carrying(carried)?;
    }
    Ok(())
}

impl<L: EventLoop> Carrier<'_, L> {
    fn poll_while_carrying(&mut self, carried: LaneSet) -> Result<(), ServerError> {
        let (group, all) = (self.group, carried.with(self.own));
        for (lane, it) in self.lanes.iter_mut().enumerate() {
            let debt = if all.has(lane) { it.debt } else { Debt::default() };
            *it = Carried { debt, ..Carried::default() };
        }
        let mut loops = LoopSet::<GROUP>::new(all.iter().map(|lane| &group.members[lane].waker));
        let mut now = clock::now();
        let mut turn_began = now;
        while group.roles.of(self.own) == Role::Carrier(carried) && !group.is_ending() {
            let is_idle = !self.sweep(all.iter().zip(loops.look()?), &mut now)?;
            if is_idle {
                loops.note_idle(now);
                if now >= self.awake_until || !spin::pays(now) || onecopy_os::trial::on(b'c') {
                    group.send_home(self.own, LaneSet::ALL);
                } else if let Some(lane) = all.iter().find(|&it| self.lanes[it].has_chore) {
                    self.run(lane)?;
                    now = clock::now();
                }
            }
            if is_idle || now - turn_began >= spin::LONGEST_TURN {
                now = spin::give_way(now);
                turn_began = now;
            } else {
                work::next_turn(now, now);
            }
        }
        Ok(())
    }

    /// Gives a round to each lane that has news or is due. Says whether any had.
    fn sweep(
        &mut self,
        news: impl Iterator<Item = (usize, bool)>,
        now: &mut Time,
    ) -> Result<bool, ServerError> {
        let (began, mut has_run) = (*now, false);
        for (lane, has_news) in news {
            let own_part = std::mem::take(&mut self.lanes[lane].took);
            if !has_news && self.lanes[lane].due > began {
                continue;
            }
            // On average, its news came halfway through the last sweep.
            let waited = self.took.saturating_sub(own_part) / 2 + (*now - began);
            self.run(lane)?;
            let ended = clock::now();
            self.group.members[lane].last_carried.store(ended.0, Relaxed);
            (self.lanes[lane].took, *now, has_run) = (ended - *now, ended, true);
            if self.lanes[lane].debt.note_round(waited) {
                let leaving = if lane == self.own { LaneSet::ALL } else { LaneSet::only(lane) };
                self.group.send_home(self.own, leaving);
                break;
            }
        }
        self.took = *now - began;
        Ok(has_run)
    }

    fn run(&mut self, number: usize) -> Result<(), ServerError> {
        let known = &mut self.lanes[number];
        let ran = self.group.with(number, |lane| {
            lane.run_now(self.inbox)?;
            (known.due, known.has_chore) = (lane.deadline(), lane.has_chore());
            self.awake_until = self.awake_until.max(lane.poller().awake_until());
            Ok(())
        });
        ran.map(drop)
    }
}
