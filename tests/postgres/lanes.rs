//! So many clients that the agent uses all its lanes.

use std::{fs, thread};

use crate::faults::ACCOUNTS_UNLIKE_THEIR_HISTORY;
use crate::site::Site;

/// A few pages are hot, and there are hardly more buffers than clients pin. So a page is often
/// read while its write or its eviction is still with another lane.
const TRANSFER: &str = "\\set aid random_zipfian(1, 1600, 1.01) * 61
    \\set other random(1, 100000)
    WITH paid AS (UPDATE pgbench_accounts SET abalance = abalance + 1 WHERE aid = :aid)
        INSERT INTO pgbench_history (aid, delta) VALUES (:aid, 1);
    SELECT sum(abalance) FROM pgbench_accounts WHERE aid BETWEEN :other AND :other + 200;";

#[test]
#[ignore = "needs PostgreSQL"]
fn lanes_that_race_for_hot_pages_lose_no_update_and_leave_one_copy() {
    let site = Site::new("4GiB");
    let postgres = site.set_up("shared_buffers = 2MB\nsynchronous_commit = off");
    site.sh("pgbench --initialize --quiet db");
    fs::write(site.path("transfer"), TRANSFER).unwrap();
    let mut pgbench = site.command("pgbench -n -c 32 -j 2 -t 400 -f transfer db");
    let load = thread::spawn(move || crate::site::ok(&mut pgbench));
    while !load.is_finished() {
        site.assert_audit_is_clean();
    }
    load.join().unwrap();

    assert_eq!(site.sql("SELECT sum(abalance) FROM pgbench_accounts"), "12800");
    assert_eq!(site.sql(ACCOUNTS_UNLIKE_THEIR_HISTORY), "0");
    site.assert_amcheck_is_clean();
    assert!(site.stat("reads_from_writes") > 0 && site.stat("ram_hits") > 0);
    let agent = postgres.child("onecopy-postgres-agent").as_raw_nonzero();
    let turns = site.sh(&format!(
        "cd /proc/{agent}/task; grep -lx lane */comm | sed s/comm/schedstat/ | xargs cut -d' ' -f3"
    ));
    assert!(turns.lines().any(|it| it.parse::<u64>().unwrap() > 10), "no other lane ran: {turns}");
}
