//! Several shells move money while servers and one of the shells fail.

use std::path::Path;
use std::sync::Mutex;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64};
use std::time::Duration;
use std::{env, thread};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;

use crate::common::{TestCluster, eventually, server};
use crate::shell::{REOPEN, Shell, signal};
use crate::{ACCOUNTS, assert_sound, bank, lossy};

const WORKERS: usize = 3;

#[derive(Default)]
struct Load {
    stop: AtomicBool,
    next_id: AtomicU64,
    acknowledged: Mutex<Vec<u64>>,
    /// The first worker's process, which is the one that is killed and frozen.
    victim: AtomicI32,
}

impl Load {
    fn work(&self, cluster_file: &Path, worker: usize) {
        let mut rng = StdRng::seed_from_u64(worker as u64);
        while !self.stop.load(SeqCst) {
            let mut shell = Shell::open(cluster_file);
            if worker == 0 {
                self.victim.store(shell.pid(), SeqCst);
            }
            while self.transfer(&mut shell, &mut rng, worker).is_some() {
                if self.stop.load(SeqCst) {
                    return;
                }
            }
        }
    }

    fn transfer(&self, shell: &mut Shell, rng: &mut StdRng, worker: usize) -> Option<()> {
        let [from, to] = [(); 2].map(|()| rng.random_range(1..=ACCOUNTS));
        let id = self.next_id.fetch_add(1, SeqCst);
        // The shell gives up a line at its first error.
        let said = shell.try_run(&format!(
            "BEGIN IMMEDIATE; UPDATE accounts SET balance = balance - 7 WHERE id = {from}; \
             UPDATE accounts SET balance = balance + 7 WHERE id = {to}; \
             INSERT INTO transfers VALUES ({id}); COMMIT;"
        ))?;
        if said.is_empty() {
            self.acknowledged.lock().unwrap().push(id);
        } else {
            assert_eq!(worker, 0, "a worker that no fault hit was told: {said}");
            let undone = shell.try_run("ROLLBACK;")?;
            reopen_if_told(shell, &(said + &undone))?;
        }
        if id.is_multiple_of(16) {
            let total = shell.try_run("SELECT sum(balance) FROM accounts;")?;
            let was_fenced = worker == 0 && total.contains("another took its lock");
            assert!(was_fenced || total == (ACCOUNTS * 100).to_string(), "{total}");
            reopen_if_told(shell, &total)?;
        }
        Some(())
    }

    fn await_transfers(&self) {
        let count = || self.acknowledged.lock().unwrap().len();
        let goal = count() + 50;
        eventually("transfers go on", || count() >= goal);
    }

    fn inject_faults(&self, cluster: &mut TestCluster) {
        let freeze = env::var("SQLITE_FREEZE_SECONDS").map_or(3, |it| it.parse().unwrap());
        for id in 0..3 {
            self.await_transfers();
            cluster.kill(server(id));
            self.await_transfers();
            cluster.restart(server(id)).unwrap();
            cluster.settle();
            let victim = self.victim.load(SeqCst);
            signal(victim, Signal::STOP);
            self.await_transfers();
            signal(victim, Signal::CONT);
            self.await_transfers();
            signal(victim, Signal::KILL);
            eventually("the worker is back", || self.victim.load(SeqCst) != victim);
        }
        cluster.freeze(server(0)).unwrap();
        thread::sleep(Duration::from_secs(freeze));
        self.await_transfers();
        cluster.thaw(server(0)).unwrap();
        cluster.settle();
        self.await_transfers();
    }
}

fn reopen_if_told(shell: &mut Shell, said: &str) -> Option<()> {
    if said.contains("Close this connection") { shell.try_run(REOPEN).map(drop) } else { Some(()) }
}

