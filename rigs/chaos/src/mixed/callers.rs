//! Callers that use NBD, the library and the command line, and record every call.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use onecopy_check::values::{Outcome, Register};
use onecopy_client::{Client, ClusterFile, Error, Options, Placement, Request, Version, Volume};
use onecopy_os::clock::now;
use onecopy_wire::BLOCK_SIZE;
use onecopy_wire::block::STRIPE_BLOCKS;
use rand::{random_bool, random_range};

use super::nbd::Nbd;
use super::{Call, Record};
use crate::cli::Cli;
use crate::party::Party;

/// The volume that the callers use.
pub const VOLUME: &str = "chaos-mixed";
/// The blocks that every caller uses.
pub(crate) const BLOCKS: u64 = 2048;
/// Those that pass from dead writers to their successors.
pub(crate) const INHERITED: Range<u64> = BLOCKS..BLOCKS + 512;
/// Those that one node writes in a known order.
pub(crate) const ORDERED: Range<u64> = INHERITED.end..INHERITED.end + 64;
/// Those that nobody touches during a fault, so that damage to them lasts.
pub(crate) const COLD: Range<u64> = ORDERED.end..ORDERED.end + 1024;
pub(crate) const WHOLE: Range<u64> = FIRST_WHOLE..COLD.end;
/// The blocks before this one are used by the sector.
pub(crate) const FIRST_WHOLE: u64 = 2;
const HOT_BLOCKS: u64 = 16;
const SECTORS: u64 = FIRST_WHOLE * 16;
/// A value with this bit fills its block with runs of equal words.
pub(crate) const COMPRESSIBLE: u64 = 1 << 62;

/// A whole block.
pub fn block(number: u64) -> Register {
    Register { offset: number * BLOCK_SIZE as u64, length: BLOCK_SIZE }
}

fn sector(number: u64) -> Register {
    Register { offset: number * 512, length: 512 }
}

/// The blocks that get two fifths of the calls.
pub fn hot_blocks() -> impl Iterator<Item = u64> {
    (0..HOT_BLOCKS).map(|stripe| FIRST_WHOLE + STRIPE_BLOCKS * stripe)
}

pub(crate) fn hot_block() -> u64 {
    FIRST_WHOLE + STRIPE_BLOCKS * random_range(0..HOT_BLOCKS)
}

pub(crate) fn some_block() -> u64 {
    if random_bool(0.4) { hot_block() } else { random_range(FIRST_WHOLE..BLOCKS) }
}

/// The value, then words that depend on both the value and their place in the volume. Three blocks
/// in four end in their own CRC-32C, so that the CRC of the whole is the same for all of them.
pub fn bytes_of(register: Register, value: u64) -> Vec<u8> {
    let run = if value & COMPRESSIBLE == 0 { 1 } else { 32 << (value % 7) };
    let place = |at: u64| register.offset + at / run * run + 1;
    let word = |at: u64| if at == 0 { value } else { value.wrapping_mul(place(at)) };
    let words = (0..register.length as u64).step_by(8);
    let mut bytes = Vec::from_iter(words.flat_map(|at| word(at).to_le_bytes()));
    if register.length == BLOCK_SIZE && !value.is_multiple_of(4) {
        let (body, tail) = bytes.split_at_mut(BLOCK_SIZE - 4);
        tail.copy_from_slice(&onecopy_wire::crc32c(body).to_le_bytes());
    }
    bytes
}

/// The read that these bytes make.
pub fn decode(register: Register, bytes: &[u8]) -> Outcome {
    let value = bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
    if bytes == bytes_of(register, value) { Outcome::Read(value) } else { Outcome::Torn }
}

/// Makes the volume, and gives the shard of each block that every caller uses.
pub fn make_volume(cli: &Cli) -> Result<Vec<u64>> {
    cli.ok(&format!("volume create {VOLUME} --size {}KiB --compression", WHOLE.end * 8))?;
    let shard = |block| cli.json(&format!("where {VOLUME} {block}"))["shard"].as_u64();
    let stripes = (0..BLOCKS / STRIPE_BLOCKS).map(|stripe| shard(stripe * STRIPE_BLOCKS));
    let shards = stripes.flat_map(|shard| [shard; STRIPE_BLOCKS as usize]).collect::<Option<_>>();
    shards.context("`where` names no shard")
}

