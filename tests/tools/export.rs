//! An export gives one moment's image, or nothing that passes for an image.

use std::fs;
use std::io::Read;
use std::process::{Child, Command, Output, Stdio};

use onecopy_client::{Access, EngineOptions, EngineVolume, Placement};
use onecopy_cluster::Control;
use onecopy_inspect::{ListError, Lister};
use onecopy_wire::{BLOCK_SIZE, ShardId};
use rustix::process::Signal;

use crate::common::process::send_signal;
use crate::common::{BINARY, PATIENCE, TestCluster, eventually, fill, pattern, server};
use crate::{WRITTEN, assert_fails, filled, image};

const SIZE: usize = 32 << 20;

/// Exports `db` with no snapshot to a pipe, which is not read from while `meanwhile` runs.
fn export(
    cluster: &mut TestCluster,
    flags: &str,
    meanwhile: impl FnOnce(&mut TestCluster, &Child),
) -> Output {
    let mut export = cluster.as_reader(&format!("volume export db - --raw {flags}")).spawn();
    let mut first = [0; BLOCK_SIZE];
    export.stdout.as_mut().unwrap().read_exact(&mut first).unwrap();
    meanwhile(cluster, &export);
    let mut output = export.wait_with_output().unwrap();
    output.stdout.splice(..0, first);
    output
}

#[track_caller]
fn assert_cut_short(output: &Output, cause: &str) {
    assert_fails(output, cause);
    assert!(!output.stdout.len().is_multiple_of(BLOCK_SIZE), "the stream looks whole");
}

#[test]
fn any_change_to_a_block_fails_it() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let write = |block| _ = volume.write(block, &pattern(block, 1)).unwrap();
    let discard = |block| _ = volume.discard(block).unwrap();
    let changes: [&dyn Fn(); 7] = [
        &|| write(0),
        &|| write(WRITTEN.end - 1),
        &|| write(WRITTEN.end + 1),
        &|| discard(1),
        &|| discard(WRITTEN.end - 2),
        // These two leave every byte as it was.
        &|| (write(1), discard(1)).0,
        &|| (write(WRITTEN.end + 2), discard(WRITTEN.end + 2)).0,
    ];
    for change in changes {
        assert_cut_short(&export(&mut cluster, "", |_, _| change()), "no single moment");
    }

    let fuzzy = export(&mut cluster, "--fuzzy", |_, _| write(WRITTEN.end - 3));
    assert!(fuzzy.status.success() && fuzzy.stdout.len() == SIZE);
    let found = &fuzzy.stdout[(WRITTEN.end as usize - 3) * BLOCK_SIZE..][..BLOCK_SIZE];
    assert!(found == pattern(WRITTEN.end - 3, 1));
}

#[test]
fn a_failover_or_a_write_to_another_volume_does_not_fail_it_and_hides_no_change() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    cluster.onecopy("volume create other --size 1MiB").ok();
    let quiet = export(&mut cluster, "", |cluster, _| {
        cluster.kill(server(0));
        fill(&volume.client().volume("other").unwrap(), 0..128, 1, Placement::Uncached);
    });
    let mut expected = image(WRITTEN, 0);
    expected.resize(SIZE, 0);
    assert!(quiet.status.success() && quiet.stdout == expected);

    cluster.restart(server(0)).unwrap();
    cluster.settle();
    let written = export(&mut cluster, "", |cluster, _| {
        volume.write(0, &pattern(0, 1)).unwrap();
        cluster.kill(server(1));
    });
    assert_cut_short(&written, "no single moment");
}

#[test]
fn a_shrink_an_engine_or_a_deletion_fails_it() {
    let mut cluster = TestCluster::start(2);
    let volume = filled(&cluster);
    let regrown = export(&mut cluster, "", |cluster, _| {
        cluster.onecopy("volume resize db --size 12MiB --yes").ok();
        cluster.onecopy("volume resize db --size 32MiB").ok();
    });
    assert_cut_short(&regrown, "no single moment");

    let attached = export(&mut cluster, "", |cluster, _| {
        let options = EngineOptions { access: Access::Exclusive, ..EngineOptions::default() };
        EngineVolume::open(cluster.file(), "db", options).unwrap().close();
    });
    assert_cut_short(&attached, "attached");
    cluster.as_reader("volume export db -").fails("attached");
    cluster.onecopy("volume detach db").ok();

    volume.discard_range(400..WRITTEN.end).unwrap();
    let deleted = export(&mut cluster, "", |cluster, _| {
        cluster.onecopy("volume delete db --yes").ok();
        cluster.onecopy("volume create db --size 32MiB").ok();
        eventually("the servers know", || volume.scan(0).is_err());
    });
    assert_cut_short(&deleted, "deleted");
}

