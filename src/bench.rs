//! `bench`: checked, timed load on a running cluster.

use anyhow::Result;
use onecopy_bench::Options;

use crate::global::Global;

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let report = onecopy_bench::measure(global.cluster_path()?, options)?;
    global.print(&report, &report)?;
    report.verdict()
}
