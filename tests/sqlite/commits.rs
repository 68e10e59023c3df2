//! What COMMIT says is what happened.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use onecopy_client::Options;
use onecopy_cluster::Control;
use onecopy_launch::Process;
use onecopy_wire::frame::{Caller, Greeting, Hello};
use onecopy_wire::receipts::Receipts;
use onecopy_wire::session::{self, Action, Placement};
use onecopy_wire::version::Build;
use onecopy_wire::{BlockAddr, Content, NodeId};
use rustix::process::{Pid, Signal, WaitOptions, waitpid};

use crate::common::{PATIENCE, TestCluster, server};
use crate::detour::Detour;
use crate::raw_node::RawNode;
use crate::shell::{Shell, library, signal};
use crate::wire::Wire;
use crate::{bank, small_accounts};

/// A process that deletes every account.
fn committer(cluster_file: &Path, moment: &str) -> Process {
    Process(python(cluster_file, moment).spawn().unwrap())
}

/// It has seen no other connection for a while.
pub fn lone_committer(cluster_file: &Path, moment: &str) -> Process {
    Process(python(cluster_file, moment).env("ALONE", "").spawn().unwrap())
}

fn python(cluster_file: &Path, moment: &str) -> Command {
    python_with(include_str!("commits.py"), cluster_file, moment)
}

fn python_with(script: &str, cluster_file: &Path, argument: &str) -> Command {
    let mut python = Command::new("/usr/bin/python3");
    python.args(["-c", script, &library(), argument]);
    python.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    python.env("ONECOPY_CLUSTER", cluster_file);
    python
}

/// It stops `moment` its journal is deleted.
fn stopped_committer(cluster: &TestCluster, moment: &str) -> Process {
    once_stopped(committer(cluster.file_path(), moment))
}

pub fn once_stopped(python: Process) -> Process {
    let status = waitpid(Some(Pid::from_child(&python.0)), WaitOptions::UNTRACED);
    assert!(status.unwrap().unwrap().1.stopped());
    python
}

pub fn wake(committer: &Process) {
    signal(committer.0.id() as i32, Signal::CONT);
}

pub fn answer_of(mut committer: Process) -> String {
    let mut said = String::new();
    committer.0.stdout.take().unwrap().read_to_string(&mut said).unwrap();
    said
}

