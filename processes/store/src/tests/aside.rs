//! A copy that is set aside keeps its slot until it is freed, and no longer.

use std::path::Path;

use onecopy_server_rules::disk::DiskBlocks;
use onecopy_wire::inspect::{Answer, AsideCopy, AsideQuery, Restore};
use onecopy_wire::{Checksum, Version};

use super::directories;
use super::driver::block;
use super::model::{Change, Model, SHARDS, bytes};
use super::tier_rig::{DISK, Rig, options};
use crate::{TierOptions, Tiers};

const BLOCKS: u64 = 100;
const RESTORE: Restore = Restore { lost: Version(1), checksum: Checksum(0) };

fn ask(tiers: &mut Tiers, query: AsideQuery) -> Vec<AsideCopy> {
    let Some(Answer::Aside(copies)) = tiers.answer_aside(query, 0) else { panic!("no list") };
    copies
}

fn listed(tiers: &mut Tiers) -> Vec<AsideCopy> {
    ask(tiers, AsideQuery::List(block(0).volume(), 0))
}

fn with_copies_aside(dir: &Path, options: TierOptions, model: Model) -> Rig {
    let mut rig = Rig::of(Tiers::open(dir, options).unwrap(), model, 0);
    rig.fill(BLOCKS);
    for addr in (0..BLOCKS).map(block) {
        let copies = ask(&mut rig.tiers, AsideQuery::Keep(addr.shard(SHARDS), addr, RESTORE));
        assert!(!copies.is_empty() && copies.iter().all(|it| !it.is_durable));
    }
    rig.settle();
    assert!(listed(&mut rig.tiers).iter().all(|it| it.is_durable));
    rig
}

fn crash(rig: Rig, dir: &Path, options: TierOptions) -> Rig {
    let Rig { tiers, model, counter, .. } = rig;
    drop(tiers);
    Rig::of(Tiers::open(dir, options).unwrap(), model, counter)
}

/// The rig gives each write the bytes of its version.
fn assert_readable(rig: &mut Rig, copies: &[AsideCopy]) {
    assert_eq!(listed(&mut rig.tiers), copies);
    for &AsideCopy { addr, id, version, .. } in copies {
        assert_eq!(rig.tiers.answer_aside(AsideQuery::Read(addr.shard(SHARDS), addr, id), 0), None);
        let read = loop {
            rig.now = rig.now + DISK;
            rig.tiers.poll(rig.now).unwrap();
            if let Some(read) = rig.tiers.next_read(rig.now) {
                break read.kept().unwrap();
            }
        };
        assert!(read.version == version && read.bytes == bytes(version.unwrap().0));
    }
}

#[test]
fn they_outlast_writes_resyncs_compactions_demotions_and_crashes() {
    for options in [TierOptions::default(), options()] {
        let [_, dir] = directories();
        let mut rig = with_copies_aside(dir.path(), options, Model::default());
        for addr in (0..BLOCKS).step_by(2).map(block) {
            let told = AsideQuery::Restored(addr.shard(SHARDS), addr, RESTORE.lost, Version(7));
            let copies = ask(&mut rig.tiers, told);
            assert!(copies.iter().all(|it| it.restored_as.0 == Some(Version(7)) && !it.is_durable));
        }
        rig.settle();
        let copies = listed(&mut rig.tiers);
        for round in 0..40 {
            rig = crash(rig, dir.path(), options);
            // The first rounds leave some slots in use by their blocks too.
            rig.write((0..BLOCKS * 5).map(|it| it % BLOCKS.min(10 * round + 1)));
            rig.stage(Change::Copy(block(round), (Version::ZERO, None)));
            rig.publish_oldest();
            rig.settle();
            assert_readable(&mut rig, &copies);
        }
        rig.assert_contents();
    }
}

#[test]
fn a_slot_is_used_again_once_its_copy_is_freed_or_its_volume_dropped() {
    for (is_dropped, is_restarted) in [(false, false), (false, true), (true, false), (true, true)] {
        let ([_, dir], options) = (directories(), TierOptions::default());
        let mut rig = with_copies_aside(dir.path(), options, Model::default());
        rig.write(0..BLOCKS / 2);
        if is_restarted {
            rig = crash(rig, dir.path(), options);
        }
        let before = rig.tiers.space().used;
        if is_dropped {
            rig.tiers.drop_volumes(&|_| true);
        } else {
            for addr in (0..BLOCKS).map(block) {
                ask(&mut rig.tiers, AsideQuery::Free(addr.shard(SHARDS), addr));
            }
        }
        // A slot is free once later commits have ended.
        for _ in 0..8 {
            rig.stage(Change::State(block(0).shard(SHARDS), Version(rig.counter), true));
            rig.settle();
        }
        let freed = (before - rig.tiers.space().used) / onecopy_wire::BLOCK_SIZE as u64;
        let expected = BLOCKS / 2 + if is_dropped { BLOCKS } else { 0 };
        assert!(freed.abs_diff(expected) <= 4, "{freed} slots are freed, and not {expected}");
        rig = crash(rig, dir.path(), options);
        assert_eq!(listed(&mut rig.tiers), []);
        if !is_dropped {
            rig.write(BLOCKS..2 * BLOCKS);
            rig.assert_contents();
        }
    }
}
