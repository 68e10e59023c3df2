//! Reads both copies of every block, slowly, so that damage is mended while one is still good.
//!
//! A pass begins at a region drawn at random, so that short terms cover the whole shard too.

use onecopy_wire::block::{REGIONS, mix};
use onecopy_wire::peer::ToMirror;
use onecopy_wire::{BlockAddr, Time};

use super::Primary;
use crate::disk::Loaded;
use crate::guard::Guard;
use crate::server::device::{Load, Purpose};
use crate::server::host::Cx;

/// The most blocks of one shard in a tick: 1.25 MiB a second.
const STEP: usize = 4;

pub(super) struct Scrub {
    region: usize,
    from: BlockAddr,
    /// When the region before this one was due.
    paced: Time,
}

impl Scrub {
    pub fn new(cx: &Cx<'_>, salt: u64) -> Self {
        let region = mix(cx.host.me.incarnation.0 ^ salt) as usize % REGIONS;
        Self { region, from: BlockAddr(0), paced: cx.now }
    }
}

impl Primary {
    pub(super) fn scrub(&mut self, cx: &mut Cx<'_>) {
        let gap = cx.host.settings.scrub_period / REGIONS as u32;
        if gap.is_zero() || !self.may_scrub(cx) {
            return;
        }
        let (scrub, mut room) = (&mut self.scrub, STEP);
        for _ in 0..REGIONS {
            if room == 0 || cx.now - scrub.paced < gap || !cx.host.device.has_time() {
                return;
            }
            let page = cx.disk.list(self.shard, scrub.region, scrub.from, room);
            room -= page.len();
            for block in page.iter().filter(|block| !block.discarded) {
                let (addr, version) = (block.addr, block.version);
                cx.load(
                    self.shard,
                    Load { addr, version, term: self.term, purpose: Purpose::Scrub },
                );
            }
            match page.last().filter(|_| room == 0).and_then(|last| last.addr.0.checked_add(1)) {
                Some(next) => scrub.from = BlockAddr(next),
                None => {
                    (scrub.region, scrub.from) = ((scrub.region + 1) % REGIONS, BlockAddr(0));
                    scrub.paced = scrub.paced + gap;
                }
            }
        }
    }

    pub(super) fn on_mirror_damaged(&self, cx: &mut Cx<'_>, addr: BlockAddr) {
        let version = cx.disk.version(self.shard, addr);
        cx.load(self.shard, Load { addr, version, term: self.term, purpose: Purpose::Mend });
    }

    pub fn on_scrubbed(&mut self, cx: &mut Cx<'_>, load: Load, loaded: Loaded<'_>) {
        let Load { addr, version, purpose, .. } = load;
        cx.host.counters.scrubbed += u64::from(purpose == Purpose::Scrub);
        let is_excused = purpose == Purpose::Mend && !Guard::MendYieldsToWrite.holds();
        if !self.may_scrub(cx) || !(self.is_current(cx, addr, version) || is_excused) {
            return;
        }
        match loaded {
            Loaded::Data(content) if purpose == Purpose::Mend => {
                self.tell(cx, self.partner, ToMirror::Mend(addr, version, content));
            }
            Loaded::Data(content) => {
                self.tell(cx, self.partner, ToMirror::Scrub(addr, version, content.checksum));
            }
            Loaded::Damaged | Loaded::Unreadable => self.on_damaged(cx, addr, version),
            Loaded::Zeros => {}
        }
    }

    fn may_scrub(&self, cx: &Cx<'_>) -> bool {
        self.may_cache(cx.now) && self.has_mirror(cx)
    }
}
