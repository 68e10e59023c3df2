//! Fetches the bytes that disks still keep of a lost block, and that no read may return.

mod aside;

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::ClusterFile;
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_protocol::versions;
use onecopy_wire::inspect::{Answer, KeptBytes, Query, ServerStatus};
use onecopy_wire::map::{ClusterMap, Servers, ShardEntry, Volumes};
use onecopy_wire::version::ClusterVersion;
use onecopy_wire::{Block, BlockAddr, Checksum, ServerId, ShardId, Version, checksum};
use serde::Serialize;

pub use self::aside::{Aside, SetAside, volumes_aside};
use crate::census::{Census, dial};
use crate::status::ANSWER_TIMEOUT;

/// Longer than the fence that follows a restart.
const LEADER_PATIENCE: Duration = Duration::from_secs(10);
const RETRY_GAP: Duration = Duration::from_millis(50);

/// The first in which a server lists its replaced versions, and sets copies aside.
pub const SETS_ASIDE: ClusterVersion = ClusterVersion(7);

/// The first in which it reads what a clone's block inherits.
const SHOWS_INHERITED: ClusterVersion = ClusterVersion(8);

/// How a copy stands to the version that is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum KeptKind {
    /// The block held it before.
    Older,
    /// It claims to be that version, and so do other bytes.
    Disputed,
    /// It is that version, which a repair has yet to fetch.
    Current,
    /// It is of a later write, which the shard has not kept.
    Abandoned,
    /// A merge could not tell whether the block's last write was acknowledged. This is that write, or
    /// what the block held before.
    Undecided,
}

/// What one server keeps of a block.
pub struct KeptCopy {
    /// Who keeps it.
    pub server: ServerId,
    /// What it is.
    pub kind: KeptKind,
    /// Its version, unless a missing version has replaced that.
    pub version: Option<Version>,
    /// The block.
    pub bytes: Box<Block>,
}

/// What all servers keep of a block.
pub struct Kept {
    /// The block's version, from before any copy was fetched.
    pub version: Version,
    /// Server by server. Each one's first is the lost version, if it has that.
    pub copies: Vec<KeptCopy>,
    /// The servers that may have a copy, and did not say.
    pub silent: Vec<ServerId>,
}

/// Links to the servers that answer. One that fails is not asked again.
pub struct Keepers {
    map: ClusterMap,
    servers: Vec<ServerId>,
    /// Those that answered at first.
    reached: BTreeSet<ServerId>,
    misreading: BTreeSet<ServerId>,
    links: BTreeMap<ServerId, ServerClient>,
}

impl Keepers {
    /// Connects to every server that is up. Only the coordinators know their standings, and the
    /// volumes by which a block finds its shard.
    pub fn connect(file: &ClusterFile, (standings, volumes): (Servers, Volumes)) -> Self {
        let census = Census::take(file, ANSWER_TIMEOUT);
        let present = file.servers.iter().filter(|it| census.servers[&it.id].is_ok());
        let reached = present.clone().map(|it| it.id).collect();
        let links = present.filter_map(|it| Some((it.id, dial(file, it, DEFAULT_TIMEOUT).ok()?)));
        // A restart or good reads of other blocks end the first verdict. Only an operator ends the second.
        let misreads = |it: &&ServerStatus| it.fails_reads || it.is_suspect;
        let keeps_any = |&id: &ServerId| census.map.shards.iter().any(|it| it.may_be_on(id));
        let misreading = census.present().filter(misreads).map(|it| it.member.server);
        let misreading = misreading.filter(keeps_any).collect();
        let (links, servers) = (links.collect(), census.servers.into_keys().collect());
        Self {
            map: ClusterMap { servers: standings, volumes, ..census.map },
            servers,
            reached,
            misreading,
            links,
        }
    }

    /// `None` if the block's primary does not tell its version.
    pub fn fetch(&mut self, addr: BlockAddr) -> Option<Kept> {
        let entry = *self.map.locate(addr);
        let mut kept =
            Kept { version: self.version(&entry, addr)?, copies: vec![], silent: vec![] };
        let mut was_discarded = false;
        for server in self.keepers_of(&entry) {
            let mut is_silent = false;
            let replaced = self.replaced(server, entry.shard, addr);
            // Zero stands for its present bytes.
            for &wanted in [kept.version, Version::ZERO].iter().chain(&replaced) {
                match self.ask(server, &Query::Kept(entry.shard, addr, wanted)) {
                    // A version that is kept with no bytes is a discard's.
                    Some(Answer::Kept(None)) => {
                        was_discarded |= wanted != Version::ZERO && replaced.contains(&wanted);
                    }
                    Some(Answer::Kept(Some(bytes))) => {
                        let copy = KeptCopy::of(server, bytes, kept.version);
                        is_silent |= copy.is_none();
                        copy.into_iter().for_each(|copy| kept.add(copy));
                    }
                    _ => is_silent |= self.is_awaited(server),
                }
            }
            kept.silent.extend(is_silent.then_some(server));
        }
        if kept.version == versions::undecided(&entry) {
            kept.note_undecided();
            let has_no_earlier = kept.copies.iter().all(|it| it.kind != KeptKind::Older);
            if has_no_earlier && !was_discarded && self.map.volumes.cloned(addr.volume()).is_some()
            {
                self.add_inherited(&mut kept, &entry, addr);
            }
        }
        Some(kept)
    }

