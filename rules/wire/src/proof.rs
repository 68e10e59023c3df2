//! Signed words, for those who are believed only as far as they can show one.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Serial, ShardId, Term, Version, VolumeId};

/// A server's word that a shard has committed a version. A node's report of a lost write stops the
/// shard for every volume, so one whose credential is limited needs this.
///
/// Only servers make it and read it. A node keeps the latest for each shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// What the node was shown.
    pub version: Version,
    /// Of [`Self::statement`], with the signer's certificate.
    pub signature: Vec<u8>,
}

impl Proof {
    /// What is signed.
    pub fn statement(shard: ShardId, version: Version) -> Vec<u8> {
        [&b"committed"[..], &shard.0.to_le_bytes(), &version.0.to_le_bytes()].concat()
    }
}

/// A primary's word that nothing in its shard reads through a deleted snapshot, or through a clone's
/// parent. Without it an operator's order could make readers find the blocks of another moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldProof {
    /// The shard.
    pub shard: ShardId,
    /// The term in which the primary has passed all its blocks.
    pub term: Term,
    /// Of [`Self::statement`], with the signer's certificate.
    pub signature: Vec<u8>,
}

impl FoldProof {
    /// What is signed, for the id of the snapshot or of the clone's base.
    pub fn statement(&self, id: VolumeId) -> Vec<u8> {
        let (shard, term) = (self.shard.0.to_le_bytes(), self.term.0.to_le_bytes());
        [&b"folded"[..], &id.0.to_le_bytes(), &shard, &term].concat()
    }
}

/// A coordinator's or an administrator's word that credentials are revoked, for a server to pass on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attestation {
    /// The credentials.
    pub serials: BTreeSet<Serial>,
    /// Of [`Self::statement`], with the signer's certificate.
    pub signature: Vec<u8>,
}

impl Attestation {
    /// The most serials in one, so that it fits a frame beside a copy of them.
    pub const MAX_SERIALS: usize = 1 << 15;

    /// What is signed.
    pub fn statement(serials: &BTreeSet<Serial>) -> Vec<u8> {
        b"revoked".iter().copied().chain(serials.iter().flat_map(|it| it.0.to_le_bytes())).collect()
    }
}