fn assert_committed(committer: Process, shell: &mut Shell) {
    let said = answer_of(committer);
    assert_eq!(shell.run("SELECT count(*) FROM accounts; PRAGMA integrity_check;"), "0\nok");
    assert_eq!(said, "committed\n");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_stands_if_the_lock_is_lost_before_the_file_has_shrunk() {
    let (cluster, mut other) = bank("PRAGMA auto_vacuum = FULL;");
    let committer = stopped_committer(&cluster, "after");
    assert_eq!(other.run("SELECT count(*) FROM accounts;"), "0");
    wake(&committer);
    assert_committed(committer, &mut other);
    assert_eq!(other.run("INSERT INTO accounts VALUES (1, 2, 3); PRAGMA integrity_check;"), "ok");
}

/// SQLite does not write pages that it has freed again. It extends the file over them, unless it
/// remembers the file as long enough.
#[test]
#[ignore = "needs sqlite3 and python3"]
fn the_file_does_not_shrink_under_the_next_writer() {
    let (cluster, mut other) = bank("PRAGMA auto_vacuum = INCREMENTAL;");
    let committer = once_stopped(lone_committer(cluster.file_path(), "after"));
    let grow = "PRAGMA secure_delete = 0; PRAGMA cache_size = 9999; BEGIN;
                INSERT INTO accounts VALUES (1, 2, zeroblob(3000000)); DELETE FROM accounts;";
    assert_eq!(other.run(grow), "0");
    wake(&committer);
    assert_eq!(answer_of(committer), "committed\n");
    assert_eq!(other.run("COMMIT; PRAGMA integrity_check;"), "ok");
}

/// SQLite then takes the file for too short, and extends it.
#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_stands_if_a_later_one_has_shrunk_the_file_further() {
    let ballast = "CREATE TABLE ballast AS SELECT zeroblob(500000);";
    let (cluster, mut other) = bank(&format!("PRAGMA auto_vacuum = FULL; {ballast}"));
    let committer = stopped_committer(&cluster, "long after");
    assert_eq!(other.run("DROP TABLE ballast;"), "");
    wake(&committer);
    assert_committed(committer, &mut other);
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn an_outage_at_the_moment_of_a_commit_does_not_make_it_look_failed() {
    thread::scope(|scope| {
        for moment in ["before", "after"] {
            scope.spawn(move || {
                let (cluster, mut other) = bank("");
                let committer = stopped_committer(&cluster, moment);
                cluster.freeze_together((0..3).map(server)).unwrap();
                wake(&committer);
                thread::sleep(Options::default().timeout + Duration::from_secs(2));
                (0..3).for_each(|id| cluster.thaw(server(id)).unwrap());
                assert_committed(committer, &mut other);
            });
        }
    });
}

/// The lock's own thread may learn the outcome first, so several programs try.
#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_write_takes_its_lock_again_after_an_unlock_that_timed_out() {
    let cluster = TestCluster::start(2);
    let detour = Detour::new(&cluster);
    let mut writers = ["a", "b", "c", "d", "e", "f"].map(|volume| {
        cluster.onecopy(&format!("volume create {volume} --size 8MiB")).ok();
        let mut python = python_with(include_str!("unlock_in_doubt.py"), &detour.file, volume);
        let mut writer = Process(python.stderr(Stdio::inherit()).spawn().unwrap());
        writer.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        writer
    });
    detour.lose_answers();
    writers.iter_mut().for_each(|it| writeln!(it.0.stdin.as_mut().unwrap()).unwrap());
    thread::sleep(Options::default().timeout + Duration::from_secs(2));
    detour.release();
    assert_eq!(writers.map(answer_of), ["committed\n"; 6]);
}

/// Has more nodes write to the control block's shard than it keeps receipts for.
fn displace_receipts(cluster: &TestCluster) {
    const THREADS: usize = 32;
    let map = Control::new(cluster.file()).map().unwrap();
    // Block 1 is unused, and in that shard.
    let addr = BlockAddr::new(map.volumes.named("db").unwrap().id, 1);
    let (primary, shard) = (map.locate(addr).primary.unwrap().server, map.locate(addr).shard);
    let write = Action::Write(session::Write {
        number: 1,
        confirmed_below: 1,
        moment: 0,
        retry_after: None,
        keeps_frame: Default::default(),
        heard: Default::default(),
        if_version: None,
        sequence: Default::default(),
        placement: Placement::Uncached,
        content: Some(Content::of(&[1; 8192])),
    });
    // One handshake each, where the library's nodes would make several.
    let (file, table) = (cluster.file(), Wire::lanes_of(cluster.file(), primary));
    let (credential, route) =
        (file.client_credential().unwrap(), table.route_to(table.lane_of(shard)));
    let write_once = |_| {
        let mut wire = Wire::dial(file, primary, &credential);
        let caller =
            Caller::Node { node: NodeId(rand::random()), dial: 1, label: String::new(), route };
        wire.send(&Hello { build: Build::THIS, cluster: file.id, epoch: None, caller });
        assert!(matches!(wire.receive(), Greeting::Welcome(..)));
        RawNode { wire, map: map.clone(), addr }.ask(write).unwrap();
    };
    let each = Receipts::MAX_WRITERS / THREADS + 1;
    thread::scope(|scope| {
        (0..THREADS).for_each(|_| _ = scope.spawn(|| (0..each).for_each(write_once)));
    });
}

/// What makes the accounts, and what deletes them.
type Stage = (fn() -> (TestCluster, Shell), fn(&Path, &str) -> Process);
const WITH_JOURNAL: Stage = (|| bank(""), committer);
const WITHOUT_JOURNAL: Stage = (small_accounts, lone_committer);

