//! `chaos`: faults under load, and a check of what callers saw.

use anyhow::{Result, ensure};
use onecopy_chaos::Options;

use crate::global::Global;

pub fn run(options: Options, global: &Global) -> Result<()> {
    let Some(report) = onecopy_chaos::run(options, global.cluster.as_deref())? else {
        return Ok(());
    };
    global.print(&report, &report)?;
    ensure!(report.passed(), "a promise was broken or could not be checked: {}", report.failures());
    Ok(())
}
