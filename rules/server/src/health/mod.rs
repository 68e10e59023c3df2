//! Evidence that a disk, a link or a partner is failing.
//!
//! A verdict only permits a proposal. Leases, fences and the map keep the promises, so a wrong one
//! costs time and never data. None leaves a failing disk alone.
//!
//! Its state is [`Health`], which only this folder changes. The rest of the lane passes evidence in,
//! and reads verdicts: on its disk from [`DiskState`] and [`Device`], and on a partner from `Cx::has_failed` and
//! `Host::live_partner`. This folder reads blocks and sends echoes to gather evidence, and reports
//! it to the leading coordinator. It writes no record, grants nothing and proposes nothing.

mod device;
mod disputes;
mod failed_reads;
mod lies;
mod link;
mod observers;
mod resets;
mod state;
mod traffic;
mod trials;
mod verdicts;

use std::collections::BTreeMap;
use std::time::Duration;

use onecopy_protocol::health::LATE;
use onecopy_wire::health::Traffic;
use onecopy_wire::lanes::ServerLane;
use onecopy_wire::{NodeId, Time};

pub(crate) use self::device::Device;
pub(crate) use self::failed_reads::ReadKind;
pub use self::lies::Lies;
pub(crate) use self::link::LinkHealth;
use self::observers::Observers;
use self::resets::Resets;
pub(crate) use self::state::DiskState;
use self::traffic::TrafficMeter;
pub(crate) use self::verdicts::Part;
use crate::lane::host::Host;
use crate::lane::siblings::DiskReport;

#[derive(Default)]
pub(crate) struct Health {
    device: Device,
    /// The worst that the other lanes saw of the disk at the last tick.
    elsewhere: DiskReport,
    traffic: TrafficMeter,
    observers: Observers,
    resets: Resets,
    /// When each node last said that no way leads to a partner's lane.
    missed: BTreeMap<(ServerLane, NodeId), Time>,
    has_dispute: bool,
    /// When the last judgement was made, by the leader's clock.
    judged: Time,
    /// When the leader was last reminded of past verdicts.
    reminded: Time,
}

impl Health {
    pub fn disk(&self) -> &Device {
        &self.device
    }

    /// The nodes that reach a partner's lane by no way.
    pub fn nodes_missing(&self, peer: ServerLane) -> impl Iterator<Item = NodeId> {
        self.missed.range((peer, NodeId(0))..=(peer, NodeId(u64::MAX))).map(|(&(_, node), _)| node)
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic.read()
    }

    pub fn at_ease_for(&self, now: Time) -> Duration {
        self.traffic.at_ease_for(now)
    }

    pub fn has_dispute(&self) -> bool {
        self.has_dispute
    }
}

impl Host {
    /// See [`Device::is_loaded`].
    pub fn disk_is_loaded(&self) -> [bool; 2] {
        self.health.device.is_loaded()
    }

    pub fn note_no_way(&mut self, now: Time, node: NodeId, peer: ServerLane) {
        if self.partners.links.contains_key(&peer) {
            self.health.missed.insert((peer, node), now);
        }
    }

    /// Call it at each tick.
    pub fn review_health(&mut self, now: Time) {
        self.health.elsewhere = self.siblings.disk();
        let Health { device, observers, missed, resets, .. } = &mut self.health;
        if self.nodes.count() > 0 {
            resets.had_node = Some(now);
        }
        device.note_work(self.work.progress());
        device.measure_lag(now, &self.stalls, self.siblings.disk());
        observers.tick(now, |conn| self.nodes.is_open(conn));
        missed.retain(|_, said| now - *said < LATE);
    }

    /// Whether calls are about to time out. Credit keeps the disk's own queue short, so they may wait
    /// in the nodes. That counts only against a disk whose work queues too.
    pub fn has_overdue_work(&self, now: Time) -> bool {
        self.health.device.is_overdue() || self.nodes.has_long_queue(now)
    }

    /// Says whether the disk has begun or ceased to hang.
    pub fn check_disk_progress(&mut self) -> bool {
        self.health.device.note_work(self.work.progress());
        self.health.device.check_progress(&self.stalls, self.siblings.disk())
    }
}
