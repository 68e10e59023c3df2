//! Logs what needs an operator, but not every time that it happens.

use std::fmt::Display;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onecopy_access_log::{Caller, Deed, Event, record};
use onecopy_net::{LinkId, Links, NetError};
use onecopy_os::clock;

use crate::network::Remote;
use crate::origins::Origins;

/// A caller that is turned down dials again, so the log tells of one only this often.
const GAP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Complaints {
    /// When the next may be logged.
    next: AtomicU64,
}

impl Complaints {
    /// Logs a line, unless another has just gone out.
    pub fn log(&self, complaint: impl Display) {
        let now = clock::now();
        let take_turn = |next| (now.0 >= next).then_some((now + GAP).0);
        if self.next.fetch_update(Relaxed, Relaxed, take_turn).is_ok() {
            tracing::warn!("{complaint}");
        }
    }

    /// Closes a link, and tells both its other end and the log why.
    pub fn refuse(&self, links: &mut Links<Remote>, link: LinkId, reason: &dyn Display) {
        if let Some(address) = links.remote_address(link) {
            self.log(format_args!("refused {address}: {reason}"));
        }
        links.refuse(link, &reason.to_string());
    }

    /// Logs the end of the link that has just closed, unless it was an ordinary one.
    pub fn note_end(
        &self,
        links: &Links<Remote>,
        remote: Remote,
        (origins, link): (&Origins, LinkId),
        error: &NetError,
    ) {
        if let NetError::Auth(refusal) = error {
            let caller = Caller::new(links.last_closed_peer(), origins.of(link));
            record(Event::Refusal, caller, Deed::new("connect"), &refusal.to_string());
        }
        if error.is_mismatch() || error.is_stall() {
            let origin = origins.at(link);
            self.log(format_args!("the connection with {remote}{origin} ended: {error}"));
        }
    }
}
