//! A data directory that belongs to one process of one cluster.

use std::fs::{self, File, Permissions, TryLockError};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fmt, thread};

use onecopy_auth::durable;
use onecopy_wire::{ClusterId, ServerId};
use serde::{Deserialize, Serialize};

use crate::units::cluster_id_text;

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
    #[error("{path} is already in use by another process; stop that one, or check --data")]
    InUse { path: PathBuf },
    #[error(
        "{path} belongs to another cluster ({found}, not {wanted}); check --data and --cluster"
    )]
    OtherCluster { path: PathBuf, found: ClusterId, wanted: ClusterId },
    #[error("{path} belongs to {found}, not to {wanted}; check --data and --id")]
    OtherRole { path: PathBuf, found: Role, wanted: Role },
    #[error("{path} is damaged ({cause}); restore it, or start with an empty directory")]
    Damaged { path: PathBuf, cause: String },
}

#[derive(Serialize, Deserialize)]
struct Identity {
    #[serde(with = "cluster_id_text")]
    cluster: ClusterId,
    role: Role,
}

/// A locked data directory. The lock ends with this value, or with the process.
#[derive(Debug)]
pub struct DataDir {
    path: PathBuf,
    _lock: File,
}

impl DataDir {
    /// Locks `path` and checks whose it is. A missing or unclaimed directory becomes `role`'s.
    /// Other users are shut out of it.
    pub fn open(
        path: impl AsRef<Path>,
        cluster: ClusterId,
        role: Role,
    ) -> Result<Self, DataDirError> {
        let path = path.as_ref().to_owned();
        let failed = |cause| DataDirError::Io { path: path.clone(), cause };
        durable::create_dirs(&path, PRIVATE).map_err(failed)?;
        let lock = File::create(path.join(LOCK)).map_err(failed)?;
        let locked = lock_soon(&lock);
        // A wrong directory is the likelier mistake, so it is named even if it is also in use.
        let claimed = match fs::read_to_string(path.join(IDENTITY)) {
            Ok(text) => check_identity(&path, &text, cluster, role).map(|()| true)?,
            Err(cause) if cause.kind() == io::ErrorKind::NotFound => false,
            Err(cause) => return Err(failed(cause)),
        };
        match locked {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(DataDirError::InUse { path }),
            Err(TryLockError::Error(cause)) => return Err(failed(cause)),
        }
        if fs::metadata(&path).map_err(failed)?.mode() & 0o077 != 0 {
            fs::set_permissions(&path, Permissions::from_mode(PRIVATE)).map_err(failed)?;
        }
        if !claimed {
            let text = toml::to_string(&Identity { cluster, role }).expect("it has a TOML form");
            replace_file(&path.join(IDENTITY), text.as_bytes()).map_err(failed)?;
            durable::sync_parent(&path).map_err(failed)?;
        }
        Ok(Self { path, _lock: lock })
    }

    /// The directory.
    pub fn path(&self) -> &Path {
        &self.path
    }
}

fn lock_soon(lock: &File) -> Result<(), TryLockError> {
    let started = Instant::now();
    loop {
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) if started.elapsed() < EXIT_PATIENCE => {
                thread::sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}

fn check_identity(
    dir: &Path,
    text: &str,
    cluster: ClusterId,
    role: Role,
) -> Result<(), DataDirError> {
    let found: Identity = toml::from_str(text).map_err(|error| DataDirError::Damaged {
        path: dir.join(IDENTITY),
        cause: error.message().to_owned(),
    })?;
    let path = dir.to_owned();
    if found.cluster != cluster {
        return Err(DataDirError::OtherCluster { path, found: found.cluster, wanted: cluster });
    }
    if found.role != role {
        return Err(DataDirError::OtherRole { path, found: found.role, wanted: role });
    }
    Ok(())
}

/// Replaces the file at `path`, so that a crash leaves either the old contents or the new.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    durable::replace(path, contents, 0o666)
}
