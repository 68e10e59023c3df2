//! A storage server's rules.
//!
//! For each shard that it stores, a server is the primary, the mirror or outside, as the committed
//! map says. A primary answers only under leases from its mirror and from a majority of the
//! coordinators. It commits a write only when that is durable on the whole in-sync set, the
//! coordinators know so, and no old copy is readable. It knows where each block's one cached copy is.
//!
//! A process has one [`Server`] for each of its lanes, each over its own share of the shards.

mod admission;
mod cache;
pub mod disk;
mod health;
mod inheritance;
mod inspect;
mod io;
mod lane;
mod mirror;
mod missed_folds;
mod pacer;
mod primary;
mod repair;
mod replication;
mod sessions;
mod shard;
mod slack;

use std::ops::DerefMut;

pub use self::cache::{RamPool, WarmList, ram_bytes};
pub use self::health::Lies;
pub use self::lane::siblings::LaneReport;
pub use self::missed_folds::missed_keeps;
pub use self::replication::linking::lane_for;
pub use self::sessions::Ruling;
pub use self::sessions::Signer;
pub use io::{ConnId, CopyObserver, ServerIo, ServerNet};
use onecopy_protocol::guard::Guard;
use onecopy_protocol::settings::ServerSettings;
use onecopy_wire::lanes::LaneTable;
use onecopy_wire::map::{ClusterMap, MapUpdate, Volumes};
use onecopy_wire::{LaneId, Member, NodeId, ShardId, Time, Version};
pub use primary::{Contention, Readership};

use self::lane::host::{Cx, Host};
use self::lane::purpose::Purpose;
use self::lane::shards::Shards;
use crate::disk::{Loaded, Synced};

/// The memory of storage RAM: a whole number of blocks, possibly none.
pub type Arena = Box<dyn DerefMut<Target = [u8]> + Send>;

/// One lane of a storage server.
pub struct Server {
    shards: Shards,
    host: Host,
}

impl Server {
    /// Starts a lane of a new incarnation. Everything that the disk holds must be durable.
    pub fn new(
        io: &mut ServerIo<'_>,
        me: Member,
        lane: (LaneId, LaneTable),
        map: &ClusterMap,
        settings: ServerSettings,
        arena: Arena,
    ) -> Self {
        let mut host = Host::new(io.now, me, lane, map, settings, arena);
        let cx = &mut Cx { now: io.now, net: io.net, disk: io.disk, host: &mut host };
        cx.follow_epoch();
        Self { shards: Shards::new(cx, map), host }
    }

    /// The host has noted that both of a shard's disks held `position`, which counts as a node's word
    /// would. Call it before the first event.
    pub fn recall(&mut self, shard: ShardId, position: Version) {
        self.shards.by_id.get_mut(&shard).into_iter().for_each(|it| it.recall(position));
    }

    /// A node's connection, if it has one.
    pub fn connection_of(&self, node: NodeId) -> Option<ConnId> {
        self.host.nodes.connection_of(node)
    }

    /// The volumes, as far as it knows them.
    pub fn volumes(&self) -> &Volumes {
        &self.host.volumes
    }

    /// The coordinators sent part of the map.
    pub fn on_map(&mut self, io: &mut ServerIo<'_>, update: MapUpdate) {
        self.handle(io, |shards, cx| {
            cx.host.revoked.extend(update.revoked);
            cx.host.version = cx.host.version.max(update.version.unwrap_or_default());
            if let Some(volumes) = update.volumes {
                cx.adopt_volumes(volumes);
            }
            if let Some(servers) = update.servers {
                shards.adopt_servers(cx, &servers);
            }
            for entry in update.shards {
                shards.adopt(cx, entry);
            }
        });
    }

    /// The disk has flushed or sealed more.
    pub fn on_durable(&mut self, io: &mut ServerIo<'_>, synced: Synced) {
        self.handle(io, |shards, cx| {
            shards.note_read_backs(cx);
            let waiting = cx.host.work.note_synced(cx.now, synced);
            cx.host.pacer.end_writes(cx.now, synced.durable);
            // Partners must stop sending writes before these eat the reserve.
            if cx.host.work.note_fullness([cx.disk.is_nearly_full(), cx.disk.is_full()]) {
                cx.host.beat_all_now();
            }
            for id in waiting {
                shards.by_id.get_routinely(&id).into_iter().for_each(|it| it.on_durable(cx));
            }
        });
    }

    /// A read of the disk has finished.
    pub fn on_loaded(&mut self, io: &mut ServerIo<'_>, tag: u64, loaded: Loaded<'_>) {
        self.handle(io, |shards, cx| shards.on_loaded(cx, tag, loaded));
    }

