//! A table that takes no lock, so a fork can come at any moment and need not hold one. A key is
//! any number but zero, such as an address. A slot is never freed, only used again.

use std::iter;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use once_cell::race::OnceBox;

const FREE: usize = 0;

/// Several slots may have one key.
#[derive(Default)]
pub struct Slots<T> {
    first: OnceBox<Slot<T>>,
}

/// A place in [`Slots`].
#[derive(Default)]
pub struct Slot<T> {
    key: AtomicUsize,
    /// As the slot's last user left it.
    pub value: T,
    next: OnceBox<Slot<T>>,
}

impl<T> Slot<T> {
    /// What it was taken for.
    pub fn key(&self) -> usize {
        self.key.load(SeqCst)
    }

    /// Lets it be taken again.
    pub fn free(&self) {
        self.key.store(FREE, SeqCst);
    }
}

impl<T: Default> Slots<T> {
    /// An empty table.
    pub const fn new() -> Self {
        Self { first: OnceBox::new() }
    }

    /// Takes the first free slot.
    pub fn take(&self, key: usize) -> &Slot<T> {
        let mut slot = self.first.get_or_init(Box::default);
        while slot.key.compare_exchange(FREE, key, SeqCst, SeqCst).is_err() {
            slot = slot.next.get_or_init(Box::default);
        }
        slot
    }

    /// The first slot with this key.
    pub fn find(&self, key: usize) -> Option<&Slot<T>> {
        self.taken().find(|it| it.key() == key)
    }

    /// The same, taken if there is none. Threads that race get one slot, unless any is ever freed.
    pub fn find_or_take(&self, key: usize) -> &Slot<T> {
        self.find(key).unwrap_or_else(|| {
            let taken = self.take(key);
            self.find(key).unwrap_or(taken)
        })
    }

    /// Those that are not free.
    pub fn taken(&self) -> impl Iterator<Item = &Slot<T>> {
        self.all().filter(|it| it.key() != FREE)
    }

    fn all(&self) -> impl Iterator<Item = &Slot<T>> {
        iter::successors(self.first.get(), |it| it.next.get())
    }
}
