//! Only a proof makes a block lost, a block zeros, or a snapshot unneeded.

use std::fs;

use onecopy_client::{Error, Failure, Placement};
use onecopy_cluster::{Control, ControlError, Refusal};
use onecopy_map_rules::SnapshotEdit;
use onecopy_wire::proof::FoldProof;

use crate::common::{TestCluster, eventually, fill, let_disks_note_their_commits, server};
use crate::upkeep::rot;
use crate::{BLOCKS, expect, filled};

#[test]
fn a_salvage_calls_a_block_lost_only_once_its_absent_holder_is_declared_lost() {
    let (mut cluster, db) = filled(2);
    cluster.allow_error("");
    fill(&db, BLOCKS, 0, Placement::Uncached);
    cluster.onecopy("snapshot create db@a").ok();
    let_disks_note_their_commits();
    cluster.kill(server(1));
    rot(&cluster, 0, 5);
    let snapshot = cluster.client(0).volume("db@a").unwrap();
    let fails_as =
        |wanted| matches!(snapshot.read(5), Err(Error::Failed { cause, .. }) if cause == wanted);
    eventually("the holder counts as away", || fails_as(Failure::HolderAway));
    let image = cluster.dir().join("image");
    let salvage = |what| cluster.onecopy(&format!("volume export --salvage {what}")).arg(&image);
    for what in ["db@a", "db", "db --fuzzy"] {
        let plain = cluster.onecopy(&format!("volume export {what}")).arg(&image);
        plain.fails("one that is away may have it");
        assert!(!image.exists());
        let said = salvage(what)
            .arg("--json")
            .fails("it lacks block 5, which a server that is away may still have");
        let said: serde_json::Value = serde_json::from_str(&said).unwrap();
        assert_eq!(said["awaited_blocks"], serde_json::json!([5]));
        fs::remove_file(&image).unwrap();
    }
    eventually("it is declared lost", || {
        cluster.onecopy("declare-lost 1 --yes").output().status.success()
    });
    eventually("the block counts as lost", || fails_as(Failure::Corrupt));
    for what in ["db@a", "db --fuzzy"] {
        assert!(!salvage(what).arg("--json").fails("lost block 5").contains("awaited_blocks"));
        fs::remove_file(&image).unwrap();
    }
    cluster.restart(server(1)).unwrap();
    cluster.clear_and_settle();
    expect(&cluster, "db@a", BLOCKS, 0);
}

#[test]
fn a_clone_that_has_lost_its_parents_cut_shows_no_zeros_until_they_are_written() {
    let mut cluster = TestCluster::start(2);
    cluster.allow_error("");
    cluster.onecopy("volume create db --size 32MiB").ok();
    let_disks_note_their_commits();
    cluster.kill(server(1));
    let db = cluster.client(0).volume("db").unwrap();
    fill(&db, 0..4096, 0, Placement::Uncached);
    db.client().close();
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("volume clone db@a staging").ok();
    cluster.kill(server(0));
    fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
    cluster.restart(server(1)).unwrap();
    let declare = || cluster.onecopy("declare-lost 0 --accept-data-loss --yes").output();
    eventually("the loss is accepted", || declare().status.success());
    cluster.restart(server(0)).unwrap();
    cluster.settle();

    assert!(cluster.onecopy("status").ok().contains("inheritance-lost"));
    assert!(cluster.onecopy("lost-blocks").ok().contains("staging has lost"));
    cluster.onecopy("volume resize staging --size 64MiB").ok();
    cluster.onecopy("volume export staging -").fails("is damaged");
    cluster.onecopy("volume flatten staging").fails("still needs its snapshot");
    let staging = cluster.client(0).volume("staging").unwrap();
    fill(&staging, 0..96, 1, Placement::Uncached);
    let salvage = cluster.onecopy("volume export staging --salvage --json");
    let salvaged = salvage.arg(cluster.dir().join("image")).output().stdout;
    let salvaged: serde_json::Value = serde_json::from_slice(&salvaged).unwrap();
    assert_eq!(salvaged["lost_blocks"], serde_json::json!(Vec::from_iter(96..4096)));

    // A shrink discards the lost blocks too, so the clone then needs nothing of its parent.
    cluster.onecopy("volume resize staging --size 768KiB --yes").ok();
    cluster.onecopy("volume flatten staging").ok();
    expect(&cluster, "staging", 0..96, 1);
    assert!(cluster.onecopy("lost-blocks").ok().contains("no block is known to be lost"));
}

#[test]
fn no_order_drops_a_snapshot_or_ends_a_flatten_without_every_primarys_word() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@a").ok();
    cluster.onecopy("volume clone db@a staging").ok();
    cluster.onecopy("snapshot create db@b").ok();
    fill(&db, BLOCKS, 1, Placement::Uncached);
    let (control, id) = (Control::new(cluster.file()), db.client().volume("db@b").unwrap().id());
    let [db, staging] = ["db", "staging"].map(|it| control.volume(it).unwrap());
    control.edit_snapshots(&db, SnapshotEdit::Delete(id)).unwrap();

    // An administrator's signature is no server's.
    let (map, credential) = (control.map().unwrap(), cluster.file().client_credential().unwrap());
    let proofs = Vec::from_iter(map.shards.iter().map(|it| {
        let proof = FoldProof { shard: it.shard, term: it.term, signature: Vec::new() };
        FoldProof { signature: credential.prove(&proof.statement(id)), ..proof }
    }));
    control.show_folded(id, &proofs).unwrap();
    for done in [
        control.edit_snapshots(&db, SnapshotEdit::Drop(id)),
        control.finish_flatten(&staging, map.digest_of_losses()),
    ] {
        assert!(matches!(done, Err(ControlError::Refused(Refusal::Unfolded(_)))), "{done:?}");
    }
    cluster.onecopy("snapshot delete db@b").ok();
    cluster.onecopy("volume flatten staging").ok();
    expect(&cluster, "db@a", BLOCKS, 0);
    expect(&cluster, "staging", BLOCKS, 0);
}
