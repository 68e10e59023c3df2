//! What can be wrong with a cluster file, and what to do about it.

use std::collections::BTreeSet;
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use onecopy_map_rules::PlacementError;
use onecopy_protocol::settings::Gathering;
use onecopy_wire::{BLOCK_SIZE, ServerId};

use crate::{Address, ClusterFile, MAX_THREADS};

/// Any less, and a takeover's fence would pass for an absence.
const LEAST_REMIRROR_AFTER: Duration = Duration::from_secs(2);

/// Why a cluster file cannot be used.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum FileError {
    #[error(
        "cannot read the cluster file {path}: {cause}; `onecopy up` or `onecopy init` makes one"
    )]
    Read { path: PathBuf, cause: io::Error },
    #[error("cannot write the cluster file {path}: {cause}")]
    Write { path: PathBuf, cause: io::Error },
    #[error("in the cluster file {path}: {cause}")]
    In { path: PathBuf, cause: Box<FileError> },
    #[error("{0}")]
    Syntax(Box<toml::de::Error>),
    #[error(transparent)]
    Placement(#[from] PlacementError),
    #[error("a cluster needs 1, 3 or 5 coordinators, and has {0}")]
    CoordinatorCount(usize),
    #[error("two coordinators have id {0}; give each its own")]
    DuplicateCoordinator(u32),
    #[error("two processes have the address {0}; give each its own port")]
    DuplicateAddress(Address),
    #[error("server {0} has no `domain`, but others do; give every server one, or none")]
    MissingDomain(ServerId),
    #[error("the `domain` of server {0} has a control character; remove that")]
    UnprintableDomain(ServerId),
    #[error("`{key}` is {bytes} bytes, less than one block; write it with a unit, like \"64MiB\"")]
    UnderOneBlock { key: &'static str, bytes: u64 },
    #[error(
        "`threads` is {0}, and must be from 1 to {MAX_THREADS}; leave it out for a number that \
         suits the machine"
    )]
    Threads(u32),
    #[error("`remirror_after` must be 2s or more, and should outlast a reboot, like \"10m\"")]
    HastyRemirror,
    #[error("`sync_latency` only slows writes down; remove it, or set `trial = true`")]
    SlowSyncs,
    #[error("`gather_group` is {0}, and must be from 1 to {most}", most = Gathering::LARGEST_GROUP)]
    GroupSize(usize),
    #[error("{0:?} is not UTF-8, so a cluster file cannot name it; choose another directory")]
    NotText(PathBuf),
    #[error("`shards` is {wanted}, and these servers can start with {most} at most; lower it")]
    TooManyShards { wanted: u32, most: u32 },
    #[error("the cluster file has no server {0}; check --id")]
    NoSuchServer(ServerId),
    #[error("the cluster file has no coordinator {0}; check --id")]
    NoSuchCoordinator(u32),
}

impl ClusterFile {
    /// Checks that it describes a cluster that can run.
    pub fn validate(&self) -> Result<(), FileError> {
        if self.credentials.to_str().is_none() {
            return Err(FileError::NotText(self.credentials.clone()));
        }
        if ![1, 3, 5].contains(&self.coordinators.len()) {
            return Err(FileError::CoordinatorCount(self.coordinators.len()));
        }
        if let Some(id) = repeated(self.coordinators.iter().map(|entry| entry.id)) {
            return Err(FileError::DuplicateCoordinator(id));
        }
        let addresses = self.coordinators.iter().map(|entry| &entry.address);
        if let Some(address) = repeated(addresses.chain(self.servers.iter().map(|it| &it.address)))
        {
            return Err(FileError::DuplicateAddress(address.clone()));
        }
        let is_unprintable = |domain: String| domain.contains(char::is_control);
        if let Some(it) =
            self.servers.iter().find(|it| it.plain_domain().is_some_and(is_unprintable))
        {
            return Err(FileError::UnprintableDomain(it.id));
        }
        let flash_cache = (self.flash_cache > 0).then_some(("flash_cache", self.flash_cache));
        let sizes = [("ram", self.ram), ("resync_rate", self.resync_rate)];
        let own = self.servers.iter().filter_map(|it| Some(("ram", it.ram?)));
        for (key, bytes) in sizes.into_iter().chain(flash_cache).chain(own) {
            if bytes < BLOCK_SIZE as u64 {
                return Err(FileError::UnderOneBlock { key, bytes });
            }
        }
        let mut threads = self.servers.iter().filter_map(|it| it.threads).chain(self.threads);
        if let Some(threads) = threads.find(|it| !(1..=MAX_THREADS).contains(it)) {
            return Err(FileError::Threads(threads));
        }
        if self.remirror_after < LEAST_REMIRROR_AFTER {
            return Err(FileError::HastyRemirror);
        }
        if !self.sync_latency.is_zero() && !self.is_trial() {
            return Err(FileError::SlowSyncs);
        }
        if !(1..=Gathering::LARGEST_GROUP).contains(&self.gathering().group) {
            return Err(FileError::GroupSize(self.gathering().group));
        }
        Ok(onecopy_map_rules::check_servers(&self.failure_domains()?)?)
    }
}

fn repeated<T: Ord + Copy>(mut items: impl Iterator<Item = T>) -> Option<T> {
    let mut seen = BTreeSet::new();
    items.find(|item| !seen.insert(*item))
}
