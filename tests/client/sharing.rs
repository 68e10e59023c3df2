//! Several nodes and threads on the same blocks.

mod updates;

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;
use std::time::Duration;

use onecopy_client::{BLOCK_SIZE, Driver, Error, Options, Placement, Volume, WriteOptions};
use onecopy_protocol::timing::LEASE;

use crate::common::{PATIENCE, StopOnDrop, eventually};
use crate::{Setup, cache, counter, value_of};

const COUNTERS: u64 = 12;

/// Nodes that add to shared counters with conditional writes, and check every read.
#[derive(Default)]
pub struct Counting {
    /// The highest value of each that any thread has seen committed.
    seen: [AtomicU64; COUNTERS as usize],
    additions: AtomicU64,
    stop: AtomicBool,
}

impl Counting {
    /// Counts on four unlike nodes, three threads each, for as long as `meanwhile` runs.
    pub fn run(setup: &mut Setup, meanwhile: impl FnOnce(&mut Setup, &Self)) {
        let kinds = [
            (64, Driver::Caller, None),
            (4, Driver::Caller, Some(Duration::ZERO)),
            (4, Driver::Background, None),
            (0, Driver::Caller, None),
        ];
        let nodes = kinds.map(|(frames, driver, poll)| {
            let cache = frames * BLOCK_SIZE as u64;
            setup.node_with(Options { cache, driver, poll, ..Options::default() })
        });
        let counting = &Self::default();
        thread::scope(|scope| {
            let _stop = StopOnDrop(&counting.stop);
            for volume in nodes.iter().cycle().take(12) {
                scope.spawn(move || counting.work(volume));
            }
            meanwhile(setup, counting);
        });
        let pages = nodes[0].read_many(0..COUNTERS).unwrap();
        assert_eq!(pages.iter().map(value_of).sum::<u64>(), counting.additions.load(SeqCst));
    }

    pub fn await_additions(&self, more: u64) {
        let goal = self.additions.load(SeqCst) + more;
        eventually("the counters rise", || {
            assert!(!self.stop.load(SeqCst), "a thread failed");
            self.additions.load(SeqCst) >= goal
        });
    }

    fn work(&self, volume: &Volume) {
        let _stop = StopOnDrop(&self.stop);
        while !self.stop.load(SeqCst) {
            let block = rand::random_range(0..COUNTERS);
            let seen = &self.seen[block as usize];
            let floor = seen.load(SeqCst);
            let page = if rand::random() { volume.read(block) } else { volume.scan(block) };
            let (page, placement) = (page.unwrap(), rand::random_range(0..12));
            let value = value_of(&page);
            assert!(value >= floor, "block {block} went back from {floor} to {value}");
            seen.fetch_max(value, SeqCst);
            let placements = [Placement::Keep, Placement::Evict, Placement::Uncached];
            let Some(&placement) = placements.get(placement) else { continue };
            let options = WriteOptions { placement, if_version: Some(page.version()) };
            match volume.write_with(block, &counter(value + 1), options) {
                Ok(_) => {
                    seen.fetch_max(value + 1, SeqCst);
                    self.additions.fetch_add(1, SeqCst);
                }
                Err(Error::Conflict { current }) => assert!(current > page.version()),
                Err(error) => panic!("{error}"),
            }
        }
    }
}

#[test]
fn shared_counters_lose_no_addition_and_never_go_back() {
    Counting::run(&mut Setup::new(), |setup, counting| {
        counting.await_additions(1000);
        setup.cluster.assert_audit_is_clean();
        counting.await_additions(1000);
    });
}

#[test]
fn an_idle_node_keeps_its_cache_and_answers_recalls() {
    let setup = Setup::new();
    let (idle, other) = (setup.node(16), setup.node(16));
    cache(&idle, 0);
    thread::sleep(2 * LEASE);
    eventually("the lease is live", || idle.cached(0).is_some());
    other.write(0, &counter(1)).unwrap();
    assert!(idle.cached(0).is_none());
    assert_eq!(idle.client().counters().recalls, 1);
}

#[test]
fn a_call_that_stalls_inside_its_own_iterator_still_lets_recalls_through() {
    let setup = Setup::new();
    let volume =
        setup.node_with(Options { max_in_flight: 1, timeout: PATIENCE, ..Options::default() });
    let other = setup.node(0);
    cache(&volume, 0);
    let blocks = (1..5).inspect(|&round| {
        other.write(0, &counter(round)).unwrap();
        assert_eq!(value_of(&volume.read(0).unwrap()), round);
    });
    assert_eq!(volume.read_many(blocks).unwrap().len(), 4);
}