    /// The wall clock has jumped, so the machine may have been paused with its clock standing still.
    /// The leases that it holds end. Those that it gave run on.
    pub fn on_clock_jump(&mut self, io: &mut ServerIo<'_>) {
        if Guard::JumpEndsLeases.holds() {
            self.handle(io, |shards, cx| {
                cx.host.clock_jumped = cx.now;
                shards.by_id.wake_all();
                shards.primaries().for_each(|primary| primary.log.end_lease(cx));
            });
        }
    }

    /// Lets time pass. Call it every [`onecopy_protocol::timing::TICK`], and then
    /// [`Self::continue_census`].
    pub fn tick(&mut self, io: &mut ServerIo<'_>) {
        self.handle(io, |shards, cx| {
            cx.host.tick(cx.now);
            cx.follow_epoch();
            shards.wake_due(cx);
            shards.ask_for_lease(cx);
            cx.host.ram.sweep(cx.net, cx.host.settings.swept_slots);
            cx.purge_deleted_volumes();
            cx.report_standing();
            cx.tell_time();
            cx.tell_of_saturation();
            shards.leftovers.tick(cx);
            shards.tend_links(cx);
            shards.report_disputes(cx);
            shards.tend_repairs(cx);
            shards.fold_abandoned(cx);
            shards.tick_primaries(cx);
            shards.plan_background(cx);
            shards.pace_census(cx);
            shards.close_silent_holders(cx);
            shards.forget_severed(cx);
            shards.forget_departed_nodes(cx);
            shards.deal_credits(cx);
            shards.show_hottest(cx);
            shards.report(cx);
        });
        self.handle(io, |shards, cx| shards.quiesce(cx));
    }

    /// When to call [`Self::on_deadline`], for what cannot wait for a tick.
    pub fn deadline(&self) -> Time {
        match self.host.is_in_run {
            true => Time::ZERO,
            false => self.host.hedges.deadline().min(self.host.pacer.deadline()),
        }
    }

    /// Does what [`Self::deadline`] was for, if that has come.
    pub fn on_deadline(&mut self, io: &mut ServerIo<'_>) {
        self.handle(io, |shards, cx| {
            shards.run_hedges(cx);
            shards.run_background(cx);
        });
    }

    /// Does what has waited for the end of a run of a partner's messages, as any other event would.
    pub fn end_run(&mut self, io: &mut ServerIo<'_>) {
        if self.host.is_in_run {
            self.handle_as(io, false, |_, _| {});
        }
    }

    /// Runs one event, and then whatever it has made due.
    fn handle<T>(
        &mut self,
        io: &mut ServerIo<'_>,
        event: impl FnOnce(&mut Shards, &mut Cx<'_>) -> T,
    ) -> T {
        self.end_run(io);
        self.handle_as(io, false, event)
    }

    /// An event `is_in_run` if it may come for each shard in a row. Heartbeats and the review of all
    /// shards then wait for the end of that run: for any other event, or for the deadline.
    fn handle_as<T>(
        &mut self,
        io: &mut ServerIo<'_>,
        is_in_run: bool,
        event: impl FnOnce(&mut Shards, &mut Cx<'_>) -> T,
    ) -> T {
        let Self { shards, host } = self;
        let cx = &mut Cx { now: io.now, net: io.net, disk: io.disk, host };
        let result = event(shards, cx);
        while let Some(addr) = cx.host.work.next_reload() {
            if let Some(primary) = shards.primary_of(addr) {
                primary.directory.reload(cx, &primary.log, addr, Purpose::Reload);
            }
        }
        let may_wait = !std::mem::take(&mut cx.host.has_new_entry) && is_in_run;
        cx.host.is_in_run = may_wait && cx.host.review_due;
        while !cx.host.is_in_run && (cx.host.review_due || !cx.host.reviews_due.is_empty()) {
            let (mut proposals, named) = (Vec::new(), std::mem::take(&mut cx.host.reviews_due));
            if std::mem::take(&mut cx.host.review_due) {
                shards.wake_unless_calm(cx);
                // A partner must hear of a new entry before any message that rests on it.
                shards.send_due_beats(cx);
                shards.by_id.for_each_unsteady(|shard| proposals.extend(shard.review(cx)));
            } else {
                for id in named {
                    proposals.extend(shards.by_id.get_mut(&id).and_then(|it| it.review(cx)));
                }
            }
            if !proposals.is_empty() {
                cx.net.propose(cx.host.epoch, &proposals);
            }
        }
        shards.send_due_notes(cx);
        result
    }
}
