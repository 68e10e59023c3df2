//! The file by which a gateway shows that it follows the last one on its socket.
//!
//! It lies beside the socket. A copy is among the host's notes, as a runtime directory goes with its
//! service or its login.

use std::io::{self, ErrorKind};
use std::path::{self, Path, PathBuf};
use std::{fs, iter};

use onecopy_cluster::{HostNotes, replace_file};
use onecopy_wire::map::ClusterMap;
use onecopy_wire::{ClusterId, NodeId, VolumeId, crc32c};

use crate::tenancy::Pid;
use crate::{Error, Node};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const HOST_NAME: &str = "/proc/sys/kernel/hostname";
const KIND: &str = "attached";

/// Differs once the volume has been replaced, or its blocks may have gone back.
#[derive(Clone, PartialEq, Eq)]
pub struct History(String);

impl History {
    pub fn of(cluster: ClusterId, map: &ClusterMap, id: VolumeId) -> Self {
        Self(format!("{cluster} {id} {} {}", map.volumes.rollbacks(id), map.digest_of_losses()))
    }
}

/// What a [`Note`] says.
#[derive(Default)]
pub struct Noted {
    pub nodes: Vec<NodeId>,
    pub guests: Vec<Pid>,
    /// Its gateway served another history. One of 0.6.0 or earlier does not say.
    pub has_gone_back: bool,
}

/// A line with the host's boot id, one with the volume's history, one for each node that may have had
/// the last attachment, and one for each guest.
pub struct Note {
    path: PathBuf,
    copies: HostNotes,
    boot: String,
    history: History,
}

impl Note {
    pub fn beside(Node { file, history, .. }: &Node, socket: &Path) -> Result<Self, Error> {
        let failed = |path: &Path, cause| Error::Note { path: path.into(), cause };
        let read = |path: &str| fs::read_to_string(path).map_err(|it| failed(path.as_ref(), it));
        let (boot, host) = (read(BOOT_ID)?, read(HOST_NAME)?);
        let whole = path::absolute(socket).map_err(|it| failed(socket, it))?;
        // Hosts and containers may share their credentials' directory.
        let key = [host.as_bytes(), whole.as_os_str().as_encoded_bytes()].concat();
        let name = format!("gateway {:08x}", crc32c(&key));
        let (path, copies) = (socket.with_added_extension(KIND), HostNotes::new(file, name));
        Ok(Self { path, copies, boot: boot.trim().into(), history: history.clone() })
    }

    /// For an operator who is to remove it.
    pub fn names(&self) -> String {
        Vec::from_iter(self.files().map(|it| it.display().to_string())).join(" and ")
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        iter::once(self.path.clone()).chain(self.copies.paths(KIND)).filter(|it| it.exists())
    }

    /// `None` if there is none since the host booted.
    pub fn read(&self) -> Result<Option<Noted>, Error> {
        let text = match fs::read_to_string(self.files().next().as_ref().unwrap_or(&self.path)) {
            Ok(text) => text,
            Err(cause) => return self.unless_missing(cause).map(|()| None),
        };
        let mut lines = text.lines();
        let is_current = lines.next() == Some(&self.boot);
        let pids = lines.clone().filter_map(|line| line.strip_prefix("pid ")?.parse().ok());
        let history = lines.clone().find_map(|line| line.strip_prefix("history "));
        let has_gone_back = history.is_some_and(|it| it != self.history.0);
        let nodes = lines.filter_map(|line| u64::from_str_radix(line, 16).ok().map(NodeId));
        Ok(is_current.then(|| Noted {
            nodes: nodes.collect(),
            guests: pids.collect(),
            has_gone_back,
        }))
    }

    pub fn write<'a>(
        &self,
        nodes: impl IntoIterator<Item = NodeId>,
        guests: impl Iterator<Item = &'a Pid>,
    ) -> Result<(), Error> {
        let lines = [self.boot.clone(), format!("history {}", self.history.0)].into_iter();
        let lines = lines.chain(nodes.into_iter().map(|it| it.to_string()));
        let lines = lines.chain(guests.map(|pid| format!("pid {pid}")));
        let text = String::from_iter(lines.map(|line| line + "\n"));
        if let Err(cause) = self.copies.write(KIND, text.as_bytes()) {
            tracing::warn!(
                "cannot keep a copy of {:?}: {cause}; set ONECOPY_STATE to a directory that lasts",
                self.path
            );
        }
        replace_file(&self.path, text.as_bytes()).map_err(|cause| self.failed(cause))
    }

    pub fn remove(&self) -> Result<(), Error> {
        self.files().try_for_each(fs::remove_file).or_else(|it| self.unless_missing(it))
    }

    fn unless_missing(&self, cause: io::Error) -> Result<(), Error> {
        if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(self.failed(cause)) }
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::Note { path: self.path.clone(), cause }
    }
}
