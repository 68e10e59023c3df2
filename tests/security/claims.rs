//! A limited node's report of a lost write stops a shard if it is true, and only then.

use std::fs;
use std::process::Command;

use onecopy_auth::{Credential, Encryption};
use onecopy_client::{Client, Placement};
use onecopy_cluster::Control;
use onecopy_inspect::{Status, Verdict};
use onecopy_wire::map::ShardEntry;
use onecopy_wire::proof::Proof;
use onecopy_wire::session::{Action, Failure, ToServer};
use onecopy_wire::{BlockAddr, ServerId, ShardId, Version};

use crate::common::{PATIENCE, TestCluster, assert_holds, eventually, fill, pattern, server};
use crate::raw_node::RawNode;
use crate::{cluster_with_volumes, file_for, issue};

#[test]
fn a_writers_claim_stops_no_volume_that_it_may_not_write() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let shards = || Control::new(&file).map().unwrap().shards;
    cluster.kill(server(1));
    eventually("server 0 is alone", || shards().iter().all(|entry| entry.mirror.is_none()));
    fill(&cluster.client(0).volume("db").unwrap(), 0..1024, 0, Placement::Uncached);
    let before = shards();
    cluster.restart(server(0)).unwrap();
    assert_holds(&cluster.client(0).volume("db").unwrap(), 0..1, 0);

    let mut liar = RawNode::connect(&file, "db");
    let ShardEntry { shard, term, .. } = *liar.map.locate(liar.addr);
    let ShardEntry { start, floor, .. } = before[shard.0 as usize];
    let seen = Version(start.0 + 1_000_000);
    let other = liar.map.volumes.named("other").unwrap().id;
    let block = (0..1024).find(|&it| liar.map.locate(BlockAddr::new(other, it)).shard == shard);
    let mut read_after = |signature: Option<Vec<u8>>| {
        let proof = signature.map(|signature| Proof { version: seen, signature });
        liar.wire.send(&ToServer::Report { shard, term, seen, proof });
        liar.sync();
        cluster.client(0).volume("other").unwrap().read(block.unwrap()).map(drop)
    };
    let own = file.client_credential().unwrap();
    let partners = cluster.file().credential_of(server(1)).unwrap();
    read_after(None).unwrap();
    read_after(Some(own.prove(&Proof::statement(shard, seen)))).unwrap();
    read_after(Some(partners.prove(&Proof::statement(shard, floor)))).unwrap();
    read_after(Some(partners.prove(&Proof::statement(ShardId(shard.0 + 1), seen)))).unwrap();
    // The same steps stop it with a true proof, so they test something.
    let error = read_after(Some(partners.prove(&Proof::statement(shard, seen)))).unwrap_err();
    assert!(error.to_string().contains("missing acknowledged writes"), "{error}");
}

#[test]
fn a_revoked_servers_key_stops_no_shard_of_a_restarted_server() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let stolen = cluster.file().credential_of(server(1)).unwrap();
    cluster.kill(server(1));
    cluster.onecopy(&format!("credential revoke {}", stolen.serial())).ok();
    let shards = || Control::new(&file).map().unwrap().shards;
    eventually("server 0 is alone", || shards().iter().all(|entry| entry.mirror.is_none()));
    cluster.restart(server(0)).unwrap();
    let read = || cluster.client(0).volume("db").unwrap().read(0).map(drop);
    read().unwrap();

    let mut liar = RawNode::connect(&file, "db");
    let ShardEntry { shard, term, start, .. } = *liar.map.locate(liar.addr);
    let seen = Version(start.0 - 1);
    let proof =
        Some(Proof { version: seen, signature: stolen.prove(&Proof::statement(shard, seen)) });
    liar.wire.send(&ToServer::Report { shard, term, seen, proof });
    liar.sync();
    assert!(read().is_ok(), "a revoked key stopped the shard");
}

// A known issue: a copy that was made with the same authority signs what the original could have.
#[test]
#[should_panic(expected = "the copy's proof stopped the shard")]
fn a_proof_from_a_copy_of_the_cluster_stops_no_shard() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let copys = cluster.file().credential_of(server(0)).unwrap();
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    cluster.settle();
    let mut node = RawNode::connect(&file, "db");
    // The copy went on in the term that the original has left.
    let ShardEntry { shard, term, start, .. } = *node.map.locate(node.addr);
    let seen = Version(start.0 - 1);
    let signature = copys.prove(&Proof::statement(shard, seen));
    let proof = Some(Proof { version: seen, signature });
    node.wire.send(&ToServer::Report { shard, term, seen, proof });
    node.sync();
    let read = cluster.client(0).volume("db").unwrap().read(node.addr.block());
    assert!(read.is_ok(), "the copy's proof stopped the shard");
}

