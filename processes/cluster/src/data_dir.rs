//! A data directory that belongs to one process of one cluster.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{self, Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_os::file_system::is_no_space;
use onecopy_os::reserve;
use onecopy_os::sync::Mutex;
use onecopy_os::{durable, random};
use onecopy_wire::history::HistoryId;
use onecopy_wire::version::{Build, ClusterVersion, Mismatch};
use onecopy_wire::{ClusterId, ServerId};
use serde::{Deserialize, Serialize};

use crate::held::{Gone, HeldFiles};
use crate::identity::Identity;
use crate::spares;

const IDENTITY: &str = "identity.toml";
const PRIVATE: u32 = 0o700;
const LOCK: &str = "lock";
/// A killed process keeps its lock until the kernel has finished its I/O and freed its memory.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);

/// Whose directory it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A storage server's.
    Server(ServerId),
    /// A coordinator's.
    Coordinator(u32),
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(id) => write!(f, "server {id}"),
            Self::Coordinator(id) => write!(f, "coordinator {id}"),
        }
    }
}

/// Why a directory cannot be used. Its data is left as it was.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum DataDirError {
    #[error("cannot use {path} as a data directory: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    #[error("cannot write {path}: {cause}; repair the disk")]
    File { path: PathBuf, cause: io::Error },
    #[error("{path} is already in use by another process; stop that one, or check --data")]
    InUse { path: PathBuf },
    #[error(
        "{path} is in memory ({kind}), so a reboot would lose saved writes; put it on a disk, or \
         if the data does not matter, set `trial = true` in the cluster file or ONECOPY_TRIAL=1"
    )]
    InMemory { path: PathBuf, kind: &'static str },
    #[error(
        "{path} belongs to another cluster ({found}, not {wanted}); check --data and --cluster"
    )]
    OtherCluster { path: PathBuf, found: ClusterId, wanted: ClusterId },
    #[error("{path} belongs to {found}, not to {wanted}; check --data and --id")]
    OtherRole { path: PathBuf, found: Role, wanted: Role },
    #[error(
        "{path} is damaged ({cause}); it holds no data, so if the files beside it are surely \
         those of {role} of this cluster, and not of a copy of it, delete this one file and keep \
         the rest; the next start writes it again"
    )]
    Damaged { path: PathBuf, cause: String, role: Role },
    #[error("cannot use {path}: {cause}")]
    Version { path: PathBuf, cause: Mismatch },
    #[error(transparent)]
    Gone(#[from] Gone),
}

/// A locked data directory. The lock ends with this value, or with the process.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    identity: Mutex<Identity>,
    held: Mutex<HeldFiles>,
    /// What this process wrote into the lock. A copy over the directory keeps every inode.
    token: Option<[u8; 8]>,
    _lock: File,
}

impl DataDir {
    /// How often a running process should [`Self::check`] its directory.
    pub const CHECK_GAP: Duration = Duration::from_millis(250);

    /// Locks `path` and checks whose it is. A missing or unclaimed directory becomes `role`'s.
    /// Other users are shut out of it.
    pub fn open(
        path: impl AsRef<Path>,
        cluster: ClusterId,
        role: Role,
    ) -> Result<Self, DataDirError> {
        let failed = |cause| DataDirError::Io { path: path.as_ref().into(), cause };
        let path = path::absolute(&path).map_err(failed)?;
        durable::create_dirs(&path, PRIVATE).map_err(failed)?;
        let lock = File::options().write(true).create(true).truncate(false).open(path.join(LOCK));
        let lock = lock.map_err(failed)?;
        let claimed = identify(&path, lock_soon(|| lock.try_lock()), cluster, role)?;
        if fs::metadata(&path).map_err(failed)?.mode() & 0o077 != 0 {
            fs::set_permissions(&path, Permissions::from_mode(PRIVATE)).map_err(failed)?;
        }
        let is_new = claimed.is_none();
        let identity = claimed.unwrap_or(Identity::new(cluster, role));
        // A full disk may have no room for it.
        let token = Some(random::bytes()).filter(|it| lock.write_all_at(it, 0).is_ok());
        let dir =
            Self { path, identity: identity.into(), held: Mutex::default(), token, _lock: lock };
        dir.hold(LOCK)?;
        if is_new {
            dir.write_identity(&dir.identity())?;
            durable::sync_parent(&dir.path).map_err(failed)?;
        }
        dir.hold(IDENTITY)?;
        dir.fill_reserve();
        Ok(dir)
    }

