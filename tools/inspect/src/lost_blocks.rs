//! Lists the blocks of which no server in service has a good copy.

use std::collections::BTreeMap;

use onecopy_cluster::ClusterFile;
use onecopy_net::admin::DEFAULT_TIMEOUT;
use onecopy_wire::inspect::{Answer, PAGE, Query};
use onecopy_wire::{BlockAddr, ServerId, ShardId, VolumeId};
use roaring::RoaringTreemap;

use crate::census::{Census, Silence, dial};
use crate::status::PATIENCE;

/// The blocks that reads or the scrub have found lost.
#[derive(Debug, Default)]
pub struct LostBlocks {
    /// Their numbers.
    pub by_volume: BTreeMap<VolumeId, RoaringTreemap>,
    /// The shards whose primary did not say, so that the list may lack some of theirs.
    pub unknown: Vec<ShardId>,
}

/// Asks each shard's in-sync servers. It needs no coordinator.
pub fn lost_blocks(file: &ClusterFile) -> LostBlocks {
    let (census, mut lost) = (Census::take(file, PATIENCE), LostBlocks::default());
    for entry in &census.map.shards {
        let mut is_known = false;
        for member in entry.in_sync() {
            let Some(account) = census.account(Some(member), entry.shard) else { continue };
            let has_said =
                account.damage.lost == 0 || lost.ask(file, member.server, entry.shard).is_ok();
            is_known |= has_said && entry.primary == Some(member);
        }
        lost.unknown.extend((!is_known).then_some(entry.shard));
    }
    lost
}

impl LostBlocks {
    fn ask(&mut self, file: &ClusterFile, server: ServerId, shard: ShardId) -> Result<(), Silence> {
        let entry = file.server(server).expect("it has answered the census");
        let (mut link, mut after) = (dial(file, entry, DEFAULT_TIMEOUT)?, None);
        loop {
            let page = match link.ask(&Query::Owed { shard, after })? {
                Answer::Owed(page) => page,
                other => return Err(other.into()),
            };
            page.iter().filter(|it| it.is_lost).for_each(|it| self.insert(it.addr));
            after = page.get(PAGE - 1).map(|it| it.addr);
            if after.is_none() {
                return Ok(());
            }
        }
    }

    fn insert(&mut self, addr: BlockAddr) {
        self.by_volume.entry(addr.volume()).or_default().insert(addr.block());
    }
}
