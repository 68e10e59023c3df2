//! Backups of a volume in use, and their increments.

use std::fs;
use std::io::Read;
use std::path::PathBuf;
use std::process::{Child, Command};

use onecopy_client::{EngineOptions, EngineVolume, Placement};
use onecopy_store::damage_block;
use onecopy_wire::{BLOCK_SIZE, BlockAddr};

use crate::common::{
    TestCluster, eventually, fill, image, let_disks_note_their_commits, pattern, server,
};
use crate::deletions::fill_disks;
use crate::{BLOCKS, expect, filled, listed, raw};

/// Runs `line` in the cluster's directory, where the backups are.
fn run(cluster: &TestCluster, line: &str) -> crate::common::Onecopy {
    let mut call = cluster.onecopy(&format!("volume {line}"));
    call.command.current_dir(cluster.dir());
    call
}

fn path(cluster: &TestCluster, name: &str) -> PathBuf {
    cluster.dir().join(name)
}

/// An export of 2,048 blocks that waits in its pipe, and has taken its snapshot.
fn stalled_export(cluster: &TestCluster) -> (Child, Vec<u8>) {
    let (mut export, mut first) = (run(cluster, "export big - --raw").spawn(), vec![0; BLOCK_SIZE]);
    export.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    (export, first)
}

fn with_big_volume() -> (TestCluster, onecopy_client::Volume) {
    let cluster = TestCluster::start(2);
    run(&cluster, "create big --size 16MiB").ok();
    let big = cluster.client(0).volume("big").unwrap();
    fill(&big, 0..2048, 0, Placement::Uncached);
    (cluster, big)
}

#[test]
fn an_export_has_its_moment_whatever_an_engine_or_a_resize_does_meanwhile() {
    let (cluster, _) = with_big_volume();
    let engine = EngineVolume::open(cluster.file(), "big", EngineOptions::default()).unwrap();
    let (export, first) = stalled_export(&cluster);
    engine.write(2047, &pattern(2047, 1), Placement::Uncached).unwrap();
    engine.discard_range(1900..2000).unwrap();
    engine.detach().unwrap();
    run(&cluster, "resize big --size 14MiB --yes").ok();
    let output = export.wait_with_output().unwrap();
    assert!(output.status.success() && [first, output.stdout].concat() == image(0..2048, 0));
    assert_eq!(listed(&cluster), []);
}

#[test]
fn a_killed_exports_snapshot_goes_by_itself_and_that_of_a_stalled_one_stays() {
    let (cluster, big) = with_big_volume();
    // The stalled one is older, so its time would be up first.
    let ((stalled, first), (mut killed, _)) = (stalled_export(&cluster), stalled_export(&cluster));
    killed.kill().and_then(|()| killed.wait()).unwrap();
    fill(&big, 1024..2048, 1, Placement::Uncached);
    eventually("the coordinators delete it", || listed(&cluster)[1].1 == "deleted");
    let output = stalled.wait_with_output().unwrap();
    assert!(output.status.success() && [first, output.stdout].concat() == image(0..2048, 0));
    assert_eq!(listed(&cluster), []);

    let (mut killed, _) = stalled_export(&cluster);
    killed.kill().and_then(|()| killed.wait()).unwrap();
    run(&cluster, "delete big --yes").ok();
    assert_eq!(listed(&cluster), []);
}

#[test]
fn a_killed_exports_snapshot_frees_its_space_beside_an_older_one() {
    let (cluster, big) = with_big_volume();
    cluster.onecopy("snapshot create big@monday").ok();
    let (mut killed, _) = stalled_export(&cluster);
    killed.kill().and_then(|()| killed.wait()).unwrap();
    fill(&big, 1024..1100, 1, Placement::Uncached);
    eventually("the coordinators delete it", || listed(&cluster)[1].1 == "deleted");
    eventually("the servers fold it", || {
        listed(&cluster)[0].2 == Some(76) && listed(&cluster)[1].2 == Some(0)
    });
    assert!(raw(&cluster, "big@monday") == image(0..2048, 0));

    // The next export drops its line, even if that is killed too.
    let (mut killed, _) = stalled_export(&cluster);
    killed.kill().and_then(|()| killed.wait()).unwrap();
    assert_eq!(Vec::from_iter(listed(&cluster).into_iter().map(|it| it.1)), ["ready"; 2]);
}

#[test]
fn a_base_and_its_increments_equal_a_full_export_across_discards_shrinks_and_failovers() {
    let (mut cluster, db) = filled(3);
    let mut files = String::from("0");
    run(&cluster, "export db 0").ok();
    let mut increment = |cluster: &TestCluster, data_blocks: u64| {
        let next = files.split(' ').count();
        let made = run(cluster, &format!("export db {next} --since {}", next - 1)).json();
        assert_eq!(made["data_blocks"], data_blocks);
        files += &format!(" {next}");
        run(cluster, &format!("import copy-{next} {files}")).ok();
        assert!(raw(cluster, &format!("copy-{next}")) == raw(cluster, "db"), "{files}");
        assert_eq!(listed(cluster), []);
    };
    increment(&cluster, 0);
    fill(&db, 250..300, 1, Placement::Uncached);
    db.discard_range(10..40).unwrap();
    cluster.kill(server(0));
    increment(&cluster, 50);

    // The holes of a shrink and a growth, as a disk has them that was filled by a resync.
    fs::remove_dir_all(cluster.data_dir(server(0))).unwrap();
    run(&cluster, "resize db --size 1600KiB --yes").ok();
    cluster.restart(server(0)).unwrap();
    cluster.settle();
    run(&cluster, "resize db --size 8MiB").ok();
    increment(&cluster, 0);

    // The same with an increment between the two, and after moves.
    run(&cluster, "resize db --size 800KiB --yes").ok();
    increment(&cluster, 0);
    run(&cluster, "resize db --size 4MiB").ok();
    fill(&db, 20..30, 2, Placement::Uncached);
    db.discard_range(50..60).unwrap();
    cluster.onecopy("drain 1").ok();
    cluster.settle();
    increment(&cluster, 10);
}

