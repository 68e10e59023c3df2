//! Snapshots of two volumes at one moment, under a writer whose every write follows the one before.
//!
//! So a right pair of snapshots has exactly the first so many writes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, Client, Error, Failure, Options, Placement, Volume};
use rand::random_range;

use super::callers::open_with;
use crate::cli::Cli;

/// Numbered writes that go round two volumes' blocks.
pub struct Chain {
    volumes: [Volume; 2],
    /// How many have been acknowledged.
    written: AtomicU64,
}

impl Chain {
    /// The volumes' names.
    pub const VOLUMES: [&str; 2] = ["chain-a", "chain-b"];
    /// Of each volume. It is prime, and neighbours in time are stripes apart.
    pub(super) const BLOCKS: u64 = 251;

    /// Makes the volumes.
    pub fn new(cli: &Cli) -> Result<Self> {
        for name in Self::VOLUMES {
            cli.ok(&format!("volume create {name} --size {}KiB", Self::BLOCKS * 8))?;
        }
        let first = open_with(
            &cli.file,
            Self::VOLUMES[0],
            Options { cache: 1 << 20, ..Options::default() },
        )?;
        let second = first.client().volume(Self::VOLUMES[1])?;
        Ok(Self { volumes: [first, second], written: AtomicU64::new(0) })
    }

    /// The node that writes.
    pub fn client(&self) -> &Client {
        self.volumes[0].client()
    }

    /// How many writes have been acknowledged.
    pub fn written(&self) -> u64 {
        self.written.load(SeqCst)
    }

    /// Makes the next write. One that fails is made again by the next call.
    pub fn write(&self) -> onecopy_client::Result<()> {
        let number = self.written() + 1;
        let (volume, block) = Self::place(number);
        let placement =
            [Placement::Keep, Placement::Evict, Placement::Uncached][random_range(0..3)];
        self.volumes[volume].write_with(block, &Self::bytes(number), placement)?;
        self.written.store(number, SeqCst);
        Ok(())
    }

    /// Reads both volumes' snapshots of this name in full. Gives how many writes they have, or
    /// `None` if some read went unanswered.
    pub fn moment_of(client: &Client, name: &str) -> Result<Option<u64>> {
        let mut found = Vec::new();
        for volume in Self::VOLUMES {
            let name = format!("{volume}@{name}");
            let pages = client.volume(&name).and_then(|it| it.read_many(0..Self::BLOCKS));
            let Some(pages) = answered(&name, pages)? else { return Ok(None) };
            found.push(pages);
        }
        let last = found.iter().flatten().map(|it| Self::number_in(&it[..])).max().unwrap_or(0);
        for ((volume, block), expected) in Self::numbers_at(last) {
            let page = &found[volume][block as usize];
            ensure!(
                page[..] == Self::bytes(expected),
                "the snapshots {name} have write {last}, and write {} in place of {expected}",
                Self::number_in(&page[..])
            );
        }
        Ok(Some(last))
    }

    /// The write that each volume's each block has after so many, or zero.
    pub(super) fn numbers_at(last: u64) -> impl Iterator<Item = ((usize, u64), u64)> {
        let place = move |back| Self::place(last + 2 * Self::BLOCKS - back);
        (0..2 * Self::BLOCKS).map(move |back| (place(back), last.saturating_sub(back)))
    }

    pub(super) fn number_in(page: &[u8]) -> u64 {
        u64::from_le_bytes(*page.first_chunk().expect("it is a block"))
    }

    pub(super) fn place(number: u64) -> (usize, u64) {
        (number as usize % 2, number / 2 * 37 % Self::BLOCKS)
    }

    pub(super) fn bytes(number: u64) -> Vec<u8> {
        number.to_le_bytes().repeat(BLOCK_SIZE / 8)
    }
}

/// `None` if a fault has kept the answer back.
pub(super) fn answered<T>(name: &str, result: onecopy_client::Result<T>) -> Result<Option<T>> {
    match result {
        Ok(answer) => Ok(Some(answer)),
        Err(Error::Failed { cause: Failure::Unavailable, .. }) => Ok(None),
        Err(Error::Coordinators(_) | Error::Refused(_)) => Ok(None),
        Err(error) => bail!("{name}: {error}"),
    }
}
