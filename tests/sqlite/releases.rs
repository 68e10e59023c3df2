//! Databases that earlier releases stored open whole. `archives/make.py` makes a release's archive.

use std::fs;
use std::process::Command;

use onecopy_client::{BLOCK_SIZE, Placement};
use rustix::process::Signal;

use crate::common::TestCluster;
use crate::read_only::read_only;
use crate::shell::{Shell, signal};

const ARCHIVES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/sqlite/archives");

fn assert_whole(shell: &mut Shell) {
    let check = "PRAGMA integrity_check; SELECT count(*) >= 300, count(*) = max(user_version)
                 FROM notes, pragma_user_version WHERE body = printf('%1000d', id);";
    assert_eq!(shell.run(check), "ok\n1|1");
}

fn load(release: &str, layout: u8, name: &str) -> TestCluster {
    let cluster = TestCluster::start(2);
    let mut tar = Command::new("tar");
    tar.args([
        "--extract",
        "--no-same-owner",
        "--file",
        &format!("{ARCHIVES}/{release}.tar.gz"),
        name,
    ]);
    assert!(tar.current_dir(cluster.dir()).status().unwrap().success());
    let image = fs::read(cluster.dir().join(name)).unwrap();
    assert_eq!(image.strip_prefix(b"onecopy sqlite\n").unwrap()[0], layout);
    cluster.onecopy("volume create db --size 4MiB").ok();
    let volume = cluster.client(0).volume("db").unwrap();
    volume.write_many((0..).zip(image.chunks(BLOCK_SIZE)), Placement::Uncached).unwrap();
    cluster
}

fn check(release: &str, layout: u8) {
    for name in ["closed", "killed", "full-closed", "full-killed"] {
        let cluster = load(release, layout, name);
        let mut reader = read_only(&cluster);
        assert_whole(&mut reader);
        // This snapshot lasts through the recovery, the change of layout and a commit.
        assert_eq!(reader.run("BEGIN; SELECT min(id) FROM notes;"), "1");
        let mut writer = Shell::open(cluster.file_path());
        assert_whole(&mut writer);
        assert_eq!(writer.run("UPDATE notes SET body = printf('%1000d', 0) WHERE id = 299;"), "");
        assert_whole(&mut reader);
        // In a full volume, this journal needs the ring's room.
        let rewrite = "UPDATE notes SET body = printf('%1000d', VALUE) WHERE id < 1800;";
        let [blank, mend] = ["-1", "id"].map(|value| rewrite.replace("VALUE", value));
        assert_eq!(
            writer.run(&format!("{blank} {mend} PRAGMA cache_size = 8; BEGIN; {blank}")),
            ""
        );
        signal(writer.pid(), Signal::KILL);
        assert_eq!(reader.run("COMMIT;"), "");
        assert_whole(&mut reader);
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_0_2_0_do() {
    check("0.2.0", 1);
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_317d1f6_do() {
    check("317d1f6", 1);
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_0_3_0_do() {
    check("0.3.0", 1);
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_0_4_0_do() {
    check("0.4.0", 2);
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_0_5_0_do() {
    check("5f34b55b", 2);
}

#[test]
#[ignore = "needs sqlite3"]
fn those_of_0_6_0_do() {
    check("0.6.0", 2);
}

#[test]
#[ignore = "needs sqlite3"]
fn so_does_one_whose_last_commit_0_6_0_left_unfinished() {
    let cluster = load("0.6.0", 3, "unfinished");
    assert_whole(&mut read_only(&cluster));
    let shrink = || cluster.onecopy("volume resize db --size 3MiB --yes");
    shrink().fails("has the last commit of an SQLite extension");
    let mut writer = Shell::open(cluster.file_path());
    assert_eq!(writer.run("CREATE TABLE later (id);"), "");
    shrink().ok();
    assert_whole(&mut writer);
}

#[test]
#[ignore = "needs sqlite3"]
fn such_a_commit_is_missed_if_a_shrink_by_0_6_0_has_cut_it_off() {
    let cluster = load("0.6.0", 3, "unfinished");
    cluster.client(0).volume("db").unwrap().discard_range(384..512).unwrap();
    let (mut shell, said) = Shell::try_open(cluster.file_path(), "db");
    let said = said + &shell.run("SELECT count(*) FROM notes;");
    assert!(said.contains("lacks blocks of the database's last commit"), "{said}");
}
