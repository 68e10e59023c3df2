//! Lists the checksums in the index, so that an audit can compare two disks without reading them.

use onecopy_protocol::slices::SLICE;
use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::ChecksumPage;
use onecopy_wire::{BlockAddr, ShardId};

use super::Tiers;

impl Tiers {
    /// A slice of a shard's blocks, from a region and an address in it on.
    pub fn checksums(&self, shard: ShardId, (first, mut from): (u16, BlockAddr)) -> ChecksumPage {
        let (mut page, mut room) = (ChecksumPage::default(), SLICE);
        for region in first..REGIONS as u16 {
            let mut blocks = self.list(shard, region.into(), from, room + 1);
            page.next = blocks.get(room).map(|it| (region, it.addr));
            blocks.truncate(room);
            room -= blocks.len();
            page.rows.extend(blocks.iter().filter_map(|block| {
                Some((block.addr, block.version, self.checksum(shard, block.addr)?))
            }));
            if page.next.is_some() {
                break;
            }
            from = BlockAddr(0);
        }
        page
    }
}
