//! A server's gatherer: a production [`Bundler`] for each coordinator. Its parcels are notes that it
//! never looks at, as the real one cannot.

use std::rc::Rc;

use onecopy_map_rules::witness::{Arrival, Bundler, NoteKind, Way};
use onecopy_wire::notes::Promise;
use onecopy_wire::{ServerId, Time};

use super::witnesses::WITNESSES;
use crate::coverage::Path;
use crate::dice::us;
use crate::timeline::{Host, Input, Process};
use crate::world::World;

/// A note on its way through a gatherer.
pub struct Parcel {
    pub author: Process,
    pub kind: NoteKind,
    pub arrival: Rc<Arrival>,
}

/// With the process that has asked.
pub type Answer = (Process, NoteKind, Promise);

/// What wakes a gatherer.
pub enum Gathered {
    /// For this coordinator.
    Parcel(usize, Parcel),
    Alarm,
    /// This coordinator has read the bundle that was sent then, and has these answers.
    Answers(usize, Time, Vec<Answer>),
}

#[derive(Default)]
pub struct Gatherer {
    bundlers: [Bundler<Parcel>; WITNESSES],
    alarm: Option<Time>,
}

impl Gatherer {
    pub fn on_input(
        &mut self,
        world: &mut World,
        me: (Host, ServerId),
        groups: usize,
        it: Gathered,
    ) {
        let (host, now) = (me.0, world.clock(me.0));
        match it {
            Gathered::Parcel(to, parcel @ Parcel { kind, .. }) => {
                self.bundlers[to].add(parcel, kind)
            }
            Gathered::Alarm => self.alarm = None,
            Gathered::Answers(from, sent, answers) => {
                self.bundlers[from].note_answer(sent);
                for (author, kind, promise) in answers {
                    world.coverage.note(Path::GatheredNote, true);
                    let answer = Input::Promise((Way::Through(me.1), kind), promise.into());
                    world.pass_between(host, author, answer);
                }
            }
        }
        for (to, bundler) in self.bundlers.iter_mut().enumerate() {
            if now >= bundler.deadline(groups) {
                world.send_bundle(host, to, (now, bundler.take(now)));
            }
        }
        let next = self.bundlers.iter().map(|it| it.deadline(groups)).fold(Time::NEVER, Time::min);
        if next < self.alarm.unwrap_or(Time::NEVER) {
            self.alarm = Some(next);
            // Its clock may run slow.
            world.wake(host, next - now + us(10), Input::Gathered(Gathered::Alarm));
        }
    }
}
