//! A device that keeps its writes in memory, so that a store can be opened and looked at unchanged.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::{Bounds, Buffer, Device, FileDevice, Slot, Write};

pub struct Overlay {
    file: FileDevice,
    written: Mutex<FxHashMap<Slot, Arc<Buffer>>>,
    slots: AtomicU32,
}

impl Overlay {
    pub fn over(file: FileDevice) -> io::Result<Self> {
        Ok(Self { slots: file.slots()?.into(), written: Mutex::default(), file })
    }
}

impl Device for Overlay {
    fn kind(&self) -> &'static str {
        self.file.kind()
    }

    fn is_memory(&self) -> bool {
        self.file.is_memory()
    }

    fn slots(&self) -> io::Result<Slot> {
        Ok(self.slots.load(SeqCst))
    }

    fn bounds(&self) -> io::Result<Bounds> {
        self.file.bounds()
    }

    fn set_aside(&self, slots: Range<Slot>) -> io::Result<()> {
        self.slots.fetch_max(slots.end, SeqCst);
        Ok(())
    }

    fn give_back(&self, _: Range<Slot>) -> io::Result<()> {
        Ok(())
    }

    fn holes(&self) -> io::Result<Vec<Range<Slot>>> {
        Ok(Vec::new())
    }

    fn read(&self, slot: Slot, into: &mut Buffer) -> io::Result<()> {
        let written = self.written.lock().get(&slot).cloned();
        match written {
            Some(bytes) => into.0 = bytes.0,
            None => self.file.read(slot, into)?,
        }
        Ok(())
    }

    fn write(&self, writes: &[Write]) -> io::Result<()> {
        self.written.lock().extend(writes.iter().cloned());
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}
