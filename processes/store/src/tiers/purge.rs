//! Goes through the list of what flash holds, a few blocks at a time. Deleted volumes leave it, and
//! discards go to the front, since a full disk takes nothing that is ahead of them.
//!
//! A deleted block that comes up for demotion first reads as unwritten, and leaves that way.

use onecopy_wire::VolumeId;

use super::backing::Backing;
use crate::Store;

/// How many blocks of the clock are looked at in a turn.
const STEP: usize = 256;

/// A turn of the clock, in which these volumes' blocks leave it.
#[derive(Default)]
pub struct Purge {
    volumes: Vec<VolumeId>,
    blocks_left: usize,
    /// A discard has come since the last turn began, and may wait behind other blocks.
    pub may_find_discards: bool,
}

impl Purge {
    pub fn is_running(&self) -> bool {
        self.blocks_left > 0
    }
}

impl Backing {
    /// Call it before flash drops the volumes.
    pub fn drop_volumes(&mut self, flash: &Store, is_deleted: &dyn Fn(VolumeId) -> bool) {
        self.disk.drop_volumes(is_deleted);
        self.shadows.drop_volumes(is_deleted);
        for (_, addr) in self.unpublished.extract_if(|_, addr| is_deleted(addr.volume())) {
            self.residents.get_mut(&addr).expect("a staged block stays on flash").unpublished -= 1;
        }
        if let Some(round) = &mut self.round {
            self.clock.extend(round.withdraw(|addr| is_deleted(addr.volume())));
        }
        for volume in flash.volumes().into_iter().filter(|&volume| is_deleted(volume)) {
            self.purge.volumes.push(volume);
            self.purge.blocks_left = self.clock.len();
        }
    }

    /// Whether a full disk has stopped demotion, though some discard may be left.
    pub fn must_seek_discards(&self, flash: &Store) -> bool {
        self.purge.may_find_discards
            && !self.purge.is_running()
            && self.disk.is_full()
            && self.round.is_none()
            && !self.can_demote(flash)
    }

    pub fn purge_some(&mut self, flash: &Store) {
        if self.must_seek_discards(flash) {
            self.clock.extend(self.discards.drain(..));
            (self.purge.blocks_left, self.purge.may_find_discards) = (self.clock.len(), false);
        }
        for _ in 0..STEP.min(self.purge.blocks_left) {
            self.purge.blocks_left -= 1;
            let Some(addr) = self.clock.pop_front() else { continue };
            // A late write to a deleted volume is left to the next purge.
            if self.purge.volumes.contains(&addr.volume()) && self.residents[&addr].unpublished == 0
            {
                self.residents.remove(&addr);
            } else if self.is_discard(flash, addr) {
                self.discards.push(addr);
            } else {
                self.clock.push_back(addr);
            }
        }
        if !self.purge.is_running() {
            self.purge.volumes.clear();
        }
    }
}
