//! Lists the data directory, and stores the files that have changed.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use roaring::RoaringBitmap;
use rustc_hash::FxHashMap;

use super::{Contents, Digest, Entry, HEAP, Listing, Occasion};
use crate::instance::blocks::Blocks;
use crate::instance::layout::{
    Checked, Kind, SLOTS, SNAPSHOTS, WAL, checked, children, inside, kind, unless_missing,
};
use crate::instance::register::{Parts, Register};
use crate::instance::slot;

/// No instance starts without these, so their removal is not meant.
pub const NEEDED_SETTINGS: [&str; 4] =
    ["postgresql.conf", "postgresql.auto.conf", "pg_hba.conf", "pg_ident.conf"];

/// Each file's inode, second of change and parts when it was last read, if that second was over by then.
pub type Seen = FxHashMap<String, (u64, i64, Option<Parts>)>;

pub struct Scan<'a> {
    blocks: &'a mut Blocks,
    occasion: Occasion<'a>,
    /// The blocks of the heap that the last skeleton has.
    used: RoaringBitmap,
    /// No block before this one is free.
    free: u32,
    seen: &'a mut Seen,
}

impl<'a> Scan<'a> {
    pub fn new(
        blocks: &'a mut Blocks,
        occasion: Occasion<'a>,
        used: RoaringBitmap,
        seen: &'a mut Seen,
    ) -> Result<Self> {
        let end = used.max().map_or(0, |last| last + 1);
        if end < blocks.space.length(HEAP) / 4 {
            blocks.space.resize(HEAP, end, end)?;
        }
        Ok(Self { blocks, occasion, used, free: 0, seen })
    }

    /// Lists the wanted paths with this prefix, and the slots' snapshots. It fails if someone other
    /// than PostgreSQL has changed them.
    pub fn list(
        &mut self,
        prefix: &str,
        is_wanted: impl Fn(&str) -> bool,
        old: &Listing,
    ) -> Result<Listing> {
        let (mut new, mut paths) = (Listing::new(), children("")?);
        // A change must be read before those that it rests on. A history in pg_wal follows the
        // removal of the signal files.
        paths.sort_by_cached_key(|it| (it != SLOTS, it != WAL));
        paths
            .into_iter()
            .filter(|it| it.starts_with(prefix) && is_wanted(it))
            .try_for_each(|it| self.visit(it, old, &mut new))?;
        // A segment is removed before its status, so it must not be listed before that.
        if new.contains_key(WAL) {
            self.visit_segments(old, &mut new)?;
        }
        let Some(register) = self.register() else { return Ok(new) };
        // A listing can miss a file while another is renamed over it.
        for path in register.paths(prefix, |path| is_wanted(path) && !new.contains_key(path)) {
            if register.is_followed(&path) {
                new.insert(path.clone(), old.get(&path).cloned().unwrap_or(Entry::Segment));
            }
            while !new.contains_key(&path) && register.confirm(&path)?.is_some() {
                match kind(&path) {
                    Kind::Relation(_, 1..) => break,
                    Kind::Segment => self.visit_segments(old, &mut new)?,
                    _ => self.visit(path.clone(), old, &mut new)?,
                }
            }
        }
        for (path, entry) in old {
            let is_unchecked = || checked(path) == Checked::Nothing && !slot::is_snapshot(path);
            let is_missed = || is_unchecked() && Path::new(path).exists();
            if !new.contains_key(path) {
                self.seen.remove(path);
                if NEEDED_SETTINGS.contains(&&**path) || is_missed() {
                    new.insert(path.clone(), entry.clone());
                }
            }
        }
        Ok(new)
    }

    /// Starts to write `bytes` to free blocks, unless they are the `old` ones.
    pub fn store(&mut self, bytes: &[u8], old: Option<&Contents>) -> Result<Contents> {
        let digest = Digest::of(bytes);
        if let Some(same) = old.filter(|it| it.digest == digest) {
            return Ok(same.clone());
        }
        let free = (self.free..).filter(|&block| !self.used.contains(block));
        let mut contents = Contents { digest, runs: Vec::new() };
        for block in free.take(digest.blocks() as usize) {
            self.free = block + 1;
            match contents.runs.last_mut() {
                Some(run) if run.end == block => run.end += 1,
                _ => contents.runs.push(block..block + 1),
            }
        }
        self.blocks.reserve(HEAP, self.free)?;
        self.blocks.write_fork(HEAP, contents.blocks(), bytes)?;
        Ok(contents)
    }

