//! Runs of reads, with their blocks fetched into the node or staged at the servers.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use onecopy_client::{
    Access, BLOCK_SIZE, EngineOptions, EngineVolume, Options, Placement, ReadAhead, Source, Volume,
};
use onecopy_inspect::{Tier, audit, locate};
use onecopy_wire::BlockAddr;

use crate::common::{StopOnDrop, eventually, fill, pattern, server};
use crate::{BLOCKS, NAME, Setup, assert_holds, counter, value_of};

const METHODS: [(ReadAhead, Tier); 2] =
    [(ReadAhead::Fetch, Tier::Database), (ReadAhead::Stage, Tier::Ram)];

fn node(setup: &Setup, method: ReadAhead, frames: u64) -> Volume {
    let cache = frames * BLOCK_SIZE as u64;
    setup.node_with(Options { cache, read_ahead: Some(method), ..Options::default() })
}

/// With every block written, and none cached.
fn cold() -> Setup {
    let mut setup = Setup::new();
    fill(&node(&setup, ReadAhead::Off, 0), 0..BLOCKS, 0, Placement::Uncached);
    setup.cluster.settle();
    setup
}

/// Goes on with a run until the block after its last is seen to have been read ahead, and gives it.
fn await_ahead(
    setup: &Setup,
    volume: &Volume,
    mut run: impl Iterator<Item = u64>,
    tier: Tier,
) -> u64 {
    let is_ahead = |&block: &u64| {
        let copies = locate(setup.cluster.file(), BlockAddr::new(volume.id(), block)).copies;
        let is_ahead = copies.iter().map(|copy| copy.tier).eq([tier]);
        if !is_ahead {
            assert_holds(&volume.read(block).unwrap(), &pattern(block, 0));
        }
        is_ahead
    };
    run.find(is_ahead).expect("nothing was read ahead")
}

#[test]
fn a_block_read_ahead_is_seen_by_the_tools_and_ended_by_a_write() {
    for (method, tier) in METHODS {
        let setup = cold();
        let (volume, writer) = (node(&setup, method, 1024), node(&setup, ReadAhead::Off, 0));
        let next = await_ahead(&setup, &volume, 0..BLOCKS / 2, tier);
        eventually("the audit counts it", || {
            let audit = audit(setup.cluster.file());
            audit.is_clean() && audit.copies > next
        });
        let page = volume.read(next).unwrap();
        assert_eq!(page.source(), Source::Ahead);
        assert_holds(&page, &pattern(next, 0));
        assert!(volume.client().counters().read_ahead_hits > 0);
        eventually("it counts as used", || setup.cluster.total("reads_ahead_used") > 0);

        let next = await_ahead(&setup, &volume, (BLOCKS / 2 + 256..BLOCKS).rev(), tier);
        writer.write_with(next, &pattern(next, 1), Placement::Uncached).unwrap();
        setup.expect_copies(&volume, next, &[]);
        assert_holds(&volume.read(next).unwrap(), &pattern(next, 1));
        eventually("it counts as wasted", || setup.cluster.total("reads_ahead_wasted") > 0);
    }
}

#[test]
fn a_scan_leaves_both_caches_as_they_were_and_random_reads_get_nothing_ahead() {
    for (method, _) in METHODS {
        let setup = cold();
        let volume = node(&setup, method, 64);
        let [held, in_ram] = [0, 16].map(|first| Vec::from_iter((first..BLOCKS).step_by(32)));
        for &block in &in_ram {
            volume.write_with(block, &pattern(block, 0), Placement::Evict).unwrap();
        }
        held.iter().for_each(|&block| crate::cache(&volume, block));
        assert_eq!(setup.cluster.total("reads_ahead"), 0);

        (0..BLOCKS)
            .for_each(|block| assert_holds(&volume.scan(block).unwrap(), &pattern(block, 0)));
        assert!(setup.cluster.total("reads_ahead") > 0);
        assert_eq!(volume.client().counters().evictions, 0);
        eventually("all still hit", || held.iter().all(|&block| volume.cached(block).is_some()));
        eventually("the scan has left nothing", || {
            let audit = audit(setup.cluster.file());
            (audit.copies, audit.ram_copies) == (128, 64)
        });
        assert_eq!(setup.cluster.total("populations"), 64);
    }
}

