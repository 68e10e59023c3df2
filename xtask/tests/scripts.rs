//! The checks that are scripts, each as a test, so that they take their turn among the others.
//! They need root and a build of the workspace, so only `cargo xtask test --full` runs them.

use std::collections::HashSet;
use std::path::Path;
use std::process::{Command, ExitCode};

use libtest_mimic::{Arguments, Trial};

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/..");
const BINARY: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../debug/onecopy");
const POSTGRES: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/postgres/install");
const CASES: [(&str, &str, &str); 2] = [
    ("fixed_bugs", "--fixed", include_str!("../../tests/cases/fixed.txt")),
    ("known_issues", "--open", include_str!("../../tests/cases/open.txt")),
];
const RUN_CASES: &str = "tests/cases/run";

fn main() -> ExitCode {
    let mut tests = vec![
        script(
            "the_debian_packages_run_their_examples",
            "packaging/debian/test",
            &[BINARY, POSTGRES],
        ),
        script("the_manual_and_the_cases_name_the_same_issues", RUN_CASES, &["--check"]),
    ];
    for (module, flag, list) in CASES {
        // One test runs every case that the list has of its script.
        let mut seen = HashSet::new();
        let words = list.lines().filter(|it| !it.starts_with('#')).flat_map(|it| it.split(' '));
        let scripts = words.filter(|it| it.ends_with(".py") || it.ends_with(".sh"));
        for case in scripts.filter(|&it| seen.insert(it)) {
            let name = format!("{module}::{case}");
            tests.push(script(&name, RUN_CASES, &["--binary", BINARY, flag, case]));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), tests).exit_code()
}

fn script(name: &str, path: &str, arguments: &[&str]) -> Trial {
    let mut command = Command::new(Path::new(ROOT).join(path));
    command.args(arguments);
    let run = move || match command.status()? {
        status if status.success() => Ok(()),
        status => Err(status.into()),
    };
    Trial::test(name, run).with_ignored_flag(true)
}
