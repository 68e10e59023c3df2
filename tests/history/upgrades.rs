//! What holds a finalize back, and who is refused after it. `tests/chaos` has an upgrade under load.

use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::{env, fs};

use onecopy_client::{Client, Options, Placement};
use onecopy_cluster::Control;
use onecopy_inspect::{Upgrade, status};
use onecopy_launch::{Role, Spec};
use onecopy_wire::version::ClusterVersion;

use crate::backups::{apply, backup, lose_coordinators, plan, restore_from};
use crate::common::{
    BINARY, Onecopy, TestCluster, eventually, files, fill, pattern, scratch, server,
};
use crate::{
    BLOCKS, COORDINATORS, copy, expect, expect_exit, filled, kill_all, supervise, swap_disk, write,
};

const TOO_OLD: &str = "is too old; install the release that the cluster runs";

/// The release that is upgraded from, the one that is upgraded to, and the latter's newest version.
struct Pair {
    old: PathBuf,
    new: PathBuf,
    version: ClusterVersion,
    is_invented: bool,
}

/// This build and the invented next release, or the one in `ONECOPY_PREVIOUS_RELEASE` and this build.
static PAIR: LazyLock<Pair> = LazyLock::new(|| {
    let (this, newest) = (PathBuf::from(BINARY), ClusterVersion::NEWEST);
    match env::var_os("ONECOPY_PREVIOUS_RELEASE") {
        Some(old) => Pair { old: old.into(), new: this, version: newest, is_invented: false },
        None => {
            let new = Path::new(env!("CARGO_TARGET_TMPDIR")).join("../next/debug/onecopy");
            Pair { old: this, new, version: ClusterVersion(newest.0 + 1), is_invented: true }
        }
    }
});

fn start_old(servers: u32) -> TestCluster {
    let spec = Spec { servers: Some(servers), ram: Some(16 << 20), ..Spec::default() };
    TestCluster::of(&PAIR.old, scratch(), &spec)
}

/// Every process runs the next release, and nothing is finalized.
fn upgraded(mut cluster: TestCluster) -> TestCluster {
    kill_all(&mut cluster);
    cluster.set_binary(&PAIR.new);
    supervise(&mut cluster);
    cluster
}

fn finalize(cluster: &TestCluster) {
    await_holdouts(cluster, &[]);
    expect_answer(cluster, true, &format!("at version {}", PAIR.version));
    for role in cluster.processes() {
        let identity = || fs::read_to_string(cluster.data_dir(role).join("identity.toml")).unwrap();
        let line = format!("version = {}", PAIR.version);
        eventually("its directory has the version", || identity().contains(&line));
    }
}

#[track_caller]
fn await_holdouts(cluster: &TestCluster, beginnings: &[&str]) {
    let fits = |Upgrade { target, held_back_by: found, .. }| {
        (target, found.len()) == (PAIR.version, beginnings.len())
            && found.iter().zip(beginnings).all(|(it, start)| it.to_string().starts_with(start))
    };
    eventually(&format!("{beginnings:?} hold it back"), || {
        status(cluster.file()).upgrade.is_some_and(fits)
    });
}

#[track_caller]
fn expect_held_back(cluster: &TestCluster, words: &str) {
    await_holdouts(cluster, &[words]);
    expect_answer(cluster, false, words);
    eventually("the leader says so too", || {
        let answer = Control::new(cluster.file()).finalize(PAIR.version).unwrap_err();
        answer.to_string().contains(words)
    });
}

/// On a busy machine, another process may seem down for a moment.
#[track_caller]
fn expect_answer(cluster: &TestCluster, succeeds: bool, words: &str) {
    eventually(&format!("`upgrade finalize` says {words:?}"), || {
        let output = cluster.onecopy("upgrade finalize").output();
        let said = if succeeds { output.stdout } else { output.stderr };
        output.status.success() == succeeds && String::from_utf8_lossy(&said).contains(words)
    });
}

fn restart_as(cluster: &mut TestCluster, role: Role, binary: &Path) {
    cluster.set_binary(binary);
    cluster.restart(role).unwrap();
    cluster.set_binary(&PAIR.new);
}

