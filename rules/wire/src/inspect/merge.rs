//! Adds up the statuses of a server's lanes.

use std::time::Duration;

use super::{Counters, LaneStatus, ServerStatus};
use crate::version::Since;

impl ServerStatus {
    /// The lanes that have hung.
    pub fn hung_lanes(&self) -> impl Iterator<Item = usize> {
        (0..self.lanes.len()).filter(|&lane| self.lanes[lane].is_hung)
    }

    /// What is still true of this status of one lane, once that lane has hung.
    #[must_use]
    pub fn of_hung_lane(&self) -> Self {
        let hung = |it: &LaneStatus| LaneStatus { is_hung: true, leads: 0, ..it.clone() };
        let (shards, nodes) = Default::default();
        Self { lanes: self.lanes.iter().map(hung).collect(), shards, nodes, ..self.clone() }
    }

    /// Takes in the status of the server's next lane.
    pub fn add_lane(&mut self, lane: Self) {
        // Whoever waits for a revision must find it in every lane.
        self.volumes_revision = self.volumes_revision.min(lane.volumes_revision);
        self.misses_coordinators &= lane.misses_coordinators;
        self.has_long_queue |= lane.has_long_queue;
        self.has_timeouts.0 |= lane.has_timeouts.0;
        self.unreached_partners.extend(lane.unreached_partners);
        lane.volumes.into_iter().for_each(|(id, it)| *self.volumes.entry(id).or_default() += it);
        self.disk_full |= lane.disk_full;
        self.disk_hung |= lane.disk_hung;
        self.fails_reads |= lane.fails_reads;
        self.is_suspect |= lane.is_suspect;
        self.set_aside.0.extend(lane.set_aside.0);
        self.is_rereading |= lane.is_rereading;
        self.background = std::array::from_fn(|at| self.background[at].beside(lane.background[at]));
        self.ram_capacity += lane.ram_capacity;
        self.ram_used += lane.ram_used;
        self.ram_blocks += lane.ram_blocks;
        self.counters.add_lane(&lane.counters);
        self.activity.add_lane(&lane.activity);
        self.lanes.extend(lane.lanes);
        self.builds.extend(lane.builds);
        self.parents_without_cut.0.extend(lane.parents_without_cut.0);
        self.shards.extend(lane.shards);
        self.shards.sort_by_key(|it| it.entry.shard);
        self.nodes.extend(lane.nodes);
        self.nodes.sort_by_key(|it| (it.node, !it.connected));
        self.nodes.dedup_by(|other, kept| {
            let is_same = other.node == kept.node;
            kept.has_asked |= is_same && other.has_asked;
            kept.relay = kept.relay.or(other.relay.filter(|_| is_same));
            is_same
        });
    }
}

impl Counters {
    /// Counts a write that has committed, and the time of each of its stages.
    pub fn count_write(&mut self, on_disks: Duration, at_witness: Duration) {
        self.writes += 1;
        for (Since(sum), time) in [
            (&mut self.write_nanos_on_disks, on_disks),
            (&mut self.write_nanos_at_witness, at_witness),
        ] {
            *sum = sum.wrapping_add(time.as_nanos() as u64);
        }
    }

    fn add_lane(&mut self, lane: &Self) {
        /// Fails to compile if a counter is left out.
        macro_rules! add {
            ($($counter:ident),*) => {
                *self = Self {
                    $($counter: self.$counter + lane.$counter,)*
                    timed_out: Since(self.timed_out.0.saturating_add(lane.timed_out.0)),
                    write_nanos_on_disks:
                        Since(self.write_nanos_on_disks.0.wrapping_add(lane.write_nanos_on_disks.0)),
                    write_nanos_at_witness:
                        Since(self.write_nanos_at_witness.0.wrapping_add(lane.write_nanos_at_witness.0)),
                    // Every lane reports those of the one store.
                    bookkeeping_repairs: self.bookkeeping_repairs.max(lane.bookkeeping_repairs),
                }
            };
        }
        add! {
            ram_hits, version_checks, peer_hits, flash_reads, disk_reads, loans, writes, recalls,
            challenges, dropped_writes, evictions, late_notices, populations, declined, reloads,
            dropped_overload, dropped_overtaken, dropped_checksum, reclaims, busy, failed_reads,
            compressions, expansions, damaged_in_ram,
            repairs, scrubbed, resync_copies, resync_listed, failovers, reads_ahead,
            reads_ahead_used, reads_ahead_wasted, reads_ahead_dropped
        }
    }
}
