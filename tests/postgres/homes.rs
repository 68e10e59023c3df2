//! A tablespace stays where it was made: in files, or on one volume.

use std::fs;

use onecopy_client::{EngineOptions, EngineVolume};
use rustix::process::Signal;

use crate::common::eventually;
use crate::instance::{FIRST, Instance};
use crate::site::{Site, fails, ok};

const COUNTS: &str = "SELECT count(*) FROM in_files; SELECT count(*) FROM in_tablespace";
const ALL: &str = "100001\n100001";

fn sql(site: &Site, statements: &str) -> String {
    ok(&mut site.psql(FIRST, "postgres", statements))
}

/// Starts an instance with a table in the tablespace `files`, and one on the volume.
fn set_up(site: &Site) -> Instance {
    site.initdb(FIRST, "autovacuum = off");
    let postgres = Instance::start(site, FIRST);
    for name in ["files", "tablespace"] {
        site.sh(&format!("mkdir -p {name}"));
        let location = site.path(name);
        sql(site, &format!("CREATE TABLESPACE \"{name}\" LOCATION '{}'", location.display()));
        let rows = "SELECT generate_series(0, 100000) AS n";
        sql(site, &format!("CREATE TABLE in_{name} TABLESPACE \"{name}\" AS {rows}"));
    }
    postgres
}

/// After `slip`, the start is refused, and has changed neither a file nor the volume's attachment.
#[track_caller]
fn assert_refused_after(site: &Site, slip: &str, cause: &[&str], repair: &str) {
    let files = "find data-* files tablespace -type f ! -name postmaster.pid | sort | xargs cksum";
    let state = || (site.sh(files), site.cluster.onecopy("volume list").json());
    site.sh(slip);
    let before = state();
    site.assert_refused(FIRST, cause);
    assert_eq!(state(), before);
    site.sh(repair);
}

