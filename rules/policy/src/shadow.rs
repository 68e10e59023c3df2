//! How far back a RAM of the same size would reach under plain LRU.
//!
//! LRU keeps the blocks that went away last. So it is enough to count, for each step, those that
//! went away in it and are not back yet.

use crate::curves::HORIZON;

const STEPS: usize = HORIZON.next_power_of_two() as usize;

pub(super) struct Shadow {
    /// A ring, in which `now` is the present step.
    away: Box<[usize; STEPS]>,
    now: usize,
    /// The sum of `away`, which is zero beyond the reach.
    kept: usize,
    slots: usize,
    reach: u32,
}

impl Shadow {
    pub fn new(slots: usize) -> Self {
        Self { away: Box::new([0; STEPS]), now: 0, kept: 0, slots, reach: 0 }
    }

    pub fn resize(&mut self, slots: usize) {
        self.slots = slots;
        self.trim();
    }

    /// LRU would have all younger blocks, some of this age, and none that is older.
    pub fn reach(&self) -> u32 {
        self.reach
    }

    pub fn is_full(&self) -> bool {
        self.kept >= self.slots
    }

    pub fn add(&mut self) {
        *self.aged(0) += 1;
        self.kept += 1;
        self.trim();
    }

    pub fn remove(&mut self, age: u32) {
        // A record that was taken over from another block may never have been added.
        if age <= self.reach && *self.aged(age) > 0 {
            *self.aged(age) -= 1;
            self.kept -= 1;
        }
    }

    pub fn step(&mut self) {
        self.now = (self.now + 1) % STEPS;
        self.reach += 1;
        self.trim();
    }

    fn trim(&mut self) {
        while self.reach == HORIZON
            || self.reach > 0 && self.kept - *self.aged(self.reach) >= self.slots
        {
            self.kept -= std::mem::take(self.aged(self.reach));
            self.reach -= 1;
        }
    }

    fn aged(&mut self, age: u32) -> &mut usize {
        &mut self.away[(self.now + STEPS - age as usize) % STEPS]
    }
}
