//! A block's version stays readable until the write over it has committed, and no longer.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use onecopy_server_rules::disk::{Disk, DiskBlocks, DiskRepair, Loaded, Torn};
use onecopy_wire::{BlockAddr, ShardId, Time, Version, VolumeId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::crash::cuts;
use super::directories;
use super::driver::block;
use super::medium::{Image, Medium};
use super::model::{Change, bytes};
use super::tier_rig::{DISK, FLASH_BLOCKS, options};
use crate::device::{Buffer, FILE_NAME};
use crate::{FinishedRead, TierOptions, Tiers};

const SHARD: ShardId = ShardId(0);

fn has_bytes(version: u64) -> bool {
    !version.is_multiple_of(7)
}

fn apply(
    disk: &mut dyn Disk,
    change: fn(BlockAddr, (Version, Option<u64>)) -> Change,
    addr: BlockAddr,
    version: u64,
) {
    let change = change(addr, (Version(version), has_bytes(version).then_some(version)));
    let record_id = change.with_record(|_, record| disk.stage(SHARD, record));
    disk.publish(record_id.unwrap());
}

fn commit(disk: &mut dyn Disk, version: u64) {
    disk.note_committed(SHARD, Version::ZERO..=Version(version));
}

/// The read's tag is the version.
fn start_read(disk: &mut dyn Disk, addr: BlockAddr, version: u64) {
    if disk.version(SHARD, addr).0 == version && disk.condition(SHARD, addr).flaw.is_none() {
        return disk.read(SHARD, addr, version);
    }
    assert!(disk.replaced(SHARD, addr, Version(version)).is_some(), "{addr:?} lacks v{version}");
    disk.read_replaced(SHARD, addr, Version(version), version);
}

fn check(read: &FinishedRead) {
    match read.loaded() {
        Loaded::Data(found) => assert!(has_bytes(read.tag) && *found.bytes.0 == bytes(read.tag)),
        found => assert!(!has_bytes(read.tag) && matches!(found, Loaded::Zeros), "{found:?}"),
    }
}

fn settle(tiers: &mut Tiers, now: &mut Time) {
    for _ in 0..100_000 {
        let Some(deadline) = tiers.deadline() else { return };
        *now = deadline.max(*now);
        tiers.poll(*now).unwrap();
        assert!(tiers.next_read(*now).is_none());
    }
    panic!("the tiers never rest");
}

/// One shard's writes, some of which have committed.
struct History {
    tiers: Tiers,
    now: Time,
    versions: BTreeMap<BlockAddr, Vec<u64>>,
    position: u64,
    committed: u64,
}

impl History {
    fn new(dir: &Path, options: TierOptions) -> Self {
        let tiers = Tiers::open(dir, options).unwrap();
        Self { tiers, now: Time::ZERO, versions: BTreeMap::new(), position: 0, committed: 0 }
    }

    fn write(&mut self, addr: BlockAddr) {
        self.position += 1;
        apply(&mut self.tiers, Change::Write, addr, self.position);
        self.versions.entry(addr).or_default().push(self.position);
    }

    fn commit(&mut self, version: u64) {
        self.committed = version;
        commit(&mut self.tiers, version);
    }

    /// Says how many reads finished.
    fn poll(&mut self) -> usize {
        self.now = self.now + DISK / 5;
        self.tiers.poll(self.now).unwrap();
        std::iter::from_fn(|| self.tiers.next_read(self.now)).map(|read| check(&read)).count()
    }

    /// Reads each block's last committed version, and every later one.
    fn assert_needed_are_readable(&mut self) {
        let mut reads = 0;
        for (&addr, versions) in &self.versions {
            let first = versions.partition_point(|&it| it <= self.committed).saturating_sub(1);
            versions[first..].iter().for_each(|&it| start_read(&mut self.tiers, addr, it));
            reads += versions.len() - first;
        }
        while reads > 0 {
            reads -= self.poll();
        }
    }

    fn crash(self, dir: &Path, options: TierOptions) -> Self {
        let Self { tiers, now, mut versions, committed, .. } = self;
        drop(tiers);
        let tiers = Tiers::open(dir, options).unwrap();
        let position = tiers.state(SHARD).position.0;
        versions.values_mut().for_each(|versions| versions.retain(|&it| it <= position));
        Self { tiers, now, versions, position, committed: committed.min(position) }
    }
}

#[test]
fn needed_versions_outlast_crashes_compactions_and_demotions_and_no_others_stay() {
    for options in [TierOptions::default(), options()] {
        let ([_, dir], mut rng) = (directories(), SmallRng::seed_from_u64(1));
        let mut history = History::new(dir.path(), options);
        for _ in 0..60 {
            for _ in 0..rng.random_range(1..1500) {
                match rng.random_range(0..100) {
                    0..60 => history.write(block(rng.random_range(0..150))),
                    60..62 => {
                        history.commit(rng.random_range(history.committed..=history.position))
                    }
                    _ => _ = history.poll(),
                }
            }
            history = history.crash(dir.path(), options);
            history.assert_needed_are_readable();
        }
        history.commit(history.position);
        settle(&mut history.tiers, &mut history.now);
        history = history.crash(dir.path(), options);
        history.assert_needed_are_readable();
        for (&addr, versions) in &history.versions {
            let mut older = versions.iter().rev().skip(1).map(|&it| Version(it));
            // The disk behind flash keeps one version, until the next comes down.
            let kept =
                older.by_ref().filter(|&it| history.tiers.replaced(SHARD, addr, it).is_some());
            assert!(kept.count() <= usize::from(options.flash_blocks.is_some()));
        }
        let slots = dir.path().join(FILE_NAME).metadata().unwrap().len() / 8192;
        assert!(slots < history.position / 4, "{slots} slots for {} writes", history.position);
    }
}

#[test]
fn a_version_stays_under_a_missing_version_and_under_an_uncommitted_write_over_that() {
    for options in [TierOptions::default(), options()] {
        let [_, dir] = directories();
        let mut history = History::new(dir.path(), options);
        let churn = |history: &mut History| {
            for number in 1..200 {
                history.write(block(number));
                history.commit(history.position);
                history.poll();
            }
            settle(&mut history.tiers, &mut history.now);
        };
        history.write(block(0));
        churn(&mut history);
        history.write(block(0));
        history.versions.get_mut(&block(0)).unwrap().pop();
        let missing = history.tiers.stage_missing(SHARD, block(0), Version(1));
        history.tiers.publish(missing);
        churn(&mut history);
        history = history.crash(dir.path(), options);
        history.assert_needed_are_readable();

        history.write(block(0));
        history.commit(history.position - 1);
        settle(&mut history.tiers, &mut history.now);
        history.assert_needed_are_readable();
        churn(&mut history);
        assert_eq!(history.tiers.replaced(SHARD, block(0), Version(1)), None);
    }
}

#[test]
fn a_repair_keeps_what_its_version_replaced_and_a_copy_that_undoes_it_does_not() {
    let mut store = Medium::of(Image::default()).open().unwrap();
    [1, 2].into_iter().for_each(|version| apply(&mut store, Change::Write, block(0), version));
    store.note_committed(SHARD, Version(100)..=Version(200));
    apply(&mut store, Change::Copy, block(0), 2);
    store.poll(Time::ZERO).unwrap();
    assert!(store.replaced(SHARD, block(0), Version(1)).is_some());
    assert_eq!(store.replaced(SHARD, block(0), Version(2)), None);
    apply(&mut store, Change::Copy, block(0), 1);
    assert!(!store.flash.is_undecided(SHARD, block(0)));
}

#[test]
fn a_deleted_volume_frees_each_slot_once() {
    let medium = Medium::of(Image::default());
    let mut store = medium.open().unwrap();
    [1, 2].into_iter().for_each(|version| apply(&mut store, Change::Write, block(0), version));
    for version in [3, 4] {
        let write = Change::Write(block(0), (Version(version), Some(version)));
        write.with_record(|_, record| store.stage(SHARD, record));
    }
    store.drop_volumes(&|volume| volume == VolumeId(1));
    idle(&mut store, Time::ZERO);
    let other = |number| BlockAddr::new(VolumeId(2), number);
    (10..200).for_each(|version| apply(&mut store, Change::Write, other(version), version));
    store.close().unwrap();
    assert!(!medium.open().unwrap().flash.is_undecided(SHARD, block(0)));
    let image = medium.image();
    assert!(!image.durable.values().any(|slot| (1..=4).any(|seed| slot.0 == bytes(seed))));
}

fn idle(store: &mut Tiers, mut now: Time) -> Time {
    while let Some(deadline) = store.deadline() {
        now = deadline.max(now);
        store.poll(now).unwrap();
    }
    now
}

#[test]
pub fn a_power_cut_at_any_step_leaves_the_version_before_an_uncommitted_write() {
    let (medium, mut rng) = (Medium::of(Image::default()), SmallRng::seed_from_u64(1));
    let (mut store, mut now) = (medium.open().unwrap(), Time::ZERO);
    medium.take_steps();
    for version in 1..60 {
        apply(&mut store, Change::Write, block(0), version);
        commit(&mut store, version - 1);
        now = idle(&mut store, now);
        for image in medium.take_steps().iter().flat_map(|step| cuts(step, &mut rng)) {
            let mut store = Medium::of(image).open().unwrap();
            assert!(!store.flash.is_salvaged());
            if version > 1 {
                start_read(&mut store, block(0), version - 1);
                store.poll(now).unwrap();
                check(&store.next_read(now).unwrap());
            }
        }
    }
}

#[test]
fn keeping_versions_adds_no_flush_to_a_series_of_writes() {
    let flushes = |lag: u64| {
        let medium = Medium::of(Image::default());
        let (mut store, mut now) = (medium.open().unwrap(), Time::ZERO);
        for version in 1..200 {
            commit(&mut store, version - lag);
            apply(&mut store, Change::Write, block(version % 3), version);
            for _ in 0..50 {
                now = now + Duration::from_millis(1);
                store.poll(now).unwrap();
            }
        }
        store.close().unwrap();
        medium.image().newest_head().commit
    };
    assert_eq!(flushes(1), flushes(0));
}

#[test]
fn flash_that_is_full_of_uncommitted_writes_acknowledges_them_and_then_rests() {
    let [_, dir] = directories();
    let mut history = History::new(dir.path(), options());
    for _ in 0..2 {
        history.commit(history.position);
        (0..3 * FLASH_BLOCKS as u64).for_each(|number| history.write(block(number)));
        settle(&mut history.tiers, &mut history.now);
        assert!(history.tiers.durable().0 >= history.position);
        history.assert_needed_are_readable();
    }
}

#[test]
fn torn_writes_of_one_block_are_listed_back_to_its_last_sound_version() {
    for unreadable in [&[4][..], &[3, 4], &[2, 4], &[2, 3, 4], &[2, 3]] {
        let medium = Medium::of(Image::default());
        let mut store = medium.open().unwrap();
        apply(&mut store, Change::Write, block(0), 1);
        let now = idle(&mut store, Time::ZERO);
        (2..=4).for_each(|version| apply(&mut store, Change::Write, block(0), version));
        store.poll(now).unwrap();
        let mut image = medium.image().unsealed();
        let is_torn = |slot: &Buffer| unreadable.iter().any(|&seed| slot.0 == bytes(seed));
        image.unreadable =
            image.durable.iter().filter(|it| is_torn(it.1)).map(|it| *it.0).collect();
        let sound = (1..=4).rfind(|version| !unreadable.contains(version)).unwrap();
        let medium = Medium::of(image);
        for _ in 0..2 {
            let mut store = medium.open().unwrap();
            let torn = store.torn(SHARD).into_iter().map(|it| (it.version.0, it.replaced.0));
            assert!(torn.eq((sound + 1..=4).map(|version| (version, version - 1))));
            start_read(&mut store, block(0), sound);
            store.poll(now).unwrap();
            check(&store.next_read(now).unwrap());
        }
    }
}

#[test]
fn the_writes_that_a_crash_leaves_of_an_undo_count_as_torn() {
    let write = |number, version, replaced| Torn {
        addr: block(number),
        version: Version(version),
        replaced: Version(replaced),
    };
    let undone = [write(0, 5, 3), write(1, 4, 2), write(0, 3, 1)];
    for landed in 0..=undone.len() {
        let medium = Medium::of(Image::default());
        let mut store = medium.open().unwrap();
        (1..=5)
            .for_each(|version| apply(&mut store, Change::Write, block(1 - version % 2), version));
        store.note_undoing(SHARD, &undone);
        for write in &undone[..landed] {
            let record_id = store.stage_missing(SHARD, write.addr, write.replaced);
            store.publish(record_id);
        }
        settle(&mut store, &mut Time::ZERO.clone());
        let medium = Medium::of(medium.image());
        for _ in 0..2 {
            assert!(medium.open().unwrap().torn(SHARD).iter().rev().eq(&undone[landed..]));
        }
    }
}
