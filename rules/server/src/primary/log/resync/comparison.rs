//! Finds the blocks in which a newcomer's disk differs from the primary's.
//!
//! Digests tell which regions differ. Of those, both sides list only the versions after the newcomer's
//! hint, so the work follows what it missed and not what it stores. A hint may be wrong in any way.
//! So digests are then compared again, and a region that still differs is listed whole.

use std::collections::{BTreeMap, VecDeque};

use onecopy_protocol::guard::Guard;
use onecopy_protocol::known_map::is_deleted;
use onecopy_wire::block::REGIONS;
use onecopy_wire::inspect::PAGE;
use onecopy_wire::{BlockAddr, ShardId, Version};

use crate::disk::Stored;
use crate::lane::host::Cx;
use crate::pacer::Capped;

/// How many listed blocks count as one copy against `resync_rate`.
const LISTED_PER_COPY: f64 = 64.0;

#[derive(Clone, Copy)]
struct Region {
    number: u16,
    /// The newcomer had nothing in it, and need not be asked.
    is_blank: bool,
    /// Blocks below this have been compared.
    from: BlockAddr,
    /// Only later versions are listed.
    after: Version,
}

/// What a comparison needs next.
#[derive(PartialEq, Eq)]
pub(super) enum Step {
    /// A copy of [`Comparison::take_block`].
    Copy,
    /// A page of the newcomer's blocks.
    List {
        region: u16,
        from: BlockAddr,
        after: Version,
    },
    /// An empty page, as the newcomer has nothing there.
    ListOwn,
    /// Both sides' digests, once the copies are stored.
    Verify,
    End,
}

#[derive(Default)]
pub(super) struct Comparison {
    /// Later writes are on the stream.
    began_at: Version,
    wants_only_discards: bool,
    takes_hint: bool,
    /// The primary's digests, at the point of the stream at which the newcomer takes its own.
    expected: Vec<u64>,
    /// The regions that only those can show to be equal.
    unverified: Vec<u16>,
    /// The regions that differ and are not listed yet, the current one last.
    regions: Vec<Region>,
    regions_listed: u32,
    differing: VecDeque<BlockAddr>,
}

impl Comparison {
    pub fn new(expected: Vec<u64>, began_at: Version, wants_only_discards: bool) -> Self {
        // Only a whole listing shows that an earlier version has no bytes.
        let (takes_hint, unverified) = (!wants_only_discards, (0..REGIONS as u16).collect());
        Self { began_at, wants_only_discards, takes_hint, expected, unverified, ..Self::default() }
    }

    /// How many regions have been listed, and of how many.
    pub fn progress(&self) -> (u32, u32) {
        (self.regions_listed, self.regions_listed + self.regions.len() as u32)
    }

    /// It is not zero while a block waits to be copied.
    pub fn regions_left(&self) -> usize {
        self.regions.len().max(usize::from(!self.differing.is_empty()))
    }

    pub fn next_step(&self) -> Step {
        match self.regions.last() {
            _ if !self.differing.is_empty() => Step::Copy,
            Some(Region { is_blank: true, .. }) => Step::ListOwn,
            Some(&Region { number, from, after, .. }) => Step::List { region: number, from, after },
            None if self.unverified.is_empty() => Step::End,
            None => Step::Verify,
        }
    }

    pub fn take_block(&mut self) -> BlockAddr {
        self.differing.pop_front().expect("a copy is next")
    }

    pub fn expect(&mut self, digests: Vec<u64>) {
        self.expected = digests;
    }

    pub fn on_digests(&mut self, theirs: &[u64], hint: Version) {
        let (mine, takes_hint) = (std::mem::take(&mut self.expected), self.takes_hint);
        for number in self.unverified.drain(..) {
            let digest = theirs.get(usize::from(number));
            if digest != Some(&mine[usize::from(number)]) {
                let is_blank = digest == Some(&0);
                let after = if takes_hint && !is_blank { hint } else { Version::ZERO };
                self.regions.push(Region { number, is_blank, from: BlockAddr(0), after });
            }
        }
        self.takes_hint = false;
    }

    /// Compares the newcomer's next page of the current region with the primary's own.
    pub fn on_page(&mut self, cx: &mut Cx<'_>, shard: ShardId, theirs: &[(BlockAddr, Version)]) {
        let region = self.regions.pop().expect("a page is of a region that differs");
        let place = (region.number.into(), region.from);
        let mine = cx.disk.list_after(shard, place, region.after, PAGE);
        let listed = mine.len() + theirs.len();
        cx.host.counters.resync_listed += listed as u64;
        cx.host.pacer.spend(Capped::Copying, listed as f64 / LISTED_PER_COPY);
        // A full page says nothing of the blocks past its last.
        let ends = [mine.get(PAGE - 1).map(|it| it.addr), theirs.get(PAGE - 1).map(|it| it.0)];
        let end = ends.into_iter().flatten().min();
        let has_bytes = |addr| {
            mine.binary_search_by_key(&addr, |it| it.addr).is_ok_and(|at| !mine[at].discarded)
        };
        for (addr, (mine, theirs)) in pair_up(&mine, theirs) {
            let differs = mine > theirs || mine < theirs && Guard::ResyncUndoesExtras.holds();
            if differs
                && end.is_none_or(|end| addr <= end)
                && mine <= self.began_at
                && !(self.wants_only_discards && has_bytes(addr))
                && !is_deleted(&cx.host.volumes, addr)
            {
                self.differing.push_back(addr);
            }
        }
        if let Some(from) = end.and_then(|end| end.0.checked_add(1)) {
            return self.regions.push(Region { from: BlockAddr(from), ..region });
        }
        self.regions_listed += 1;
        if region.after > Version::ZERO && Guard::HintIsVerified.holds() {
            self.unverified.push(region.number);
        }
    }
}

/// Each listed block's version on either side, zero where it is not listed.
fn pair_up(
    mine: &[Stored],
    theirs: &[(BlockAddr, Version)],
) -> BTreeMap<BlockAddr, (Version, Version)> {
    let mut pairs: BTreeMap<_, _> =
        mine.iter().map(|it| (it.addr, (it.version, Version::ZERO))).collect();
    for &(addr, version) in theirs {
        pairs.entry(addr).or_default().1 = version;
    }
    pairs
}
