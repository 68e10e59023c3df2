//! Lost blocks whose good bytes are still on a disk, where only an operator may choose them.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use onecopy_client::{Client, Options};
use onecopy_launch::{LocalCluster, Spec};
use onecopy_net::admin::{DEFAULT_TIMEOUT, ServerClient};
use onecopy_store::{Target, offsets_of};
use onecopy_wire::inspect::{Answer, Query};
use onecopy_wire::{BLOCK_SIZE, BlockAddr, ShardId};
use serde_json::{Value, json};

use crate::common::{self, BINARY, Onecopy, PATIENCE, eventually, pattern, server};
use crate::upgrade::{forge, old_directory};
use crate::{filled, rot};

/// Each copy in the command's JSON, as its block, its server and its kind.
fn copies(shown: &Value) -> Value {
    let blocks = shown["blocks"].as_array().unwrap().iter();
    Value::from_iter(blocks.flat_map(|lost| {
        let copies = lost["copies"].as_array().unwrap().iter();
        copies.map(|copy| json!([lost["block"], copy["server"], copy["kind"]]))
    }))
}

fn upgraded(dir: &Path) -> LocalCluster {
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir, &Spec::default()).unwrap();
    cluster.start_all().unwrap();
    cluster
}

fn await_disputes(cluster: &LocalCluster, lost: u64) {
    eventually("they are lost", || {
        let status = onecopy_inspect::status(cluster.file());
        status.shards.unprotected.is_empty()
            && (status.damage.lost_blocks, status.damage.damaged_copies) == (lost, 2 * lost)
    })
}

#[test]
#[cfg(debug_assertions)]
fn the_acknowledged_version_comes_back_after_a_sealed_write_that_only_the_primary_had_rots() {
    use std::time::Duration;

    use onecopy_cluster::Control;
    use onecopy_launch::Role;

    use crate::failing_reads::inject;

    let (mut cluster, addr, [primary, mirror]) = crate::staged(|| {
        let mut cluster = filled(2);
        let map = Control::new(cluster.file()).map().unwrap();
        let addr = BlockAddr::new(map.volumes.named("db").unwrap().id, 7);
        let [primary, mirror] = map.locate(addr).home.map(|id| id.0);
        let options = Options { cache: 0, timeout: Duration::from_secs(2), ..Options::default() };
        let writer = Client::connect(cluster.file(), options).unwrap().volume("db").unwrap();
        writer.read(7).unwrap();
        let coordinators =
            cluster.processes().into_iter().filter(|it| !matches!(it, Role::Server(_)));
        Vec::from_iter(coordinators).into_iter().for_each(|role| cluster.kill(role));
        inject(&cluster, mirror, "hang");
        writer.write(7, &pattern(7, 1)).unwrap_err();
        drop(writer);
        [primary, mirror].into_iter().for_each(|id| cluster.kill(server(id)));
        // A commit that began before the hang may have taken the write to the mirror's disk too.
        let has_it = |id| {
            let disk = fs::read(cluster.data_dir(server(id)).join("blocks")).unwrap();
            let page = pattern(7, 1);
            disk.chunks(page.len()).any(|slot| slot == page)
        };
        (has_it(primary) && !has_it(mirror)).then_some((cluster, addr, [primary, mirror]))
    });
    inject(&cluster, mirror, "");
    // Going on alone, the primary can still read the write, and so commits it.
    let others = cluster.processes().into_iter().filter(|&it| it != server(mirror));
    Vec::from_iter(others).into_iter().for_each(|role| cluster.restart(role).unwrap());
    eventually("the primary serves alone", || {
        cluster.onecopy(&format!("declare-lost {mirror} --yes")).output();
        cluster.onecopy("status").json()["verdict"] == "degraded"
    });
    assert!(cluster.onecopy("read db 7").bytes() == pattern(7, 1));
    cluster.kill(server(primary));
    assert!(onecopy_store::damage_block(cluster.data_dir(server(primary)), addr).unwrap());
    [primary, mirror].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    eventually("it is lost", || {
        let status = onecopy_inspect::status(cluster.file());
        status.shards.unprotected.is_empty() && status.damage.lost_blocks == 1
    });
    cluster.onecopy("read db 7").fails("onecopy recover");

    let saved = cluster.dir().join("saved");
    let shown = cluster.onecopy("recover db 7 --save").arg(&saved).json();
    assert_eq!(copies(&shown), json!([[7, mirror, "older"]]));
    assert!(fs::read(saved.join(format!("db.7.server-{mirror}"))).unwrap() == pattern(7, 0));
    let restore = |id, rest| cluster.onecopy(&format!("recover db 7 --restore-from {id} {rest}"));
    restore(primary, "--yes").fails("keeps nothing");
    restore(mirror, "--yes").fails("add --accept-data-loss");
    restore(mirror, "--accept-data-loss").fails("nothing was changed");
    assert_eq!(restore(mirror, "--accept-data-loss --yes").json()["restored"], json!([7]));
    restore(mirror, "--yes").fails("not known to be lost");

    cluster.settle();
    cluster.onecopy("audit").ok();
    cluster.kill(server(mirror));
    crate::assert_whole(&cluster);
}

