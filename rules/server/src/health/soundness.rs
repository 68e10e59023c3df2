//! Whether this disk may be left with the only current copy, in a partner's place.

use onecopy_protocol::guard::Guard;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::Standing;

use crate::lane::host::{Cx, Host};

impl Cx<'_> {
    /// Whether it may hold anything against a partner that still answers. A slow copy is better
    /// than a bad one, but old errors do not make a disk bad that has since been read in full.
    pub(super) fn may_accuse(&self, peer: ServerLane) -> bool {
        let health = &self.host.health;
        let reads_well = !self.host.disk_fails_now()
            && health.device.reads().is_proven()
            && !health.is_unproven_elsewhere
            && !self.host.rereading.is_due(self.disk);
        reads_well || !self.is_worse_than(peer)
    }

    /// Whether the disk is worse than a partner's, which decides a tie.
    pub(super) fn is_worse_than(&self, peer: ServerLane) -> bool {
        let is_worse = || self.disk.is_suspect() && !self.host.is_unsound(peer);
        (self.host.disk_fails_now() || is_worse()) && Guard::WorseDiskAccusesNobody.holds()
    }

    /// Whether that partner says the same of its own disk.
    pub(super) fn is_better_than(&self, peer: ServerLane) -> bool {
        !self.host.disk_fails_now() && !self.disk.is_suspect() && self.host.is_unsound(peer)
    }
}

impl Host {
    /// Whether what the disk is given now may well not come back, as any lane has found.
    pub fn disk_fails_now(&self) -> bool {
        self.health.device.fails_now() || self.health.fails_elsewhere
    }

    fn is_unsound(&self, peer: ServerLane) -> bool {
        self.partners.links.get(&peer).is_some_and(|it| it.fails_reads)
            || self.presence.servers.standing(peer.server) == Standing::Suspect
    }
}
