//! A table by address that takes no lock, as a program's fork handlers may use SQLite while ours
//! hold the locks. A slot is never freed, only used again.

use std::iter;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;

use once_cell::race::OnceBox;

const FREE: usize = 0;

pub struct Slots<T> {
    first: OnceBox<Slot<T>>,
}

#[derive(Default)]
pub struct Slot<T> {
    address: AtomicUsize,
    /// As the slot's last user left it.
    pub value: T,
    next: OnceBox<Slot<T>>,
}

impl<T> Slot<T> {
    pub fn address(&self) -> usize {
        self.address.load(SeqCst)
    }

    pub fn free(&self) {
        self.address.store(FREE, SeqCst);
    }
}

impl<T: Default> Slots<T> {
    pub const fn new() -> Self {
        Self { first: OnceBox::new() }
    }

    /// Takes the first free slot, and gives its number too.
    pub fn take(&self, address: usize) -> (usize, &Slot<T>) {
        let (mut number, mut slot) = (0, self.first.get_or_init(Box::default));
        while slot.address.compare_exchange(FREE, address, SeqCst, SeqCst).is_err() {
            (number, slot) = (number + 1, slot.next.get_or_init(Box::default));
        }
        (number, slot)
    }

    pub fn find(&self, address: usize) -> Option<&Slot<T>> {
        self.taken().find(|it| it.address() == address)
    }

    pub fn numbered(&self, number: usize) -> Option<&Slot<T>> {
        self.all().nth(number)
    }

    pub fn taken(&self) -> impl Iterator<Item = &Slot<T>> {
        self.all().filter(|it| it.address() != FREE)
    }

    fn all(&self) -> impl Iterator<Item = &Slot<T>> {
        iter::successors(self.first.get(), |it| it.next.get())
    }
}
