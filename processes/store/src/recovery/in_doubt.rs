//! Finds the last commit that a crash left whole.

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
    /// of a tear. They stay, as damaged blocks. So do the missing ones of a commit that `was_flushed`.
    pub fn check(
        self,
        device: &dyn Device,
        was_flushed: bool,
    ) -> Option<Vec<(BlockAddr, Version)>> {
        let mut unreadable = Vec::new();
        for (addr, version, Location { slot, sum }) in self.0 {
            match read_any(device, &[slot], |bytes| sum.matches(&bytes.0).then_some(())) {
                Ok(Some(())) => {}
                Ok(None) if !was_flushed => return None,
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
}

/// Format 2 acknowledged a commit before its seal, so what looks torn there may have rotted since.
/// A kill tears none, as one commit was written at a time, with its head last.
pub fn check_last_commit(device: &dyn Device, heads: &Heads) -> Result<(), Unusable> {
    let is_bad = heads.is_format_2
        && (heads.lacks_next()
            || last_whole_commit(device, heads)?.head.commit != heads.newest().commit);
    if is_bad { Err(Unusable::BadLastCommit) } else { Ok(()) }
}

/// For each shard, the first write of a last commit that looks torn. Only reads.
pub fn first_writes_in_doubt(
    device: &dyn Device,
    heads: Found,
) -> Result<Vec<(ShardId, Version)>, Unusable> {
    let Found::Current(heads) = heads else { return Ok(Vec::new()) };
    let Verdict { head, left_out, .. } = last_whole_commit(device, &heads)?;
    let looks_torn = head.commit != heads.newest().commit && !heads.is_format_2;
    Ok(left_out.firsts().filter(|_| looks_torn).collect())
}

/// The newest head says how far the journal was durable. Any commit after that may be torn, and
/// counts only if it and all before it are whole.
pub fn last_whole_commit(device: &dyn Device, heads: &Heads) -> Result<Verdict, Unusable> {
    let durable = heads.newest().durable;
    let candidates =
        heads.all.iter().filter(|it| (it.start.offset..=it.end.offset).contains(&durable));
    let (mut left_out, mut wrong_pages) = (LeftOut::default(), Vec::new());
    for head in candidates {
        let mut blocks = InDoubt::default();
        let mut note = |bytes: &[u8]| {
            decode(bytes, &mut |entry| {
                blocks.note(&entry);
                left_out.note(&entry);
            })
        };
        let has_pages = match (Reader { device, head }).read_surviving(durable, &mut note) {
            // The wrong copy shows the tear, and the ring shows that no seal has followed.
            Err(Unusable::Unreadable { has_wrong_copy: true }) if !heads.lacks_next() => false,
            read => {
                let pages = read?;
                wrong_pages.extend(pages.wrong);
                pages.lost == 0
            }
        };
        if has_pages && let Some(unreadable) = blocks.check(device, heads.is_newest_flushed) {
            return Ok(Verdict {
                head: head.clone(),
                unreadable,
                left_out,
                is_sure: !heads.may_lack_commits(),
                wrong_pages,
            });
        }
        tracing::info!(head.commit, "leaving out a commit that a crash tore");
    }
    let (head, unreadable) = (heads.newest().clone(), Vec::new());
    Ok(Verdict { head, unreadable, left_out, is_sure: false, wrong_pages })
}
