//! The state that all of a lane's shards share.

use std::collections::BTreeSet;

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::{has_victim_cache, merge_volumes};
use onecopy_protocol::settings::ServerSettings;
use onecopy_protocol::sharding::Sharding;
use onecopy_protocol::timing::Stalls;
use onecopy_wire::activity::Activity;
use onecopy_wire::block::mix;
use onecopy_wire::history::Epoch;
use onecopy_wire::inspect::Counters;
use onecopy_wire::lanes::{LaneTable, ServerLane};
use onecopy_wire::map::{ClusterMap, ShardEntry, Volumes};
use onecopy_wire::peer::PeerMessage;
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{BlockAddr, LaneId, Member, Serial, ServerId, ShardId, Time, Token};

use crate::admission::Admission;
use crate::cache::{Ram, RamWalk};
use crate::disk::Disk;
use crate::health::Health;
use crate::inspect::VolumeCounters;
use crate::lane::disk_work::DiskWork;
use crate::lane::siblings::Siblings;
use crate::pacer::Pacer;
use crate::primary::Hedges;
use crate::repair::rereading::Rereading;
use crate::replication::partner::Partner;
use crate::replication::partners::Partners;
use crate::replication::presence::Presence;
use crate::replication::volumes::without_bases;
use crate::sessions::Nodes;
use crate::{Arena, ServerNet};

pub(crate) struct Host {
    pub me: Member,
    pub lane: LaneId,
    pub lanes: LaneTable,
    pub siblings: Siblings,
    pub settings: ServerSettings,
    pub started: Time,
    /// Somebody has reached this process at its address.
    pub was_dialled: bool,
    /// When it was asked to stop, or lost its files.
    pub leaving_since: Option<Time>,
    pub is_asked_to_stop: bool,
    /// What it stores will end with this process.
    pub is_fileless: bool,
    /// Leases that were asked for until then are void.
    pub clock_jumped: Time,
    /// When this lane last asked the coordinators for a lease.
    pub lease_asked: Time,
    /// The coordinators', at the last tick. No leader of another gets this lane's proposals.
    pub epoch: Epoch,
    /// The servers for which the log has said in that epoch that shards wait.
    pub awaited: BTreeSet<ServerId>,
    pub shard_count: usize,
    pub sharding: Sharding,
    /// How many of them this lane has, in any role.
    pub stored_shards: usize,
    /// The cluster's. The server's directories have it too by then.
    pub version: ClusterVersion,
    pub volumes: Volumes,
    /// The revocations that the map has. The process may know of more.
    pub revoked: BTreeSet<Serial>,
    pub presence: Presence,
    pub ram: Ram,
    pub ram_walk: RamWalk,
    pub hedges: Hedges,
    pub work: DiskWork,
    pub health: Health,
    pub rereading: Rereading,
    pub nodes: Nodes,
    pub admission: Admission,
    pub partners: Partners,
    /// The shards that may have a position for the coordinators.
    pub notes_due: Vec<ShardId>,
    pub counters: Counters,
    pub by_volume: VolumeCounters,
    pub activity: Activity,
    /// How many RAM hits have had their wait noted.
    pub timed_hits: u64,
    pub stalls: Stalls,
    pub pacer: Pacer,
    /// How many blocks have lately been offered to attached nodes, or wait to be loaded for them.
    pub offered: usize,
    /// Something happened that may let a shard take a step or make a proposal.
    pub review_due: bool,
    /// The same for these shards alone. A node sends such news for each shard in turn.
    pub reviews_due: Vec<ShardId>,
    /// Both wait for the end of a run of like events.
    pub is_in_run: bool,
    /// The present event has brought one, of which a partner must hear at once.
    pub has_new_entry: bool,
    last_token: Token,
}

impl Host {
    pub fn new(
        now: Time,
        me: Member,
        (lane, lanes): (LaneId, LaneTable),
        map: &ClusterMap,
        settings: ServerSettings,
        arena: Arena,
    ) -> Self {
        let sharding = Sharding::new(map.shards.len());
        sharding.follow(&map.volumes);
        assert!(usize::from(lane.0) < lanes.count(), "the table has the lane");
        let name = u64::from(me.server.0) | u64::from(lane.0) << 32;
        Self {
            me,
            lane,
            siblings: Siblings::new(now, lanes.lanes().filter(|&other| other != lane)),
            lanes,
            settings,
            started: now,
            was_dialled: false,
            leaving_since: None,
            is_asked_to_stop: false,
            is_fileless: false,
            clock_jumped: Time::ZERO,
            lease_asked: Time::ZERO,
            epoch: Epoch::default(),
            awaited: BTreeSet::new(),
            shard_count: map.shards.len(),
            sharding: sharding.clone(),
            stored_shards: 0,
            version: map.version,
            volumes: without_bases(map.volumes.clone()),
            revoked: map.revoked.clone(),
            presence: Presence::new(&map.servers),
            ram_walk: RamWalk::default(),
            ram: Ram::new(arena, &map.volumes, sharding),
            hedges: Hedges::default(),
            work: DiskWork::new(),
            health: Health::default(),
            rereading: Rereading::default(),
            nodes: Nodes::new(&map.volumes),
            admission: Admission::new(),
            partners: Partners::default(),
            notes_due: Vec::new(),
            counters: Counters::default(),
            by_volume: VolumeCounters::of(&map.volumes),
            activity: Activity::default(),
            timed_hits: 0,
            stalls: Stalls::default(),
            pacer: Pacer::new(),
            offered: 0,
            review_due: true,
            reviews_due: Vec::new(),
            is_in_run: false,
            has_new_entry: false,
            last_token: Token(mix(mix(me.incarnation.0) ^ name)),
        }
    }

