//! Who carries whom. It is one word, so no thread waits for it and no two carry each other.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

/// The most lanes that one thread runs.
pub const GROUP: usize = u16::BITS as usize;

/// Some of a group's lanes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneSet(u16);

impl LaneSet {
    pub const ALL: Self = Self(u16::MAX);

    pub fn only(lane: usize) -> Self {
        Self::default().with(lane)
    }

    pub fn with(self, lane: usize) -> Self {
        Self(self.0 | 1 << lane)
    }

    pub fn has(self, lane: usize) -> bool {
        self == self.with(lane)
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..GROUP).filter(move |&lane| self.has(lane))
    }
}

/// What a lane's thread is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Alone,
    /// It runs these lanes besides its own.
    Carrier(LaneSet),
    CarriedBy(usize),
}

/// The carrier above the set of carried lanes. The lanes' locks order all else.
#[derive(Default)]
pub struct Roles(AtomicU32);

fn split(word: u32) -> (usize, LaneSet) {
    (word as usize >> GROUP, LaneSet(word as u16))
}

fn join(carrier: usize, carried: LaneSet) -> u32 {
    (carrier << GROUP) as u32 | u32::from(carried.0)
}

impl Roles {
    pub fn of(&self, lane: usize) -> Role {
        match split(self.0.load(Relaxed)) {
            (carrier, carried) if carried.has(lane) => Role::CarriedBy(carrier),
            (carrier, carried @ LaneSet(1..)) if carrier == lane => Role::Carrier(carried),
            _ => Role::Alone,
        }
    }

    /// Says whether `to` now carries the lane. It does not if another is the carrier.
    pub fn hand_over(&self, lane: usize, to: usize) -> bool {
        assert_ne!(lane, to);
        let add = |word| {
            let (carrier, carried) = split(word);
            (carrier == to || carried.0 == 0).then(|| join(to, carried.with(lane)))
        };
        self.0.fetch_update(Relaxed, Relaxed, add).is_ok()
    }

    /// Takes those of `lanes` from `from` that it carries, and tells which.
    pub fn release(&self, from: usize, lanes: LaneSet) -> LaneSet {
        let remove = |word| (split(word).0 == from).then_some(word & !u32::from(lanes.0));
        let before = self.0.fetch_update(Relaxed, Relaxed, remove).unwrap_or(0);
        LaneSet(split(before).1.0 & lanes.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_one_carrier_at_a_time_and_nobody_carries_it() {
        let roles = Roles::default();
        assert!(roles.hand_over(0, 15) && roles.hand_over(1, 15));
        assert!(!roles.hand_over(15, 0) && !roles.hand_over(2, 3));
        let both = LaneSet::only(0).with(1);
        let expected = [Role::CarriedBy(15), Role::Alone, Role::Carrier(both)];
        assert_eq!([0, 2, 15].map(|lane| roles.of(lane)), expected);

        assert_eq!(roles.release(3, LaneSet::ALL), LaneSet::default());
        assert_eq!(roles.release(15, LaneSet::ALL), both);
        assert_eq!(roles.of(15), Role::Alone);
        assert!(roles.hand_over(15, 0));
    }
}
