//! Finds the lost files that two listings cannot show: those that were made since the last one, and
//! those that PostgreSQL has made anew.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use anyhow::{Result, ensure};
use onecopy_postgres_channel::{Fork, Removals};
use rustc_hash::FxHashSet;

use super::{Entry, Listing};
use crate::instance::layout::{SLRUS, first_file};
use crate::space::{Space, is_own};

pub const GONE: &str = "is gone from the data directory, which will be made again from the volume";

/// Inodes are used again at once, so it takes a file's time of birth too.
type Identity = (u64, Option<SystemTime>);

/// What there was at the last checkpoint, or at the start.
#[derive(Default)]
pub struct Inventory {
    forks: FxHashSet<Fork>,
    slru_files: Vec<(String, Option<Identity>)>,
}

impl Inventory {
    pub fn take(space: &Space, bulk: &Listing) -> Self {
        let forks = space.placement().lengths().map(|it| it.0).filter(|&it| !is_own(it)).collect();
        let files = bulk.iter().filter(|it| matches!(it.1, Entry::File(_))).map(|it| it.0);
        let files = files.filter(|path| SLRUS.iter().any(|it| path.starts_with(it)));
        Self { forks, slru_files: files.map(|path| (path.clone(), identity(path))).collect() }
    }

    /// Fails if a file was lost between this and the next.
    pub fn check(&self, next: &Self, removals: &Removals) -> Result<()> {
        for (path, before) in &self.slru_files {
            ensure!(identity(path) == *before || removals.covers(path), "{path} {GONE}");
        }
        let new = next.forks.difference(&self.forks);
        check_exist(&new.map(|&fork| first_file(fork)).collect(), removals)
    }
}

/// Fails if one of these is missing, and PostgreSQL did not remove it.
pub fn check_exist(paths: &BTreeSet<String>, removals: &Removals) -> Result<()> {
    for path in paths {
        ensure!(fs::exists(path)? || removals.covers(path), "{path} {GONE}");
    }
    Ok(())
}

fn identity(path: &str) -> Option<Identity> {
    fs::metadata(path).ok().map(|about| (about.ino(), about.created().ok()))
}