fn contents(dir: &Path) -> Vec<Vec<u8>> {
    files(dir).iter().map(|it| fs::read(it).unwrap()).collect()
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn a_member_that_is_down_or_old_holds_a_finalize_back() {
    let mut cluster = upgraded(filled(start_old(3)));
    for role in [server(2), COORDINATORS[1]] {
        cluster.kill(role);
        expect_held_back(&cluster, &format!("{role} is down"));
        restart_as(&mut cluster, role, &PAIR.old);
        let release = Onecopy::of(&PAIR.old, "--version").ok();
        let release = release.split_whitespace().nth(1).unwrap();
        expect_held_back(&cluster, &format!("{role} runs onecopy {release}"));
        restart_as(&mut cluster, role, &PAIR.new);
        cluster.settle();
    }
    finalize(&cluster);
    expect_answer(&cluster, true, "the newest that its processes know");
    expect(&cluster, "v", 1);
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn a_library_that_the_next_version_cannot_serve_holds_it_back_and_is_then_refused() {
    let mut cluster = filled(start_old(2));
    cluster.set_env("ONECOPY_NEXT_NEEDS_LIBRARY", "1");
    let cluster = upgraded(cluster);
    let client = cluster.client(1 << 20);
    fill(&client.volume("v").unwrap(), BLOCKS, 2, Placement::Uncached);
    let words = "administrator \"admin\" on 127.0.0.1 links onecopy";
    await_holdouts(&cluster, &[words]);
    expect_answer(&cluster, false, words);
    drop(client);
    finalize(&cluster);
    let connect = || Client::connect(cluster.file(), Options::default()).err().unwrap().to_string();
    eventually("it is told why", || connect().contains(TOO_OLD));
    Onecopy::of(&PAIR.old, "volume list").cluster(cluster.file_path()).fails(TOO_OLD);
    assert!(cluster.onecopy("read v 7").ok().starts_with("<block 7 round 2>"));
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn the_old_release_is_refused_by_its_directory_its_files_and_the_cluster() {
    let cluster = upgraded(filled(start_old(3)));
    finalize(&cluster);
    write(&cluster, "v", 2);
    // A start rewrites each log.
    let mut cluster = upgraded(cluster);
    for (role, format) in [(server(0), "has disk format"), (COORDINATORS[0], "has format")] {
        cluster.kill(role);
        let (dir, identity) = (cluster.data_dir(role).to_owned(), "identity.toml");
        let before = contents(&dir);
        restart_as(&mut cluster, role, &PAIR.old);
        expect_exit(&mut cluster, role, TOO_OLD);
        assert!(contents(&dir) == before, "{role} changed its directory");

        swap_disk(&mut cluster, role);
        restart_as(&mut cluster, role, &PAIR.old);
        let log = || fs::read_to_string(cluster.log_path(role)).unwrap();
        eventually("the others turn it away", || log().matches(TOO_OLD).count() > 1);

        // A real release need not have new formats.
        if PAIR.is_invented {
            cluster.kill(role);
            copy(&dir.with_extension("spare"), &dir);
            fs::remove_file(dir.join(identity)).unwrap();
            restart_as(&mut cluster, role, &PAIR.old);
            expect_exit(&mut cluster, role, format);
        }
        swap_disk(&mut cluster, role);
        supervise(&mut cluster);
    }
    expect(&cluster, "v", 2);
}

#[test]
#[ignore = "needs `cargo xtask next`"]
fn no_backup_of_the_coordinators_undoes_a_finalize() {
    let mut cluster = filled(start_old(2));
    kill_all(&mut cluster);
    copy(cluster.data_dir(COORDINATORS[0]), &backup(&cluster));
    let mut cluster = upgraded(cluster);
    finalize(&cluster);
    write(&cluster, "v", 2);
    cluster.settle();
    lose_coordinators(&mut cluster);

    let backup = backup(&cluster);
    let planning = plan(&cluster, &backup, &[0, 1]).arg("--accept-data-loss");
    let by_the_old = planning.command.get_args().fold(Onecopy::of(&PAIR.old, ""), Onecopy::arg);
    by_the_old.cluster(cluster.file_path()).fails(TOO_OLD);
    planning.ok();
    cluster.set_binary(&PAIR.old);
    apply(&cluster, COORDINATORS[1]).fails(TOO_OLD);
    cluster.set_binary(&PAIR.new);

    restore_from(&mut cluster, &backup);
    assert_eq!(Control::new(cluster.file()).map().unwrap().version, PAIR.version);
    expect(&cluster, "v", 2);
}

/// With a real earlier release, it also shows that no snapshot is taken before the finalize.
#[test]
#[ignore = "needs `cargo xtask next`"]
fn the_old_releases_library_goes_on_writing_a_volume_that_has_snapshots() {
    let cluster = upgraded(filled(start_old(2)));
    if PAIR.is_invented {
        // That one serves no earlier library once it is finalized.
        cluster.onecopy("snapshot create v@early").ok();
    } else {
        cluster.onecopy("snapshot create v@early").fails("need cluster version 7");
        finalize(&cluster);
    }
    cluster.onecopy("snapshot create v@a").ok();
    let by_the_old = |line| Onecopy::of(&PAIR.old, line).cluster(cluster.file_path());
    by_the_old("write v 7").stdin(&pattern(7, 2)).ok();
    assert!(by_the_old("read v 7").bytes() == pattern(7, 2));
    expect(&cluster, "v@a", 1);

    // It would look for a clone's blocks in other shards.
    cluster.onecopy("volume clone v@a thin").ok();
    expect(&cluster, "thin", 1);
    if !PAIR.is_invented {
        by_the_old("read thin 7").fails("no volume");
        by_the_old("write thin 7").stdin(&pattern(7, 2)).fails("no volume");
    }
}
