//! Gives up many copies at once, without a scan that would stall the server.
//!
//! A server's tokens rise, so one token marks off all copies made so far. They are void from then
//! on, and a sweep frees their places a few at a time.

use std::hash::Hash;

use onecopy_wire::Token;
use rustc_hash::FxHashMap;

struct Cutoff {
    token: Token,
    /// How many visits it takes until none of its copies is left.
    swept_at: usize,
}

/// Goes round a table whose copies each belong to an `Owner`.
pub(crate) struct Sweep<Owner> {
    cutoffs: FxHashMap<Owner, Cutoff>,
    places: usize,
    visits: usize,
    stops_at: usize,
}

impl<Owner: Eq + Hash> Sweep<Owner> {
    pub fn new(places: usize) -> Self {
        Self { cutoffs: FxHashMap::default(), places, visits: 0, stops_at: 0 }
    }

    /// Has every place visited once more.
    pub fn add_lap(&mut self) {
        self.stops_at = self.visits + self.places;
    }

    /// The table has grown to at least `places`.
    pub fn cover(&mut self, places: usize) {
        if places > self.places {
            // The same visit now falls on another place, so a lap that is under way starts over.
            self.places = places;
            if self.visits < self.stops_at {
                self.add_lap();
                self.cutoffs.values_mut().for_each(|cutoff| cutoff.swept_at = self.stops_at);
            }
        }
    }

    /// Voids the owner's copies whose tokens are older than `token`.
    pub fn void(&mut self, owner: Owner, token: Token) {
        self.add_lap();
        self.cutoffs.retain(|_, cutoff| cutoff.swept_at > self.visits);
        self.cutoffs.insert(owner, Cutoff { token, swept_at: self.stops_at });
    }

    pub fn is_void(&self, owner: Owner, token: Token) -> bool {
        // Tokens start anywhere, and wrap.
        let is_older = |cutoff: &Cutoff| token.0.wrapping_sub(cutoff.token.0).cast_signed() < 0;
        self.cutoffs.get(&owner).is_some_and(is_older)
    }

    pub fn is_done(&self) -> bool {
        self.visits == self.stops_at && self.cutoffs.is_empty()
    }

    /// The next place, which the caller must clear of void copies.
    pub fn next_place(&mut self) -> Option<usize> {
        if self.visits == self.stops_at {
            self.cutoffs.clear();
            return None;
        }
        self.visits += 1;
        Some((self.visits - 1) % self.places)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn voids_only_the_owners_older_copies_even_where_tokens_wrap() {
        let mut sweep = Sweep::new(4);
        sweep.void('a', Token(1));
        assert!(sweep.is_void('a', Token(u64::MAX)) && sweep.is_void('a', Token(0)));
        assert!(!sweep.is_void('a', Token(2)) && !sweep.is_void('b', Token(0)));
    }

    #[test]
    fn a_cutoff_lasts_until_every_place_has_been_visited_since() {
        let mut sweep = Sweep::new(3);
        sweep.void('a', Token(5));
        assert_eq!([sweep.next_place(), sweep.next_place()], [Some(0), Some(1)]);
        sweep.void('b', Token(6));
        assert!(sweep.is_void('a', Token(4)));
        assert_eq!(sweep.next_place(), Some(2));
        sweep.void('c', Token(7));
        assert!(!sweep.is_void('a', Token(4)) && sweep.is_void('b', Token(4)));
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| sweep.next_place())), [0, 1, 2]);
        assert!(sweep.cutoffs.is_empty());
    }
}
