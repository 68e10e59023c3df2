//! The cluster map: who leads and mirrors each shard, and which servers and volumes exist.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::net::IpAddr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::attachment::Attachment;
use crate::clones::Cloned;
use crate::former::Former;
use crate::rewrite::Rewrite;
use crate::snapshot::{Owners, Snapshot};
use crate::version::{ClusterVersion, Since};
use crate::{BlockAddr, Member, Serial, ServerId, ShardId, Term, Version, VolumeId};

/// A revision's upper half is its [`membership`], and its lower half counts the other changes.
const MEMBERSHIP_SPAN: u64 = 1 << 32;

/// How often a shard's members had been settled by that revision of its entry. Neither a planned
/// move nor a lost server counts, as they say nothing of who else has led.
pub fn membership(revision: u64) -> u64 {
    revision / MEMBERSHIP_SPAN
}

/// One shard's line in the map. Only committed entries ever leave a coordinator, so anyone may pass
/// one on, and the higher revision is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEntry {
    /// The shard.
    pub shard: ShardId,
    /// Rises with every change, except to `floor` and the end of `awaits_merge`. See [`membership`].
    pub revision: u64,
    /// Rises when another process becomes primary.
    pub term: Term,
    /// The term's versions are past this, and those of earlier terms are not. Its primary may start
    /// later still.
    pub start: Version,
    /// The servers that store it. The first leads when both are well.
    pub home: [ServerId; 2],
    /// The server that is to take the place of `home[1]`, once `home[0]` has brought it in sync.
    pub newcomer: Option<ServerId>,
    /// The servers that have left it, and keep its blocks for now.
    pub former: Former,
    /// `None` only in term zero.
    pub primary: Option<Member>,
    /// The in-sync mirror, if there is one.
    pub mirror: Option<Member>,
    /// A committed position. A disk that is behind it has lost writes, and may not lead.
    pub floor: Version,
    /// An operator accepted the loss of writes below this. While it equals `start`, the primary's
    /// server may lead with whatever its disk holds.
    pub loss_accepted_below: Version,
    /// A loss has just been accepted, and the primary's server must take what only its partner's
    /// disk has before it leads. It ends with the heir's first floor.
    pub awaits_merge: bool,
    /// The cluster's newest attachment or change of a snapshot when the entry was made. A new primary
    /// answers nothing until it knows that revision of the volumes.
    pub generation: u64,
    /// Since when it has had no in-sync mirror, in Unix seconds by the leader's clock.
    pub unprotected_since: Option<u64>,
}

impl ShardEntry {
    /// The entry of a shard that no server has led yet.
    pub fn unformed(shard: ShardId, home: [ServerId; 2]) -> Self {
        Self {
            shard,
            revision: 0,
            term: Term(0),
            start: Version::ZERO,
            home,
            newcomer: None,
            former: Former::default(),
            generation: 0,
            primary: None,
            mirror: None,
            floor: Version::ZERO,
            loss_accepted_below: Version::ZERO,
            awaits_merge: false,
            unprotected_since: None,
        }
    }

    /// Whether `server` stores it, or is being given it.
    pub fn involves(&self, server: ServerId) -> bool {
        self.home.contains(&server) || self.newcomer == Some(server)
    }

    /// Whether `server` is involved, or listed as a former holder.
    pub fn names(&self, server: ServerId) -> bool {
        self.involves(server) || self.former.contains(server)
    }

    /// The [`membership`] of its revision.
    pub fn membership(&self) -> u64 {
        membership(self.revision)
    }

    /// Whether no acknowledged write can be past its floor. Releases that counted no memberships
    /// may have reported the floor late, or never.
    pub fn has_witnessed_floor(&self) -> bool {
        self.membership() > 0
    }

    /// Raises its revision to the next membership.
    pub fn begin_membership(&mut self) {
        self.revision += MEMBERSHIP_SPAN;
    }

    /// How often its revision has risen.
    pub fn changes(&self) -> u64 {
        self.membership() + self.revision % MEMBERSHIP_SPAN
    }

    /// Whether `server` may have any of its blocks.
    pub fn may_be_on(&self, server: ServerId) -> bool {
        self.names(server) || self.former.has_overflowed
    }

    /// The servers that an involved `server` keeps a link with for it.
    pub fn peers_of(&self, server: ServerId) -> impl Iterator<Item = ServerId> + use<> {
        let newcomer = self.newcomer.filter(|_| self.home[0] == server);
        std::iter::once(self.partner_of(server)).chain(newcomer)
    }

