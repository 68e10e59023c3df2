//! Data directories in memory.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::Path;

use onecopy_launch::{LocalCluster, Role, Spec};
use tempfile::{TempDir, tempdir_in};

use crate::common::{BINARY, Onecopy, PATIENCE, eventually, server};

fn in_memory() -> TempDir {
    tempdir_in("/dev/shm").unwrap()
}

/// A stopped cluster whose file is as an earlier release wrote it.
fn no_trial(dir: &Path) -> LocalCluster {
    let spec = Spec { servers: Some(2), ram: Some(1 << 20), ..Spec::default() };
    let mut cluster = LocalCluster::prepare(Path::new(BINARY), dir, &spec).unwrap();
    let text = fs::read_to_string(cluster.file_path()).unwrap();
    assert!(text.contains("trial = true"));
    fs::write(cluster.file_path(), text.replace("trial = true", "# a comment")).unwrap();
    cluster.set_env("ONECOPY_TRIAL", "0");
    cluster
}

fn last_words(cluster: &mut LocalCluster, role: Role) -> String {
    cluster.restart(role).unwrap();
    let mut ended = Vec::new();
    eventually("it has ended", || {
        ended = cluster.reap();
        !ended.is_empty()
    });
    ended[0].to_string()
}

#[test]
fn no_process_starts_in_memory() {
    let dir = in_memory();
    let mut cluster = no_trial(dir.path());
    for role in [server(0), Role::Coordinator(0)] {
        let words = last_words(&mut cluster, role);
        assert!(words.contains("in memory (tmpfs)") && words.contains("trial = true"), "{words}");
        assert!(!cluster.data_dir(role).exists());
    }
}

#[test]
fn no_server_starts_with_its_second_tier_in_memory() {
    // Unlike /tmp, this one outlasts a reboot.
    let (dir, tier) = (tempdir_in("/var/tmp").unwrap(), in_memory());
    let mut cluster = no_trial(dir.path());
    fs::create_dir(cluster.data_dir(server(0))).unwrap();
    symlink(tier.path(), cluster.data_dir(server(0)).join("disk")).unwrap();
    let words = last_words(&mut cluster, server(0));
    assert!(words.contains("disk is in memory"), "{words}");
}

#[test]
fn status_shows_a_trial_that_only_the_processes_environment_declares() {
    let dir = in_memory();
    let mut cluster = no_trial(dir.path());
    cluster.set_env("ONECOPY_TRIAL", "1");
    cluster.start_all().unwrap();
    cluster.wait_until_settled(PATIENCE).unwrap();
    let mut status = Onecopy::new("status").cluster(cluster.file_path());
    status.command.env_remove("ONECOPY_TRIAL");
    assert!(status.ok().contains("This cluster is a trial"));
}

#[test]
fn up_makes_a_trial_of_an_earlier_releases_directory_in_memory() {
    let dir = in_memory();
    let path = no_trial(dir.path()).file_path().to_owned();
    let mut up = Onecopy::new("up --dir").arg(dir.path());
    up.command.env_remove("ONECOPY_TRIAL");
    let _up = onecopy_launch::Process(up.spawn());
    Onecopy::new("status --wait 60s").cluster(&path).ok();
    let text = fs::read_to_string(path).unwrap();
    assert!(text.contains("trial = true") && text.contains("# a comment"), "{text}");
}
