//! A stock instance, or one of an earlier release, comes onto its volume whole.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::thread;
use std::time::Duration;

use onecopy_client::{BLOCK_SIZE, Placement::Uncached};
use rustix::process::Signal;
use serde_json::json;

use crate::common::eventually;
use crate::instance::{AGENT, FIRST, Instance};
use crate::site::{Site, fails};

const SUMS: &str = "SELECT sum(n) FROM plain; SELECT sum(n) FROM fast; SELECT sum(n) FROM files";
const ALL: &str = "1250025000\n1250025001\n1250025000";
const STAMP: &str = "0123456789abcdef0123456789abcdef";

/// Makes an instance without the extension, with a table in each of three tablespaces. Returns the
/// OID of `fast`.
fn run_on_files(site: &Site, end: Signal) -> u32 {
    site.initdb(FIRST, "shared_preload_libraries = pg_stat_statements\nonecopy.volume = ''");
    let postgres = Instance::start(site, FIRST);
    site.sh("createdb db; mkdir fast files");
    site.sql("CREATE TABLE plain AS SELECT generate_series(1, 50000) AS n");
    for name in ["fast", "files"] {
        site.sql(&format!(
            "CREATE TABLESPACE {name} LOCATION '{}'; SET default_tablespace = {name};
             CREATE TABLE {name} AS TABLE plain; CREATE INDEX ON {name} (n)",
            site.path(name).display()
        ));
    }
    site.sql("CHECKPOINT; INSERT INTO fast VALUES (1)");
    let oid = site.sql("SELECT oid FROM pg_tablespace WHERE spcname = 'fast'");
    postgres.end(end);
    oid.parse().unwrap()
}

/// Leaves the directories and the volume as a release with this format of the stamp did.
fn run_an_earlier_release(site: &Site, format: u32, end: Signal) {
    let oid = run_on_files(site, end);
    site.set(FIRST, "shared_preload_libraries = onecopy\nonecopy.volume = pg");
    let volume = site.attach();
    let write = |block, bytes: &[u8]| volume.write(block, bytes, Uncached).unwrap().version;
    let mut table = vec![[0; 4]];
    for path in site.sh("find fast -type f -size +0").lines() {
        let [.., database, name] = Vec::from_iter(path.split('/'))[..] else { unreachable!() };
        let (relation, fork) = name.strip_suffix("_fsm").map_or((name, 0), |it| (it, 1));
        let pages = fs::read(site.path(path)).unwrap();
        for (index, extent) in (0..).zip(pages.chunks(128 * BLOCK_SIZE)) {
            let first = table.len() as u64 * 128;
            (first..).zip(extent.chunks(BLOCK_SIZE)).for_each(|(at, page)| _ = write(at, page));
            let [database, relation] = [database, relation].map(|it| it.parse().unwrap());
            table.push([oid, database, relation, (4 + fork) << 28 | index]);
        }
        let file = File::create(site.path(path)).unwrap();
        file.write_all_at(b"This file's pages are on a onecopy volume.\n", 0).unwrap();
        file.set_len(pages.len() as u64).unwrap();
    }
    table.resize(512, [0; 4]);
    write(0, &Vec::from_iter(table.as_flattened().iter().flat_map(|it| it.to_le_bytes())));
    let label =
        format!("{:BLOCK_SIZE$}", format!("onecopy for PostgreSQL, format 1, stamp {STAMP}"));
    write(1, label.as_bytes());

    site.sh(&format!("touch fast/use_onecopy; echo 'blank\n{STAMP}' >data-{FIRST}/onecopy_stamp"));
    if format == 2 {
        let id = onecopy_cluster::Control::new(site.cluster.file()).volume("pg").unwrap().id;
        let record = json!({
            "format": 2, "stamps": ["earlier", STAMP], "witness": [3, write(3, label.as_bytes())],
            "volume": [site.cluster.file().id, id], "place": {"path": "/on/another/host"},
            "blocks": volume.blocks(), "is_adopted": false, "tablespaces": {oid.to_string(): ["last"]},
        });
        site.sh(&format!(
            "printf last >fast/onecopy_checkpoint; cd data-{FIRST}; echo '{record}' >onecopy_stamp
             mkdir onecopy_tablespaces; touch onecopy_tablespaces/{oid}.volume
             echo '# A tablespace is on a onecopy volume.  This file keeps' >recovery.conf"
        ));
    }
}

