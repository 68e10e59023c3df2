//! Every tool knows of a disk that fails its reads, and of a block that is lost on both disks.

use std::fs;
use std::process::Command;

use onecopy_client::{EngineOptions, EngineVolume, Error, Failure, Request};
use onecopy_cluster::Control;
use onecopy_store::damage_block;
use onecopy_wire::{BLOCK_SIZE, BlockAddr, Version};
use serde_json::{Value, json};

use crate::common::{BINARY, TestCluster, assert_holds, eventually, pattern, server};
use crate::{WRITTEN, assert_fails, filled, image};

fn warnings(status: &Value) -> Vec<&str> {
    status["warnings"].as_array().unwrap().iter().map(|it| it["code"].as_str().unwrap()).collect()
}

#[test]
#[cfg(debug_assertions)]
fn a_disk_that_fails_every_read_is_no_copy_until_it_reads_again() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let fault = cluster.data_dir(server(0)).join("fault");
    fs::write(&fault, "fail-reads 100").unwrap();
    eventually("the status knows", || {
        assert_holds(&volume, WRITTEN, 0);
        cluster.onecopy("status").json()["damage"]["failing_disks"] == json!([0])
    });

    let status = cluster.onecopy("status").json();
    assert_eq!((&status["healthy"], &status["verdict"]), (&json!(false), &json!("degraded")));
    assert!(
        status["servers"][0]["state"] == "disk-failing"
            && warnings(&status).contains(&"disk-failing")
    );
    assert!(cluster.onecopy("status --wait 0").fails("not healthy").contains("fail on server 0"));
    assert!(cluster.onecopy("ok-to-stop 1").fails("do not stop").starts_with("NO"));
    assert!(cluster.onecopy("audit").fails("damage").starts_with("FAILED"));
    assert_eq!(cluster.onecopy("lost-blocks").json()["volumes"], json!([]));
    cluster.onecopy("ok-to-stop 0").ok();

    fs::remove_file(fault).unwrap();
    cluster.clear_and_settle();
    assert_eq!(warnings(&cluster.onecopy("status").json()), ["disk-errors"]);
    cluster.onecopy("audit").ok();
    cluster.onecopy("ok-to-stop 1").ok();
    cluster.kill(server(1));
    assert_holds(&volume, WRITTEN, 0);
}

