//! The results of writes that their nodes have not yet confirmed, so that a retry applies once.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize, Serializer};

use crate::gaps::Gaps;
use crate::nominees::Nominees;
use crate::{BlockAddr, Checksum, NodeId, Version, checksum};

/// Names a write across its retries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriteId {
    /// The writer.
    pub node: NodeId,
    /// Rises with each of the node's writes.
    pub number: u64,
    /// The node will never again send this shard a write with a lower number.
    pub confirmed_below: u64,
    /// Tells it from another write with the same number, as a restored node may make.
    pub fingerprint: Fingerprint,
}

/// A 64-bit hash of what a write does, and when it was first sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 8]);

impl Fingerprint {
    /// `content` is `None` for a discard.
    pub fn of(
        addr: BlockAddr,
        content: Option<Checksum>,
        if_version: Option<Version>,
        moment: u32,
    ) -> Self {
        let kind = u64::from(content.is_some()) << 1 | u64::from(if_version.is_some());
        let kind = u64::from(moment) << 2 | kind;
        let words = [kind, addr.0, content.unwrap_or_default().0, if_version.unwrap_or_default().0];
        Self(checksum(words.map(u64::to_le_bytes).as_flattened()).0.to_le_bytes())
    }
}

/// Says that a write was ordered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// See [`WriteId::number`].
    pub number: u64,
    /// See [`WriteId::fingerprint`].
    pub fingerprint: Fingerprint,
    /// What it was given.
    pub version: Version,
}

/// What a shard knows of an earlier attempt at a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// None was ordered.
    None,
    /// One was ordered at this version.
    Ordered(Version),
    /// Its receipt, if it had one, is gone.
    Unknown,
}

/// One node's part of [`Receipts`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    /// See [`WriteId::confirmed_below`].
    pub confirmed_below: u64,
    /// One for each write from there on.
    pub unconfirmed: Vec<Receipt>,
    /// The version of its last write.
    pub latest: Version,
}

/// One shard's receipts. Bounded: the writer that has been silent longest is forgotten first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "(BTreeMap<NodeId, Writer>, Version, Gaps, Nominees)")]
pub struct Receipts {
    /// Shared, as a failover copies every shard's receipts only to change another field.
    #[serde(serialize_with = "serialize_shared")]
    writers: Arc<BTreeMap<NodeId, Writer>>,
    /// The highest version among forgotten receipts.
    forgotten: Version,
    /// The versions that no write was given. They belong to the history, so a resync takes them along.
    pub gaps: Gaps,
    /// The last that a primary of this history proposed.
    pub nominees: Nominees,
    /// How many all the writers have.
    #[serde(skip_serializing)]
    total: usize,
}

fn serialize_shared<S: Serializer>(it: &Arc<impl Serialize>, out: S) -> Result<S::Ok, S::Error> {
    it.as_ref().serialize(out)
}

impl From<(BTreeMap<NodeId, Writer>, Version, Gaps, Nominees)> for Receipts {
    fn from(
        (writers, forgotten, gaps, nominees): (BTreeMap<NodeId, Writer>, Version, Gaps, Nominees),
    ) -> Self {
        Self { gaps, nominees, ..Self::from_parts(writers, forgotten) }
    }
}

impl Receipts {
    /// More than can be connected to a lane, so no burst of writers displaces one that will retry.
    pub const MAX_WRITERS: usize = 5120;
    /// Of one writer, from its oldest unconfirmed write on. A node sends no more than that.
    pub const MAX_UNCONFIRMED: usize = 1024;
    /// Of all writers together, so that they fit a frame.
    const MAX_TOTAL: usize = 30_720;
    /// While the recent writers have this many, each gets only a share of the room that is left.
    pub const CROWDED: usize = 16_384;
    /// The room past this is for writers that have fewer than [`Self::FEW`].
    const SHARED: usize = 21_504;
    const FEW: usize = 8;
    /// A writer may have one receipt for so many free places. So however many have filled the
    /// table, and died, the next gets about as many as each of them had.
    const FREE_FOR_EACH: usize = 16;

    /// The writers, and the highest version among forgotten receipts, for a store to keep.
    pub fn parts(&self) -> (&BTreeMap<NodeId, Writer>, Version) {
        (&self.writers, self.forgotten)
    }

    /// How many all the writers have.
    pub fn count(&self) -> usize {
        self.total
    }

    /// The reverse of [`Self::parts`].
    pub fn from_parts(writers: BTreeMap<NodeId, Writer>, forgotten: Version) -> Self {
        let total = writers.values().map(|writer| writer.unconfirmed.len()).sum();
        Self { writers: writers.into(), forgotten, total, ..Self::default() }
    }

