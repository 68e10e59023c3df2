//! What the front and all lanes of a server have in common. A RAM hit writes none of it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use onecopy_cluster::{MapLink, OwnRun};
use onecopy_server_rules::RamPool;
use onecopy_wire::Member;
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::notes::Promise;
use parking_lot::Mutex;

use crate::complaints::Complaints;
use crate::health_files::HealthFiles;
use crate::mail::{Letter, Mailbox};
use crate::map_ancestry::MapAncestry;
use crate::places::Places;
use crate::positions::NoteSender;

pub struct Process {
    pub me: Member,
    pub health_files: Arc<HealthFiles>,
    pub table: LaneTable,
    /// See [`onecopy_cluster::ClusterFile::poll`].
    pub poll: Duration,
    pub own_run: OwnRun,
    pub map_ancestry: Arc<MapAncestry>,
    pub map_link: MapLink,
    pub floors: NoteSender,
    pub places: Places,
    pub complaints: Complaints,
    /// A lane that finds it taken tries again at its next tick.
    pub ram_pool: Mutex<RamPool>,
    /// One for each lane.
    pub mailboxes: Vec<Mailbox>,
    pub flags: Flags,
}

/// What the front has decided. Each is raised once.
#[derive(Default)]
pub struct Flags {
    /// A tool has reached it at its address.
    pub was_dialled: AtomicBool,
    /// The lanes are to hand their shards over.
    pub is_leaving: AtomicBool,
    /// The lanes are to end now.
    pub is_ending: Arc<AtomicBool>,
}

impl Process {
    /// Has each coordinator's promise go straight to the lanes that have its shards.
    pub fn route_promises(self: &Arc<Self>) {
        let process = Arc::downgrade(self);
        self.map_link.on_promise(move |promise: Promise| {
            let Some(process) = process.upgrade() else { return };
            let promise = Arc::new(promise);
            for lane in BTreeSet::from_iter(
                promise.shards.iter().map(|it| process.table.lane_of(it.taken.shard)),
            ) {
                process.mailboxes[usize::from(lane.0)].post(Letter::Promise(Arc::clone(&promise)));
            }
            process.floors.send_taken(&promise);
        });
    }

    pub fn wake_lanes(&self) {
        self.mailboxes.iter().for_each(Mailbox::wake);
    }
}