    /// What a clone's block held before its first write lies under its base or its parent.
    fn add_inherited(&mut self, kept: &mut Kept, entry: &ShardEntry, addr: BlockAddr) {
        for server in self.keepers_of(entry) {
            if self.links.get(&server).is_none_or(|it| it.version() < SHOWS_INHERITED) {
                continue;
            }
            match self.ask(server, &Query::Kept(entry.shard, addr, Version::INHERITED)) {
                // Bytes with no version lie under a missing one, and are not the parent's.
                Some(Answer::Kept(None | Some(KeptBytes { version: None, .. }))) => {}
                Some(Answer::Kept(Some(bytes))) => {
                    let bytes = KeptBytes { version: Some(Version::INHERITED), ..bytes };
                    match KeptCopy::of(server, bytes, kept.version) {
                        Some(copy) => kept.add(copy),
                        None => kept.silent.push(server),
                    }
                }
                _ => kept.silent.push(server),
            }
        }
        kept.copies.sort_by_key(|it| it.server);
        kept.silent.sort();
        kept.silent.dedup();
    }

    /// The highest version stands for the newest, which is all that an earlier release can be asked for.
    fn replaced(&mut self, server: ServerId, shard: ShardId, addr: BlockAddr) -> Vec<Version> {
        let can_list = self.links.get(&server).is_some_and(|it| it.version() >= SETS_ASIDE);
        match can_list.then(|| self.ask(server, &Query::Replaced(shard, addr))).flatten() {
            Some(Answer::Versions(versions)) => versions.into_iter().flatten().collect(),
            _ => vec![Version(u64::MAX)],
        }
    }

    /// The servers that keep some shard and do not answer. While it waits for one of them, a block
    /// does not count as lost.
    pub fn absent(&self) -> BTreeSet<ServerId> {
        let keepers = self.map.shards.iter().flat_map(|entry| self.keepers_of(entry));
        keepers.filter(|&it| !self.links.contains_key(&it) && self.is_awaited(it)).collect()
    }

    /// The servers whose disks gave wrong bytes for many reads, and may be whole behind a bad cable.
    pub fn misreading(&self) -> &BTreeSet<ServerId> {
        &self.misreading
    }

    /// Only an operator's word ends the wait for a server, and not for one that is running.
    fn is_awaited(&self, server: ServerId) -> bool {
        !self.map.servers.is_declared_lost(server) || self.reached.contains(&server)
    }

    /// Asks whoever leads the shard by now, and waits out a hand-over or a fence.
    fn version(&mut self, entry: &ShardEntry, addr: BlockAddr) -> Option<Version> {
        let (started, query) = (Instant::now(), Query::Versions(vec![addr]));
        loop {
            let version = self.keepers_of(entry).into_iter().find_map(|server| {
                let Answer::Versions(versions) = self.ask(server, &query)? else { return None };
                *versions.first()?
            });
            if version.is_some() || started.elapsed() > LEADER_PATIENCE {
                return version;
            }
            thread::sleep(RETRY_GAP);
        }
    }

    fn keepers_of(&self, entry: &ShardEntry) -> BTreeSet<ServerId> {
        // The cluster file may lack some that the entry names.
        let named = entry.home.into_iter().chain(entry.newcomer).chain(entry.former.iter());
        named.chain(self.servers.iter().copied().filter(|&id| entry.may_be_on(id))).collect()
    }

    fn ask(&mut self, server: ServerId, query: &Query) -> Option<Answer> {
        let answer = self.links.get_mut(&server)?.ask(query).ok();
        if answer.is_none() {
            self.links.remove(&server);
        }
        answer
    }
}

impl Kept {
    fn add(&mut self, copy: KeptCopy) {
        let is_same = |it: &&mut KeptCopy| it.server == copy.server && it.bytes == copy.bytes;
        match self.copies.iter_mut().find(is_same) {
            Some(known) if known.version.is_none() => *known = copy,
            Some(_) => {}
            None => self.copies.push(copy),
        }
    }

    /// The merge's version has hidden that of each server's present bytes.
    fn note_undecided(&mut self) {
        for at in 0..self.copies.len() {
            let own = &self.copies[at];
            let same = self.copies.iter().filter(|it| it.bytes == own.bytes);
            let version = own.version.or(same.filter_map(|it| it.version).max());
            self.copies[at].version = version;
            if version.is_none() {
                self.copies[at].kind = KeptKind::Undecided;
            }
        }
    }
}

impl KeptCopy {
    /// Of its bytes.
    pub fn checksum(&self) -> Checksum {
        checksum(&self.bytes[..])
    }

    /// `None` if the bytes were damaged on their way.
    fn of(server: ServerId, kept: KeptBytes, lost: Version) -> Option<Self> {
        let bytes = Box::<Block>::try_from(kept.bytes).ok();
        let bytes = bytes.filter(|bytes| checksum(&bytes[..]) == kept.checksum)?;
        let kind = match kept.version {
            Some(version) if version == lost && kept.is_disputed => KeptKind::Disputed,
            Some(version) if version == lost => KeptKind::Current,
            Some(version) if version > lost => KeptKind::Abandoned,
            Some(_) | None => KeptKind::Older,
        };
        Some(Self { server, kind, version: kept.version, bytes })
    }
}
