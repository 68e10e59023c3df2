//! Tells a node that the servers have shut out from one that only has to wait.

use std::time::Duration;

use onecopy_auth::AuthError;
use onecopy_net::NetError;
use onecopy_wire::{ServerId, Time};
use rustc_hash::FxHashSet;

/// Time for a replaced credential's file to be read, and for the next dial to show it.
const GRACE: Duration = Duration::from_secs(2);

/// What all lanes have heard from the servers that they cannot use.
#[derive(Default)]
pub(super) struct Refusals {
    run: Streak,
    /// The lanes that had a connection at their last tick.
    connected: FxHashSet<usize>,
    /// The server that last turned the node away, and why, until it lets it in.
    pub last: Option<(ServerId, String)>,
    /// Servers whose outage is in the log already.
    reported: FxHashSet<ServerId>,
}

impl Refusals {
    pub fn note_connected(&mut self, server: ServerId) {
        self.last.take_if(|(refuser, _)| *refuser == server);
        if self.reported.remove(&server) {
            tracing::info!("server {server} answers again");
        }
    }

    pub fn note_lost(&mut self, now: Time, server: ServerId, error: &NetError) {
        let is_news = self.reported.insert(server);
        if matches!(error, NetError::Refused(_) | NetError::Auth(AuthError::Expired)) {
            self.run.note(now);
        }
        // After a restart of the coordinators, one side has only yet to hear of it.
        if error.is_mismatch() && !matches!(error, NetError::OtherEpoch) {
            if self.last.replace((server, error.to_string())).is_none() {
                tracing::warn!("cannot use server {server}: {error}");
            }
        } else if is_news {
            tracing::info!("no connection to server {server}: {error}");
        }
    }

    /// Whether servers keep turning the node away, and none lets it in. Each lane asks at every tick.
    pub fn is_shut_out(&mut self, now: Time, lane: usize, is_connected: bool) -> bool {
        _ = if is_connected { self.connected.insert(lane) } else { self.connected.remove(&lane) };
        self.run.is_final(now, || !self.connected.is_empty())
    }
}

/// The first and the latest refusal of a run in which no server was connected.
#[derive(Default)]
struct Streak(Option<(Time, Time)>);

impl Streak {
    fn note(&mut self, now: Time) {
        self.0 = Some((self.0.map_or(now, |(first, _)| first), now));
    }

    /// Whether waiting is of no use. Call it at every tick.
    fn is_final(&mut self, now: Time, is_connected: impl FnOnce() -> bool) -> bool {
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
    fn a_server_that_has_yet_to_hear_of_a_restart_of_the_coordinators_is_only_away() {
        let mut refusals = Refusals::default();
        refusals.note_lost(at(1), ServerId(0), &NetError::OtherEpoch);
        assert_eq!(refusals.last, None);
        refusals.note_lost(at(1), ServerId(0), &NetError::Refused("it is full".into()));
        assert!(refusals.last.is_some());
    }

    #[test]
    fn only_a_lasting_run_with_no_connection_is_final() {
        let refused = |seconds: &[u64]| {
            let mut refusals = Streak::default();
            seconds.iter().for_each(|&second| refusals.note(at(second)));
            refusals
        };
        assert!(refused(&[1, 2, 3, 4]).is_final(at(4), || false));
        assert!(!refused(&[1, 2]).is_final(at(4), || false), "a rotation");
        assert!(!refused(&[1, 2, 3, 4]).is_final(at(4), || true), "one full server");
        assert!(!refused(&[1, 2, 3, 4]).is_final(at(7), || false), "an outage since");
    }
}
