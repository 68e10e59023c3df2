//! Chooses which unproven connection to end when a listener has too many.

use std::cmp::Reverse;
use std::net::IpAddr;

/// The connections that may not have said hello yet, oldest first.
pub struct Strangers<T>(Vec<(IpAddr, T)>);

impl<T> Default for Strangers<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> Strangers<T> {
    /// Notes a new connection. Call [`Self::displace`] first, which keeps their number bounded.
    pub fn push(&mut self, from: IpAddr, connection: T) {
        self.0.push((from, connection));
    }

    /// The one to end, if `limit` or more are still waiting. It is the oldest from the address that
    /// has the most, so a host that floods displaces only its own.
    pub fn displace(&mut self, limit: usize, is_waiting: impl Fn(&T) -> bool) -> Option<T> {
        self.displace_sparing(limit, is_waiting, |_| false)
    }

    /// As [`Self::displace`], but passes over the handshakes that have begun, or a crowd would let
    /// none finish. Where those are the majority they do give way, or they would let none begin.
    pub fn displace_sparing(
        &mut self,
        limit: usize,
        is_waiting: impl Fn(&T) -> bool,
        has_begun: impl Fn(&T) -> bool,
    ) -> Option<T> {
        if self.0.len() >= limit {
            self.0.retain(|(_, connection)| is_waiting(connection));
        }
        if self.0.len() < limit {
            return None;
        }
        let (begun, fresh): (Vec<_>, Vec<_>) =
            (0..self.0.len()).partition(|&at| has_begun(&self.0[at].1));
        let mut majority = if begun.len() > fresh.len() { begun } else { fresh };
        majority.sort_by_key(|&at| self.0[at].0);
        let hosts = majority.chunk_by(|&one, &other| self.0[one].0 == self.0[other].0);
        let oldest = hosts.min_by_key(|places| (Reverse(places.len()), places[0]))?[0];
        Some(self.0.remove(oldest).1)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::net::Ipv4Addr;

    use super::*;

    const PLACES: usize = 512;

    /// How many handshakes of two steps finish, if each round has 16 new callers and 4 steps.
    fn finished_in(rounds: usize, hosts: usize) -> usize {
        let (mut strangers, mut turns) = (Strangers::default(), VecDeque::new());
        let mut steps = vec![0u8; rounds * 16];
        for round in 0..rounds {
            for caller in round * 16..(round + 1) * 16 {
                let displaced =
                    strangers.displace_sparing(PLACES, |&it| steps[it] < 2, |&it| steps[it] > 0);
                turns.retain(|&it| Some(it) != displaced);
                strangers.push(Ipv4Addr::from((caller / 8 % hosts) as u32).into(), caller);
                turns.push_back(caller);
            }
            for caller in Vec::from_iter(turns.drain(..4)) {
                steps[caller] += 1;
                turns.extend((steps[caller] < 2).then_some(caller));
            }
        }
        steps.iter().filter(|&&it| it == 2).count()
    }

    #[test]
    fn handshakes_finish_while_a_crowd_dials_faster_than_they_are_served() {
        for hosts in [1, 20, 500] {
            // The steps of 400 rounds are enough for 800.
            let finished = finished_in(400, hosts);
            assert!(finished >= 400, "{finished} finished with {hosts} hosts");
        }
    }

    #[test]
    fn handshakes_that_stall_make_way_for_a_new_caller() {
        let mut strangers = Strangers::default();
        (0..PLACES).for_each(|it| strangers.push(Ipv4Addr::LOCALHOST.into(), it));
        assert_eq!(strangers.displace_sparing(PLACES, |_| true, |&it| it < PLACES - 1), Some(0));
    }
}
