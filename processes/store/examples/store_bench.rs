//! Times the store alone: `store_bench io DIR`, or `store_bench index DIR MILLIONS_OF_BLOCKS`.

use std::collections::VecDeque;
use std::error::Error;
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use onecopy_server_rules::disk::{DiskBlocks, Loaded};
use onecopy_store::{Store, StoreOptions, TierOptions, Tiers};
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Fingerprint, WriteId};
use onecopy_wire::{BLOCK_SIZE, Block, BlockAddr, Content, NodeId, Time, Version, VolumeId};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const SHARDS: usize = 256;
const BLOCKS: u64 = 16_384;

#[repr(align(4096))]
struct Aligned(Block);

struct Bench {
    store: Tiers,
    started: Instant,
    version: Version,
}

impl Bench {
    fn open(dir: &Path, read_latency: Duration) -> Result<Self> {
        let flash = StoreOptions { read_latency, ..StoreOptions::default() };
        let store = Tiers::open(dir, TierOptions { flash, ..TierOptions::default() })?;
        Ok(Self { store, started: Instant::now(), version: Version::ZERO })
    }

    fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    fn write(&mut self, number: u64, content: Option<Content<'_>>) {
        self.version = self.version.next();
        let (addr, version) = (BlockAddr::new(VolumeId(1), number), self.version);
        let id = WriteId {
            node: NodeId(1),
            number: version.0,
            confirmed_below: version.0,
            fingerprint: Fingerprint::default(),
        };
        let record = Record::Write { addr, version, id, content };
        let record_id = self.store.stage(addr.shard(SHARDS), &record);
        self.store.publish(record_id);
        self.store.note_committed(addr.shard(SHARDS), Version::ZERO..=version);
    }

    fn writes(&mut self, name: &str, depth: usize, blocks: impl Iterator<Item = u64>) -> Result {
        let (mut times, mut sent, mut blocks) = (Times::new(), VecDeque::new(), blocks.peekable());
        let content = Content::of(&[7; BLOCK_SIZE]);
        while blocks.peek().is_some() || !sent.is_empty() {
            for number in blocks.by_ref().take(depth - sent.len()) {
                sent.push_back(Instant::now());
                self.write(number, Some(content));
            }
            self.store.poll(self.now())?;
            let unfinished = (self.version.0 - self.store.durable().0) as usize;
            sent.drain(..sent.len() - unfinished).for_each(|at| times.add(at.elapsed()));
        }
        times.print(&format!("{name}, {depth} at once"));
        Ok(())
    }

    fn reads(&mut self, name: &str, depth: usize, count: usize) -> Result {
        let (mut times, mut in_flight) = (Times::new(), 0);
        while times.all.len() < count || in_flight > 0 {
            while in_flight < depth && times.all.len() < count {
                let addr = BlockAddr::new(VolumeId(1), rand::random_range(0..BLOCKS));
                self.store.read(addr.shard(SHARDS), addr, self.now().0);
                in_flight += 1;
            }
            self.store.poll(self.now())?;
            while let Some(read) = self.store.next_read(self.now()) {
                assert!(matches!(read.loaded(), Loaded::Data(_)));
                times.add(self.now() - Time(read.tag));
                self.store.recycle(read);
                in_flight -= 1;
            }
        }
        times.print(&format!("{name}, {depth} at once"));
        Ok(())
    }
}

struct Times {
    started: Instant,
    all: Vec<Duration>,
}

impl Times {
    fn new() -> Self {
        Self { started: Instant::now(), all: Vec::new() }
    }

    fn add(&mut self, time: Duration) {
        self.all.push(time);
    }

    fn print(mut self, name: &str) {
        let rate = self.all.len() as f64 / self.started.elapsed().as_secs_f64();
        self.all.sort_unstable();
        let [p50, p99, max] =
            [50, 99, 100].map(|share| self.all[(self.all.len() - 1) * share / 100]);
        println!("{name:40} {rate:9.0}/s  p50 {p50:8.1?}  p99 {p99:8.1?}  max {max:8.1?}");
    }
}

fn random_blocks(count: usize) -> impl Iterator<Item = u64> {
    std::iter::repeat_with(|| rand::random_range(0..BLOCKS)).take(count)
}

fn bare_write_and_sync(dir: &Path) -> Result {
    let path = dir.join("bare");
    fs::write(&path, vec![1; 1024 * BLOCK_SIZE])?;
    let file = File::options().write(true).custom_flags(libc::O_DIRECT).open(path)?;
    file.sync_all()?;
    let (mut times, block) = (Times::new(), Aligned([2; BLOCK_SIZE]));
    for number in 0..3000 {
        let started = Instant::now();
        file.write_all_at(&block.0, number % 1024 * BLOCK_SIZE as u64)?;
        file.sync_data()?;
        times.add(started.elapsed());
    }
    times.print("bare overwrite and fdatasync");
    Ok(())
}

fn io(dir: &Path) -> Result {
    let mut bench = Bench::open(dir, Duration::ZERO)?;
    bench.writes("first writes", 1, 0..3000)?;
    bench.writes("first writes", 256, 3000..BLOCKS)?;
    bare_write_and_sync(dir)?;
    for (depth, count) in [(1, 3000), (16, 20_000), (256, 50_000)] {
        bench.writes("random overwrites", depth, random_blocks(count))?;
    }
    bench.reads("reads", 1, 5000)?;
    bench.reads("reads", 32, 50_000)?;
    bench.store.close()?;
    Bench::open(dir, Duration::from_micros(250))?.reads("reads with a 250 µs floor", 4, 10_000)
}

fn index(dir: &Path, blocks: u64) -> Result {
    Store::fill_with_holes(dir, VolumeId(1), blocks, SHARDS)?;
    // In a new process, whose memory holds nothing else.
    let mut reopen = Command::new(std::env::current_exe()?);
    let status = reopen.arg("reopen").arg(dir).arg(blocks.to_string()).status()?;
    if status.success() { Ok(()) } else { Err(status.to_string().into()) }
}

fn reopen(dir: &Path, blocks: u64) -> Result {
    let started = Instant::now();
    let mut bench = Bench::open(dir, Duration::ZERO)?;
    println!("opened in {:.1?}", started.elapsed());
    let statm = fs::read_to_string("/proc/self/statm")?;
    let pages: u64 = statm.split(' ').nth(1).ok_or("no resident size")?.parse()?;
    println!("{:.1} resident bytes a block", (pages * 4096) as f64 / blocks as f64);

    let (mut turns, mut started) = (Times::new(), Instant::now());
    bench.store.drop_volumes(&|_| true);
    // Giving the space back takes far longer, at a steady pace.
    let until = started + Duration::from_secs(3);
    while bench.store.deadline().is_some() && started < until {
        bench.store.poll(bench.now())?;
        turns.add(std::mem::replace(&mut started, Instant::now()).elapsed());
    }
    turns.print("turns that drop the volume");
    Ok(())
}

fn main() -> Result {
    let words: Vec<String> = std::env::args().skip(1).collect();
    match words.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["io", dir] => io(tempfile::tempdir_in(dir)?.path()),
        ["index", dir, n] => {
            index(tempfile::tempdir_in(dir)?.path(), n.parse::<u64>()? * 1_000_000)
        }
        ["reopen", dir, blocks] => reopen(dir.as_ref(), blocks.parse()?),
        _ => Err("usage: store_bench io DIR | store_bench index DIR MILLIONS_OF_BLOCKS".into()),
    }
}
