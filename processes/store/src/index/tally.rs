//! Counts blocks by their condition.

use std::ops::{AddAssign, Sub};

use onecopy_wire::inspect::Damage;

use crate::format::Place;

/// The blocks that have bytes and the counts of a [`Damage`], or a change in them.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    pub blocks: i64,
    pub damaged: i64,
    lost: i64,
    unconfirmed: i64,
}

impl Tally {
    pub fn of(place: Place) -> Self {
        Self {
            blocks: place.slot().is_some().into(),
            damaged: place.flaw.is_some().into(),
            lost: place.flaw.is_some_and(|flaw| flaw.is_lost).into(),
            unconfirmed: (place.flaw.is_none() && place.condition().is_unconfirmed).into(),
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.blocks += other.blocks;
        self.damaged += other.damaged;
        self.lost += other.lost;
        self.unconfirmed += other.unconfirmed;
    }
}

impl Sub for Tally {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self {
            blocks: self.blocks - other.blocks,
            damaged: self.damaged - other.damaged,
            lost: self.lost - other.lost,
            unconfirmed: self.unconfirmed - other.unconfirmed,
        }
    }
}

impl From<Tally> for Damage {
    fn from(Tally { damaged, lost, unconfirmed, .. }: Tally) -> Self {
        let count = |blocks| u64::try_from(blocks).expect("no block leaves a count twice");
        Self { damaged: count(damaged), lost: count(lost), unconfirmed: count(unconfirmed) }
    }
}