    /// Whether `server` may have its blocks though it is not named, as the list had no room.
    pub fn may_have_left_out(&self, server: ServerId) -> bool {
        self.former.has_overflowed && !self.names(server)
    }

    /// Those that its list may have left out, and that are not absent.
    pub fn unlisted(&self, servers: &Servers) -> Vec<ServerId> {
        if !self.former.has_overflowed {
            return Vec::new();
        }
        let present = servers.by_id.iter().filter(|(_, info)| !info.is_absent());
        present.map(|(&id, _)| id).filter(|&id| self.may_have_left_out(id)).collect()
    }

    /// The servers that an involved `server` asks for a block that it cannot read.
    pub fn sources_of(
        &self,
        server: ServerId,
        servers: &Servers,
    ) -> impl Iterator<Item = ServerId> + use<> {
        let is_home = self.home.contains(&server);
        let newcomer = self.newcomer.filter(|_| self.leading_leaver() == Some(server));
        let former = self.former.iter().chain(self.unlisted(servers));
        self.peers_of(server).chain(newcomer).chain(former.filter(move |_| is_home))
    }

    /// The server that is to leave it, if that leads. It may need the newcomer's blocks, or have
    /// proposed it as its mirror before the move was turned round.
    fn leading_leaver(&self) -> Option<ServerId> {
        self.primary.map(|it| it.server).filter(|&id| id == self.home[1])
    }

    /// The servers that any `server` keeps a link with for it.
    pub fn links_of(
        &self,
        server: ServerId,
        servers: &Servers,
    ) -> impl Iterator<Item = ServerId> + use<> {
        let sources = self.involves(server).then(|| self.sources_of(server, servers));
        let is_asked = self.former.contains(server) || self.unlisted(servers).contains(&server);
        let holders = is_asked.then_some(self.home);
        let leaver = self.leading_leaver().filter(|_| self.newcomer == Some(server));
        sources.into_iter().flatten().chain(holders.into_iter().flatten()).chain(leaver)
    }

    /// Whether it is being copied to a server, or checked after that.
    pub fn is_moving(&self) -> bool {
        self.newcomer.is_some() || self.former.awaits_check()
    }

    /// Whether a disk that lacks acknowledged writes may have a copy, which an accepted loss would use.
    pub fn may_have_old_copy(&self) -> bool {
        let is_alone = self.primary.is_some() && self.mirror.is_none();
        is_alone || self.newcomer.is_some() || !self.former.is_empty()
    }

    /// Whether some run of `server` is in the in-sync set.
    pub fn has_in_sync(&self, server: ServerId) -> bool {
        self.in_sync().any(|member| member.server == server)
    }

    /// The home server that is not `server`, or the first if neither is.
    pub fn partner_of(&self, server: ServerId) -> ServerId {
        if self.home[0] == server { self.home[1] } else { self.home[0] }
    }

    /// The in-sync set.
    pub fn in_sync(&self) -> impl Iterator<Item = Member> {
        self.primary.into_iter().chain(self.mirror)
    }
}

/// A thin array of blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Volume {
    /// Part of every block address.
    pub id: VolumeId,
    /// What users call it.
    pub name: String,
    /// Its size.
    pub blocks: u64,
    /// Whether its evicted blocks land in storage RAM.
    pub victim_cache: bool,
    /// Whether they may be compressed there.
    pub compression: bool,
    /// The most that it may have of each server's RAM.
    pub ram_limit: Option<Share>,
    /// A shrink has yet to discard the blocks past the end. It cannot grow until then.
    pub shrinking: bool,
    /// An import has yet to fill it, and nothing else may open it. Until then its size is a limit.
    pub importing: bool,
    /// While it has one, no other node may read or write it.
    pub attachment: Option<Attachment>,
}

impl Volume {
    /// Its size for its users, which is zero until its import has finished.
    pub fn usable_blocks(&self) -> u64 {
        if self.importing { 0 } else { self.blocks }
    }
}

/// A part of a whole, in millionths.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share(pub u32);

impl Share {
    /// All of it.
    pub const WHOLE: Self = Self(1_000_000);

    /// The nearest to a fraction, from none to all.
    pub fn nearest(fraction: f64) -> Self {
        Self((fraction.clamp(0.0, 1.0) * f64::from(Self::WHOLE.0)).round() as u32)
    }

