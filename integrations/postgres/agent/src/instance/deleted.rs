//! Files that someone has deleted. A start makes them all again, but the instance may not need some,
//! which an administrator must be able to get rid of.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use onecopy_os::durable;

use super::head::Head;
use super::layout::{Kind, SLOTS, WAL, children, kind};
use super::skeleton::Skeleton;
use super::wal::{Segments, history};

/// The extension drops those of its paths that the catalogs do not name, and removes it.
/// Base backups leave its directory empty.
const LIST: &str = "pg_stat_tmp/onecopy_deleted";

#[derive(Default)]
pub struct Deleted(Vec<String>);

impl Deleted {
    /// It also finds what PostgreSQL has removed since the skeleton, which recovery removes again.
    pub fn find(skeleton: &Skeleton) -> Self {
        Self(skeleton.paths().filter(|it| !Path::new(it).exists()).map(Into::into).collect())
    }

    /// Adds the relations and directories to those of earlier starts.
    pub fn list_relations(&self, skeleton: &Skeleton) {
        let earlier = fs::read_to_string(LIST).unwrap_or_default();
        let paths = self.0.iter().map(String::as_str).chain(earlier.lines());
        let is_listed = |path: &&str| {
            skeleton.has(path) && matches!(kind(path), Kind::Relation(..) | Kind::Directory)
        };
        let lines = BTreeSet::from_iter(paths.filter(is_listed).map(|it| format!("{it}\n")));
        // A start needs no room on the disk.
        if !lines.is_empty()
            && let Err(error) = fs::write(LIST, String::from_iter(lines))
        {
            crate::log(format_args!("deleted orphans stay, as {LIST} cannot be written: {error}"));
        }
    }

    /// Removes the slots among them again. Call it only where their deletion must have been meant.
    pub fn drop_slots(&self) -> Result<()> {
        for path in self.0.iter().filter(|it| Path::new(it).parent() == Some(SLOTS.as_ref())) {
            crate::log(format_args!("dropping {path}, which was deleted"));
            fs::remove_dir_all(path).with_context(|| format!("cannot remove {path}"))?;
        }
        Ok(())
    }

    /// A promotion that is cut short leaves the history of a timeline that never began, and perhaps
    /// its first file. No standby starts with it, so it may be deleted or replaced. Call this once the
    /// WAL has been restored.
    pub fn redo_edits_of_histories(&self, head: &Head, brought: &[(String, String)]) -> Result<()> {
        let segments = children(WAL)?.into_iter().filter(|it| kind(it) == Kind::Segment);
        let to_replay = segments.filter(|_| !head.is_stopped_primary());
        let latest = to_replay.map(|it| Segments::timeline(&it)).fold(head.timeline(), u32::max);
        let last_used = format!("{WAL}/{latest:08X}.history");
        let is_history = |path: &str| path.len() == last_used.len() && path.ends_with(".history");
        for path in self.0.iter().filter(|it| is_history(it) && **it > last_used) {
            fs::remove_file(path).with_context(|| format!("cannot remove {path}"))?;
        }
        for (path, text) in brought.iter().filter(|it| is_history(&it.0) && it.0 > last_used) {
            if fs::read(path).is_ok_and(|it| it != text.as_bytes()) {
                durable::replace(path.as_ref(), text.as_bytes(), 0o666).context(path.clone())?;
            }
        }
        Ok(())
    }
}

/// The directory's histories that look whole, with their paths.
pub fn read_histories() -> Result<Vec<(String, String)>> {
    let paths = children(WAL)?.into_iter().filter(|it| it.ends_with(".history"));
    let texts = paths.filter_map(|path| fs::read_to_string(&path).ok().map(|text| (path, text)));
    Ok(texts.filter(|it| history::is_well_formed(&it.1)).collect())
}
