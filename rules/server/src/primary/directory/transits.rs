//! The reads, the load and the recall that are under way for a block.

use onecopy_wire::session::Demand;
use onecopy_wire::{BlockAddr, Time, Version};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::admission::Place;
use crate::sessions::Caller;

/// A read that waits for bytes.
pub(super) struct Reader {
    pub caller: Caller,
    /// The committed version when it arrived. Nothing older answers it.
    pub since: Version,
    pub wanted_for: Use,
    /// A block's first reader needs none.
    pub _place: Option<Place>,
}

/// What a reader wants the bytes for. Only the first and the last get a grant.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Use {
    Cache,
    Scan,
    Update,
    Fetch,
}

#[derive(Clone, Copy)]
pub(super) struct Recall {
    pub demand: Demand,
    pub sent: Time,
}

/// What is under way for one block.
#[derive(Default)]
pub(super) struct Transit {
    pub readers: SmallVec<[Reader; 1]>,
    /// The newest version that is being loaded.
    pub loading: Option<Version>,
    /// The holder's unanswered recall.
    pub recall: Option<Recall>,
}

impl Transit {
    fn is_over(&self) -> bool {
        self.readers.is_empty() && self.loading.is_none() && self.recall.is_none()
    }
}

#[derive(Default)]
pub(super) struct Transits(FxHashMap<BlockAddr, Transit>);

impl Transits {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The block's transit, to which the caller must add something.
    pub fn begin(&mut self, addr: BlockAddr) -> &mut Transit {
        self.0.entry(addr).or_default()
    }

    /// Changes the block's transit if it has one, and forgets it if nothing is left.
    pub fn update<T>(
        &mut self,
        addr: BlockAddr,
        change: impl FnOnce(&mut Transit) -> T,
    ) -> Option<T> {
        let transit = self.0.get_mut(&addr)?;
        let result = change(transit);
        if transit.is_over() {
            self.0.remove(&addr);
        }
        Some(result)
    }

    /// Removes the readers that `version` answers.
    pub fn take_readers(&mut self, addr: BlockAddr, version: Version) -> SmallVec<[Reader; 1]> {
        let take = |transit: &mut Transit| {
            let answered = transit.readers.iter().take_while(|it| it.since <= version).count();
            transit.readers.drain(..answered).collect()
        };
        self.update(addr, take).unwrap_or_default()
    }

    /// Whether `version` would answer any reader.
    pub fn has_readers(&self, addr: BlockAddr, version: Version) -> bool {
        self.0.get(&addr).and_then(|it| it.readers.first()).is_some_and(|it| it.since <= version)
    }

    pub fn has(&self, addr: BlockAddr) -> bool {
        self.0.contains_key(&addr)
    }

    pub fn readers(&self) -> impl Iterator<Item = Caller> {
        self.0.values().flat_map(|transit| &transit.readers).map(|reader| reader.caller)
    }

    pub fn recalls(&self) -> impl Iterator<Item = (BlockAddr, Recall)> {
        self.0.iter().filter_map(|(&addr, transit)| Some((addr, transit.recall?)))
    }
}
