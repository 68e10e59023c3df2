//! The shards that a lane stores, and how that set follows the map.

use onecopy_protocol::known_map::merge_entry;
use onecopy_protocol::sharding::Sharding;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::{ClusterMap, Servers, ShardEntry};
use onecopy_wire::{BlockAddr, ServerId, ShardId, Time};

use crate::lane::abandoned::Abandoned;
use crate::lane::census::Census;
use crate::lane::host::Cx;
use crate::lane::table::ShardTable;
use crate::primary::Primary;
use crate::replication::leftovers::Leftovers;
use crate::replication::majority_lease::MajorityLease;
use crate::shard::{Role, Shard};

#[derive(Default)]
pub(crate) struct Shards {
    pub by_id: ShardTable,
    /// From the promises that covered all of them.
    pub lease: MajorityLease,
    /// When the last request was made whose promise covered only some.
    pub partly_promised: Time,
    /// Indexed by shard id. Current only for the shards that are stored elsewhere.
    entries: Vec<ShardEntry>,
    sharding: Sharding,
    pub leftovers: Leftovers,
    pub(super) census: Census,
    pub(super) abandoned: Abandoned,
}

impl Shards {
    pub fn new(cx: &mut Cx<'_>, map: &ClusterMap) -> Self {
        if cx.disk.needs_rereading() {
            cx.host.rereading.resume();
        }
        let sharding = cx.host.sharding.clone();
        let mut shards = Self { entries: map.shards.clone(), sharding, ..Self::default() };
        for entry in &map.shards {
            if !cx.host.has_shard(entry.shard) {
                continue;
            }
            if entry.involves(cx.host.me.server) {
                shards.take_up(cx, entry);
            } else if map.servers.revision > 0 {
                // A map in which nothing ever moved may be that of coordinators who lost theirs.
                shards.leftovers.note(cx, entry);
            }
        }
        shards
    }

    /// It makes none of them active.
    pub fn all(&mut self) -> impl Iterator<Item = &mut Shard> {
        self.by_id.values_mut()
    }

    /// The link with `other` that each of this lane's shards needs, if it needs one.
    pub fn links_with(&self, cx: &Cx<'_>, other: ServerId) -> impl Iterator<Item = ServerLane> {
        let host = &*cx.host;
        let entries = self.by_id.values().map(|shard| &shard.entry).chain(&self.entries);
        // Moves can push a nominee out of the entry.
        let has_proposed =
            move |it: &&Shard| it.primary().is_some_and(|it| it.log.has_proposed(other));
        entries
            .filter(move |entry| host.linked_for(entry).any(|id| id == other))
            .chain(self.by_id.values().filter(has_proposed).map(|shard| &shard.entry))
            .filter(|entry| host.has_shard(entry.shard))
            .map(move |entry| host.partners.lanes.locate(other, entry.shard))
    }

    pub fn primaries(&mut self) -> impl Iterator<Item = &mut Primary> {
        self.all().filter_map(Shard::primary_mut)
    }

    pub fn tick_primaries(&mut self, cx: &mut Cx<'_>) {
        self.by_id.for_each_active(|shard, steady_on| {
            if let Role::Primary(primary) = &mut shard.role {
                primary.tick(cx, &shard.entry, steady_on.is_some());
            }
        });
        cx.host.ram_walk.advance(&cx.host.ram);
        let favoured = cx.disk.take_favoured();
        if !favoured.is_empty() {
            // A clone's reads favour the blocks of snapshots too.
            let placed = |addr| (cx.host.volumes.shard_of(addr, cx.host.shard_count), addr);
            let favoured = Vec::from_iter(favoured.into_iter().map(placed));
            self.primaries().for_each(|primary| primary.share_favoured(cx, &favoured));
        }
    }

    pub fn id_of(&self, addr: BlockAddr) -> ShardId {
        self.sharding.shard_of(addr)
    }

    /// For a step of a read or a write of the block, which is routine.
    pub fn of(&mut self, addr: BlockAddr) -> Option<&mut Shard> {
        self.by_id.get_routinely(&self.id_of(addr))
    }

    pub fn primary_of(&mut self, addr: BlockAddr) -> Option<&mut Primary> {
        self.of(addr)?.primary_mut()
    }

    /// What was last heard of a shard that is stored elsewhere.
    pub fn elsewhere(&self, addr: BlockAddr) -> ShardEntry {
        self.entries[self.id_of(addr).0 as usize]
    }

    /// What was last heard of a shard, wherever it is stored.
    pub fn entry(&self, shard: ShardId) -> Option<ShardEntry> {
        self.entries.get(shard.0 as usize).copied()
    }

    /// A shard whose list of former holders has overflowed takes its sources from these.
    pub fn adopt_servers(&mut self, cx: &mut Cx<'_>, servers: &Servers) {
        cx.host.presence.adopt(servers);
        for entry in self.entries.iter().filter(|it| it.former.has_overflowed) {
            if cx.host.has_shard(entry.shard) {
                cx.meet_peers(entry);
            }
            if let Some(Role::Outside(heir)) =
                self.by_id.get_mut(&entry.shard).map(|it| &mut it.role)
            {
                heir.merge.restart();
            }
        }
    }

    pub fn adopt(&mut self, cx: &mut Cx<'_>, heard: ShardEntry) {
        let Some(known) = self.entries.get_mut(heard.shard.0 as usize) else { return };
        // Within a revision only the floor moves, which the shard looks at here.
        let is_routine = heard.revision == known.revision;
        if let Some(shard) = self.by_id.get_for(&heard.shard, is_routine) {
            shard.adopt(cx, heard);
            *known = shard.entry;
            if !known.involves(cx.host.me.server) {
                self.by_id.remove(&heard.shard);
                cx.host.stored_shards = self.by_id.len();
                self.leftovers.note(cx, known);
            }
        } else if let Some(old) = merge_entry(known, heard)
            && cx.host.has_shard(heard.shard)
        {
            if heard.involves(cx.host.me.server) {
                self.take_up(cx, &heard);
            } else if [old, heard]
                .iter()
                .any(|it| !it.former.is_empty() || it.former.has_overflowed)
            {
                self.leftovers.note(cx, &heard);
            }
        }
    }

    fn take_up(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        assert!(cx.host.has_shard(entry.shard), "a shard has one lane");
        cx.meet_peers(entry);
        self.leftovers.spare(entry.shard);
        self.lease = MajorityLease::default();
        self.by_id.insert(Shard::new(cx.host.me.server, *entry));
        cx.host.stored_shards = self.by_id.len();
    }
}
