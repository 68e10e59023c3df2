//! A volume whose every call and answer goes into a record.

use std::sync::atomic::{AtomicU32, Ordering};

use anyhow::Result;
use onecopy_bench::stamp::Stamp;
use onecopy_check::record::{Entry, Outcome, Recorder, Value, Via};
use onecopy_client::{Change, Error, Page, Source, Updated, Volume, WriteOptions};
use onecopy_os::clock;
use onecopy_wire::{Block, BlockAddr, Time, Version, ZERO_BLOCK, crc32c};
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
        let (value, bytes) = self.new_bytes(block);
        let call = clock::now();
        let result = self.volume.write_with(block, &bytes, options);
        let done = clock::now();
        let outcome = match (result, options.if_version) {
            (Ok(version), if_version) => Outcome::Written { value, if_version, version },
            (Err(Error::Conflict { current }), Some(if_version)) => {
                Outcome::Conflict { value, if_version, found: current }
            }
            (Err(error), if_version) => failure_of(value, if_version, &error),
        };
        self.append(block, call, done, outcome)
    }

    /// One that `declines` is recorded as a read.
    pub fn update(&self, block: u64, declines: bool) -> Result<()> {
        let (call, mut made, mut recorded) = (clock::now(), None, Ok(()));
        let result = self.volume.update(block, |bytes| {
            let read = value_in(&self.volume, block, bytes);
            let Some(from) = read.filter(|_| !declines) else { return Change::Decline(read) };
            let value;
            (value, *bytes) = self.new_bytes(block);
            made = Some(value);
            if recorded.is_ok() {
                recorded = self.recorder.lock().append(&Entry::Made { value, from });
            }
            Change::Write(made)
        });
        let done = clock::now();
        recorded?;
        let outcome = match result {
            Ok(Updated { value: Some(value), version, is_written: true }) => {
                Outcome::Written { value, if_version: None, version }
            }
            Ok(Updated { value: Some(value), version, .. }) => {
                Outcome::Read { value, version, via: Via::Storage }
            }
            Ok(_) => Outcome::Garbled,
            Err(error) => failure_of(made.unwrap_or_else(|| self.new_bytes(block).0), None, &error),
        };
        self.append(block, call, done, outcome)
    }

    fn new_bytes(&self, block: u64) -> (Value, Block) {
        let number = self.writes.fetch_add(1, Ordering::Relaxed);
        let write = u64::from(self.writer) << 32 | u64::from(number);
        (value_of(write), bytes_of(Stamp { addr: BlockAddr::new(self.volume.id(), block), write }))
    }

    /// One that fails promises nothing, and the reads and writes beside it show the fault.
    pub fn settle(&self) -> Result<()> {
        let call = clock::now();
        self.volume.settle().map_or(Ok(()), |()| self.note_settled(call))
    }

    /// A settle, or the node's start, that began at `call` has just ended.
    pub fn note_settled(&self, call: Time) -> Result<()> {
        Ok(self.recorder.lock().append(&Entry::Settled { call, done: clock::now() })?)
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

fn failure_of(value: Value, if_version: Option<Version>, error: &Error) -> Outcome {
    eprintln!("a write failed: {error}");
    match error.is_outcome_unknown() {
        true => Outcome::Unknown { value, if_version },
        false => Outcome::WriteFailed { value },
    }
}

/// The write that a page holds, unless its bytes are not wholly those of one.
pub fn value_in(volume: &Volume, block: u64, page: &Block) -> Option<Value> {
    let stamp = Stamp::of(page);
    if stamp.addr == BlockAddr::new(volume.id(), block) && *page == bytes_of(stamp) {
        return Some(value_of(stamp.write));
    }
    (*page == ZERO_BLOCK).then_some(Value::ZEROS)
}

/// Most pages end in their own CRC-32C, as many engines' do. All of those have one CRC-32C, so
/// anything that told blocks apart by it would confuse them.
pub fn bytes_of(stamp: Stamp) -> Block {
    let mut bytes = ZERO_BLOCK;
    stamp.fill(&mut bytes);
    if !stamp.write.is_multiple_of(4) {
        let (body, end) = bytes.split_last_chunk_mut().expect("a block is longer than a CRC");
        *end = crc32c(body).to_le_bytes();
    }
    bytes
}

fn value_of(write: u64) -> Value {
    Value { writer: (write >> 32) as u32, number: write as u32 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_pages_differ_and_have_one_crc() {
        let [a, b, c, d] = [1, 2, 3, 4].map(|write| bytes_of(Stamp { addr: BlockAddr(7), write }));
        assert!(a != b && b != c);
        assert!(crc32c(&a) == crc32c(&b) && crc32c(&b) == crc32c(&c) && crc32c(&c) != crc32c(&d));
    }
}
