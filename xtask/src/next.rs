//! Builds an invented next release, for the tests of upgrades. It is a copy of the source with a few
//! edits, so none of it is in any build that a user can make.

use anyhow::{Result, ensure};
use xshell::{Shell, cmd};

use crate::TARGET;

/// What the program is built from.
const SOURCES: &str =
    "Cargo.toml Cargo.lock build.rs crates integrations processes rigs rules src tools xtask";
const EDITS: &str = include_str!("next.edits");

/// Leaves it in `TARGET/next/debug/onecopy`.
pub fn build(sh: &Shell) -> Result<()> {
    let copy = TARGET.join("next/source");
    let sources = SOURCES.split(' ');
    for path in cmd!(sh, "find {sources...} -type f").read()?.lines() {
        let mut bytes = sh.read_binary_file(path)?;
        if path.ends_with(".rs") {
            bytes = edited(path, String::from_utf8(bytes)?)?.into();
        }
        // Cargo goes by the files' times.
        if sh.read_binary_file(copy.join(path)).ok().as_ref() != Some(&bytes) {
            sh.write_file(copy.join(path), bytes)?;
        }
    }
    let original = sh.current_dir();
    sh.change_dir(copy);
    let copied = cmd!(sh, "find . -type f").read()?;
    copied
        .lines()
        .filter(|it| !original.join(it).exists())
        .try_for_each(|it| sh.remove_path(it))?;
    sh.set_var("CARGO_TARGET_DIR", TARGET.join("next"));
    sh.set_var("CARGO_PROFILE_DEV_OPT_LEVEL", "1");
    sh.set_var("CARGO_PROFILE_DEV_DEBUG", "0");
    sh.set_var("CARGO_INCREMENTAL", "0");
    Ok(cmd!(sh, "cargo build --quiet --locked --package onecopy --bin onecopy").run()?)
}

/// Each edit's file, the text that it replaces, and its own.
fn edits() -> impl Iterator<Item = (&'static str, &'static str, &'static str)> {
    EDITS.split("\n@ ").skip(1).map(|edit| {
        let mut parts = edit.trim_end().splitn(3, '\n');
        [(); 3].map(|()| parts.next().expect("an edit has three parts")).into()
    })
}

fn edited(path: &str, mut text: String) -> Result<String> {
    for (_, old, new) in edits().filter(|it| it.0 == path) {
        ensure!(text.contains(old), "{path} no longer has `{old}`; mend xtask/src/next.edits");
        text = text.replacen(old, new, 1);
    }
    Ok(text.replace("Build::THIS", "Build::this()"))
}

#[test]
fn every_edit_still_fits_the_source() {
    let sh = crate::shell().unwrap();
    for (path, ..) in edits() {
        edited(path, sh.read_file(path).unwrap()).unwrap();
    }
}
