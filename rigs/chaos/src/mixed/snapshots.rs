//! Snapshots of two volumes at one moment, under a writer whose every write follows the one before.
//!
//! So a right pair of snapshots has exactly the first so many writes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use anyhow::{Result, bail, ensure};
use onecopy_client::{BLOCK_SIZE, Client, Error, Failure, Options, Placement, Volume};
use onecopy_cluster::{ClusterFile, Control};
use onecopy_inspect::{Lister, Snapshots};
use onecopy_wire::rewrite::Base;
use rand::{random_bool, random_range};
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

    fn place(number: u64) -> (usize, u64) {
        (number as usize % 2, number / 2 * 37 % Self::BLOCKS)
    }

    pub(super) fn bytes(number: u64) -> Vec<u8> {
        number.to_le_bytes().repeat(BLOCK_SIZE / 8)
    }
}

/// A pair that was taken, the writes that it must have, and those that it has been seen to have.
struct Pair {
    name: String,
    least: u64,
    seen: Option<u64>,
}

pub fn start(load: &mut MixedLoad, cli: &Cli) -> Result<()> {
    let chain = Arc::new(Chain::new(cli)?);
    let writer = Arc::clone(&chain);
    load.repeat(Library, move |_| {
        writer.write().ok();
        sleep(Duration::from_millis(5));
    });
    let (file, mut pairs, mut earlier) = (cli.file.clone(), Vec::new(), None);
    load.repeat(Library, move |caller| {
        // A fault may stop any of an operator's commands, and so does a version before 7.
        take_or_delete(&file, &chain, &mut pairs).ok();
        caller.attempt(|_| check_one(&chain, &mut pairs));
        caller.attempt(|_| check_changes(&file, &pairs, &mut earlier));
        sleep(Duration::from_millis(500));
    });
    Ok(())
}

fn take_or_delete(file: &Path, chain: &Chain, pairs: &mut Vec<Pair>) -> Result<()> {
    let file = ClusterFile::load(file)?;
    let (tool, volumes) =
        (Snapshots::new(&file, Duration::from_secs(10)), Control::new(&file).volumes()?);
    let both = Chain::VOLUMES.map(|name| volumes.named(name).expect("nobody deletes it").clone());
    if pairs.len() < KEPT && (pairs.is_empty() || random_bool(0.7)) {
        let (name, least) = (format!("after-{}", volumes.revision), chain.written());
        tool.take(&both.map(|it| (it, name.clone())))?;
        count("pairs of snapshots taken", 1);
        pairs.push(Pair { name, least, seen: None });
        return Ok(());
/// `None` if a fault has kept the answer back.
pub(super) fn answered<T>(name: &str, result: onecopy_client::Result<T>) -> Result<Option<T>> {
    match result {
        Ok(answer) => Ok(Some(answer)),
        Err(Error::Failed { cause: Failure::Unavailable, .. }) => Ok(None),
        Err(Error::Coordinators(_) | Error::Refused(_)) => Ok(None),
        Err(error) => bail!("{name}: {error}"),
    }
}

/// Lists the first volume's changes since an `earlier` pair, which may be gone, as an increment
/// would. That pair's base comes with how many writes it had. The newest takes its place.
fn check_changes(file: &Path, pairs: &[Pair], earlier: &mut Option<(Base, u64)>) -> Result<()> {
    let Some((name, last)) = pairs.iter().rev().find_map(|it| Some((&it.name, it.seen?))) else {
        return Ok(());
    };
    if earlier.as_ref().is_some_and(|it| it.1 >= last) {
        return Ok(());
    }
    let file = ClusterFile::load(file)?;
    let list = || {
        let volumes = Control::new(&file).volumes().ok()?;
        let id = volumes.snapshot_named(&format!("{}@{name}", Chain::VOLUMES[0]))?.1.id;
        let mut lister = Lister::new(&file, Duration::from_secs(10)).ok()?;
        let base = lister.base(id).ok()??;
        let changed = earlier.as_ref().map(|it| lister.changed_since(&it.0)).transpose().ok()?;
        Some((base, changed))
    };
    // A fault may stop it.
    let Some((base, changed)) = list() else { return Ok(()) };
    if let (Some((_, first)), Some(Ok(changed))) = (earlier.replace((base, last)), changed) {
        let mut written = (first + 1..=last).map(Chain::place);
        let missed = written.find(|&(volume, block)| volume == 0 && !changed.contains(block));
        ensure!(missed.is_none(), "the changes from write {first} to {last} lack {missed:?}");
        count("lists of changes checked", 1);
    }
    Ok(())
}
