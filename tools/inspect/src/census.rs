//! Who is there: every server's own account of itself, its shards and its database nodes.
//!
//! Only the coordinators know which servers there are, and which are revoked. So a census is verified
//! only if its cluster file is [as of their map](ClusterFile::as_of).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_auth::{Credential, Pass};
use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_net::NetError;
use onecopy_wire::inspect::{Answer, Duty, Query, ServerStatus, ShardStatus};
use onecopy_wire::map::{ClusterMap, ShardEntry};
use onecopy_wire::{Member, NodeId, Serial, ServerId, ShardId};

use crate::damage::is_sound;
pub use crate::dialling::dial;
use crate::findings::Cache;
use crate::parallel;
use crate::watch::Watch;

/// Why a server gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum Silence {
    #[error(transparent)]
    Net(#[from] NetError),
    #[error("{0}")]
    Declined(String),
    /// It answered, but its shards' entries cannot be compared with the coordinators'.
    #[error("{0}")]
    OtherHistory(String),
}

impl From<Answer> for Silence {
    fn from(unwanted: Answer) -> Self {
        match unwanted {
            Answer::Unavailable(reason) => Self::Declined(reason),
            _ => Self::Declined("it answered another question".into()),
        }
    }
}

/// A database node, as the servers know it.
#[derive(Debug, Default)]
pub struct KnownNode {
    pub label: String,
    pub has_asked: bool,
    /// The servers that can pass a question on to it.
    pub routes: Vec<ServerId>,
    /// The servers that it is cut from, each with the relay that it uses.
    pub relays: BTreeMap<ServerId, ServerId>,
}

#[derive(Debug)]
pub struct Census {
    pub servers: BTreeMap<ServerId, Result<ServerStatus, Silence>>,
    pub nodes: BTreeMap<NodeId, KnownNode>,
    /// The newest entry that anyone knows of each shard.
    pub map: ClusterMap,
    /// What each server that answered has shown.
    passes: BTreeMap<ServerId, Pass>,
}

/// The file may have more or fewer servers than the cluster was formed with.
pub fn resize(map: &mut ClusterMap, shards: u32) {
    let unknown = |id| ShardEntry::unformed(ShardId(id), Default::default());
    map.shards.truncate(shards as usize);
    map.shards.extend((map.shards.len() as u32..shards).map(unknown));
}

impl Census {
    pub fn take(file: &ClusterFile, patience: Duration) -> Self {
        Self::take_by(&Watch::default(), file, patience)
    }

    pub fn take_by(watch: &Watch, file: &ClusterFile, patience: Duration) -> Self {
        let ask = |entry: &ServerEntry| {
            let mut client = watch.connect(file, entry, patience)?;
            match client.ask(&Query::Status)? {
                Answer::Status(status) => match status.refused_map {
                    Some(why) => Err(Silence::OtherHistory(why)),
                    None => Ok((client.peer(), *status)),
                },
                other => Err(other.into()),
            }
        };
        let answers = parallel::map(&file.servers, |entry| (entry.id, ask(entry)));
        let mut map = file.initial_map().unwrap_or_default();
        if let Some((_, status)) = answers.iter().find_map(|(_, answer)| answer.as_ref().ok()) {
            resize(&mut map, status.shard_count);
        }
        let passes = answers.iter().filter_map(|(id, it)| Some((*id, it.as_ref().ok()?.0.clone())));
        let passes = passes.collect();
        let servers = answers.into_iter().map(|(id, it)| (id, it.map(|(_, status)| status)));
        Self { passes, ..Self::of(map, servers.collect()) }
    }

    /// The credentials of servers that another shows to be revoked.
    fn revoked(&self, own: &Credential) -> Vec<Serial> {
        for (id, pass) in &self.passes {
            let told = self.servers[id].iter().flat_map(|it| &it.revoked.0);
            told.for_each(|(serials, signed)| own.note_hearsay(pass, serials, signed));
        }
        self.passes.values().filter(|it| own.check(it).is_err()).map(|it| it.serial).collect()
    }

    /// `file` with those revocations. It is for when no coordinator can tell.
    pub fn with_revocations(&self, file: &ClusterFile) -> ClusterFile {
        let mut told = file.clone();
        told.revoked.extend(file.client_credential().iter().flat_map(|own| self.revoked(own)));
        told
    }

    pub fn of(map: ClusterMap, servers: BTreeMap<ServerId, Result<ServerStatus, Silence>>) -> Self {
        let mut census = Self { servers, nodes: BTreeMap::new(), map, passes: BTreeMap::new() };
        let mut entries = Vec::new();
        for status in census.servers.values().flatten() {
            entries.extend(status.shards.iter().map(|shard| shard.entry));
            for node in &status.nodes {
                let known = census.nodes.entry(node.node).or_default();
                known.label.clone_from(&node.label);
                known.has_asked |= node.has_asked;
                known.routes.extend(node.connected.then_some(status.member.server));
                known.relays.extend(node.relay.map(|relay| (status.member.server, relay)));
            }
        }
        census.learn(entries);
        census
    }

    /// Keeps those entries that are newer than its own.
    pub fn learn(&mut self, entries: impl IntoIterator<Item = ShardEntry>) {
        for entry in entries {
            let known = self.map.shards.get_mut(entry.shard.0 as usize);
            if let Some(known) = known.filter(|known| known.revision < entry.revision) {
                *known = entry;
            }
        }
    }