#[test]
fn blocks_that_are_lost_on_both_disks_are_listed_and_the_rest_is_saved() {
    const LOST: [u64; 4] = [0, 700, 701, 2047];
    let mut cluster = TestCluster::start(2);
    cluster.onecopy("volume create other --size 1MiB").ok();
    let volume = filled(&cluster);
    for (block, id) in LOST.into_iter().flat_map(|block| [(block, 0), (block, 1)]) {
        let addr = BlockAddr::new(volume.id(), block);
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    let path = cluster.dir().join("image");
    cluster.onecopy("volume export db").arg(&path).fails("--salvage");
    assert!(!path.exists());

    let salvage = cluster.onecopy("volume export db --raw --salvage --json").arg(&path).output();
    assert_fails(&salvage, "not whole");
    assert_eq!(
        serde_json::from_slice::<Value>(&salvage.stdout).unwrap()["lost_blocks"],
        json!(LOST)
    );
    let mut expected = image(WRITTEN, 0);
    expected.resize(32 << 20, 0);
    for block in LOST {
        let mark = format!("onecopy: lost block {block}\n").repeat(BLOCK_SIZE);
        expected[block as usize * BLOCK_SIZE..][..BLOCK_SIZE]
            .copy_from_slice(&mark.as_bytes()[..BLOCK_SIZE]);
    }
    assert!(fs::read(&path).unwrap() == expected);

    // A backup carries the list to whoever imports it.
    let backup = cluster.onecopy("volume export db - --salvage").output().stdout;
    for line in ["volume verify-backup - --json", "volume import rest - --json"] {
        let said = cluster.onecopy(line).stdin(&backup).fails("not whole");
        assert_eq!(serde_json::from_str::<Value>(&said).unwrap()["lost_blocks"], json!(LOST));
    }
    cluster.onecopy("volume import raw - --size 32MiB").stdin(&expected).fails("not whole");
    cluster.kill(server(0));
    cluster.restart(server(0)).unwrap();
    for name in ["rest", "raw"] {
        let listed = format!("{name} has lost 4 blocks: 0, 700-701, 2047\n");
        eventually("they are still lost", || {
            String::from_utf8_lossy(&cluster.onecopy("lost-blocks").output().stdout)
                .contains(&listed)
        });
        cluster.onecopy(&format!("read {name} 700")).fails("onecopy recover");
        let again = cluster.onecopy(&format!("volume export {name} - --raw --salvage")).output();
        assert!(again.stdout == expected);
        cluster.onecopy(&format!("volume delete {name} --yes")).ok();
    }

    for is_restarted in [false, true] {
        if is_restarted {
            cluster.stop();
            cluster.start_all().unwrap();
            eventually("it serves", || volume.scan(1).is_ok());
        }
        eventually("all are known", || {
            let status = onecopy_inspect::status(cluster.file());
            status.shards.unprotected.is_empty() && status.damage.lost_blocks == 4
        });
        let status = cluster.onecopy("status").json();
        assert!(status["healthy"] == false && warnings(&status).contains(&"blocks-lost"));
        assert_eq!(cluster.onecopy("lost-blocks").ok(), "db has lost 4 blocks: 0, 700-701, 2047\n");
        assert!(cluster.onecopy("audit").fails("damage").contains("4 blocks lost"));
        cluster.onecopy("ok-to-stop 1").fails("do not stop");
        assert!(matches!(volume.read(700), Err(Error::Failed { cause: Failure::Corrupt, .. })));
    }

    // The runbook's ways out.
    cluster.onecopy("write db 0").stdin(&pattern(0, 0)).ok();
    assert!(matches!(volume.discard(700), Err(Error::Failed { cause: Failure::Corrupt, .. })));
    volume.write(700, &[0; BLOCK_SIZE]).unwrap();
    volume.discard(700).unwrap();
    let listed = json!([{ "name": "db", "id": volume.id(), "lost_blocks": [701, 2047] }]);
    eventually("two are left", || cluster.onecopy("lost-blocks").json()["volumes"] == listed);
    cluster.onecopy("volume delete db --yes").ok();
    cluster.settle();
    cluster.onecopy("audit").ok();
}

#[test]
fn only_an_engine_or_a_shrink_discards_a_lost_block() {
    let cluster = TestCluster::start(2);
    let mark = |block| format!("onecopy: lost block {block}\n").repeat(BLOCK_SIZE).into_bytes();
    // The first is another block's mark, and so is data.
    let image = [1, 1, 2, 3].map(|block| mark(block)[..BLOCK_SIZE].to_vec()).concat();
    cluster.onecopy("volume import db - --size 32KiB").stdin(&image).fails("lost blocks 1, 2, 3");
    let volume = cluster.client(0).volume("db").unwrap();
    let refused = volume.discard_range(0..2);
    assert!(matches!(refused, Err(Error::Failed { block: 1, cause: Failure::Corrupt })));
    assert_eq!(*volume.scan(0).unwrap(), [0; BLOCK_SIZE]);
    // Only an import makes a block lost.
    let refused = volume.batch([Request::DiscardIf(0, Version::AS_LOST)]).remove(0);
    assert!(matches!(refused, Err(Error::Conflict { .. })));

    cluster.onecopy("volume resize db --size 24KiB --yes").ok();
    let engine = EngineVolume::open(cluster.file(), "db", EngineOptions::default()).unwrap();
    engine.discard_range(2..3).unwrap();
    let listed = || cluster.onecopy("lost-blocks").output().stdout;
    eventually("one is left", || listed() == b"db has lost 1 block: 1\n");
}

#[test]
fn a_lost_block_that_has_moved_is_not_exported_as_zeros_and_keeps_the_drained_disk() {
    let mut cluster = TestCluster::start(3);
    let volume = filled(&cluster);
    let addr = BlockAddr::new(volume.id(), 700);
    let home = Control::new(cluster.file()).map().unwrap().locate(addr).home.map(|it| it.0);
    for id in home {
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    cluster.onecopy(&format!("drain {} --wait", home[0])).fails("erase no directory");
    cluster.onecopy(&format!("ok-to-stop {}", home[0])).fails("do not stop");
    assert_eq!(cluster.onecopy("lost-blocks").ok(), "db has lost 1 block: 700\n");

    // Only the server that never had its bytes is left to ask.
    cluster.kill(server(home[1]));
    cluster.onecopy("volume export db -").fails("block 700");
    let salvage = cluster.onecopy("volume export db - --raw --salvage").output();
    assert_fails(&salvage, "blocks of a server that is away: 700");
    assert_eq!(salvage.stdout.len(), 32 << 20);

    cluster.restart(server(home[1])).unwrap();
    volume.write(700, &pattern(700, 0)).unwrap();
    let drain = || cluster.onecopy(&format!("drain {} --wait", home[0])).output();
    eventually("the disk is no longer needed", || drain().status.success());
}

#[test]
fn the_runbooks_line_puts_a_block_back_from_a_backup() {
    let mut lines = include_str!("../../docs/operations.md").lines();
    let line = lines.find(|it| it.ends_with("onecopy write ledger 17")).unwrap();
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume import ledger - --size 1MiB").stdin(&image(0..128, 1)).ok();
    cluster.onecopy("volume export ledger").arg(cluster.dir().join("ledger.backup")).ok();
    cluster.onecopy("write ledger 17").stdin(&pattern(17, 2)).ok();
    let mut shell = Command::new("sh");
    shell.args(["-c", &line.replace("onecopy", "\"$0\""), BINARY]);
    shell.env("ONECOPY_CLUSTER", cluster.file_path()).current_dir(cluster.dir());
    assert!(shell.status().unwrap().success());
    assert_holds(&cluster.client(0).volume("ledger").unwrap(), 0..128, 1);
}
