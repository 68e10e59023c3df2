use std::collections::BTreeSet;
use std::time::Duration;

use onecopy_wire::block::mix;
use onecopy_wire::{BlockAddr, Time, VolumeId};

use super::*;

const BLOCKS: u64 = 1 << 24;

/// Of the reads, the shares that had been hinted, and that were hinted in vain.
fn replay(reads: impl IntoIterator<Item = u64>, gap_micros: u64) -> (f64, f64) {
    let (mut detector, mut ahead) = (Detector::new(512), BTreeSet::new());
    let (mut count, mut used) = (0, 0);
    for block in reads {
        count += 1;
        used += u64::from(ahead.remove(&block));
        let now = || Time::ZERO + Duration::from_micros(count * gap_micros);
        detector.note_miss((BlockAddr::new(VolumeId(1), block), BLOCKS), false, now, |hint| {
            assert_eq!(hint.addrs().next(), Some(hint.first));
            for addr in hint.addrs() {
                assert!(addr.volume() == VolumeId(1) && addr.block() < BLOCKS, "{addr:?}");
                ahead.insert(addr.block());
            }
        });
    }
    (used as f64 / count as f64, ahead.len() as f64 / count as f64)
}

fn anywhere(seed: u64) -> u64 {
    mix(seed + 1) % (BLOCKS - 10_000)
}

fn runs(length: impl Fn(u64) -> u64) -> impl Iterator<Item = u64> {
    (0..2000).flat_map(move |run| anywhere(run)..anywhere(run) + length(run))
}

#[test]
fn a_long_run_is_read_ahead_in_either_direction_up_to_the_volumes_edge() {
    for (used, wasted) in [replay(BLOCKS - 5000..BLOCKS, 2), replay((0..5000).rev(), 2)] {
        assert!(used > 0.999 && wasted == 0.0, "{used} {wasted}");
    }
}

#[test]
fn random_reads_get_no_hints() {
    assert_eq!(replay((0..100_000).map(anywhere), 10), (0.0, 0.0));
    let (_, wasted) = replay((0..100_000).map(|read| anywhere(read) % 20_000), 10);
    assert!(wasted < 0.001, "{wasted}");
}

#[test]
fn runs_of_any_one_length_are_learned() {
    for length in [2, 3, 5, 16, 23, 64, 300] {
        let (used, wasted) = replay(runs(|_| length), 2);
        let most = (length - 2) as f64 / length as f64;
        assert!(used > most - 0.01 && wasted < 0.01, "{length}: {used} {wasted}");
    }
}

#[test]
fn runs_of_mixed_lengths_waste_little() {
    for longest in [20, 200, 2000] {
        let (used, wasted) = replay(runs(|run| 1 + mix(!run) % longest), 200);
        assert!(used > 0.6 && wasted < 0.15, "{longest}: {used} {wasted}");
    }
}

#[test]
fn interleaved_runs_are_followed_among_random_reads() {
    let read = |at: u64| match (at % 48, at / 48) {
        (run @ ..8, step) => (run << 20) + step,
        (run @ ..16, step) => (run << 20) - step,
        _ => anywhere(at),
    };
    let (used, wasted) = replay((0..480_000).map(read), 5);
    assert!(used > 0.33 && wasted < 0.01, "{used} {wasted}");
}

#[test]
fn a_run_goes_on_over_hits_but_a_stride_is_no_run() {
    assert!(replay((0..10_000).filter(|block| block % 10 != 7), 2).0 > 0.99);
    assert!(replay([0].into_iter().chain((1..10_000).step_by(3)), 2).1 < 0.01);
}

#[test]
fn it_tells_a_reader_of_runs_from_one_who_has_a_few() {
    for (period, is_mostly_runs) in [(1, true), (10, false)] {
        let mut detector = Detector::new(512);
        for at in 0..1000 {
            let block = if at % period == 0 { at / period } else { anywhere(at) };
            detector.note_miss((BlockAddr(block), BLOCKS), false, || Time::ZERO, drop);
        }
        assert_eq!(detector.is_mostly_runs(), is_mostly_runs);
    }
}

#[test]
fn only_a_block_that_has_stayed_a_while_makes_room() {
    let (mut buffer, [a, b, c]) = (AheadBuffer::default(), [1, 2, 3].map(BlockAddr));
    for addr in [a, b] {
        assert_eq!(buffer.reserve(addr, Time::ZERO, 2), Ok(None));
        buffer.fill(addr, addr);
    }
    assert_eq!(buffer.reserve(c, Time::ZERO, 2), Err(Full));
    assert_eq!(buffer.reserve(c, Time::ZERO + Duration::from_secs(1), 2), Ok(Some(a)));
    assert_eq!([a, b, c].map(|addr| buffer.take(addr)), [None, Some(Some(b)), Some(None)]);
}