#[test]
fn a_killed_export_leaves_no_file_and_no_stream_that_looks_whole() {
    let mut cluster = TestCluster::start(2);
    filled(&cluster);
    let killed = export(&mut cluster, "", |_, export| send_signal(export, Signal::KILL));
    assert_eq!(killed.stdout.len() % 4096, 4095);

    let backups = cluster.dir().join("backups");
    fs::create_dir(&backups).unwrap();
    let (good, next) = (backups.join("good"), backups.join("next"));
    cluster.onecopy("volume export db").arg(&good).ok();
    let before = fs::read(&good).unwrap();
    cluster.onecopy("volume export db").arg(&good).fails("exists");
    cluster.freeze_together((0..2).map(server)).unwrap();
    for signal in [Signal::KILL, Signal::HUP, Signal::TERM] {
        let mut export = cluster.onecopy("volume export db").arg(&next).spawn();
        eventually("it has opened its file", || {
            let open = fs::read_dir(format!("/proc/{}/fd", export.id())).unwrap().flatten();
            open.flat_map(|it| it.path().read_link()).any(|it| it.starts_with(&backups))
        });
        send_signal(&export, signal);
        assert!(!export.wait().unwrap().success());
        assert_eq!(crate::common::files(&backups), [good.as_path()]);
    }
    (0..2).for_each(|id| cluster.thaw(server(id)).unwrap());
    assert!(fs::read(&good).unwrap() == before);
}

#[test]
fn a_shard_that_gets_another_primary_while_it_is_listed_is_listed_again() {
    let mut cluster = TestCluster::start(2);
    let mut lister = Lister::new(cluster.file(), PATIENCE).unwrap();
    let shards = Control::new(cluster.file()).map().unwrap().shards;
    let mut visits = vec![0; shards.len()];
    let visit = |_: &mut _, group: &[ShardId]| {
        group.iter().for_each(|shard| visits[shard.0 as usize] += 1);
        if cluster.pid(server(0)).is_some() {
            cluster.kill(server(0));
            cluster.wait_until(PATIENCE, |it| it.shards.not_serving.is_empty()).unwrap();
        }
        Ok::<_, ListError>(())
    };
    lister.each_group(visit).unwrap();
    assert_eq!(
        visits,
        Vec::from_iter(shards.iter().map(|it| if it.home[0].0 == 0 { 2 } else { 1 }))
    );
}

#[test]
#[ignore = "needs strace"]
fn a_file_is_durable_before_it_has_its_name_and_before_the_command_says_so() {
    let cluster = TestCluster::start(2);
    filled(&cluster);
    let steps = |target: &str, stdout: Stdio| {
        let mut strace = Command::new("strace");
        strace.args(["-qq", "-y", "-e", "trace=write,fsync,ftruncate,linkat", "-o", "trace"]);
        strace.args([BINARY, "volume", "export", "db", target, "--cluster", "cluster.toml"]);
        assert!(
            strace.current_dir(cluster.dir()).stdout(stdout).output().unwrap().status.success()
        );
        let trace = fs::read_to_string(cluster.dir().join("trace")).unwrap();
        let dir = cluster.dir().canonicalize().unwrap().display().to_string();
        let mut steps = Vec::from_iter(trace.lines().filter_map(|call| match call {
            _ if call.contains("\"exported") => Some("report"),
            _ if call.starts_with("linkat") => Some("name"),
            _ if call.starts_with("fsync") && call.contains(&format!("{dir}>")) => {
                Some("sync name")
            }
            _ if call.starts_with("fsync") => Some("sync"),
            _ => call.contains(&dir).then_some("write"),
        }));
        steps.dedup();
        steps
    };
    assert_eq!(
        steps("image", Stdio::piped()),
        ["write", "sync", "name", "sync", "sync name", "report"]
    );
    let redirected = fs::File::create(cluster.dir().join("redirected")).unwrap();
    assert_eq!(
        steps("-", redirected.into()),
        ["write", "sync", "write", "sync", "sync name", "report"]
    );
}

#[test]
fn without_a_terminal_only_a_yes_overwrites_a_device() {
    use rustix::fs::{CWD, FileType, Mode, mknodat};

    let cluster = TestCluster::start(2);
    cluster.onecopy("volume create db --size 1MiB").ok();
    // No driver has the number zero, so nothing can be written. Only root may make the node.
    let device = cluster.dir().join("device");
    match mknodat(CWD, &device, FileType::BlockDevice, Mode::RWXU, 0) {
        Err(rustix::io::Errno::PERM) => return,
        made => made.unwrap(),
    }
    cluster.onecopy("volume export db").arg(&device).fails("repeat the command with --yes");
    cluster.onecopy("volume export db --yes").arg(&device).fails("cannot open");
}
