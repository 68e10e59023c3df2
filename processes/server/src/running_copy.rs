//! Looks for a running process of this server, so that a copy stops before it disturbs that one.
//!
//! The leading coordinator also tells them apart, but only while it hears the original.

use std::io;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_auth::Credential;
use onecopy_cluster::OwnRun;
use onecopy_net::admin;
use onecopy_wire::Member;

use crate::ServerError;

/// A free address refuses at once. Only a dead host or a frozen process takes this long.
const DIAL_TIMEOUT: Duration = Duration::from_millis(500);

/// A dial in the background, since a name server may take any time.
pub struct Search {
    found: Receiver<ServerError>,
    started: Instant,
}

impl Search {
    /// This process must not be listening yet.
    pub fn start(address: &str, me: Member, credential: &Credential) -> io::Result<Self> {
        let (address, credential) = (address.to_owned(), credential.clone());
        let (sender, found) = mpsc::channel();
        thread::Builder::new().name("find-original".into()).spawn(move || {
            if admin::runs_at(&address, me, &credential, DIAL_TIMEOUT) {
                let _ = sender.send(ServerError::AlreadyRuns { id: me.server, address });
            }
        })?;
        Ok(Self { found, started: Instant::now() })
    }

    /// Fails if another process answered.
    pub fn finish(self) -> Result<(), ServerError> {
        self.found
            .recv_timeout(DIAL_TIMEOUT.saturating_sub(self.started.elapsed()))
            .map_or(Ok(()), Err)
    }
}

/// Fails once the coordinators have taken another process for this server.
pub fn check_not_displaced(own_run: &OwnRun) -> Result<(), ServerError> {
    let id = own_run.member().server;
    own_run.displaced_by().map_or(Ok(()), |address| Err(ServerError::AlreadyRuns { id, address }))
}
