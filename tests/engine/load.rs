//! Small engines under load, whose notices are late, lost or carry changed bytes, while servers fail.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};
use std::thread;

use onecopy_client::{Access, BLOCK_SIZE, Block, EngineVolume, Eviction, Grant, Lease, Placement};
use rand::{random_bool, random_range};

use crate::common::{StopOnDrop, eventually, server};
use crate::{Setup, content};

const BUFFERS: usize = 16;
const USED: u64 = 256;
const WORKERS: u64 = 4;

#[derive(Clone, Copy)]
struct Buffer {
    block: u64,
    grant: Option<Grant>,
    bytes: Block,
}

/// Each block has one writer, which counts its rounds up.
struct Run {
    acknowledged: Vec<AtomicU32>,
    steps: [AtomicU64; WORKERS as usize],
    stop: AtomicBool,
}

/// One thread's buffers, and the notices that it has yet to send.
struct Worker<'a> {
    run: &'a Run,
    engine: EngineVolume,
    is_attached: bool,
    buffers: [Option<Buffer>; BUFFERS],
    late: VecDeque<Buffer>,
}

impl Worker<'_> {
    fn step(&mut self, mine: &Range<u64>) {
        let block = random_range(if self.is_attached { mine.clone() } else { 0..USED });
        let acknowledged = &self.run.acknowledged[block as usize];
        let floor = acknowledged.load(SeqCst);
        let mut buffer = self.find(block);
        let rounds = floor..=acknowledged.load(SeqCst) + u32::from(!mine.contains(&block));
        let is_fresh = |round| {
            buffer.bytes == if round == 0 { [0; BLOCK_SIZE] } else { content(block, round) }
        };
        assert!(rounds.clone().any(is_fresh), "block {block} is not of rounds {rounds:?}");
        if mine.contains(&block) && random_bool(0.1) {
            buffer.bytes = content(block, floor + 1);
            buffer.grant = self.engine.write(block, &buffer.bytes, Placement::Keep).unwrap().grant;
            acknowledged.store(floor + 1, SeqCst);
        }
        self.buffers[block as usize % BUFFERS] = Some(buffer);
    }

    fn find(&mut self, block: u64) -> Buffer {
        match self.buffers[block as usize % BUFFERS].take() {
            Some(buffer) if buffer.block == block && self.may_use(&buffer) => return buffer,
            Some(victim) => self.evict(victim),
            None => {}
        }
        let mut bytes = [0; BLOCK_SIZE];
        Buffer { block, grant: self.engine.take(block, &mut bytes).unwrap().grant, bytes }
    }

    fn may_use(&self, buffer: &Buffer) -> bool {
        if self.is_attached {
            eventually("the lease is live", || matches!(self.engine.lease(), Lease::Live(_)));
        }
        self.is_attached || buffer.grant.is_some_and(|grant| self.engine.holds(grant))
    }

    fn evict(&mut self, mut victim: Buffer) {
        victim.bytes[100] ^= u8::from(random_bool(0.1));
        let due = match random_range(0..4) {
            0 => None,
            1 => {
                self.late.push_back(victim);
                (self.late.len() > 100).then(|| self.late.pop_front()).flatten()
            }
            _ => Some(victim),
        };
        if let Some(Buffer { grant: Some(grant), bytes, .. }) = due {
            self.engine.evict(grant, &bytes, Eviction::Normal);
        }
    }
}

fn through_a_kill_and_a_freeze(mut setup: Setup, engines: &[EngineVolume], is_attached: bool) {
    let acknowledged = (0..USED).map(|_| AtomicU32::new(0)).collect();
    let run = &Run { acknowledged, steps: Default::default(), stop: false.into() };
    let work = || {
        let before = run.steps.each_ref().map(|steps| steps.load(SeqCst));
        let is_done = |(steps, before): (&AtomicU64, u64)| steps.load(SeqCst) > before + 1000;
        eventually("every worker gets on", || {
            run.stop.load(SeqCst) || run.steps.iter().zip(before).all(is_done)
        });
    };
    thread::scope(|scope| {
        let _stop = StopOnDrop(&run.stop);
        for (index, engine) in (0..WORKERS).zip(engines.iter().cycle().cloned()) {
            scope.spawn(move || {
                let _stop = StopOnDrop(&run.stop);
                let (buffers, late) = ([None; BUFFERS], VecDeque::new());
                let mut worker = Worker { run, engine, is_attached, buffers, late };
                while !run.stop.load(SeqCst) {
                    worker.step(&(index * USED / WORKERS..(index + 1) * USED / WORKERS));
                    run.steps[index as usize].fetch_add(1, SeqCst);
                }
            });
        }
        work();
        setup.cluster.kill(server(0));
        work();
        setup.cluster.restart(server(0)).unwrap();
        setup.cluster.settle();
        setup.cluster.freeze(server(1)).unwrap();
        work();
        setup.cluster.thaw(server(1)).unwrap();
        setup.cluster.settle();
        work();
        setup.cluster.assert_audit_is_clean();
    });
    setup.cluster.assert_audit_is_clean();
    assert!(engines.iter().all(|engine| engine.counters().ram_hits > 0));
}

#[test]
fn an_attached_engine_never_reads_an_old_block() {
    let setup = Setup::new();
    let engine = setup.open(Access::Exclusive).unwrap();
    through_a_kill_and_a_freeze(setup, &[engine], true);
}

#[test]
fn engines_that_share_a_volume_never_use_an_old_buffer() {
    let setup = Setup::new();
    let engines = Vec::from_iter((0..WORKERS).map(|_| setup.open(Access::Shared).unwrap()));
    through_a_kill_and_a_freeze(setup, &engines, false);
}