    /// As a number from 0 to 1.
    pub fn fraction(self) -> f64 {
        f64::from(self.0) / f64::from(Self::WHOLE.0)
    }

    /// This share of `whole`, rounded down.
    pub fn of(self, whole: usize) -> usize {
        (whole as u64 * u64::from(self.0) / u64::from(Self::WHOLE.0)) as usize
    }
}

impl fmt::Display for Share {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}%", f64::from(self.0) / f64::from(Self::WHOLE.0 / 100))
    }
}

/// Every volume.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Volumes {
    /// Rises with every change.
    pub revision: u64,
    /// The highest id ever given out.
    pub last_id: VolumeId,
    /// The volumes that exist.
    pub by_id: BTreeMap<VolumeId, Volume>,
    /// For each of them that has any, oldest first.
    #[serde(default)]
    pub snapshots: Since<7, BTreeMap<VolumeId, Vec<Snapshot>>>,
    /// For each that has ever been closed.
    #[serde(default)]
    pub rewrites: Since<7, BTreeMap<VolumeId, Rewrite>>,
    /// For each of them that was made from a snapshot.
    #[serde(default)]
    pub clones: Since<7, BTreeMap<VolumeId, Cloned>>,
    /// An index, which is no part of its value and is never sent. Since version 8.
    #[serde(skip)]
    pub owners: Owners,
}

/// An older library would look for a clone's blocks in other shards, so it hears of no clone.
impl Serialize for Volumes {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if self.clones.0.is_empty() || self.clones.is_written_to(&out) {
            return Self::serialize(self, out);
        }
        let mut plain = self.clone();
        plain.by_id.retain(|&id, _| self.cloned(id).is_none());
        Self::serialize(&plain, out)
    }
}

impl<'a> Deserialize<'a> for Volumes {
    fn deserialize<D: Deserializer<'a>>(from: D) -> Result<Self, D::Error> {
        Self::deserialize(from)
    }
}

impl Volumes {
    /// Finds a volume by name.
    pub fn named(&self, name: &str) -> Option<&Volume> {
        self.by_id.values().find(|volume| volume.name == name)
    }

    /// A volume's exclusive attachment, if it has one.
    pub fn attachment(&self, id: VolumeId) -> Option<Attachment> {
        self.by_id.get(&id)?.attachment
    }

    /// Whether the volume or snapshot `id` once existed and no longer does. A later map cannot undo that.
    pub fn is_deleted(&self, id: VolumeId) -> bool {
        id <= self.last_id && self.origin(id).is_none()
    }
}

/// A storage server's line in the map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    /// Where to dial it, for processes whose cluster file does not say.
    pub address: String,
    /// What it may fail together with. Without one, it fails alone.
    pub domain: Option<String>,
    /// An operator wants it empty.
    pub is_draining: bool,
    /// How far the cluster counts on it.
    pub standing: Standing,
    /// The id of the epoch in which an operator declared it lost, until it returns.
    pub lost_in: Option<u64>,
}

impl ServerInfo {
    /// Whether both are on one machine. On loopback, each server stands for a host of its own.
    pub fn shares_host(&self, other: &Self) -> bool {
        let [own, its] = [self, other].map(|it| Some(it.address.rsplit_once(':')?.0));
        own.zip(its).is_some_and(|(own, its)| {
            let ip = own.trim_matches(['[', ']']).parse::<IpAddr>();
            let is_loopback = own == "localhost" || ip.is_ok_and(|it| it.is_loopback());
            own == its && !is_loopback
        })
    }

    /// Whether it is given no shard.
    pub fn is_absent(&self) -> bool {
        self.standing == Standing::Absent
    }
}

/// How far the cluster counts on a server. It is stored by position, so new kinds go last.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Standing {
    /// Nothing speaks against it.
    #[default]
    Expected,
    /// It has stayed away too long, and is given no shard.
    Absent,
    /// An operator has declared it lost. It keeps its shards until it is absent.
    Lost,
    /// Its disk is suspect, so its shards move to servers that have room.
    Suspect,
}

impl Standing {
    /// Whether nobody waits for it, until it returns.
    pub fn is_given_up(self) -> bool {
        matches!(self, Self::Absent | Self::Lost)
    }

    /// Either absent or expected.
    pub fn absent_if(is_absent: bool) -> Self {
        if is_absent { Self::Absent } else { Self::Expected }
    }
}

/// Every server that the cluster has ever had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Servers {
    /// Rises with every change. At zero, the cluster is as it was formed.
    pub revision: u64,
    /// The servers.
    pub by_id: BTreeMap<ServerId, ServerInfo>,
}

