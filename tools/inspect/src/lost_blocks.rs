//! Lists the blocks of which no server in service has a good copy.

use std::collections::{BTreeMap, BTreeSet};

use onecopy_cluster::ClusterFile;
use onecopy_net::admin::DEFAULT_TIMEOUT;
use onecopy_wire::inspect::{Answer, PAGE, Query};
use onecopy_wire::map::{Volume, Volumes};
use onecopy_wire::{BlockAddr, ServerId, ShardId, VolumeId};
use roaring::{MultiOps, RoaringTreemap};

use crate::census::{Census, Silence, dial};
use crate::status::ANSWER_TIMEOUT;

/// The blocks that reads or the scrub have found lost.
#[derive(Debug, Default)]
pub struct LostBlocks {
    /// Their numbers.
    pub by_volume: BTreeMap<VolumeId, RoaringTreemap>,
    /// The shards whose primary did not say, so that the list may lack some of theirs.
    pub unknown: Vec<ShardId>,
    /// The shards with blocks that no in-sync server in reach can read, and that another may yet supply.
    pub undecided: Vec<ShardId>,
    /// The clones' parents whose cut a shard has lost, and the flattened clones whose seal.
    pub parents_without_cut: BTreeSet<VolumeId>,
}

/// The clones that are among `parents`, or read through one.
pub fn heirs_of<'a>(volumes: &'a Volumes, parents: &BTreeSet<VolumeId>) -> Vec<&'a Volume> {
    let is_heir = |id| {
        let others = volumes.ancestors(id).flat_map(|it| [it.volume, it.snapshot]);
        others.chain([id]).any(|it| parents.contains(&it))
    };
    volumes.by_id.values().filter(|it| is_heir(it.id)).collect()
}

pub(crate) fn parents_without_cut(census: &Census) -> BTreeSet<VolumeId> {
    census.present().flat_map(|it| &it.parents_without_cut.0).copied().collect()
}

/// Asks each shard's in-sync servers. It needs no coordinator.
pub fn lost_blocks(file: &ClusterFile) -> LostBlocks {
    let (census, mut lost) = (Census::take(file, ANSWER_TIMEOUT), LostBlocks::default());
    lost.parents_without_cut = parents_without_cut(&census);
    for entry in &census.map.shards {
        let account = |member| Some((member, census.account(Some(member), entry.shard)?.damage));
        let holders = Vec::from_iter(entry.in_sync().filter_map(account));
        let all_damaged = holders.iter().all(|(_, damage)| damage.damaged > 0);
        let (mut is_known, mut lists) = (false, Vec::new());
        for (member, damage) in holders {
            let list = match all_damaged || damage.lost > 0 {
                true => Damaged::ask(file, member.server, entry.shard),
                false => Ok(Damaged::default()),
            };
            is_known |= list.is_ok() && entry.primary == Some(member);
            lists.extend(list);
        }
        let found = lists.iter().map(|it| &it.lost).union();
        let unreadable = lists.iter().map(|it| &it.all).intersection();
        lost.unknown.extend((!is_known).then_some(entry.shard));
        lost.undecided.extend((!unreadable.is_subset(&found)).then_some(entry.shard));
        for addr in found.into_iter().map(BlockAddr) {
            lost.by_volume.entry(addr.volume()).or_default().insert(addr.block());
        }
    }
    lost
}

/// The addresses of the blocks that one server cannot read.
#[derive(Default)]
struct Damaged {
    all: RoaringTreemap,
    lost: RoaringTreemap,
}

impl Damaged {
    fn ask(file: &ClusterFile, server: ServerId, shard: ShardId) -> Result<Self, Silence> {
        let entry = file.server(server).expect("it has answered the census");
        let (mut link, mut after) = (dial(file, entry, DEFAULT_TIMEOUT)?, None);
        let mut damaged = Self::default();
        loop {
            let page = match link.ask(&Query::Damaged { shard, after })? {
                Answer::Damaged(page) => page,
                other => return Err(other.into()),
            };
            damaged.all.extend(page.iter().map(|it| it.addr.0));
            damaged.lost.extend(page.iter().filter(|it| it.is_lost).map(|it| it.addr.0));
            after = page.get(PAGE - 1).map(|it| it.addr);
            if after.is_none() {
                return Ok(damaged);
            }
        }
    }
}
