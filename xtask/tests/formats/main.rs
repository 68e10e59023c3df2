//! Holds every message and stored format to its version's record in `tests/formats`.

mod outline;

use std::collections::BTreeSet;
use std::env;

use xshell::{Shell, cmd};

use self::outline::Outline;

/// Those that define a message or a stored format.
const CRATES: &str = "rules/wire rules/map processes/auth processes/cluster processes/coordinator \
                      processes/net processes/server processes/store crates/sqlite \
                      integrations/postgres/agent src/volume/backup";
/// Tests, and the cluster file, which people write.
const LEFT_OUT: [&str; 6] =
    ["/tests/", "tests.rs", "/examples/", "/sim/", "cluster/src/file.rs", "server_entry.rs"];

fn shell() -> Shell {
    let sh = Shell::new().unwrap();
    sh.change_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/.."));
    sh
}

fn between<'a>(text: &'a str, start: &str, end: char) -> &'a str {
    text.split_once(start).and_then(|it| it.1.split_once(end)).expect(start).0
}

fn describe(sh: &Shell, version: u16) -> BTreeSet<String> {
    let locked = sh.read_file("Cargo.lock").unwrap();
    // Its own types travel between coordinators.
    let raft = between(&locked, "name = \"openraft\"\nversion = \"", '"');
    let mut lines = BTreeSet::from([format!("openraft {raft}")]);
    for dir in CRATES.split(' ') {
        let mut outline = Outline::new(version);
        outline.has_shared_hashes = dir == "rules/wire";
        for path in cmd!(sh, "find {dir} -name *.rs").read().unwrap().lines() {
            if !LEFT_OUT.iter().any(|it| path.contains(it)) {
                outline.add(&sh.read_file(path).unwrap());
            }
        }
        lines.extend(outline.lines().into_iter().map(|line| format!("{dir} {line}")));
    }
    lines
}

fn listed<'a>(sign: char, lines: impl Iterator<Item = &'a String>) -> String {
    lines.map(|line| format!("{sign} {line}\n")).collect()
}

#[test]
fn no_message_or_format_changes_without_a_new_version() {
    let sh = shell();
    let source = sh.read_file("rules/wire/src/version.rs").unwrap();
    let [oldest, newest] = ["OLDEST", "NEWEST"]
        .map(|it| between(&source, &format!("const {it}: Self = Self("), ')').parse().unwrap());
    (oldest..newest).for_each(|version| check_earlier(&sh, version));
    check_newest(&sh, newest);
}

/// Code that lays bytes out by hand has had to change since, so only the types are compared.
fn check_earlier(sh: &Shell, version: u16) {
    let record = sh.read_file(format!("tests/formats/{version}.txt")).unwrap();
    let is_type = |line: &&str| !matches!(line.split(' ').nth(1), Some("code" | "const"));
    let recorded = BTreeSet::from_iter(record.lines().skip(1).filter(is_type).map(String::from));
    let changed = listed('-', recorded.difference(&describe(sh, version)));
    assert!(changed.is_empty(), "{changed}\nversion {version} has lost these: see CONTRIBUTING.md");
}

fn check_newest(sh: &Shell, version: u16) {
    let (path, found) = (format!("tests/formats/{version}.txt"), describe(sh, version));
    let heading =
        format!("Release {}: written by `cargo xtask formats`\n", env!("CARGO_PKG_VERSION"));
    let record = sh.read_file(&path).unwrap_or(heading.clone());
    let unreleased = format!("## {} (unreleased)", between(&record, "Release ", ':'));
    let is_released = !sh.read_file("CHANGELOG.md").unwrap().contains(&unreleased);
    if !is_released && env::var_os("ONECOPY_RECORD_FORMATS").is_some() {
        return sh.write_file(path, heading + &Vec::from_iter(found).join("\n") + "\n").unwrap();
    }
    let recorded = BTreeSet::from_iter(record.lines().skip(1).map(String::from));
    let changes =
        listed('-', recorded.difference(&found)) + &listed('+', found.difference(&recorded));
    let next = match is_released {
        true => "is released, so this needs a new one: see CONTRIBUTING.md",
        false => "is not released yet, so run `cargo xtask formats`",
    };
    assert!(changes.is_empty(), "{changes}\nversion {version} {next}");
}
