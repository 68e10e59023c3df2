//! A restore beside a deposed primary, whose disk has writes that its heir went on without.

use onecopy_cluster::Control;
use onecopy_server_rules::disk::{Disk, ShardState};
use onecopy_store::{TierOptions, Tiers};
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Content, NodeId, ServerId, ShardId, Version};

use crate::backups::{backup, lose_coordinators, restore_despite};
use crate::common::{TestCluster, scratch, server};
use crate::restored::back_up;
use crate::{BLOCKS, copy, expect, filled};

/// A cluster that has stopped after server 1 took over from server 0.
struct Deposed {
    cluster: TestCluster,
    shard: ShardId,
    /// An empty block of that shard, beside the one that server 0 is given a dropped write of.
    empty: u64,
    /// Server 1's state of the shard.
    heir: ShardState,
}

impl Deposed {
    fn new() -> Self {
        let mut cluster = filled(TestCluster::start(2));
        back_up(&cluster);
        let control = Control::new(cluster.file());
        let (volume, map) = (control.volume("v").unwrap().id, control.map().unwrap());
        let entry_of = |block| map.locate(BlockAddr::new(volume, block));
        let led = (BLOCKS.end..2 * BLOCKS.end).filter(|&it| entry_of(it).home[0] == ServerId(0));
        let mut pairs = led.flat_map(|empty| BLOCKS.map(move |written| [written, empty]));
        let blocks = pairs.find(|&[a, b]| entry_of(a).shard == entry_of(b).shard).unwrap();
        let shard = entry_of(blocks[0]).shard;
        cluster.settle();
        cluster.kill(server(0));
        // Unlike a read, this waits until the new term's mark is durable.
        cluster.client(0).volume("v").unwrap().discard(blocks[1]).unwrap();
        lose_coordinators(&mut cluster);

        let heir = with_store(&cluster, 1, |store| store.state(shard).clone());
        let &(mut version, _) = heir.receipts.gaps.between.last().unwrap();
        with_store(&cluster, 0, |store| {
            for block in blocks {
                version = version.max(store.state(shard).position).next();
                let (addr, content) =
                    (BlockAddr::new(volume, block), Content::of(&[7; BLOCK_SIZE]));
                let (node, fingerprint) = (NodeId(1), Default::default());
                let id = WriteId { node, number: block, confirmed_below: 0, fingerprint };
                store.stage(shard, &Record::Write { addr, version, id, content: Some(content) });
            }
        });
        Self { cluster, shard, empty: blocks[1], heir }
    }

    /// Leaves the server's copy incomplete, and with the heir's history up to `position`.
    fn mark_incomplete(&self, id: u32, position: Version) {
        let (term, receipts) = (self.heir.term, Some(self.heir.receipts.clone()));
        let mark = Record::Mark { position, term, complete: false, receipts };
        with_store(&self.cluster, id, |store| store.stage(self.shard, &mark));
    }

    /// Says whether the empty block has server 0's write afterwards.
    fn restore_revives(&mut self) -> bool {
        let backup = backup(&self.cluster);
        restore_despite(&mut self.cluster, &backup, "no disk has every write");
        let volume = self.cluster.client(0).volume("v").unwrap();
        let page = volume.read_many([self.empty]).unwrap().remove(0);
        page.iter().any(|&byte| byte != 0)
    }

    fn assert_restore_changes_nothing(mut self) {
        assert!(!self.restore_revives(), "a dropped write is back");
        expect(&self.cluster, "v", 1);
    }
}

/// It works on a copy, as another test's child may inherit the store's lock for a moment.
fn with_store<T>(cluster: &TestCluster, id: u32, work: impl FnOnce(&mut Tiers) -> T) -> T {
    let (dir, spare) = (cluster.data_dir(server(id)), scratch());
    copy(dir, spare.path());
    let mut store = Tiers::open(spare.path(), TierOptions::default()).unwrap();
    let result = work(&mut store);
    store.close().unwrap();
    copy(&spare.path().join("blocks"), &dir.join("blocks"));
    result
}

#[test]
fn a_restore_merges_no_write_that_a_failover_dropped() {
    let deposed = Deposed::new();
    // The power failed as its resync began, when it was ahead of its primary's disk.
    deposed.mark_incomplete(0, deposed.heir.position.next());
    deposed.assert_restore_changes_nothing();
}

#[test]
fn but_it_merges_one_that_its_disk_knows_to_have_committed() {
    let mut deposed = Deposed::new();
    with_store(&deposed.cluster, 0, |store| {
        let state = store.state(deposed.shard).clone();
        store.note_committed(deposed.shard, Version::ZERO..=state.position);
        store.stage(deposed.shard, &state.mark_with(state.receipts.clone()));
    });
    deposed.mark_incomplete(0, deposed.heir.position.next());
    assert!(deposed.restore_revives());
}

// Known issue 127: the leader does not know that its own last writes were dropped.
#[test]
#[should_panic(expected = "a dropped write is back")]
fn a_deposed_primary_with_the_only_complete_disk_keeps_no_dropped_write() {
    let deposed = Deposed::new();
    deposed.mark_incomplete(1, deposed.heir.position);
    deposed.assert_restore_changes_nothing();
}