fn assert_every_slip_is_refused(site: &Site) {
    let (added, lost) = (["made in local files", "use_onecopy"], ["use_onecopy\" is missing"]);
    assert_refused_after(site, "touch files/use_onecopy", &added, "rm files/use_onecopy");
    assert_refused_after(site, "rm tablespace/use_onecopy", &lost, "touch tablespace/use_onecopy");
    let edit = |how| format!("sed -i '{how}' data-{FIRST}/postgresql.auto.conf");
    let unloaded = ["on a onecopy volume", "shared_preload_libraries"];
    assert_refused_after(site, &edit("s/^shared_pre/#&/"), &unloaded, &edit("s/^#//"));
    let stamp = format!("data-{FIRST}/onecopy_stamp");
    let [away, back] = [format!("mv {stamp} stamp"), format!("mv stamp {stamp}")];
    assert_refused_after(site, &away, &["has lost onecopy_stamp"], &back);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_start_that_would_look_in_the_wrong_place_is_refused_and_changes_nothing() {
    let site = Site::new("1GiB");
    // Recovery has the most to lose.
    set_up(&site).end(Signal::QUIT);
    assert_every_slip_is_refused(&site);
    let (unmount, mount) = ("mv tablespace away; mkdir tablespace", "mv -T away tablespace");
    assert_refused_after(&site, unmount, &["its directory", "is missing"], mount);

    site.sh(&format!("rm -r data-{FIRST}/onecopy_tablespaces"));
    assert_every_slip_is_refused(&site);
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, COUNTS), ALL);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_marker_that_changes_under_a_running_instance_changes_nothing() {
    let site = Site::new("1GiB");
    let mut postgres = set_up(&site);
    site.sh("mv tablespace/use_onecopy files");
    sql(&site, "INSERT INTO in_files VALUES (1); INSERT INTO in_tablespace VALUES (1)");
    postgres.crash(&site, "checkpointer");
    assert_eq!(sql(&site, COUNTS), "100002\n100002");
    postgres.end(Signal::INT);
    site.sh("mv files/use_onecopy tablespace");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, COUNTS), "100002\n100002");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_volume_that_was_swapped_shrunk_or_made_anew_is_refused() {
    let site = Site::new("1GiB");
    // Before any checkpoint, the directory's last stamp but one was that of a blank volume.
    set_up(&site).end(Signal::QUIT);
    site.cluster.onecopy("volume create used --size 1GiB").ok();
    let edit = |how| format!("sed -i '{how}' data-{FIRST}/postgresql.auto.conf");
    let [there, back] = ["s/= pg$/= used/", "s/= used$/= pg/"].map(edit);
    assert_refused_after(&site, &there, &["has used another volume"], &back);

    eventually("it is detached", || {
        site.cluster.onecopy("volume detach pg").output().status.success()
    });
    site.cluster.onecopy("volume resize pg --size 1MiB --yes").ok();
    assert_refused_after(&site, "true", &["is smaller than"], "true");
    site.cluster.onecopy("volume delete pg --yes").ok();
    site.cluster.onecopy("volume create pg --size 1GiB").ok();
    assert_refused_after(&site, "true", &["has used another volume"], "true");
    site.adopt(FIRST);
    assert_refused_after(&site, "true", &["does not go with this data directory"], "true");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_dropped_tablespace_frees_its_directory_and_the_instance() {
    let site = Site::new("1GiB");
    let mut postgres = set_up(&site);
    let guard = site.path(&format!("data-{FIRST}/recovery.conf"));
    assert!(guard.exists(), "a PostgreSQL without the patch could start");
    let create =
        format!("CREATE TABLESPACE again LOCATION '{}'", site.path("tablespace").display());
    sql(&site, "DROP TABLE in_tablespace; DROP TABLESPACE \"tablespace\"");
    sql(&site, &format!("{create}; DROP TABLESPACE again"));
    site.sh("rm tablespace/use_onecopy");
    sql(&site, &format!("{create}; CREATE TABLE in_tablespace TABLESPACE again AS TABLE in_files"));
    postgres.crash(&site, "checkpointer");
    assert_eq!(sql(&site, COUNTS), ALL);
    postgres.end(Signal::INT);

    site.set(FIRST, "shared_preload_libraries = ''");
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, COUNTS), ALL);
    assert!(!guard.exists());
    site.sh("mkdir marked; touch marked/use_onecopy");
    let create = format!("CREATE TABLESPACE m LOCATION '{}'", site.path("marked").display());
    fails(&mut site.psql(FIRST, "postgres", &create), &["shared_preload_libraries"]);
}

/// Takes away all that version 0.2.0 did not write. The volume stays attached.
fn go_back_to_format_1(site: &Site) {
    let path = site.path(&format!("data-{FIRST}/onecopy_stamp"));
    let record: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    let stamps = record["stamps"].as_array().unwrap().iter();
    let lines = stamps.map(|stamp| format!("{}\n", stamp.as_str().unwrap()));
    fs::write(path, lines.collect::<String>()).unwrap();
    site.sh(&format!(
        "rm -rf tablespace/onecopy_checkpoint data-{FIRST}/onecopy_tablespaces data-{FIRST}/recovery.conf"
    ));
    eventually("the witness blocks are gone", || {
        let volume = EngineVolume::open(site.cluster.file(), "pg", EngineOptions::default());
        volume.and_then(|it| it.discard_range(2..4).map(|()| it.close())).is_ok()
    });
}

#[test]
#[ignore = "needs PostgreSQL"]
fn an_instance_of_format_1_opens_whole_and_gains_the_checks() {
    let site = Site::new("1GiB");
    set_up(&site).end(Signal::QUIT);
    go_back_to_format_1(&site);
    assert_every_slip_is_refused(&site);
    let postgres = Instance::start(&site, FIRST);
    assert_eq!(sql(&site, COUNTS), ALL);
    postgres.end(Signal::INT);

    assert_every_slip_is_refused(&site);
    site.sh(&format!("cp -a data-{FIRST} data-{}", FIRST + 1));
    site.assert_refused(FIRST + 1, &["is a copy"]);
}
