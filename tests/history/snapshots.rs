//! Snapshots through a loss and a restore.

use std::fs;

use onecopy_client::Placement;
use onecopy_cluster::Control;
use onecopy_inspect::status;
use onecopy_map_rules::{CloseFor, RewriteEdit, RewriteStep, Seen};
use onecopy_wire::map::Volume;
use onecopy_wire::rewrite::Pairing;
use onecopy_wire::{NodeId, VolumeId};

use crate::backups::{backup, lose_coordinators, restore_despite, restore_from};
use crate::common::{
    Onecopy, TestCluster, assert_holds, eventually, fill, let_disks_note_their_commits, server,
};
use crate::{BLOCKS, COORDINATORS, copy, expect, filled, kill_all, supervise, write};

fn states(cluster: &TestCluster) -> Vec<String> {
    let rows = cluster.onecopy("snapshot list").json();
    let row = |it: &serde_json::Value| format!("{} {}", it["name"], it["state"]).replace('"', "");
    rows.as_array().unwrap().iter().map(row).collect()
}

/// The coordinators' backup shows v@1 and v@2. Then v@2 is deleted, and v@3 taken.
fn with_outdated_backup() -> TestCluster {
    let mut cluster = filled(TestCluster::start(2));
    cluster.onecopy("snapshot create v@1").ok();
    cluster.onecopy("snapshot create v@2").ok();
    kill_all(&mut cluster);
    copy(cluster.data_dir(COORDINATORS[0]), &backup(&cluster));
    supervise(&mut cluster);
    write(&cluster, "v", 3);
    cluster.onecopy("snapshot delete v@2 --yes").ok();
    cluster.onecopy("snapshot create v@3").ok();
    write(&cluster, "v", 4);
    cluster.onecopy("volume export v").arg(cluster.dir().join("earlier")).ok();
    cluster.settle();
    lose_coordinators(&mut cluster);
    cluster
}

#[test]
fn a_restore_keeps_the_snapshots_that_the_servers_knew_of() {
    let mut cluster = with_outdated_backup();
    let backup = backup(&cluster);
    restore_from(&mut cluster, &backup);
    assert_eq!(states(&cluster), ["v@1 ready", "v@3 ready"]);
    cluster
        .onecopy("volume export v - --since")
        .arg(cluster.dir().join("earlier"))
        .fails("restored");
    [("v@1", 1), ("v@3", 3), ("v", 4)]
        .into_iter()
        .for_each(|(name, round)| expect(&cluster, name, round));
}

#[test]
fn without_their_records_it_doubts_the_backups_and_makes_no_volume_of_a_later_one() {
    let mut cluster = with_outdated_backup();
    (0..2).for_each(|id| fs::remove_file(cluster.data_dir(server(id)).join("map.known")).unwrap());
    let backup = backup(&cluster);
    let said = restore_despite(&mut cluster, &backup, "kept no map.known");
    assert!(said.contains("other moments: v@1"), "{said}");
    // The backup may not know that its last entry, which named the second, had committed.
    let states = states(&cluster);
    assert!(states[0] == "v@1 doubtful" && !states.concat().contains("ready"), "{states:?}");
    assert_eq!(cluster.onecopy("volume list").json().as_array().unwrap().len(), 1);
    expect(&cluster, "v", 4);
}

