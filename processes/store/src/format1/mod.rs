//! Reads a store of format 1, which releases 0.1 and 0.2 wrote. These layouts never change.

mod entry;
mod journal;

use journal::Head;

use crate::catalog::Catalog;
use crate::device::{Buffer, Device, Slot};
use crate::error::Unusable;
use crate::journal::Visit;
use crate::recovery::{InDoubt, replay};

/// Its two heads began the file.
pub const HEADS: [Slot; 2] = [0, 1];

/// What a store held at its last whole commit.
pub struct Contents {
    /// That commit's head, and its slot.
    pub head: (Slot, Box<Buffer>),
    pub pages: Vec<Slot>,
    pub catalog: Catalog,
}

/// The intact heads, the older first.
pub struct Heads(Vec<Head>);

impl Heads {
    pub fn read(device: &dyn Device) -> Option<Self> {
        let mut heads = Vec::from_iter(HEADS.iter().filter_map(|&slot| Head::read(device, slot)));
        heads.sort_by_key(|head| head.commit);
        (!heads.is_empty()).then_some(Self(heads))
    }

    /// The slot of one of them.
    pub fn a_slot(&self) -> Slot {
        self.0[0].slot
    }

    /// A commit began only when the one before was durable, so only the newer can be torn.
    pub fn contents(mut self, device: &dyn Device) -> Result<Contents, Unusable> {
        let mut head = self.0.pop().expect("there is a head");
        let mut unreadable = Vec::new();
        if let Some(older) = self.0.pop().filter(|older| older.commit + 1 == head.commit) {
            let mut blocks = InDoubt::default();
            let mut note = |bytes: &[u8]| entry::decode(bytes, &mut |entry| blocks.note(&entry));
            let read = head.read_journal(device, older.end, &mut note);
            match read.ok().and_then(|_| blocks.check(device)) {
                None => head = older,
                // A compaction that began and ended in this commit left no trace of what they replaced.
                Some(_) if head.start == older.end && head.start != older.start => {}
                Some(writes) => unreadable = writes,
            }
        }
        let read = |visit: Visit<'_>| head.read_journal(device, head.start, visit);
        let (mut catalog, pages) = replay(entry::decode, &unreadable, read)?;
        for state in catalog.states.values_mut() {
            *state = entry::state(state.position, state.complete);
        }
        Ok(Contents { head: (head.slot, head.bytes), pages, catalog })
    }
}
