//! The skeleton: all of a data directory but its pages, its WAL and `pg_control`.
//!
//! It is read file by file while PostgreSQL runs, as a base backup is, and recovery makes it whole.
//! A new one overwrites nothing of the last, and shares the files that have not changed.

mod discard;
mod restore;
mod scan;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use onecopy_client::BLOCK_SIZE;
use onecopy_postgres_channel::{Fork, Scope};
use onecopy_wire::{ClusterId, VolumeId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::blocks::{Area, Blocks};
use super::layout::{BULK, Kind, SLOTS, SNAPSHOTS, inside, kind};
use super::lineage::Lineage;
use super::register::Register;
use super::wal::Segments;
use crate::space::Writes;
pub use restore::Kept;
use scan::{Scan, Seen};

const HEAP: Fork = Area::Contents.fork(0);
const DAMAGED: &str = "its copy of the data directory is damaged";

/// What the head knows of the skeleton.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// Which of two forks has the root.
    side: bool,
    digest: Digest,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Digest {
    length: u64,
    checksum: u64,
}

impl Digest {
    fn of(bytes: &[u8]) -> Self {
        Self { length: bytes.len() as u64, checksum: onecopy_wire::checksum(bytes).0 }
    }

    fn blocks(self) -> u32 {
        self.length.div_ceil(BLOCK_SIZE as u64) as u32
    }

    /// Takes the padding off whole blocks, and checks the rest.
    fn unpad(self, mut bytes: Vec<u8>) -> Result<Vec<u8>> {
        bytes.truncate(self.length as usize);
        ensure!(Self::of(&bytes) == self, DAMAGED);
        Ok(bytes)
    }
}

/// Bytes in these runs of blocks of [`HEAP`].
#[derive(Clone, Default, Serialize, Deserialize)]
struct Contents {
    digest: Digest,
    runs: Vec<Range<u32>>,
}

impl Contents {
    fn blocks(&self) -> impl Iterator<Item = u32> {
        self.runs.iter().cloned().flatten()
    }

    fn read(&self, blocks: &mut Blocks) -> Result<Vec<u8>> {
        let count = self.runs.iter().map(|run| run.len() as u64).sum::<u64>();
        let is_ascending = self.runs.iter().flat_map(|run| [run.start, run.end]).is_sorted();
        ensure!(is_ascending && count == self.digest.length.div_ceil(BLOCK_SIZE as u64), DAMAGED);
        self.digest.unpad(blocks.read_fork(HEAP, self.blocks())?)
    }
}

#[derive(Clone, Serialize, Deserialize)]
enum Entry {
    Directory,
    /// The first file of a fork with this many blocks.
    Relation(u32),
    /// A segment whose bytes are in the log. One from before the log began is a file.
    Segment,
    File(Contents),
}

impl Entry {
    /// Whether a scan could have listed it. Nothing else may be written, as it could lead anywhere.
    fn may_be_at(&self, path: &str) -> bool {
        let is_inside = path.split('/').all(|name| !["", ".", ".."].contains(&name));
        is_inside
            && matches!(
                (self, kind(path)),
                (Self::Directory, Kind::Directory | Kind::SettingsDirectory)
                    | (Self::Relation(_), Kind::Relation(_, 0))
                    | (Self::Segment, Kind::Segment)
                    | (Self::File(_), Kind::State | Kind::Settings | Kind::Segment)
            )
    }
}

/// By path, so a directory comes before what is in it.
type Listing = BTreeMap<String, Entry>;

#[derive(Default, Serialize, Deserialize)]
struct Root {
    /// All but the [`BULK`].
    listing: Listing,
    /// Its listing, which is long and changes only with checkpoints.
    bulk: Contents,
    /// The segments of the log's blocks before this one are listed, unless they were removed.
    log_block: u64,
}

/// What a scan is for.
#[derive(Clone, Copy)]
pub enum Occasion<'a> {
    /// The log has none of these segments, so they are stored as files.
    Conversion(Segments),
    Running {
        scope: Scope,
        register: &'a Register,
        log_block: u64,
    },
}

#[derive(Default)]
pub struct Skeleton {
    anchor: Anchor,
    root: Root,
    bulk: Listing,
    seen: Seen,
    /// The blocks of files that it no longer lists, though the one on the volume does.
    forgotten: roaring::RoaringBitmap,
    /// What followed the root when it was loaded. 0.4.0 passes over it, and writes none.
    list_writes: Writes,
    /// The volume on which the instance last ran. A copy of that has another id. 0.5.0 writes none.
    pub home: Option<(ClusterId, VolumeId)>,
    pub lineage: Option<Lineage>,
}

impl Skeleton {
    pub fn load(blocks: &mut Blocks, anchor: Anchor) -> Result<Self> {
        let fork = Area::Listings.fork(anchor.side.into());
        let root = anchor.digest.unpad(blocks.read_fork(fork, 0..anchor.digest.blocks())?)?;
        let (root, rest) = postcard::take_from_bytes::<Root>(&root).context(DAMAGED)?;
        let (of_extents, rest) = take_trailer(rest)?;
        let ((of_cells, home), rest) = take_trailer(rest)?;
        let (lineage, _) = take_trailer(rest)?;
        let list_writes = Writes { of_extents, of_cells };
        let bulk = postcard::from_bytes(&root.bulk.read(blocks)?).context(DAMAGED)?;
        let this = Self { anchor, root, bulk, list_writes, home, lineage, ..Self::default() };
        ensure!(this.entries().all(|(path, entry)| entry.may_be_at(path)), DAMAGED);
        Ok(this)
    }

