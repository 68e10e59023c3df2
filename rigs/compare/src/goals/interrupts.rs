//! Keeps timed threads off the core that takes a disk's interrupts.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::Result;
use onecopy_launch::cores;

const SYNCS: u64 = 200;

/// Applies to this thread and all that it starts. A disk with a queue for each core interrupts the
/// core that asked, so the syncs are made on one core, which is kept.
pub fn avoid(disk: &Path, cores: &[usize]) -> Result<()> {
    cores::keep_to(&cores[..1])?;
    let (file, before) = (tempfile::tempfile_in(disk)?, fs::read_to_string("/proc/interrupts")?);
    for sync in 0..SYNCS {
        file.write_all_at(&sync.to_le_bytes(), 0)?;
        file.sync_data()?;
    }
    let after = fs::read_to_string("/proc/interrupts")?;
    let is_calm =
        |&core: &usize| core == cores[0] || count(&after, core) < count(&before, core) + SYNCS;
    Ok(cores::keep_to(&Vec::from_iter(cores.iter().copied().filter(is_calm)))?)
}

/// Of devices, whose lines start with a number.
fn count(table: &str, core: usize) -> u64 {
    let (mut lines, name) = (table.lines().map(str::split_whitespace), format!("CPU{core}"));
    let column = lines.next().and_then(|mut names| names.position(|it| it == name));
    let counts = lines.filter_map(|mut cells| {
        cells.next()?.strip_suffix(':')?.parse::<u32>().ok()?;
        cells.nth(column?)?.parse::<u64>().ok()
    });
    counts.sum()
}
