//! A report as people read it.

use std::fmt::{self, Display, Formatter};

use indicatif::HumanCount;

use super::{Latency, Report};

/// Below this share of the rate asked for, the shortfall is no accident of the draw.
const RATE_HELD: f64 = 0.9;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.waits(f)?;
        writeln!(f)?;
        self.totals().iter().try_for_each(|(name, text)| writeln!(f, "{name:<12} {text}"))
    }
}

impl Report {
    fn waits(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (waits, shares) = (&self.latency_us, &self.hit_shares);
        let misses = shares.ram + shares.peer + shares.flash + shares.read_ahead;
        let mut rows = vec![
            ("local hit", waits.local_hit, Some(shares.local)),
            ("queued hit", waits.queued_hit, Some(shares.queued)),
            ("RAM hit", waits.ram_hit, Some(shares.ram)),
            ("peer", waits.peer, Some(shares.peer)),
            ("flash", waits.flash, Some(shares.flash)),
            ("read ahead", waits.read_ahead, Some(shares.read_ahead)),
            ("all misses", waits.all_misses, Some(misses)),
            ("all reads", waits.all_reads, Some(misses + shares.queued)),
            ("write", waits.write, None),
        ];
        rows.extend(waits.hot_block.map(|waits| ("hot block", waits, None)));
        rows.extend(waits.other_shards.map(|waits| ("other shards", waits, None)));
        rows.extend(self.lateness_us.map(|waits| ("sent late by", waits, None)));
        write!(f, "{:<12} {:>12} {:>8}", "wait in us", "count", "of reads")?;
        ["mean", "p50", "p99", "p99.9", "max"].iter().try_for_each(|it| write!(f, " {it:>9}"))?;
        writeln!(f)?;
        for (name, Latency { count, mean, p50, p99, p999, max }, share) in rows {
            let (count, share) = (HumanCount(count).to_string(), share.map(percent));
            write!(f, "{name:<12} {count:>12} {:>8}", share.unwrap_or_default())?;
            [mean, p50, p99, p999, max].iter().try_for_each(|it| write!(f, " {it:>9.1}"))?;
            writeln!(f)?;
        }
        Ok(())
    }

    fn totals(&self) -> Vec<(&'static str, String)> {
        let Self { seconds, cores, device, wrong_answers, errors, .. } = self;
        let [accesses, reads, evictions, writes] =
            [self.accesses_per_s, self.reads_per_s, self.evictions_per_s, self.writes_per_s]
                .map(whole);
        let wait = whole(self.wait_us_per_1000_accesses);
        let [index, scans] = [self.miss_shares.index, self.miss_shares.scan].map(percent);
        let (in_ram, declined) =
            (percent(self.ram_hit_share), HumanCount(self.declined_populations));
        let dropped =
            format!("{} dropped ({})", self.dropped_populations, percent(self.dropped_share));
        let (populated, flash) = (HumanCount(self.populations), self.settings.flash_latency_us);
        let (servers, nodes) = (self.server_cpu_seconds, self.node_cpu_seconds);
        let (checks, of_reads) =
            (whole(self.version_checks_per_s), percent(self.version_check_share));
        let ahead = self.reads_ahead;
        let [used, wasted, skipped] = [ahead.used, ahead.wasted, ahead.dropped].map(HumanCount);
        let super::WriteStages { disks, witness, transit } = self.write_stages_us;
        let mut totals = vec![
            ("accesses", format!("{accesses}/s for {seconds:.1} s; {wait} us of wait per 1,000")),
            ("at storage", format!("{reads} reads/s, {evictions} evictions/s, {writes} writes/s")),
            ("checks", format!("{checks}/s, {of_reads} of those reads, asked only for a version")),
            ("misses", format!("{in_ram} hit storage RAM; {index} index, {scans} scans")),
            ("reads ahead", format!("{used} used, {wasted} wasted, {skipped} dropped")),
            ("populations", format!("{populated} made, {declined} declined, {dropped}")),
            (
                "a write",
                format!(
                    "{disks:.0} us on disks, {witness:.0} at the witness, {transit:.0} in transit"
                ),
            ),
            ("CPU", format!("servers {servers:.1} s, nodes {nodes:.1} s; {cores} cores here")),
            ("CPU a read", self.work()),
            ("device", format!("{device}, with reads held to at least {flash} us")),
            ("checked", format!("{wrong_answers} wrong answers, {errors} errors")),
        ];
        totals.extend(self.audit.as_ref().map(|audit| ("audit", audit.to_string())));
        totals.extend(self.shortfall().map(|text| ("warning", text)));
        totals
    }

    fn work(&self) -> String {
        let parts = [
            ("nodes", Some(self.node_work_us_per_read)),
            ("lanes", Some(self.server_work_us_per_read)),
            ("servers' other threads", self.background_us_per_read),
            ("coordinators", self.coordinator_us_per_read),
        ];
        let known = parts.iter().filter_map(|&(name, us)| Some(format!("{name} {:.1}", us?)));
        format!("{} us, without idle polling", Vec::from_iter(known).join(", "))
    }

    fn shortfall(&self) -> Option<String> {
        let reads = self.settings.rate.map(|rate| self.reads_per_s / rate);
        let share = reads.or(self.settings.access_rate.map(|rate| self.accesses_per_s / rate))?;
        (share < RATE_HELD)
            .then(|| format!("only {} of the rate asked for was reached", percent(share)))
    }
}

fn percent(share: f64) -> String {
    format!("{:.1}%", share * 100.0)
}

fn whole(number: f64) -> HumanCount {
    HumanCount(number.round() as u64)
}
