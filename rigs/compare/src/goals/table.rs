//! The figures of the goals, and a short table of their medians and ranges.

use anyhow::Result;
use onecopy_compare::Report;

/// A heading, and its figure. A contender that lacks the figure shows a dash. Times are µs.
pub type Column = (&'static str, fn(&Report) -> Result<f64>);

pub const READS: Column = ("k reads/s", |it| Ok(it.figure("/reads_per_s")? / 1e3));
pub const HIT_MEAN: Column = ("hit mean", |it| it.figure("/latency_us/ram_hit/mean"));
pub const HIT_P50: Column = ("p50", |it| it.figure("/latency_us/ram_hit/p50"));
pub const HIT_P99: Column = ("p99", |it| it.figure("/latency_us/ram_hit/p99"));
pub const MISS_MEAN: Column = ("miss mean", |it| it.figure("/latency_us/all_misses/mean"));
pub const READ_MEAN: Column = ("all reads", |it| it.figure("/latency_us/all_reads/mean"));
pub const FLASH_MEAN: Column = ("flash mean", |it| it.figure("/latency_us/flash/mean"));
pub const FLASH_P99: Column = ("p99", |it| it.figure("/latency_us/flash/p99"));
pub const WRITE_MEAN: Column = ("write mean", |it| it.figure("/latency_us/write/mean"));
pub const WRITE_P50: Column = ("write p50", |it| it.figure("/latency_us/write/p50"));
pub const WRITE_P99: Column = ("write p99", |it| it.figure("/latency_us/write/p99"));
pub const ON_DISKS: Column = ("mean on disks", |it| it.figure("/write_stages_us/disks"));
pub const AT_WITNESS: Column = ("at witness", |it| it.figure("/write_stages_us/witness"));
pub const IN_TRANSIT: Column = ("in transit", |it| it.figure("/write_stages_us/transit"));
pub const HIT_SHARE: Column = ("hit %", |it| Ok(100.0 * it.figure("/ram_hit_share")?));
pub const CHECKS: Column = ("check %", |it| Ok(100.0 * it.figure("/version_check_share")?));
pub const DROPPED: Column = ("drop %", |it| Ok(100.0 * it.figure("/dropped_share")?));
pub const FAILOVERS: Column = ("failovers", |it| it.figure("/failovers"));
/// For each read, without idle polling.
pub const NODE_WORK: Column = ("node us/read", |it| it.figure("/node_work_us_per_read"));
pub const SERVER_WORK: Column = ("server us/read", |it| it.figure("/server_work_us_per_read"));
/// All CPU time of the coordinators, and of the servers' threads that run no lane.
pub const OTHER_WORK: Column = ("other us/read", |it| {
    let cores = it.figure("/background_cores")? + it.figure("/coordinator_cores")?;
    Ok(1e6 * cores / it.figure("/reads_per_s")?)
});
pub const ALL_WORK: Column =
    ("all us/read", |it| [NODE_WORK, SERVER_WORK, OTHER_WORK].iter().map(|part| part.1(it)).sum());
/// With polling.
pub const NODE_CORES: Column = ("node cores", Report::node_cores);
pub const SERVER_CORES: Column = ("server cores", Report::server_cores);
pub const COORDINATOR_CORES: Column = ("coordinator cores", |it| it.figure("/coordinator_cores"));

/// One run.
pub fn line(columns: &[Column], report: &Report) -> String {
    let cell = |(name, figure): &Column| Some(format!("{name} {}", short(figure(report).ok()?)));
    Vec::from_iter(columns.iter().filter_map(cell)).join(", ")
}

/// A row for each figure, and a column for each contender.
pub fn of(columns: &[Column], results: &[(&str, Vec<Report>)]) -> String {
    let mut rows = vec![Vec::from_iter(
        [""].into_iter().chain(results.iter().map(|it| it.0)).map(String::from),
    )];
    for (name, figure) in columns {
        let values = |reports: &[Report]| reports.iter().flat_map(figure).collect();
        let cells = results.iter().map(|(_, reports)| summary(values(reports)));
        rows.push([name.to_string()].into_iter().chain(cells).collect());
    }
    let width = |at: usize| rows.iter().map(|row| row[at].len()).max().unwrap_or_default();
    let line = |row: &Vec<String>| {
        let cells = row.iter().enumerate().map(|(at, cell)| format!("{cell:<0$}", width(at)));
        format!("{}\n", Vec::from_iter(cells).join("  ").trim_end())
    };
    rows.iter().map(line).collect()
}

/// The median, and the range unless it is all one figure.
fn summary(mut values: Vec<f64>) -> String {
    values.sort_by(f64::total_cmp);
    let Some(last) = values.len().checked_sub(1) else { return "-".into() };
    let median = (values[last / 2] + values[last.div_ceil(2)]) / 2.0;
    let [least, median, most] = [values[0], median, values[last]].map(short);
    if least == most { median } else { format!("{median} ({least}-{most})") }
}

fn short(value: f64) -> String {
    format!("{value:.*}", usize::from(value < 99.95))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_table_has_medians_and_ranges_and_a_dash_for_what_a_contender_lacks() {
        let runs =
            |rates: &[f64]| rates.iter().map(|it| json!({ "reads_per_s": it }).into()).collect();
        let results =
            [("A", runs(&[300e3, 9e3, 120e3])), ("B", runs(&[1e3, 2e3])), ("C", runs(&[]))];
        let expected = "           A              B              C\n\
                        k reads/s  120 (9.0-300)  1.5 (1.0-2.0)  -\n\
                        hit %      -              -              -\n";
        assert_eq!(of(&[READS, HIT_SHARE], &results), expected);
    }
}
