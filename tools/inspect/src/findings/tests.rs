//! Fabricated scans: each kind of damage is caught, and each harmless race is not.

use std::time::Duration;

use onecopy_protocol::timing::LEASE;
use onecopy_wire::VolumeId;

use super::*;
use crate::trial::{IN_FLIGHT, Trial};

const PRIMARY: ServerId = ServerId(0);
const RAM: Cache = Cache::Ram(PRIMARY);
const A: Cache = Cache::Node(NodeId(0xa));
const B: Cache = Cache::Node(NodeId(0xb));
const ADDR: BlockAddr = BlockAddr::new(VolumeId(1), 7);
const COMMITTED: Version = Version(5);
const SOON: Duration = Duration::from_millis(10);

fn copy(cache: Cache, token: u64) -> CopyId {
    CopyId { addr: ADDR, cache, token: Token(token) }
}

/// A scan that reached everyone, and saw these frames and these directory rows.
fn scan(frames: &[CopyId], listed: &[CopyId]) -> Scan {
    let mut scan = Scan::default();
    for cache in [RAM, A, B] {
        let here = frames.iter().filter(|copy| copy.cache == cache);
        let rows = Vec::from_iter(here.map(|&CopyId { addr, token, .. }| FrameRow {
            addr,
            token,
            version: COMMITTED,
            readable: true,
            intact: true,
        }));
        scan.caches.insert(cache, FramePage { rows, ..FramePage::default() });
    }
    let rows = listed.iter().map(|&CopyId { addr, cache, token }| {
        let holder = if let Cache::Node(node) = cache { Some(node) } else { None };
        DirectoryRow { addr, token, holder }
    });
    scan.directories.insert(PRIMARY, DirectoryPage { rows: rows.collect(), next: None });
    scan.committed.insert(ADDR, (PRIMARY, COMMITTED));
    scan
}

fn sound(copy: CopyId) -> Scan {
    scan(&[copy], &[copy])
}

fn frame(scan: &mut Scan, cache: Cache) -> &mut FrameRow {
    &mut scan.caches.get_mut(&cache).unwrap().rows[0]
}

fn trial_of(first: &Scan) -> Trial {
    let mut trial = Trial::default();
    trial.admit(first.suspicions(first), Duration::ZERO);
    trial
}

fn proved(first: &Scan, second: &Scan, after: Duration) -> Vec<Suspicion> {
    let mut trial = trial_of(first);
    trial.recheck(second, after);
    trial.proved.into_iter().collect()
}

#[test]
fn a_sound_cluster_raises_no_suspicion() {
    for scan in [scan(&[], &[]), sound(copy(RAM, 1)), sound(copy(A, 1))] {
        assert_eq!(scan.suspicions(&scan), BTreeSet::new());
    }
}

#[test]
fn two_copies_seen_twice_are_a_duplicate() {
    for (first, second) in [(RAM, A), (A, B), (A, A)] {
        let (first, second) = (copy(first, 1), copy(second, 2));
        let both = scan(&[first, second], &[second]);
        assert_eq!(proved(&both, &both, SOON), [Suspicion::Duplicate(first, second)]);
    }
}

#[test]
fn a_block_met_twice_in_every_scan_as_it_moves_is_no_duplicate() {
    let first = scan(&[copy(RAM, 1), copy(A, 2)], &[copy(A, 2)]);
    let second = scan(&[copy(A, 2), copy(RAM, 3)], &[copy(RAM, 3)]);
    assert!(!first.suspicions(&first).is_empty() && !second.suspicions(&second).is_empty());
    assert_eq!(proved(&first, &second, IN_FLIGHT), []);
}

#[test]
fn a_deposed_primarys_old_version_is_damage_only_once_it_has_outlived_a_lease() {
    let mut scan = sound(copy(RAM, 1));
    frame(&mut scan, RAM).version = Version(1);
    let outdated = [Suspicion::Outdated(copy(RAM, 1), Version(1))];
    assert_eq!(proved(&scan, &scan, Duration::ZERO), outdated);
    scan.committed.insert(ADDR, (ServerId(1), COMMITTED));
    assert_eq!(proved(&scan, &scan, LEASE * 11 / 9), []);
    assert_eq!(proved(&scan, &scan, LEASE * 4 / 3), outdated);
}

#[test]
fn a_hidden_frame_is_no_copy_however_old() {
    let mut scan = scan(&[copy(A, 1), copy(B, 2)], &[copy(B, 2)]);
    frame(&mut scan, A).readable = false;
    frame(&mut scan, A).version = Version(1);
    assert_eq!(scan.suspicions(&scan), BTreeSet::new());
}

#[test]
fn a_suspended_frame_still_answers_for_its_row() {
    let mut scan = sound(copy(A, 1));
    frame(&mut scan, A).readable = false;
    assert_eq!(scan.suspicions(&scan), BTreeSet::new());
}

#[test]
fn a_copy_of_any_other_version_is_stale() {
    for version in [Version(4), Version(6)] {
        let mut scan = sound(copy(RAM, 1));
        frame(&mut scan, RAM).version = version;
        assert_eq!(proved(&scan, &scan, SOON), [Suspicion::Outdated(copy(RAM, 1), version)]);
    }
}