/// Opens the callers' volume through a new node with a small cache.
pub fn open(file: &Path) -> Result<Volume> {
    open_with(file, VOLUME, Options { cache: 1 << 20, ..Options::default() })
}

/// Opens any volume through a new node.
pub fn open_with(file: &Path, volume: &str, options: Options) -> Result<Volume> {
    Ok(Client::connect(&ClusterFile::load(file)?, options)?.volume(volume)?)
}

/// Reads every register through a new node.
pub fn final_reads(file: &Path) -> Result<Vec<Call>> {
    let (volume, mut caller) = (open(file)?, Caller::new(Party::Library));
    for register in (0..SECTORS).map(sector).chain(WHOLE.map(block)) {
        let (number, at) =
            (register.offset / BLOCK_SIZE as u64, register.offset as usize % BLOCK_SIZE);
        caller.read(register, || Some(volume.read(number).ok()?[at..][..register.length].to_vec()));
    }
    Ok(caller.record.calls)
}

pub(crate) fn new_value() -> u64 {
    new_values(1).start
}

pub(crate) fn new_values(count: u64) -> Range<u64> {
    static VALUES: AtomicU64 = AtomicU64::new(1);
    let first = VALUES.fetch_add(count, Relaxed);
    first..first + count
}

pub(crate) fn kind_of<T>(write: Result<T, Error>) -> fn(u64) -> Outcome {
    match write {
        Ok(_) => Outcome::Wrote,
        Err(Error::Conflict { .. }) => Outcome::Refused,
        Err(error) if error.is_outcome_unknown() => Outcome::MayHaveWritten,
        Err(_) => Outcome::WriteFailed,
    }
}

/// One thread's calls.
pub struct Caller {
    pub(crate) node: Party,
    /// All that it has done.
    pub record: Record,
}

impl Caller {
    /// One that has done nothing yet.
    pub fn new(node: Party) -> Self {
        Self { node, record: Record::default() }
    }

    /// Counts a step that failed as a broken promise.
    pub(crate) fn attempt(&mut self, step: impl FnOnce(&mut Self) -> Result<()>) {
        if let Err(error) = step(self) {
            self.record.broken.push(format!("{error:#}"));
        }
    }

    fn call(&mut self, register: Register, call: impl FnOnce() -> Outcome) -> Outcome {
        let (start, outcome, end) = (now(), call(), now());
        self.record.calls.push(Call { node: self.node, register, start, end, outcome });
        outcome
    }

    fn read(&mut self, register: Register, read: impl FnOnce() -> Option<Vec<u8>>) -> Outcome {
        self.call(register, || read().map_or(Outcome::ReadFailed, |it| decode(register, &it)))
    }

    /// `write` gives the kind of its outcome.
    fn write(
        &mut self,
        register: Register,
        write: impl FnOnce(&[u8]) -> fn(u64) -> Outcome,
    ) -> Outcome {
        let value = new_value();
        let bytes = bytes_of(register, value);
        self.call(register, || write(&bytes)(value))
    }

    pub(crate) fn use_nbd(&mut self, socket: &Path, connection: &mut Option<Nbd>, writes: f64) {
        let register =
            if random_bool(0.05) { sector(random_range(0..SECTORS)) } else { block(some_block()) };
        self.ask_nbd(socket, connection, register, random_bool(writes));
    }

    pub(crate) fn ask_nbd(
        &mut self,
        socket: &Path,
        connection: &mut Option<Nbd>,
        register: Register,
        writes: bool,
    ) {
        let Some(nbd) = connection else {
            thread::sleep(Duration::from_millis(50));
            return *connection = Nbd::connect(socket).ok();
        };
        let outcome = if writes {
            self.write(register, |bytes| match nbd.write(register, bytes) {
                Ok(()) => Outcome::Wrote,
                Err(_) => Outcome::MayHaveWritten,
            })
        } else {
            self.read(register, || nbd.read(register).ok())
        };
        connection.take_if(|_| outcome.is_error());
    }

    pub(crate) fn use_library(&mut self, volume: &Volume) {
        self.use_block(volume, some_block());
    }

