//! Fetches journal pages before they are needed, as a chain read page by page leaves a device idle.

use std::io;
use std::thread::Scope;

use crossbeam_channel::{Receiver, Sender, bounded};

use crate::device::{Buffer, Device, Slot, load};
use crate::format::PAGES_AHEAD;

/// A thread that fetches every [`PAGES_AHEAD`]th page.
struct Fetcher {
    ask: Sender<Slot>,
    answers: Receiver<(Slot, io::Result<Box<Buffer>>)>,
}

pub struct ReadAhead<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    device: &'env dyn Device,
    fetchers: [Option<Fetcher>; PAGES_AHEAD],
}

impl<'scope, 'env> ReadAhead<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, device: &'env dyn Device) -> Self {
        Self { scope, device, fetchers: Default::default() }
    }

    /// Starts to fetch the slot where `page` is likely to be. Once pages are guessed, every one
    /// must be, and each is then taken before the next of its fetcher is guessed.
    pub fn guess(&mut self, page: u64, slot: Slot) {
        let fetcher = self.fetchers[page as usize % PAGES_AHEAD].get_or_insert_with(|| {
            let ((ask, asked), (answer, answers), device) = (bounded(1), bounded(1), self.device);
            self.scope
                .spawn(move || asked.iter().all(|s| answer.send((s, load(device, s))).is_ok()));
            Fetcher { ask, answers }
        });
        fetcher.ask.send(slot).expect("a fetcher lasts until it is dropped");
    }

    /// The slot's bytes, if it was guessed for `page` and could be read.
    pub fn take(&self, page: u64, slot: Slot) -> Option<Box<Buffer>> {
        let (guess, bytes) =
            self.fetchers[page as usize % PAGES_AHEAD].as_ref()?.answers.recv().ok()?;
        bytes.ok().filter(|_| guess == slot)
    }
}
