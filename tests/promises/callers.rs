//! The load: callers that use NBD, the library and the command line, and record every call.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use onecopy_client::{Client, ClusterFile, Error, Options, Placement, Volume};
use rand::{random_bool, random_range};

use crate::judge::{Call, Outcome, Record, Register, now};
use crate::nbd::Nbd;
use crate::rig::{Cli, Process};

pub const BLOCK: usize = 8192;
pub const VOLUME: &str = "promises";
const BLOCKS: u64 = 2048;
/// Blocks come in stripes of this many, which share a shard.
const STRIPE: u64 = 16;
/// The blocks before this one are used by the sector.
const FIRST_WHOLE: u64 = 2;
const SECTORS: u64 = FIRST_WHOLE * 16;

pub fn block(number: u64) -> Register {
    Register { offset: number * BLOCK as u64, length: BLOCK }
}

fn sector(number: u64) -> Register {
    Register { offset: number * 512, length: 512 }
}

fn hot_block() -> u64 {
    FIRST_WHOLE + STRIPE * random_range(0..16)
}

fn some_block() -> u64 {
    if random_bool(0.4) { hot_block() } else { random_range(FIRST_WHOLE..BLOCKS) }
}

/// The value, then words that depend on both the value and their place in the volume.
pub fn bytes_of(register: Register, value: u64) -> Vec<u8> {
    let word = |at: u64| if at == 0 { value } else { value.wrapping_mul(register.offset + at + 1) };
    (0..register.length as u64).step_by(8).flat_map(|at| word(at).to_le_bytes()).collect()
}

pub fn decode(register: Register, bytes: &[u8]) -> Outcome {
    let value = bytes.first_chunk().map_or(0, |word| u64::from_le_bytes(*word));
    if bytes == bytes_of(register, value) { Outcome::Read(value) } else { Outcome::Torn }
}

/// Makes the volume, and gives each block's shard.
pub fn make_volume(cli: &Cli) -> Vec<u64> {
    cli.ok(&format!("volume create {VOLUME} --size {}KiB", BLOCKS * 8));
    let shard = |block| cli.json(&format!("where {VOLUME} {block}"))["shard"].as_u64().unwrap();
    (0..BLOCKS / STRIPE).flat_map(|stripe| [shard(stripe * STRIPE); STRIPE as usize]).collect()
}

fn open(file: &Path) -> Volume {
    let options = Options { cache: 1 << 20, ..Options::default() };
    Client::connect(&ClusterFile::load(file).unwrap(), options).unwrap().volume(VOLUME).unwrap()
}

/// Reads every register through a new node.
pub fn final_reads(file: &Path) -> Vec<Call> {
    let (volume, mut caller) = (open(file), Caller::new(Process::Library));
    for register in (0..SECTORS).map(sector).chain((FIRST_WHOLE..BLOCKS).map(block)) {
        let (number, at) = (register.offset / BLOCK as u64, register.offset as usize % BLOCK);
        caller.read(register, || Some(volume.read(number).ok()?[at..][..register.length].to_vec()));
    }
    caller.record.calls
}

struct Caller {
    node: Process,
    record: Record,
}

impl Caller {
    fn new(node: Process) -> Self {
        Self { node, record: Record::default() }
    }

    fn call(&mut self, register: Register, call: impl FnOnce() -> Outcome) -> bool {
        let (start, outcome, end) = (now(), call(), now());
        self.record.calls.push(Call { node: self.node, register, start, end, outcome });
        !matches!(outcome, Outcome::ReadFailed | Outcome::MayHaveWritten(_))
    }

    fn read(&mut self, register: Register, read: impl FnOnce() -> Option<Vec<u8>>) -> bool {
        self.call(register, || read().map_or(Outcome::ReadFailed, |it| decode(register, &it)))
    }

    /// `write` says whether the write was taken or refused, if it knows.
    fn write(&mut self, register: Register, write: impl FnOnce(&[u8]) -> Option<bool>) -> bool {
        static VALUES: AtomicU64 = AtomicU64::new(1);
        let value = VALUES.fetch_add(1, Relaxed);
        let bytes = bytes_of(register, value);
        self.call(register, || match write(&bytes) {
            Some(true) => Outcome::Wrote(value),
            Some(false) => Outcome::Refused(value),
            None => Outcome::MayHaveWritten(value),
        })
    }

