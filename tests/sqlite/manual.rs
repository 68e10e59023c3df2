//! The manual's recipes, run from its own text.

use std::fs::{self, File};
use std::process::{Command, Output};

use crate::common::TestCluster;
use crate::shell::{Shell, library};

const PAGE: &str = include_str!("../../docs/sqlite.md");
const LIBRARY: &str = "target/release/libonecopy_sqlite";

/// All of the page's blocks in that language.
fn recipes<const COUNT: usize>(language: &str) -> [String; COUNT] {
    let blocks = PAGE.split("```").filter_map(|it| it.strip_prefix(&format!("{language}\n")));
    Vec::from_iter(blocks.map(|it| it.replace(LIBRARY, &library()))).try_into().unwrap()
}

fn cluster() -> TestCluster {
    let (cluster, [create]) = (TestCluster::start(2), recipes("sh"));
    cluster.onecopy(create.trim().strip_prefix("onecopy ").unwrap()).ok();
    cluster
}

/// In a new shell, which is started as the page says.
fn try_run(cluster: &TestCluster, script: &str) -> Output {
    let start = PAGE.split_once("Start the shell as `").unwrap().1.split_once('`').unwrap().0;
    let (mut shell, path) = (Command::new("sh"), cluster.dir().join("script.sql"));
    fs::write(&path, script).unwrap();
    shell.args(["-c", start]).stdin(File::open(path).unwrap()).current_dir(cluster.dir());
    shell.env("ONECOPY_CLUSTER", cluster.file_path()).output().unwrap()
}

fn run(cluster: &TestCluster, script: &str) -> String {
    let output = try_run(cluster, script);
    assert!(output.status.success() && output.stderr.is_empty(), "{script}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs sqlite3 and python3"]
fn each_recipe_works_as_written_in_a_new_shell() {
    let (cluster, [first, copy_out, copy_in, copy_whole]) = (cluster(), recipes("sql"));
    let open = String::from_iter(first.split_inclusive('\n').filter(|it| it.starts_with('.')));
    let on_the_volume = |script: &str| run(&cluster, &format!("{open}{script}"));
    run(&cluster, &first);
    let (mut python, [program]) = (Command::new("/usr/bin/python3"), recipes("python"));
    let output = python.args(["-c", &program]).env("ONECOPY_CLUSTER", cluster.file_path()).output();
    assert_eq!(output.as_ref().unwrap().stdout, b"hello\n", "{output:?}");

    on_the_volume(&copy_out);
    // The file is in use: one row is only in its WAL, and another is not committed.
    let mut writer = Shell::start(cluster.file_path());
    let write = "PRAGMA journal_mode = WAL; INSERT INTO notes VALUES ('again');
                 BEGIN; INSERT INTO notes VALUES ('unsaved');";
    assert_eq!(writer.run(&format!(".open {}/local.db\n{write}", cluster.dir().display())), "wal");
    on_the_volume(&copy_in);
    on_the_volume(&copy_whole);
    let query = "SELECT * FROM notes; SELECT * FROM imported;";
    for database in [&open, ".open backup.db\n", ".open compact.db\n"] {
        assert_eq!(run(&cluster, &format!("{database}{query}")), "hello\nhello\nagain\n");
    }
}

#[test]
#[ignore = "needs sqlite3"]
fn the_first_does_not_go_on_in_memory_without_the_extension() {
    let [first, _, _, _] = recipes("sql");
    let script = first.replace(&library(), "missing") + "SELECT * FROM notes;";
    let output = try_run(&cluster(), &script);
    assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
}
