//! Times lanes that share a store: `store_lanes DIR LANES [REQUESTS_PER_SECOND]`.
//!
//! Each lane gives the store what Larkspur's requests bring a server: 27 reads and 20 writes for
//! each 100. It polls all the time. Without a rate it keeps 16 reads and writes under way.

use std::collections::VecDeque;
use std::error::Error;
use std::ops::Range;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use onecopy_os::clock::now;
use onecopy_server_rules::disk::{DiskBlocks, Loaded};
use onecopy_store::{TierOptions, Tiers};
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::{Fingerprint, WriteId};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Content, NodeId, ShardId, Time, Version, VolumeId};

const BLOCKS: u64 = 32_768;
const READS: u32 = 27;
const WRITES: u32 = 20;
const IN_FLIGHT: usize = 16;
/// With a rate, a lane pushes back past this many, as a server does.
const BACKLOG: usize = 128;
const RUN: Duration = Duration::from_secs(1);

#[derive(Default)]
struct Tally {
    reads: Vec<Duration>,
    writes: Vec<Duration>,
    /// Spent on turns that did something.
    busy: Duration,
}

struct Lane {
    store: Tiers,
    shard: ShardId,
    blocks: Range<u64>,
    version: Version,
    /// When each write that is not durable began.
    writes: VecDeque<Time>,
    reads: usize,
    tally: Tally,
}

impl Lane {
    fn write(&mut self, number: u64, content: Content<'_>) {
        self.version = self.version.next();
        let (addr, version) = (BlockAddr::new(VolumeId(1), number), self.version);
        let (number, fingerprint) = (version.0, Fingerprint::default());
        let id = WriteId { node: NodeId(1), number, confirmed_below: number, fingerprint };
        let record = Record::Write { addr, version, id, content: Some(content) };
        let record_id = self.store.stage(self.shard, &record);
        self.store.publish(record_id);
        self.writes.push_back(now());
    }

    fn begin_one(&mut self, content: Content<'_>) {
        let number = rand::random_range(self.blocks.clone());
        if rand::random_ratio(WRITES, READS + WRITES) {
            return self.write(number, content);
        }
        self.store.read(self.shard, BlockAddr::new(VolumeId(1), number), now().0);
        self.reads += 1;
    }

    /// Says whether anything finished.
    fn poll(&mut self) -> bool {
        let before = self.in_flight();
        self.store.poll(now()).expect("the store works");
        while let Some(read) = self.store.next_read(now()) {
            assert!(matches!(read.loaded(), Loaded::Data(_)));
            self.tally.reads.push(now() - Time(read.tag));
            self.store.recycle(read);
            self.reads -= 1;
        }
        let durable = Version(self.store.durable().0);
        let finished = self.writes.len() - (self.version.0 - durable.0) as usize;
        if finished > 0 {
            self.tally.writes.extend(self.writes.drain(..finished).map(|began| now() - began));
            self.store.note_committed(self.shard, Version::ZERO..=durable);
        }
        self.in_flight() < before
    }

    fn in_flight(&self) -> usize {
        self.reads + self.writes.len()
    }

    fn run(mut self, gap: Option<Duration>, filled: &Barrier) -> (Tiers, Tally) {
        let content = Content::of(&[7; BLOCK_SIZE]);
        for number in self.blocks.clone() {
            self.write(number, content);
            while self.in_flight() > 64 || self.in_flight() > 0 && number + 1 == self.blocks.end {
                self.poll();
            }
        }
        filled.wait();
        self.tally = Tally::default();
        let (mut due, end) = (now(), now() + RUN);
        while let Some(began) = Some(now()).filter(|&began| began < end) {
            let before = self.in_flight();
            while due <= began && self.in_flight() < if gap.is_some() { BACKLOG } else { IN_FLIGHT }
            {
                self.begin_one(content);
                due = due + gap.unwrap_or_default().mul_f64(-rand::random::<f64>().ln());
            }
            let has_work = self.in_flight() > before || self.store.deadline() == Some(Time::ZERO);
            if self.poll() || has_work {
                self.tally.busy += now() - began;
            }
        }
        (self.store, self.tally)
    }
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let mean = times.iter().sum::<Duration>() / times.len() as u32;
    format!("mean {mean:7.1?} p99 {:7.1?}", times[times.len() * 99 / 100])
}

fn main() -> Result<(), Box<dyn Error>> {
    let words: Vec<String> = std::env::args().skip(1).collect();
    let [dir, count, rate @ ..] = &words[..] else {
        return Err("usage: store_lanes DIR LANES [REQUESTS_PER_SECOND]".into());
    };
    let (dir, count) = (tempfile::tempdir_in(dir)?, count.parse::<usize>()?);
    let share = f64::from(READS + WRITES) / 100.0;
    let rate = rate.first().map(|rate| rate.parse::<f64>()).transpose()?;
    let gap = rate.map(|rate| Duration::from_secs_f64(count as f64 / (rate * share)));
    let store = Tiers::open(dir.path(), TierOptions::default())?;
    let (stores, filled) = (store.into_lanes(count, |it| it.0 as usize)?, Barrier::new(count));
    let results: Vec<_> = thread::scope(|scope| {
        let each = BLOCKS / count as u64;
        let threads = Vec::from_iter((0..).zip(stores).map(|(number, store)| {
            let (version, writes, reads, tally) = Default::default();
            let (shard, blocks) = (ShardId(number as u32), number * each..(number + 1) * each);
            let lane = Lane { store, shard, blocks, version, writes, reads, tally };
            scope.spawn(|| lane.run(gap, &filled))
        }));
        threads.into_iter().map(|thread| thread.join().expect("a lane does not panic")).collect()
    });
    let mut all = Tally::default();
    for (_, Tally { reads, writes, busy }) in results {
        all.reads.extend(reads);
        all.writes.extend(writes);
        all.busy += busy;
    }
    let done = (all.reads.len() + all.writes.len()) as f64;
    println!(
        "{count} lanes: {:8.0} requests/s, {:5.2} µs busy for each; read {}; write {}",
        done / share / RUN.as_secs_f64(),
        all.busy.as_secs_f64() * 1e6 * share / done,
        summary(all.reads),
        summary(all.writes),
    );
    Ok(())
}