    fn use_nbd(&mut self, socket: &Path, connection: &mut Option<Nbd>, writes: f64) {
        let Some(nbd) = connection else {
            thread::sleep(Duration::from_millis(50));
            return *connection = Nbd::connect(socket).ok();
        };
        let register =
            if random_bool(0.05) { sector(random_range(0..SECTORS)) } else { block(some_block()) };
        let answered = if random_bool(writes) {
            self.write(register, |bytes| nbd.write(register, bytes).ok().map(|()| true))
        } else {
            self.read(register, || nbd.read(register).ok())
        };
        connection.take_if(|_| !answered);
    }

    fn use_library(&mut self, volume: &Volume) {
        let number = some_block();
        let mut version = None;
        self.read(block(number), || {
            let page = if random_bool(0.2) { volume.scan(number) } else { volume.read(number) };
            version = page.as_ref().ok().map(|page| page.version());
            page.ok().map(|page| page.to_vec())
        });
        let (Some(version), choice @ 0..4) = (version, random_range(0..8)) else { return };
        let placement = match choice {
            0 => return volume.evict(number),
            1 => Some(Placement::Evict),
            2 => Some(Placement::Uncached),
            _ => None,
        };
        self.write(block(number), |bytes| {
            let bytes: &[u8; BLOCK] = bytes.try_into().unwrap();
            let result = match placement {
                Some(placement) => volume.write_with(number, bytes, placement),
                None => volume.write_if(number, bytes, version),
            };
            match result {
                Err(Error::Conflict { .. }) => Some(false),
                result => result.ok().map(|_| true),
            }
        });
    }

    /// Never waits for a server, so it sees whatever a node that is cut off would still answer.
    fn peek(&mut self, volume: &Volume) {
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

    fn count_copies(&mut self, cli: &Cli) {
        match cli.run(&format!("where {VOLUME} {} --json", hot_block())) {
            Ok(json) => {
                let answer: serde_json::Value = serde_json::from_slice(&json).unwrap();
                self.record.copies.push(answer["copies"].as_array().unwrap().len());
            }
            // It needs the coordinators. Otherwise it fails only for a second copy.
            Err(why) if why.contains("coordinator") => {}
            Err(why) => {
                println!("{why}");
                self.record.copies.push(2);
            }
        }
        thread::sleep(Duration::from_millis(20));
    }
}

#[derive(Default)]
pub struct Load {
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Record>>,
}

impl Load {
    /// Starts callers that never pause. The library's node uses `library_file`.
    pub fn start(cli: &Cli, library_file: &Path, sockets: &[PathBuf]) -> Self {
        let mut load = Self::default();
        for (id, socket) in sockets.iter().enumerate() {
            for writes in [0.0, 0.3, 0.3, 0.8] {
                let (socket, mut nbd) = (socket.clone(), None);
                load.repeat(Process::Gateway(id), move |it| it.use_nbd(&socket, &mut nbd, writes));
            }
        }
        let volume = open(library_file);
        for step in [Caller::use_library, Caller::use_library, Caller::use_library, Caller::peek] {
            let volume = volume.clone();
            load.repeat(Process::Library, move |it| step(it, &volume));
        }
        let cli = cli.clone();
        load.repeat(Process::Library, move |it| it.count_copies(&cli));
        load
    }

    fn repeat(&mut self, node: Process, mut step: impl FnMut(&mut Caller) + Send + 'static) {
        let stop = self.stop.clone();
        self.threads.push(thread::spawn(move || {
            let mut caller = Caller::new(node);
            while !stop.load(Relaxed) {
                step(&mut caller);
            }
            caller.record
        }));
    }

    pub fn stop(self) -> Record {
        self.stop.store(true, Relaxed);
        let mut whole = Record::default();
        for part in self.threads.into_iter().map(|thread| thread.join().unwrap()) {
            whole.calls.extend(part.calls);
            whole.copies.extend(part.copies);
        }
        whole
    }
}
