//! Where on the volume each page is. The keeper changes it, and the relay reads it.

use anyhow::{Context, Result};
use onecopy_postgres_channel::{Fork, PageId, Request};
use rustc_hash::FxHashMap;

use crate::extents::{EXTENT, first_block};

pub const UNPLACED: &str = "has no place on the volume; was its file copied into the tablespace's \
                            directory? Move tables with ALTER TABLE ... SET TABLESPACE";

/// The extents of a fork that has any.
#[derive(Default)]
pub struct Placed {
    pub extents: Vec<u64>,
    /// Blocks from here on read as zeros. The fork's file may be shorter, as after a restart.
    pub size: u64,
}

impl Placed {
    pub fn capacity(&self) -> u64 {
        self.extents.len() as u64 * EXTENT
    }
}

#[derive(Default)]
pub struct Placement(pub FxHashMap<Fork, Placed>);

impl Placement {
    /// The page's block on the volume.
    pub fn locate(&self, page: PageId) -> Result<u64> {
        let block = u64::from(page.block);
        let placed = self.0.get(&page.fork).filter(|placed| block < placed.size);
        let placed = placed.with_context(|| format!("{page} {UNPLACED}"))?;
        Ok(first_block(placed.extents[(block / EXTENT) as usize]) + block % EXTENT)
    }

    /// Whether a request of the keeper's may take pages away.
    pub fn is_cut_by(&self, request: Request) -> bool {
        match request {
            Request::Resize { fork, keep, .. } | Request::Recover { fork, size: keep } => {
                self.0.get(&fork).is_some_and(|placed| placed.size > keep.into())
            }
            _ => true,
        }
    }

    /// Resizes a fork if that needs no change to the volume, and tells whether it did.
    pub fn resize_in_place(&mut self, fork: Fork, keep: u32, size: u32) -> bool {
        let Some(placed) = self.0.get_mut(&fork) else { return size == 0 };
        let fits = placed.size == u64::from(keep) && placed.capacity() >= size.into();
        if fits {
            placed.size = size.into();
        }
        fits
    }
}