#[test]
fn a_restore_is_undone_once_its_disk_reads_again_unless_that_is_freed_or_overwritten() {
    let mut cluster = filled(2);
    let volume = cluster.client(0).volume("db").unwrap();
    // As a disk that misreads in the same way each time, until it is done again.
    let flip = |cluster: &LocalCluster, offsets: &[(u32, u64)]| {
        for &(id, at) in offsets {
            let path = cluster.data_dir(server(id)).join("blocks");
            let (file, mut byte) =
                (File::options().read(true).write(true).open(path).unwrap(), [0]);
            file.read_exact_at(&mut byte, at).unwrap();
            file.write_all_at(&[!byte[0]], at).unwrap();
            file.sync_all().unwrap();
        }
    };
    cluster.stop();
    let offsets = Vec::from_iter((7..10).flat_map(|block| {
        let target = Target::Block(BlockAddr::new(volume.id(), block));
        [0, 1].map(|id| (id, offsets_of(cluster.data_dir(server(id)), target).unwrap()[0]))
    }));
    flip(&cluster, &offsets);
    cluster.start_all().unwrap();
    eventually("they are lost", || {
        (7..10).for_each(|block| drop(volume.scan(block)));
        onecopy_inspect::status(cluster.file()).damage.lost_blocks == 3
    });
    // Reads of them count against the disks.
    eventually("they are restored", || {
        (0..2).for_each(|id| drop(cluster.onecopy(&format!("clear-suspect {id}")).output()));
        cluster.onecopy("recover db --zeros --yes").output().status.success()
    });
    assert_eq!(*volume.scan(7).unwrap(), [0; BLOCK_SIZE]);
    cluster.settle();
    let shown = cluster.onecopy("recover db").ok();
    assert_eq!(shown.matches("unreadable").count(), 6, "{shown}");
    cluster.onecopy("recover db --undo --yes").fails("left as they were");

    cluster.onecopy("recover db 8 --free").fails("nothing was changed");
    assert_eq!(cluster.onecopy("recover db 8 --free --yes").json()["freed"], json!([8]));
    // The bytes are those that the restore wrote, so only the version shows this write.
    volume.write(9, &[0; BLOCK_SIZE]).unwrap();
    for id in 0..2 {
        cluster.kill(server(id));
        cluster.restart(server(id)).unwrap();
        cluster.settle();
    }
    (512..1000).for_each(|block| _ = volume.write(block, &pattern(block, 0)).unwrap());
    flip(&cluster, &[offsets[1], offsets[4]]);
    let said = cluster.onecopy("recover db --undo --yes --json").fails("written since: 9");
    assert_eq!(
        serde_json::from_str::<Value>(&said).unwrap(),
        json!({ "undone": [7], "left": [9] })
    );
    assert!(
        volume.scan(7).unwrap()[..] == pattern(7, 0) && *volume.scan(9).unwrap() == [0; BLOCK_SIZE]
    );

    let saved = cluster.dir().join("saved");
    cluster.onecopy("recover db 9 --save").arg(&saved).ok();
    let files = fs::read_dir(saved).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    assert!(Vec::from_iter(files) == [pattern(9, 0)]);
    assert_eq!(cluster.onecopy("recover db --free --yes").json()["freed"], json!([7, 9]));
    assert_eq!(cluster.onecopy("recover db").json()["set_aside"], json!([]));
    cluster.onecopy("audit").ok();
}