#[test]
fn a_wrong_increment_is_refused_and_changes_nothing() {
    let (cluster, db) = filled(2);
    cluster.onecopy("snapshot create db@early").ok();
    run(&cluster, "export db full").ok();
    for (round, (name, earlier)) in (1..).zip([("one", "full"), ("two", "one")]) {
        fill(&db, 0..8, round, Placement::Uncached);
        run(&cluster, &format!("export db {name} --since {earlier}")).ok();
    }
    run(&cluster, "create other --size 4MiB").ok();
    run(&cluster, "export other other").ok();
    run(&cluster, "export other others --since other").ok();
    run(&cluster, "export db fuzzy --fuzzy").ok();
    let mut one = fs::read(path(&cluster, "one")).unwrap();
    fs::write(path(&cluster, "cut"), &one[..one.len() - 4096]).unwrap();
    one[3 * BLOCK_SIZE] ^= 1;
    fs::write(path(&cluster, "damaged"), one).unwrap();

    for (files, cause) in [
        ("full two", "missing"),
        ("full one one two", "named twice"),
        ("full two one", "out of order"),
        ("one two", "only the changes"),
        ("full others", "another volume"),
        ("full damaged two", "\"damaged\": the backup is damaged"),
        ("full cut two", "cut short"),
    ] {
        run(&cluster, &format!("import copy {files}")).fails(cause);
        run(&cluster, &format!("verify-backup {files}")).fails(cause);
    }
    run(&cluster, "import copy one").fails("only the changes");
    run(&cluster, "verify-backup one").fails("only the changes");
    run(&cluster, "verify-backup one --alone").ok();
    run(&cluster, "export db trusting --since damaged --trust-earlier").ok();
    for (line, cause) in [
        ("db next --since other", "another volume"),
        ("db next --since cut", "cut short"),
        ("db next --since damaged", "the backup is damaged"),
        ("db next --since fuzzy", "make a full backup"),
        ("db@early next --since two", "later moment"),
    ] {
        run(&cluster, &format!("export {line}")).fails(cause);
    }
    assert!(!path(&cluster, "next").exists());
    assert_eq!(run(&cluster, "list").json().as_array().unwrap().len(), 2);
    assert_eq!(listed(&cluster).len(), 1);

    // A stream can be followed too, and a reader's credential is enough for a snapshot.
    cluster.onecopy("snapshot create db@late").ok();
    let export = cluster.as_reader("volume export db@late --since -").arg(path(&cluster, "next"));
    export.stdin(&fs::read(path(&cluster, "full")).unwrap()).ok();
    run(&cluster, "import copy full next").ok();
    assert!(raw(&cluster, "copy") == raw(&cluster, "db"));
}

#[test]
fn a_lost_block_stays_lost_through_increments_until_it_is_written() {
    let (mut cluster, db) = filled(2);
    cluster.allow_error("");
    run(&cluster, "export db 0").ok();
    fill(&db, 5..7, 1, Placement::Uncached);
    let_disks_note_their_commits();
    for (block, id) in [(5, 0), (5, 1), (6, 0), (6, 1)] {
        let addr = BlockAddr::new(db.id(), block);
        assert!(damage_block(cluster.data_dir(server(id)), addr).unwrap());
    }
    run(&cluster, "export db 1 --since 0").fails("--salvage");
    run(&cluster, "export db 1 --since 0 --salvage").fails("lost blocks 5, 6");
    fill(&db, 6..7, 0, Placement::Uncached);
    run(&cluster, "export db 2 --since 1 --salvage").fails("lost block 5");
    run(&cluster, "import copy 0 1 2").fails("lost block 5");
    cluster.onecopy("read copy 5").fails("checksum");
    expect(&cluster, "copy", 6..256, 0);
}

#[test]
fn a_volume_on_full_disks_is_still_exported() {
    let (mut cluster, _) = filled(2);
    fill_disks(&cluster);
    run(&cluster, "export db full").ok();
    run(&cluster, "delete filler --yes").ok();
    cluster.settle();
    run(&cluster, "import copy full").ok();
    expect(&cluster, "copy", BLOCKS, 0);
}

#[test]
fn the_manuals_commands_restore_the_volume() {
    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create ledger --size 2MiB").ok();
    let ledger = cluster.client(0).volume("ledger").unwrap();
    // Any filter will do for the compressor.
    let programs = r#"onecopy() { "$0" "$@"; }; zstd() { cat "${2:--}"; }"#;
    let examples = include_str!("../../docs/backup.md").split("```sh\n").skip(1);
    let examples = examples.filter_map(|it| it.split("```").next());
    let mut restores = 0;
    // That of raw images is of a disk of 200 GiB.
    for example in examples.filter(|it| !it.contains("--raw")) {
        restores += 1;
        fill(&ledger, BLOCKS, restores, Placement::Uncached);
        let mut shell = Command::new("bash");
        shell.arg("-ec").arg(format!("{programs}\n{example}")).arg(cluster.binary());
        shell.env("ONECOPY_CLUSTER", cluster.file_path()).current_dir(cluster.dir());
        assert!(shell.status().unwrap().success(), "{example}");
        let made = example.rsplit("volume import ").next().unwrap().split(' ').next().unwrap();
        assert!(raw(&cluster, made) == image(BLOCKS, restores), "{example}");
        cluster.onecopy(&format!("volume delete {made} --yes")).ok();
    }
    assert!(restores >= 3);
}
