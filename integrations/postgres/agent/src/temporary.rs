//! The temporary files and tables that an unclean stop has left. They may fill the stamp's disk,
//! and a starting PostgreSQL removes them only after the agent has started.

use std::fs::{self, DirEntry};
use std::path::Path;

use onecopy_postgres_channel::directory::{CONTENTS, LINKS};

/// The name of a tablespace's directory for temporary files, and the start of theirs.
const PREFIX: &str = "pgsql_tmp";

/// Only the agent that has the volume may call this, and only before any backend runs.
/// PostgreSQL reports what stays.
pub fn remove_all() {
    let tablespaces = entries(LINKS).map(|link| link.path().join(CONTENTS));
    for directory in tablespaces.chain(["base".into()]).flat_map(entries) {
        for file in entries(directory.path()) {
            let name = file.file_name().to_string_lossy().into_owned();
            if directory.file_name() == PREFIX && name.starts_with(PREFIX) {
                let _ = fs::remove_file(file.path()).or_else(|_| fs::remove_dir_all(file.path()));
            } else if is_number(&directory.file_name().to_string_lossy()) && is_relation(&name) {
                let _ = fs::remove_file(file.path());
            }
        }
    }
}

/// A temporary relation's file is `tBACKEND_NUMBER`, and then perhaps a fork and a segment.
fn is_relation(name: &str) -> bool {
    name.strip_prefix('t').is_some_and(|rest| {
        let mut parts = rest.split(['_', '.']);
        parts.next().is_some_and(is_number) && parts.next().is_some_and(is_number)
    })
}

fn is_number(text: &str) -> bool {
    text.parse::<u32>().is_ok()
}

fn entries(directory: impl AsRef<Path>) -> impl Iterator<Item = DirEntry> {
    fs::read_dir(directory).into_iter().flatten().flatten()
}