    /// Every server's RAM and every database node's frames.
    pub fn caches(&self) -> impl Iterator<Item = Cache> {
        let servers = self.servers.keys().map(|&server| Cache::Ram(server));
        servers.chain(self.nodes.keys().map(|&node| Cache::Node(node)))
    }

    /// The servers that store some shard and were not asked, as the cluster file lacks them.
    pub fn unlisted(&self) -> BTreeSet<ServerId> {
        let formed = self.map.shards.iter().filter(|entry| entry.primary.is_some());
        let holders = formed.flat_map(|entry| entry.home.into_iter().chain(entry.newcomer));
        holders.filter(|id| !self.servers.contains_key(id)).collect()
    }

    /// The shards that none of the servers that answered has reported.
    pub fn unreported(&self) -> Vec<ShardId> {
        let reports = self.present().flat_map(|status| &status.shards);
        let reported = BTreeSet::from_iter(reports.map(|it| it.entry.shard));
        self.map.shards.iter().map(|it| it.shard).filter(|it| !reported.contains(it)).collect()
    }

    /// The servers that answered.
    pub fn present(&self) -> impl Iterator<Item = &ServerStatus> {
        self.servers.values().flatten()
    }

    /// What `member` says of `shard`, if that very process answered.
    pub fn account(&self, member: Option<Member>, shard: ShardId) -> Option<&ShardStatus> {
        self.status_of(member)?.shards.iter().find(|account| account.entry.shard == shard)
    }

    /// What `member` says, if that very process answered.
    pub fn status_of(&self, member: Option<Member>) -> Option<&ServerStatus> {
        self.servers.get(&member?.server)?.as_ref().ok().filter(|it| Some(it.member) == member)
    }

    /// Whether some server answered before it was given a shard that it now has in sync, or before
    /// that shard's lead passed to another.
    pub fn predates_a_move(&self) -> bool {
        self.present().filter(|it| it.hung_lanes().next().is_none()).any(|status| {
            let told =
                BTreeSet::from_iter(status.shards.iter().map(|it| (it.entry.shard, it.entry.term)));
            let has = |entry: &&ShardEntry| entry.in_sync().any(|it| it == status.member);
            self.map
                .shards
                .iter()
                .filter(has)
                .any(|entry| !told.contains(&(entry.shard, entry.term)))
        })
    }

    /// Whether the shard's primary lacks an acknowledged write. The map may still have it in sync,
    /// and a mirror that has no more.
    pub fn is_behind(&self, entry: &ShardEntry) -> bool {
        self.account(entry.primary, entry.shard).is_some_and(|it| it.duty == Duty::Behind)
    }

    /// Whether `member` answered, and knows of no block of `shard` that it could not supply.
    pub fn can_supply(&self, member: Member, shard: ShardId) -> bool {
        let status = self.servers.get(&member.server).and_then(|it| it.as_ref().ok());
        status.zip(self.account(Some(member), shard)).is_some_and(|(it, copy)| is_sound(it, copy))
    }

    /// The same, and its copy will outlast its process.
    pub fn is_sound(&self, member: Member, shard: ShardId) -> bool {
        self.can_supply(member, shard)
            && self.servers[&member.server].as_ref().is_ok_and(|it| it.files_gone.is_none())
    }

    /// Whether nothing is known to keep `member` from serving every node without its partner.
    pub fn can_go_on_alone(&self, member: Member) -> bool {
        // Only its partners know that.
        let sees_it_missed = |it: &ServerStatus| it.unreached_partners.contains(&member.server);
        !self.is_stuck(member) && !self.present().any(sees_it_missed)
    }

    /// Whether `member` itself says that it could take no shard over.
    fn is_stuck(&self, member: Member) -> bool {
        self.present().any(|it| it.member == member && (it.disk_hung || it.misses_coordinators))
    }

    /// Whether some node needs a relay for every server that is not `stopping`.
    pub fn strands_a_node(&self, stopping: &[ServerId]) -> bool {
        self.has_node_without(stopping, |node, it| node.relays.contains_key(&it.member.server))
    }

    /// The same, or it has yet to find some of them, as after their restart.
    pub fn may_strand_a_node(&self, stopping: &[ServerId]) -> bool {
        self.has_node_without(stopping, |node, it| {
            let id = it.member.server;
            node.relays.contains_key(&id) || !it.shards.is_empty() && !node.routes.contains(&id)
        })
    }

    fn has_node_without(
        &self,
        stopping: &[ServerId],
        lacks: impl Fn(&KnownNode, &ServerStatus) -> bool,
    ) -> bool {
        let left = || self.present().filter(|it| !stopping.contains(&it.member.server));
        self.nodes.values().any(|node| !node.routes.is_empty() && left().all(|it| lacks(node, it)))
    }

    /// The primary and the mirror of a shard, if it has both, and both answered and have their files.
    pub fn pair(&self, entry: &ShardEntry) -> Option<[ServerId; 2]> {
        let has_files =
            |it: &Member| self.servers[&it.server].as_ref().is_ok_and(|it| it.files_gone.is_none());
        let answered = |member| self.account(member, entry.shard).and(member).filter(has_files);
        Some([answered(entry.primary)?.server, answered(entry.mirror)?.server])
    }
}
