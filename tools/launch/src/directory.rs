//! A local cluster's directory: its lock, its cluster file, its credentials and its ports.

use std::fs::{self, File, TryLockError};
use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use onecopy_cluster::{
    Address, CREDENTIALS_DIR, ClusterFile, DataDir, DataDirError, Role, replace_file,
};
use onecopy_os::durable;
use toml_edit::{Array, DocumentMut, Item, value};

use crate::{LaunchError, Port};

const COORDINATORS: usize = 3;
const DEFAULT_SERVERS: u32 = 3;

/// What to start. A setting left out keeps its value in an existing cluster, or is the default.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spec {
    /// How many storage servers. An existing cluster must have as many.
    pub servers: Option<u32>,
    /// Gives a new cluster the shards that `init` writes. Without, it has the fewest that it can.
    pub can_grow: bool,
    /// Each server's cache RAM, in bytes.
    pub ram: Option<u64>,
    /// Each server's lanes.
    pub threads: Option<Threads>,
    /// The least time that a read from flash takes.
    pub flash_latency: Option<Duration>,
    /// How many bytes each server keeps on flash, with the rest on disk.
    pub flash_cache: Option<u64>,
    /// The least time that a read from that disk takes.
    pub disk_latency: Option<Duration>,
    /// The least time that a flush takes.
    pub sync_latency: Option<Duration>,
}

/// How many lanes the servers run.
#[derive(Clone, Copy, Debug)]
pub enum Threads {
    /// So many each.
    Each(u32),
    /// From 1 to 4 whatever the machine, and never as many as the next server, to test lanes.
    Unequal,
}

impl Spec {
    /// Puts the settings that it has into `file`.
    pub fn apply(&self, file: &mut ClusterFile) {
        file.ram = self.ram.unwrap_or(file.ram);
        file.flash_latency = self.flash_latency.unwrap_or(file.flash_latency);
        file.flash_cache = self.flash_cache.unwrap_or(file.flash_cache);
        file.disk_latency = self.disk_latency.unwrap_or(file.disk_latency);
        file.sync_latency = self.sync_latency.unwrap_or(file.sync_latency);
        match self.threads {
            Some(Threads::Each(threads)) => {
                file.threads = Some(threads);
                file.servers.iter_mut().for_each(|server| server.threads = None);
            }
            Some(Threads::Unequal) => {
                let counts = [3, 2, 1, 4].into_iter().cycle();
                file.servers
                    .iter_mut()
                    .zip(counts)
                    .for_each(|(it, count)| it.threads = Some(count));
            }
            None => {}
        }
    }
}

/// A directory that this process alone may launch from.
#[derive(Debug)]
pub struct Directory {
    path: PathBuf,
    pub file: ClusterFile,
    pub is_reopened: bool,
    ports: Vec<Port>,
    _lock: Lock,
}

#[derive(Debug)]
struct Lock(File);

impl Drop for Lock {
    /// Closing is not enough: a child that another thread is starting has the file open too.
    fn drop(&mut self) {
        let _ = self.0.unlock();
    }
}

impl Directory {
    /// Makes or reopens `path`. The cluster file changes only if all else succeeded.
    pub fn open(path: &Path, spec: &Spec) -> Result<Self, LaunchError> {
        let path = path::absolute(path).map_err(LaunchError::at(path))?;
        let lock = lock(&path)?;
        let existing = file_path(&path).exists().then(|| ClusterFile::load(file_path(&path)));
        let existing = existing.transpose()?;
        let (mut file, ports) = match existing.clone() {
            Some(file) => reopen(&path, file, spec)?,
            None => create(&path, spec)?,
        };
        spec.apply(&mut file);
        file.credentials = path.join(CREDENTIALS_DIR);
        // Saving would drop the comments of a file that was edited by hand.
        if existing.as_ref() != Some(&file) {
            file.validate()?;
            // With the credentials' full path, so that a copy of the file works from anywhere.
            let saved = replace_file(&file_path(&path), file.to_toml().as_bytes());
            saved.map_err(LaunchError::at(&path))?;
        }
        if !file.credentials.exists() {
            file.create_credentials()?;
        }
        if file.metrics_tokens.is_empty() && !file.open_metrics {
            add_metrics_token(&path, &mut file)?;
        }
        // Earlier releases refuse the key, so a file of theirs gets it only where it is needed.
        if file.roles().any(|role| file.check_durable(&data_dir(&path, role)).is_err()) {
            set_key(&path, "trial", value(true))?;
            file.trial = true;
        }
        Ok(Self { path, file, is_reopened: existing.is_some(), ports, _lock: lock })
    }

