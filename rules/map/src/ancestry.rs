//! Which maps a server may follow: only those that descend from all that its data rests on.
//!
//! A map that was set back gives out volumes' ids again, so a new volume would show a lost one's
//! blocks, and deleting it would erase them. The coordinators check a server's bookmark against their
//! log. These rules say what to show them, and what to check where there is no bookmark to show.

use onecopy_protocol::guard::Guard;
use onecopy_wire::ServerId;
use onecopy_wire::history::{Epoch, HistoryId, MapMark};
use onecopy_wire::map::{ClusterMap, MapUpdate, ShardEntry};
use onecopy_wire::version::ClusterVersion;

use crate::last_known::LastKnown;

/// What a starting server finds of its bookmark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Found {
    /// The directory is new, or the file was deleted.
    Nothing,
    /// The file cannot be read as one.
    Damaged,
    /// How far it had seen the map's history.
    Mark(MapMark),
}

/// Why a server must not start.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Objection {
    /// Its bookmark and its directories name different histories.
    TwoHistories,
    /// It needs its bookmark, which is damaged.
    BookmarkDamaged,
    /// It has shards and no bookmark.
    BookmarkMissing,
    /// Its store has a volume, a term or a version that the map never gave it.
    MapLost,
}

/// What a server's directories say of its past.
#[derive(Clone, Copy, Debug)]
pub struct Past {
    /// Its bookmark.
    pub found: Found,
    /// The version that its files may be in.
    pub version: ClusterVersion,
    /// The id of the epoch in which its data directory last ran.
    pub epoch: Option<u64>,
    /// The same for the disk behind that, if there is one.
    pub disk_tier_epoch: Option<u64>,
    /// Whether its store holds any.
    pub has_shards: bool,
}

impl Found {
    /// What the first map must descend from, if the directories are bound to `history`.
    pub fn starting_mark(self, history: Option<HistoryId>) -> Result<Option<MapMark>, Objection> {
        match self {
            Self::Mark(mark) if history.is_some_and(|it| it != mark.history) => {
                Err(Objection::TwoHistories)
            }
            Self::Mark(mark) => Ok(Some(mark)),
            Self::Nothing | Self::Damaged => Ok(history.map(MapMark::start_of)),
        }
    }
}

impl Past {
    /// Refuses a first map, of `epoch`, that may have been set back.
    pub fn check_first_map(
        self,
        mut map: ClusterMap,
        epoch: Epoch,
        is_store_ahead_of: impl FnOnce(&ClusterMap) -> bool,
    ) -> Result<(), Objection> {
        if map.version < self.version && Guard::MapKeepsVersion.holds() {
            return Err(Objection::MapLost);
        }
        let mut is_unknown = false;
        match self.found {
            Found::Mark(mark) if mark.epoch != Epoch::default() => {}
            // No map is set back within an epoch.
            _ if self.epoch == Some(epoch.id) => {}
            // New flash. The disk tier cannot vouch for one that holds something.
            Found::Nothing if !self.has_shards && self.disk_tier_epoch == Some(epoch.id) => {}
            Found::Damaged => return Err(Objection::BookmarkDamaged),
            // It has not run in this epoch, so it stores no volume that was made in it.
            _ if Guard::UnmarkedServerPredatesEpoch.holds() => {
                map.volumes.last_id = epoch.last_volume;
                // A copy of the cluster gives the same terms and versions to other bytes.
                is_unknown = self.found == Found::Nothing && self.has_shards;
            }
            _ => {}
        }
        if is_store_ahead_of(&map) {
            return Err(Objection::MapLost);
        }
        if is_unknown { Err(Objection::BookmarkMissing) } else { Ok(()) }
    }
}

/// Whether server `me` must sync its bookmark before it acts on `update`. The store vouches for a
/// new term, but not for a mirror that was dropped within one.
pub fn needs_sync(me: ServerId, known: &LastKnown, update: &MapUpdate) -> bool {
    let drops_mirror = |new: &ShardEntry| {
        let old = known.shards.get(&new.shard).filter(|old| old.term == new.term);
        let mirror = old.and_then(|old| old.mirror);
        new.has_in_sync(me) && mirror.is_some() && mirror != new.mirror
    };
    update.volumes.is_some()
        || update.servers.is_some()
        || !update.revoked.is_empty()
        || update.shards.iter().any(drops_mirror)
}