    /// Records that `id` was ordered at `version`.
    pub fn record(&mut self, id: WriteId, version: Version) {
        let writers = Arc::make_mut(&mut self.writers);
        let writer = writers.entry(id.node).or_default();
        self.total -= writer.unconfirmed.len();
        writer.confirmed_below = writer.confirmed_below.max(id.confirmed_below);
        writer.unconfirmed.retain(|receipt| receipt.number >= id.confirmed_below);
        writer.unconfirmed.push(Receipt {
            number: id.number,
            fingerprint: id.fingerprint,
            version,
        });
        writer.latest = version;
        if writer.unconfirmed.len() > Self::MAX_UNCONFIRMED {
            self.forgotten = self.forgotten.max(writer.unconfirmed.remove(0).version);
        }
        self.total += writer.unconfirmed.len();
        while writers.len() > Self::MAX_WRITERS || self.total > Self::MAX_TOTAL {
            let by_age = writers.iter().map(|(&node, writer)| (writer.latest, node));
            let (latest, node) = by_age.min().expect("there are writers");
            self.forgotten = self.forgotten.max(latest);
            self.total -= writers.remove(&node).map_or(0, |it| it.unconfirmed.len());
        }
    }

    /// Whether recording `id` leaves room for every writer whose last write came after `old`.
    /// There is always room for a writer's oldest open write, but only for one of that number.
    pub fn has_room_for(&self, id: WriteId, old: Version) -> bool {
        if self.total < Self::CROWDED {
            return true;
        }
        let own = self.writers.get(&id.node).map_or(&[][..], |writer| &writer.unconfirmed);
        if id.number == id.confirmed_below && own.iter().all(|it| it.number != id.number) {
            return true;
        }
        let own = own.iter().filter(|it| it.number >= id.confirmed_below).count();
        let limit = match own < Self::FEW {
            true => Self::MAX_TOTAL - Self::MAX_WRITERS,
            false => Self::SHARED.saturating_sub(own * Self::FREE_FOR_EACH).max(Self::CROWDED),
        };
        let others = self.writers.iter().filter(|(node, it)| **node != id.node && it.latest > old);
        own + others.map(|(_, writer)| writer.unconfirmed.len()).sum::<usize>() < limit
    }

    /// Confirms all the writes of a node that has closed. A copy of it that retries one gets
    /// "outcome unknown".
    pub fn confirm_all(&mut self, node: NodeId) {
        if let Some(writer) = Arc::make_mut(&mut self.writers).get_mut(&node) {
            self.total -= writer.unconfirmed.len();
            let ends = std::mem::take(&mut writer.unconfirmed)
                .into_iter()
                .map(|it| it.number.saturating_add(1));
            writer.confirmed_below = ends.fold(writer.confirmed_below, u64::max);
        }
    }

    /// Drops the receipt of a write that has been undone, so that a retry applies it anew.
    pub fn withdraw(&mut self, version: Version) {
        for writer in Arc::make_mut(&mut self.writers).values_mut() {
            self.total -= writer.unconfirmed.extract_if(.., |it| it.version == version).count();
        }
    }

    /// Drops the receipt of a write that may be undone, so that a retry gets "outcome unknown".
    pub fn forget(&mut self, version: Version) {
        self.withdraw(version);
        self.forgotten = self.forgotten.max(version);
    }

    /// Without any, so that a retry of a write up to `position` gets "outcome unknown".
    #[must_use]
    pub fn forgotten_up_to(self, position: Version) -> Self {
        Self { writers: Arc::default(), total: 0, forgotten: position.max(self.forgotten), ..self }
    }

    /// The version of a write whose receipt is still kept.
    pub fn version_of(&self, node: NodeId, number: u64, it: Fingerprint) -> Option<Version> {
        let is_its = |receipt: &&Receipt| (receipt.number, receipt.fingerprint) == (number, it);
        Some(self.writers.get(&node)?.unconfirmed.iter().rfind(is_its)?.version)
    }

    /// Looks for an earlier attempt at a write, which must have followed the version `after`.
    pub fn find(&self, id: WriteId, after: Version) -> Attempt {
        let version = self.version_of(id.node, id.number, id.fingerprint);
        version.map_or_else(|| self.without_receipt(id, after), Attempt::Ordered)
    }

