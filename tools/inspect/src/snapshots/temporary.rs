//! A snapshot that lasts only while its tool runs. If that is killed, the coordinators delete it.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread;

use onecopy_cluster::ControlError;
use onecopy_cluster::messages::STILL_READING;
use onecopy_os::random;
use onecopy_wire::map::Volume;
use onecopy_wire::snapshot::Snapshot;

use super::{SnapshotError, Snapshots};

/// It is deleted when this is dropped, unless a closed volume needs it by then.
pub struct Temporary {
    /// Its line in the map.
    pub snapshot: Snapshot,
    volume: Volume,
    snapshots: Snapshots,
    _renewing: Sender<()>,
}

impl Snapshots {
    /// Takes one whose name begins with `prefix`.
    pub fn take_temporary(self, volume: &Volume, prefix: &str) -> Result<Temporary, SnapshotError> {
        assert!(prefix.starts_with(Snapshot::TEMPORARY), "only the name marks it as temporary");
        // Tools that keep dying would otherwise fill the map's list, which no server can shorten.
        let volumes = self.control.volumes()?;
        let left =
            volumes.snapshots_of(volume.id).iter().filter(|it| it.is_temporary() && !it.is_live());
        let _ = left.map(|it| it.id).try_for_each(|id| self.fold(id).map(drop));
        let name = format!("{prefix}{:016x}", random::number());
        let snapshot = self.take(&[(volume.clone(), name)])?.remove(0);
        let (id, control) = (snapshot.id, self.control.clone().with_timeout(STILL_READING));
        let (_renewing, ended) = mpsc::channel();
        let renew = move || {
            while ended.recv_timeout(STILL_READING) == Err(RecvTimeoutError::Timeout) {
                // If too many fail, so do the tool's reads.
                let _ = control.still_reading(id);
            }
        };
        thread::Builder::new().spawn(renew).map_err(ControlError::Thread)?;
        Ok(Temporary { snapshot, volume: volume.clone(), snapshots: self, _renewing })
    }
}

impl Temporary {
    /// `VOLUME@NAME`.
    pub fn name(&self) -> String {
        format!("{}@{}", self.volume.name, self.snapshot.name)
    }
}

impl Drop for Temporary {
    /// If this fails, the coordinators delete it.
    fn drop(&mut self) {
        let _ = self.snapshots.delete(&self.volume, self.snapshot.id);
    }
}