#[test]
fn an_accepted_loss_leaves_only_a_salvage_of_earlier_snapshots() {
    let mut cluster = filled(TestCluster::start(2));
    cluster.onecopy("snapshot create v@before").ok();
    let earlier = cluster.dir().join("earlier");
    cluster.onecopy("volume export v").arg(&earlier).ok();
    cluster.onecopy("volume clone v@before thin").ok();
    let_disks_note_their_commits();
    cluster.kill(server(1));
    fill(&cluster.client(0).volume("v").unwrap(), BLOCKS, 2, Placement::Uncached);
    cluster.kill(server(0));
    cluster.restart(server(1)).unwrap();
    let declare = || cluster.onecopy("declare-lost 0 --accept-data-loss --yes").output();
    eventually("the loss is accepted", || declare().status.success());
    eventually("it serves", || status(cluster.file()).shards.not_serving.is_empty());

    assert_eq!(states(&cluster), ["v@before doubtful"]);
    cluster.onecopy("read v@before 0").fails("--salvage");
    cluster.onecopy("volume export v - --since").arg(&earlier).fails("a loss has been accepted");
    cluster.onecopy("snapshot rollback v@before --yes").fails("--salvage");
    cluster.onecopy("snapshot rollback v@before --yes --salvage").fails("is open, but");
    let image = cluster.dir().join("image");
    cluster.onecopy("volume export v@before").arg(&image).fails("--salvage");
    cluster.onecopy("volume export --salvage v@before").arg(&image).fails("no single moment");
    cluster.onecopy("volume import saved").arg(&image).ok();
    expect(&cluster, "saved", 1);
    cluster.onecopy("snapshot create v@after").ok();
    write(&cluster, "v", 3);
    // A clone goes on as a volume does.
    cluster.onecopy("volume clone v@before late").fails("other moments");
    expect(&cluster, "thin", 1);
    cluster.onecopy("volume delete thin --yes").ok();
    cluster.onecopy("snapshot delete v@before --yes").ok();
    expect(&cluster, "v@after", 1);
}

/// The coordinators' backup shows no clone. One is thin and the other flat, and each has a write.
fn with_clones_since_the_backup() -> TestCluster {
    let mut cluster = filled(TestCluster::start(2));
    cluster.onecopy("snapshot create v@1").ok();
    kill_all(&mut cluster);
    copy(cluster.data_dir(COORDINATORS[0]), &backup(&cluster));
    supervise(&mut cluster);
    write(&cluster, "v", 2);
    for name in ["thin", "flat"] {
        cluster.onecopy(&format!("volume clone v@1 {name}")).ok();
        fill(&cluster.client(0).volume(name).unwrap(), 0..1, 1, Placement::Uncached);
    }
    cluster.onecopy("volume flatten flat").ok();
    cluster.settle();
    lose_coordinators(&mut cluster);
    cluster
}

#[test]
fn a_restore_keeps_the_clones_that_the_servers_knew_of() {
    let mut cluster = with_clones_since_the_backup();
    let backup = backup(&cluster);
    restore_from(&mut cluster, &backup);
    assert_eq!(cluster.onecopy("volume list").json().as_array().unwrap().len(), 3);
    expect(&cluster, "thin", 1);
    cluster.onecopy("snapshot delete v@1 --yes").fails("volume flatten thin");
    cluster.onecopy("volume delete thin --yes").ok();
    cluster.onecopy("snapshot delete v@1 --yes").ok();
    expect(&cluster, "flat", 1);
}

#[test]
fn without_their_records_it_keeps_a_clones_blocks_and_opens_none() {
    let mut cluster = with_clones_since_the_backup();
    (0..2).for_each(|id| fs::remove_file(cluster.data_dir(server(id)).join("map.known")).unwrap());
    let backup = backup(&cluster);
    let said = restore_despite(&mut cluster, &backup, "kept no map.known");
    assert!(said.contains("later backup: recovered-3, recovered-5, recovered-6"), "{said}");
    for id in [3, 5, 6] {
        cluster.onecopy(&format!("read recovered-{id} 0")).fails("has not finished");
    }
    expect(&cluster, "v", 2);
}

/// The coordinators' backup shows a replica of `source`'s volume. It is then promoted, grown and written.
fn promoted_since_the_backup(source: &TestCluster) -> TestCluster {
    let cluster = TestCluster::start(2);
    replicate(source, &cluster).ok();
    opened_since_the_backup(cluster, |it| _ = it.onecopy("volume promote v").ok())
}

/// The coordinators' backup shows `v` closed. It is then opened, grown and written.
fn opened_since_the_backup(mut cluster: TestCluster, open: impl Fn(&TestCluster)) -> TestCluster {
    cluster.allow_error(" error: ");
    // The backup may not know that its last entry had committed.
    cluster.onecopy("volume victim-cache v off").ok();
    cluster.onecopy("volume victim-cache v on").ok();
    cluster.settle();
    kill_all(&mut cluster);
    copy(cluster.data_dir(COORDINATORS[0]), &backup(&cluster));
    supervise(&mut cluster);
    open(&cluster);
    cluster.onecopy("volume resize v --size 8MiB").ok();
    fill(&cluster.client(0).volume("v").unwrap(), 0..1024, 2, Placement::Uncached);
    cluster.settle();
    lose_coordinators(&mut cluster);
    cluster
}

