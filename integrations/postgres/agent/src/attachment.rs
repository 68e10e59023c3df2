//! Gets the volume for this instance alone.

use std::os::unix::process::parent_id;
use std::time::Duration;

use anyhow::{Result, bail};
use onecopy_client::{
    Access, BLOCK_SIZE, ClusterFile, EngineOptions, EngineVolume, Error, Failure, Options,
};
use onecopy_postgres_channel::SLOTS;

use crate::stamp::Stamp;

/// Storage that does not answer is waited for, as a disk would be.
const PATIENCE: Duration = Duration::from_hours(365 * 24);

pub fn open(file: &ClusterFile, name: &str, buffers: usize) -> Result<EngineVolume> {
    look_first(file, name)?;
    let node = Options {
        cache: ((buffers + SLOTS) * BLOCK_SIZE) as u64,
        label: format!("postgres {}", parent_id()),
        timeout: PATIENCE,
        ..Options::default()
    };
    match EngineVolume::open(file, name, EngineOptions { node, ..EngineOptions::default() }) {
        Err(Error::Attached(_)) => bail!("another instance is running on it; stop that one first"),
        opened => Ok(opened?),
    }
}

/// Attaching a volume that was named by mistake would lock its users out.
fn look_first(file: &ClusterFile, name: &str) -> Result<()> {
    let options = EngineOptions { access: Access::Shared, ..EngineOptions::default() };
    let Err(error) = Stamp::check(&EngineVolume::open(file, name, options)?) else { return Ok(()) };
    match error.downcast_ref() {
        Some(Error::Failed { cause: Failure::Attached, .. }) => Ok(()),
        _ => Err(error),
    }
}
