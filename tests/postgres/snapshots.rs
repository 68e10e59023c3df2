//! Snapshots of a running PostgreSQL's volume, each recovered as after a power cut.

use std::env;
use std::process::Stdio;

use onecopy_launch::{Process, spawn_tied};
use rustix::process::Signal;

use crate::common::{eventually, server};
use crate::faults::{ACCOUNTS_UNLIKE_THEIR_HISTORY, BALANCES};
use crate::instance::{FIRST, Instance};
use crate::site::Site;

fn committed(site: &Site) -> u64 {
    site.sql("SELECT count(*) FROM pgbench_history").parse().unwrap()
}

#[track_caller]
fn assert_recovers(site: &Site, volume: &str, commits: u64) {
    site.rebuild(FIRST, volume);
    let postgres = Instance::start(site, FIRST);
    assert!(committed(site) >= commits, "it lacks some of {commits} commits");
    let balances = site.sql(BALANCES);
    assert!(balances.lines().all(|it| Some(it) == balances.lines().next()), "{balances}");
    assert_eq!(site.sql(ACCOUNTS_UNLIKE_THEIR_HISTORY), "0");
    site.assert_amcheck_is_clean();
    postgres.end(Signal::QUIT);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_increment_and_a_replica_made_under_pgbench_recover_with_every_commit_and_balanced_books() {
    let (site, second) = (Site::new("4GiB"), Site::new("8KiB"));
    second.cluster.onecopy("volume delete pg --yes").ok();
    let postgres = site.set_up("shared_buffers = 4MB");
    site.sh("pgbench --initialize --quiet db");
    let mut pgbench = site.command("pgbench -n -T 3600 -c 2 -R 100 db");
    pgbench.stdout(Stdio::null());
    let load = Process(spawn_tied(pgbench).unwrap());
    let [full, next] = ["full", "next"].map(|it| site.cluster.dir().join(it));
    let replicate =
        || site.cluster.onecopy("volume replicate pg --to").arg(second.cluster.file_path());
    site.cluster.onecopy("volume export pg").arg(&full).ok();
    replicate().ok();
    let earlier = committed(&site);
    eventually("the load goes on", || committed(&site) > earlier + 20);
    site.sql("CHECKPOINT");
    let before = committed(&site);
    site.cluster.onecopy("volume export pg").arg(&next).arg("--since").arg(&full).ok();
    replicate().ok();
    drop(load);
    postgres.end(Signal::QUIT);

    site.cluster.onecopy("volume import restored").arg(&full).arg(&next).ok();
    assert_recovers(&site, "restored", before);
    second.cluster.onecopy("volume promote pg").ok();
    assert_recovers(&second, "pg", before);
}

/// `POSTGRES_SNAPSHOTS` says how many.
#[test]
#[ignore = "needs PostgreSQL"]
fn snapshots_under_pgbench_and_faults_recover_with_every_commit_and_balanced_books() {
    let count: u32 = env::var("POSTGRES_SNAPSHOTS").map_or(3, |it| it.parse().unwrap());
    let mut site = Site::new("4GiB");
    let postgres = site.set_up("shared_buffers = 4MB\ncheckpoint_timeout = 30s");
    site.sh("pgbench --initialize --quiet db");
    let mut pgbench = site.command("pgbench -n -T 3600 -c 4 db");
    pgbench.stdout(Stdio::null());
    let mut load = spawn_tied(pgbench).unwrap();
    let before_each = Vec::from_iter((0..count).map(|turn| {
        let (earlier, victim) = (committed(&site), server(turn / 3 % 3));
        eventually("the load goes on", || committed(&site) > earlier + 20);
        let before = committed(&site);
        match turn % 3 {
            0 => site.cluster.settle(),
            1 => site.cluster.kill(victim),
            _ => site.cluster.restart(victim).unwrap(),
        }
        site.cluster.onecopy(&format!("snapshot create pg@{turn}")).ok();
        before
    }));
    load.kill().and_then(|()| load.wait()).unwrap();
    postgres.end(Signal::QUIT);

    let image = site.cluster.dir().join("image");
    // The newest first, so that each is read after the later ones have been folded into it.
    for (turn, before) in before_each.into_iter().enumerate().rev() {
        site.cluster.onecopy(&format!("volume export pg@{turn}")).arg(&image).ok();
        site.cluster.onecopy(&format!("snapshot delete pg@{turn} --yes")).ok();
        site.cluster.onecopy("volume import restored").arg(&image).ok();
        std::fs::remove_file(&image).unwrap();
        assert_recovers(&site, "restored", before);
        site.cluster.onecopy("volume detach restored --take-over").ok();
        site.cluster.onecopy("volume delete restored --yes").ok();
    }
}