#[test]
fn a_copy_overwritten_during_the_scan_is_not_stale() {
    let mut first = sound(copy(A, 1));
    frame(&mut first, A).version = Version(4);
    assert_eq!(proved(&first, &sound(copy(A, 2)), IN_FLIGHT), []);
}

#[test]
fn a_copy_with_changed_bytes_is_stale() {
    let mut scan = sound(copy(A, 1));
    frame(&mut scan, A).intact = false;
    assert_eq!(proved(&scan, &scan, SOON), [Suspicion::Damaged(copy(A, 1))]);
}

#[test]
fn a_row_without_its_copy_counts_only_when_no_message_can_explain_it() {
    for lost in [copy(A, 1), copy(RAM, 1)] {
        let scan = scan(&[], &[lost]);
        assert_eq!(proved(&scan, &scan, SOON), []);
        assert_eq!(proved(&scan, &scan, IN_FLIGHT), [Suspicion::Missing(lost, PRIMARY)]);
    }
}

#[test]
fn a_slow_grant_is_cleared_when_it_arrives() {
    let travelling = scan(&[], &[copy(A, 1)]);
    let mut trial = trial_of(&travelling);
    trial.recheck(&travelling, IN_FLIGHT / 2);
    assert_eq!(trial.open.len(), 1);
    trial.recheck(&sound(copy(A, 1)), IN_FLIGHT);
    assert!(trial.open.is_empty() && trial.proved.is_empty());
}

#[test]
fn a_copy_without_its_row_is_miscounted() {
    let scan = scan(&[copy(A, 1)], &[]);
    assert_eq!(proved(&scan, &scan, IN_FLIGHT), [Suspicion::Unlisted(copy(A, 1), PRIMARY)]);
}

#[test]
fn nothing_is_concluded_from_a_process_that_was_not_reached() {
    let mut no_node = sound(copy(A, 1));
    no_node.caches.remove(&A);
    let mut no_directory = sound(copy(A, 1));
    no_directory.directories.clear();
    let mut no_primary = scan(&[copy(A, 1)], &[]);
    no_primary.committed.clear();
    for scan in [no_node, no_directory, no_primary] {
        assert_eq!(scan.suspicions(&scan), BTreeSet::new());
    }
}

#[test]
fn a_block_is_searched_for_unless_a_directory_lists_its_copy_alone() {
    let (slice, other) = (sound(copy(A, 1)), copy(RAM, 2));
    assert_eq!(slice.unvouched(&slice), []);
    assert_eq!(slice.unvouched(&Scan::default()), [ADDR]);
    assert_eq!(slice.unvouched(&scan(&[], &[other, copy(A, 1)])), [ADDR]);
    let unlisted = scan(&[copy(A, 1)], &[other]);
    assert_eq!(trial_of(&unlisted).recheck(&unlisted, IN_FLIGHT), BTreeSet::from([ADDR]));
}

#[test]
fn a_wrong_count_is_caught_in_a_quiet_cache_and_not_in_a_busy_one() {
    let [quiet, changed] = [1, 2].map(|token| {
        let mut scan = sound(copy(RAM, token));
        let page = FramePage { counted: 2, ..scan.caches[&RAM].clone() };
        scan.counts.entry(RAM).or_default().add(&page);
        scan
    });
    let found = proved(&quiet, &quiet, IN_FLIGHT);
    assert!(matches!(found[..], [Suspicion::Count(RAM, Count { counted: 2, found: 1, .. })]));
    assert_eq!(proved(&quiet, &changed, IN_FLIGHT), []);
}

#[test]
fn mirrors_that_differ_are_caught_even_while_writes_reach_both() {
    let digests = |primary: u64, mirror: u64| Scan {
        digests: BTreeMap::from([(ShardId(3), [vec![9, primary], vec![9, mirror]])]),
        ..Scan::default()
    };
    let after_three = |scans: [Scan; 3], times: [Duration; 2]| {
        let mut trial = trial_of(&scans[0]);
        scans[1..].iter().zip(times).for_each(|(scan, at)| _ = trial.recheck(scan, at));
        Vec::from_iter(trial.proved)
    };
    let lasting = [digests(0b01, 0b00), digests(0b01, 0b00), digests(0b11, 0b10)];
    let found = after_three(lasting, [Duration::ZERO, IN_FLIGHT]);
    assert_eq!(found, [Suspicion::Diverged { shard: ShardId(3), region: 1, difference: 1 }]);
    // Each time a different write is on its way to the mirror.
    let changing = [digests(0b01, 0b00), digests(0b01, 0b00), digests(0b11, 0b01)];
    assert_eq!(after_three(changing, [Duration::ZERO, IN_FLIGHT]), []);
    // The primary is the first to store a snapshot's marker, and much later the first to drop it.
    let passing = [digests(0b01, 0b00), digests(0b00, 0b01), digests(0b00, 0b00)];
    assert_eq!(after_three(passing, [IN_FLIGHT, 2 * IN_FLIGHT]), []);
}
