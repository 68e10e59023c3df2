//! `bench`: checked, timed load on a running cluster.

use anyhow::Result;
use onecopy_bench::Options;

use crate::global::Global;

pub fn run(options: &Options, global: &Global) -> Result<()> {
    if let Some(address) = &options.join {
        return onecopy_bench::join(&global.cluster_file()?, address);
    }
    let report = onecopy_bench::measure(global.cluster_path()?, options)?;
    global.print(&report, &report)?;
    report.verdict()
}
