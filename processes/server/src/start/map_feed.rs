//! Takes the map from the link to the front, by way of the disk.
//!
//! The link never waits for the disk, so a revocation takes effect as it arrives. Whatever comes
//! during one sync shares the next, so no backlog stands before a failover.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{io, thread};

use onecopy_auth::Credential;
use onecopy_cluster::{ClusterFile, Interest, MapLink, OwnRun};
use onecopy_net::Waker;
use onecopy_wire::history::Mark;
use onecopy_wire::map::MapUpdate;
use parking_lot::Mutex;

use crate::front::add_update;
use crate::lineage::Lineage;

/// With this many updates unread, later ones are merged.
const MAX_UPDATES: usize = 256;
/// How soon a revocation that came from a tool or a follower goes to the disk.
const REVOCATION_CHECK: Duration = Duration::from_millis(100);

pub fn follow_map(
    file: &ClusterFile,
    credential: Credential,
    own_run: &OwnRun,
    lineage: &Arc<Lineage>,
    waker: Waker,
) -> io::Result<(MapLink, Receiver<MapUpdate>)> {
    let (seen, lineage) = (lineage.seen, Arc::downgrade(lineage));
    let ((sender, updates), (bell, rung)) =
        (mpsc::sync_channel(MAX_UPDATES), mpsc::sync_channel(1));
    let unmarked = Arc::new(Mutex::new(None::<(Mark, MapUpdate)>));
    let (waiting, own) = (Arc::clone(&unmarked), credential.clone());
    thread::Builder::new().name("map-feed".into()).spawn(move || {
        let mut kept = 0;
        while rung.recv_timeout(REVOCATION_CHECK) != Err(RecvTimeoutError::Disconnected)
            && let Some(lineage) = lineage.upgrade()
        {
            let next = waiting.lock().take();
            let marked = next.filter(|(mark, update)| lineage.advance(*mark, update));
            if let Some(revoked) = own.revoked_beyond(kept) {
                kept = revoked.len();
                lineage.keep_revoked(revoked);
            }
            // A wait for the front must not keep the directories locked.
            drop(lineage);
            if marked.is_some_and(|(_, update)| sender.send(update).is_ok()) {
                waker.wake();
            }
        }
    })?;
    let (interest, own_run) = (Interest::Server(own_run.member().server), Some(own_run.clone()));
    let link = MapLink::resume(file, credential, interest, seen, own_run, move |mark, update| {
        let mut unmarked = unmarked.lock();
        let (latest, sum) = unmarked.get_or_insert_default();
        *latest = mark;
        add_update(sum, &update);
        let _ = bell.try_send(());
    });
    Ok((link, updates))
}