impl Servers {
    /// A server that has no domain is its own.
    pub fn domain(&self, id: ServerId) -> Result<&str, ServerId> {
        self.by_id.get(&id).and_then(|info| info.domain.as_deref()).ok_or(id)
    }

    /// One that is not listed is expected.
    pub fn standing(&self, id: ServerId) -> Standing {
        self.by_id.get(&id).map(|info| info.standing).unwrap_or_default()
    }

    /// The id of the epoch in which it was declared lost.
    pub fn lost_in(&self, id: ServerId) -> Option<u64> {
        self.by_id.get(&id)?.lost_in
    }

    /// Whether an operator has declared it lost, and it has not returned.
    pub fn is_declared_lost(&self, id: ServerId) -> bool {
        self.lost_in(id).is_some() || self.standing(id) == Standing::Lost
    }

    /// Whether an operator wants it empty.
    pub fn is_draining(&self, id: ServerId) -> bool {
        self.by_id.get(&id).is_some_and(|info| info.is_draining)
    }
}

/// The whole map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Indexed by shard id. Their number is fixed for the cluster's life.
    pub shards: Vec<ShardEntry>,
    /// The volumes.
    pub volumes: Volumes,
    /// The servers.
    pub servers: Servers,
    /// The credentials that nobody accepts any more.
    pub revoked: BTreeSet<Serial>,
    /// What every server and coordinator speaks, and may store. It never falls.
    #[serde(default)]
    pub version: ClusterVersion,
}

impl ClusterMap {
    /// Whether `server` has been drained, so that the cluster no longer needs it.
    pub fn has_retired(&self, server: ServerId) -> bool {
        let needs_it = |it: &ShardEntry| {
            it.involves(server) || it.former.contains(server) && it.former.awaits_check()
        };
        self.servers.by_id.get(&server).is_some_and(|info| info.is_draining)
            && !self.shards.iter().any(needs_it)
    }

    /// The entry of the shard that holds `addr`.
    pub fn locate(&self, addr: BlockAddr) -> &ShardEntry {
        &self.shards[self.volumes.shard_of(addr, self.shards.len()).0 as usize]
    }
}

/// Some committed parts of the map. Receivers keep what is newer than their own, so updates may be
/// repeated, late or out of order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapUpdate {
    /// Entries that may have changed.
    pub shards: Vec<ShardEntry>,
    /// The volumes, if they may have changed.
    pub volumes: Option<Volumes>,
    /// The servers, if they may have changed.
    pub servers: Option<Servers>,
    /// Some revoked credentials. None is ever restored.
    pub revoked: BTreeSet<Serial>,
    /// The cluster's version, if it may have changed.
    pub version: Option<ClusterVersion>,
}

impl From<ClusterMap> for MapUpdate {
    fn from(ClusterMap { shards, volumes, servers, revoked, version }: ClusterMap) -> Self {
        Self {
            shards,
            volumes: Some(volumes),
            servers: Some(servers),
            revoked,
            version: Some(version),
        }
    }
}

/// A server's compare-and-swap on one shard's entry. It does nothing unless `revision` is current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The shard.
    pub shard: ShardId,
    /// The revision that the proposer saw.
    pub revision: u64,
    /// What to change.
    pub change: Change,
}

/// The changes that a server can propose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Replaces the in-sync set and begins a membership, even if the set is the same. If the
    /// primary changes, it also raises the term, and is refused when `position` is below the floor.
    Members {
        /// The proposer.
        primary: Member,
        /// Its in-sync mirror. If that is the newcomer, the shard has moved.
        mirror: Option<Member>,
        /// How far the proposer's disk has got.
        position: Version,
    },
    /// Raises the floor. The revision stays, and watchers are not told.
    Floor(Version),
    /// The holders have read all their blocks since the last former holder left.
    Checked,
    /// The primary has gone too long without this server, which should be taking its writes.
    Absent(ServerId),
    /// The holders have read all their blocks and their disks are sound, so the former holders may
    /// free theirs.
    Released,
    /// The proposer is there, with this standing. The shard and the revision play no part.
    Standing(ServerId, Standing),
}

impl Change {
    /// Whether it names an in-sync set without `server`.
    pub fn leaves_out(self, server: ServerId) -> bool {
        let Self::Members { primary, mirror, .. } = self else { return false };
        primary.server != server && mirror.is_none_or(|it| it.server != server)
    }
}
