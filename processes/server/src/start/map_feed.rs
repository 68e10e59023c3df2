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
use onecopy_wire::history::MapMark;
use onecopy_wire::map::MapUpdate;
use parking_lot::Mutex;

use crate::floors::NoteSender;
use crate::front::add_update;
use crate::map_ancestry::MapAncestry;

/// With this many updates unread, later ones are merged.
const MAX_UPDATES: usize = 256;
/// How soon a revocation that came from a tool or a follower goes to the disk.
const REVOCATION_CHECK: Duration = Duration::from_millis(100);

pub fn follow_map(
    file: &ClusterFile,
    credential: Credential,
    own_run: &OwnRun,
    map_ancestry: &Arc<MapAncestry>,
    floors: NoteSender,
    waker: Waker,
) -> io::Result<(MapLink, Receiver<MapUpdate>)> {
    let (seen, map_ancestry) = (map_ancestry.seen, Arc::downgrade(map_ancestry));
    let ((sender, updates), (bell, rung)) =
        (mpsc::sync_channel(MAX_UPDATES), mpsc::sync_channel(1));
    let unmarked = Arc::new(Mutex::new(None::<(MapMark, MapUpdate)>));
    let (waiting, own) = (Arc::clone(&unmarked), credential.clone());
    let me = own_run.member().server;
    thread::Builder::new().name("map-feed".into()).spawn(move || {
        let mut kept = 0;
        while rung.recv_timeout(REVOCATION_CHECK) != Err(RecvTimeoutError::Disconnected)
            && let Some(map_ancestry) = map_ancestry.upgrade()
        {
            let next = waiting.lock().take();
            let next = next.filter(|(mark, update)| map_ancestry.advance(me, *mark, update));
            if let Some(revoked) = own.revoked_beyond(kept) {
                kept = revoked.len();
                map_ancestry.keep_revoked(revoked);
            }
            // A wait for the front must not keep the directories locked.
            drop(map_ancestry);
            if let Some((_, update)) = next
                && sender.send(update).is_ok()
            {
                waker.wake();
            }
        }
    })?;
    let (interest, own_run) = (Interest::Server(own_run.member().server), Some(own_run.clone()));
    let link = MapLink::resume(file, credential, interest, seen, own_run, move |mark, update| {
        floors.send_entries(&update.shards);
        let mut unmarked = unmarked.lock();
        let (latest, sum) = unmarked.get_or_insert_default();
        *latest = mark.max(*latest);
        add_update(sum, &update);
        let _ = bell.try_send(());
    });
    Ok((link, updates))
}
