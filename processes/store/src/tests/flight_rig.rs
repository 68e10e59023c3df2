//! Stands in for a store's writers, so that a test decides when each write of each commit lands.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;

use super::crash::Allowed;
use super::driver::Driver;
use super::medium::{Image, Medium};
use super::model::Model;
use crate::device::Write;
use crate::shared::{Done, Job, State};

/// A commit at the device.
pub struct Flight {
    pub writes: Vec<Write>,
    /// Those that the device has yet to take.
    unsent: Vec<Write>,
    done: Done,
}

pub struct Rig {
    pub medium: Arc<Medium>,
    pub driver: Driver,
    /// In the order that they began.
    pub flights: Vec<Flight>,
    /// Called with the copy of the device that each commit runs on.
    pub prepare: Box<dyn FnMut(&Medium)>,
    /// How many times as long a commit takes beside another.
    pub slowdown: u32,
}

impl Rig {
    pub fn new() -> Self {
        Self::on(Image::default(), &Allowed { durable: Model::default(), in_doubt: Vec::new() }, 0)
    }

    pub fn on(image: Image, allowed: &Allowed, counter: u64) -> Self {
        let medium = Arc::new(Medium { threaded: true, ..Medium::default() });
        medium.state.lock().image = image;
        let store = medium.open().unwrap();
        store.flash.shared.stop();
        let model = allowed.held_by(&store);
        let driver = Driver::restarted(counter, store, model);
        Self { medium, driver, flights: Vec::new(), prepare: Box::new(|_| ()), slowdown: 1 }
    }

    /// Lets the lane ask for commits, and takes all that are due.
    pub fn poll(&mut self, later: Duration) {
        self.driver.poll(later);
        let shared = Arc::clone(&self.driver.store.flash.shared);
        while let Some(job) = shared.with(State::take_job) {
            let Job::Commit(mut commit) = job else {
                let done = job.run(&shared);
                shared.with(|state| state.finish(done));
                continue;
            };
            let copy = Medium::of(self.medium.image());
            let before = copy.image().unsynced.len();
            (self.prepare)(&copy);
            copy.take_steps();
            let outcome = commit.run(&*copy);
            commit.lasted =
                Duration::from_millis(1) * if commit.is_alone { 1 } else { self.slowdown };
            let steps = copy.take_steps().into_iter().chain([copy.image()]);
            let writes = Vec::from_iter(steps.flat_map(|it| it.unsynced).skip(before));
            let others = self.flights.iter().flat_map(|it| &it.writes);
            for (slot, _) in others {
                assert!(writes.iter().all(|it| it.0 != *slot), "two commits write slot {slot}");
            }
            let done = Done::Commit(outcome, commit);
            self.flights.push(Flight { unsent: writes.clone(), writes, done });
        }
    }

    /// Has the device take some write of that flight, without flushing it.
    pub fn land_one(&mut self, at: usize, rng: &mut SmallRng) {
        let unsent = &mut self.flights[at].unsent;
        if !unsent.is_empty() {
            let write = unsent.swap_remove(rng.random_range(0..unsent.len()));
            self.medium.state.lock().image.unsynced.push(write);
        }
    }

    /// Its flush makes nothing of another's durable.
    pub fn end(&mut self, at: usize) {
        let Flight { writes, done, .. } = self.flights.remove(at);
        if matches!(done, Done::Commit(Ok(_), _)) {
            self.medium.state.lock().image.flush(writes);
        }
        self.driver.store.flash.shared.with(|state| state.finish(done));
        self.poll(Duration::ZERO);
    }

    /// Ends commits in their order, until all records are durable.
    pub fn finish(&mut self) {
        self.poll(Duration::ZERO);
        while !self.flights.is_empty() {
            self.end(0);
        }
    }

    /// The device if it had taken every write in flight, and flushed none.
    pub fn with_all_landed(&self) -> Image {
        let mut image = self.medium.image();
        image.unsynced.extend(self.flights.iter().flat_map(|it| it.unsent.clone()));
        image
    }

    /// What a power cut alone may leave.
    pub fn flushed(&self) -> Allowed {
        let (mut allowed, flushed) =
            (Allowed::of(&self.driver), self.driver.store.synced().flushed);
        let count = self.driver.in_doubt.iter().take_while(|it| it.0 <= flushed).count();
        allowed.in_doubt.drain(..count).for_each(|change| allowed.durable.apply(change));
        allowed
    }
}
