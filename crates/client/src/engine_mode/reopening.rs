//! Waits until the servers have heard of a detach. Until then they would refuse other nodes.

use std::time::Duration;

use onecopy_wire::VolumeId;

use crate::{Client, ClusterFile, Options, Result};

/// It covers a failover, or a server's search for a new leader of the coordinators.
const REOPEN_TIMEOUT: Duration = Duration::from_secs(5);

/// A new node knows of the detach, so a primary that does not makes it wait. A settle asks them all.
pub(super) fn await_reopening(file: &ClusterFile, volume: VolumeId) -> Result<()> {
    let (timeout, connect_timeout) = (REOPEN_TIMEOUT, REOPEN_TIMEOUT);
    let options =
        Options { cache: 0, lanes: Some(1), timeout, connect_timeout, ..Options::default() };
    Client::connect(file, options)?.volume_by_id(volume)?.settle()
}
