//! Has a suspect disk give each block back before it is left with the only copy.
//!
//! Trials tell only a disk that spoils most blocks. So a write that no mirror takes is turned away,
//! while its bytes go to a spare place and are read from there. Its next attempt takes that place.

use onecopy_protocol::guard::Guard;
use onecopy_protocol::health::{FIRST_BACK_OFF, LATE};
use onecopy_wire::{BlockAddr, Checksum, Content, ShardId, Time, Version};
use rustc_hash::FxHashMap;

use super::ReadKind;
use crate::lane::host::Cx;
use crate::lane::purpose::{Load, Purpose};

/// The most spare places that a lane has for them.
const MOST: usize = 1024;

/// Since when each place has been kept. `None` until it has been read.
pub(super) type LoneWrites = FxHashMap<(BlockAddr, Checksum), Option<Time>>;

impl Cx<'_> {
    /// Whether a write with no mirror may be ordered now. If not, this prepares for its next attempt.
    pub fn may_store_alone(
        &mut self,
        shard: ShardId,
        addr: BlockAddr,
        content: Content<'_>,
    ) -> bool {
        if !Guard::LoneWriteIsReadBack.holds() {
            return true;
        }
        let (places, key) = (&mut self.host.health.lone_writes, (addr, content.checksum));
        if self.disk.has_spare(addr, content.checksum) {
            places.remove(&key);
            return true;
        }
        if places.get(&key) != Some(&None) && places.len() < MOST {
            places.insert(key, None);
            let (term, purpose) =
                (self.disk.state(shard).term, Purpose::LoneWrite(content.checksum));
            let tag = self.note_load(Load { shard, addr, version: Version::ZERO, term, purpose });
            self.disk.write_and_read_back(shard, addr, content, tag);
        }
        false
    }

    pub fn on_lone_write_read(&mut self, key @ (addr, _): (BlockAddr, Checksum), is_back: bool) {
        self.count_read(ReadKind::ReadBack, !is_back);
        if is_back {
            self.disk.keep_spare();
            self.host.health.lone_writes.insert(key, Some(self.now));
            self.resume(addr.shard(self.host.shard_count));
        } else {
            self.host.health.lone_writes.remove(&key);
        }
    }

    /// Frees the places of the writes that have not come again. Call it at each tick.
    pub fn expire_lone_writes(&mut self) {
        for (addr, checksum) in take_expired(&mut self.host.health.lone_writes, self.now) {
            self.disk.free_spare(addr, checksum);
        }
    }
}

/// A write that has met a conflict or run out of time never comes again, and must not crowd others out.
fn take_expired(places: &mut LoneWrites, now: Time) -> impl Iterator<Item = (BlockAddr, Checksum)> {
    let life = if places.len() > MOST / 2 { LATE } else { FIRST_BACK_OFF };
    places.extract_if(move |_, kept| kept.is_some_and(|it| now - it > life)).map(|(key, _)| key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn places_are_freed_early_only_when_they_run_short() {
        for (count, age, freed) in [(8, 2 * LATE, 0), (MOST, LATE / 2, 0), (MOST, 2 * LATE, MOST)] {
            let place = |block| ((BlockAddr(block as u64), Checksum(0)), Some(Time::ZERO));
            let mut places = (0..count).map(place).collect();
            assert_eq!(take_expired(&mut places, Time::ZERO + age).count(), freed);
        }
    }
}
