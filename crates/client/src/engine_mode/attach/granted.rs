//! The steps of attaching, for a tool that gets and ends its attachment by orders of its own.

use std::time::Duration;

use onecopy_wire::attachment::Attachment;

use super::{Access, Attached, await_reopening, look};
use crate::{ClusterFile, Result, Volume};

impl Attached {
    /// Fails if the node that has the volume runs, unless `access` takes over.
    pub fn look(volume: &Volume, access: Access, patience: Duration) -> Result<()> {
        look(volume, access, patience).map(drop)
    }

    /// Takes up an attachment that was granted after [`Self::look`]. It returns once no other node
    /// can use the volume, or trusts a buffer.
    pub fn take_up(
        file: &ClusterFile,
        volume: &Volume,
        attachment: Attachment,
        patience: Duration,
    ) -> Result<()> {
        Self::clear(file, volume, attachment, patience)?.start().map(drop)
    }

    /// Waits until the servers have heard that the volume has no attachment.
    pub fn await_release(file: &ClusterFile, volume: &Volume) -> Result<()> {
        await_reopening(&volume.client().0.control.follow(file), volume.id())
    }
}
