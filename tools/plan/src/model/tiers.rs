//! A node's frames and a server's RAM, as slots of page numbers under the production policies.

use onecopy_policy::{FramePolicy, RamPolicy};
use onecopy_wire::BlockAddr;

#[derive(Clone, Copy, Default)]
pub(super) struct Frame {
    pub page: u32,
    pub hits: u8,
    pub recent_hits: u8,
    credit: u8,
}

pub(super) struct Frames {
    pub frames: Vec<Frame>,
    vacant: Vec<u32>,
    policy: FramePolicy,
}

impl Frames {
    pub fn new(capacity: u32) -> Self {
        Self {
            frames: vec![Frame::default(); capacity as usize],
            vacant: (0..capacity).rev().collect(),
            policy: FramePolicy::new(capacity),
        }
    }

    pub fn hit(&mut self, index: u32) {
        let frame = &mut self.frames[index as usize];
        frame.hits = frame.hits.saturating_add(1);
        frame.recent_hits = frame.recent_hits.saturating_add(1);
        frame.credit = FramePolicy::MAX_CREDIT.min(frame.credit + 1);
    }

    /// Returns the page's frame, and the frame that was evicted for it.
    pub fn install(&mut self, page: u32, is_proven: bool) -> (u32, Option<Frame>) {
        let evicted = self.vacant.is_empty().then(|| {
            let victim = self.policy.victim(|index| {
                let credit = &mut self.frames[index as usize].credit;
                std::mem::replace(credit, credit.saturating_sub(1)) > 0
            });
            self.remove(victim);
            self.frames[victim as usize]
        });
        let index = self.vacant.pop().expect("room was made");
        self.frames[index as usize] = Frame { page, ..Frame::default() };
        self.policy.insert(index, is_proven);
        (index, evicted)
    }

    pub fn remove(&mut self, index: u32) {
        self.policy.remove(index);
        self.vacant.push(index);
    }
}

pub(super) struct Ram {
    pages: Vec<u32>,
    pub vacant: Vec<u32>,
    pub policy: RamPolicy,
}

impl Ram {
    pub fn new(capacity: u32) -> Self {
        Self {
            pages: vec![0; capacity as usize],
            vacant: (0..capacity).rev().collect(),
            policy: RamPolicy::new(capacity as usize),
        }
    }

    /// Returns the page's slot and the page that lost it, unless the policy declines.
    pub fn insert(&mut self, page: u32, addr: BlockAddr) -> Option<(u32, Option<u32>)> {
        let rank = self.policy.offer(addr);
        let vacant = self.vacant.pop();
        let slot = vacant.or_else(|| self.policy.victim(rank, |_| true))?;
        let former = std::mem::replace(&mut self.pages[slot as usize], page);
        self.policy.place(slot, rank);
        Some((slot, vacant.is_none().then_some(former)))
    }
}