/// Runs the workers on `file` for as long as `faults` takes, and then checks the books.
fn check_transfers(shell: &mut Shell, file: &Path, faults: impl FnOnce(&Load) + Send) {
    let load = &Load::default();
    thread::scope(|scope| {
        (0..WORKERS).for_each(|worker| drop(scope.spawn(move || load.work(file, worker))));
        let injected = scope.spawn(|| faults(load)).join();
        load.stop.store(true, SeqCst);
        // Shown on failure, to tell a slow host from a stall.
        println!("{} transfers were begun", load.next_id.load(SeqCst));
        injected.unwrap();
    });
    assert_sound(shell);
    let stored = shell.run("SELECT id FROM transfers ORDER BY id;");
    let stored: Vec<u64> = stored.lines().map(|id| id.parse().unwrap()).collect();
    let acknowledged = load.acknowledged.lock().unwrap();
    assert!(acknowledged.iter().all(|id| stored.binary_search(id).is_ok()));
    println!("{} transfers", acknowledged.len());
}

#[test]
#[ignore = "needs sqlite3"]
fn transfers_conserve_the_total_through_faults_of_servers_and_of_sqlite() {
    let (mut cluster, mut shell) = bank("");
    let file = cluster.file_path().to_owned();
    check_transfers(&mut shell, &file, |load| load.inject_faults(&mut cluster));
    cluster.onecopy("audit").ok();
}

#[test]
#[ignore = "needs sqlite3"]
fn transfers_conserve_the_total_while_eviction_notices_are_lost_and_late() {
    let (cluster, mut shell) = bank("");
    let file = lossy::cluster_file(&cluster);
    check_transfers(&mut shell, &file, |load| {
        (0..20).for_each(|_| load.await_transfers());
        // Accounts that all the workers read are lent, and never evicted. A reader that outdoes them
        // is granted those blocks.
        let (before, mut auditor) = (cluster.total("late_notices"), Shell::open(&file));
        eventually("a notice comes late", || {
            let total = auditor.run("SELECT sum(balance) FROM accounts;");
            assert_eq!(total, (ACCOUNTS * 100).to_string());
            cluster.total("late_notices") > before
        });
        load.await_transfers();
    });
    let status = cluster.onecopy("status").json();
    let refused = status["servers"].as_array().unwrap().iter().map(|it| &it["late_notices"]);
    assert!(refused.map(|count| count.as_u64().unwrap()).sum::<u64>() > 0, "{status}");
    cluster.onecopy("audit").ok();
}

#[test]
#[ignore = "needs sqlite3"]
fn a_snapshot_of_the_volume_under_transfers_is_a_sound_database_with_every_earlier_one() {
    let (mut cluster, mut shell) = bank("");
    let count = env::var("SQLITE_SNAPSHOTS").map_or(3, |it| it.parse().unwrap());
    let (file, mut before_each) = (cluster.file_path().to_owned(), Vec::new());
    check_transfers(&mut shell, &file, |load| {
        for turn in 0..count {
            load.await_transfers();
            before_each.push(load.acknowledged.lock().unwrap().clone());
            if turn == 2 {
                cluster.kill(server(0));
            }
            cluster.onecopy(&format!("snapshot create db@{turn}")).ok();
        }
    });
    for (turn, before) in before_each.iter().enumerate() {
        let image = cluster.dir().join(format!("image-{turn}"));
        cluster.onecopy(&format!("volume export db@{turn}")).arg(&image).ok();
        cluster.onecopy(&format!("volume import copy-{turn}")).arg(&image).ok();
        cluster.onecopy(&format!("volume clone db@{turn} thin-{turn}")).ok();
        for name in [format!("copy-{turn}"), format!("thin-{turn}"), format!("db@{turn}")] {
            let (mut reader, said) = Shell::try_open(&file, &name);
            assert_eq!(said, "");
            assert_sound(&mut reader);
            let stored = reader.run("SELECT id FROM transfers ORDER BY id;");
            let stored: Vec<u64> = stored.lines().map(|id| id.parse().unwrap()).collect();
            assert!(before.iter().all(|id| stored.binary_search(id).is_ok()), "{name}");
        }
    }
}
