//! Gathers the lanes' counts into a server's one report of its space, and says when that is news.

use std::collections::BTreeMap;

use onecopy_wire::LaneId;
use onecopy_wire::space::SpaceReport;

/// A change by less than one part in so many is not told.
const PRECISION: u64 = 256;

/// What the leader is to know of one server's space.
#[derive(Default)]
pub struct SpaceReporter {
    lanes: BTreeMap<LaneId, SpaceReport>,
    told: Option<SpaceReport>,
}

impl SpaceReporter {
    /// Takes the part of one of `lanes`. Once each has given one, returns the whole if it is news.
    pub fn note(&mut self, lane: LaneId, lanes: usize, part: SpaceReport) -> Option<&SpaceReport> {
        let mut whole =
            SpaceReport { blocks: BTreeMap::new(), unreached: Default::default(), ..part };
        self.lanes.insert(lane, part);
        if self.lanes.len() < lanes {
            return None;
        }
        for part in std::mem::take(&mut self.lanes).into_values() {
            whole.blocks.extend(part.blocks);
            whole.unreached.0.extend(part.unreached.0);
        }
        let is_news = self.told.as_ref().is_none_or(|told| differ(told, &whole));
        is_news.then(|| &*self.told.insert(whole))
    }

    /// What a new leader is told.
    pub fn last(&self) -> Option<&SpaceReport> {
        self.told.as_ref()
    }
}

fn differ(old: &SpaceReport, new: &SpaceReport) -> bool {
    let changes = old.blocks.values().zip(new.blocks.values()).map(|(old, &new)| old.abs_diff(new));
    old.is_nearly_full != new.is_nearly_full
        || old.unreached != new.unreached
        || !old.blocks.keys().eq(new.blocks.keys())
        || changes.sum::<u64>() > old.blocks.values().sum::<u64>() / PRECISION
        || old.space.capacity.abs_diff(new.space.capacity) > old.space.capacity / PRECISION
}

#[cfg(test)]
mod tests {
    use onecopy_wire::ShardId;

    use super::*;

    #[test]
    fn a_disk_that_doubles_in_a_million_steps_is_reported_under_200_times_and_always_whole() {
        let (mut reporter, mut reports) = (SpaceReporter::default(), 0);
        for blocks in 1_000_000..2_000_000 {
            let lane = blocks % 2;
            let blocks = [(ShardId(lane as u32), blocks)].into();
            let part = SpaceReport { blocks, ..SpaceReport::default() };
            if let Some(whole) = reporter.note(LaneId(lane as _), 2, part) {
                assert_eq!(whole.blocks.len(), 2);
                reports += 1;
            }
        }
        assert!((150..200).contains(&reports), "{reports}");
    }
}
