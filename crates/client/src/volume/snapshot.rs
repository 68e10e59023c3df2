//! A handle of a snapshot. Its reads go to its volume's blocks, and no cache ever has its own id.

use onecopy_node_rules::Operation;
use onecopy_wire::session::{Failure, SnapshotRead};
use onecopy_wire::{Block, BlockAddr, VolumeId};

use crate::{Error, Request, Result, Volume};

/// What a snapshot's handle has beyond a volume's.
#[derive(Clone, Copy, Debug)]
pub(super) struct Origin {
    volume: VolumeId,
    is_salvage: bool,
}

impl Volume {
    pub(crate) fn snapshot_of(self, volume: VolumeId) -> Self {
        Self { origin: Some(Origin { volume, is_salvage: false }), ..self }
    }

    /// Whether it was opened as `VOLUME@NAME`.
    pub fn is_snapshot(&self) -> bool {
        self.origin.is_some()
    }

    /// Whether it is a snapshot, or its node's credential lets it only read.
    pub fn is_read_only(&self) -> bool {
        self.is_snapshot() || self.client.is_read_only()
    }

    /// The same, and a snapshot that a loss has made doubtful is read all the same.
    pub fn salvaging(&self) -> Self {
        Self { origin: self.origin.map(|it| Origin { is_salvage: true, ..it }), ..self.clone() }
    }

    pub(crate) fn refuse_snapshot(&self) -> Result<()> {
        if self.is_snapshot() { Err(Error::Snapshot(self.name().to_owned())) } else { Ok(()) }
    }

    pub(super) fn validate_at<'a>(
        &self,
        Origin { volume, is_salvage }: Origin,
        request: Request<'a>,
    ) -> Result<(BlockAddr, Operation<&'a Block>)> {
        let (Request::Read(block) | Request::Scan(block)) = request else {
            return Err(Error::Snapshot(self.name().to_owned()));
        };
        let read = Operation::ReadAt(SnapshotRead { snapshot: self.id, is_salvage });
        match self.blocks() {
            0 => Err(Error::Failed { block, cause: Failure::UnknownVolume }),
            blocks if block >= blocks => Err(self.out_of_range(block)),
            _ => Ok((BlockAddr::new(volume, block), read)),
        }
    }
}
