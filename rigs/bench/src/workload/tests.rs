use std::collections::{HashMap, HashSet};

use super::*;
use crate::access::Role;

/// 8 GiB, as Larkspur's peak is run.
const REFERENCE: Shape = Shape { seed: 1, node: 0, nodes: 12, pages: 1 << 20 };

fn stream(workload: Workload, shape: Shape) -> Vec<Access> {
    let mut generator = Generator::new(workload, shape);
    (0..200_000).map(|_| generator.draw()).collect()
}

#[test]
fn a_stream_follows_from_its_seed_and_node() {
    let shape = Shape { seed: 1, node: 0, nodes: 3, pages: 10_000 };
    let first = stream(Workload::Larkspur, shape);
    assert_eq!(first, stream(Workload::Larkspur, shape));
    assert_ne!(first, stream(Workload::Larkspur, Shape { seed: 2, ..shape }));
    assert_ne!(first, stream(Workload::Larkspur, Shape { node: 1, ..shape }));
}

#[test]
fn every_workload_stays_inside_the_smallest_and_the_largest_volume() {
    for &workload in Workload::value_variants() {
        for (nodes, pages) in [(1, MIN_PAGES_PER_NODE), (250, 4000), (12, u32::MAX)] {
            let accesses = stream(workload, Shape { seed: 3, node: nodes - 1, nodes, pages });
            assert!(accesses.iter().all(|access| access.page < pages), "{workload}");
        }
    }
}

/// Figures from different commits compare only while this holds. If it fails after an update of the
/// random number crates, keep the old stream; do not change the digests.
#[test]
fn the_reference_load_is_frozen() {
    let digest = |shape| {
        let step = |digest, it: &Access| mix(digest ^ u64::from(it.page) << 2 ^ it.op as u64);
        stream(Workload::Larkspur, shape).iter().fold(0, step)
    };
    let small = Shape { seed: 7, node: 1, nodes: 2, pages: 5000 };
    assert_eq!([REFERENCE, small].map(digest), [12193025970578690496, 8312451277532194973]);
}

#[test]
fn rows_are_skewed_and_mostly_the_nodes_own() {
    let row_reads = |node| {
        let mut counts = HashMap::<u32, u32>::new();
        let accesses = stream(Workload::Larkspur, Shape { node, ..REFERENCE });
        let rows = accesses.iter().filter(|it| it.op == Op::Read && it.role == Role::Data);
        rows.for_each(|it| *counts.entry(it.page).or_default() += 1);
        let mut pages = Vec::from_iter(counts);
        pages.sort_by_key(|&(page, count)| (u32::MAX - count, page));
        pages
    };
    let (own, other) = (row_reads(0), row_reads(1));
    let exponent = (f64::from(own[0].1) / f64::from(own[19].1)).log(20.0);
    assert!((exponent - 0.99).abs() < 0.03, "{exponent}");
    let hottest = |pages: &[(u32, u32)]| pages[..50].iter().map(|it| it.0).collect::<HashSet<_>>();
    assert!(hottest(&own).is_disjoint(&hottest(&other)));
    assert!(other.iter().any(|it| it.0 == own[0].0), "other nodes want the hottest row too");
}

#[test]
fn the_hot_block_is_one_block_and_takes_a_fifth_of_all_reads() {
    let mut hot_pages = HashSet::new();
    for node in [0, 11] {
        let accesses = stream(Workload::HotBlock, Shape { node, ..REFERENCE });
        let reads = accesses.iter().filter(|it| it.op != Op::Write).count();
        let hot = Vec::from_iter(accesses.iter().filter(|it| it.role == Role::Hot));
        assert!((hot.len() as f64 / reads as f64 - 0.2).abs() < 0.005);
        hot_pages.extend(hot.iter().map(|it| it.page));
    }
    assert_eq!(hot_pages.len(), 1);
}
