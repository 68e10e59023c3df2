//! Nodes' credentials, and servers' signatures. No node here forges one, and none is revoked.

use onecopy_wire::proof::Proof;
use onecopy_wire::{ShardId, Version};

use super::network::End;
use crate::timeline::Host;
use crate::world::World;

/// The number of the credential that the limited nodes share.
pub const LIMITED: usize = 0;

impl World {
    /// That of the node which a server has at `end`.
    pub fn credential_at(&self, end: End) -> Option<usize> {
        let Host::Node(node) = self.network.caller_at(end) else { return None };
        Some(if node < self.config.limited_nodes { LIMITED } else { 1 + node })
    }
}

/// The statement stands for its own signature.
pub fn sign(shard: ShardId, version: Version) -> Proof {
    Proof { version, signature: Proof::statement(shard, version) }
}
