//! Widens the windows of the callers that send much from afar.
//!
//! Each caller's socket has an equal part of the loop's room, which in a crowd lets two blocks
//! arrive in a round trip. So the loop has some more, which it lends by need. TCP cannot take back a
//! window that it has offered, and a burst into a buffer that has shrunk may lose packets. So a
//! socket keeps its loan until another needs it.

use std::time::Duration;

use super::Links;
use super::open::CHECK_GAP;
use crate::socket::Room;

/// What a loop lends. That is all that its bound on memory has to spare beside a crowd.
const LENT_BYTES: usize = 2 << 20;
/// About how long bytes wait for their turn, which lengthens every round trip.
const TURN_WAIT: Duration = Duration::from_millis(2);
/// Half of a buffer is offered as the window, so one that limits its caller grows fourfold.
const ROOM_PER_BYTE_IN_FLIGHT: f64 = 8.0;

/// What a socket asks for beyond its equal part.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Claim {
    pub lent: usize,
    /// How much of that its unread bytes may take.
    pub filled: usize,
    pub wanted: usize,
}

/// The room for a socket that has `received` so much since the last check.
pub(super) fn needed(received: usize, round_trip: Duration) -> usize {
    let in_flight = received as f64 * (round_trip + TURN_WAIT).div_duration_f64(CHECK_GAP);
    ((in_flight * ROOM_PER_BYTE_IN_FLIGHT) as usize).min(LENT_BYTES).next_power_of_two()
}

/// What each is lent from now on. Small wants are met whole, and the others share the rest equally.
fn deal(claims: &[Claim]) -> Vec<usize> {
    let mut loans = Vec::from_iter(claims.iter().map(|it| it.filled));
    let mut left = LENT_BYTES.saturating_sub(loans.iter().sum());
    for goal in [|it: &Claim| it.wanted, |it: &Claim| it.lent] {
        let lacks = claims.iter().zip(&loans).map(|(it, &loan)| goal(it).saturating_sub(loan));
        let mut lacks = Vec::from_iter(lacks.zip(0..).filter(|&(lack, _)| lack > 0));
        lacks.sort_unstable();
        for (&(lack, at), takers) in lacks.iter().zip((1..=lacks.len()).rev()) {
            let more = lack.min(left / takers);
            (loans[at], left) = (loans[at] + more, left - more);
        }
    }
    loans
}

impl<T: Copy> Links<T> {
    /// Call it once in each [`CHECK_GAP`].
    pub(super) fn tend_windows(&mut self) {
        let part = Room::for_one_of(self.accounts.callers());
        let (mut claimants, mut claims) = (Vec::new(), Vec::new());
        for (_, link) in &mut self.table.0 {
            let Some(socket) = &mut link.socket else { continue };
            let claim = link.account.map(|_| socket.claim(part));
            socket.tend();
            match claim {
                Some(claim) if claim != Claim::default() => {
                    claims.push(claim);
                    claimants.push(socket);
                }
                Some(_) => socket.allot(part),
                None => {}
            }
        }
        claimants.into_iter().zip(deal(&claims)).for_each(|(it, loan)| it.allot(part.with(loan)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: usize = LENT_BYTES;

    fn claim(lent: usize, filled: usize, wanted: usize) -> Claim {
        Claim { lent, filled, wanted }
    }

    #[test]
    fn a_quiet_socket_keeps_its_loan_until_another_needs_it() {
        assert_eq!(deal(&[claim(ALL, 0, 0)]), [ALL]);
        assert_eq!(deal(&[claim(ALL, 0, 0), claim(0, 0, 100)]), [ALL - 100, 100]);
        assert_eq!(deal(&[claim(ALL, 0, 0), claim(0, 0, ALL)]), [0, ALL]);
    }

    #[test]
    fn small_wants_are_met_and_large_ones_share_the_rest() {
        let loans = deal(&[claim(ALL, 0, ALL), claim(0, 0, 100), claim(0, 0, ALL)]);
        assert_eq!(loans, [ALL / 2 - 50, 100, ALL / 2 - 50]);
    }

    #[test]
    fn room_that_unread_bytes_fill_is_not_lent_again() {
        assert_eq!(deal(&[claim(ALL, ALL - 100, 0), claim(0, 0, ALL)]), [ALL - 100, 100]);
    }

    #[test]
    fn only_a_socket_that_its_window_limits_needs_more() {
        let part = Room::for_one_of(1000).bytes();
        let (far, near) = (Duration::from_millis(50), Duration::from_micros(200));
        assert!(needed(part / 2 * CHECK_GAP.div_duration_f64(far) as usize, far) >= 4 * part);
        assert!(needed(50 * onecopy_wire::BLOCK_SIZE, near) <= part);
    }
}
