//! After an accepted loss, the heir takes what only the shard's other disks have, before it leads
//! and they are made equal to its own. Those are its partner's, a newcomer's and former holders'.
//!
//! Each such block becomes missing at the other's version. A repair then fetches the bytes, and a
//! resync leaves the other's alone. The map says when a merge is due, so a crash only repeats it.

use std::time::Duration;

use onecopy_protocol::known_map::is_deleted;
use onecopy_protocol::versions;
use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::PAGE;
use onecopy_wire::map::ShardEntry;
use onecopy_wire::peer::{MergeListing, MergeStep, PeerMessage, Record};
use onecopy_wire::version::Since;
use onecopy_wire::{BlockAddr, Member, ServerId, Time, Version};

use crate::disk::{Cause, RecordId, Stored, Torn};
use crate::lane::host::Cx;
use crate::repair::cursor::Cursor;
use crate::repair::doubts::{self, Doubts};

/// A source that has yet to hear of the loss ignores a question, so it is asked again after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(500);

/// A block, a version of it, and whether that is a discard.
type Listed = (BlockAddr, Version, bool);

/// The heir's progress through its sources' blocks.
#[derive(Default)]
pub(crate) struct Merge {
    /// How many of the entry's sources it has been through.
    finished: usize,
    is_done: bool,
    /// The process that `next` refers to.
    source: Option<Member>,
    next: Cursor,
    asked_at: Option<Time>,
    /// The last change that it made to the disk.
    staged: RecordId,
    /// From when it is the heir's turn.
    doubts: Option<Doubts>,
}

impl Merge {
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    pub fn has_staged(&self) -> bool {
        self.staged != RecordId::default()
    }

    pub fn is_durable(&self, cx: &Cx<'_>) -> bool {
        cx.is_durable(self.staged)
    }

    /// Call it at each of the heir's reviews, before anything changes its disk.
    pub fn begin(&mut self, cx: &Cx<'_>, entry: &ShardEntry) {
        self.doubts.get_or_insert_with(|| Doubts::of_heir(cx, entry));
    }

    /// Call it once every source has been heard, if there are any.
    pub fn settle_doubts(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let last = self.doubts.as_mut().and_then(|it| std::mem::take(it).settle(cx, entry));
        self.staged = last.unwrap_or(self.staged);
    }

    /// A link or the sources have changed, so an answer may be lost and a disk may be another.
    pub fn restart(&mut self) {
        if !self.is_done() {
            *self = Self { staged: self.staged, doubts: self.doubts.take(), ..Self::default() };
        }
    }

    /// Whether it waits for a server whose disk an operator may yet give up too.
    pub fn lacks_a_source(cx: &Cx<'_>, entry: &ShardEntry) -> bool {
        cx.host.sources(entry).any(|id| cx.host.live_partner(entry.shard, id).is_none())
    }

    /// Asks for the next page, once the last one is durable.
    pub fn ask(&mut self, cx: &mut Cx<'_>, entry: &ShardEntry) {
        let is_waiting = self.asked_at.is_some_and(|at| cx.now - at < ASK_AGAIN_AFTER);
        if self.is_done() || is_waiting || !self.is_durable(cx) {
            return;
        }
        let source = cx.host.sources(entry).nth(self.finished);
        let Some(source) = source.and_then(|id| cx.host.live_partner(entry.shard, id)) else {
            return;
        };
        // Another process may have another disk.
        if self.source.replace(source) != Some(source) {
            self.next = Cursor::default();
        }
        self.asked_at = Some(cx.now);
        let Cursor { region, from } = self.next;
        let digest = cx.disk.digests(entry.shard)[region];
        let has_doubts = self.doubts.as_ref().is_some_and(|it| it.concern(region));
        let digest = if has_doubts { !digest } else { digest };
        let step = MergeStep::List { region: region as u16, from, digest };
        let question = PeerMessage::Merge(entry.shard, entry.revision, step);
        cx.tell_partner(entry.shard, source.server, &question);
    }