#[test]
fn an_attached_engines_runs_are_staged() {
    let setup = cold();
    let node = Options { read_ahead: Some(ReadAhead::Auto), ..Options::default() };
    let options = EngineOptions { access: Access::Exclusive, node, on_recall: None };
    let engine = EngineVolume::open(setup.cluster.file(), NAME, options).unwrap();
    let mut buffer = [0; BLOCK_SIZE];
    for block in 0..BLOCKS {
        assert!(engine.take(block, &mut buffer).unwrap().grant.is_some());
        assert!(buffer[..] == pattern(block, 0), "block {block} is wrong");
    }
    assert!(setup.cluster.total("reads_ahead_used") > 0);
    assert_eq!(setup.cluster.total("reads_ahead_used"), setup.cluster.total("reads_ahead"));
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn runs_see_every_acknowledged_write_while_a_server_fails_and_returns() {
    const SPAN: u64 = 256;
    let mut setup = Setup::new();
    let acknowledged = Vec::from_iter((0..SPAN).map(|_| AtomicU64::new(0)));
    let (is_over, laps) = (AtomicBool::new(false), [(); 5].map(|()| AtomicU64::new(0)));
    let writer = node(&setup, ReadAhead::Off, 0);
    let readers = [0, 1, 2, 3].map(|at| node(&setup, METHODS[at % 2].0, 128));
    thread::scope(|scope| {
        let (_stop, acknowledged, is_over) = (StopOnDrop(&is_over), &acknowledged, &is_over);
        scope.spawn(|| {
            for write in (1..).take_while(|_| !is_over.load(SeqCst)) {
                let block = write * 37 % SPAN;
                writer.write_with(block, &counter(write), Placement::Uncached).unwrap();
                acknowledged[block as usize].store(write, SeqCst);
                laps[4].store(write / 16, SeqCst);
            }
        });
        for (at, (volume, laps)) in readers.iter().zip(&laps).enumerate() {
            scope.spawn(move || {
                while !is_over.load(SeqCst) {
                    for step in 0..SPAN {
                        let block = if at < 2 { step } else { SPAN - 1 - step };
                        let floor = acknowledged[block as usize].load(SeqCst);
                        let page = if at < 2 { volume.scan(block) } else { volume.read(block) };
                        assert!(value_of(&page.unwrap()) >= floor, "block {block} is stale");
                    }
                    laps.fetch_add(1, SeqCst);
                }
            });
        }
        let go_on = || {
            for laps in &laps {
                let before = laps.load(SeqCst);
                eventually("all go on", || laps.load(SeqCst) >= before + 2);
            }
        };
        go_on();
        setup.cluster.kill(server(0));
        go_on();
        setup.cluster.restart(server(0)).unwrap();
        setup.cluster.settle();
        go_on();
    });
    assert!(setup.cluster.total("reads_ahead_used") > 0);
    setup.cluster.assert_audit_is_clean();
}

#[test]
fn a_run_in_an_interleaved_file_is_followed_past_the_other_files_stripes() {
    for (method, _) in METHODS {
        let setup = cold();
        let volume = node(&setup, method, 1024).interleaved(2.try_into().unwrap());
        let has_copy = |block| {
            !locate(setup.cluster.file(), BlockAddr::new(volume.id(), block)).copies.is_empty()
        };
        for block in (0..16 * 16).filter(|it| it / 16 % 2 == 1) {
            assert_holds(&volume.read(block).unwrap(), &pattern(block, 0));
        }
        eventually("the file's next stripe is read ahead", || has_copy(17 * 16));
        assert!(!has_copy(16 * 16));
    }
}
