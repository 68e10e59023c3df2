//! Frees the space of the shards that have moved away, a little at each tick, once their holders
//! have no more use for these copies.

use std::collections::BTreeMap;

use onecopy_protocol::guard::Guard;
use onecopy_wire::block::REGIONS;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::Receipts;
use onecopy_wire::{BlockAddr, ShardId, Version};

use crate::disk::{RecordId, ShardState};
use crate::lane::host::Cx;

/// How many blocks are forgotten in a tick.
const STEP: usize = 1024;

#[derive(Default)]
pub(crate) struct Leftovers {
    /// For each shard, the first region that may still have blocks.
    regions: BTreeMap<ShardId, usize>,
    /// The last step waits for this, so that a slow disk is not buried.
    staged: RecordId,
}

impl Leftovers {
    /// The entry does not involve this server.
    pub fn note(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        cx.meet_peers(entry);
        let state = cx.disk.state(entry.shard);
        // Coordinators that have forgotten this disk's term may have forgotten that it is needed.
        if *state == ShardState::default() || state.is_ahead_of(entry) {
            return;
        }
        if state.complete {
            let &ShardState { position, term, .. } = state;
            cx.stage(
                entry.shard,
                &Record::State { position, term, complete: false, receipts: None },
            );
        }
        if !entry.may_be_on(cx.host.me.server) || !Guard::FormerHolderKeepsBlocks.holds() {
            self.regions.entry(entry.shard).or_default();
        }
    }

    /// The shard is coming back, and its resync can use what is left.
    pub fn spare(&mut self, shard: ShardId) {
        if Guard::ReturningShardSpared.holds() {
            self.regions.remove(&shard);
        }
    }

    pub fn tick(&mut self, cx: &mut Cx<'_>) {
        let Some(mut first) = self.regions.first_entry().filter(|_| cx.is_durable(self.staged))
        else {
            return;
        };
        let (shard, region, mut room) = (*first.key(), first.get_mut(), STEP);
        while room > 0 && *region < REGIONS {
            let page = cx.disk.list(shard, *region, BlockAddr(0), room);
            room -= page.len();
            *region += usize::from(room > 0);
            for block in page {
                let unwritten =
                    Record::Copy { addr: block.addr, version: Version::ZERO, content: None };
                self.staged = cx.apply(shard, &unwritten);
            }
        }
        if room > 0 {
            // The state goes last, as it is what shows a restart that there is work left.
            let receipts = Some(Receipts::default());
            let (position, term) = Default::default();
            self.staged =
                cx.stage(shard, &Record::State { position, term, complete: false, receipts });
            first.remove();
            tracing::info!(shard = shard.0, "freed the space of a shard that has moved");
        }
    }
}
