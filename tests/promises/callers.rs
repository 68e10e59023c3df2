//! The load: callers that use NBD, the library and the command line, and record every call.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use onecopy_client::{Client, ClusterFile, Error, Options, Placement, Version, Volume};
use rand::seq::IteratorRandom;
use rand::{random_bool, random_range};

use crate::judge::{Call, Outcome, Record, Register, now};
use crate::nbd::Nbd;
use crate::rig::{Cli, Process, Rig};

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

pub fn hot_blocks() -> impl Iterator<Item = u64> {
    (0..16).map(|stripe| FIRST_WHOLE + STRIPE * stripe)
}

fn hot_block() -> u64 {
    hot_blocks().choose(&mut rand::rng()).unwrap()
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
    open_with(file, VOLUME, Options { cache: 1 << 20, ..Options::default() })
}

pub fn open_with(file: &Path, volume: &str, options: Options) -> Volume {
    Client::connect(&ClusterFile::load(file).unwrap(), options).unwrap().volume(volume).unwrap()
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

pub struct Caller {
    node: Process,
    record: Record,
}

impl Caller {
    fn new(node: Process) -> Self {
        Self { node, record: Record::default() }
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
        static VALUES: AtomicU64 = AtomicU64::new(1);
        let value = VALUES.fetch_add(1, Relaxed);
        let bytes = bytes_of(register, value);
        self.call(register, || write(&bytes)(value))
    }

    fn use_nbd(&mut self, socket: &Path, connection: &mut Option<Nbd>, writes: f64) {
        let register =
            if random_bool(0.05) { sector(random_range(0..SECTORS)) } else { block(some_block()) };
        self.ask_nbd(socket, connection, register, random_bool(writes));
    }

    pub fn ask_nbd(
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

    fn use_library(&mut self, volume: &Volume) {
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
    pub fn use_block(&mut self, volume: &Volume, number: u64) {
        let read = self.read_block(volume, number);
        let (Some((old, version)), choice @ 0..4) = (read, random_range(0..8)) else { return };
        let placement = match choice {
            0 => return volume.evict(number),
            1 => Some(Placement::Evict),
            2 => Some(Placement::Uncached),
            _ => None,
        };
        let outcome = self.write(block(number), |bytes| {
            let bytes: &[u8; BLOCK] = bytes.try_into().unwrap();
            let result = match placement {
                Some(placement) => volume.write_with(number, bytes, placement),
                None => volume.write_if(number, bytes, version),
            };
            match result {
                Ok(_) => Outcome::Wrote,
                Err(Error::Conflict { .. }) => Outcome::Refused,
                Err(error) if error.is_outcome_unknown() => Outcome::MayHaveWritten,
                Err(_) => Outcome::WriteFailed,
            }
        });
        if let (None, Outcome::Wrote(new)) = (placement, outcome) {
            self.record.swaps.insert(new, old);
        }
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

    /// In the middle of a fault an audit may be incomplete, but may find nothing.
    fn audit(&mut self, cli: &Cli) {
        let audit = cli.json("audit");
        self.record.audits.extend(audit.is_object().then_some(audit));
        thread::sleep(Duration::from_millis(500));
    }
}

#[derive(Default)]
pub struct Load {
    pub libraries: Vec<(Process, Volume)>,
    stop: Arc<AtomicBool>,
    threads: Vec<JoinHandle<Record>>,
}

impl Load {
    /// Starts callers that never pause.
    pub fn start(rig: &Rig, sockets: &[PathBuf]) -> Self {
        let mut load = Self::idle(rig);
        for (id, socket) in sockets.iter().enumerate() {
            for writes in [0.0, 0.3, 0.3, 0.8] {
                let (socket, mut nbd) = (socket.clone(), None);
                load.repeat(Process::Gateway(id), move |it| it.use_nbd(&socket, &mut nbd, writes));
            }
        }
        for (node, volume) in load.libraries.clone() {
            for step in
                [Caller::use_library, Caller::use_library, Caller::use_library, Caller::peek]
            {
                let volume = volume.clone();
                load.repeat(node, move |it| step(it, &volume));
            }
        }
        for step in [Caller::count_copies, Caller::audit] {
            let cli = rig.cli.clone();
            load.repeat(Process::Library, move |it| step(it, &cli));
        }
        load
    }

    /// Adds a node that caches more blocks than an audit takes at a time.
    pub fn hoard(&mut self, cli: &Cli) {
        cli.ok("volume create hoard --size 1GiB");
        let volume = open_with(&cli.file, "hoard", Options::default());
        let refill = move || volume.read_many(0..4096).map(drop);
        refill().unwrap();
        assert!(cli.json("audit")["copies"].as_u64() >= Some(4096), "the audit missed some");
        self.repeat(Process::Library, move |_| {
            refill().ok();
            thread::sleep(Duration::from_secs(1));
        });
    }

    /// The nodes of this process, without callers.
    pub fn idle(rig: &Rig) -> Self {
        let libraries = [Process::Library, Process::Far].map(|it| (it, open(&rig.file_of(it))));
        Self { libraries: libraries.into(), ..Self::default() }
    }

    pub fn repeat(&mut self, node: Process, mut step: impl FnMut(&mut Caller) + Send + 'static) {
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
            whole.swaps.extend(part.swaps);
            whole.copies.extend(part.copies);
            whole.audits.extend(part.audits);
        }
        whole
    }
}
