//! Opens a store: finds the last whole commit, replays the journal up to it, and makes that durable.

mod heads;
mod in_doubt;
mod left_out;
mod misreads;
mod replay;
pub mod rewrite;
mod salvage;

use std::collections::VecDeque;
use std::io;

use onecopy_wire::Version;

pub use heads::{Found, Heads, read as read_heads};
pub use in_doubt::{CommitInDoubt, InDoubt, commits_in_doubt};
use in_doubt::{Verdict, check_last_commit, last_whole_commit};
pub use left_out::LeftOut;
pub use replay::replay;

use crate::StoreOptions;
use crate::catalog::Catalog;
use crate::device::{Device, Slot};
use crate::error::Unusable;
use crate::format::{Head, Page, PageRef, RING, SMALLEST_FILE, decode, head_slots};
use crate::journal::{Chain, Journal, Reader};
use crate::migrate;
use crate::slot_set::Used;
use crate::space::{Space, is_no_space};

/// The slots of the journal's next page are taken before the file has them, but not this far before.
const PAST_THE_END: Slot = 256;

/// What a device holds.
pub struct Recovered {
    pub head: Head,
    /// Past every commit with a head, whether it was whole or not.
    next_commit: u64,
    /// Those that were found.
    pub pages: VecDeque<PageRef>,
    pub catalog: Catalog,
    left_out: LeftOut,
    /// Entries that were durable may be missing from it.
    has_lost: bool,
    lost_pages: u64,
    damaged_heads: u64,
    has_bad_page: bool,
    /// Those that it goes without, as both copies gave wrong bytes.
    wrong_pages: Vec<PageRef>,
}

/// A store that is ready for its next commit.
pub struct Opened {
    pub catalog: Catalog,
    /// By this start. The catalog has them too, and the journal does not yet.
    pub left_out: LeftOut,
    pub journal: Journal,
    pub space: Space,
    /// How many copies of heads were damaged, and have been written again.
    pub mended: u64,
    /// In its heads or its journal.
    pub has_found_damage: bool,
    /// How many pages of the journal it goes without.
    pub lost_pages: u64,
}

/// Fails if [`open`] would refuse to convert an earlier release's store. Only reads.
pub fn check_convertible(
    device: &dyn Device,
    heads: Found,
    accepts_damage: bool,
) -> Result<(), Unusable> {
    match heads {
        Found::Current(heads) => check_last_commit(device, &heads),
        Found::Format1(heads) => migrate::check(device, heads, accepts_damage),
    }
}

/// The store keeps its label, unless it is given one.
pub fn open(device: &dyn Device, options: StoreOptions) -> Result<Opened, Unusable> {
    let mut found = match read_heads(device)? {
        Found::Current(heads) => {
            check_last_commit(device, &heads)?;
            let heads = Heads { flushed_commit: options.flushed_commit, ..heads };
            let found = Recovered::read(device, &heads)?;
            // The slots of an older head's pages may hold blocks by now.
            heads.confirm_newest(device)?;
            found.confirm_wrong_pages(device)?;
            found
        }
        Found::Format1(heads) => migrate::migrate(device, heads, options.accepts_damage)?,
    };
    let label = options.label.unwrap_or(found.head.label);
    // A killed process may have left what was read in the device's cache.
    device.sync()?;
    let mut has_found_damage = found.has_bad_page || found.damaged_heads > 0;
    let used = match found.used_slots(device)? {
        Some(used) if !found.has_lost => used,
        _ => {
            has_found_damage = true;
            salvage::salvage(device, &mut found)?;
            found.used_slots(device)?.ok_or(Unusable::MALFORMED)?
        }
    };
    if found.has_lost {
        tracing::error!(
            "part of the store's bookkeeping is lost in both copies; it keeps the blocks that it \
             still knows, and serves no shard until that has been compared with its mirror"
        );
    }
    let Recovered {
        mut head,
        next_commit,
        pages,
        mut catalog,
        left_out,
        damaged_heads,
        lost_pages,
        ..
    } = found;
    left_out.entries().for_each(|entry| catalog.replay(entry, &[]));
    head.label = label;
    back_next_writes(device, &head)?;
    let heads = heads::settle(device, &mut head, next_commit)?;
    let journal = Journal::new(Chain::new(head, pages), heads, device.is_memory());
    let mut space = Space::of(device, used)?;
    space.secure_journal(device)?;
    Ok(Opened {
        catalog,
        left_out,
        journal,
        space,
        mended: damaged_heads,
        has_found_damage,
        lost_pages,
    })
}

