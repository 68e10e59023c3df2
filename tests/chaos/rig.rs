//! The stage of `onecopy chaos`, for tests that make its moves themselves.

use std::ops::{Deref, DerefMut};
use std::thread;

use onecopy_chaos::mixed::Record;
use onecopy_chaos::{Setup, Stage};
use onecopy_check::{Fault, values};
use tempfile::TempDir;

use crate::common::{BINARY, scratch};

/// A test that fails leaves its logs and disks. One in which a process ends unbidden fails.
pub struct Rig {
    stage: Stage,
    dir: TempDir,
}

impl Rig {
    pub fn start(servers: u32) -> Self {
        Self::start_with(servers, &[])
    }

    pub fn start_with(servers: u32, settings: &[&str]) -> Self {
        let (mut setup, dir) = (Setup::new(BINARY.into(), servers), scratch());
        setup.settings = settings.iter().map(|&it| it.into()).collect();
        Self { stage: Stage::start(dir.path(), &setup).unwrap(), dir }
    }
}

impl Deref for Rig {
    type Target = Stage;

    fn deref(&self) -> &Stage {
        &self.stage
    }
}

impl DerefMut for Rig {
    fn deref_mut(&mut self) -> &mut Stage {
        &mut self.stage
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        let ended = self.take_ended();
        if thread::panicking() || !ended.is_empty() {
            self.dir.disable_cleanup(true);
            eprintln!("{ended:?} stopped unbidden; logs are in {}", self.dir.path().display());
            assert!(thread::panicking());
        }
    }
}

/// The first few violations of each promise.
pub fn judge(record: &Record, faults: &[Fault], shards: &[u64]) -> Vec<String> {
    values::check(record, faults, shards).verdicts.into_iter().flat_map(|it| it.examples).collect()
}
