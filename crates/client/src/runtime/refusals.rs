//! Tells a node that the servers have shut out from one that only has to wait.

use std::time::Duration;

use onecopy_wire::Time;

/// Time for a replaced credential's file to be read, and for the next dial to show it.
const GRACE: Duration = Duration::from_secs(2);

/// The first and the latest refusal of a run in which no server was connected.
#[derive(Default)]
pub(super) struct Refusals(Option<(Time, Time)>);

impl Refusals {
    pub fn note(&mut self, now: Time) {
        self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
    }

    /// Whether waiting is of no use. Call it at every tick.
    pub fn is_final(&mut self, now: Time, is_connected: impl FnOnce() -> bool) -> bool {
        self.0.take_if(|(_, latest)| now - *latest > GRACE || is_connected());
        self.0.is_some_and(|(first, latest)| latest - first > GRACE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::ZERO + Duration::from_secs(seconds)
    }

    #[test]
    fn only_a_lasting_run_with_no_connection_is_final() {
        let refused = |seconds: &[u64]| {
            let mut refusals = Refusals::default();
            seconds.iter().for_each(|&second| refusals.note(at(second)));
            refusals
        };
        assert!(refused(&[1, 2, 3, 4]).is_final(at(4), || false));
        assert!(!refused(&[1, 2]).is_final(at(4), || false), "a rotation");
        assert!(!refused(&[1, 2, 3, 4]).is_final(at(4), || true), "one full server");
        assert!(!refused(&[1, 2, 3, 4]).is_final(at(7), || false), "an outage since");
    }
}
