//! Evidence that a disk, a link or a partner is failing.
//!
//! A verdict only permits a proposal. Leases, fences and the map keep the promises, so a wrong one
//! costs time and never data.
//!
//! Its state is [`Health`], which only this folder changes. The rest of the lane passes evidence in,
//! and reads verdicts: on its disk from [`Device`], and on a partner from `Host::has_failed` and
//! `Host::live_partner`. This folder reads blocks and sends echoes to gather evidence, and reports
//! it to the leading coordinator. It writes no record, grants nothing and proposes nothing.

mod device;
mod disputes;
mod failed_reads;
mod lies;
mod link;
mod observers;
mod reach;
mod verdicts;

use onecopy_wire::Time;
use rustc_hash::FxHashMap;

pub(crate) use self::device::Device;
pub use self::lies::Lies;
pub(crate) use self::link::LinkHealth;
use self::observers::Observers;
use self::reach::Complainant;
pub(crate) use self::verdicts::Part;
use crate::ConnId;
use crate::lane::host::Host;

#[derive(Default)]
pub(crate) struct Health {
    device: Device,
    observers: Observers,
    complainants: FxHashMap<ConnId, Complainant>,
    has_dispute: bool,
    /// When the last judgement was made, by the leader's clock.
    judged: Time,
}

impl Health {
    pub fn disk(&self) -> &Device {
        &self.device
    }

    pub fn has_dispute(&self) -> bool {
        self.has_dispute
    }
}

impl Host {
    /// Call it at each tick.
    pub fn review_health(&mut self, now: Time) {
        let Health { device, observers, complainants, .. } = &mut self.health;
        device.note_work(self.work.progress());
        device.measure_lag(now, &self.stalls, self.siblings.disk());
        observers.tick(now, |conn| self.nodes.is_open(conn));
        complainants.retain(|&conn, _| self.nodes.is_open(conn));
    }

    /// Says whether the disk has begun or ceased to hang.
    pub fn check_disk_progress(&mut self) -> bool {
        self.health.device.note_work(self.work.progress());
        self.health.device.check_progress(&self.stalls, self.siblings.disk())
    }
}
