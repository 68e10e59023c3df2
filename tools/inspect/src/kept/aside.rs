//! Has the disks set their copies of a block aside before a restore, and gets at those afterwards.

use std::collections::{BTreeMap, BTreeSet};
use std::thread;
use std::time::{Duration, Instant};

use onecopy_cluster::{ClusterFile, ServerEntry};
use onecopy_net::admin::DEFAULT_TIMEOUT;
use onecopy_wire::inspect::{Answer, AsideCopy, AsideQuery, Query, Restore};
use onecopy_wire::{BlockAddr, ServerId, Version, VolumeId};

use super::{Keepers, KeptCopy, SETS_ASIDE};
use crate::census::dial;
use crate::status::ANSWER_TIMEOUT;

/// About as long as a commit takes.
const DURABLE_GAP: Duration = Duration::from_millis(1);

/// What the servers have set aside of a volume.
#[derive(Default)]
pub struct SetAside {
    /// By their blocks' numbers.
    pub copies: BTreeMap<u64, Vec<Aside>>,
    /// The servers that may have more, and did not say.
    pub silent: BTreeSet<ServerId>,
}

/// A copy, and who has it.
#[derive(Clone, Copy)]
pub struct Aside {
    /// Who.
    pub server: ServerId,
    /// What.
    pub copy: AsideCopy,
}

/// The volumes of which a server has set copies aside. `None` if it does not answer.
pub fn volumes_aside(file: &ClusterFile, server: &ServerEntry) -> Option<BTreeSet<VolumeId>> {
    match dial(file, server, ANSWER_TIMEOUT).ok()?.ask(&Query::Status).ok()? {
        Answer::Status(status) => Some(status.set_aside.0),
        _ => None,
    }
}

impl Keepers {
    /// Returns how many copies are set aside, once a crash would keep them. The error names a server.
    pub fn set_aside(&mut self, addr: BlockAddr, restore: Restore) -> Result<usize, String> {
        self.store_on_all(addr, AsideQuery::Keep(self.map.locate(addr).shard, addr, restore))
    }

    /// Has them keep the version that the restore over `lost` got, as only that gives way to an undo.
    pub fn note_restored(
        &mut self,
        addr: BlockAddr,
        lost: Version,
        got: Version,
    ) -> Result<(), String> {
        let query = AsideQuery::Restored(self.map.locate(addr).shard, addr, lost, got);
        self.store_on_all(addr, query).map(drop)
    }

    fn store_on_all(&mut self, addr: BlockAddr, query: AsideQuery) -> Result<usize, String> {
        let (entry, query) = (*self.map.locate(addr), Query::Aside(query));
        let (mut waiting, mut count) = (self.keepers_of(&entry), 0);
        let deadline = Instant::now() + DEFAULT_TIMEOUT;
        loop {
            for server in std::mem::take(&mut waiting) {
                match self.ask(server, &query) {
                    Some(Answer::Aside(copies)) if copies.iter().all(|it| it.is_durable) => {
                        count += copies.len();
                    }
                    Some(Answer::Aside(_)) if Instant::now() < deadline => {
                        waiting.insert(server);
                    }
                    Some(Answer::Unavailable(why)) => {
                        return Err(format!("server {server}: {why}"));
                    }
                    None if !self.is_awaited(server) => {}
                    _ => return Err(format!("server {server} or its disk does not answer")),
                }
            }
            if waiting.is_empty() {
                return Ok(count);
            }
            thread::sleep(DURABLE_GAP);
        }
    }

    /// Asks every server, as one keeps such copies after their shard has left it.
    pub fn list_aside(&mut self, volume: VolumeId) -> SetAside {
        let mut found = SetAside::default();
        for server in self.servers.clone() {
            let mut from = 0;
            while self.links.get(&server).is_none_or(|it| it.version() >= SETS_ASIDE) {
                let query = Query::Aside(AsideQuery::List(volume, from));
                let Some(Answer::Aside(page)) = self.ask(server, &query) else {
                    // A drained server that is gone may have been erased long ago.
                    let is_awaited = self.is_awaited(server)
                        && (self.reached.contains(&server) || !self.is_released(server));
                    found.silent.extend(is_awaited.then_some(server));
                    break;
                };
                let Some(last) = page.last() else { break };
                from = last.addr.block() + 1;
                for copy in page {
                    found.copies.entry(copy.addr.block()).or_default().push(Aside { server, copy });
                }
            }
        }
        found
    }

    fn is_released(&self, server: ServerId) -> bool {
        self.map.has_retired(server) && !self.map.shards.iter().any(|it| it.may_be_on(server))
    }

    /// `None` unless the bytes pass their check.
    pub fn read_aside(&mut self, Aside { server, copy }: Aside) -> Option<KeptCopy> {
        let query = AsideQuery::Read(self.map.locate(copy.addr).shard, copy.addr, copy.id);
        let Answer::Kept(bytes) = self.ask(server, &Query::Aside(query))? else { return None };
        // A read that fails on flash goes on to the disk, which may have another version.
        KeptCopy::of(server, bytes.filter(|it| it.version == copy.version)?, copy.restore.lost)
    }

    /// Frees all that the server has set aside of that block. Says whether it has answered.
    pub fn free_aside(&mut self, Aside { server, copy }: Aside) -> bool {
        let query = AsideQuery::Free(self.map.locate(copy.addr).shard, copy.addr);
        matches!(self.ask(server, &Query::Aside(query)), Some(Answer::Aside(_)))
    }
}
