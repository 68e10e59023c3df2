//! Connects a tool to a server, through another if this host is cut from it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_net::NetError;
use onecopy_net::admin::ServerClient;
use onecopy_os::{random, thread};

/// How many other servers are asked to relay, all at once.
const RELAYS: usize = 3;
/// The most such dials of a process. When a thousand servers seem slow, it is this host that is.
const MAX_RELAYED: usize = 48;

static RELAYED: AtomicUsize = AtomicUsize::new(0);

/// Connects as an administrator, within `patience`. A failure is that of the direct way.
pub fn dial(
    file: &ClusterFile,
    server: &ServerEntry,
    patience: Duration,
) -> Result<ServerClient, NetError> {
    let (credential, deadline) = (file.client_credential()?, Instant::now() + patience);
    let (sender, outcomes) = mpsc::channel();
    let start = move |first: &ServerEntry| {
        let (address, id) = (first.address.clone(), server.id);
        let (credential, sender) = (credential.clone(), sender.clone());
        let relay = Some(first.id).filter(|&it| it != id);
        thread::spawn("dial", move || {
            let dial = || {
                ServerClient::connect_probed((address.as_str(), relay), id, &credential, patience)
            };
            if relay.is_none() {
                return drop(sender.send(dial()));
            }
            if RELAYED.fetch_add(1, Relaxed) < MAX_RELAYED
                && let Ok(client) = dial()
            {
                _ = sender.send(Ok(client));
            }
            RELAYED.fetch_sub(1, Relaxed);
        })
    };
    start(server)?;
    let mut failure = match outcomes.recv_timeout(patience / 3) {
        Ok(Err(error)) if !error.is_mismatch() => error,
        Ok(answered) => return answered,
        Err(_) => NetError::TimedOut,
    };
    relays(file, server).into_iter().try_for_each(move |relay| start(relay).map(drop))?;
    loop {
        match outcomes.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
            Ok(Ok(client)) => return Ok(client),
            Ok(Err(error)) => failure = error,
            Err(_) => return Err(failure),
        }
    }
}

/// A cut often takes a whole failure domain, so those of the others come first.
fn relays<'a>(file: &'a ClusterFile, server: &ServerEntry) -> Vec<&'a ServerEntry> {
    let mut others = Vec::from_iter(file.servers.iter().filter(|it| it.id != server.id));
    others.sort_by_cached_key(|it| (it.domain == server.domain, random::number()));
    others.truncate(RELAYS);
    others
}