#[test]
fn disputed_blocks_of_an_upgraded_cluster_come_back_from_the_chosen_server() {
    let dir = old_directory();
    [100, 150, 399].into_iter().for_each(|block| forge(&dir.path().join("server-0"), block));
    forge(&dir.path().join("server-1"), 101);
    let mut cluster = upgraded(dir.path());
    let path = cluster.file_path().to_owned();
    let onecopy = |line| Onecopy::new(line).cluster(&path);
    await_disputes(&cluster, 4);

    let saved = dir.path().join("saved");
    let disputed = |block| [0, 1].map(|id| json!([block, id, "disputed"]));
    let expected = Value::from_iter([100, 101, 150, 399].into_iter().flat_map(disputed));
    assert_eq!(copies(&onecopy("recover db --save").arg(&saved).json()), expected);
    let is_right = |name| fs::read(saved.join(name)).unwrap() == pattern(100, 0);
    assert_eq!(["db.100.server-0", "db.100.server-1"].map(is_right), [false, true]);
    fs::write(saved.join("db.150.server-1"), "mine").unwrap();
    onecopy("recover db --save").arg(&saved).fails("exists with other bytes");

    // The copy that cannot be seen may be the right one.
    cluster.terminate(server(1)).unwrap();
    onecopy("recover db 100 --restore-from 0 --yes").fails("no answer from server 1");
    cluster.restart(server(1)).unwrap();
    await_disputes(&cluster, 4);

    let restored = |line| {
        eventually("the primaries have settled", || {
            onecopy("recover db").output().status.success()
        });
        onecopy(line).json()["restored"].take()
    };
    assert_eq!(restored("recover db 101 --restore-from 0 --yes"), json!([101]));
    assert_eq!(restored("recover db --restore-from 1 --yes"), json!([100, 150, 399]));
    cluster.wait_until_settled(PATIENCE).unwrap();
    cluster.kill(server(1));
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    common::assert_holds(&volume, 100..400, 0);
}

#[test]
fn they_come_back_from_the_survivor_once_the_other_server_is_declared_lost() {
    let dir = old_directory();
    forge(&dir.path().join("server-1"), 101);
    let mut cluster = upgraded(dir.path());
    await_disputes(&cluster, 1);
    eventually("the other blocks are compared", || {
        let warnings = onecopy_inspect::status(cluster.file()).warnings;
        warnings.iter().all(|it| it.code != "blocks-uncompared")
    });
    cluster.kill(server(1));
    let onecopy = |line| Onecopy::new(line).cluster(cluster.file_path());
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    common::assert_holds(&volume, 102..400, 0);
    onecopy("declare-lost 1 --yes --accept-data-loss").ok();
    eventually("the primaries have settled", || onecopy("recover db").output().status.success());
    assert_eq!(onecopy("recover db --restore-from 0 --yes").json()["restored"], json!([101]));
    common::assert_holds(&volume, 100..400, 0);
}

#[test]
fn rotten_bytes_are_not_offered_and_only_an_administrator_gets_any() {
    let cluster = filled(2);
    assert_eq!([0, 1].map(|id| rot(&cluster, id, [3])), [1, 1]);
    cluster.onecopy("read db 3").fails("onecopy recover");
    assert!(cluster.onecopy("recover db").ok().contains("nothing"));
    cluster.onecopy("recover db --restore-from 0 --yes").fails("keeps nothing");
    cluster.onecopy("recover db 4 --restore-from 0 --yes").fails("not known to be lost");

    let (file, volume) = (cluster.file(), cluster.client(0).volume("db").unwrap().id());
    let (entry, addr) = (&file.servers[0], BlockAddr::new(volume, 4));
    let shard = addr.shard(file.initial_map().unwrap().shards.len());
    let ask = |credential, shard| {
        let link =
            ServerClient::connect(entry.address.as_str(), entry.id, credential, DEFAULT_TIMEOUT);
        link.unwrap().ask(&Query::Kept(shard, addr, onecopy_wire::Version::ZERO)).unwrap()
    };
    let (admin, own) = (file.client_credential().unwrap(), file.credential_of(server(0)).unwrap());
    assert!(matches!(ask(&admin, shard), Answer::Kept(Some(it)) if it.bytes == pattern(4, 0)));
    assert_eq!(ask(&admin, ShardId(u32::MAX)), Answer::Kept(None));
    assert!(matches!(ask(&own, shard), Answer::Unavailable(why) if why.contains("administrator")));
}

#[test]
fn a_restore_undoes_no_write_that_races_with_it() {
    const LOST: Range<u64> = 100..300;
    let dir = old_directory();
    LOST.for_each(|block| forge(&dir.path().join("server-0"), block));
    let cluster = upgraded(dir.path());
    await_disputes(&cluster, LOST.end - LOST.start);
    let volume = Client::connect(cluster.file(), Options::default()).unwrap().volume("db").unwrap();
    let restore = Onecopy::new("recover db --restore-from 1 --yes").cluster(cluster.file_path());

    // The writer starts from the far end, once the command has listed the blocks.
    let running = restore.spawn();
    eventually("the first is restored", || volume.scan(LOST.start).is_ok());
    let rewritten = |block: u64| block % 2 == 1;
    for block in LOST.rev().filter(|&it| rewritten(it)) {
        volume.write(block, &pattern(block, 1)).unwrap();
    }
    running.wait_with_output().unwrap();
    for block in LOST {
        let expected = pattern(block, rewritten(block).into());
        assert!(volume.scan(block).unwrap()[..] == expected, "block {block}");
    }
}
