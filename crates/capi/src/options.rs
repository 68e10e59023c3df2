//! Settings. In each struct, zero stands for the default.

use std::time::Duration;

use onecopy_client::{ClusterFile, Options, Placement, Version, WriteOptions};

use crate::pointers::OnecopyText;
use crate::status::{Fault, Outcome};

/// A node's settings.
#[repr(C)]
pub struct OnecopyOptions {
    /// The size of the pool or of the engine's buffers. The default is 64 MiB.
    cache_bytes: u64,
    /// How long a request is retried before it fails. The default is 30 s.
    timeout_ms: u32,
    /// What operators see this node as.
    label: OnecopyText,
}

pub fn settings(
    cluster_file: OnecopyText,
    options: Option<&OnecopyOptions>,
) -> Outcome<(ClusterFile, Options)> {
    let file = ClusterFile::load(cluster_file.get("cluster_file")?).map_err(Fault::invalid)?;
    let mut node = Options::default();
    if let Some(options) = options {
        if options.cache_bytes > 0 {
            node.cache = options.cache_bytes;
        }
        if options.timeout_ms > 0 {
            node.timeout = Duration::from_millis(options.timeout_ms.into());
        }
        node.label = options.label.optional("label")?.map_or(node.label, str::to_owned);
    }
    Ok((file, node))
}

/// A write leaves the block in the writer's cache.
pub const ONECOPY_KEEP: u32 = 0;
/// A write leaves the block in storage RAM.
pub const ONECOPY_EVICT: u32 = 1;
/// A write leaves the block in no cache.
pub const ONECOPY_UNCACHED: u32 = 2;

/// How to write.
#[repr(C)]
pub struct OnecopyWriteOptions {
    /// `ONECOPY_KEEP`, `ONECOPY_EVICT` or `ONECOPY_UNCACHED`.
    placement: u32,
    /// Write only if the block is at `version`.
    conditional: bool,
    /// Zero for a block that was never written.
    version: u64,
}

impl OnecopyWriteOptions {
    pub fn condition(&self) -> Option<Version> {
        self.conditional.then_some(Version(self.version))
    }
}

pub fn write_options(options: Option<&OnecopyWriteOptions>) -> Outcome<WriteOptions> {
    let Some(options) = options else { return Ok(WriteOptions::default()) };
    let placement = match options.placement {
        ONECOPY_KEEP => Placement::Keep,
        ONECOPY_EVICT => Placement::Evict,
        ONECOPY_UNCACHED => Placement::Uncached,
        other => return Err(Fault::invalid(format!("{other} is not a placement"))),
    };
    Ok(WriteOptions { placement, if_version: options.condition() })
}
