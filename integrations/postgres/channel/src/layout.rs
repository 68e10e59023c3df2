//! What each path in a data directory is. Paths start at the working directory.

#![allow(missing_docs, reason = "the names are PostgreSQL's")]

use crate::Fork;

pub const CONTROL: &str = "global/pg_control";
/// A PostgreSQL without the patches does not start beside it. They know its first sentence.
pub const GUARD: &str = "recovery.conf";
pub const WAL: &str = "pg_wal";
pub const SLOTS: &str = "pg_replslot";
/// What logical decoding starts from.
pub const SNAPSHOTS: &str = "pg_logical/snapshots";
pub const TABLESPACES: &str = "pg_tblspc";
/// A tablespace's subdirectory, which has this name in every release of PostgreSQL 17.
pub const CONTENTS: &str = "PG_17_202406281";
/// Blocks in each file of a relation but its last.
pub const FILE_BLOCKS: u32 = 131_072;

/// The directories that are stored only at checkpoints, as the WAL has all changes since. They may
/// have very many files, or half-written ones in between.
pub const BULK: [&str; 7] =
    ["base", "global", TABLESPACES, "pg_twophase", SLRUS[0], SLRUS[1], SLRUS[2]];
/// PostgreSQL writes these a page at a time, and makes a file anew if it is missing.
const SLRUS: [&str; 3] = ["pg_commit_ts", "pg_multixact", "pg_xact"];
/// The other ones. A start needs nothing that is in the last six.
const STATE: [&str; 10] = [
    WAL,
    "pg_logical",
    SLOTS,
    "pg_stat",
    "pg_dynshmem",
    "pg_notify",
    "pg_serial",
    "pg_snapshots",
    "pg_stat_tmp",
    "pg_subtrans",
];
const FORKS: [&str; 4] = ["", "fsm", "vm", "init"];
const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Directory,
    /// The file with this index of a fork.
    Relation(Fork, u32),
    /// A segment of the WAL.
    Segment,
    /// Any other file that PostgreSQL writes, and needs after a restart.
    State,
    /// People edit these.
    Settings,
    /// One for `include_dir`.
    SettingsDirectory,
    Temporary,
    /// It is the host's, and is neither stored nor touched.
    Local,
}

/// How much of a path must be as PostgreSQL has announced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Checked {
    Nothing,
    Existence,
    /// A file that is written once.
    Whole,
    /// Each by itself. The last is padded with zeros.
    Pages,
}

pub fn checked(path: &str) -> Checked {
    match kind(path) {
        Kind::Settings | Kind::SettingsDirectory | Kind::Temporary | Kind::Local => {
            Checked::Nothing
        }
        _ if parents(path).any(|it| kind(it) != Kind::Directory) => Checked::Nothing,
        Kind::Directory | Kind::Relation(..) | Kind::Segment => Checked::Existence,
        // Some archivers rename the first themselves, and PostgreSQL never reads the second.
        _ if path.starts_with("pg_wal/archive_status/") || path.ends_with(".backup") => {
            Checked::Nothing
        }
        // Several processes replace and remove these at once, so their letters come in any order.
        // Each has a checksum of its own, and decoding does without one that is missing.
        _ if path.starts_with(SNAPSHOTS) => Checked::Nothing,
        // These grow for as long as a table is rewritten.
        _ if path.starts_with("pg_logical/mappings/") => Checked::Pages,
        _ if SLRUS.iter().any(|it| path.starts_with(it)) => Checked::Pages,
        Kind::State => Checked::Whole,
    }
}

/// The directories that a path is in, but for the data directory itself.
pub fn parents(path: &str) -> impl Iterator<Item = &str> {
    path.match_indices('/').map(|it| &path[..it.0])
}

