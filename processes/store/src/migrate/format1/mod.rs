//! Reads a store of format 1, which releases 0.1 and 0.2 wrote. These layouts never change.

mod entry;
mod journal;

pub use entry::term_of;
use journal::Head;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, Slot};
use crate::error::Unusable;
use crate::format::Entry;
use crate::journal::Visit;
use crate::recovery::{InDoubt, replay};

/// Its two heads began the file.
pub const HEADS: [Slot; 2] = [0, 1];

/// What a store held at its last commit.
pub struct Contents {
    /// That commit's head, and its slot.
    pub head: (Slot, Box<Buffer>),
    pub pages: Vec<Slot>,
    pub catalog: Catalog,
}

/// The intact heads, the older first.
pub struct Heads(Vec<Head>);

impl Heads {
    /// Those among the slots that were read.
    pub fn among(slots: &[(Slot, Box<Buffer>)]) -> Option<Self> {
        let first = slots.iter().filter(|(slot, _)| HEADS.contains(slot));
        let mut heads =
            Vec::from_iter(first.filter_map(|(slot, bytes)| Head::decode(*slot, bytes.clone())));
        heads.sort_by_key(|head| head.commit);
        (!heads.is_empty()).then_some(Self(heads))
    }

    /// The slot of one of them.
    pub fn a_slot(&self) -> Slot {
        self.0[0].slot
    }

    /// The head that is gone may have been the newer.
    pub fn lacks_one(&self) -> bool {
        self.0.len() < HEADS.len()
    }

    /// Returns the slots of its blocks.
    ///
    /// A commit began only when the one before was durable, so only the newer can be torn. But a
    /// tear looks like the rot of acknowledged writes, so neither is taken for the other.
    pub fn check_last_commit(&self, device: &dyn Device) -> Result<Vec<Slot>, Unusable> {
        let (older, newer) = match &self.0[..] {
            [older, newer] if older.commit + 1 == newer.commit => (older, newer),
            _ => return Ok(Vec::new()),
        };
        let mut blocks = InDoubt::default();
        let mut note = |bytes: &[u8]| entry::decode(bytes, &mut |entry| blocks.note(&entry));
        match newer.read_journal(device, older.end, &mut note) {
            Err(Unusable::Damaged(_)) => return Err(Unusable::BadLastCommit),
            other => other?,
        };
        let slots = blocks.slots().collect();
        match blocks.check(device, 0).as_deref() {
            Some([]) => Ok(slots),
            Some(_) => Err(Unusable::Unreadable { has_wrong_copy: false }),
            None => Err(Unusable::BadLastCommit),
        }
    }

    /// Visits all that the newest head's journal has, in order.
    pub fn visit_entries(
        &self,
        device: &dyn Device,
        visit: &mut dyn FnMut(Entry),
    ) -> Result<(), Unusable> {
        let head = self.0.last().expect("there is a head");
        head.read_journal(device, head.start, &mut |bytes| entry::decode(bytes, visit)).map(drop)
    }

    pub fn contents(mut self, device: &dyn Device) -> Result<Contents, Unusable> {
        let head = self.0.pop().expect("there is a head");
        let read = |visit: Visit<'_>| head.read_journal(device, head.start, visit);
        let (mut catalog, pages) = replay(entry::decode, &[], read)?;
        for state in catalog.states.values_mut() {
            *state = entry::state(state.position, state.complete);
        }
        Ok(Contents { head: (head.slot, head.bytes), pages, catalog })
    }
}
