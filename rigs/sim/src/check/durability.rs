//! Whatever a caller has seen is sealed on every disk that the committed map calls in sync.
//!
//! That can stop being true only when a caller sees more, the map changes or a disk changes, so it
//! is checked at those three moments.

use onecopy_wire::{BlockAddr, Member, Version};

use super::{Promise, Verdict, ensure};
use crate::Sim;
use crate::model::disk::LOST;
use crate::model::image::Cell;
use crate::stamp::Stamp;

impl Sim {
    pub(crate) fn check_saved(&self, addr: BlockAddr) -> Verdict {
        let entry = self.map().locate(addr);
        let latest = self.world.history.latest(addr);
        let seen = self.world.history.stamp_at(addr, latest);
        let is_seen = |it: Cell| seen.is_none_or(|seen| seen == it.stamp.unwrap_or(Stamp::ZEROS));
        if self.map().volumes.is_deleted(addr.volume())
            || self.ruined.contains(&entry.shard)
            || latest == Version::INHERITED
        {
            return Ok(());
        }
        for member in entry.in_sync().filter(|&member| self.has_its_disk(member)) {
            let disk = &self.servers[member.server.0 as usize].disk;
            let cell = disk.durable.shard(entry.shard).cell(addr);
            let same = match cell.is_good() {
                false => {
                    // An interrupted resync can leave a missing version over the copy that it keeps.
                    let mut kept = disk.durable.shard(entry.shard).replaced(addr, cell.version);
                    self.is_harmed(addr, cell.version)
                        || cell.is_missing() && kept.any(|it| it.is_good() && is_seen(it))
                        || cell.is_missing() && self.may_be_withheld(addr, cell.version)
                }
                true => is_seen(cell),
            };
            let held = cell.version > latest || cell.version == latest && same;
            ensure(held, Promise::Saved, || {
                let server = member.server;
                format!("{addr:?} was seen at {latest:?}, but in-sync s{server} has {cell:?}")
            })?;
            let is_sealed = disk.sealed_cell(entry.shard, addr).version >= latest;
            let is_excused = entry.mirror.is_some() && !self.world.config.checks_seals_of_pairs;
            ensure(is_sealed || is_excused, Promise::Saved, || {
                format!("{addr:?} was seen at {latest:?}, which s{} has not sealed", member.server)
            })?;
            // A node would report it at the next change of term, and stop the shard for nothing.
            let is_skipped = disk.durable.shard(entry.shard).state.receipts.gaps.contains(latest);
            ensure(!is_skipped || latest < entry.loss_accepted_below, Promise::Progress, || {
                format!("s{} has {addr:?} at {latest:?}, which it takes for lost", member.server)
            })?;
        }
        Ok(())
    }

    /// A disk that has long been seen to give no block back takes no write as a shard's only copy.
    pub(crate) fn check_doomed_writes(&mut self, at: usize) -> Verdict {
        for shard in std::mem::take(&mut self.servers[at].disk.doomed_writes) {
            let entry = &self.map().shards[shard.0 as usize];
            let is_alone = entry.in_sync().all(|it| it.server.0 as usize == at);
            ensure(!is_alone, Promise::Saved, || {
                format!("s{at} takes a write of shard {shard} alone, though it fails every read")
            })?;
        }
        Ok(())
    }

    /// A write that its disk has lost commits only if that is mended, or another disk has stored it.
    pub(crate) fn check_lost_commits(&mut self, at: usize) -> Verdict {
        for (addr, version) in std::mem::take(&mut self.servers[at].disk.lost_commits) {
            let shard = self.map().locate(addr).shard;
            let mut cells = Vec::from_iter(
                self.servers.iter().map(|it| it.disk.durable.shard(shard).cell(addr)),
            );
            let own = cells.swap_remove(at);
            let is_lost = own.version == version
                && own.harm == Some(LOST)
                && self.world.config.checks_lone_commits;
            cells.extend(self.clone_image().map(|it| it.shard(shard).cell(addr)));
            ensure(
                !is_lost || cells.iter().any(|it| it.version >= version),
                Promise::Saved,
                || format!("s{at} commits {addr:?} {version:?} alone, though its disk has lost it"),
            )?;
        }
        Ok(())
    }

    /// Whether the server still has the disk that this run of it wrote to.
    pub(crate) fn has_its_disk(&self, member: Member) -> bool {
        self.servers[member.server.0 as usize].disk_users.contains(&member.incarnation)
    }
}
