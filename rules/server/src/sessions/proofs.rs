//! How far a node with a limited credential is believed about the versions that it has seen.
//!
//! A false version would stop the shard for every volume, so it takes a proof.

use std::collections::BTreeSet;

use onecopy_wire::proof::Proof;
use onecopy_wire::{Serial, ShardId, Version};

use crate::disk::Disk;
use crate::{ConnId, Server};

/// Who must have signed a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer<'a> {
    /// Any server of the cluster with another credential than these, even if that has been revoked.
    AnyServerBut(&'a BTreeSet<Serial>),
    /// One that is still trusted, since a revoked key must not be able to stop a whole pair.
    TrustedServer,
}

impl Server {
    /// The version that such a node proves when it says that it has `seen` one, or zero.
    ///
    /// Its bare word counts against itself: if the disk lacks `seen`, this connection is refused the
    /// shard. `is_signed` is slow, so a shard that has had a partner asks it once for a connection.
    pub fn proved_version(
        &mut self,
        disk: &dyn Disk,
        (conn, shard): (ConnId, ShardId),
        (seen, proof): (Version, Option<Proof>),
        is_signed: impl FnOnce(&Proof, Signer<'_>) -> bool,
    ) -> Version {
        let Some(held) = self.shards.by_id.get(&shard) else { return Version::ZERO };
        self.host.nodes.note_unproved(conn, shard, seen);
        let proved = proof.filter(|proof| {
            if !held.was_paired {
                // A map that has a revocation is later than all that its key truly signed, so a
                // witnessed floor says as much. Only a map that was set back needs the proof.
                let covered = held.entry.has_witnessed_floor().then_some(&self.host.revoked);
                return is_signed(proof, Signer::AnyServerBut(covered.unwrap_or(&BTreeSet::new())));
            }
            disk.state(shard).lacks(&held.entry, proof.version)
                && self.host.nodes.is_first_claim(conn, shard)
                && is_signed(proof, Signer::TrustedServer)
        });
        proved.map_or(Version::ZERO, |it| it.version)
    }
}
