//! Finds the last commit that a crash left whole.

use std::collections::BTreeMap;

use onecopy_wire::{BlockAddr, ShardId, Version};

use super::LeftOut;
use super::heads::{Found, Heads};
use crate::device::{Device, Slot, read_any};
use crate::error::Unusable;
use crate::format::{Entry, Head, Location, PageRef, decode};
use crate::journal::Reader;

/// The blocks of commits that are not known to have finished.
#[derive(Default)]
pub struct InDoubt(Vec<(BlockAddr, Version, Location)>);

impl InDoubt {
    pub fn note(&mut self, entry: &Entry) {
        if let Entry::Block { addr, place, .. } = *entry
            && let Some(location) = place.location().filter(|_| !place.is_missing())
        {
            self.0.push((BlockAddr(addr), place.version, location));
        }
    }

    pub fn slots(&self) -> impl Iterator<Item = Slot> {
        self.0.iter().map(|(.., location)| location.slot)
    }

    /// `None` if one is missing from its slot. Otherwise those that cannot be read, which is no sign
    /// of a tear. They stay, as damaged blocks. So do missing ones among the first `flushed`.
    pub fn check(self, device: &dyn Device, flushed: usize) -> Option<Vec<(BlockAddr, Version)>> {
        let mut unreadable = Vec::new();
        for (at, (addr, version, Location { slot, sum })) in self.0.into_iter().enumerate() {
            match read_any(device, &[slot], |bytes| sum.matches(&bytes.0).then_some(())) {
                Ok(Some(())) => {}
                Ok(None) if at >= flushed => return None,
                Ok(None) | Err(_) => unreadable.push((addr, version)),
            }
        }
        Some(unreadable)
    }
}

/// The commit that a start goes on from.
pub struct Verdict {
    pub head: Head,
    /// Its blocks in doubt that cannot be read.
    pub unreadable: Vec<(BlockAddr, Version)>,
    /// The writes of every commit in doubt, this one included.
    pub left_out: LeftOut,
    /// It is known to include all that was durable.
    pub is_sure: bool,
    /// The pages for which later commits were taken for torn.
    pub wrong_pages: Vec<PageRef>,
    /// Those commits.
    pub dropped: Vec<CommitInDoubt>,
}

/// A commit with writes that a start would leave out, as it or one before it looks torn.
#[derive(Debug, PartialEq, Eq)]
pub struct CommitInDoubt {
    /// For [`crate::StoreOptions::flushed_commit`].
    pub number: u64,
    /// Its first write of each shard.
    pub first_writes: Vec<(ShardId, Version)>,
}

/// What a head adds to the part of the journal that is known to be durable.
#[derive(Default)]
struct Unsealed {
    blocks: InDoubt,
    writes: Vec<(ShardId, Version)>,
    has_pages: bool,
    wrong_pages: Vec<PageRef>,
}

impl Unsealed {
    fn read(device: &dyn Device, heads: &Heads, head: &Head) -> Result<Self, Unusable> {
        let mut found = Self::default();
        let mut note = |bytes: &[u8]| {
            decode(bytes, &mut |entry| {
                found.blocks.note(&entry);
                if let Entry::Block { shard, place, write: Some(_), .. } = entry {
                    found.writes.push((shard.id(), place.version));
                }
            })
        };
        match (Reader { device, head }).read_surviving(heads.newest().durable, &mut note) {
            // The wrong copy shows the tear, and the ring shows that no seal has followed.
            Err(Unusable::Unreadable { has_wrong_copy: true }) if !heads.lacks_next() => Ok(found),
            read => read.map(|it| Self { has_pages: it.lost == 0, wrong_pages: it.wrong, ..found }),
        }
    }
}

/// Takes the writes that each head has, the newest head first. The last one is kept.
fn dropped_commits(heads: &[(u64, Vec<(ShardId, Version)>)]) -> Vec<CommitInDoubt> {
    let pairs = heads.array_windows().rev().map(|[(number, writes), (_, before)]| {
        let own = writes.iter().skip(before.len()).rev().copied();
        CommitInDoubt { number: *number, first_writes: Vec::from_iter(BTreeMap::from_iter(own)) }
    });
    pairs.filter(|it| !it.first_writes.is_empty()).collect()
}

/// Format 2 acknowledged a commit before its seal, so what looks torn there may have rotted since.
/// A kill tears none, as one commit was written at a time, with its head last.
pub fn check_last_commit(device: &dyn Device, heads: &Heads) -> Result<(), Unusable> {
    let is_bad = heads.is_format_2
        && (heads.lacks_next()
            || last_whole_commit(device, heads)?.head.commit != heads.newest().commit);
    if is_bad { Err(Unusable::BadLastCommit) } else { Ok(()) }
}

/// The oldest first. Only reads.
pub fn commits_in_doubt(device: &dyn Device, heads: Found) -> Result<Vec<CommitInDoubt>, Unusable> {
    match heads {
        Found::Current(heads) if !heads.is_format_2 => {
            Ok(last_whole_commit(device, &heads)?.dropped)
        }
        _ => Ok(Vec::new()),
    }
}

/// The newest head says how far the journal was durable. Any commit after that may be torn, and
/// counts only if it and all before it are whole.
pub fn last_whole_commit(device: &dyn Device, heads: &Heads) -> Result<Verdict, Unusable> {
    let durable = heads.newest().durable;
    let candidates =
        heads.all.iter().filter(|it| (it.start.offset..=it.end.offset).contains(&durable));
    let flushed = candidates.clone().find(|it| it.commit <= heads.flushed_commit);
    let flushed = flushed.map(|head| Unsealed::read(device, heads, head)).transpose()?;
    let flushed = flushed.map_or(0, |it| it.blocks.0.len());
    let (mut left_out, mut wrong_pages, mut tried) = (LeftOut::default(), Vec::new(), Vec::new());
    for head in candidates {
        let found = Unsealed::read(device, heads, head)?;
        found.writes.iter().for_each(|&write| left_out.note(write));
        wrong_pages.extend(found.wrong_pages);
        tried.push((head.commit, found.writes));
        if found.has_pages
            && let Some(unreadable) = found.blocks.check(device, flushed)
        {
            return Ok(Verdict {
                head: head.clone(),
                unreadable,
                left_out,
                is_sure: !heads.may_lack_commits(),
                wrong_pages,
                dropped: dropped_commits(&tried),
            });
        }
        tracing::info!(head.commit, "leaving out a commit that a crash tore");
    }
    let (head, unreadable, dropped) = (heads.newest().clone(), Vec::new(), Vec::new());
    Ok(Verdict { head, unreadable, left_out, is_sure: false, wrong_pages, dropped })
}
