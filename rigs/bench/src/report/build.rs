//! Works a report out from the nodes' tally and the servers' counters.

use std::net::IpAddr;

use onecopy_inspect::Audit;
use onecopy_wire::inspect::Counters;

use super::{
    HitShares, Latencies, Latency, MissShares, PhaseReport, ReadsAhead, Report, Settings,
    WriteStages,
};
use crate::meter::Meter;
use crate::tally::{Faults, Tally, Waits};

/// What a run keeps from all its phases.
#[derive(Default)]
pub(crate) struct Record {
    pub faults: Faults,
    pub phases: Vec<PhaseReport>,
    pub node_hosts: Vec<IpAddr>,
}

impl Report {
    pub(crate) fn new(
        settings: Settings,
        tally: &Tally,
        meter: &Meter,
        Record { faults, phases, node_hosts }: Record,
        audit: Option<Audit>,
    ) -> Self {
        let seconds = tally.elapsed.as_secs_f64();
        let per_second = |count: u64| count as f64 / seconds;
        let latency_us = latencies(tally);
        let Latencies {
            local_hit,
            queued_hit,
            ram_hit,
            peer,
            flash,
            all_misses,
            write,
            hot_block,
            ..
        } = latency_us;
        let of_reads = |count| share(count, local_hit.count + queued_hit.count + all_misses.count);
        let of_misses = |count| share(count, all_misses.count + tally.hot_misses);
        let classes = [local_hit, queued_hit, all_misses, write].into_iter().chain(hot_block);
        let total_wait: f64 = classes.map(|class| class.mean * class.count as f64).sum();
        let populations = meter.count(|it| it.populations);
        let dropped_populations = meter.count(Counters::dropped_populations);
        let (reads, checks) = (meter.count(Counters::reads), meter.count(|it| it.version_checks));
        let us_per_read = |seconds: f64| 1e6 * seconds / reads.max(1) as f64;
        Self {
            seconds,
            accesses: tally.accesses,
            accesses_per_s: per_second(tally.accesses),
            reads_per_s: per_second(reads),
            version_checks_per_s: per_second(checks),
            version_check_share: share(checks, reads),
            writes_per_s: per_second(meter.count(|it| it.writes)),
            evictions_per_s: per_second(meter.count(|it| it.evictions)),
            wrong_answers: faults.wrong_answers,
            errors: faults.errors,
            examples: faults.examples,
            latency_us,
            write_stages_us: write_stages(meter, write),
            lateness_us: settings.depth.is_none().then(|| tally.lateness.summary()),
            longest_us_by_second: tally.longest.iter().map(|it| it.as_micros() as u64).collect(),
            hit_shares: HitShares {
                local: of_reads(local_hit.count),
                queued: of_reads(queued_hit.count),
                ram: of_reads(ram_hit.count),
                peer: of_reads(peer.count),
                flash: of_reads(flash.count),
                read_ahead: of_reads(latency_us.read_ahead.count),
            },
            miss_shares: MissShares {
                index: of_misses(tally.index_misses),
                scan: of_misses(tally.scan_misses),
                hot_block: of_misses(tally.hot_misses),
            },
            ram_hit_share: share(ram_hit.count, all_misses.count),
            wait_us_per_1000_accesses: 1000.0 * total_wait / tally.accesses.max(1) as f64,
            flash_reads: meter.count(|it| it.flash_reads),
            reads_ahead: ReadsAhead {
                started: meter.count(|it| it.reads_ahead),
                used: meter.count(|it| it.reads_ahead_used),
                wasted: meter.count(|it| it.reads_ahead_wasted),
                dropped: meter.count(|it| it.reads_ahead_dropped),
            },
            populations,
            declined_populations: meter.count(|it| it.declined),
            dropped_populations,
            dropped_share: share(dropped_populations, populations + dropped_populations),
            recalls_per_s: per_second(meter.count(|it| it.recalls)),
            failovers: meter.count(|it| it.failovers),
            device: meter.devices(),
            cores: std::thread::available_parallelism().map_or(1, usize::from),
            server_cpu_seconds: meter.seconds(|it| it.cpu_seconds),
            node_cpu_seconds: tally.cpu.as_secs_f64(),
            server_work_us_per_read: us_per_read(meter.seconds(|it| it.work_seconds)),
            node_work_us_per_read: us_per_read(tally.work.as_secs_f64()),
            background_us_per_read: meter.usage().map(|it| us_per_read(it.background())),
            coordinator_us_per_read: meter.usage().map(|it| us_per_read(it.coordinators)),
            phases,
            node_hosts,
            audit,
            settings,
        }
    }
}

fn write_stages(meter: &Meter, whole: Latency) -> WriteStages {
    let mean = |nanos: u64| share(nanos, meter.count(|it| it.writes)) / 1e3;
    let disks = mean(meter.count(|it| it.write_nanos_on_disks.0));
    let witness = mean(meter.count(|it| it.write_nanos_at_witness.0));
    WriteStages { disks, witness, transit: (whole.mean - disks - witness).max(0.0) }
}

pub(super) fn latencies(tally: &Tally) -> Latencies {
    let misses = Waits::sum_of([&tally.ram_hit, &tally.peer, &tally.flash, &tally.read_ahead]);
    Latencies {
        local_hit: tally.local_hit.summary(),
        queued_hit: tally.queued_hit.summary(),
        ram_hit: tally.ram_hit.summary(),
        peer: tally.peer.summary(),
        flash: tally.flash.summary(),
        read_ahead: tally.read_ahead.summary(),
        all_misses: misses.summary(),
        all_reads: Waits::sum_of([&misses, &tally.queued_hit]).summary(),
        write: tally.write.summary(),
        hot_block: Some(tally.hot_block.summary()).filter(|waits| waits.count > 0),
        other_shards: Some(tally.other_shards.summary()).filter(|waits| waits.count > 0),
    }
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}