    /// Stores the directory as it is now. The head must take the result before the next call.
    pub fn save(&mut self, blocks: &mut Blocks, occasion: Occasion<'_>) -> Result<Anchor> {
        let (scope, log_block) = match occasion {
            Occasion::Conversion(_) => (Scope::All, 0),
            Occasion::Running { scope, log_block, .. } => (scope, log_block),
        };
        let is_bulk = |path: &str| path.split('/').next().is_some_and(|it| BULK.contains(&it));
        let used = self.used_blocks() | std::mem::take(&mut self.forgotten);
        let mut scan = Scan::new(blocks, occasion, used, &mut self.seen)?;
        if scope == Scope::All {
            self.bulk = scan.list("", is_bulk, &self.bulk)?;
            let listing = postcard::to_stdvec(&self.bulk)?;
            self.root.bulk = scan.store(&listing, Some(&self.root.bulk))?;
        }
        let listing = &mut self.root.listing;
        if scope == Scope::Slots {
            let mut old = Listing::from_iter(listing.extract_if(inside(SLOTS), |_, _| true));
            old.extend(listing.extract_if(inside(SNAPSHOTS), |_, _| true));
            listing.extend(scan.list(SLOTS, |_| true, &old)?);
        } else {
            *listing = scan.list("", |path| !is_bulk(path), listing)?;
            self.root.log_block = log_block;
        }

        let Writes { of_extents, of_cells } = blocks.space.placement().list_writes.clone();
        let root =
            postcard::to_stdvec(&(&self.root, of_extents, of_cells, self.home, self.lineage))?;
        let digest = Digest::of(&root);
        if digest != self.anchor.digest {
            self.anchor = Anchor { side: !self.anchor.side, digest };
            let fork = Area::Listings.fork(self.anchor.side.into());
            blocks.reserve(fork, digest.blocks())?;
            blocks.write_fork(fork, 0.., &root)?;
        }
        blocks.sync()?;
        Ok(self.anchor)
    }

    pub fn has(&self, path: &str) -> bool {
        self.get(path).is_some()
    }

    pub fn paths(&self) -> impl Iterator<Item = &str> {
        self.entries().map(|(path, _)| &**path)
    }

    /// How often the first so many `lists` of extents, and those of cells, had been written when it
    /// was stored.
    pub fn list_writes(&self, lists: usize) -> Writes {
        let mut writes = self.list_writes.clone();
        writes.of_extents.truncate(lists);
        writes
    }

    /// The WAL's files.
    pub fn segments(&self) -> impl Iterator<Item = &str> {
        self.root.listing.keys().map(String::as_str).filter(|path| kind(path) == Kind::Segment)
    }

    pub fn log_block(&self) -> u64 {
        self.root.log_block
    }

    /// The LSN from which PostgreSQL keeps its WAL, for recovery, slots or the archive.
    pub fn oldest_wal(&self, segments: Segments) -> u64 {
        self.segments().map(|path| segments.start(path)).min().unwrap_or(0)
    }

    pub fn lengths(&self) -> FxHashMap<Fork, u32> {
        let lengths = self.bulk.iter().filter_map(|(path, entry)| match (kind(path), entry) {
            (Kind::Relation(fork, _), &Entry::Relation(length)) => Some((fork, length)),
            _ => None,
        });
        lengths.collect()
    }

    /// The checksum of each file of settings.
    pub fn settings(&self) -> BTreeMap<String, u64> {
        let settings = self.root.listing.iter().filter_map(|(path, entry)| match entry {
            Entry::File(it) if kind(path) == Kind::Settings => {
                Some((path.clone(), it.digest.checksum))
            }
            _ => None,
        });
        settings.collect()
    }

    fn get(&self, path: &str) -> Option<&Entry> {
        self.root.listing.get(path).or_else(|| self.bulk.get(path))
    }

    fn entries(&self) -> impl Iterator<Item = (&String, &Entry)> {
        self.root.listing.iter().chain(&self.bulk)
    }

    fn used_blocks(&self) -> roaring::RoaringBitmap {
        let files = self.entries().filter_map(|(_, entry)| match entry {
            Entry::File(contents) => Some(contents),
            _ => None,
        });
        files.chain([&self.root.bulk]).flat_map(Contents::blocks).collect()
    }
}

/// The next field after the root, which earlier releases do not write.
fn take_trailer<'a, T: Deserialize<'a> + Default>(bytes: &'a [u8]) -> Result<(T, &'a [u8])> {
    match bytes {
        [] => Ok((T::default(), bytes)),
        _ => postcard::take_from_bytes(bytes).context(DAMAGED),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_names_only_what_a_scan_could_have() {
        let file = Entry::File(Contents::default());
        assert!(file.may_be_at("pg_xact/0000") && file.may_be_at("conf.d/memory.conf"));
        for path in ["/home/key", "../other.conf", "pg_wal/../..", "pg_xact/", "server.key", "base"]
        {
            assert!(!file.may_be_at(path), "{path}");
        }
    }
}