fn assert_is_whole_on_the_volume(site: &Site) {
    let postgres = Instance::start(site, FIRST);
    site.sh("rm -r fast files");
    assert_eq!(site.sql(SUMS), ALL);
    let _postgres = site.lose_host(postgres, Signal::KILL);
    assert_eq!(site.sql(SUMS), ALL);
    site.assert_amcheck_is_clean();
}

#[test]
#[ignore = "needs PostgreSQL"]
fn one_command_moves_a_stock_instance_and_a_full_volume_leaves_it_as_it_was() {
    let site = Site::new("32MiB");
    run_on_files(&site, Signal::INT);
    let line = format!("{AGENT} move --cluster cluster.toml --volume pg data-{FIRST}");
    fails(&mut site.command(&line), &["the volume is full"]);
    let postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql(&format!("VACUUM FULL plain; {SUMS}")), ALL);
    fails(&mut site.command(&line), &["stop the PostgreSQL"]);
    postgres.end(Signal::INT);

    site.sh(&format!("cp -a data-{FIRST} data-{}", FIRST + 1));
    site.cluster.onecopy("volume resize pg --size 4GiB").ok();
    site.sh(&line);
    let libraries = site.sh(&format!("postgres -D data-{FIRST} -C shared_preload_libraries"));
    assert_eq!(libraries, "pg_stat_statements, onecopy");
    assert_is_whole_on_the_volume(&site);
    site.set(FIRST + 1, "shared_preload_libraries = onecopy\nonecopy.volume = pg");
    site.sh(&format!("rm data-{}/pg_tblspc/*", FIRST + 1));
    site.assert_refused(FIRST + 1, &["belongs to another data directory"]);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_directory_that_ran_on_its_files_after_the_move_keeps_them() {
    let site = Site::new("4GiB");
    run_on_files(&site, Signal::INT);
    let line = |to| format!("{AGENT} move --cluster cluster.toml --volume {to} data-{FIRST}");
    site.sh(&format!("{0}; {0}; rm data-{FIRST}/recovery.conf", line("pg")));
    site.set(FIRST, "shared_preload_libraries = ''");
    let postgres = Instance::start(&site, FIRST);
    site.sql("CREATE TABLE later AS SELECT 7");
    postgres.end(Signal::INT);

    fails(&mut site.command(&line("pg")), &["has run on its own files"]);
    site.cluster.onecopy("volume create used --size 4GiB").ok();
    site.sh(&line("used"));
    let _postgres = Instance::start(&site, FIRST);
    assert_eq!(site.sql("TABLE later"), "7");
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_stopped_instance_of_format_1_converts_and_its_copy_then_stays_away() {
    let site = Site::new("4GiB");
    run_an_earlier_release(&site, 1, Signal::INT);
    site.sh(&format!("cp -a data-{FIRST} data-{}", FIRST + 1));
    Instance::start(&site, FIRST).end(Signal::INT);
    site.assert_refused(FIRST + 1, &["does not go with this data directory"]);
    assert_is_whole_on_the_volume(&site);
}

#[test]
#[ignore = "needs PostgreSQL"]
fn a_killed_instance_of_format_2_converts_through_mistakes_and_crashes() {
    let site = Site::new("4GiB");
    run_an_earlier_release(&site, 2, Signal::KILL);
    for (path, cause) in [
        ("fast", "is on the volume, but its directory"),
        ("files", "is missing or empty"),
        ("fast/onecopy_checkpoint", "is not from this data directory's last checkpoint"),
        (&format!("data-{FIRST}/onecopy_stamp"), "has lost onecopy_stamp"),
    ] {
        site.sh(&format!("mv {path} away"));
        site.assert_refused(FIRST, &[cause]);
        site.sh(&format!("mv away {path}"));
    }

    // Each crash comes later, until one is past the conversion.
    let mut delay = Duration::from_millis(20);
    while !site.path(&format!("data-{FIRST}/onecopy_run")).exists() {
        fs::remove_file(site.path(&format!("log-{FIRST}"))).unwrap();
        let mut postgres = Instance::launch(&site, FIRST, site.postgres(FIRST));
        eventually("it has begun", || !postgres.log().is_empty());
        thread::sleep(delay);
        assert!(!postgres.has_ended());
        postgres.leave_orphans();
        delay *= 3;
    }
    eventually("its processes are gone", || Instance::try_start(&site, FIRST, &[]).is_some());
    assert_is_whole_on_the_volume(&site);
}
