//! Bounds the part of a round that the nodes with one limited credential can take.
//!
//! Heartbeats, leases and other credentials' calls wait for a round's end. What is left of a
//! credential's turns comes first in the next round.

use std::time::Duration;

use onecopy_os::clock;
use onecopy_wire::Time;

use super::budget::Account;
use super::link::Link;

const SHARE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(super) struct Shares {
    /// What each credential's turns have taken of this round.
    spent: Vec<(Account, Duration)>,
    /// The place of the one that has the turn, and since when.
    turn: Option<(usize, Time)>,
}

impl Shares {
    pub fn begin_round(&mut self) {
        self.spent.clear();
        self.turn = None;
    }

    /// Says whether the link may have its turn in this round.
    pub fn begin_turn<T>(&mut self, link: &Link<T>) -> bool {
        let is_limited = link.peer.as_ref().is_some_and(|it| it.holder.is_limited());
        self.turn = None;
        let Some(account) = link.account.filter(|_| is_limited) else { return true };
        let place = self.spent.iter().position(|it| it.0 == account).unwrap_or_else(|| {
            self.spent.push((account, Duration::ZERO));
            self.spent.len() - 1
        });
        self.turn = (self.spent[place].1 < SHARE).then(|| (place, clock::now()));
        self.turn.is_some()
    }

    /// Whether the present turn has used up its credential's share.
    pub fn is_spent(&self) -> bool {
        self.turn
            .is_some_and(|(place, began)| self.spent[place].1 + (clock::now() - began) >= SHARE)
    }

    pub fn end_turn(&mut self) {
        if let Some((place, began)) = self.turn.take() {
            self.spent[place].1 += clock::now() - began;
        }
    }
}
