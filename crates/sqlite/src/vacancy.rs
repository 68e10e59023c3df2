//! Keeps a new database off a volume that holds something else, such as a file system.

use onecopy_client::{ClusterFile, Options, Volume};
use onecopy_inspect::Lister;
use onecopy_wire::ZERO_BLOCK;

use crate::control::CONTROL_BLOCK;
use crate::error::{Error, Result};

/// Fails if the volume has data, but no control block. Many formats leave their first block empty.
pub fn check(file: &ClusterFile, volume: &Volume) -> Result<()> {
    let is_empty = |block| volume.scan(block).map(|page| *page == ZERO_BLOCK);
    if !is_empty(CONTROL_BLOCK)? {
        return Ok(());
    }
    let mut lister = Lister::new(file, Options::default().timeout)?;
    for block in lister.with_data(volume.id(), 0..volume.blocks())? {
        if !is_empty(block)? {
            // Another process may have made the database meanwhile, and it writes that block first.
            return if is_empty(CONTROL_BLOCK)? { Err(Error::Foreign) } else { Ok(()) };
        }
    }
    Ok(())
}
