//! Follows a server's lanes. A node has a link with each one that stores a shard.

use onecopy_wire::lanes::{LaneTable, ServerLane};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::{ServerId, ShardId, Version};

use super::{Frames, Io, Node};

impl<F: Frames + ?Sized> Node<F> {
    /// A dial has failed, as the server has other lanes than the node went by: these.
    pub fn on_lanes(&mut self, io: &mut Io<'_, F>, dialled: ServerLane, table: LaneTable) {
        self.on_disconnected(io, dialled);
        self.follow_lanes(io, dialled.server, table);
    }

    /// Another of the node's lanes has been told a server's. One that dials it finds out by itself.
    pub fn note_lanes(&mut self, io: &mut Io<'_, F>, server: ServerId, table: &LaneTable) {
        if !self.links_with(server).iter().any(|lane| self.links[lane].is_wanted()) {
            self.follow_lanes(io, server, table.clone());
        }
    }

    fn follow_lanes(&mut self, io: &mut Io<'_, F>, server: ServerId, table: LaneTable) {
        if *self.lanes.of(server) == table {
            return;
        }
        let stored = self.drop_links(io, server);
        self.lanes.learn(server, table);
        self.forget_leaders();
        for &shard in &stored {
            self.link(self.lanes.locate(server, shard)).shards.push(shard);
            self.locate_primary(shard);
        }
        // A primary may be waiting to hear what this node has seen, or which term it refuses.
        for shard in stored {
            let it = self.shard(shard);
            let has_news = it.seen > Version::ZERO || it.has_changed_term;
            if let Some(primary) = it.primary().filter(|it| it.server == server && has_news) {
                self.reach(io, primary);
            }
        }
        self.send_waiting(io, |entry| entry.home.contains(&server));
    }

    /// Adds a shard as the node starts. Only those of its own lane are on links, or have a primary.
    pub(super) fn link_shard(&mut self, &ShardEntry { shard, home, .. }: &ShardEntry) {
        for server in home.into_iter().filter(|_| self.shares.of_shard(shard) == self.lane) {
            let server = self.lanes.locate(server, shard);
            self.links.entry(server).or_default().shards.push(shard);
        }
        self.locate_primary(shard);
    }

    /// Moves a shard to the links of its present servers. `old` is its entry before.
    pub(super) fn relink(&mut self, old: &ShardEntry) {
        let ShardEntry { shard, home, .. } = self.shard(old.shard).entry;
        if home[0] != old.home[0] {
            self.forget_leaders();
        }
        if !self.has_shard(shard) {
            return;
        }
        for server in old.home.into_iter().filter(|it| !home.contains(it)) {
            self.link(self.lanes.locate(server, shard)).shards.retain(|&it| it != shard);
        }
        for server in home.into_iter().filter(|it| !old.home.contains(it)) {
            self.link(self.lanes.locate(server, shard)).shards.push(shard);
        }
        self.locate_primary(shard);
    }

    /// Whether it has ever dialled the server.
    pub(super) fn is_in_touch(&self, server: ServerId) -> bool {
        self.lanes.has_told(server) || self.links[&ServerLane::first_of(server)].is_wanted()
    }

    /// Its links with a server, in order.
    pub(super) fn links_with(&self, server: ServerId) -> Vec<ServerLane> {
        let lanes = self.lanes.of(server).lanes().map(|lane| ServerLane { server, lane });
        lanes.filter(|it| self.links.contains_key(it)).collect()
    }

    /// Ends every link with a server, and gives the shards that it stores.
    fn drop_links(&mut self, io: &mut Io<'_, F>, server: ServerId) -> Vec<ShardId> {
        let mut stored = Vec::new();
        for lane in self.links_with(server) {
            io.net.disconnect(lane);
            self.forget_primary(io, &self.led_by(lane));
            let link = self.links.remove(&lane).expect("it was just found");
            assert_eq!(link.requests, 0, "a link's requests are for the shards that it leads");
            stored.extend(link.shards);
        }
        stored
    }

    fn locate_primary(&mut self, id: ShardId) {
        let is_own = self.has_shard(id);
        let shard = &mut self.shards[id.0 as usize];
        shard.primary =
            shard.entry.primary.filter(|_| is_own).map(|it| self.lanes.locate(it.server, id));
    }
}
