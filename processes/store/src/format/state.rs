//! A shard's state as it is stored. The protocol's own types may change without changing these.

use onecopy_server_rules::disk::ShardState;
use onecopy_wire::gaps::Gaps;
use onecopy_wire::nominees::Nominees;
use onecopy_wire::receipts::{Fingerprint, Receipt, Receipts, WriteId, Writer};
use onecopy_wire::{NodeId, ServerId, Term, Version};
use serde::{Deserialize, Serialize};

/// What a write adds to its shard's receipts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoredWrite {
    #[serde(with = "postcard::fixint::le")]
    node: u64,
    number: u64,
    confirmed_below: u64,
    fingerprint: [u8; 8],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredState {
    term: u64,
    position: u64,
    complete: bool,
    /// The newest version of a discarded block that the index has forgotten. None ever is, so far.
    pub forgotten_blocks: u64,
    forgotten_receipts: u64,
    writers: Vec<StoredWriter>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StoredWriter {
    #[serde(with = "postcard::fixint::le")]
    node: u64,
    confirmed_below: u64,
    latest: u64,
    receipts: Vec<StoredReceipt>,
}

#[derive(Debug, Serialize, Deserialize)]
struct StoredReceipt {
    number: u64,
    version: u64,
    fingerprint: [u8; 8],
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredGaps {
    between: Vec<(u64, u64)>,
    lost: u64,
}

impl From<&Gaps> for StoredGaps {
    fn from(Gaps { between, lost }: &Gaps) -> Self {
        Self { between: between.iter().map(|(from, to)| (from.0, to.0)).collect(), lost: lost.0 }
    }
}

impl From<StoredGaps> for Gaps {
    fn from(StoredGaps { between, lost }: StoredGaps) -> Self {
        let between = between.into_iter().map(|(from, to)| (Version(from), Version(to))).collect();
        Self { between, lost: Version(lost) }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StoredNominees {
    revision: u64,
    epoch: u64,
    servers: Vec<u32>,
}

impl From<&Nominees> for StoredNominees {
    fn from(&Nominees { revision, epoch, ref servers }: &Nominees) -> Self {
        Self { revision, epoch, servers: servers.iter().map(|it| it.0).collect() }
    }
}

impl From<StoredNominees> for Nominees {
    fn from(StoredNominees { revision, epoch, servers }: StoredNominees) -> Self {
        Self { revision, epoch, servers: servers.into_iter().map(ServerId).collect() }
    }
}

impl From<WriteId> for StoredWrite {
    fn from(WriteId { node, number, confirmed_below, fingerprint }: WriteId) -> Self {
        Self { node: node.0, number, confirmed_below, fingerprint: fingerprint.0 }
    }
}

impl From<StoredWrite> for WriteId {
    fn from(StoredWrite { node, number, confirmed_below, fingerprint }: StoredWrite) -> Self {
        Self { node: NodeId(node), number, confirmed_below, fingerprint: Fingerprint(fingerprint) }
    }
}

impl From<&ShardState> for StoredState {
    fn from(state: &ShardState) -> Self {
        Self::with_writers(state, |_, _| true)
    }
}

impl StoredState {
    pub fn with_writers(state: &ShardState, is_chosen: impl Fn(&NodeId, &Writer) -> bool) -> Self {
        let ShardState { position, term, complete, receipts } = state;
        let writer = |(node, writer): (&NodeId, &Writer)| StoredWriter {
            node: node.0,
            confirmed_below: writer.confirmed_below,
            latest: writer.latest.0,
            receipts: Vec::from_iter(writer.unconfirmed.iter().map(
                |&Receipt { number, fingerprint, version }| StoredReceipt {
                    number,
                    version: version.0,
                    fingerprint: fingerprint.0,
                },
            )),
        };
        let (writers, forgotten) = receipts.parts();
        Self {
            term: term.0,
            position: position.0,
            complete: *complete,
            forgotten_blocks: 0,
            forgotten_receipts: forgotten.0,
            writers: writers.iter().filter(|it| is_chosen(it.0, it.1)).map(writer).collect(),
        }
    }

    /// Keeps the `earlier` writers that it does not name, unless they are `gone`.
    pub fn on_top_of(self, earlier: Receipts, gone: &[u64]) -> ShardState {
        let state = ShardState::from(self);
        let ((changed, forgotten), before) = (state.receipts.parts(), earlier.parts());
        // A start may replay very many barriers.
        if changed.is_empty() && gone.is_empty() && forgotten == before.1 {
            return ShardState { receipts: earlier, ..state };
        }
        let mut writers = before.0.clone();
        gone.iter().for_each(|&node| _ = writers.remove(&NodeId(node)));
        writers.extend(changed.clone());
        ShardState { receipts: Receipts::from_parts(writers, forgotten), ..state }
    }
}

impl From<StoredState> for ShardState {
    fn from(stored: StoredState) -> Self {
        let writer = |StoredWriter { node, confirmed_below, latest, receipts }| {
            let receipt = |StoredReceipt { number, version, fingerprint }| Receipt {
                number,
                fingerprint: Fingerprint(fingerprint),
                version: Version(version),
            };
            let unconfirmed = receipts.into_iter().map(receipt).collect();
            (NodeId(node), Writer { confirmed_below, unconfirmed, latest: Version(latest) })
        };
        let writers = stored.writers.into_iter().map(writer).collect();
        Self {
            position: Version(stored.position),
            term: Term(stored.term),
            complete: stored.complete,
            receipts: Receipts::from_parts(writers, Version(stored.forgotten_receipts)),
        }
    }
}
