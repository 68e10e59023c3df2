//! Chooses which unproven connection to end when a listener has too many.

use std::collections::HashMap;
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
        if self.0.len() >= limit {
            self.0.retain(|(_, connection)| is_waiting(connection));
        }
        if self.0.len() < limit {
            return None;
        }
        let mut counts = HashMap::new();
        for run in self.0.chunk_by(|a, b| a.0 == b.0) {
            *counts.entry(run[0].0).or_insert(0) += run.len();
        }
        let most = counts.values().max()?;
        let oldest = self.0.iter().position(|(from, _)| counts[from] == *most)?;
        Some(self.0.remove(oldest).1)
    }
}
