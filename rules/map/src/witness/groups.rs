//! Who gathers whose notes. Each server works that out from its own map. Nothing is stored or elected,
//! and servers may disagree, as any server gathers for whoever asks.

use std::collections::BTreeMap;

use onecopy_protocol::settings::Gathering;
use onecopy_wire::map::{MapUpdate, Servers, ShardEntry};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{ServerId, ShardId};

use super::Way;

/// The first in which servers gather.
pub const FIRST_WITH_GATHERERS: ClusterVersion = ClusterVersion(7);

/// One server's view.
pub struct Groups {
    me: ServerId,
    settings: Gathering,
    version: ClusterVersion,
    /// That of the list of servers.
    revision: u64,
    count: usize,
    /// Its group's gatherer, and the second.
    own: Vec<ServerId>,
    shards: BTreeMap<ShardId, ShardEntry>,
}

impl Groups {
    /// Before the first map.
    pub fn new(me: ServerId, settings: Gathering) -> Self {
        let (version, revision, count, own, shards) = Default::default();
        Self { me, settings, version, revision, count, own, shards }
    }

    /// Updates may be repeated, late or out of order.
    pub fn learn(&mut self, update: &MapUpdate) {
        self.version = self.version.max(update.version.unwrap_or_default());
        if let Some(servers) = update.servers.as_ref().filter(|it| it.revision >= self.revision) {
            self.regroup(servers);
        }
        for entry in &update.shards {
            let known = self.shards.get(&entry.shard);
            if known.map_or(entry.involves(self.me), |it| it.revision <= entry.revision) {
                self.shards.insert(entry.shard, *entry);
            }
        }
    }

    /// How many the cluster has. None while its servers talk to the coordinators themselves.
    pub fn count(&self) -> usize {
        self.count
    }

    /// The ways of this server's notes, the best first.
    pub fn ways(&self) -> Vec<Way> {
        if self.version < FIRST_WITH_GATHERERS {
            return vec![Way::Direct];
        }
        let mut ways = Vec::from_iter(self.own.iter().copied().map(Way::Through));
        ways.push(Way::Direct);
        for partner in self.partners().map(Way::Through) {
            if !ways.contains(&partner) {
                ways.push(partner);
            }
        }
        ways
    }

    /// Those that are in sync with it come first, as they are known to run.
    fn partners(&self) -> impl Iterator<Item = ServerId> {
        let own = self.shards.values().filter(|it| it.involves(self.me));
        let in_sync = own.clone().flat_map(|it| it.in_sync().map(|member| member.server));
        in_sync.chain(own.flat_map(|it| it.peers_of(self.me))).filter(|&id| id != self.me)
    }

    /// A server that is away keeps its place, so that no other changes its group.
    fn regroup(&mut self, servers: &Servers) {
        let mut all = Vec::from_iter(servers.by_id.keys().copied());
        all.sort_by_key(|&id| (servers.domain(id), id));
        let Gathering { above, group } = self.settings;
        self.revision = servers.revision;
        self.count = if all.len() > above { all.len().div_ceil(group) } else { 0 };
        let group_of = |place: usize| place * self.count / all.len();
        let own = all.iter().position(|&id| id == self.me).filter(|_| self.count > 0).map(group_of);
        let members = all.iter().enumerate().filter(|&(place, _)| Some(group_of(place)) == own);
        let is_fit =
            |&id: &ServerId| !servers.standing(id).is_given_up() && !servers.is_draining(id);
        let mut fit = members.map(|(_, &id)| id).filter(is_fit);
        // The last is the likeliest to be in another domain.
        self.own = Vec::from_iter([fit.next(), fit.next_back()].into_iter().flatten());
    }
}
