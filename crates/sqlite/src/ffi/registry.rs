//! Open databases, by an address that only their connection uses.
//!
//! No connection waits for another's lock, so a fork can come at any moment.

use onecopy_os::slots::{Slot, Slots};
use onecopy_os::sync::Mutex;

use super::shared::SharedDatabase;

type Place = Mutex<Option<SharedDatabase>>;

pub struct Registry(Slots<Place>);

/// Dropping it takes the database out.
pub struct Registration(&'static Slot<Place>);

impl Registry {
    pub const fn new() -> Self {
        Self(Slots::new())
    }

    pub fn add(&'static self, address: usize, database: &SharedDatabase) -> Registration {
        let slot = self.0.take(address);
        *slot.value.lock() = Some(database.clone());
        Registration(slot)
    }

    pub fn at(&self, address: usize) -> Option<SharedDatabase> {
        self.0.find(address)?.value.lock().clone()
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        *self.0.value.lock() = None;
        self.0.free();
    }
}