pub fn kind(path: &str) -> Kind {
    let ending = path.rsplit_once('.').map_or("", |it| it.1);
    match Vec::from_iter(path.split('/'))[..] {
        _ if ending == "tmp" => Kind::Local,
        [GUARD] | [WAL, "summaries", "temp.summary"] => Kind::Local,
        [name] if BULK.contains(&name) || STATE.contains(&name) => Kind::Directory,
        ["global", name] => in_database(GLOBAL_TABLESPACE, 0, name),
        ["base", ref rest @ ..] => in_tablespace(DEFAULT_TABLESPACE, rest),
        [TABLESPACES, oid, ref rest @ ..] => match (oid.parse(), rest) {
            (Ok(_), [] | [CONTENTS]) => Kind::Directory,
            (Ok(oid), [CONTENTS, rest @ ..]) => in_tablespace(oid, rest),
            _ => Kind::Local,
        },
        ["pg_multixact", "members" | "offsets"]
        | ["pg_logical", "mappings" | "snapshots"]
        | [WAL, "archive_status" | "summaries"]
        | [SLOTS, _] => Kind::Directory,
        [WAL, name] if name.len() == 24 && u128::from_str_radix(name, 16).is_ok() => Kind::Segment,
        [WAL, _] if ["history", "partial", "backup"].contains(&ending) => Kind::State,
        ["PG_VERSION" | "backup_label"]
        | ["pg_xact" | "pg_commit_ts" | "pg_twophase", _]
        | ["pg_multixact" | "pg_logical" | WAL, _, _]
        | ["pg_logical", "replorigin_checkpoint"]
        | [SLOTS, _, "state"]
        | ["pg_stat", "pgstat.stat"] => Kind::State,
        ["standby.signal" | "recovery.signal"] => Kind::Settings,
        [_] if ending == "conf" => Kind::Settings,
        [_] if ending == "d" => Kind::SettingsDirectory,
        [parent, _] if ending == "conf" && kind(parent) == Kind::SettingsDirectory => {
            Kind::Settings
        }
        _ => Kind::Local,
    }
}

fn in_tablespace(tablespace: u32, path: &[&str]) -> Kind {
    match (path, path[0].parse()) {
        (["pgsql_tmp"], _) => Kind::Temporary,
        (["pgsql_tmp", name], _) if name.starts_with("pgsql_tmp") => Kind::Temporary,
        ([_], Ok(_)) => Kind::Directory,
        ([_, name], Ok(database)) => in_database(tablespace, database, name),
        _ => Kind::Local,
    }
}

fn in_database(tablespace: u32, database: u32, name: &str) -> Kind {
    let (stem, index) = name.split_once('.').unwrap_or((name, "0"));
    let (relation, fork) = stem.split_once('_').unwrap_or((stem, ""));
    let number = FORKS.iter().position(|&it| it == fork);
    match (relation.parse(), number, index.parse()) {
        (Ok(relation), Some(number), Ok(index)) => {
            Kind::Relation(Fork { tablespace, database, relation, number: number as u32 }, index)
        }
        _ if ["PG_VERSION", "pg_filenode.map"].contains(&name) => Kind::State,
        _ if relation.strip_prefix('t').is_some_and(|it| it.parse::<u32>().is_ok()) => {
            Kind::Temporary
        }
        _ => Kind::Local,
    }
}

/// The path of a fork's file with this index, given that of its first.
pub fn relation_file(first: &str, index: u32) -> String {
    if index == 0 { first.into() } else { format!("{first}.{index}") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_has_its_kind() {
        let fork = Fork { tablespace: 16_384, database: 5, relation: 99, number: 2 };
        for (path, expected) in [
            ("pg_tblspc/16384/PG_17_202406281/5/99_vm.3", Kind::Relation(fork, 3)),
            ("pg_tblspc/16384/PG_16_202307071", Kind::Local),
            ("base/5/t3_99_fsm", Kind::Temporary),
            ("base/5/pg_filenode.map", Kind::State),
            ("base/5/pg_internal.init", Kind::Local),
            ("pg_replslot/feed.tmp", Kind::Local),
            ("pg_replslot/feed/xid-7-lsn-0-0.spill", Kind::Local),
            ("pg_wal/00000001000000000000000A", Kind::Segment),
            ("pg_wal/00000001000000000000000A.partial", Kind::State),
            ("conf.d/memory.conf", Kind::Settings),
            ("recovery.conf", Kind::Local),
            ("server.key", Kind::Local),
        ] {
            assert_eq!(kind(path), expected, "{path}");
        }
    }
}
