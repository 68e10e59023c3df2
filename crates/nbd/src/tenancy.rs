//! Keeps a host whose caches may be old from going on after another has had its volume.
//!
//! A client outlives its gateway, and reconnects to the next as if nothing had happened. So a note
//! beside the socket names the gateway's node, until the host reboots or its clients have left.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;
use std::{fs, iter};

use onecopy_client::{Access, Attached, Volume};
use onecopy_cluster::{ClusterFile, replace_file};
use onecopy_wire::NodeId;

use crate::Error;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The clients that may still have some of the volume in their caches.
#[derive(Default)]
pub struct Guests {
    connected: AtomicUsize,
    /// One has lost its connection through no wish of its own.
    is_any_away: AtomicBool,
}

/// How a client's connection ended.
pub enum Parting {
    /// The gateway ended it, so the client may come back.
    Cut,
    /// The client left. If it wrote nothing, it may only have been a probe.
    Left { has_written: bool },
}

impl Guests {
    pub fn arrive(&self) {
        self.connected.fetch_add(1, SeqCst);
    }

    pub fn part(&self, parting: Parting) {
        match parting {
            Parting::Cut => self.is_any_away.store(true, SeqCst),
            Parting::Left { has_written: true } => self.is_any_away.store(false, SeqCst),
            Parting::Left { has_written: false } => {}
        }
        self.connected.fetch_sub(1, SeqCst);
    }

    fn have_left(&self) -> bool {
        self.connected.load(SeqCst) == 0 && !self.is_any_away.load(SeqCst)
    }
}

/// An exclusive gateway's hold on its volume.
pub struct Tenancy {
    attached: Attached,
    note: Note,
}

impl Tenancy {
    pub fn begin(
        (file, volume): (&ClusterFile, &Volume),
        socket: &Path,
        guests: &Guests,
        patience: Duration,
    ) -> Result<Self, Error> {
        let (note, own) = (Note::beside(socket)?, volume.client().id());
        let attached = match note.read()? {
            None => Attached::new(file, volume, Access::Exclusive, patience)?,
            Some(earlier) => {
                guests.is_any_away.store(true, SeqCst);
                // If it dies while it attaches, the next must not take it for another host.
                note.write(earlier.iter().copied().chain([own]))?;
                match Attached::resume(file, volume, &earlier, patience) {
                    Ok(Some(attached)) => attached,
                    Ok(None) => {
                        note.write(earlier)?;
                        return Err(Error::Outdated {
                            volume: volume.name().into(),
                            note: note.path,
                        });
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        };
        note.write([own])?;
        Ok(Self { attached, note })
    }

    /// Close the node first.
    pub fn end(self, guests: &Guests) -> Result<(), Error> {
        self.attached.release()?;
        match guests.have_left() {
            true => fs::remove_file(&self.note.path).or_else(|it| self.note.unless_missing(it)),
            false => Ok(()),
        }
    }
}

/// A line with the host's boot id, and one for each node that may have had the last attachment.
struct Note {
    path: PathBuf,
    boot: String,
}

impl Note {
    fn beside(socket: &Path) -> Result<Self, Error> {
        let boot = fs::read_to_string(BOOT_ID);
        let boot = boot.map_err(|cause| Error::Note { path: BOOT_ID.into(), cause })?;
        Ok(Self { path: socket.with_added_extension("attached"), boot: boot.trim().into() })
    }

    /// `None` if there is none since the host booted.
    fn read(&self) -> Result<Option<Vec<NodeId>>, Error> {
        let text = match fs::read_to_string(&self.path) {
            Ok(text) => text,
            Err(cause) => return self.unless_missing(cause).map(|()| None),
        };
        let mut lines = text.lines();
        let is_current = lines.next() == Some(&self.boot);
        let nodes = lines.filter_map(|line| u64::from_str_radix(line, 16).ok().map(NodeId));
        Ok(is_current.then(|| nodes.collect()))
    }

    fn write(&self, nodes: impl IntoIterator<Item = NodeId>) -> Result<(), Error> {
        let lines = iter::once(self.boot.clone()).chain(nodes.into_iter().map(|it| it.to_string()));
        let text = String::from_iter(lines.map(|line| line + "\n"));
        replace_file(&self.path, text.as_bytes()).map_err(|cause| self.failed(cause))
    }

    fn unless_missing(&self, cause: io::Error) -> Result<(), Error> {
        if cause.kind() == ErrorKind::NotFound { Ok(()) } else { Err(self.failed(cause)) }
    }

    fn failed(&self, cause: io::Error) -> Error {
        Error::Note { path: self.path.clone(), cause }
    }
}
