//! Makes the working directory match the skeleton. It changes only what differs, and flushes only
//! WAL segments and slots, as the next start compares all the rest again.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;

use anyhow::{Context, Result};
use onecopy_client::BLOCK_SIZE;
use onecopy_os::durable;

use super::scan::NEEDED_SETTINGS;
use super::{Digest, Entry, Skeleton};
use crate::instance::blocks::Blocks;
use crate::instance::layout::{
    FILE_BLOCKS, Kind, SLOTS, TABLESPACES, children, kind, relation_file, unless_missing,
};
use crate::instance::{run, slot};

/// What stays in the directory, even if the skeleton lacks it.
#[derive(Clone, Copy)]
pub struct Kept {
    /// Segments, and timelines' histories.
    pub wal: bool,
    /// Whether it saw the last, clean stop. Then so do slots, which Patroni copies into a stopped
    /// standby, also over those that it has.
    pub saw_stop: bool,
}

impl Skeleton {
    /// Leaves out the settings, and the segments that are in the log.
    pub fn restore(&self, blocks: &mut Blocks, kept: Kept) -> Result<()> {
        self.prune("", kept)?;
        for (path, entry) in self.entries() {
            let made = match (entry, kind(path)) {
                (Entry::Segment, _) | (_, Kind::Settings) => Ok(()),
                (Entry::Directory, _) => fs::create_dir_all(path),
                (&Entry::Relation(length), _) => make_sparse_files(path, length),
                (Entry::File(contents), kind) => match fs::read(path).map(|it| Digest::of(&it)) {
                    Ok(local) if local == contents.digest => Ok(()),
                    Ok(_)
                        if kept.saw_stop
                            && path.starts_with(SLOTS)
                            && slot::State::decode(&fs::read(path)?).is_some() =>
                    {
                        Ok(())
                    }
                    // It has grown since it was stored.
                    Ok(local)
                        if kind == Kind::Segment && local.length == contents.digest.length =>
                    {
                        Ok(())
                    }
                    // The next start goes by its length, and recovery would end at a lost page.
                    _ if kind == Kind::Segment => {
                        durable::replace(path.as_ref(), &contents.read(blocks)?, 0o666)
                    }
                    // The old one must not come back, as it would count as brought.
                    _ if path.starts_with(SLOTS) => fs::write(path, contents.read(blocks)?)
                        .and_then(|()| File::open(path)?.sync_all()),
                    _ => fs::write(path, contents.read(blocks)?),
                },
            };
            made.with_context(|| format!("cannot make {path}"))?;
        }
        Ok(())
    }

    /// The segments from before the log began.
    pub fn moved_segments(&self) -> impl Iterator<Item = &str> {
        let files = self.root.listing.iter().filter(|(_, it)| matches!(it, Entry::File(_)));
        files.map(|(path, _)| &**path).filter(|path| kind(path) == Kind::Segment)
    }

    /// Gives one of those the bytes that it was moved with, and returns them.
    pub fn restore_in_place(&self, blocks: &mut Blocks, path: &str) -> Result<Vec<u8>> {
        let Some(Entry::File(contents)) = self.get(path) else { panic!("{path} was not moved") };
        let mut bytes = fs::read(path).with_context(|| format!("cannot read {path}"))?;
        if Digest::of(&bytes) != contents.digest {
            bytes = contents.read(blocks)?;
            let file = File::options().write(true).open(path);
            let written = file.and_then(|it| it.write_all_at(&bytes, 0));
            written.with_context(|| format!("cannot write {path}"))?;
        }
        Ok(bytes)
    }

    /// Call it once the log has been restored. The segments that it lacks had no WAL yet.
    pub fn forget_unused_segments(&mut self) {
        let is_missing = |path: &str| !Path::new(path).exists();
        self.root.listing.retain(|path, it| !(matches!(it, Entry::Segment) && is_missing(path)));
    }

    /// Takes the volume's version of each file of settings that was not edited here. `base` has
    /// their checksums from when both were last the same.
    pub fn merge_settings(&self, blocks: &mut Blocks, base: &BTreeMap<String, u64>) -> Result<()> {
        let stored = self.settings();
        for path in BTreeSet::from_iter(stored.keys().chain(base.keys())) {
            let Ok(local) = unless_missing(fs::read(path)) else { continue };
            let local = local.map(|bytes| Digest::of(&bytes).checksum);
            let is_lost = local.is_none() && NEEDED_SETTINGS.contains(&&**path);
            let is_edited = local.as_ref() != base.get(path) && !is_lost;
            if is_edited || is_touched_signal(path) || local.as_ref() == stored.get(path) {
                continue;
            }
            let merged = match self.get(path) {
                Some(Entry::File(it)) => durable::replace(path.as_ref(), &it.read(blocks)?, 0o666),
                _ => fs::remove_file(path),
            };
            merged.with_context(|| format!("cannot bring {path} up to date"))?;
        }
        Ok(())
    }

    /// Removes what is PostgreSQL's, and not in the skeleton.
    fn prune(&self, directory: &str, kept: Kept) -> Result<()> {
        for path in children(directory)? {
            let is_link = || Path::new(&path).is_symlink();
            let stays = match kind(&path) {
                // Where it leads, another instance may be at work.
                Kind::Directory if directory == TABLESPACES && is_link() => false,
                Kind::Directory if self.has(&path) => self.prune(&path, kept).map(|()| true)?,
                Kind::Directory => {
                    kept.saw_stop && directory == SLOTS && Path::new(&path).join("state").exists()
                }
                Kind::State if kept.wal && path.ends_with(".history") => true,
                Kind::State | Kind::Relation(_, 0) => self.has(&path),
                Kind::Relation(_, index) => {
                    let first = path.rsplit_once('.').and_then(|it| self.get(it.0));
                    matches!(first, Some(Entry::Relation(it)) if index < it.div_ceil(FILE_BLOCKS))
                }
                Kind::Segment => kept.wal,
                // A scratch disk may be mounted there.
                Kind::Temporary if path.ends_with("/pgsql_tmp") && !is_link() => {
                    self.prune(&path, kept).map(|()| true)?
                }
                Kind::Temporary => is_link(),
                Kind::Settings | Kind::SettingsDirectory | Kind::Local => true,
            };
            if !stays {
                if directory == SLOTS || path.ends_with(".history") {
                    crate::log(format_args!(
                        "removing {path}, which the volume's instance does not have"
                    ));
                }
                let removed = fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path));
                removed.with_context(|| format!("cannot remove {path}"))?;
            }
        }
        Ok(())
    }
}

/// `touch` makes a standby, even of an old directory that still has the file.
fn is_touched_signal(path: &str) -> bool {
    path == "standby.signal" && run::is_older_than(path)
}

fn make_sparse_files(first: &str, length: u32) -> std::io::Result<()> {
    for index in 0..length.div_ceil(FILE_BLOCKS).max(1) {
        let path = relation_file(first, index);
        let size = u64::from(FILE_BLOCKS.min(length - index * FILE_BLOCKS)) * BLOCK_SIZE as u64;
        match unless_missing(fs::metadata(&path))? {
            Some(about) if about.len() == size && about.blocks() == 0 => continue,
            // It is not cut, since its pages from before the conversion may have another link.
            Some(_) => fs::remove_file(&path)?,
            None => {}
        }
        File::create_new(&path)?.set_len(size)?;
    }
    Ok(())
}
