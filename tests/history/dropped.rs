//! A restore beside a deposed primary, whose disk has writes that its heir went on without.

use std::fs;

use onecopy_client::Volume;
use onecopy_cluster::Control;
use onecopy_protocol::settings::Fence;
use onecopy_server_rules::disk::{DiskBlocks, ShardState};
use onecopy_store::{TierOptions, Tiers};
use onecopy_wire::peer::Record;
use onecopy_wire::receipts::WriteId;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Content, NodeId, ServerId, ShardId, Version};

use crate::backups::{apply, apply_despite, backup, lose_coordinators, plan, restore_from};
use crate::common::{TestCluster, eventually, pattern, scratch, server};
use crate::restored::back_up;
use crate::{BLOCKS, COORDINATORS, copy, expect, filled, supervise};

/// A cluster that has stopped after server 1 took over from server 0.
struct Deposed {
    cluster: TestCluster,
    shard: ShardId,
    /// Server 0 is given a dropped write of each of these blocks of that shard.
    written: u64,
    empty: u64,
    /// Server 1's state of the shard.
    heir: ShardState,
}

impl Deposed {
    /// `call` is all that server 1 has answered, for the empty block.
    fn new(call: impl FnOnce(&Volume, u64)) -> Self {
        let mut cluster = filled(TestCluster::start(2));
        // A read is then answered long before the term's mark.
        let mut file = cluster.file().clone();
        file.fence = Fence::Timed;
        file.save(cluster.file_path()).unwrap();
        cluster.kill(server(1));
        supervise(&mut cluster);
        back_up(&cluster);
        let control = Control::new(cluster.file());
        let (volume, map) = (control.volume("v").unwrap().id, control.map().unwrap());
        let entry_of = |block| map.locate(BlockAddr::new(volume, block));
        let led = (BLOCKS.end..2 * BLOCKS.end).filter(|&it| entry_of(it).home[0] == ServerId(0));
        let mut pairs = led.flat_map(|empty| BLOCKS.map(move |written| [written, empty]));
        let blocks = pairs.find(|&[a, b]| entry_of(a).shard == entry_of(b).shard).unwrap();
        let shard = entry_of(blocks[0]).shard;
        cluster.settle();
        let client = cluster.client(0).volume("v").unwrap();
        cluster.kill(server(0));
        call(&client, blocks[1]);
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
        Self { cluster, shard, written: blocks[0], empty: blocks[1], heir }
    }

    /// Leaves the server's copy incomplete, and with the heir's history up to `position`.
    fn mark_incomplete(&self, id: u32, position: Version) {
        let (term, receipts) = (self.heir.term, Some(self.heir.receipts.clone()));
        let mark = Record::State { position, term, complete: false, receipts };
        with_store(&self.cluster, id, |store| store.stage(self.shard, &mark));
    }

    /// Whether the empty block has server 0's write.
    fn has_revived(&self) -> bool {
        let volume = self.cluster.client(0).volume("v").unwrap();
        let page = volume.read_many([self.empty]).unwrap().remove(0);
        page.iter().any(|&byte| byte != 0)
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
fn a_restore_takes_no_dropped_write_beside_an_heir_that_has_only_answered_a_read() {
    let mut deposed = Deposed::new(|volume, block| drop(volume.scan(block).unwrap()));
    let backup = backup(&deposed.cluster);
    restore_from(&mut deposed.cluster, &backup);
    assert!(!deposed.has_revived(), "a dropped write is back");
    expect(&deposed.cluster, "v", 1);
}

#[test]
fn a_restore_with_no_whole_disk_leaves_dropped_writes_to_the_operator() {
    for incomplete in [0, 1] {
        // Unlike a read, this waits until the new term's mark is durable.
        let mut deposed = Deposed::new(|volume, block| _ = volume.discard(block).unwrap());
        deposed.mark_incomplete(incomplete, deposed.heir.position.next());
        let backup = backup(&deposed.cluster);
        let said = apply_despite(&mut deposed.cluster, &backup, "no disk has every write");

        eventually("they are lost, and both disks have heard", || {
            deposed.cluster.reap();
            deposed.cluster.start_all().unwrap();
            let status = onecopy_inspect::status(deposed.cluster.file());
            status.shards.unprotected.is_empty() && status.damage.lost_blocks == 2
        });
        assert!(said.contains("onecopy lost-blocks"), "{said}");

        let Deposed { cluster, written, empty, .. } = &deposed;
        for block in [written, empty] {
            cluster.onecopy(&format!("read v {block}")).fails("onecopy recover");
        }
        let saved = cluster.dir().join("saved");
        let shown = cluster.onecopy(&format!("recover v {written} --save")).arg(&saved).json();
        let bytes = |server| fs::read(saved.join(format!("v.{written}.server-{server}"))).unwrap();
        assert!(bytes(0) == [7; BLOCK_SIZE] && bytes(1) == pattern(*written, 1));
        let copies = shown["blocks"][0]["copies"].as_array().unwrap();
        assert_eq!(
            Vec::from_iter(copies.iter().map(|it| &it["kind"])),
            ["undecided", "older", "older"]
        );

        // The operator takes both writes, and then thinks again about one.
        cluster.onecopy("recover v --restore-from 0 --yes").ok();
        assert!(deposed.has_revived());
        let before = copies[1]["checksum"].as_str().unwrap();
        cluster.onecopy(&format!("recover v {written} --undo --checksum {before} --yes")).ok();
        expect(cluster, "v", 1);
    }
}

/// Server 0 was the heir of a loss, and had taken one discard from a disk that is gone now.
#[test]
fn a_restore_after_a_crash_in_a_merge_names_the_risk_and_no_node_stops_the_shard() {
    let mut cluster = filled(TestCluster::start(2));
    back_up(&cluster);
    let control = Control::new(cluster.file());
    let addr = BlockAddr::new(control.volume("v").unwrap().id, BLOCKS.end - 1);
    let shard = control.map().unwrap().locate(addr).shard;
    lose_coordinators(&mut cluster);
    let version = with_store(&cluster, 0, |store| {
        let version = Version(store.state(shard).position.0 + 5);
        store.stage(shard, &Record::Copy { addr, version, content: None });
        version
    });
    let backup = backup(&cluster);
    let said = plan(&cluster, &backup, &[0, 1]).arg("--accept-data-loss").ok();
    COORDINATORS.into_iter().chain([0, 1].map(server)).for_each(|it| _ = apply(&cluster, it).ok());
    supervise(&mut cluster);

    let volume = cluster.client(0).volume("v").unwrap();
    let version_now = || volume.scan(addr.block()).unwrap().version();
    assert_eq!(version_now(), version);
    let primary = Control::new(cluster.file()).map().unwrap().locate(addr).primary.unwrap();
    cluster.kill(server(primary.server.0));
    assert_eq!(version_now(), version);
    assert!(said.contains("no disk has every write"), "{said}");
}
