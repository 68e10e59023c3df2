//! Blocks that are written and never read, beside a set that fits in RAM.

use std::collections::BTreeMap;

use onecopy_policy::{Lookup, RamPolicy};
use onecopy_wire::BlockAddr;
use onecopy_wire::block::mix;

const SLOTS: usize = 2048;
const SET: u64 = SLOTS as u64 / 2;

struct Ram {
    policy: RamPolicy,
    slot_of: BTreeMap<BlockAddr, u32>,
    blocks: Vec<BlockAddr>,
    vacant: Vec<u32>,
}

impl Ram {
    fn evict(&mut self, addr: BlockAddr) {
        self.policy.note_eviction(addr, 0);
        let rank = self.policy.offer(addr);
        let slot = self.vacant.pop().or_else(|| {
            let victim = self.policy.victim(rank, |_| true)?;
            self.slot_of.remove(&self.blocks[victim as usize])
        });
        if let Some(slot) = slot {
            self.blocks[slot as usize] = addr;
            self.slot_of.insert(addr, slot);
            self.policy.place(slot, rank);
        }
    }

    fn read_and_evict(&mut self, addr: BlockAddr) -> bool {
        let slot = self.slot_of.remove(&addr);
        self.vacant.extend(slot);
        self.policy.note_read(addr, if slot.is_some() { Lookup::Hit } else { Lookup::Miss });
        self.evict(addr);
        slot.is_some()
    }
}

#[test]
fn a_bulk_load_of_any_speed_leaves_a_set_that_is_read_in_ram() {
    for writes_per_read in [1, 3, 30, 300] {
        let (blocks, vacant) = (vec![BlockAddr(0); SLOTS], (0..SLOTS as u32).collect());
        let mut ram =
            Ram { policy: RamPolicy::new(SLOTS), slot_of: BTreeMap::new(), blocks, vacant };
        let (mut picks, mut unread) =
            ((0..).map(|it| BlockAddr(mix(it) % SET)), (SET..).map(BlockAddr));
        (0..SET).for_each(|block| ram.evict(BlockAddr(block)));
        picks.by_ref().take(2 * SLOTS).for_each(|addr| assert!(ram.read_and_evict(addr)));
        let hits = picks.take(2 * SLOTS).filter(|&addr| {
            unread.by_ref().take(writes_per_read).for_each(|it| ram.evict(it));
            ram.read_and_evict(addr)
        });
        let percent = hits.count() * 100 / (2 * SLOTS);
        assert!(percent >= 95, "{percent}% hits at {writes_per_read} writes for each read");
    }
}
