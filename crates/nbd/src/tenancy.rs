//! Keeps a host whose caches may be old from going on after another has had its volume.
//!
//! A client outlives its gateway, and reconnects to the next as if nothing had happened. So a note
//! beside the socket names the gateway's node, until the host reboots or its clients have left.
//! A copy is among the host's notes, as a runtime directory goes with its service or its login.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{self, Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, iter};

use onecopy_client::{Access, Attached, Volume};
use onecopy_cluster::{ClusterFile, HostNotes, replace_file};
use onecopy_wire::{NodeId, crc32c};

use crate::Error;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const HOST_NAME: &str = "/proc/sys/kernel/hostname";
const KIND: &str = "attached";

/// A client's process id, or 0 if it is in a namespace that the gateway cannot see.
pub type Pid = i32;

/// A process that may still have some of the volume in its caches.
#[derive(Default)]
struct Guest {
    connections: usize,
    /// It has lost one through no wish of its own.
    is_away: bool,
}

type Guests = BTreeMap<Pid, Guest>;

/// How a client's connection ended.
pub enum Parting {
    /// The gateway ended it, so the client may come back.
    Cut,
    /// The client left. If it wrote nothing, it may only have been a probe.
    Left { has_written: bool },
}

/// An exclusive gateway's hold on its volume.
pub struct Tenancy {
    attached: Attached,
    pub register: Arc<Register>,
}

/// The guests, as the note has them.
pub struct Register {
    note: Note,
    own: NodeId,
    guests: Mutex<Guests>,
}

impl Tenancy {
    pub fn begin(
        (file, volume): (&ClusterFile, &Volume),
        socket: &Path,
        patience: Duration,
    ) -> Result<Self, Error> {
        let (note, own) = (Note::beside(file, socket)?, volume.client().id());
        let (attached, guests) = match note.read()? {
            None => (Attached::new(file, volume, Access::Exclusive, patience)?, Guests::new()),
            Some((earlier, guests)) => {
                // If it dies while it attaches, the next must not take it for another host.
                note.write(earlier.iter().copied().chain([own]), &guests)?;
                let Some(attached) = Attached::resume(file, volume, &earlier, patience)? else {
                    note.write(earlier, &guests)?;
                    let notes = Vec::from_iter(note.files().map(|it| it.display().to_string()));
                    return Err(Error::Outdated {
                        volume: volume.name().into(),
                        notes: notes.join(" and "),
                    });
                };
                (attached, guests)
            }
        };
        note.write([own], &guests)?;
        Ok(Self { attached, register: Arc::new(Register { note, own, guests: guests.into() }) })
    }

    /// Close the node first.
    pub fn end(self) -> Result<(), Error> {
        self.attached.release()?;
        let (note, guests) = (&self.register.note, self.register.guests());
        match guests.is_empty() {
            true => {
                note.files().try_for_each(fs::remove_file).or_else(|it| note.unless_missing(it))
            }
            false => Ok(()),
        }
    }
}

impl Register {
    /// Serve the connection only if this succeeds, and call [`Self::part`] either way.
    pub fn arrive(&self, pid: Pid) -> Result<(), Error> {
        let mut guests = self.guests();
        let is_new = !guests.contains_key(&pid);
        guests.entry(pid).or_default().connections += 1;
        if is_new { self.note.write([self.own], &guests) } else { Ok(()) }
    }

    pub fn part(&self, pid: Pid, parting: Parting) {
        let mut guests = self.guests();
        let guest = guests.get_mut(&pid).expect("it has arrived");
        guest.connections -= 1;
        match parting {
            Parting::Cut => guest.is_away = true,
            Parting::Left { has_written } => guest.is_away &= !has_written || pid == 0,
        }
        if guest.connections == 0 && !guest.is_away {
            guests.remove(&pid);
            // A note that names too many only lasts longer.
            drop(self.note.write([self.own], &guests));
        }
    }

    fn guests(&self) -> MutexGuard<'_, Guests> {
        self.guests.lock().expect("no holder panics")
    }
}

/// A line with the host's boot id, one for each node that may have had the last attachment, and one
/// for each guest.
struct Note {
    path: PathBuf,
    copies: HostNotes,
    boot: String,
}

impl Note {
    fn beside(file: &ClusterFile, socket: &Path) -> Result<Self, Error> {
        let failed = |path: &Path, cause| Error::Note { path: path.into(), cause };
        let read = |path: &str| fs::read_to_string(path).map_err(|it| failed(path.as_ref(), it));
        let (boot, host) = (read(BOOT_ID)?, read(HOST_NAME)?);
        let whole = path::absolute(socket).map_err(|it| failed(socket, it))?;
        // Hosts and containers may share their credentials' directory.
        let key = [host.as_bytes(), whole.as_os_str().as_encoded_bytes()].concat();
        let name = format!("gateway {:08x}", crc32c(&key));
        let (path, copies) = (socket.with_added_extension(KIND), HostNotes::new(file, name));
        Ok(Self { path, copies, boot: boot.trim().into() })
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        iter::once(self.path.clone()).chain(self.copies.paths(KIND)).filter(|it| it.exists())
    }

    /// `None` if there is none since the host booted.
    fn read(&self) -> Result<Option<(Vec<NodeId>, Guests)>, Error> {
        let text = match fs::read_to_string(self.files().next().as_ref().unwrap_or(&self.path)) {
            Ok(text) => text,
            Err(cause) => return self.unless_missing(cause).map(|()| None),
        };
        let mut lines = text.lines();
        let is_current = lines.next() == Some(&self.boot);
        let pids = lines.clone().filter_map(|line| line.strip_prefix("pid ")?.parse().ok());
        let guests = pids.map(|pid| (pid, Guest { connections: 0, is_away: true }));
        let nodes = lines.filter_map(|line| u64::from_str_radix(line, 16).ok().map(NodeId));
        Ok(is_current.then(|| (nodes.collect(), guests.collect())))
    }

    fn write(&self, nodes: impl IntoIterator<Item = NodeId>, guests: &Guests) -> Result<(), Error> {
        let lines = iter::once(self.boot.clone()).chain(nodes.into_iter().map(|it| it.to_string()));
        let lines = lines.chain(guests.keys().map(|pid| format!("pid {pid}")));
        let text = String::from_iter(lines.map(|line| line + "\n"));
        if let Err(cause) = self.copies.write(KIND, text.as_bytes()) {
            tracing::warn!(
                "cannot keep a copy of {:?}: {cause}; set ONECOPY_STATE to a directory that lasts",
                self.path
            );
        }
        replace_file(&self.path, text.as_bytes()).map_err(|cause| self.failed(cause))
    }

    fn unless_missing(&self, cause: io::Error) -> Result<(), Error> {
        if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(self.failed(cause)) }
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::Note { path: self.path.clone(), cause }
    }
}
