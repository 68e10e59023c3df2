//! Compares the checksums that a shard's two disks have stored. Their digests cover only versions.

use std::collections::{BTreeSet, HashMap};

use onecopy_net::admin::ServerClient;
use onecopy_wire::inspect::{Answer, ChecksumPage, Query};
use onecopy_wire::{BlockAddr, ServerId, ShardId};

use crate::census::Silence;
use crate::watch::Borrowed;

/// A server, and why it gave no answer.
pub type Missed = (ServerId, Silence);

/// The regions in which one version of a block has two checksums. No write on its way explains that.
pub fn differing_regions(
    links: &mut [(ServerId, Borrowed<'_>); 2],
    shard: ShardId,
) -> Result<BTreeSet<usize>, Missed> {
    let (mut regions, mut next) = (BTreeSet::new(), Some(Default::default()));
    while let Some(from) = next {
        let [one, other] =
            links.each_mut().map(|(id, link)| page(link, shard, from).map_err(|why| (*id, why)));
        let (one, other) = (one?, other?);
        next = one.next.into_iter().chain(other.next).min();
        if one.rows == other.rows {
            continue;
        }
        let sums: HashMap<_, _> =
            one.rows.iter().map(|&(addr, at, sum)| ((addr, at), sum)).collect();
        for (addr, at, sum) in other.rows {
            regions.extend(sums.get(&(addr, at)).filter(|&&it| it != sum).map(|_| addr.region()));
        }
    }
    Ok(regions)
}

fn page(
    link: &mut ServerClient,
    shard: ShardId,
    from: (u16, BlockAddr),
) -> Result<ChecksumPage, Silence> {
    match link.ask(&Query::Checksums(shard, from))? {
        Answer::Checksums(page) if page.next.is_none_or(|next| next > from) => Ok(page),
        other => Err(other.into()),
    }
}
