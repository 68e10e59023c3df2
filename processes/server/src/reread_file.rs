//! Keeps the place of a pass over all of the disk.
//!
//! What the pass has read counts only for the very files that were closed with it, so the last
//! record names them, as the note of an orderly stop does. Any other gives only a place to begin.

use std::fs;
use std::path::Path;

use onecopy_server_rules::disk::{RESUMED_PASS, RereadPlace};
use onecopy_store::Health;
use onecopy_wire::ShardId;
use onecopy_wire::block::REGIONS;

use crate::record;

pub const NAME: &str = "blocks.reread";

/// The files if they are closed, and for each shard its id, the next region and how many are read.
type Stored = (Option<String>, Vec<(u32, u16, u16)>);

/// `None` if there has been no pass.
pub fn encode(health: &Health, closed_files: Option<String>) -> Option<Vec<u8>> {
    let pass = health.current_pass().max(RESUMED_PASS);
    let stored = |(shard, it): (&ShardId, &RereadPlace)| {
        (shard.0, it.region as u16, if it.pass == pass { it.regions_read as u16 } else { 0 })
    };
    let stored: Stored = (closed_files, health.reread_places().iter().map(stored).collect());
    (!stored.1.is_empty()).then(|| record::encode(&stored))
}

pub fn read_into(health: &Health, dir: &Path, closed_files: Option<String>) {
    let bytes = fs::read(dir.join(NAME)).unwrap_or_default();
    let (named, places): Stored = record::parse(&bytes).unwrap_or_default();
    let pass = if named.is_some() && named == closed_files { RESUMED_PASS } else { 0 };
    health.reread_places().extend(places.into_iter().map(|(shard, region, read)| {
        let (region, regions_read) = (usize::from(region) % REGIONS, REGIONS.min(read.into()));
        (ShardId(shard), RereadPlace { pass, region, regions_read })
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many regions the next process leaves out.
    fn left_out(pass: u32, closed: Option<&str>, found: Option<&str>) -> usize {
        let (dir, [before, after]) = (tempfile::tempdir().unwrap(), <[Health; 2]>::default());
        before.reread_places().insert(ShardId(3), RereadPlace { pass, region: 9, regions_read: 5 });
        fs::write(dir.path().join(NAME), encode(&before, closed.map(Into::into)).unwrap()).unwrap();
        read_into(&after, dir.path(), found.map(Into::into));
        let place = after.reread_places()[&ShardId(3)];
        assert_eq!(place.region, 9);
        if place.pass == RESUMED_PASS { place.regions_read } else { 0 }
    }

    #[test]
    fn only_the_current_pass_over_the_same_closed_files_counts() {
        assert_eq!(left_out(RESUMED_PASS, Some("a"), Some("a")), 5);
        assert_eq!(left_out(0, Some("a"), Some("a")), 0);
        for (closed, found) in [(Some("a"), Some("b")), (Some("a"), None), (None, None)] {
            assert_eq!(left_out(RESUMED_PASS, closed, found), 0);
        }
    }
}