/// Cuts a committer off with `cut` as it empties its journal, until its lock is broken and the shard
/// has forgotten its receipts. `meanwhile` follows that. Gives whether it committed, and what
/// `hear` gets from it.
fn commit_in_doubt(
    (accounts, committer): Stage,
    cut: fn(&Detour),
    meanwhile: fn(&TestCluster),
    hear: fn(Process) -> String,
) -> (bool, String) {
    let (cluster, mut other) = accounts();
    let detour = Detour::new(&cluster);
    let mut committer = committer(&detour.file, "asks");
    committer.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    cut(&detour);
    writeln!(committer.0.stdin.as_mut().unwrap()).unwrap();
    let has_committed = other.run("SELECT count(*) FROM accounts;") == "0";
    displace_receipts(&cluster);
    meanwhile(&cluster);
    detour.release();
    (has_committed, hear(committer))
}

/// A renewal of the lock may be the first to lose its answer, and hold the commit up. `attempt`
/// says whether the commit was.
fn until_the_commit_is_cut(mut attempt: impl FnMut() -> bool) {
    const TRIES: usize = 20;
    assert!((0..TRIES).any(|_| attempt()), "a renewal came first in each of {TRIES} tries");
}

fn assert_lost_answer_is_learnt(stage: Stage, meanwhile: fn(&TestCluster)) {
    until_the_commit_is_cut(|| {
        let (has_committed, said) =
            commit_in_doubt(stage, Detour::lose_answers, meanwhile, answer_of);
        assert_eq!(said == "committed\n", has_committed, "the answer is untrue: {said}");
        has_committed
    });
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_whose_credential_is_revoked_under_it_waits_for_the_next_one() {
    until_the_commit_is_cut(|| {
        let (cluster, mut other) = bank("");
        let issue = || cluster.onecopy("credential issue node app --volumes db").json();
        let (detour, issued) = (Detour::new(&cluster), issue());
        let text = fs::read_to_string(&detour.file).unwrap();
        fs::write(&detour.file, format!("credential = {}\n{text}", issued["file"])).unwrap();
        let mut committer = committer(&detour.file, "asks");
        committer.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        detour.lose_answers();
        writeln!(committer.0.stdin.as_mut().unwrap()).unwrap();
        let has_committed = other.run("SELECT count(*) FROM accounts;") == "0";
        if has_committed {
            cluster.onecopy("credential revoke").arg(issued["serial"].as_str().unwrap()).ok();
            detour.release();
            let (mut log, mut said) =
                (BufReader::new(committer.0.stderr.take().unwrap()), String::new());
            log.read_line(&mut said).unwrap();
            issue();
            assert_committed(committer, &mut other);
            assert!(said.contains("waits to learn its outcome"), "{said}");
        }
        has_committed
    });
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_whose_answer_and_receipt_are_lost_leaves_the_next_journal_alone() {
    until_the_commit_is_cut(|| {
        let (cluster, mut other) = bank("CREATE TABLE ballast AS SELECT zeroblob(6000000) AS b;");
        let detour = Detour::new(&cluster);
        let mut committer = lone_committer(&detour.file, "asks");
        committer.0.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
        detour.lose_answers();
        writeln!(committer.0.stdin.as_mut().unwrap()).unwrap();
        if other.run("SELECT count(*) FROM accounts;") != "0" {
            return false;
        }
        let change = "PRAGMA cache_size = 9999; BEGIN; UPDATE ballast SET b = randomblob(6000000);";
        assert_eq!(other.run(change), "");
        displace_receipts(&cluster);
        detour.release();
        assert_eq!(answer_of(committer), "committed\n");
        let control = cluster.client(0).volume("db").unwrap().scan(0).unwrap();
        assert_ne!(number_in(&control[..], JOURNAL_LENGTH), 0);
        assert_eq!(other.run("ROLLBACK; PRAGMA integrity_check;"), "ok");
        true
    });
}

fn die_in_a_transaction(cluster: &TestCluster) {
    let mut shell = Shell::open(cluster.file_path());
    let spill = "INSERT INTO transfers SELECT value FROM generate_series(1, 50000);";
    assert_eq!(shell.run(&format!("PRAGMA cache_size = 8; BEGIN; {spill}")), "");
    signal(shell.pid(), Signal::KILL);
    assert_eq!(Shell::open(cluster.file_path()).run("SELECT count(*) FROM transfers;"), "0");
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_whose_answer_and_receipt_are_lost_stands_though_a_later_writer_died() {
    assert_lost_answer_is_learnt(WITH_JOURNAL, die_in_a_transaction);
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_whose_answer_and_receipt_are_lost_stands_though_two_later_writers_died() {
    assert_lost_answer_is_learnt(WITH_JOURNAL, |cluster| {
        (0..2).for_each(|_| die_in_a_transaction(cluster))
    });
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_that_never_arrived_fails_though_its_journal_is_gone() {
    let (has_committed, said) = commit_in_doubt(WITH_JOURNAL, Detour::hold, |_| (), answer_of);
    assert_eq!((has_committed, &*said), (false, "disk I/O error\n"));
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_that_never_arrived_fails_though_two_later_writers_died() {
    let two_die = |cluster: &TestCluster| (0..2).for_each(|_| die_in_a_transaction(cluster));
    let (has_committed, said) = commit_in_doubt(WITH_JOURNAL, Detour::hold, two_die, answer_of);
    assert_eq!((has_committed, &*said), (false, "disk I/O error\n"));
}

/// Its writer is ousted either way, as it keeps the lock until its blocks are in place.
#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_that_stored_no_journal_also_learns_that_it_stands() {
    assert_lost_answer_is_learnt(WITHOUT_JOURNAL, die_in_a_transaction);
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn or_that_it_never_arrived() {
    let (has_committed, said) =
        commit_in_doubt(WITHOUT_JOURNAL, Detour::hold, die_in_a_transaction, answer_of);
    assert_eq!((has_committed, &*said), (false, "disk I/O error\n"));
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn a_commit_whose_outcome_is_forgotten_gives_no_result() {
    // As if so many had been ousted that their record had come round.
    let forget = |cluster: &TestCluster| {
        die_in_a_transaction(cluster);
        cluster.client(0).volume("db").unwrap().discard(2).unwrap();
    };
    let hear = |mut committer: Process| {
        let mut log = String::new();
        BufReader::new(committer.0.stderr.take().unwrap()).read_line(&mut log).unwrap();
        committer.0.kill().unwrap();
        log + &answer_of(committer)
    };
    // Otherwise a renewal of the lock was held first, and the commit was never sent.
    let mut tries = (0..3).map(|_| commit_in_doubt(WITH_JOURNAL, Detour::hold, forget, hear).1);
    let said = tries.find(|said| !said.contains("another took its lock")).unwrap();
    assert!(said.ends_with("end this process, and look at the database\n"), "{said}");
}

/// They are for the three locks, the journal's length, the commit and the unlock. Renewals add some.
#[test]
#[ignore = "needs sqlite3"]
fn a_lone_writers_commit_writes_the_control_block_six_times() {
    let (cluster, mut shell) = bank("");
    let volume = cluster.client(0).volume("db").unwrap();
    let mut control_writes = || {
        assert_eq!(shell.run("BEGIN; SELECT 1 FROM transfers WHERE 0;"), "");
        let before = number_in(&volume.scan(0).unwrap()[..], FIRST_BEAT);
        assert_eq!(shell.run("INSERT INTO transfers VALUES (NULL); COMMIT;"), "");
        assert_eq!(shell.run("BEGIN; SELECT 1 FROM transfers WHERE 0;"), "");
        let after = number_in(&volume.scan(0).unwrap()[..], FIRST_BEAT);
        assert_eq!(shell.run("COMMIT;"), "");
        after - before
    };
    let began = Instant::now();
    while control_writes() > 6 {
        assert!(began.elapsed() < PATIENCE);
    }
}

const JOURNAL_LENGTH: usize = 1;
/// Seven numbers for the files, a count and the holder's id come first.
pub const FIRST_BEAT: usize = 9;

pub fn number_in(control: &[u8], place: usize) -> u64 {
    let bytes = control[16..].split_inclusive(|&byte| byte < 128).nth(place).unwrap();
    bytes.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 127))
}
