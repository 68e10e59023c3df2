//! Instances that an earlier release has left start whole. `tests/stored/make_postgres.py` made them.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use onecopy_launch::Spec;
use rustix::process::{Signal, kill_process};

use crate::common::{TestCluster, eventually, scratch};
use crate::instance::{AGENT, FIRST, Instance};
use crate::site::{Site, fails, ok, run};

const STORED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/stored");
const STATE: &str = "SELECT count(*), sum(n) FROM fast; SELECT sum(n) FROM plain;
    SELECT sum(n) FROM late; SELECT gid FROM pg_prepared_xacts";

/// The release's cluster, whose upgrade is not finalized, with a new volume of 1 GiB.
pub fn site_of(release: &str) -> Site {
    let (dir, archive) = (scratch(), format!("{STORED}/postgres-{release}.tar.xz"));
    ok(Command::new("tar").current_dir(&dir).args(["--no-same-owner", "-xpf", &archive]));
    Site::on(TestCluster::in_dir(dir, &Spec::default()), "1GiB")
}

/// The same, with the directories of the instance that came to this `end`.
fn unpack(release: &str, end: &str) -> Site {
    let site = site_of(release);
    site.allow_volumes(&[end.into()]);
    let tablespace = format!("tablespace-{end}");
    for (from, to) in
        [(&format!("data-{end}"), &format!("data-{FIRST}")), (&tablespace, &tablespace)]
    {
        site.copy(&site.cluster.dir().join(from), to);
    }
    site
}

fn assert_starts_whole(site: &Site, end: &str) {
    let postgres = Instance::start(site, FIRST);
    assert_eq!(site.sql(STATE), "20000|159990000\n112507500\n500500\nopen");
    let log = postgres.log();
    assert_eq!(log.contains("redo starts"), end != "stopped", "{log}");
    // The record's first segment is whole, so PostgreSQL marks the rest as missing.
    let marks = "for it in pg_wal/0*; do pg_waldump -r XLOG $it || :; done";
    let marks = site.sh(&format!("cd data-{FIRST}; {marks}"));
    assert_eq!(marks.contains("OVERWRITE_CONTRECORD"), end == "torn", "{marks}");
    site.sql("ALTER EXTENSION onecopy UPDATE; COMMIT PREPARED 'open'");

    postgres.end(Signal::KILL);
    fs::remove_dir_all(site.path(&format!("tablespace-{end}"))).unwrap();
    site.rebuild(FIRST, end);
    let _postgres = Instance::start(site, FIRST);
    assert_eq!(site.sql(STATE), "20000|159990000\n112507500\n500507");
    site.assert_amcheck_is_clean();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_instance_that_crashes_under_another_releases_files_ends_and_says_why() {
    let site = Site::new("4GiB");
    let mut postgres = site.set_up("");
    site.sql("CREATE TABLE t AS SELECT generate_series(1, 1000) AS n");
    let agent = site.path("install/bin/onecopy-postgres-agent");
    // The new agent gets the arguments that a postmaster of 0.5.0 gives.
    fs::rename(&agent, agent.with_extension("new")).unwrap();
    let script = "#!/bin/sh\nexec \"$0.new\" \"$1\" \"$2\" \"$3\" \"$4\"\n";
    fs::write(&agent, script).unwrap();
    fs::set_permissions(&agent, Permissions::from_mode(0o755)).unwrap();

    kill_process(postgres.child("checkpointer"), Signal::KILL).unwrap();
    eventually("PostgreSQL has ended", || postgres.has_ended());
    assert!(postgres.log().contains("of another release"), "{}", postgres.log());

    fs::rename(agent.with_extension("new"), &agent).unwrap();
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("SELECT sum(n) FROM t"), "500500");
}

/// The stored instance has run since a rollback, and then got its slot and the snapshot `fed@later`.
fn changes_after_rebuild(site: &Site, gone_back: &str) -> Result<String, String> {
    site.allow_volumes(&["fed".into()]);
    let rebuild = format!("{AGENT} rebuild --cluster cluster.toml --volume fed data-{FIRST}");
    // A refusal leaves nothing that the next try could take for an answer.
    for _ in 0..2 {
        fails(&mut site.command(&rebuild), &["--gone-back yes", "--gone-back no"]);
    }
    site.sh(&format!("{rebuild} --gone-back {gone_back}"));
    Instance::start(site, FIRST).end(Signal::INT);
    // From now on the volume tells.
    site.rebuild(FIRST, "fed");
    let _postgres = Instance::start(site, FIRST);
    let changes = "SELECT count(*) FROM pg_logical_slot_peek_changes('feed', null, null)";
    run(&mut site.psql(FIRST, "postgres", changes))
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_rollback_from_before_the_last_run_of_0_6_0_costs_no_slot() {
    assert_eq!(changes_after_rebuild(&site_of("0.6.0-fed"), "no"), Ok("3".into()));
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_rollback_to_a_snapshot_of_0_6_0_leaves_no_slot_valid() {
    let site = site_of("0.6.0-fed");
    eventually("the upgrade is finalized", || {
        site.cluster.onecopy("upgrade finalize").output().status.success()
    });
    site.cluster.onecopy("snapshot rollback fed@later --yes").ok();
    let refusal = changes_after_rebuild(&site, "yes").unwrap_err();
    assert!(refusal.contains("slot"), "{refusal}");
}

macro_rules! ends {
    ($($end:ident)*) => {$(
        mod $end {
            use super::*;

            const END: &str = stringify!($end);

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn an_instance_of_0_3_0_starts_whole() {
                assert_starts_whole(&unpack("0.3.0", END), END);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn an_instance_of_0_4_0_starts_whole() {
                assert_starts_whole(&unpack("0.4.0", END), END);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn a_volume_of_0_4_0_is_rebuilt_whole() {
                let site = unpack("0.4.0", END);
                site.rebuild(FIRST, END);
                assert_starts_whole(&site, END);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn an_instance_of_0_5_0_starts_whole() {
                assert_starts_whole(&unpack("5f34b55b", END), END);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn a_volume_of_0_5_0_is_rebuilt_whole() {
                let site = unpack("5f34b55b", END);
                site.rebuild(FIRST, END);
                assert_starts_whole(&site, END);
            }

            #[test]
            #[ignore = "needs PostgreSQL"]
            fn an_instance_of_0_6_0_starts_whole() {
                assert_starts_whole(&unpack("0.6.0", END), END);
            }
        }
    )*};
}

ends!(stopped killed torn);