/// The heads and the journal's next page are written where they are, so those need space of their own.
fn back_next_writes(device: &dyn Device, head: &Head) -> io::Result<()> {
    let size = device.slots()?;
    let unbacked = [device.holes()?, device.shared(0..size)?].concat();
    let slots = (0..RING as u64).flat_map(head_slots).chain(head.end.slots);
    for slot in slots.filter(|slot| unbacked.iter().any(|run| run.contains(slot))) {
        // Without that, a commit waits for the space.
        match device.set_aside_urgently(slot..slot + 1) {
            Err(cause) if !is_no_space(&cause) => return Err(cause),
            _ => {}
        }
    }
    Ok(())
}

impl Recovered {
    /// A store whose whole journal has just been written.
    pub fn rewritten(head: Head, pages: VecDeque<PageRef>, catalog: Catalog) -> Self {
        Self {
            next_commit: head.commit + 1,
            head,
            pages,
            catalog,
            left_out: LeftOut::default(),
            has_lost: false,
            lost_pages: 0,
            damaged_heads: 0,
            has_bad_page: false,
            wrong_pages: Vec::new(),
        }
    }

    /// Only reads.
    pub fn read(device: &dyn Device, heads: &Heads) -> Result<Self, Unusable> {
        let Verdict { head, unreadable, mut left_out, is_sure, wrong_pages, .. } =
            last_whole_commit(device, heads)?;
        let reader = Reader { device, head: &head };
        let (catalog, pages) = match replay(decode, &unreadable, |visit| reader.read_all(visit)) {
            Err(Unusable::Damaged(_)) => replay(decode, &unreadable, |visit| {
                reader.read_surviving(head.start.offset, visit)
            })?,
            other => other?,
        };
        left_out.keep_past(|it| catalog.states.get(&it).map_or(Version::ZERO, |it| it.position));
        Ok(Self {
            head,
            left_out,
            next_commit: heads.next_commit(),
            has_bad_page: pages.has_bad_copy,
            wrong_pages: [wrong_pages, pages.wrong].concat(),
            pages: pages.found,
            catalog,
            has_lost: pages.lost > 0 || !is_sure,
            lost_pages: pages.lost,
            damaged_heads: if heads.may_be_unsettled() { 0 } else { heads.damaged },
        })
    }

    fn confirm_wrong_pages(&self, device: &dyn Device) -> Result<(), Unusable> {
        self.wrong_pages.iter().try_for_each(|page| {
            misreads::confirm_lost(device, page.slots, |bytes| {
                Page::decode(bytes).is_some_and(|(_, checksum)| checksum == page.checksum)
            })
        })
    }

    /// `None` if a slot has two uses, or the file is too short for them.
    fn used_slots(&self, device: &dyn Device) -> io::Result<Option<Used>> {
        let (size, mut used) = (device.slots()?, Used::heads());
        let blocks = self.catalog.index.slots().chain(self.catalog.replaced.slots());
        let blocks = blocks.chain(self.catalog.only_aside().map(|(_, slot)| slot));
        let mut written = blocks.chain(self.pages.iter().flat_map(|it| it.slots));
        let is_near = |slot: Slot| slot.saturating_sub(size) < PAST_THE_END;
        let is_sound = size >= SMALLEST_FILE
            && written.all(|slot| slot < size && used.insert(slot))
            && self.head.end.slots.iter().all(|&slot| is_near(slot) && used.insert(slot));
        Ok(is_sound.then_some(used))
    }
}
