//! Takes a lane's reads to the device and back, without ever waiting for it.

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender, unbounded};
use onecopy_os::Bell;

use super::FinishedRead;
use crate::device::{Buffer, Reader, Slot};
use crate::fault;
use crate::shared::Shared;
use crate::workers::Workers;

/// The lane submits and collects its reads itself. Those that the kernel would not take without
/// making it wait go to the store's threads. A device that is memory is read on the spot.
pub struct Loader {
    /// Made for the first read, as each counts against a limit of the machine.
    reader: Option<Reader<FinishedRead>>,
    /// This device or machine has no use for one.
    is_refused: bool,
    shared: Arc<Shared>,
    workers: Arc<Workers>,
    bell: Arc<Bell>,
    /// How many reads are with the threads, or on their way back.
    handed_over: usize,
    returns: (Sender<FinishedRead>, Receiver<FinishedRead>),
    from_memory: VecDeque<FinishedRead>,
}

impl Loader {
    pub fn new(shared: Arc<Shared>, workers: Arc<Workers>, bell: Arc<Bell>) -> Self {
        let (reader, is_refused, handed_over, from_memory) = Default::default();
        Self {
            reader,
            is_refused,
            shared,
            workers,
            bell,
            handed_over,
            returns: unbounded(),
            from_memory,
        }
    }

    pub fn has_room(&self) -> bool {
        self.reader.as_ref().is_none_or(Reader::has_room)
    }

    /// Adds a read to the next submission.
    pub fn add(&mut self, read: FinishedRead, slot: Slot, mut buffer: Arc<Buffer>) {
        if self.shared.device.is_memory() {
            let outcome = self.shared.device.read(slot, Arc::make_mut(&mut buffer));
            return self.from_memory.push_back(read.filled(buffer, outcome));
        }
        if self.reader.is_none() && !self.is_refused {
            self.reader = self.shared.device.reader(&self.bell);
            self.is_refused = self.reader.is_none();
        }
        match self.reader.as_mut().filter(|_| !self.is_refused) {
            Some(reader) => reader.add(slot, buffer, read),
            None => self.hand_over(read, slot, buffer),
        }
    }

    pub fn submit(&mut self) {
        self.reader.iter_mut().for_each(Reader::submit);
    }

    pub fn next_loaded(&mut self) -> Option<FinishedRead> {
        while let Some((read, buffer, outcome)) = self.reader.as_mut().and_then(Reader::next_ended)
        {
            let slot = read.pinned.expect("it went to the device");
            match outcome.as_ref().map_err(io::Error::kind) {
                Err(io::ErrorKind::Unsupported | io::ErrorKind::InvalidInput) => {
                    self.is_refused = true;
                }
                Err(io::ErrorKind::WouldBlock | io::ErrorKind::Interrupted) => {}
                _ => {
                    let outcome = outcome.and(fault::check_read(&self.shared.fault_file, slot));
                    return Some(read.filled(buffer, outcome));
                }
            }
            self.hand_over(read, slot, buffer);
        }
        if self.handed_over == 0 {
            return self.from_memory.pop_front();
        }
        let read = self.returns.1.try_recv().ok()?;
        self.handed_over -= 1;
        Some(read)
    }

    fn hand_over(&mut self, read: FinishedRead, slot: Slot, mut buffer: Arc<Buffer>) {
        self.handed_over += 1;
        let (returns, bell) = (self.returns.0.clone(), Arc::clone(&self.bell));
        self.workers.read(move |shared| {
            let outcome = shared.device.read(slot, Arc::make_mut(&mut buffer));
            if returns.send(read.filled(buffer, outcome)).is_ok() {
                bell.ring();
            }
        });
    }
}