    /// Checks that `path` is no other's than `role`'s, and that no process runs on it. Writes nothing.
    pub fn check_unused(path: &Path, cluster: ClusterId, role: Role) -> Result<(), DataDirError> {
        let locked = match File::open(path.join(LOCK)) {
            // NFS gives no other kind of lock to a reader.
            Ok(lock) => lock_soon(|| lock.try_lock_shared()),
            Err(cause) if cause.kind() == ErrorKind::NotFound => Ok(()),
            Err(cause) => Err(TryLockError::Error(cause)),
        };
        identify(path, locked, cluster, role).map(drop)
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whose it is.
    pub fn identity(&self) -> Identity {
        self.identity.lock().clone()
    }

    /// Durably notes the history and the epoch of its data. These repeat what another of its files
    /// says, so a full disk is no error.
    pub fn bind(&self, history: HistoryId, epoch: Option<u64>) -> Result<(), DataDirError> {
        self.amend(|it| (it.history, it.epoch) = (Some(history.0), epoch))
    }

    /// Shuts out the builds that lack `version`, so that its files may take that one's formats. They
    /// go by [`Identity::version`], which a full disk leaves as it is.
    pub fn raise_version(&self, version: ClusterVersion) -> Result<(), DataDirError> {
        check_version(&self.path, version)?;
        self.amend(|it| it.version = version.max(it.version))
    }

    /// Durably changes what `identity.toml` says. On a full disk it stays as it is.
    pub fn amend(&self, change: impl FnOnce(&mut Identity)) -> Result<(), DataDirError> {
        self.rewrite(change).or_else(|error| if error.is_full() { Ok(()) } else { Err(error) })
    }

    /// The same for a change that cannot wait, so a full disk is an error.
    pub fn rewrite(&self, change: impl FnOnce(&mut Identity)) -> Result<(), DataDirError> {
        let mut identity = self.identity.lock();
        let mut changed = identity.clone();
        change(&mut changed);
        if changed != *identity {
            self.write_identity(&changed)?;
            *identity = changed;
        }
        Ok(())
    }

    /// From now on, [`Self::check`] wants this file of the directory to stay the one that it is.
    pub fn hold(&self, name: &str) -> Result<(), DataDirError> {
        self.held.lock().hold(self.path.join(name)).map_err(|cause| self.failed(name, cause))
    }

    /// From now on, a held file that is shorter than this counts as overwritten.
    pub fn expect_length(&self, name: &str, least: u64) {
        self.held.lock().expect_length(&self.path.join(name), least);
    }

    /// Replaces one of its files and holds the new one, unless the path leads elsewhere by now.
    pub fn replace(&self, name: &str, contents: &[u8]) -> Result<(), DataDirError> {
        self.replace_by(name, |path| self.with_reserve(|| replace_file(path, contents)))?;
        // The old file's space is free now.
        self.fill_reserve();
        Ok(())
    }

    /// The same in one of the file's spares, which takes and frees no space. Zeros follow `contents`.
    pub fn replace_with_spare(&self, name: &str, contents: &[u8]) -> Result<(), DataDirError> {
        self.replace_by(name, |path| spares::replace(path, contents))
    }

    /// Takes what the file's two spares lack of `bytes` each, and says whether the disk had all of that.
    pub fn fill_spares(&self, name: &str, bytes: u64) -> bool {
        spares::fill(&self.path.join(name), bytes)
    }

    fn replace_by(
        &self,
        name: &str,
        replace: impl FnOnce(&Path) -> io::Result<()>,
    ) -> Result<(), DataDirError> {
        let (mut held, path) = (self.held.lock(), self.path.join(name));
        held.check()?;
        self.check_token()?;
        replace(&path).and_then(|()| held.hold(path)).map_err(|cause| self.failed(name, cause))
    }

    /// Runs `write`, and on a full disk runs it again with space that the directory has kept back.
    pub fn with_reserve<T>(&self, write: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        reserve::draw_on(&self.path, write)
    }

    /// Takes what its reserve lacks, and says whether the disk had all of that.
    pub fn fill_reserve(&self) -> bool {
        reserve::fill(&self.path)
    }

    /// Whether a new process would find the files that this one has. It may block.
    pub fn check(&self) -> Result<(), Gone> {
        self.held.lock().check()?;
        self.check_token()
    }

    fn check_token(&self) -> Result<(), Gone> {
        let path = self.path.join(LOCK);
        match (fs::read(&path), self.token) {
            // A process of an earlier release empties the lock when it tries to take it.
            (Ok(found), Some(token)) if !found.is_empty() && !found.starts_with(&token) => {
                Err(Gone::overwritten(path))
            }
            _ => Ok(()),
        }
    }

    fn write_identity(&self, identity: &Identity) -> Result<(), DataDirError> {
        self.replace(IDENTITY, identity.encode().as_bytes())
    }

    fn failed(&self, name: &str, cause: io::Error) -> DataDirError {
        DataDirError::File { path: self.path.join(name), cause }
    }
}

impl DataDirError {
    /// Whether a file could not be written for want of room.
    pub fn is_full(&self) -> bool {
        matches!(self, Self::File { cause, .. }
            if is_no_space(cause))
    }
}

/// The directory's identity, if it has one and was `locked`.
fn identify(
    path: &Path,
    locked: Result<(), TryLockError>,
    cluster: ClusterId,
    role: Role,
) -> Result<Option<Identity>, DataDirError> {
    let failed = |cause| DataDirError::Io { path: path.into(), cause };
    // A wrong directory is the likelier mistake, so it is named even if it is also in use.
    let claimed = match fs::read(path.join(IDENTITY)) {
        Ok(text) => Some(check_identity(path, &text, cluster, role)?),
        Err(cause) if cause.kind() == ErrorKind::NotFound => None,
        Err(cause) => return Err(failed(cause)),
    };
    match locked {
        Ok(()) => Ok(claimed),
        Err(TryLockError::WouldBlock) => Err(DataDirError::InUse { path: path.into() }),
        Err(TryLockError::Error(cause)) => Err(failed(cause)),
    }
}

fn lock_soon(try_lock: impl Fn() -> Result<(), TryLockError>) -> Result<(), TryLockError> {
    let started = Instant::now();
    loop {
        match try_lock() {
            Err(TryLockError::WouldBlock) if started.elapsed() < EXIT_PATIENCE => {
                thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}

fn check_identity(
    dir: &Path,
    text: &[u8],
    cluster: ClusterId,
    role: Role,
) -> Result<Identity, DataDirError> {
    Identity::version_in(text).map_or(Ok(()), |version| check_version(dir, version))?;
    let damaged = |cause| DataDirError::Damaged { role, path: dir.join(IDENTITY), cause };
    let found = Identity::decode(text).map_err(damaged)?;
    let path = dir.to_owned();
    if found.cluster != cluster {
        return Err(DataDirError::OtherCluster { path, found: found.cluster, wanted: cluster });
    }
    if found.role != role {
        return Err(DataDirError::OtherRole { path, found: found.role, wanted: role });
    }
    Ok(found)
}

/// Fails unless this build knows the `version` that the data in `dir` is in.
pub fn check_version(dir: &Path, version: ClusterVersion) -> Result<(), DataDirError> {
    Build::THIS.check(version).map_err(|cause| DataDirError::Version { path: dir.into(), cause })
}

/// Replaces the file at `path`, so that a crash leaves either the old contents or the new.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    durable::replace(path, contents, 0o666)
}
