//! Follows suspicions through later scans, until each is cleared or proved. No I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use onecopy_protocol::timing::LEASE;
use onecopy_wire::BlockAddr;

use crate::findings::{Cache, CopyId, Scan, Suspicion};

/// How long a grant, a notice or a mirrored write may be on its way. It is longer than a dead
/// node's lease, and than a hung disk stays in service.
pub const IN_FLIGHT: Duration = Duration::from_secs(4);

/// How long a deposed primary may show its RAM: its lease, on a clock that runs slow.
pub const DEPOSED: Duration = LEASE.saturating_add(Duration::from_millis(300));

/// Its times count from the start of the audit.
#[derive(Debug, Default)]
pub struct Trial {
    /// What every scan has shown so far, and when the first of them ended.
    pub open: BTreeMap<Suspicion, Duration>,
    /// The findings.
    pub proved: BTreeSet<Suspicion>,
    /// How many suspicions came to nothing.
    pub cleared: u64,
    /// The differences between two disks that a second scan has shown.
    seen_again: BTreeSet<Suspicion>,
}

impl Trial {
    pub fn admit(&mut self, suspicions: BTreeSet<Suspicion>, scan_ended: Duration) {
        for suspicion in suspicions.difference(&self.proved) {
            self.open.entry(*suspicion).or_insert(scan_ended);
        }
    }

    /// Takes a scan that covers all that is open. Returns the blocks of the copies that are still
    /// unlisted, and so may have a second copy anywhere. A sound cluster has none.
    pub fn recheck(&mut self, scan: &Scan, scan_began: Duration) -> BTreeSet<BlockAddr> {
        let recurring = scan.suspicions(scan);
        self.cleared += self.open.extract_if(.., |it, _| !recurring.contains(it)).count() as u64;
        // A write on its way gives the same difference as its removal with a deleted snapshot, and a
        // silent server can put seconds between the first two scans.
        for (suspicion, since) in &mut self.open {
            if matches!(suspicion, Suspicion::Diverged { .. }) && self.seen_again.insert(*suspicion)
            {
                *since = scan_began;
            }
        }
        let unlisted = self.unlisted().collect();
        let decided = self
            .open
            .extract_if(.., |suspicion, since| scan_began >= *since + grace(suspicion, scan));
        self.proved.extend(decided.map(|(finding, _)| finding));
        unlisted
    }

    fn unlisted(&self) -> impl Iterator<Item = BlockAddr> {
        self.open.keys().filter_map(|suspicion| match suspicion {
            Suspicion::Unlisted(copy, _) => Some(copy.addr),
            _ => None,
        })
    }
}

/// For how long a sound cluster could show it.
fn grace(suspicion: &Suspicion, scan: &Scan) -> Duration {
    if may_be_in_flight(suspicion) {
        IN_FLIGHT
    } else if is_deposed(suspicion, scan) {
        DEPOSED
    } else {
        Duration::ZERO
    }
}

/// Whether it is an old version in the RAM of another server than the block's primary. After the
/// fast fence no node listens to that one, but it shows its RAM until its lease ends.
fn is_deposed(suspicion: &Suspicion, scan: &Scan) -> bool {
    let Suspicion::Outdated(CopyId { addr, cache: Cache::Ram(server), .. }, _) = suspicion else {
        return false;
    };
    scan.committed.get(addr).is_some_and(|(primary, _)| primary != server)
}

/// Whether a message on its way could explain it. If not, seeing it twice proves it.
fn may_be_in_flight(suspicion: &Suspicion) -> bool {
    !matches!(suspicion, Suspicion::Duplicate(..) | Suspicion::Outdated(..) | Suspicion::Damaged(_))
}