/// A node may connect again only after the pair has formed.
#[test]
fn a_late_claim_stops_a_whole_pair_unless_its_signer_is_revoked() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let ((path, serial), copy) = (issue(&cluster, "server 1"), cluster.dir().join("stolen.pem"));
    fs::copy(path, &copy).unwrap();
    let stolen = Credential::load(&copy, cluster.file().id, Encryption::Remote).unwrap();
    issue(&cluster, "server 1");
    let before = Control::new(&file).map().unwrap().shards;
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    cluster.settle();
    cluster.onecopy(&format!("credential revoke {serial}")).ok();

    let read_after_proof_by = |signer: &Credential| {
        let mut node = RawNode::connect(&file, "db");
        let ShardEntry { shard, term, .. } = *node.map.locate(node.addr);
        // The last version of the term before.
        let seen = Version(node.map.locate(node.addr).start.0 - 1);
        assert!(seen > before[shard.0 as usize].floor);
        let signature = signer.prove(&Proof::statement(shard, seen));
        let proof = Some(Proof { version: seen, signature });
        node.wire.send(&ToServer::Report { shard, term, seen, proof });
        node.sync();
        cluster.client(0).volume("db").unwrap().read(node.addr.block()).map(drop)
    };
    read_after_proof_by(&file.client_credential().unwrap()).unwrap();
    read_after_proof_by(&stolen).unwrap();
    let error = read_after_proof_by(&cluster.file().credential_of(server(1)).unwrap()).unwrap_err();
    assert!(error.to_string().contains("missing acknowledged writes"), "{error}");
    let is_unavailable =
        |status: &Status| status.verdict == Verdict::Unavailable && !status.healthy;
    cluster.wait_until(PATIENCE, is_unavailable).unwrap();
    for id in [0, 1] {
        let last = onecopy_inspect::last_copies(cluster.file(), &[ServerId(id)]).unwrap();
        assert!(!last.is_empty(), "server {id} may stop, though its partner is behind");
    }
}

/// Block 0 of `db` is written, and then the coordinators and both disks go back to before that.
fn lose_a_write_with_its_witness(cluster: &mut TestCluster, write: impl FnOnce()) {
    let roles = cluster.processes();
    let backup_of = |cluster: &TestCluster, role| cluster.data_dir(role).with_extension("old");
    cluster.freeze_together(roles.clone()).unwrap();
    for &role in &roles {
        let paths = [cluster.data_dir(role), &backup_of(cluster, role)];
        assert!(Command::new("cp").arg("-aT").args(paths).status().unwrap().success());
    }
    roles.iter().for_each(|&role| cluster.thaw(role).unwrap());
    cluster.settle();
    write();
    cluster.freeze_together(roles.clone()).unwrap();
    for role in roles {
        cluster.kill(role);
        fs::remove_dir_all(cluster.data_dir(role)).unwrap();
        fs::rename(backup_of(cluster, role), cluster.data_dir(role)).unwrap();
    }
    cluster.start_all().unwrap();
}

#[test]
fn a_writer_is_believed_about_a_disk_that_nobody_vouches_for() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let volume = Client::connect(&file, Default::default()).unwrap().volume("db").unwrap();
    fill(&volume, 0..1, 0, Placement::Uncached);
    cluster.settle();
    lose_a_write_with_its_witness(&mut cluster, || fill(&volume, 0..1, 1, Placement::Uncached));
    let error = volume.read(0).map(drop).expect_err("an old block was served");
    assert!(error.to_string().contains("missing acknowledged writes"), "{error}");
    cluster.onecopy("read db 0").fails("missing acknowledged writes");
}

#[test]
fn a_revoked_signer_counts_while_the_map_is_older_than_its_revocation() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    let rotated = cluster.file().credential_of(server(1)).unwrap();
    cluster.kill(server(1));
    let shards = || Control::new(&file).map().unwrap().shards;
    eventually("server 0 is alone", || shards().iter().all(|entry| entry.mirror.is_none()));
    let list = cluster.file().credentials.join("revoked.txt");
    fs::write(list, format!("{}\n", rotated.serial())).unwrap();
    cluster.restart(server(0)).unwrap();
    let read = || cluster.client(0).volume("db").unwrap().read(0).map(drop);
    read().unwrap();

    let mut node = RawNode::connect(&file, "db");
    let ShardEntry { shard, term, start, .. } = *node.map.locate(node.addr);
    let seen = Version(start.0 - 1);
    let signature = rotated.prove(&Proof::statement(shard, seen));
    let proof = Some(Proof { version: seen, signature });
    node.wire.send(&ToServer::Report { shard, term, seen, proof });
    node.sync();
    let error = read().unwrap_err();
    assert!(error.to_string().contains("missing acknowledged writes"), "{error}");
}

/// A proof whose signer is revoked counts as none.
#[test]
fn a_node_that_is_not_believed_is_refused_the_shard_and_nobody_else_is() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node app --volumes db").0);
    [0, 1].into_iter().for_each(|id| cluster.kill(server(id)));
    [0, 1].into_iter().for_each(|id| cluster.restart(server(id)).unwrap());
    cluster.settle();
    let mut node = RawNode::connect(&file, "db");
    let ShardEntry { shard, term, start, .. } = *node.map.locate(node.addr);
    node.wire.send(&ToServer::Report { shard, term, seen: Version(start.0 - 1), proof: None });
    assert_eq!(node.ask(Action::Scan), Err(Failure::DiskBehind));
    assert_eq!(RawNode::connect(&file, "db").ask(Action::Scan), Ok(None));
    cluster.settle();
    assert_eq!(node.ask(Action::Scan), Err(Failure::DiskBehind));
}

#[test]
fn so_is_a_node_that_has_only_read_the_write_from_storage_ram() {
    let mut cluster = cluster_with_volumes();
    let file = file_for(&cluster, &issue(&cluster, "node reports --volumes db --read-only").0);
    let reader = Client::connect(&file, Default::default()).unwrap().volume("db").unwrap();
    let writer = cluster.client(0).volume("db").unwrap();
    fill(&writer, 0..1, 0, Placement::Uncached);
    assert!(*reader.scan(0).unwrap() == *pattern(0, 0));
    cluster.settle();
    lose_a_write_with_its_witness(&mut cluster, || {
        fill(&writer, 0..1, 1, Placement::Evict);
        drop(writer);
        assert!(*reader.scan(0).unwrap() == *pattern(0, 1));
    });
    let error = reader.read(0).map(drop).expect_err("an old block was served");
    assert!(error.to_string().contains("missing acknowledged writes"), "{error}");
}