    pub fn tick(&mut self, now: Time) {
        self.stalls.tick(now);
        self.siblings.tick(now);
        self.nodes.tick(now);
        self.by_volume.tick(now);
        self.review_health(now);
        self.review_due = true;
    }

    /// Whether the shard is this lane's to store, to free or to supply blocks of.
    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.lanes.lane_of(shard) == self.lane
    }

    pub fn next_token(&mut self) -> Token {
        self.last_token.0 = self.last_token.0.wrapping_add(1);
        self.last_token
    }

    /// Whether the block may be put in RAM.
    pub fn caches(&self, addr: BlockAddr) -> bool {
        self.ram.capacity() > 0 && has_victim_cache(&self.volumes, addr.volume())
    }

    /// Whether the block may go from flash to RAM. An attached node may hold it without a grant.
    pub fn reloads(&self, addr: BlockAddr) -> bool {
        self.volumes.attachment(addr.volume()).is_none() || !Guard::AttachedNeverReloaded.holds()
    }

    /// Has a heartbeat sent to a shard's other server as soon as this event is over.
    pub fn beat_now(&mut self, shard: ShardId, partner: ServerId) {
        self.partners.of_mut(shard, partner).beat_due = true;
        self.review_due = true;
    }

    pub fn beat_all_now(&mut self) {
        self.partners.links.values_mut().for_each(|partner| partner.beat_due = true);
        self.review_due = true;
    }
}

/// The world and the shared state, for the length of one event.
pub(crate) struct Cx<'a> {
    pub now: Time,
    pub net: &'a mut dyn ServerNet,
    pub disk: &'a mut dyn Disk,
    pub host: &'a mut Host,
}

impl Cx<'_> {
    /// Takes in a list of volumes, and starts to drop the blocks that it no longer allows.
    pub fn adopt_volumes(&mut self, heard: Volumes) {
        let Host { ram, volumes, work, nodes, by_volume, sharding, .. } = self.host;
        if let Some(old) = merge_volumes(volumes, without_bases(heard)) {
            sharding.follow(volumes);
            nodes.follow_volumes(&old, volumes);
            work.note_volumes_changed();
            ram.set_limits(volumes);
            by_volume.follow(volumes);
            ram.hottest.withdraw();
            let staged = self.host.ram.all_staged().map(|it| it.addr);
            let barred = Vec::from_iter(staged.filter(|&addr| !self.host.caches(addr)));
            self.unstage_all(|addr| barred.contains(&addr));
        }
    }

    /// Keeps a link with each server that a shard needs one with.
    pub fn meet_peers(&mut self, entry: &ShardEntry) {
        self.host.has_new_entry = true;
        for id in self.host.linked_for(entry) {
            self.add_link(self.host.partners.lanes.locate(id, entry.shard), Partner::met_at);
            self.host.beat_now(entry.shard, id);
        }
    }

    /// Does nothing if there is one.
    pub fn add_link(&mut self, peer: ServerLane, partner: impl FnOnce(Time) -> Partner) {
        let Partners { links, lanes, .. } = &mut self.host.partners;
        links.entry(peer).or_insert_with(|| {
            self.net.add_partner(peer, lanes.route_to(peer));
            partner(self.now)
        });
    }

    /// Sends on the link that keeps all of a shard's messages to that server in order.
    pub fn tell_partner(&mut self, shard: ShardId, partner: ServerId, message: &PeerMessage<'_>) {
        self.tell_peer(self.host.partners.lanes.locate(partner, shard), message);
    }

    /// Sends on a link, unless this server plays dead because its disk hangs.
    pub fn tell_peer(&mut self, peer: ServerLane, message: &PeerMessage<'_>) {
        if !self.host.health.disk().is_hung() {
            self.net.to_peer(peer, message);
        }
    }
}
