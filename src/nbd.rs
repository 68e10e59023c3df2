//! `nbd`: a volume as a block device for unmodified software.

use anyhow::Result;
use onecopy_nbd::Options;

use crate::global::Global;
use crate::output::write_out;

pub fn run(options: &Options, global: &Global) -> Result<()> {
    let ready = format!("ready: serving {} on {}\n", options.volume, options.socket.display());
    // The gateway is of use even if nobody reads this.
    let announce = || drop(write_out(ready.as_bytes()));
    Ok(onecopy_nbd::run(&global.cluster_file()?, options, announce)?)
}