    pub fn claim_port(&mut self) -> Result<Address, LaunchError> {
        let port = Port::claim_any(1).map_err(LaunchError::Ports)?.remove(0);
        let address = port.address().into();
        self.ports.push(port);
        Ok(address)
    }

    pub fn file_path(&self) -> PathBuf {
        file_path(&self.path)
    }

    pub fn data_dir(&self, role: Role) -> PathBuf {
        data_dir(&self.path, role)
    }
}

fn file_path(dir: &Path) -> PathBuf {
    dir.join("cluster.toml")
}

fn data_dir(dir: &Path, role: Role) -> PathBuf {
    dir.join(role.to_string().replace(' ', "-"))
}

/// The token's file comes first, so the cluster file never lists one that nobody has.
fn add_metrics_token(dir: &Path, file: &mut ClusterFile) -> Result<(), LaunchError> {
    let (_, digest) = file.issue_metrics_token()?;
    set_key(dir, "metrics_tokens", value(Array::from_iter([digest.to_string()])))?;
    file.metrics_tokens.push(digest);
    Ok(())
}

/// Keeps the cluster file's comments.
fn set_key(dir: &Path, key: &str, item: Item) -> Result<(), LaunchError> {
    let path = file_path(dir);
    let edit = || {
        let text = fs::read_to_string(&path)?;
        let mut document: DocumentMut = text.parse().map_err(io::Error::other)?;
        document[key] = item;
        durable::rewrite(&path, document.to_string().as_bytes())
    };
    edit().map_err(LaunchError::at(dir))
}

fn lock(dir: &Path) -> Result<Lock, LaunchError> {
    durable::create_dirs(dir, 0o777).map_err(LaunchError::at(dir))?;
    let lock = File::open(dir).map_err(LaunchError::at(dir))?;
    match lock.try_lock() {
        Ok(()) => Ok(Lock(lock)),
        Err(TryLockError::WouldBlock) => Err(LaunchError::InUse(dir.into())),
        Err(TryLockError::Error(cause)) => Err(LaunchError::at(dir)(cause)),
    }
}

fn create(dir: &Path, spec: &Spec) -> Result<(ClusterFile, Vec<Port>), LaunchError> {
    let servers = spec.servers.unwrap_or(DEFAULT_SERVERS) as usize;
    let ports = Port::claim_any(2 * (COORDINATORS + servers)).map_err(LaunchError::Ports)?;
    let mut addresses = ports.iter().map(|port| Address::from(port.address()));
    let coordinators = Vec::from_iter(addresses.by_ref().take(COORDINATORS));
    let mut file = ClusterFile::new(coordinators, addresses.by_ref().take(servers));
    file.trial = true;
    file.shards = spec.can_grow.then(|| file.shards_for_growth());
    file.addresses_mut().for_each(|(_, metrics)| *metrics = addresses.next());
    if file.roles().any(|role| data_dir(dir, role).exists()) {
        return Err(LaunchError::NoClusterFile(dir.into()));
    }
    Ok((file, ports))
}

/// Keeps each port that is still free, and replaces the others.
fn reopen(
    dir: &Path,
    mut file: ClusterFile,
    spec: &Spec,
) -> Result<(ClusterFile, Vec<Port>), LaunchError> {
    let found = file.servers.len();
    if let Some(wanted) = spec.servers.filter(|&wanted| wanted as usize != found) {
        return Err(LaunchError::OtherSize { dir: dir.into(), found, wanted });
    }
    let (cluster, roles) = (file.id, Vec::from_iter(file.roles()));
    let (mut ports, mut taken) = (Vec::new(), Vec::new());
    for (role, (address, metrics)) in roles.into_iter().zip(file.addresses_mut()) {
        if local_port(address).is_none() {
            return Err(LaunchError::NotLocal { role, address: address.to_string() });
        }
        // This waits for a process that is just ending, which may still have the port.
        DataDir::open(data_dir(dir, role), cluster, role).map_err(|error| match error {
            DataDirError::InUse { path } => LaunchError::StillRunning { role, path },
            other => other.into(),
        })?;
        for address in [address].into_iter().chain(metrics) {
            match local_port(address).map(Port::claim) {
                Some(Ok(port)) => ports.push(port),
                Some(Err(_)) => taken.push(address),
                None => {}
            }
        }
    }
    let fresh = Port::claim_any(taken.len()).map_err(LaunchError::Ports)?;
    for (address, port) in taken.into_iter().zip(fresh) {
        *address = port.address().into();
        ports.push(port);
    }
    Ok((file, ports))
}

fn local_port(address: &Address) -> Option<u16> {
    let literal = address.as_str().parse::<SocketAddr>().ok()?;
    (literal.ip() == Ipv4Addr::LOCALHOST).then_some(literal.port())
}