/// Gives what the plan said.
fn restore_without_records(cluster: &mut TestCluster) -> String {
    (0..2).for_each(|id| fs::remove_file(cluster.data_dir(server(id)).join("map.known")).unwrap());
    let backup = backup(cluster);
    restore_despite(cluster, &backup, "kept no map.known")
}

fn replicate(from: &TestCluster, to: &TestCluster) -> Onecopy {
    from.onecopy("volume replicate v --to").arg(to.file_path())
}

#[test]
fn a_restore_keeps_a_promotion_that_the_servers_knew_of() {
    let source = filled(TestCluster::start(2));
    let mut cluster = promoted_since_the_backup(&source);
    let backup = backup(&cluster);
    restore_from(&mut cluster, &backup);
    replicate(&source, &cluster).fails("has been promoted since");
    replicate(&cluster, &source).arg("--yes").ok();
    source.onecopy("volume promote v").ok();
    assert_holds(&source.client(0).volume("v").unwrap(), 0..1024, 2);
}

#[test]
fn without_their_records_no_round_overwrites_what_may_have_been_promoted() {
    let source = filled(TestCluster::start(2));
    let mut cluster = promoted_since_the_backup(&source);
    restore_without_records(&mut cluster);
    replicate(&source, &cluster).fails("may have forgotten a promotion");
    cluster.onecopy("volume promote v --salvage").fails("is open, but");
    assert_holds(&cluster.client(0).volume("v").unwrap(), 0..1024, 2);
}

/// The restore has kept the writes of [`opened_since_the_backup`], and its plan has said where.
fn assert_recovered(cluster: &TestCluster, plan: &str) {
    let volumes = Control::new(cluster.file()).volumes().unwrap();
    let name = &volumes.by_id[&VolumeId(1)].name;
    assert_holds(&cluster.client(0).volume(name).unwrap(), 0..1024, 2);
    assert!(plan.contains("recovered-1"), "{plan}");
}

#[test]
fn nor_does_it_after_a_backup_from_within_the_first_round() {
    let (source, cluster) = (filled(TestCluster::start(2)), TestCluster::start(2));
    let (original, control) =
        (Control::new(source.file()).volume("v"), Control::new(cluster.file()));
    let Volume { id: volume, blocks, .. } = original.unwrap();
    let (promotions, taken_at, interval, bases) = Default::default();
    let pairing =
        Pairing { cluster: source.file().id, volume, promotions, taken_at, interval, bases };
    let replica = control.begin_import("v", blocks).unwrap();
    let seen = Seen::of(&control.volumes().unwrap(), replica.id);
    let close = RewriteEdit::Close(CloseFor::Rounds(pairing.into()), seen);
    control.rewrite(&replica, NodeId(1), close).unwrap();
    let mut cluster = opened_since_the_backup(cluster, |it| {
        replicate(&source, it).ok();
        it.onecopy("volume promote v").ok();
    });
    let plan = restore_without_records(&mut cluster);
    replicate(&source, &cluster).ok();
    cluster.onecopy("volume promote v").ok();
    assert_recovered(&cluster, &plan);
    expect(&cluster, "v", 1);
}

#[test]
fn nor_must_a_rollback_that_may_have_finished_be_run_again() {
    let cluster = filled(TestCluster::start(2));
    cluster.onecopy("snapshot create v@a").ok();
    let control = Control::new(cluster.file());
    let volumes = control.volumes().unwrap();
    let (record, snapshot) = volumes.snapshot_named("v@a").unwrap();
    let close = RewriteEdit::Close(CloseFor::Holding, Seen::of(&volumes, record.id));
    let token = control.rewrite(record, NodeId(1), close).unwrap().attachment.unwrap();
    let begin = RewriteEdit::Step(token, RewriteStep::Begin(snapshot.id));
    control.rewrite(record, token.node, begin).unwrap();
    let mut cluster =
        opened_since_the_backup(cluster, |it| _ = it.onecopy("snapshot rollback v@a --yes").ok());
    let plan = restore_without_records(&mut cluster);
    assert_recovered(&cluster, &plan);
    cluster.onecopy("snapshot rollback recovered-1@a --yes --salvage").fails("is open, but");
    expect(&cluster, "recovered-1", 1);
}
