//! Evidence that a disk, a link or a partner is failing.
//!
//! A verdict only permits a proposal. Leases, fences and the map keep the promises, so a wrong one
//! costs time and never data.
//!
//! Its state is [`Health`], which only this folder changes. The rest of the lane passes evidence in,
//! and reads verdicts: on its disk from [`Device`], and on a partner from `Host::has_failed` and
//! `Host::live_partner`. To gather evidence, this folder reads blocks and sends echoes. It writes
//! no record, grants nothing and proposes nothing.

mod device;
mod failed_reads;
mod lies;
mod link;
mod reach;
mod suspicion;

use std::time::Duration;

use onecopy_wire::Time;

pub(crate) use self::device::{Device, WriteComparison};
pub use self::lies::Lies;
pub(crate) use self::link::LinkLag;
use self::reach::Echoes;
pub(crate) use self::reach::Reach;
use crate::ConnId;
use crate::lane::host::Host;

#[derive(Default)]
pub(crate) struct Health {
    device: Device,
    echoes: Echoes,
}

impl Health {
    pub fn disk(&self) -> &Device {
        &self.device
    }

    /// How well the server's link carries blocks, as this lane alone has found.
    pub fn own_reach(&self) -> Reach {
        self.echoes.reach
    }

    pub fn own_quickest_echo(&self) -> Option<Duration> {
        self.echoes.quickest()
    }

    /// A node has renewed its leases, which is also how it answers a probe.
    pub fn note_renewal(&mut self, now: Time, conn: ConnId) {
        self.echoes.note_renewal(now, conn);
    }
}

impl Host {
    /// Call it at each tick.
    pub fn review_health(&mut self, now: Time) {
        let Health { device, echoes } = &mut self.health;
        device.note_work(self.work.progress());
        device.measure_lag(now, &self.stalls, self.siblings.disk());
        echoes.tick(now, &self.stalls, |conn| self.nodes.is_open(conn));
    }

    /// Says whether the disk has begun or ceased to hang.
    pub fn check_disk_progress(&mut self) -> bool {
        self.health.device.note_work(self.work.progress());
        self.health.device.check_progress(&self.stalls, self.siblings.disk())
    }
}