    fn register(&self) -> Option<&'a Register> {
        match self.occasion {
            Occasion::Conversion(_) => None,
            Occasion::Running { register, .. } => Some(register),
        }
    }

    /// Fails for a path that PostgreSQL did not make, unless it has gone again.
    fn is_in_place(&self, path: &str) -> Result<bool> {
        match self.register() {
            Some(it) if it.parts(path).is_none() && checked(path) != Checked::Nothing => {
                Ok(it.confirm(path)?.is_some())
            }
            _ => Ok(true),
        }
    }

    fn visit(&mut self, path: String, old: &Listing, new: &mut Listing) -> Result<()> {
        let entry = match kind(&path) {
            _ if !self.is_in_place(&path)? => None,
            // What PostgreSQL's user cannot read is no setting of its.
            Kind::SettingsDirectory if fs::read_dir(&path).is_err() => None,
            Kind::Settings if fs::read(&path).is_err() => None,
            Kind::Directory | Kind::SettingsDirectory => {
                let mut contents = Listing::new();
                // A slot's backlog leaves very many spilled changes and snapshots.
                let mut paths = match path.rsplit_once('/') {
                    Some((SLOTS, _)) => vec![format!("{path}/state")],
                    _ => children(&path)?,
                };
                paths.retain(|it| !slot::is_snapshot(it));
                paths.into_iter().try_for_each(|it| self.visit(it, old, &mut contents))?;
                // A slot that was dropped meanwhile must not be left without its state.
                Path::new(&path).exists().then(|| {
                    new.extend(contents);
                    Entry::Directory
                })
            }
            Kind::Relation(fork, 0) => Some(Entry::Relation(self.blocks.space.length(fork))),
            Kind::State if path.starts_with(SLOTS) => self.visit_slot(&path, old, new)?,
            Kind::State | Kind::Settings => self.visit_file(&path, old)?,
            Kind::Relation(..) | Kind::Segment | Kind::Temporary | Kind::Local => None,
        };
        new.extend(entry.map(|entry| (path, entry)));
        Ok(())
    }

    fn visit_segments(&mut self, old: &Listing, new: &mut Listing) -> Result<()> {
        for path in children(WAL)?.into_iter().filter(|path| kind(path) == Kind::Segment) {
            let entry = match self.occasion {
                Occasion::Conversion(segments) if segments.open_used(&path)?.is_some() => {
                    self.visit_file(&path, old)?
                }
                Occasion::Conversion(_) => None,
                Occasion::Running { .. } => old.get(&path).cloned().or(Some(Entry::Segment)),
            };
            new.extend(entry.map(|entry| (path, entry)));
        }
        Ok(())
    }

    /// Also lists the snapshots that its decoding starts from. That makes the later ones again.
    fn visit_slot(
        &mut self,
        path: &str,
        old: &Listing,
        new: &mut Listing,
    ) -> Result<Option<Entry>> {
        let Some(bytes) = self.read(path)? else { return Ok(None) };
        let same = match old.get(path) {
            Some(Entry::File(it)) if it.digest == Digest::of(&bytes) => Some(it),
            _ => None,
        };
        if let Some(slot) = slot::State::decode(&bytes).filter(|it| it.is_logical) {
            self.visit(slot.own_snapshot(), old, new)?;
            let others = match same {
                _ if new.contains_key(&slot.own_snapshot()) => Vec::new(),
                Some(_) => old.range(inside(SNAPSHOTS)).map(|it| it.0.clone()).collect(),
                None => children(SNAPSHOTS)?,
            };
            for path in others.into_iter().filter(|it| slot.may_start_from(it)) {
                self.visit(path, old, new)?;
            }
        }
        Ok(Some(Entry::File(self.store(&bytes, same)?)))
    }

    fn read(&self, path: &str) -> Result<Option<Vec<u8>>> {
        match (self.register(), checked(path)) {
            (Some(register), Checked::Whole | Checked::Pages) => register.confirm(path),
            _ => unless_missing(fs::read(path)).with_context(|| format!("cannot read {path}")),
        }
    }

    fn visit_file(&mut self, path: &str, old: &Listing) -> Result<Option<Entry>> {
        let unreadable = || format!("cannot read {path}");
        let now = UNIX_EPOCH.elapsed()?.as_secs() as i64;
        let Some(about) = unless_missing(fs::metadata(path)).with_context(unreadable)? else {
            return Ok(None);
        };
        let state = (about.ino(), about.ctime(), self.register().and_then(|it| it.parts(path)));
        let old = match old.get(path) {
            Some(same) if self.seen.get(path) == Some(&state) => return Ok(Some(same.clone())),
            Some(Entry::File(contents)) => Some(contents),
            _ => None,
        };
        let Some(bytes) = self.read(path)? else { return Ok(None) };
        // Files' times come from a clock that lags a little.
        if about.ctime() + 1 < now {
            self.seen.insert(path.into(), state);
        } else {
            self.seen.remove(path);
        }
        Ok(Some(Entry::File(self.store(&bytes, old)?)))
    }
}
