//! A network for this process and its children alone, which ends with them.

use anyhow::{Context, Result};
use rustix::thread::{UnshareFlags, unshare_unsafe};

use crate::programs::{command, output};

/// Moves this thread, and all that it starts, to a new loopback with Ethernet's MTU. Large sends
/// pass whole, as through a card that cuts them up itself.
pub fn isolate() -> Result<()> {
    // SAFETY: only the network is unshared, so every descriptor stays as it is.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }
        .context("cannot make a network namespace; run this as root, or under `unshare -r`")?;
    run("ip", "link set lo mtu 1500 up")
}

/// As [`isolate`], but sends are cut to the MTU, and one packet in a hundred is lost.
pub fn isolate_with_loss() -> Result<()> {
    isolate()?;
    run("ip", "link set lo gso_max_segs 1")?;
    let chain = "type filter hook input priority 0; numgen random mod 100 < 1 drop;";
    run("nft", &format!("table inet loss {{ chain input {{ {chain} }}; }}"))
}

fn run(program: &str, arguments: &str) -> Result<()> {
    let outcome = output(command(program, arguments));
    outcome.map(drop).with_context(|| format!("this goal needs a working `{program}`"))
}
