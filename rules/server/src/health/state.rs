//! The state of a server's disk, and what the server does in each.

use onecopy_protocol::guard::Guard;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::map::Standing;

use crate::disk::Disk;
use crate::lane::host::{Cx, Host};

/// As one lane sees it. docs/health.md has the same table.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum DiskState {
    Sound,
    /// It has failed some reads, and since then has been reread and has read well for long.
    Suspect,
    /// It is suspect, and has yet to show that.
    OnTrial,
    /// It was failing during the rereading that is under way. Good and bad stretches of one disk
    /// would otherwise send its shards back and forth.
    Recovering,
    /// Most of another lane's reads fail, or it does not give its journal back.
    Faltering,
    /// Most of this lane's reads of some kind fail.
    Failing,
}

/// Of two partners, the one whose disk has the better grade goes on.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Grade {
    Bad,
    Doubtful,
    Good,
}

/// What a server does with a disk in some state.
pub(crate) struct Conduct {
    pub(super) grade: Grade,
    /// It reports a slow partner even if that has the better grade.
    accuses_better: bool,
    /// It drops a partner that has failed, and orders writes with no mirror.
    pub goes_on_alone: bool,
    /// If not, it hands its shards over and tells its partners and `status` that it fails.
    pub keeps_lead: bool,
}

impl DiskState {
    pub fn conduct(self) -> Conduct {
        let (grade, accuses_better, goes_on_alone, keeps_lead) = match self {
            Self::Sound => (Grade::Good, true, true, true),
            Self::Suspect => (Grade::Doubtful, true, true, true),
            Self::OnTrial => (Grade::Doubtful, false, true, true),
            Self::Recovering => (Grade::Doubtful, false, true, false),
            Self::Faltering => (Grade::Bad, false, false, true),
            Self::Failing => (Grade::Bad, false, false, false),
        };
        Conduct { grade, accuses_better, goes_on_alone, keeps_lead }
    }
}

impl Host {
    pub fn disk_state(&self, disk: &dyn Disk) -> DiskState {
        let (device, elsewhere) = (&self.health.device, &self.health.elsewhere);
        let reads = &device.failed_reads;
        let is_proven =
            || reads.is_proven() && !elsewhere.is_unproven && !self.rereading.is_due(disk);
        if reads.fails_now() {
            DiskState::Failing
        } else if elsewhere.fails_reads || device.loses_writes() {
            if reads.has_failed_in_pass() { DiskState::Failing } else { DiskState::Faltering }
        } else if reads.has_failed_in_pass() {
            DiskState::Recovering
        } else if !disk.is_suspect() {
            DiskState::Sound
        } else if is_proven() {
            DiskState::Suspect
        } else {
            DiskState::OnTrial
        }
    }

    /// A partner says too little to be told as bad.
    pub(super) fn grade_of(&self, peer: ServerLane) -> Grade {
        let is_doubtful = self.partners.links.get(&peer).is_some_and(|it| it.fails_reads)
            || self.presence.servers.standing(peer.server) == Standing::Suspect;
        if is_doubtful { Grade::Doubtful } else { Grade::Good }
    }
}

impl Cx<'_> {
    pub fn disk_state(&self) -> DiskState {
        self.host.disk_state(self.disk)
    }

    pub fn conduct(&self) -> Conduct {
        self.disk_state().conduct()
    }

    /// Whether its disk is at least as good as that partner's.
    pub(super) fn is_match_for(&self, peer: ServerLane) -> bool {
        self.conduct().grade >= self.host.grade_of(peer) || !Guard::WorseDiskAccusesNobody.holds()
    }

    /// Whether it may hold anything against a partner that still answers. A slow copy is better
    /// than a bad one, but old errors do not make a disk bad that has since been read in full.
    pub(super) fn may_accuse(&self, peer: ServerLane) -> bool {
        self.conduct().accuses_better || self.is_match_for(peer)
    }
}
