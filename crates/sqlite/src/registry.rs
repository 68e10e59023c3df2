//! Open databases, by an address that only their connection uses.
//!
//! No connection waits for another's lock, so a fork can come at any moment.

use onecopy_os::slots::{Slot, Slots};
use onecopy_os::sync::Mutex;

use crate::shared::SharedDatabase;

type Place = Mutex<Option<SharedDatabase>>;

pub struct Registry(Slots<Place>);

/// Dropping it takes the database out.
pub struct Registration(&'static Slot<Place>);

impl Registry {
    pub const fn new() -> Self {
        Self(Slots::new())
    }

    pub fn add(&'static self, address: usize, database: &SharedDatabase) -> Registration {
        let (_, slot) = self.0.take(address);
        *slot.value.lock() = Some(database.clone());
        Registration(slot)
    }

    pub fn at(&self, address: usize) -> impl Iterator<Item = SharedDatabase> {
        let slots = self.0.taken().filter(move |it| it.key() == address);
        slots.filter_map(|it| it.value.lock().clone())
    }

    pub fn has(&self, address: usize) -> bool {
        self.0.find(address).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.0.taken().next().is_none()
    }

    /// For a forked child. It leaves out any that a vanished thread was using.
    pub fn inherited(&self) -> impl Iterator<Item = usize> {
        let is_inherited = |place: &Place| {
            place.try_lock().is_some_and(|it| it.iter().any(|it| it.is_inherited()))
        };
        self.0.taken().filter(move |it| is_inherited(&it.value)).map(Slot::key)
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        *self.0.value.lock() = None;
        self.0.free();
    }
}
