//! A server's signed word that a shard has committed a version.
//!
//! A node's report of a lost write stops the shard for every volume. So one whose credential is
//! limited is believed only as far as it can show such a proof.

use serde::{Deserialize, Serialize};

use crate::{ShardId, Version};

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
