//! Gets the volume for this instance alone.

use std::os::unix::process::parent_id;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use onecopy_client::{
    Access, BLOCK_SIZE, ClusterFile, EngineOptions, EngineVolume, Error, Options,
};
use onecopy_postgres_channel::SLOTS;

/// Storage that does not answer is waited for, as a disk would be.
pub const STORAGE_TIMEOUT: Duration = Duration::from_hours(365 * 24);

/// The servers heard the volume's holder lately. It may be this instance's own agent, if that died
/// while the network was cut, so this may pass.
#[derive(Debug, thiserror::Error)]
#[error("another instance is running on it; stop that one first")]
pub struct Occupied;

/// Call it between storage's answer and telling PostgreSQL. The restart is refused, and says what to do.
pub fn check_no_loss(volume: &EngineVolume) -> Result<()> {
    ensure!(!volume.has_heard_of_loss(), "a loss was accepted, so pages may be old");
    Ok(())
}

pub fn open(
    file: &ClusterFile,
    name: &str,
    access: Access,
    buffers: usize,
) -> Result<EngineVolume> {
    let node = Options {
        cache: ((buffers + SLOTS) * BLOCK_SIZE) as u64,
        label: format!("postgres {}", parent_id()),
        timeout: STORAGE_TIMEOUT,
        // All backends' reads pass through one thread here, and its hits count only storage RAM.
        read_ahead: Some(onecopy_client::ReadAhead::Off),
        ..Options::default()
    };
    match EngineVolume::open(file, name, EngineOptions { access, node, ..EngineOptions::default() })
    {
        Err(Error::Attached(_)) => bail!(Occupied),
        opened => Ok(opened?),
    }
}