    /// Gives the value and the version that it read.
    pub fn read_block(&mut self, volume: &Volume, number: u64) -> Option<(u64, Version)> {
        let mut version = None;
        let outcome = self.read(block(number), || {
            let page = if random_bool(0.2) { volume.scan(number) } else { volume.read(number) };
            version = page.as_ref().ok().map(|page| page.version());
            page.ok().map(|page| page.to_vec())
        });
        let Outcome::Read(value) = outcome else { return None };
        Some((value, version?))
    }

    /// Reads it, and then may evict or write it.
    pub(crate) fn use_block(&mut self, volume: &Volume, number: u64) {
        let read = self.read_block(volume, number);
        let (Some((old, version)), choice @ 0..4) = (read, random_range(0..8)) else { return };
        let placement = match choice {
            0 => return volume.evict(number),
            1 => Some(Placement::Evict),
            2 => Some(Placement::Uncached),
            _ => None,
        };
        let outcome = self.write(block(number), |bytes| {
            let bytes: &[u8; BLOCK_SIZE] = bytes.try_into().expect("it is a whole block");
            kind_of(match placement {
                Some(placement) => volume.write_with(number, bytes, placement),
                None => volume.write_if(number, bytes, version),
            })
        });
        if let (None, Outcome::Wrote(new)) = (placement, outcome) {
            self.record.swaps.insert(new, old);
        }
    }

    /// Gives each of these blocks a new value, in one batch.
    pub fn write_batch(&mut self, volume: &Volume, numbers: &[u64]) {
        let values = Vec::from_iter(numbers.iter().map(|&number| (number, new_value())));
        let bytes = Vec::from_iter(values.iter().map(|&(at, value)| bytes_of(block(at), value)));
        let write = |at: usize| Request::Write(numbers[at], &bytes[at], Placement::Evict.into());
        let (start, results, end) = (now(), volume.batch((0..numbers.len()).map(write)), now());
        for ((number, value), result) in values.into_iter().zip(results) {
            let (node, register, outcome) = (self.node, block(number), kind_of(result)(value));
            self.record.calls.push(Call { node, register, start, end, outcome });
        }
    }

    /// Reads these blocks in one batch.
    pub fn read_batch(&mut self, volume: &Volume, numbers: &[u64]) {
        let reads = numbers.iter().map(|&number| Request::Read(number));
        let (start, results, end) = (now(), volume.batch(reads), now());
        for (register, result) in numbers.iter().map(|&number| block(number)).zip(results) {
            let page = result.ok().and_then(|response| response.into_page());
            let outcome = page.map_or(Outcome::ReadFailed, |page| decode(register, &page[..]));
            self.record.calls.push(Call { node: self.node, register, start, end, outcome });
        }
    }

    /// Never waits for a server, so it sees whatever a node that is cut off would still answer.
    pub(crate) fn peek(&mut self, volume: &Volume) {
        let number = hot_block();
        let (start, page, end) = (now(), volume.cached(number), now());
        let (node, register) = (self.node, block(number));
        let outcome = page.map(|page| decode(register, &page[..]));
        self.record.calls.extend(outcome.map(|outcome| Call {
            node,
            register,
            start,
            end,
            outcome,
        }));
        thread::sleep(Duration::from_millis(1));
    }

    pub(crate) fn count_copies(&mut self, cli: &Cli) {
        match cli.run(&format!("where {VOLUME} {} --json", hot_block())) {
            Ok(json) => self.attempt(|caller| {
                let answer: serde_json::Value = serde_json::from_slice(&json)?;
                let copies =
                    answer["copies"].as_array().context("`where` has no list of copies")?;
                caller.record.copies.push(copies.len());
                Ok(())
            }),
            // It needs the coordinators. Otherwise it fails only for a second copy.
            Err(why) if why.contains("coordinator") => {}
            Err(why) => {
                eprintln!("{why}");
                self.record.copies.push(2);
            }
        }
        thread::sleep(Duration::from_millis(20));
    }

    /// In the middle of a fault an audit may be incomplete, but may find nothing.
    pub(crate) fn audit(&mut self, cli: &Cli) {
        let audit = cli.json("audit");
        self.record.audits.extend(audit.is_object().then_some(audit));
        thread::sleep(Duration::from_millis(500));
    }
}