    pub fn on_listed(
        &mut self,
        cx: &mut Cx<'_>,
        entry: &ShardEntry,
        sender: Member,
        listing: MergeListing,
    ) {
        let Cursor { region, from } = self.next;
        let is_asked = self.asked_at.is_some() && self.source == Some(sender);
        if !is_asked || (usize::from(listing.region), listing.from) != (region, from) {
            return;
        }
        let (doubts, mut in_doubt) = (self.doubts.get_or_insert_default(), listing.in_doubt.0);
        in_doubt.retain(|&(addr, version)| {
            let has_landed = listing.blocks.iter().any(|it| it.0 == addr);
            !(has_landed && doubts::was_kept(cx, entry, version))
        });
        let wanted =
            in_doubt.iter().filter(|&&(addr, version)| is_wanted(cx, entry, addr, version));
        wanted.for_each(|&block| doubts.note_doubted(block));
        for (addr, version, is_discarded) in listing.blocks {
            if in_doubt.contains(&(addr, version)) {
                continue;
            }
            doubts.note_vouched((addr, version));
            if is_wanted(cx, entry, addr, version) {
                self.staged = match is_discarded {
                    true => cx.apply(entry.shard, &Record::Copy { addr, version, content: None }),
                    false => cx.apply_missing(entry.shard, addr, version),
                };
            }
        }
        self.next = match listing.next {
            Some(from) => Cursor { region, from },
            None => Cursor { region: region + 1, from: BlockAddr(0) },
        };
        self.asked_at = None;
        if self.next.region == REGIONS {
            self.finished += 1;
            self.is_done = cx.host.sources(entry).count() == self.finished;
        }
        cx.host.review_due |= self.is_done();
        self.ask(cx, entry);
    }
}

fn is_wanted(cx: &Cx<'_>, entry: &ShardEntry, addr: BlockAddr, version: Version) -> bool {
    cx.disk.version(entry.shard, addr) < version
        && version < entry.start
        && !is_deleted(&cx.host.volumes, addr)
}

/// Answers the heir with a page of a region, unless it has the same `digest` there.
pub(crate) fn list(cx: &mut Cx<'_>, entry: &ShardEntry, heir: ServerId, at: Cursor, digest: u64) {
    let (shard, mut after) = (entry.shard, at);
    // Coordinators that have forgotten a term give its versions to other bytes.
    let has_news = cx.disk.digests(shard).get(at.region).is_some_and(|&own| own != digest)
        && !cx.disk.state(shard).is_ahead_of(entry);
    let page = if has_news { after.take_in_region(cx, shard, PAGE) } else { Vec::new() };
    // An earlier release may have kept nothing to show that a write is in doubt.
    let torn = match cx.disk.has_barriers() {
        true => cx.disk.torn_in_doubt(shard),
        false => cx.disk.torn(shard),
    };
    let (mut blocks, mut in_doubt) = (Vec::new(), Vec::new());
    let uncommitted = doubts::on_disk(cx, entry);
    for block @ Stored { addr, version, .. } in page {
        let is_lost = || cx.disk.condition(shard, addr).flaw.is_some_and(|it| it.is_lost);
        match last_landed(cx, entry, &torn, block) {
            // An heir of version 6 hears of no doubts, and must still get the block.
            Some(landed @ (_, version, _)) => {
                in_doubt.extend(uncommitted.get(&(addr, version)));
                blocks.push(landed);
            }
            // An older version must not pass for one that was known to be lost.
            None if is_lost() && version <= versions::undecided(entry) => {
                in_doubt.push((addr, version))
            }
            None => {}
        }
    }
    let listing = MergeListing {
        region: at.region as u16,
        from: at.from,
        blocks,
        in_doubt: Since(in_doubt),
        next: (has_news && after.region == at.region).then_some(after.from),
    };
    cx.tell_partner(
        entry.shard,
        heir,
        &PeerMessage::Merge(shard, entry.revision, MergeStep::Listed(listing)),
    );
}

/// The block as a listing shows it. A version whose bytes never landed here must not hide an older
/// one, whether the heir can read that or this disk has kept it.
fn last_landed(cx: &Cx<'_>, entry: &ShardEntry, torn: &[Torn], block: Stored) -> Option<Listed> {
    let Stored { addr, mut version, discarded } = block;
    while let Some(write) =
        torn.iter().find(|it| (it.addr, it.version) == (addr, version) && it.replaced < version)
    {
        version = write.replaced;
    }
    let flaw = cx.disk.condition(entry.shard, addr).flaw;
    if version == block.version && flaw.is_none_or(|flaw| flaw.cause != Cause::Missing) {
        return Some((addr, version, discarded));
    }
    cx.replaced(entry, (addr, version)).map(|_| (addr, version, false))
}
