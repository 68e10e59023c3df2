//! Fetches journal pages before they are needed, as a chain read page by page leaves a device idle.

use std::io;
use std::thread::Scope;

use crossbeam_channel::{Receiver, Sender, bounded};

use crate::device::{Buffer, Device, Slot};
use crate::format::PAGES_AHEAD;

/// A thread that fetches every [`PAGES_AHEAD`]th page.
struct Lane {
    ask: Sender<Slot>,
    answers: Receiver<(Slot, io::Result<Box<Buffer>>)>,
}

pub struct ReadAhead<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    device: &'env dyn Device,
    lanes: [Option<Lane>; PAGES_AHEAD],
}

impl<'scope, 'env> ReadAhead<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, device: &'env dyn Device) -> Self {
        Self { scope, device, lanes: Default::default() }
    }

    /// Starts to fetch the slot where `page` is likely to be. Once pages are guessed, every one
    /// must be, and each is then read before the next of its lane is guessed.
    pub fn guess(&mut self, page: u64, slot: Slot) {
        let lane = self.lanes[page as usize % PAGES_AHEAD].get_or_insert_with(|| {
            let ((ask, asked), (answer, answers), device) = (bounded(1), bounded(1), self.device);
            self.scope
                .spawn(move || asked.iter().all(|s| answer.send((s, load(device, s))).is_ok()));
            Lane { ask, answers }
        });
        lane.ask.send(slot).expect("a lane lasts until it is dropped");
    }

    pub fn read(&self, page: u64, slot: Slot) -> io::Result<Box<Buffer>> {
        match self.lanes[page as usize % PAGES_AHEAD].as_ref().map(|lane| lane.answers.recv()) {
            Some(Ok((guess, buffer))) if guess == slot => buffer,
            _ => load(self.device, slot),
        }
    }
}

fn load(device: &dyn Device, slot: Slot) -> io::Result<Box<Buffer>> {
    let mut buffer = Box::new(Buffer::ZERO);
    device.read(slot, &mut buffer)?;
    Ok(buffer)
}