    /// The same, for a write that is known to have no receipt here.
    pub fn without_receipt(&self, id: WriteId, after: Version) -> Attempt {
        if self.writers.get(&id.node).is_some_and(|writer| id.number < writer.confirmed_below) {
            return Attempt::Unknown;
        }
        if after < self.forgotten { Attempt::Unknown } else { Attempt::None }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::{self, MAX_FRAME};

    /// A known issue: any table that fits a frame forgets some writer.
    #[test]
    #[should_panic(expected = "its outcome is unknown")]
    fn a_retry_is_judged_after_more_writers_than_a_shard_remembers() {
        let (number, confirmed_below, fingerprint) = Default::default();
        let write_of = |node| WriteId { node: NodeId(node), number, confirmed_below, fingerprint };
        let mut receipts = Receipts::default();
        for node in 1..=Receipts::MAX_WRITERS as u64 + 1 {
            receipts.record(write_of(node), Version(node));
        }
        assert_eq!(
            receipts.find(write_of(0), Version::ZERO),
            Attempt::None,
            "its outcome is unknown"
        );
    }

    #[test]
    fn a_copy_shares_the_writers_until_either_changes_them() {
        let (number, confirmed_below, fingerprint) = Default::default();
        let write_of = |node| WriteId { node: NodeId(node), number, confirmed_below, fingerprint };
        let mut receipts = Receipts::default();
        receipts.record(write_of(1), Version(1));
        let copy = receipts.clone();
        assert!(std::ptr::eq(copy.parts().0, receipts.parts().0));
        receipts.record(write_of(2), Version(2));
        assert_eq!([&copy, &receipts].map(|it| it.parts().0.len()), [1, 2]);
    }

    /// A resync begins with them, and a frame that is too long would end its link every time.
    #[test]
    fn they_fit_a_frame_whatever_bursts_their_writers_left_unconfirmed() {
        const LARGE: u64 = 1 << 63;
        for (burst, writers) in [(1, 5200), (6, 5200), (7, 5200), (47, 1100), (2000, 50)] {
            let (mut receipts, mut version) = (Receipts::default(), Version(LARGE));
            (0..2 * Gaps::MAX).for_each(|_| receipts.gaps.add(version, version));
            let id = |node, number| WriteId {
                node: NodeId(node),
                number,
                confirmed_below: LARGE,
                fingerprint: Fingerprint::default(),
            };
            for node in LARGE..LARGE + writers {
                for number in LARGE..LARGE + burst {
                    version = version.next();
                    receipts.record(id(node, number), version);
                }
                if node % (writers / 40) == 0 || node == LARGE + writers - 1 {
                    let encoded = frame::framed(&receipts);
                    assert!(encoded.len() < MAX_FRAME - 4096, "{} bytes", encoded.len());
                    assert_eq!(
                        frame::decode(&encoded[frame::PREFIX..]).ok().as_ref(),
                        Some(&receipts)
                    );
                }
                assert_eq!(
                    receipts.find(id(node, LARGE + burst - 1), version),
                    Attempt::Ordered(version)
                );
            }
            assert_eq!(receipts.find(id(LARGE, LARGE), Version(LARGE)), Attempt::Unknown);
        }
    }

    #[test]
    fn a_writer_gets_a_share_of_a_table_that_others_have_filled() {
        for (writers, at_once, least) in [(20, 20, 256), (200, 200, 64), (36, 1, 64)] {
            let (mut receipts, mut version) = (Receipts::default(), Version::ZERO);
            let mut write = |node, number| {
                let (node, fingerprint) = (NodeId(node), Fingerprint::default());
                let id = WriteId { node, number, confirmed_below: 0, fingerprint };
                version = version.next();
                receipts.has_room_for(id, Version::ZERO).then(|| receipts.record(id, version))
            };
            for first in (1..=writers).step_by(at_once as usize) {
                for number in 0..1000 {
                    (first..first + at_once).for_each(|node| _ = write(node, number));
                }
            }
            let share = (0..1000).map_while(|number| write(0, number)).count();
            assert!(share >= least, "{share} after {writers} writers");
            assert_eq!(receipts.forgotten, Version::ZERO);
        }
    }

    #[test]
    fn all_the_nodes_that_a_lane_admits_keep_their_receipts_however_deep_they_write() {
        let (mut receipts, mut version) = (Receipts::default(), Version::ZERO);
        for node in (0..4096).map(NodeId) {
            let fingerprint = Fingerprint::default();
            for number in 0..16 {
                let id = WriteId { node, number, confirmed_below: 0, fingerprint };
                if !receipts.has_room_for(id, Version::ZERO) {
                    break;
                }
                version = version.next();
                receipts.record(id, version);
            }
        }
        assert_eq!((receipts.writers.len(), receipts.forgotten), (4096, Version::ZERO));
    }
}
