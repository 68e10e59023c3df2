//! A volume whose every call and answer goes into a record.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use onecopy_bench::stamp::{Damage, Stamp};
use onecopy_check::record::{Entry, Outcome, Recorder, Value, Via};
use onecopy_client::{Error, Page, Source, Volume, WriteOptions};
use onecopy_net::clock;
use onecopy_wire::{BlockAddr, Time, Version, ZERO_BLOCK};
use parking_lot::Mutex;

/// A volume and its record. A method fails only if the record cannot be written.
pub struct RecordedVolume {
    pub volume: Volume,
    recorder: Mutex<Recorder>,
    writer: u32,
    writes: AtomicU32,
}

impl RecordedVolume {
    pub fn new(volume: Volume, recorder: Recorder, writer: u32) -> Self {
        Self { volume, recorder: Mutex::new(recorder), writer, writes: AtomicU32::new(0) }
    }

    /// Returns the version read, if any was.
    pub fn read(&self, block: u64) -> Result<Option<Version>> {
        self.answered(block, clock::now(), Via::Storage, self.volume.read(block))
    }

    pub fn scan(&self, block: u64, via: Via) -> Result<()> {
        self.answered(block, clock::now(), via, self.volume.scan(block)).map(drop)
    }

    /// Reads the block only if this node has it, so it never waits.
    pub fn peek(&self, block: u64) -> Result<()> {
        let call = clock::now();
        let Some(page) = self.volume.cached(block) else { return Ok(()) };
        self.answered(block, call, Via::Cache, Ok(page)).map(drop)
    }

    pub fn write(&self, block: u64, options: WriteOptions) -> Result<()> {
        let number = self.writes.fetch_add(1, Ordering::Relaxed);
        let write = u64::from(self.writer) << 32 | u64::from(number);
        let (value, mut bytes) = (value_of(write), ZERO_BLOCK);
        Stamp { addr: BlockAddr::new(self.volume.id(), block), write }.fill(&mut bytes);
        let call = clock::now();
        let result = self.volume.write_with(block, &bytes, options);
        let done = clock::now();
        let outcome = match (result, options.if_version) {
            (Ok(version), if_version) => Outcome::Written { value, if_version, version },
            (Err(Error::Conflict { current }), Some(if_version)) => {
                Outcome::Conflict { value, if_version, found: current }
            }
            (Err(error), if_version) => {
                eprintln!("a write failed: {error}");
                match error.is_outcome_unknown() {
                    true => Outcome::Unknown { value, if_version },
                    false => Outcome::WriteFailed { value },
                }
            }
        };
        self.append(block, call, done, outcome)
    }

    /// Marks the record as whole.
    pub fn finish(self) -> Result<()> {
        Ok(self.recorder.into_inner().append(&Entry::Finished)?)
    }

    fn answered(
        &self,
        block: u64,
        call: Time,
        via: Via,
        result: Result<Page, Error>,
    ) -> Result<Option<Version>> {
        let done = clock::now();
        let outcome = match &result {
            Ok(page) => {
                let via = if page.source() == Source::Local { Via::Cache } else { via };
                let read = |value| Outcome::Read { value, version: page.version(), via };
                value_in(&self.volume, block, page).map_or(Outcome::Garbled, read)
            }
            Err(error) => {
                eprintln!("a read failed: {error}");
                Outcome::ReadFailed
            }
        };
        self.append(block, call, done, outcome)?;
        Ok(result.ok().map(|page| page.version()))
    }

    fn append(&self, block: u64, call: Time, done: Time, outcome: Outcome) -> Result<()> {
        let entry = Entry::Done { block: block.try_into()?, call, nanos: done.0 - call.0, outcome };
        Ok(self.recorder.lock().append(&entry)?)
    }
}

/// The write that a page holds, unless its bytes are not wholly those of one.
pub fn value_in(volume: &Volume, block: u64, page: &Page) -> Option<Value> {
    match Stamp::verify(page, BlockAddr::new(volume.id(), block)) {
        Ok(stamp) => Some(value_of(stamp.write)),
        Err(Damage::Blank) => Some(Value::ZEROS),
        Err(Damage::Torn | Damage::Misplaced(_)) => None,
    }
}

fn value_of(write: u64) -> Value {
    Value { writer: (write >> 32) as u32, number: write as u32 }
}
